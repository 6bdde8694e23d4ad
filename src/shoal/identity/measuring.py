"""Rule 1: measures each relay's clock in each slot, from every message that it shares with another relay.

Relays that share an error are the majority of some messages, and must not outvote a right one there. So in a close vote
a relay weighs more the more relays it has agreed with, and the vote is counted again with less weight for the relays
that were often off. A quiet range may show none of that, so a relay also weighs less where it has the very error that
it had before the range.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, groupby
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, runs
from shoal.collectives.team import Team
from shoal.identity.clock_table import added, updated
from shoal.identity.clocks import AGREE_S, Clocks, KnownClocks, WrongClock, blaming, by_mark, is_named, nameless
from shoal.identity.older import EarlySighting
from shoal.identity.verdicts import verdict_on
from shoal.identity.votes import MOST_SLOT, AlikeVotes, VoteKind, VoteOutcome, Votes, VoteTally, outcome_of
from shoal.records.marks import NO_RELAY
from shoal.records.sightings import Sightings, names_by_mark

RECOUNTS = 2
MOST_SHARED = 5000  # close votes, which take every seat about as long to count as a round would
LARGE_TEAM = 50  # lanes. A larger one shares more in proportion, since its rounds wait for the slowest of more machines
MOST_UNJOINED = 64  # parts of a seat's readings. Joining each as it comes would cost the square of the slots.
MOST_PARTNERS = 8  # a relay that has agreed with so many is as well supported as any
TRUSTED_SHARE = 0.7  # a relay that is in time so often has its full weight
DISTRUSTED_SHARE = 0.3  # and one that is so less often sets no message's time
KNOWN_TRUST = 0.3  # so that three relays with a known error weigh less than one without
_EVERYONE, _WEIGHT_STEPS = np.uint64(2**64 - 1), 1000


class Measuring(NamedTuple):
    """The times to measure. Unless it `adopts` what it finds, a range only says which relays could be compared.

    If it `takes_off` errors, those that no lag explains will correct messages' times.
    """

    start: int
    end: int
    window_s: int
    horizon_s: int
    adopts: bool = True
    takes_off: bool = True

    def slots(self, ts: NDArray[np.float64]) -> NDArray[np.int64]:
        """Numbered from 1, with 0 for the times outside."""
        slots = ts.astype(np.int64)
        slots //= self.window_s
        slots -= self.start // self.window_s - 1
        slots[(ts < self.start) | (ts >= self.end)] = 0
        return np.minimum(slots, MOST_SLOT, out=slots)

    def start_of(self, slot: int) -> int:
        return min(max((self.start // self.window_s + slot - 1) * self.window_s, self.start), self.end)


class FirstWord(NamedTuple):
    """What the seats tell each other of clocks in any case. Relays are given by their marks, in order.

    The `compared` ones shared some message. Each has its `partners`, with a bit for every relay that it agreed with.
    Some were `off` in a clear vote, and some were in a `close` one. Those that `led` have a `EarlySighting`.
    """

    compared: NDArray[np.uint32] = np.empty(0, np.uint32)
    partners: NDArray[np.uint64] = np.empty(0, np.uint64)
    off: NDArray[np.uint32] = np.empty(0, np.uint32)
    close: NDArray[np.uint32] = np.empty(0, np.uint32)
    led: NDArray[np.uint32] = np.empty(0, np.uint32)

    @classmethod
    def joined(cls, parts: Iterable[Sequence[Array]]) -> "FirstWord":
        compared, partners, *others = map(np.concatenate, zip(*parts, strict=True))
        starts = np.flatnonzero(firsts(compared[order := np.argsort(compared)]))
        return cls(compared[order[starts]], np.bitwise_or.reduceat(partners[order], starts), *map(distinct, others))

    def partners_of(self, mark: Array) -> NDArray[np.uint64]:
        return self.partners[np.searchsorted(self.compared, mark)]


class SharedReadings(NamedTuple):
    """The columns of the tally of clear votes, the relays that were heard, and the close votes.

    If they travel with the first word, whoever has them all can count the votes again and again by itself.
    """

    settled: list[Array]
    relays: list[str]
    close: AlikeVotes

    @classmethod
    def joined(cls, parts: Sequence[Any], lanes: int) -> "SharedReadings | None":
        """None if any part is, or if the close votes have become too many for a team with so many lanes."""
        most = MOST_SHARED * max(1, lanes / LARGE_TEAM)
        if not all(parts) or len((close := AlikeVotes.joined(each[2] for each in parts)).ts) > most:
            return None
        return cls(*_joined([each[:2] for each in parts]), close)


def _bits(mark: Array) -> NDArray[np.uint64]:
    return np.uint64(1) << mark.astype(np.uint64) % np.uint64(64)


class ClockReadings:
    """What one seat, or one reader of many lanes, has seen of clocks. Only the close votes are kept whole."""

    def __init__(self, measuring: Measuring, relays: Iterable[str] = ()) -> None:
        self.measuring, self.relays = measuring, set(relays)
        self.clear()

    def clear(self) -> None:
        self._parts, self._close = [(VoteTally.joined([]), FirstWord())], list[AlikeVotes]()
        self._leads = set[EarlySighting]()

    @property
    def first_word(self) -> FirstWord:
        return self._join()[1]

    @property
    def _settled(self) -> VoteTally:
        return self._join()[0]

    def add_many(self, mark: Array, slot: Array, count: Array) -> None:
        """Relays' sightings in messages on which over `MOST_PARTNERS` agree. The counts of a relay and slot add up."""
        marks = distinct((tally := VoteTally.of_sums(mark, slot, count)).marks)
        self._add(tally, FirstWord(marks, np.full(len(marks), _EVERYONE)))

    def add_few(self, sightings: Sightings, slot: int | None = None, times: Array | None = None) -> None:
        """Of messages whose relays all agree. Each may stand for so many `times` as many, in that slot."""
        starts, mark, ts = sightings
        if len(mark):
            bits, lengths = _bits(mark) * (mark != NO_RELAY), np.diff(starts)
            greatest = np.maximum.reduceat(mark * (mark != NO_RELAY), starts[:-1])
            kept = np.repeat(np.minimum.reduceat(mark, starts[:-1]) < greatest, lengths) & (mark != NO_RELAY)
            partners = np.repeat(np.bitwise_or.reduceat(bits, starts[:-1]), lengths)[kept]
            slots = self.measuring.slots(ts[kept]) if slot is None else slot
            tally = VoteTally.of(mark[kept], slots, 1 if times is None else np.repeat(times, lengths)[kept])
            self._add(tally, FirstWord(mark[kept], partners))

    def add(self, votes: Votes) -> None:
        if len(votes.ts):
            votes = votes.with_ties_by_mark()
            kinds = AlikeVotes(*votes, self.measuring.slots(votes.ts), np.ones(len(votes.ts), np.int64)).merged()
            outcome = outcome_of(kinds.votes, np.ones(len(kinds.ts), np.int64))
            self.add_counted(kinds.votes, outcome, kinds.times)
            self._close += [] if outcome.is_clear.all() else [kinds.only(~outcome.is_clear)]

    def add_counted(self, votes: Votes, outcome: VoteOutcome, times: Array) -> None:
        """Each vote stands for so many. Of a close one, it only notes the relay."""
        tally = VoteTally.of(votes.mark, self.measuring.slots(votes.ts), outcome.is_clear * times, outcome)
        starts, lengths = runs(outcome.side)
        partners = np.where(lengths > MOST_PARTNERS, _EVERYONE, np.bitwise_or.reduceat(_bits(votes.mark), starts))
        off, close = tally.marks[tally.is_off], votes.mark[~outcome.is_clear]
        self._add(tally, FirstWord(votes.mark, np.repeat(partners, lengths), off, close))

    def add_leads(self, leads: Sequence[EarlySighting]) -> None:
        """Only their slots and whole seconds are kept."""
        window_s = self.measuring.window_s
        self._leads.update(each._replace(ts=each.ts // window_s * window_s, error=round(each.error)) for each in leads)
        self._add(VoteTally.joined([]), FirstWord(led=np.array([each.mark for each in leads], np.uint32)))

    def _add(self, tally: VoteTally, word: FirstWord) -> None:
        self._parts.append((tally, word))
        if len(self._parts) > MOST_UNJOINED:
            self._join()

    def _join(self) -> tuple[VoteTally, FirstWord]:
        if self._parts[1:]:
            tallies, words = zip(*self._parts, strict=True)
            self._parts = [(VoteTally.joined(tallies), FirstWord.joined(words))]
        return self._parts[0]

    def shared(self, stored: Clocks) -> SharedReadings | None:
        """All that the team needs of this seat's, if a wrong clock is expected and its close votes are few."""
        is_expected = any(self.measuring.start < each.holds_until for each in stored)
        size = len(self.relays) + sum(len(each.ts) for each in self._close)
        if not (self.measuring.adopts and is_expected and size <= MOST_SHARED):
            return None
        return self.whole()

    def whole(self) -> SharedReadings:
        return SharedReadings(self._settled.columns, sorted(self.relays), AlikeVotes.joined(self._close))

    def table(
        self,
        stored: Clocks,
        word: FirstWord,
        team: Team,
        shared: SharedReadings | None = None,
        voted: Clocks | None = None,
    ) -> Clocks:
        """The stored table with the team's measurements, given its joined `first_word`. A collective operation.

        It needs no hop unless some relay is off, or the table lists one that could be compared. Given the team's
        `shared` readings, or what was `voted` by those, it never does.
        """
        table = self._voted(stored, word, team, shared) if voted is None else voted
        unsampled = set(np.setdiff1d(word.led, word.compared).tolist()) if self.measuring.adopts else set()
        return self._with_unsampled(table, unsampled, team) if unsampled else table

    def voted(self, stored: Clocks, word: FirstWord, shared: SharedReadings) -> Clocks:
        """All of the `table` that goes by votes, which is the same on any seat."""
        return self._voted(stored, word, Team.solo(), shared)

    def _with_unsampled(self, table: Clocks, unsampled: set[int], team: Team) -> Clocks:
        """Among old records, the sample can miss a small relay. If it leads by another's steady error, it has that.

        No majority has shown it, so it is not blamed.
        """
        slow = [each for each in blaming(table) if each.most < 0 and each.is_steady and not each.at_times]
        known, window_s = KnownClocks(table), self.measuring.window_s
        sharing = [
            (lead.mark, int(lead.ts), place, lead.other)
            for lead in self._leads
            if lead.mark in unsampled and not known.of(lead.mark, lead.ts)
            for place, each in enumerate(slow)
            if each.explains(lead.ts, lead.ts - lead.error)
        ]
        named = [(relay, mark) for mark, own in names_by_mark(self.relays).items() for relay in own]
        sharing, named = team.agree(_united([(sharing, named)]), _united) if slow else ([], [])
        names = {mark: relay for relay, mark in named}
        entries = dict[tuple[int, int], WrongClock]()
        for mark, since, place, other in sharing:
            relay, against = (names.get(each) or nameless(each) for each in (mark, other))
            entry = replace(
                slow[place],
                relay=relay,
                since=since,
                until=since + window_s,
                against=against,
                stands=False,
                is_taken_off=False,
            )
            entries.setdefault((mark, since), entry)
        return added(table, entries.values())

    def _voted(self, stored: Clocks, word: FirstWord, team: Team, shared: SharedReadings | None) -> Clocks:
        listed = np.intersect1d(np.fromiter(by_mark(stored), np.uint32), word.compared)
        if not (self.measuring.adopts and len(suspects := distinct(np.concatenate([word.off, word.close, listed])))):
            return stored
        settled = VoteTally.of_columns([shared.settled]) if shared else self._settled
        close = [shared.close] if shared else self._close
        settled, tally, wanted = settled.of_relays(suspects), VoteTally.joined([]), set(suspects.tolist())
        heard = names_by_mark(shared.relays if shared else self.relays)
        relays = sorted(relay for mark, own in heard.items() if mark in wanted for relay in own)
        holding = (each for each in blaming(stored) if each.since < self.measuring.start <= each.holds_until)
        before = KnownClocks(tuple(replace(each, since=0, stands=True) for each in holding if each.is_steady))
        for _ in range(1 + RECOUNTS * bool(len(word.close))):
            own = VoteTally.joined([settled, *(self._weighed(e, word, tally, before) for e in close if len(e.ts))])
            if shared:
                tally = own
            else:
                columns, relays = team.agree((own.columns, relays), _joined)
                tally = VoteTally.of_columns([columns])
        names = names_by_mark([*relays, *(each.relay for each in stored if is_named(each.relay))])

        def name_of(mark: int) -> str:
            return names[mark][0] if len(names.get(mark, ())) == 1 else nameless(mark)

        in_league, measuring = _in_league(tally, word), self.measuring
        # A verdict on any other relay would add no entry and end none. In a large team, nearly all have a close vote.
        judged = tally.of_relays(np.append(tally.marks[tally.is_off], listed))
        in_range = groupby((each for each in judged.entries() if each.slot), attrgetter("mark"))
        kept = ((mark, [e for e in own if e.kind & VoteKind.OFF or mark not in in_league]) for mark, own in in_range)
        verdicts = ((mark, verdict_on(own, name_of, measuring.start_of)) for mark, own in kept)
        found = {mark: each for mark, each in verdicts if each}
        return updated(stored, found, measuring.start, measuring.end, measuring.horizon_s, measuring.takes_off)

    def _weighed(self, kinds: AlikeVotes, word: FirstWord, last: VoteTally, before: KnownClocks) -> VoteTally:
        """A relay is trusted by how often it was in time at the `last` count: in its slot, and else in the range."""
        votes, slots = kinds.votes, kinds.slot
        in_time, in_all = last.decided(votes.mark)
        usual = (in_time + 0.5) / (in_all + 1)
        in_time, in_all = last.decided(votes.mark, slots)
        share = (in_time + 2 * usual) / (in_all + 2)
        trust = np.minimum(share / TRUSTED_SHARE, 1)
        partners = np.minimum(np.bitwise_count(word.partners_of(votes.mark)), MOST_PARTNERS).astype(np.int64)
        trust = np.where(_are_as_before(votes, before), np.minimum(trust, KNOWN_TRUST), trust)
        outcome = outcome_of(votes, np.ceil(_WEIGHT_STEPS * trust * trust * trust).astype(np.int64) * partners**2)
        is_trusted = np.bincount(outcome.centre, (outcome.kind & VoteKind.OFF == 0) & (share > DISTRUSTED_SHARE)) > 0
        return VoteTally.of(votes.mark, slots, is_trusted[outcome.centre] * kinds.times, outcome)


def _are_as_before(votes: Votes, before: KnownClocks) -> NDArray[np.bool_]:
    """Whether each vote agrees with another, once its relay's earlier error is taken off."""
    errors = np.nan_to_num(before.errors(votes.mark, votes.ts))
    times, true = votes.message + 1j * votes.ts, votes.message + 1j * (votes.ts - errors)
    agrees = np.searchsorted(times, true - 1j * AGREE_S) < np.searchsorted(times, true + 1j * AGREE_S, "right")
    return np.asarray(agrees & (errors != 0))


def _joined(parts: Sequence[tuple[list[Array], list[str]]]) -> tuple[list[Array], list[str]]:
    names = sorted(set(chain.from_iterable(some for _, some in parts)))
    return VoteTally.of_columns([columns for columns, _ in parts]).columns, names


def _united(parts: list[Any]) -> Any:
    """Of several lists of tuples, side by side."""
    return tuple(sorted(set(map(tuple, chain.from_iterable(side)))) for side in zip(*parts, strict=True))


def _in_league(tally: VoteTally, word: FirstWord) -> set[int]:
    """The relays that are often off, and agree only with others that are. Their agreeing shows nothing."""
    marks = distinct(tally.marks)
    in_time, in_all = tally.decided(marks)
    marks = marks[in_time < TRUSTED_SHARE * in_all]
    return set(marks[word.partners_of(marks) & ~np.bitwise_or.reduce(_bits(marks)) == 0].tolist())
