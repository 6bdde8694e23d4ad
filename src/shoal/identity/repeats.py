"""Rule 4, for aliases: which reports of one alias are the same event, going by their relays' clocks.

| A time that was given by | Is |
|---|---|
| Any relay that is not known to be wrong then | An event |
| No named relay | An event, unless its gap to another time shows a repeat (unnamed.py) |
| Only wrong relays | A repeat of the earliest event that their errors point to, and that they have not yet reported |
| Only wrong relays, and repeats nothing | An event that no other relay saw, at that time less their error |
"""

import math
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.identity.agreed import MOST_APART_S, Reports, agreed
from shoal.identity.clocks import AGREE_S, KnownClocks, WrongClock
from shoal.identity.unnamed import without_repeats
from shoal.records.marks import mark_for
from shoal.records.record import Alias
from shoal.records.renewals import renewals_in, sent_by_relays
from shoal.records.reported import relays_of, reported_by

MOST_TRIED = 64  # events within one error; past so many that its relay has reported, a time repeats the last


class _Event(NamedTuple):
    """It may really have been `slack` seconds from `ts`. `given` has the time that each wrong relay gave it."""

    ts: float
    slack: float
    given: dict[str, float]


_time_of = attrgetter("ts")


class Episode(NamedTuple):
    """Reports of one name that may bear on each other. None of its others bears on the times `since` to `until`."""

    since: float
    until: float
    reports: list[Alias]

    def standing(self, known: KnownClocks) -> list[Alias]:
        renewals = [each for report in self.reports for each in renewals_in(report)]
        sent = sent_by_relays(self.reports) if renewals else self.reports
        if not (known and sent):
            return [*agreed(sent), *renewals]
        name, reports = sent[0].user, defaultdict[str, dict[float, set[str]]](dict)
        for alias in sent:
            reports[alias.same_as].setdefault(alias.ts, set()).update(relays_of(alias))
        true = ((to, _corrected(own, known)) for to, own in reports.items())
        return [*agreed([reported_by(Alias(name, ts, to), own[ts]) for to, own in true for ts in own]), *renewals]


def standing(
    aliases: Iterable[Alias], known: KnownClocks, until: float = math.inf, team: Team | None = None
) -> list[Alias]:
    """The aliases that take effect, at their true times and less their relays. A collective operation.

    It needs all those of each name from before `until`.
    """
    reports = without_repeats(list(aliases), known, until, team or Team.solo())
    return [alias for episode in episodes(reports, known) for alias in episode.standing(known)]


def episodes(aliases: Iterable[Alias], known: KnownClocks) -> Iterator[Episode]:
    """The rules look at one episode at a time. So what they make of it can be kept until its own reports change."""
    by_name = defaultdict[str, list[Episode]](list)
    for alias in aliases:
        wrong = [each for relay in relays_of(alias) for each in known.of(mark_for(relay), alias.ts)] if known else ()
        reach = MOST_APART_S / 2 + max(map(reach_of, wrong), default=0)
        by_name[alias.user].append(Episode(alias.ts - reach, alias.ts + reach, [alias]))
    for own in by_name.values():
        own.sort(key=attrgetter("since"))
        since, until, reports = own[0]
        for each in own[1:]:
            if each.since > until:
                yield Episode(since, until, reports)
                since, reports = each.since, []
            until = max(until, each.until)
            reports += each.reports
        yield Episode(since, until, reports)


def reach_of(clock: WrongClock) -> float:
    """How far from a time that this clock gave the event may lie."""
    return max(map(abs, clock.likely)) + _spread([clock]) + AGREE_S


def _corrected(reports: Reports, known: KnownClocks) -> Reports:
    clocks = {ts: {relay: known.of(mark_for(relay), ts) for relay in relays} for ts, relays in reports.items()}
    right = {ts: {relay for relay, own in relays.items() if not own} for ts, relays in clocks.items()}
    if len(kept := {ts: relays for ts, relays in right.items() if relays or not reports[ts]}) == len(reports):
        return reports
    events, slack = list(_distinct(kept)), 0.0
    wrong = ((ts, relay, own) for ts, relays in clocks.items() for relay, own in relays.items() if own)
    # Steady clocks place an event best, so they go first. Each relay's reports must be taken in their order.
    unsteady = {relay for own in clocks.values() for relay, some in own.items() if some and _spread(some) > 2 * AGREE_S}
    for ts, relay, own in sorted(wrong, key=lambda each: (each[1] in unsteady, each)):
        errors = sorted((each.likely for each in own), reverse=True)
        errors.insert(0 if all(each.at_times for each in own) else len(errors), (0, 0))
        if (event := _repeated(ts, relay, errors, events, slack)) is None:
            insort(events, event := _Event(ts - known.error(mark_for(relay), ts), _spread(own), {}), key=_time_of)
            kept[event.ts], slack = {relay, *kept.get(event.ts, ())}, max(slack, event.slack)
        event.given.setdefault(relay, ts)
    return kept


def _spread(clocks: list[WrongClock]) -> float:
    """How far the best guess at the error may be out."""
    return max(max(abs(each.least), abs(each.most)) if each.at_times else each.most - each.least for each in clocks)


def _repeated(
    ts: float, relay: str, errors: list[tuple[int, int]], events: list[_Event], slack: float
) -> _Event | None:
    """A relay reports an event once, though two of its senders may stamp that a moment apart."""
    reported = None
    for least, most in errors:
        first, last = ts - most - AGREE_S, ts - least + AGREE_S
        start = bisect_left(events, first - slack, key=_time_of)
        for tried, event in enumerate(events[start : start + MOST_TRIED], 1):
            if event.ts > last + slack:
                break
            if first - event.slack <= event.ts <= last + event.slack:
                if relay not in event.given:
                    return event
                if abs(ts - event.given[relay]) <= AGREE_S or tried == MOST_TRIED:
                    reported = event
    return reported


def _distinct(reports: Reports) -> Iterator[_Event]:
    """Times that agree are as many events as one relay gave among them."""
    first, given, event = -math.inf, Counter[str](), _Event(0, 0, {})
    for ts in sorted(reports):
        if ts - first > AGREE_S:
            first, given = ts, Counter()
        events = max(given.values(), default=0)
        given.update(reports[ts] or {""})
        if max(given.values()) > events:
            yield (event := _Event(ts, 0, {}))
        event.given.update(dict.fromkeys(reports[ts], ts))
