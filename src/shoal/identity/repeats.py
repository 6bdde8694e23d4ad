"""Which of one alias's times are the same event, going by the relays that gave them.

| A time that was given by | Is |
|---|---|
| Any relay that is not known to be wrong then | An event |
| Only wrong relays | A repeat of the earliest event that their errors point to, and that they have not yet reported |
| Only wrong relays, and repeats nothing | An event that no other relay saw |
"""

import math
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Set
from operator import attrgetter
from typing import NamedTuple

from shoal.identity.clocks import AGREE_S, ON_TIME, Errors, KnownClocks, WrongClock, spanning

MOST_TRIED = 64  # events within one error; past so many that its relay has reported, a time repeats the last

TrueTimes = dict[float, float]
"""For each of one alias's times, the one that it repeats, or itself."""

Reports = Mapping[float, Set[str]]
"""The relays that gave each of one alias's times."""


class _Event(NamedTuple):
    """`given` has the time that each wrong relay gave it."""

    ts: float
    given: dict[str, float]


_time_of = attrgetter("ts")


def surely_right(reports: Reports, findings: KnownClocks) -> set[float]:
    return {ts for ts, relays in reports.items() if not all(findings.of([relay], ts) for relay in relays)}


def true_times(reports: Reports, right: Set[float], findings: KnownClocks) -> TrueTimes:
    """Where only wrong relays saw an event, a slow clock gives way, as it does for a message."""
    true_of, sure = {ts: ts for ts in right}, [_Event(ts, {}) for ts in _distinct(right, reports)]
    unsure = defaultdict[Errors, list[_Event]](list)  # by how far ahead their own times may be
    sightings = ((ts, relay, findings.of([relay], ts)) for ts in reports for relay in reports[ts])
    for _, ts, relay, clocks in sorted((max(c.most for c in own) < 0, ts, r, own) for ts, r, own in sightings if own):
        errors = [*sorted(_likely_errors(clocks), reverse=True), ON_TIME]
        known = [(ON_TIME, sure), *unsure.items()]
        stretches = ((events, _stretch(ts, own, theirs)) for theirs, events in known for own in errors)
        if (event := _repeated(ts, relay, stretches)) is None:
            event = _Event(ts, {})
            for each in {ON_TIME, *findings.bands_of(clocks)}:
                insort(unsure[each], event, key=_time_of)
        event.given.setdefault(relay, ts)
        if abs(ts - event.ts) <= AGREE_S or ts not in true_of:
            true_of[ts] = ts if abs(ts - event.ts) <= AGREE_S else event.ts
    return true_of


def _likely_errors(clocks: list[WrongClock]) -> Iterator[Errors]:
    """Findings show only the errors of some messages. One that varies may lie between them, or as far again outside."""
    for is_slow in {each.most < 0 for each in clocks}:
        least, most = spanning([each for each in clocks if (each.most < 0) == is_slow]).errors
        spread = most - least if most - least > AGREE_S else 0
        yield (
            Errors(least - spread, min(most + spread, 0)) if is_slow else Errors(max(least - spread, 0), most + spread)
        )


def _stretch(ts: float, own: Errors, theirs: Errors) -> tuple[float, float]:
    """Where a clock with `theirs` puts what one with `own` errors put at `ts`."""
    least, most = own.beyond(theirs)
    return ts - most - AGREE_S, ts - least + AGREE_S


def _repeated(ts: float, relay: str, stretches: Iterator[tuple[list[_Event], tuple[float, float]]]) -> _Event | None:
    """A relay reports an event once, though two of its senders may stamp that a moment apart."""
    reported = None
    for events, (first, last) in stretches:
        start = bisect_left(events, first, key=_time_of)
        for tried, event in enumerate(events[start : start + MOST_TRIED], 1):
            if event.ts > last:
                break
            if relay not in event.given:
                return event
            if abs(ts - event.given[relay]) <= AGREE_S or tried == MOST_TRIED:
                reported = event
    return reported


def _distinct(right: Set[float], reports: Reports) -> Iterator[float]:
    """Times that agree are as many events as one relay gave among them."""
    first, given = -math.inf, Counter[str]()
    for ts in sorted(right):
        if ts - first > AGREE_S:
            first, given = ts, Counter()
        events = max(given.values(), default=0)
        given.update(reports.get(ts) or {""})
        if max(given.values()) > events:
            yield ts
