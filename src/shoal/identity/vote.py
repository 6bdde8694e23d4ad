"""Finds wrong clocks, by a vote among the relays that stamped the same messages."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import chain
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import runs
from shoal.collectives.team import Team
from shoal.identity import texts
from shoal.identity.clocks import AGREE_S, FOREVER, Clocks, Spans, WrongClock, blaming, of_each_relay, spanning
from shoal.records.marks import mark_for
from shoal.records.record import Message, Stamp, decode_message, stable_hashes
from shoal.records.stamps import TEXT_BITS, Witnesses, are_old
from shoal.records.stubs import Stubs

LEAST_VOTERS = 3
LEAST_MESSAGES = 2  # one odd message decides nothing
LEAST_ERRORS = 3  # of a relay that is off by another amount each time
LEAST_AHEAD_S = 300  # however short the horizon: a slow clock's copies come late, and a fault delays the next vote
MOST_VOTERS = 32  # in a ballot: more relays than share a wrong clock

_InTimeOf = Callable[[set[str]], Collection[str]]  # gives those of some relays that are in time with another


class Ballot(NamedTuple):
    """How many messages showed an error with the same text as the majority's, and how many with an altered one.

    `voters` are the marks of the relays in those majorities, or the lowest of them.
    """

    clock: WrongClock
    same: int
    altered: int
    voters: frozenset[int] = frozenset()


def ballots(parts: Sequence[Stubs], stamps: Sequence[Stamp], spans: Spans) -> list[Ballot]:
    """Of the messages in these spans. All of one name's records and stamps must be passed together."""
    if not (disputed := _disputed(stamps)):
        return []
    witnesses, under_id = Witnesses(lambda: disputed), defaultdict[tuple[str, str, str], list[Message]](list)
    names = np.unique(np.array([each.name_hash for each in disputed], np.uint64))
    seconds = np.unique([int(each.ts) for each in disputed])
    for part in parts:
        rows = np.flatnonzero(np.isin(stable_hashes(part.names), names)[part.user])
        for each in map(decode_message, part.records(rows[np.isin(part.ts[rows].astype(np.int64), seconds)])):
            if any(since <= each.ts < until for since, until in spans):
                under_id[each.user, each.id, each.room].append(each)
    cast = (each for some in under_id.values() if len(some) > 1 for each in _under_one_id(some, witnesses))
    return _undecided_pairs_only(_merged(cast))


def _undecided_pairs_only(cast: list[Ballot], known: Clocks = ()) -> list[Ballot]:
    """A gap between two relays says nothing more once a majority has voted against one of them."""
    wrong = {each.relay for each in blaming((*known, *(ballot.clock for ballot in cast)))}
    return [each for each in cast if not each.clock.against or wrong.isdisjoint(_pair(each))]


def _pair(ballot: Ballot) -> set[str]:
    return {ballot.clock.relay, ballot.clock.against}


def _some_relays(stamps: Iterable[Stamp], spans: Spans) -> list[str]:
    """All of them, unless they are enough for a majority."""
    relays = set[str]()
    for each in stamps:
        if each.relay not in relays and any(since <= each.ts < until for since, until in spans):
            relays.add(each.relay)
            if len(relays) == LEAST_VOTERS:
                break
    return sorted(relays)


def _disputed(stamps: Sequence[Stamp]) -> list[Stamp]:
    """Those under an id whose times disagree. There are usually few, so this spares a loop in Python.

    Two releases give one message unlike keys, so where a name has stamps of both, they are all taken together.
    """
    keys = np.fromiter(map(attrgetter("message"), stamps), np.uint64, len(stamps))
    ts = np.fromiter(map(attrgetter("ts"), stamps), np.float64, len(stamps))
    is_old, keys = are_old(keys), keys >> np.uint64(TEXT_BITS)
    if is_old.any():
        names = np.fromiter(map(attrgetter("name_hash"), stamps), np.uint64, len(stamps))
        keys = np.where(np.isin(names, np.intersect1d(names[is_old], names[~is_old])), names, keys)
    order, keys = in_order(keys)
    starts, lengths = runs(keys)
    spread = np.maximum.reduceat(ts[order], starts) - np.minimum.reduceat(ts[order], starts)
    return list(map(stamps.__getitem__, order[np.repeat(spread > AGREE_S, lengths)].tolist()))


def _under_one_id(sightings: list[Message], witnesses: Witnesses) -> Iterator[Ballot]:
    stamped = [(some[0], stamps) for some in texts.wordings(sightings) if (stamps := witnesses.stamps(some))]
    is_pair = len({each.relay for _, stamps in stamped for each in stamps}) < LEAST_VOTERS
    for _, stamps in stamped:
        yield from _against_the_most(stamps, 1, 0)
        yield from (Ballot(clock, 1, 0) for clock in _between_two(stamps) if is_pair)
    firsts = [first for first, _ in stamped]
    alike = {pair for one, other in texts.restyled(firsts) for pair in ((one, other), (other, one))}
    alike.update(texts.cut_from(firsts))
    choices = Counter(odd for odd, _ in alike)
    for odd, whole in (pair for pair in alike if choices[pair[0]] == 1):
        theirs = {each.relay for each in stamped[odd][1]}.difference(each.relay for each in stamped[whole][1])
        both = [*stamped[odd][1], *stamped[whole][1]]
        yield from (each for each in _against_the_most(both, 0, 1) if each.clock.relay in theirs)
        if is_pair and len(theirs) == 1:
            yield from (Ballot(clock, 0, 1) for clock in _between_two(both))


def _against_the_most(stamps: Sequence[Stamp], same: int, altered: int) -> list[Ballot]:
    if not (wrong := [_clock_of(*each) for each in mistimed(stamps)]):
        return []
    voters = _lowest(map(mark_for, {each.relay for each in stamps}.difference(each.relay for each in wrong)))
    return [Ballot(clock, same, altered, voters) for clock in wrong]


def _lowest(voters: Iterable[int]) -> frozenset[int]:
    return frozenset(sorted(voters)[:MOST_VOTERS])


def _between_two(stamps: Iterable[Stamp]) -> Iterator[WrongClock]:
    if len(own := _first_times(stamps)) == 2:
        (first, early), (relay, ts) = own.items()
        if ts - early > AGREE_S:
            yield replace(_clock_of(relay, round(ts - early), ts), against=first)


def _clock_of(relay: str, error: int, ts: float) -> WrongClock:
    return WrongClock(relay, error, error, int(ts), int(ts) + 1)


def _first_times(stamps: Iterable[Stamp]) -> dict[str, float]:
    """Each relay's, in order. There are none if one relay saw it twice, since it is then no single message."""
    own, ordered = dict[str, float](), sorted((each.ts, each.relay) for each in stamps)
    return {} if any(ts - own.setdefault(relay, ts) > AGREE_S for ts, relay in ordered) else own


def mistimed(stamps: Iterable[Stamp]) -> list[tuple[str, int, float]]:
    """Of one message's stamps: the relay, error and time of each that most of the relays disagree with."""
    if not (own := _first_times(stamps)):
        return []
    median = list(own.values())[len(own) // 2]
    wrong = [(relay, round(ts - median), ts) for relay, ts in own.items() if abs(ts - median) > AGREE_S]
    return wrong if 2 * len(wrong) < len(own) else []


def _merged(some: Iterable[Ballot]) -> list[Ballot]:
    """One for each run of a relay's errors, and each single error with altered texts. Any split gives the same."""
    merged = list[Ballot]()
    for each in sorted(some, key=lambda each: (not each.same, each.clock.against, each.clock)):
        last = merged[-1] if merged and bool(merged[-1].same) == bool(each.same) else None
        if last and last.clock.is_near(each.clock) and (each.same or last.clock.least == each.clock.least):
            clock, voters = spanning([last.clock, each.clock]), _lowest(last.voters | each.voters)
            merged[-1] = Ballot(clock, last.same + each.same, last.altered + each.altered, voters)
        else:
            merged.append(each)
    return merged


def packed(some: list[Ballot]) -> bytes:
    return msgspec.msgpack.encode(some)


def joined(parts: list[bytes]) -> bytes:
    return packed(_merged(chain.from_iterable(map(_unpacked, parts))))


_unpacked = msgspec.msgpack.Decoder(list[Ballot]).decode


def outvoted(
    everyones: bytes, stamps: Sequence[Stamp], spans: Spans, margin_s: int, team: Team, known: Clocks = ()
) -> list[WrongClock]:
    """The findings from the team's `joined` ballots. A collective operation, which seldom needs a hop."""

    def in_time_of(relays: set[str]) -> list[str]:
        return team.agree(_in_time(relays, stamps, spans), _united)

    cast = _valid(everyones, known, lambda: team.agree(_some_relays(stamps, spans), _united), in_time_of)
    return _findings(cast, margin_s, known, in_time_of)


def _valid(
    everyones: bytes, known: Clocks, relays: Callable[[], Collection[str]], in_time_of: _InTimeOf
) -> list[Ballot]:
    """Many relays have too many pairs that lag at times. There a gap counts only if a side is in time with nobody."""
    cast = _unpacked(everyones)
    if not any(each.clock.against for each in cast) or len(relays()) < LEAST_VOTERS:
        return cast
    shown = [_pair(each) for each in cast if each.same >= LEAST_MESSAGES]  # altered texts alone may be edits
    cast = _undecided_pairs_only([each for each in cast if not each.clock.against or _pair(each) in shown], known)
    paired = {relay for each in cast if each.clock.against for relay in _pair(each)}
    right = set(in_time_of(paired) if paired else ())
    return [each for each in cast if not (each.clock.against and _pair(each) <= right)]


class ReadersVote:
    """The same vote for one reader, which holds only some names' records at a time."""

    def __init__(self, spans: Spans) -> None:
        self._spans, self._ballots, self._in_time = spans, packed([]), set[str]()
        self._relays = set[str]()

    def add(self, parts: Callable[[], Sequence[Stubs]], stamps: Sequence[Stamp]) -> None:
        """The records are asked for only if some stamps disagree."""
        self._relays.update(_some_relays(stamps, self._spans))
        if disputed := _disputed(stamps):
            self._ballots = joined([self._ballots, packed(ballots(parts(), disputed, self._spans))])
        if unsure := {each.relay for each in stamps} - self._in_time:
            self._in_time.update(_in_time(unsure, stamps, self._spans))

    def outvoted(self, margin_s: int, known: Clocks) -> list[WrongClock]:
        cast = _valid(self._ballots, known, lambda: self._relays, lambda _: self._in_time)
        return _findings(cast, margin_s, known, lambda _: self._in_time)


def _findings(cast: list[Ballot], margin_s: int, known: Clocks, in_time_of: _InTimeOf) -> list[WrongClock]:
    """Only a sample shows when a clock was wrong, so a finding reaches `margin_s` further each way. One message is
    enough to show an error that is `known` of its relay from other times, unless it is a lag, which moves no message.

    An altered text at another time may be one side of an edit. So it shows that a relay alters texts only if it has
    that relay's known error, and it alone outvotes only a relay that is in time with nobody, by its commonest error.
    """
    cast, altered = _upheld(cast, known), defaultdict[str, list[Ballot]](list)
    for each in (each for each in cast if each.altered):
        altered[each.clock.relay].append(each)
    before = of_each_relay(tuple(each for each in known if not 0 < each.least < margin_s))
    found, errors = list[WrongClock](), Counter(each.clock.relay for each in cast if each.same)
    for clock, same, *_ in cast:
        near = [each for each in before.get(clock.relay, ()) if each.is_near(clock)]
        if same >= LEAST_MESSAGES or (same and near):
            found.append(clock)
        elif any(each.alters and each.least - 1 <= clock.least <= each.most + 1 for each in near):
            found.append(replace(clock, alters=True))
    unsteady = {relay for relay in errors if errors[relay] >= LEAST_ERRORS}.difference(each.relay for each in found)
    found += [each.clock for each in cast if each.same and each.clock.relay in unsteady]
    found = [_with_altered(each, altered.get(each.relay, ())) for each in found]
    commonest = (max(altered[r], key=lambda e: e.altered) for r in sorted(altered.keys() - {e.relay for e in found}))
    if doubtful := [
        clock for each in commonest if (clock := _with_altered(each.clock, altered[each.clock.relay])).alters
    ]:
        right = in_time_of({each.relay for each in doubtful})
        found += [each for each in doubtful if each.relay not in right]
    ahead_s = max(margin_s, LEAST_AHEAD_S)
    return [replace(each, since=max(each.since - margin_s, 0), until=each.until + ahead_s) for each in found]


def _upheld(cast: list[Ballot], known: Clocks) -> list[Ballot]:
    """Relays that share an error are the majority of some messages, and then seem to show the opposite one in others.

    So a ballot is void if all its voters have that error by the votes of more relays. A bare two are also void if both
    have been found to have it at that time, since a quiet range may hold no message that shows it again.
    """
    outvoted, found = defaultdict[int, list[Ballot]](list), defaultdict[int, list[WrongClock]](list)
    for each in (each for each in cast if each.same >= LEAST_MESSAGES):
        outvoted[mark_for(each.clock.relay)].append(each)
    for clock in (each for each in blaming(known) if (each.since, each.until) != (0, FOREVER)):  # no mere suspect
        found[mark_for(clock.relay)].append(clock)

    def is_void(ballot: Ballot) -> bool:
        clock, size = ballot.clock, len(ballot.voters)
        since, until = clock.since - clock.most, clock.until - clock.least

        def has_lost(voter: int) -> bool:
            return any(len(each.voters) > size and each.clock.mirrors(clock) for each in outvoted.get(voter, ()))

        def was_found(voter: int) -> bool:
            return any(e.since < until and since < e.until and e.mirrors(clock) for e in found.get(voter, ()))

        is_known = size < LEAST_VOTERS and all(map(was_found, ballot.voters))
        return is_known or all(map(has_lost, ballot.voters))

    return [each for each in cast if each.clock.against or not is_void(each)]


def _with_altered(clock: WrongClock, altered: Iterable[Ballot]) -> WrongClock:
    alike = [each for each in altered if clock.least - 1 <= each.clock.least <= clock.most + 1]
    if sum(each.altered for each in alike) < LEAST_MESSAGES:
        return clock
    whole = spanning([clock, *(each.clock for each in alike)])
    return replace(clock, since=whole.since, until=whole.until, alters=True)


def _in_time(relays: set[str], stamps: Sequence[Stamp], spans: Spans) -> list[str]:
    """Those of the relays that gave some message the time that another relay did."""
    by_message = defaultdict[int, list[Stamp]](list)
    for each in stamps:
        if any(since <= each.ts < until for since, until in spans):
            by_message[each.message].append(each)
    pairs = ((one, other) for some in by_message.values() for one in some if one.relay in relays for other in some)
    return sorted({one.relay for one, other in pairs if one.relay != other.relay and abs(one.ts - other.ts) <= AGREE_S})


def _united(parts: list[Any]) -> list[str]:
    return sorted(set(chain.from_iterable(parts)))
