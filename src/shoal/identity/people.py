"""From saved records to counted messages: each one once, at its time, under its person, at that person's seat."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.team import Team
from shoal.identity import borderline, mistimed, older
from shoal.identity.borderline import Claim
from shoal.identity.chains import Exchange, VoidChains
from shoal.identity.clock_table import changes
from shoal.identity.clocks import AGREE_S, FOREVER, Clocks
from shoal.identity.copies import Copies, Rows, among, are_touched, message_keys, sharing
from shoal.identity.counted_facts import CountedFacts
from shoal.identity.doubts import Doubts
from shoal.identity.majority import Ballots, Majorities
from shoal.identity.measuring import MOST_PARTNERS, ClockReadings, FirstWord, SharedReadings
from shoal.identity.memo import CountingMemo
from shoal.identity.name_table import NameTable, Saved
from shoal.identity.nearby import Nearby
from shoal.identity.seat_rows import Agreement, SeatRows
from shoal.identity.spells import Spells
from shoal.identity.twinned import row_keys, united, unpacked
from shoal.native import counting
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, decode_stub, stable_hashes
from shoal.records.reported import without_relay
from shoal.records.table import Table

MOST_FORESEEN_ROWS = 500_000
"""A larger seat counts for longer than a round takes, so a count in vain would hold the team up."""
_NO_ROWS = np.empty(0, np.intp)


class _Word(NamedTuple):
    """Of so many `members`. Whoever has joined everybody's `shared` readings passes on the table that they `voted`."""

    members: int
    first: FirstWord
    shared: SharedReadings | None
    claims: list[Claim]
    voted: bytes = b""


@dataclass(frozen=True)
class Counted:
    """One seat's. The counts add up to the team's, and so, modulo 2**64, do the `fingerprint`s of the messages.

    `counted_earlier` messages have a copy in the range, but belong before it. Those `taken_over` count here despite
    what may be a copy before the range, which an earlier range may have counted for want of this one's.

    The `clocks` that it went by are the whole team's, as is the `word` on which relays were compared.
    """

    table: Table
    other_names: dict[str, list[str]]
    messages: int
    users: int
    counted_earlier: int
    fingerprint: int
    taken_over: int
    held_since: dict[str, float]
    spells: Spells
    doubts: Doubts
    clocks: Clocks
    facts: CountedFacts | None = field(default=None, kw_only=True)
    word: FirstWord
    twinned: bytes


def counted(
    tables: Sequence[Table],
    aliases: Saved,
    question: Question,
    alias_life: Lifetime | int,
    team: Team,
    nearby: Nearby | None = None,
    readings: ClockReadings | None = None,
    exchange: Exchange | None = None,
    memo: CountingMemo | None = None,
    with_spells: bool = False,
    presences: Sequence[bytes] | None = None,
    foresee: Callable[[Table], None] | None = None,
) -> Counted:
    """Each seat passes the messages, aliases and nearby records of its own lanes. A collective operation.

    With `readings`, it first measures the clocks, and counts by the table of `nearby` with that added.
    Only if it is given the lanes' `presences`, even none, does it gather the facts.
    With `foresee`, a seat counts while it waits for the team's word on clocks, and passes that the table. The word
    seldom changes anything, and the result then has that very table.
    """
    nearby = nearby or Nearby(question.start, question.end)
    seated = partial(
        SeatRows, tables, aliases, question, alias_life, team, memo=memo or CountingMemo(), with_spells=with_spells
    )
    drafted = partial(_Draft, aliases=NameTable.of(aliases).aliases, presences=presences)
    draft: _Draft | None = None

    def word_of(seat: SeatRows) -> _Word:
        nonlocal draft
        if not readings:
            return _Word(1, FirstWord(), None, _all_claims([seat.claims]))
        readings.clear()
        (draft := drafted(seat)).doubtful.show(readings)
        return _Word(1, readings.first_word, readings.shared(nearby.clocks), _all_claims([seat.claims]))

    def exchanged(*given: Any) -> tuple[list[Any], Any]:
        with team.meanwhile(partial(draft.foresee, foresee) if draft and foresee else None):
            return (exchange or team.exchange_and_agree)(*given)

    with team.phase("people", "aliases"):
        on_clocks = Agreement(word_of, partial(_joined, readings, nearby.clocks, team), exchanged)
        try:
            seat = seated(nearby, is_optimistic=team.size > 1, agreement=on_clocks)
        except VoidChains:
            draft = None
            seat = seated(nearby, agreement=on_clocks)
        _, word, _, claims, voted = seat.agreed
    with team.phase("coverage", "counts"):
        by_votes = msgspec.msgpack.decode(voted, type=Clocks) if voted else None
        clocks = readings.table(nearby.clocks, word, team, None, by_votes) if readings else nearby.clocks
    with team.phase("people", "aliases"):
        if changes(nearby.clocks, clocks):  # which may change whose a message is
            on_claims = Agreement(lambda seat: _all_claims([seat.claims]), _all_claims, team.exchange_and_agree)
            draft, seat = None, seated(nearby._replace(clocks=clocks), agreement=on_claims)
            claims = seat.agreed
        if seat.drop(borderline.upheld(claims)) or draft is None:
            draft = drafted(seat)
        return replace(draft.counted(), clocks=clocks, word=word)


def observe(
    tables: Sequence[Table],
    aliases: Sequence[Alias],
    question: Question,
    alias_life: Lifetime | int,
    nearby: Nearby,
    readings: ClockReadings,
) -> None:
    """Adds what some people's records show of clocks, for a reader that cannot hold everybody's at once."""
    _Doubtful(SeatRows(tables, aliases, question, alias_life, Team.solo(), nearby)).show(readings)


def times_said(records: Sequence[bytes], aliases: Saved, life: Lifetime, nearby: Nearby) -> list[float]:
    """The time at which results resolve each message's name."""
    return _said(records, aliases, life, nearby)[1]


def speakers(records: Sequence[bytes], aliases: Saved, life: Lifetime, nearby: Nearby) -> list[str]:
    """Each message's person, named as by the range that is `whole`, if there is one.

    It needs the aliases of their names, and of all that those lead to.
    """
    (seat, said), names = _said(records, aliases, life, nearby), [decode_stub(each).user for each in records]
    return seat.aliases.behind(names, np.array(said))


def _said(records: Sequence[bytes], aliases: Saved, life: Lifetime, nearby: Nearby) -> tuple[SeatRows, list[float]]:
    table = Table.without_words(b"".join(records))
    seat, said = SeatRows([table], aliases, Question(0, FOREVER), life, Team.solo(), nearby), table.ts.copy()
    said[seat.aliased.now] = seat.aliased.said
    claimed = {each.record: each.said for each in borderline.upheld(seat.claims)}
    return seat, [claimed.get(borderline.hash_of(each), ts) for each, ts in zip(records, said.tolist(), strict=True)]


def _joined(readings: ClockReadings | None, stored: Clocks, team: Team, parts: list[_Word]) -> _Word:
    members, words, theirs, claims, (voted, *_) = zip(*parts, strict=True)
    word, shared = FirstWord.joined(words), SharedReadings.joined(theirs, len(team.lanes))
    if readings and shared and sum(members) == team.size:
        voted = msgspec.msgpack.encode(readings.voted(stored, word, shared))
    return _Word(sum(members), word, None if voted else shared, _all_claims(claims), voted)


def _all_claims(parts: Sequence[list[Claim]]) -> list[Claim]:
    return sorted({Claim(*each) for some in parts for each in some})


class _Settled(NamedTuple):
    """The time of each row of the stack. The `rows` count for doubtful messages, each with three flags of `Doubts`."""

    ts: NDArray[np.float64]
    rows: Rows
    flags: NDArray[np.bool_]
    counted_earlier: int
    taken_over: int
    twinned: bytes


class _Doubtful:
    """The rows that share their person and id with another, whose sightings disagree, or that only wrong clocks saw.

    The rest count as they are.
    """

    def __init__(self, seat: SeatRows) -> None:
        stack, outside, is_inside = seat.stack, seat.outside, seat.inside.copy()
        self._seat, self._ts = seat, stack.each(lambda part: part.ts)
        known = among(stack.each(row_keys), unpacked(seat.nearby.twinned)) if seat.nearby.twinned else _NO_ROWS
        self._twinned = known[is_inside[known]]
        is_inside[known] = False
        ids = np.append(stack.each(lambda part: part.id), outside.id)
        shared, is_first = sharing(keys := message_keys(np.append(stack.user, outside.user), ids))
        key, is_around = np.cumsum(is_first), shared >= len(is_inside)
        is_now = ~is_around & np.append(is_inside, False).take(shared, mode="clip")
        is_met = are_touched(key[is_now], len(key) + 1) & (
            np.bincount(key[is_now | is_around], minlength=len(key) + 1) > 1
        )
        last, start = stack.each(lambda part: part.summary().last), seat.question.start
        is_doubtful = is_inside & ((last - self._ts > AGREE_S) | (self._ts < start))
        if (slow_s := seat.nearby.awaits_until - seat.question.end) > 0:
            may_be_alone = stack.each(lambda part: part.summary().count) <= 2 * seat.known.relays
            is_doubtful |= is_inside & may_be_alone & (self._ts >= seat.question.end - slow_s)
        is_doubtful[shared[is_now & is_met[key]]] = True
        around = np.sort(shared[is_around & is_met[key]]) - len(is_inside)
        if seat.known.taken_off:
            is_doubtful[mistimed.leaving(seat, np.flatnonzero(is_inside & ~is_doubtful))] = True
            around = np.union1d(around, among(keys := keys[len(is_inside) :], keys[mistimed.arriving(seat)]))
        self._rows = seat.some(np.flatnonzero(is_doubtful), around)
        self._turns: Iterable[tuple[Rows, Majorities | Copies]] = seat.copies(self._rows)

    def show(self, readings: ClockReadings) -> None:
        seat, rows = self._seat, self._rows
        self._turns = list(self._turns)  # they are gone through twice, and otherwise only one is held at a time
        count = seat.stack.each(lambda part: part.summary().count) * seat.inside
        count[rows.now] = 0
        few = np.flatnonzero((count > 1) & (count <= MOST_PARTNERS))
        for slot, some in _by_slot(few, self._ts[few], readings).items():
            for sightings, times in seat.stack.alike_in_relays(some):
                readings.add_few(sightings, slot, times)
        readings.add_few(older.in_time(seat.stamps))
        for _, copies in self._turns:
            if isinstance(copies, Majorities):
                self._show_many(count > MOST_PARTNERS, copies.votes(MOST_PARTNERS, readings.measuring.slots), readings)
            else:
                readings.add(copies.votes())
                readings.add_leads(copies.leads())

    def _show_many(self, is_many: NDArray[np.bool_], ballots: Ballots, readings: ClockReadings) -> None:
        """Where many relays agree, whole rows are tallied as in time, and then their few strays are taken off again."""
        seat, (now, around, _, ts, *_), some = self._seat, self._rows, ballots.overwhelming
        is_many[now[some[some < len(now)]]] = True
        others = np.sort(some[some >= len(now)])
        inside = _by_slot(np.flatnonzero(is_many), self._ts[is_many], readings)
        outside = _by_slot(around[others - len(now)], ts[others], readings)
        counts = [(slot, *seat.stack.relay_counts(rows)) for slot, rows in inside.items()]
        counts += [(slot, *seat.outside.located(rows).relay_counts()) for slot, rows in outside.items()]
        strays = ballots.stray_marks, readings.measuring.slots(ts[ballots.stray_rows])
        parts = [(marks, np.full(len(marks), slot), each) for slot, marks, each in counts]
        readings.add_many(*map(np.concatenate, zip(*parts, (*strays, np.full(len(strays[0]), -1)), strict=True)))
        readings.add_counted(ballots.off, ballots.outcome, ballots.times)
        readings.add(ballots.others)

    def settled(self, seat: SeatRows) -> _Settled:
        """In a copy of the seat, it leaves inside only the rows that count, and brings in whole texts from outside."""
        start, end = seat.question.start, seat.question.end
        (now, around, user, first, *_), names, whole = self._rows, list(seat.stack.numbers), seat.whole
        chosen, times, flags, helping = [now[:0]], [first[:0]], [np.empty((3, 0), np.bool_)], [now[:0]]
        twinned, counted_earlier, taken_over = [self._twinned], len(self._twinned), 0
        for places, copies in self._turns:
            messages, is_now, is_early = copies.messages(seat.known), places < len(now), (first < whole.start)[places]
            messages = mistimed.kept_within(messages, whole) if seat.nearby.is_only_range else messages
            (message, row), is_in = messages.copies, (messages.ts >= start) & (messages.ts < end)
            is_corrected = messages.correction != 0
            is_touched = are_touched(message[is_now[row]], len(is_in)) | (is_corrected & is_in)
            is_in &= is_touched & ~((messages.said >= end) & (messages.said < seat.nearby.awaits_until))
            was_touched = are_touched(message[((first < start)[places] & ~is_early)[row]], len(is_in))
            counted_earlier += int(
                np.count_nonzero(is_touched & ~was_touched & ~is_corrected & (messages.ts < whole.start))
            )
            taken_over += int(np.count_nonzero(copies.may_have_copies(is_early)[messages.row[is_in & ~is_corrected]]))
            is_far_before = (messages.ts < seat.nearby.since) & ~is_corrected
            twinned.append(now[places[row[is_now[row] & is_far_before[message]]]])
            chosen.append(places[messages.row[is_in]])
            times.append(messages.ts[is_in])
            flags.append(np.array([e[is_in] for e in (messages.is_joined, messages.is_repeated, messages.is_disputed)]))
            helping.append(places[distinct(row[is_touched[message] & ~is_now[row]])])
        # A recount of one person has to find the copies from outside the range that had a say.
        places = np.concatenate(helping)
        places = places[seat.outside.is_moved[around[places - len(now)]]]
        for person, record in zip(user[places].tolist(), self._rows.records.take(places).records(), strict=True):
            seat.other_names[names[person]].add(decode_stub(record).user)

        is_own = (places := np.concatenate(chosen)) < len(now)
        rows, others = np.append(now, 0).take(places, mode="clip"), places[~is_own]
        seat.inside[self._twinned], seat.inside[now], seat.inside[rows[is_own]] = False, False, True
        keys = seat.stack.each(row_keys)[np.concatenate(twinned)].tobytes() if any(map(len, twinned)) else b""
        unaliased = others[~seat.outside.is_moved[around[others - len(now)]]]
        seat.spells.plain = (
            dict(zip(map(names.__getitem__, user[unaliased].tolist()), first[unaliased].tolist(), strict=True))
            | seat.spells.plain
        )
        rows[~is_own] = seat.add(self._rows.records.take(others).records(), user[others])
        (ts := np.append(self._ts, first[others]))[rows] = np.concatenate(times)
        return _Settled(ts, rows, np.concatenate(flags, axis=1), counted_earlier, taken_over, united([keys]))


class _Draft:
    """A seat's count of the rows that it has now. It is void once any come or go, and it leaves them as they are."""

    def __init__(self, seat: SeatRows, aliases: Sequence[Alias], presences: Sequence[bytes] | None) -> None:
        self._seat, self._aliases, self._presences, self.doubtful = seat, aliases, presences, _Doubtful(seat)
        self._foreseen: Counted | None = None

    def foresee(self, use: Callable[[Table], None]) -> None:
        """A seat that has claims learns of more names when the team has agreed."""
        if not (self._foreseen or self._seat.claims or len(self._seat.inside) > MOST_FORESEEN_ROWS):
            self._foreseen = self.counted()
            use(self._foreseen.table)

    def counted(self) -> Counted:
        """Without the team's word."""
        if self._foreseen:
            return self._foreseen
        seat = self._seat.copy()
        reaching = np.flatnonzero(seat.inside)
        people = _counted(seat, self.doubtful.settled(seat), self._aliases)
        if self._presences is None:
            return people
        facts = CountedFacts.of(seat, people.table, reaching[~seat.inside[reaching]], self._presences)
        return replace(people, facts=facts, fingerprint=(people.fingerprint + facts.fingerprint(people.table)) % 2**64)


def _by_slot(values: Array, ts: NDArray[np.float64], readings: ClockReadings) -> dict[int, Array]:
    """In their order, which must be nearly that of the slots if this is to be quick."""
    order = np.argsort(slots := readings.measuring.slots(ts), kind="stable")
    starts, _ = runs(slots := slots.take(order))
    return dict(zip(slots[starts].tolist(), np.split(values.take(order), starts[1:]), strict=False))


def _counted(seat: SeatRows, settled: _Settled, aliases: Sequence[Alias]) -> Counted:
    stack, question = seat.stack, seat.question
    if question.rooms is not None:
        rooms = stable_hashes(question.rooms)
        seat.inside &= stack.each(lambda part: np.isin(part.room, rooms))
    table, is_kept = replace(stack.take(seat.inside), ts=settled.ts[seat.inside]), seat.inside[settled.rows]
    table = table.within_rate(stack.each(lambda part: part.sizes)[seat.inside])

    held_since = {person: seat.aliases.held_since[person] for person in seat.aliases.held_since.keys() & table.names}
    others = {person: sorted(seat.other_names[person] - {person}) for person in seat.other_names.keys() & table.names}
    others = {person: names for person, names in others.items() if names}
    rows = counting.fingerprint(
        stack.numbering.hashes, stack.user[seat.inside], table.id, table.ts, table.room, table.text
    )
    fingerprint = (rows + names_hash(held_since, others)) % 2**64
    joined, again, disputed = (int(np.count_nonzero(flag & is_kept)) for flag in settled.flags)
    is_unnamed = stack.each(lambda part: part.summary().is_unnamed) & seat.inside
    is_old = stack.each(lambda part: part.summary().is_old) & seat.inside
    doubts = Doubts(
        joined=joined,
        repeated=again,
        disputed=disputed,
        without_relay=int(np.count_nonzero(is_unnamed)),
        with_one_relay=int(np.count_nonzero(is_old & ~is_unnamed)),
        aliases_without_relay=unnamed_aliases(aliases, question.start, question.end),
        contested_names=seat.contested_names,
    )
    totals = len(table), len(table.names), settled.counted_earlier, fingerprint, settled.taken_over
    return Counted(
        table, others, *totals, held_since, seat.spells, doubts, seat.nearby.clocks, FirstWord(), settled.twinned
    )


def names_hash(held_since: Mapping[str, float], other_names: Mapping[str, list[str]]) -> int:
    """Their part of a fingerprint. A result shows both, and a tenure changes a group's id."""
    about = stable_hashes(f"{value} {person}" for person, value in chain(held_since.items(), other_names.items()))
    return int(about.sum(dtype=np.uint64))


def unnamed_aliases(aliases: Sequence[Alias], start: int, end: int) -> int:
    """How many of this time name no relay."""
    return len({(e.user, e.ts, e.same_as) for e in without_relay(aliases) if start <= e.ts < end})
