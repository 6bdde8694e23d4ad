"""From saved records to counted messages: each one once, at its time, under its person, at that person's seat."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import msgspec
import numpy as np

from shoal.collectives.team import Team
from shoal.identity import borderline
from shoal.identity.borderline import Claim
from shoal.identity.chains import Exchange, VoidChains
from shoal.identity.clock_table import changes
from shoal.identity.clocks import FOREVER, Clocks
from shoal.identity.counted_facts import CountedFacts
from shoal.identity.doubtful import Doubtful, Settled, show_all
from shoal.identity.doubts import Doubts
from shoal.identity.measuring import ClockReadings, FirstWord, SharedReadings
from shoal.identity.memo import CountingMemo
from shoal.identity.name_table import NameTable, Saved
from shoal.identity.nearby import Nearby
from shoal.identity.seat_rows import Agreement, SeatRows
from shoal.identity.spells import Spells
from shoal.native import counting
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, decode_stub, stable_hashes
from shoal.records.reported import without_relay
from shoal.records.table import Table

MOST_FORESEEN_ROWS = 500_000
"""A larger seat counts for longer than a round takes, so a count in vain would hold the team up."""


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
    With `foresee`, a seat counts while it waits for the team, and passes that the table. The team's word seldom
    changes anything, and the result then has that very table.
    """
    nearby = nearby or Nearby(question.start, question.end)
    seated = partial(
        SeatRows, tables, aliases, question, alias_life, team, memo=memo or CountingMemo(), with_spells=with_spells
    )
    drafted = partial(_Draft, aliases=NameTable.of(aliases).aliases, presences=presences)
    draft: _Draft

    def begin(seat: SeatRows) -> None:
        nonlocal draft
        draft = drafted(seat, readings)

    def word_of(seat: SeatRows) -> _Word:
        if not readings:
            return _Word(1, FirstWord(), None, _all_claims([seat.claims]))
        draft.take_all()
        return _Word(1, readings.first_word, readings.shared(nearby.clocks), _all_claims([seat.claims]))

    def exchanged(*given: Any) -> tuple[list[Any], Any]:
        with team.meanwhile(partial(draft.go_ahead, foresee) if readings and foresee else None):
            return (exchange or team.exchange_and_agree)(*given)

    with team.phase("people", "aliases"):
        on_clocks = Agreement(word_of, partial(_joined, readings, nearby.clocks, team), exchanged, begin)
        try:
            seat = seated(nearby, is_optimistic=team.size > 1, agreement=on_clocks)
        except VoidChains:
            seat = seated(nearby, agreement=on_clocks)
        _, word, _, claims, voted = seat.agreed
    with team.phase("coverage", "counts"):
        by_votes = msgspec.msgpack.decode(voted, type=Clocks) if voted else None
        clocks = readings.table(nearby.clocks, word, team, None, by_votes) if readings else nearby.clocks
    with team.phase("people", "aliases"):
        if changes(nearby.clocks, clocks):  # which may change whose a message is
            on_claims = Agreement(lambda seat: _all_claims([seat.claims]), _all_claims, team.exchange_and_agree)
            draft = drafted(seat, None)  # this frees the void count first
            seat = seated(nearby._replace(clocks=clocks), agreement=on_claims)
            draft, claims = drafted(seat, None), seat.agreed
        if seat.drop(borderline.upheld(claims)):
            draft = drafted(seat, None)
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
    show_all(SeatRows(tables, aliases, question, alias_life, Team.solo(), nearby), readings)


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


class _Draft:
    """A seat's count, which begins while renamed people's rows are still on their way. It leaves the seat as it is."""

    def __init__(
        self,
        seat: SeatRows,
        readings: ClockReadings | None,
        aliases: Sequence[Alias],
        presences: Sequence[bytes] | None,
    ) -> None:
        self._seat, self._aliases, self._presences = seat, aliases, presences
        self._doubtful, self._has_all = Doubtful(seat, readings), False
        self._foreseen: Counted | None = None

    def take_all(self) -> None:
        """The seat has sent off all that it will, and may have been sent more since the last call."""
        self._doubtful.take_rest()
        self._has_all, self._foreseen = True, None

    def go_ahead(self, foresee: Callable[[Table], None]) -> None:
        """As far as it can for now. A seat that has claims learns of more names when the team has agreed."""
        if len(self._seat.inside) > MOST_FORESEEN_ROWS:
            return
        if not self._has_all:
            self._doubtful.take_the_sure()
        elif not (self._foreseen or self._seat.claims):
            self._foreseen = self.counted()
            foresee(self._foreseen.table)

    def counted(self) -> Counted:
        """Without the team's word."""
        if self._foreseen:
            return self._foreseen
        if not self._has_all:
            self.take_all()
        seat = self._seat.copy()
        reaching = np.flatnonzero(seat.inside)
        people = _counted(seat, self._doubtful.settled(seat), self._aliases)
        if self._presences is None:
            return people
        facts = CountedFacts.of(seat, people.table, reaching[~seat.inside[reaching]], self._presences)
        return replace(people, facts=facts, fingerprint=(people.fingerprint + facts.fingerprint(people.table)) % 2**64)


def _counted(seat: SeatRows, settled: Settled, aliases: Sequence[Alias]) -> Counted:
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
