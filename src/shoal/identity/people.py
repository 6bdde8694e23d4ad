"""From saved records to counted messages: each one once, at its time, under its person, at that person's seat."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import distinct
from shoal.collectives.team import Team
from shoal.identity import borderline, older
from shoal.identity.borderline import Claim
from shoal.identity.clock_table import changes
from shoal.identity.clocks import AGREE_S, FOREVER, Clocks
from shoal.identity.copies import Rows, among, message_keys, repeated
from shoal.identity.doubts import Doubts
from shoal.identity.measuring import MOST_PARTNERS, ClockReadings, FirstWord
from shoal.identity.name_table import NameTable, Saved
from shoal.identity.nearby import Nearby
from shoal.identity.seat_rows import SeatRows
from shoal.identity.twinned import row_keys, united, unpacked
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, decode_stub, mixed, stable_hashes
from shoal.records.reported import packed_relays
from shoal.records.table import Table

_BLOCK = 8192  # rows hashed at once: few enough that the temporaries reuse their memory

_Word = tuple[FirstWord, list[Claim]]
Agree = Callable[[Any, Callable[[list[Any]], Any]], Any]
"""As `Team.agree`. A caller that has an exchange of its own to make can spare a round with it."""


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
    doubts: Doubts
    clocks: Clocks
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
    agree: Agree | None = None,
) -> Counted:
    """Each seat passes the messages, aliases and nearby records of its own lanes. A collective operation.

    With `readings`, it first measures the clocks, and counts by the table of `nearby` with that added.
    """
    nearby = nearby or Nearby(question.start, question.end)
    seated = partial(SeatRows, tables, aliases, question, alias_life, team)
    with team.phase("people", "aliases"):
        doubtful = _Doubtful(seat := seated(nearby))
        if readings:
            doubtful.show(readings)
    with team.phase("coverage", "counts"):
        own = readings.first_word if readings else FirstWord()
        word, claims = (agree or team.agree)((own, seat.claims), _joined)
        clocks = readings.table(nearby.clocks, word, team) if readings else nearby.clocks
    with team.phase("people", "aliases"):
        if changes(nearby.clocks, clocks):  # which may change whose a message is
            doubtful = _Doubtful(seat := seated(nearby._replace(clocks=clocks)))
            _, claims = team.agree((FirstWord(), seat.claims), _joined)
        if seat.drop(borderline.upheld(claims)):
            doubtful = _Doubtful(seat)
        return _counted(seat, doubtful.settled(), NameTable.of(aliases).aliases, clocks, word)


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
    table = Table.without_words(b"".join(records))
    seat, said = SeatRows([table], aliases, Question(0, FOREVER), life, Team.solo(), nearby), table.ts.copy()
    said[seat.aliased.now] = seat.aliased.said
    claimed = {each.record: each.said for each in borderline.upheld(seat.claims)}
    return [claimed.get(borderline.hash_of(record), ts) for record, ts in zip(records, said.tolist(), strict=True)]


def _joined(parts: list[_Word]) -> _Word:
    claims = sorted({Claim(*each) for _, some in parts for each in some})
    return FirstWord.joined(word for word, _ in parts), claims


class _Settled(NamedTuple):
    """The rows of the stack that count for doubtful messages, with each one's time and its three flags of `Doubts`."""

    rows: Rows
    ts: NDArray[np.float64]
    flags: NDArray[np.bool_]
    counted_earlier: int
    taken_over: int
    twinned: bytes


class _Doubtful:
    """The rows that share their person and id with another, or whose sightings disagree. The rest count as they are."""

    def __init__(self, seat: SeatRows) -> None:
        stack, outside, inside = seat.stack, seat.outside, np.flatnonzero(seat.inside)
        known = (
            among(stack.each(row_keys)[inside], unpacked(seat.nearby.twinned)) if seat.nearby.twinned else inside[:0]
        )
        self._twinned, inside = inside[known], np.delete(inside, known) if len(known) else inside
        self._seat, self._ts, self._summary = seat, stack.each(lambda part: part.ts), stack.summary()
        ours = message_keys(stack.user, stack.each(lambda part: part.id))[inside]
        theirs, ts = message_keys(outside.user, outside.id), self._ts[inside]
        self._around = among(theirs, ours)
        is_disputed = (self._summary.last[inside] - ts > AGREE_S) | (ts < seat.question.start)
        self._now = inside[among(ours, np.concatenate([repeated(ours), theirs[self._around], ours[is_disputed]]))]
        self._user = np.append(stack.user[self._now], outside.user[self._around])
        self._turns = list(seat.copies(self._now, self._around, self._user))

    def show(self, readings: ClockReadings) -> None:
        seat, measuring = self._seat, readings.measuring
        count = self._summary.count * seat.inside
        count[self._now] = 0
        slots = measuring.slots(self._ts[many := np.flatnonzero(count > MOST_PARTNERS)])
        for slot in distinct(slots).tolist():
            marks, counts = seat.stack.relay_counts(many[slots == slot])
            readings.add_many(marks, slot, counts)
        readings.add_few(seat.stack.sightings(np.flatnonzero((count > 1) & (count <= MOST_PARTNERS))))
        readings.add_few(older.in_time(seat.stamps))
        for _, copies in self._turns:
            readings.add(copies.votes())
            readings.add_leads(copies.leads())

    def settled(self) -> _Settled:
        """Leaves inside only the rows that count, and brings in those that have a whole text from outside."""
        seat, (start, end) = self._seat, (self._seat.question.start, self._seat.question.end)
        now, around, names, whole = self._now, self._around, list(seat.stack.numbers), seat.whole
        first = np.append(self._ts[now], seat.outside.ts[around])
        chosen, times, flags, helping = [now[:0]], [first[:0]], [np.empty((3, 0), np.bool_)], [now[:0]]
        twinned, counted_earlier, taken_over = [self._twinned], len(self._twinned), 0
        for places, copies in self._turns:
            messages, is_now, is_early = copies.messages(seat.known), places < len(now), first[places] < whole.start
            (message, row), is_in = messages.copies, (messages.ts >= start) & (messages.ts < end)
            is_touched = np.bincount(message, is_now[row], len(is_in)) > 0
            is_in &= is_touched
            was_touched = np.bincount(message, ((first[places] < start) & ~is_early)[row], len(is_in)) > 0
            counted_earlier += int(np.count_nonzero(is_touched & ~was_touched & (messages.ts < whole.start)))
            taken_over += int(np.count_nonzero(copies.may_have_copies(is_early)[messages.row[is_in]]))
            twinned.append(now[places[row[is_now[row] & (messages.ts < seat.nearby.since)[message]]]])
            chosen.append(places[messages.row[is_in]])
            times.append(messages.ts[is_in])
            flags.append(np.array([messages.is_joined, messages.is_repeated, messages.is_disputed])[:, is_in])
            helping.append(places[distinct(row[is_touched[message] & ~is_now[row]])])
        # A recount of one person has to find the copies from outside the range that had a say.
        places = np.sort(np.concatenate(helping))
        for person, record in zip(self._user[places].tolist(), seat.records(now, around, places), strict=True):
            seat.other_names[names[person]].add(decode_stub(record).user)

        order = np.argsort(places := np.concatenate(chosen))
        own, others = np.split(places[order], [np.count_nonzero(places < len(now))])
        seat.inside[self._twinned], seat.inside[now], seat.inside[now[own]] = False, False, True
        keys = seat.stack.each(row_keys)[np.concatenate(twinned)].tobytes() if any(map(len, twinned)) else b""
        rows = np.append(now[own], seat.add(seat.records(now, around, others), self._user[others]))
        counts = counted_earlier, taken_over, united([keys])
        return _Settled(rows, np.concatenate(times)[order], np.concatenate(flags, axis=1)[:, order], *counts)


def _counted(seat: SeatRows, settled: _Settled, aliases: Sequence[Alias], clocks: Clocks, word: FirstWord) -> Counted:
    stack, question = seat.stack, seat.question
    if question.rooms is not None:
        rooms = stable_hashes(question.rooms)
        seat.inside &= stack.each(lambda part: np.isin(part.room, rooms))
    table, is_kept = stack.take(seat.inside), seat.inside[settled.rows]
    ts = table.ts.copy()
    ts[np.searchsorted(np.flatnonzero(seat.inside), settled.rows[is_kept])] = settled.ts[is_kept]
    table = replace(table, ts=ts).within_rate()

    held_since = {person: seat.aliases.held_since[person] for person in seat.aliases.held_since.keys() & table.names}
    others = {person: sorted(seat.other_names[person] - {person}) for person in seat.other_names.keys() & table.names}
    others = {person: names for person, names in others.items() if names}
    fingerprint, summary = (_hash(table) + names_hash(held_since, others)) % 2**64, table.summary()
    joined, again, disputed = settled.flags[:, is_kept].sum(axis=1).tolist()
    doubts = Doubts(
        joined=joined,
        repeated=again,
        disputed=disputed,
        without_relay=int(np.count_nonzero(summary.is_unnamed)),
        with_one_relay=int(np.count_nonzero(summary.is_old & ~summary.is_unnamed)),
        aliases_without_relay=unnamed_aliases(aliases, question.start, question.end),
        contested_names=seat.contested_names,
    )
    totals = len(table), len(table.names), settled.counted_earlier, fingerprint, settled.taken_over
    return Counted(table, others, *totals, held_since, doubts, clocks, word, settled.twinned)


def names_hash(held_since: Mapping[str, float], other_names: Mapping[str, list[str]]) -> int:
    """Their part of a fingerprint. A result shows both, and a tenure changes a group's id."""
    about = stable_hashes(f"{value} {person}" for person, value in chain(held_since.items(), other_names.items()))
    return int(about.sum(dtype=np.uint64))


def unnamed_aliases(aliases: Iterable[Alias], start: int, end: int) -> int:
    """How many of this time name no relay."""
    return len({(e.user, e.ts, e.same_as) for e in aliases if start <= e.ts < end and not packed_relays(e)})


def _hash(table: Table) -> int:
    """The sum, modulo 2**64, of a hash of each row's person, id, time, room and keywords."""
    names, total = stable_hashes(table.names), 0
    for first in range(0, len(table), _BLOCK):
        rows = slice(first, first + _BLOCK)
        hashes = names[table.user[rows]]
        for column in (table.id, table.ts.view(np.uint64), table.room, table.text):
            hashes = mixed(hashes) + column[rows]
        total += int(mixed(hashes).sum(dtype=np.uint64))
    return total % 2**64
