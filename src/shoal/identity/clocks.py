"""What has been found of relays' wrong clocks.

A range's vote (vote.py) adds to the findings, the lead stores them with its result, and every later range, query and
listing is given the same ones. So neighbouring ranges never disagree on whose message a disputed one is.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import chain
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from shoal.records.marks import mark_for

AGREE_S = 2.0  # times this close differ by rounding and by the way to the relay, not by a wrong clock
MOST_BYTES = 128 << 10  # of findings, which go into the head and each result, and to every seat
FINDING_BYTES = 96  # beyond its relay's name
MOST_ALIKE = 3  # findings of one band of errors that are told apart, where no stamp says whose a time is
FOREVER = 1 << 40

Spans = tuple[tuple[int, int], ...]
"""Stretches of time, each from its start to just before its end."""


class Errors(NamedTuple):
    """The least and the most seconds by which a time may be ahead."""

    least: int
    most: int

    def beyond(self, other: "Errors") -> "Errors":
        """How far a clock with these is ahead of one with the others."""
        return Errors(self.least - other.most, self.most - other.least)


ON_TIME = Errors(0, 0)


class WrongClock(msgspec.Struct, frozen=True, order=True):
    """A relay whose times from `since` to `until` may be `least` to `most` seconds ahead. A slow clock's are negative.

    It `alters` texts if it was also seen to cut or restyle them.

    Of only two relays, nobody can say which is wrong. The later one is then found to be ahead `against` the other.
    That shows which of their sightings are copies, and blames neither.
    """

    relay: str
    least: int
    most: int
    since: int = 0
    until: int = FOREVER
    alters: bool = False
    against: str = ""

    @property
    def errors(self) -> Errors:
        return Errors(self.least, self.most)

    def explains(self, ts: float, true_ts: float) -> bool:
        """Whether this clock may have given `ts` to what the others stamped `true_ts`."""
        error = ts - true_ts
        is_as_found = self.least - AGREE_S <= error <= self.most + AGREE_S
        return is_as_found and abs(error) > AGREE_S and self.since <= ts < self.until

    def is_near(self, other: "WrongClock") -> bool:
        """Whether both are one error of one relay."""
        gap = max(self.least - other.most, other.least - self.most)
        is_same = (self.relay, self.against) == (other.relay, other.against)
        return is_same and (self.most < 0) == (other.most < 0) and gap <= 2 * AGREE_S

    def mirrors(self, other: "WrongClock") -> bool:
        """Whether its error is the other's, as seen from the far side."""
        return self.is_near(WrongClock(self.relay, -other.most, -other.least))

    def touches(self, start: int, end: int) -> bool:
        """Whether the range may hold this clock's copies, or the others' copies of the same messages."""
        earliest, latest = self.since - self.most - AGREE_S, self.until - self.least + AGREE_S
        return (self.since < end and start < self.until) or (earliest < end and start < latest)

    def may_change(self, start: int, end: int) -> bool:
        """A mistimed alias goes on applying. A clock that is off by hours would touch a day of ranges at each vote."""
        return self.touches(start, end) or (self.since < end and max(-self.least, self.most) < end - start)


Clocks = tuple[WrongClock, ...]


def adopted(known: Clocks, found: Iterable[WrongClock]) -> tuple[Clocks, bool]:
    """The findings with these added, and whether any did not fit. They only grow, so reissues come to an end.

    An error that is known gets more time. A wider one is a finding of its own, so that it changes nothing earlier.
    Fast clocks and lags move no message, and may fill only half of the room.
    """
    by_relay, is_capped, size = of_each_relay(known), False, sum(map(_size, known))
    for new in sorted(found, key=lambda each: (each.most > 0, each)):
        own = by_relay.setdefault(new.relay, [])
        near = [each for each in own if each.is_near(new)]
        wide = [e for e in near if e.least <= new.least and new.most <= e.most and e.alters >= new.alters]
        if wide:
            old = min(wide, key=lambda each: max(each.since - new.since, 0) + max(new.until - each.until, 0))
            own[own.index(old)] = replace(old, since=min(old.since, new.since), until=max(old.until, new.until))
        elif size + _size(new) > (MOST_BYTES if new.most < 0 else MOST_BYTES // 2):
            is_capped = True
        else:
            widest = spanning([new, *(each for each in near if each.since < new.until and new.since < each.until)])
            own.append(replace(widest, since=new.since, until=new.until))
            size += _size(new)
    return tuple(sorted(chain.from_iterable(by_relay.values()))), is_capped


def _size(clock: WrongClock) -> int:
    return FINDING_BYTES + len(clock.relay.encode())


def spanning(some: Sequence[WrongClock]) -> WrongClock:
    """Under the first one's relay."""
    _, least, most, since, until, alters, _ = zip(*map(astuple, some), strict=True)
    return WrongClock(some[0].relay, min(least), max(most), min(since), max(until), any(alters), some[0].against)


def of_each_relay(clocks: Clocks) -> dict[str, list[WrongClock]]:
    by_relay = dict[str, list[WrongClock]]()
    for each in clocks:
        by_relay.setdefault(each.relay, []).append(each)
    return by_relay


def blaming(clocks: Clocks) -> Clocks:
    return tuple(each for each in clocks if not each.against)


def undecided(clocks: Clocks) -> Clocks:
    """The gaps between two relays, less the times for which a majority has found either one wrong.

    A gap may have been stored before a third relay's records came.
    """
    blamed, kept = of_each_relay(blaming(clocks)), list[WrongClock]()
    for gap in (each for each in clocks if each.against):
        decided = [(each.since, each.until) for each in blamed.get(gap.relay, ())]
        decided += [(each.since + gap.least, each.until + gap.most) for each in blamed.get(gap.against, ())]
        since = gap.since
        for first, last in sorted([*decided, (gap.until, FOREVER)]):
            if since < min(first, gap.until):
                kept.append(replace(gap, since=since, until=first))
            since = max(since, last)
    return tuple(kept)


def banded(clocks: Clocks) -> Clocks:
    """For times without stamps. Where many findings overlap, as when all relays lag at times, a few stand for all."""
    bands, reach = list[list[WrongClock]](), -FOREVER
    for each in sorted(blaming(clocks), key=lambda each: (each.least, each)):
        if each.least > reach + 1 or reach < 0 < each.least:
            bands.append([])
        bands[-1].append(each)
        reach = max(reach, each.most)
    kept = list[WrongClock]()
    for band in bands:
        relays, whole = sorted({each.relay for each in band})[:MOST_ALIKE], spanning(band)
        kept += band if len(band) <= MOST_ALIKE else (replace(whole, relay=relay) for relay in relays)
    return tuple(kept)


class KnownClocks:
    """The findings by relay, and as `bands` for times whose relay is not known."""

    def __init__(self, clocks: Clocks) -> None:
        self._of_relay, self.bands = of_each_relay(blaming(clocks)), banded(clocks)
        self.between_two = undecided(clocks)
        self._by_mark = {mark_for(relay): relay for each in clocks for relay in (each.relay, each.against)}

    def relay_marked(self, mark: int) -> str:
        """Only a relay with findings needs its real name."""
        return self._by_mark.get(mark) or f"\0{mark}"

    def of(self, relays: Iterable[str], ts: float) -> list[WrongClock]:
        """Those that hold for these relays' time `ts`."""
        return [each for relay in relays for each in self._of_relay.get(relay, ()) if each.since <= ts < each.until]

    def apart(self, relays: Set[str], ts: float, others: Set[str], other_ts: float) -> list[WrongClock]:
        """Those `between_two` that account for these relays' time being later than the others'."""
        theirs = (each for each in self.between_two if relays == {each.relay} and others == {each.against})
        return [each for each in theirs if each.explains(ts, other_ts)]

    def bands_of(self, clocks: Sequence[WrongClock]) -> set[Errors]:
        """These clocks' errors, widened so that hundreds of relays have only a few."""
        return {b.errors for b in self.bands if any(b.least <= each.least and each.most <= b.most for each in clocks)}


def gained(before: Clocks, after: Clocks) -> list[WrongClock]:
    """What `adopted` has added, each with only its new times."""
    gains, gone = list[WrongClock](), of_each_relay(tuple(set(before).difference(after)))
    for new in set(after).difference(before):
        timeless = replace(new, since=0, until=0)
        same = (each for each in gone.get(new.relay, ()) if replace(each, since=0, until=0) == timeless)
        old = min((each for each in same if new.since <= each.since and each.until <= new.until), default=None)
        gains += [replace(new, until=old.since), replace(new, since=old.until)] if old else [new]
    return [each for each in gains if each.since < each.until]


def in_effect_gained(before: Clocks, after: Clocks) -> list[WrongClock]:
    """Also what the bands have gained. A finding can widen one for times that the finding itself does not hold for."""
    return [*gained(before, after), *gained(banded(before), banded(after))]


def carried_on(clocks: Clocks, voted_to: int) -> Clocks:
    """For times that no range has voted on yet, a clock that was wrong at the last vote is taken to be wrong still."""
    return tuple(replace(each, until=FOREVER) if each.until >= voted_to else each for each in clocks)


def errors_in(clocks: Clocks, start: int, end: int) -> dict[str, list[int]]:
    """For each relay that may be wrong in the range, the least and the most of each of its errors."""
    errors = defaultdict[str, set[int]](set)
    for each in blaming(clocks):
        if each.touches(start, end):
            errors[each.relay] |= {each.least, each.most}
    return {relay: sorted(own) for relay, own in errors.items()}


def from_errors(errors: Mapping[str, Sequence[int]]) -> Clocks:
    """The findings behind a result of release 0.3.0 or earlier, which listed only errors."""
    return tuple(WrongClock(relay, error, error, alters=True) for relay, own in errors.items() for error in own)
