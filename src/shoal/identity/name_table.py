"""A seat's aliases: checkpoints of the older ones, and the newest as they were saved.

A range takes each episode's events from its checkpoint as they are, unless something has come to bear on the episode:
a newer report, one in another checkpoint, a change in the table of clocks, or an edge of what the range reads. Only
those episodes are worked out again, from their reports. So the answers are those of resolving every report afresh.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import compress
from typing import NamedTuple

import numpy as np

from shoal.arrays.runs import distinct
from shoal.collectives.team import Team
from shoal.identity.agreed import MOST_APART_S
from shoal.identity.checkpoint import Checkpoint, Spans, widest_gap
from shoal.identity.clock_table import changes
from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.copies import among
from shoal.identity.events import NO_EVENTS, Hashes, NameEvent, NameEvents, Places, events_of
from shoal.identity.repeats import episodes, reach_of
from shoal.identity.unnamed import go_by_gaps, possible_errors, without_repeats
from shoal.records.record import Alias, stable_hash, stable_hashes
from shoal.records.reported import by_name, without_relay


@dataclass(frozen=True)
class NameTable:
    """The checkpoints may have other seats' names too."""

    aliases: Sequence[Alias] = ()
    checkpoints: Sequence[Checkpoint] = ()

    @classmethod
    def of(cls, saved: "Saved") -> "NameTable":
        return saved if isinstance(saved, NameTable) else cls(saved)

    @classmethod
    def joined(cls, tables: Sequence["NameTable"]) -> "NameTable":
        checkpoints = sorted((each for table in tables for each in table.checkpoints), key=lambda each: each.stop)
        once = {each.label: each for each in checkpoints}
        return cls([alias for table in tables for alias in table.aliases], list(once.values()))

    def reports(self, names: Iterable[str] | None, both_ways: bool = False) -> list[Alias]:
        """The aliases of these names, or of all. With `both_ways`, also those that give other names to them."""
        if names is None:
            return [
                *self.aliases,
                *(alias for each in self.checkpoints for alias in each.reports(distinct(each.names))),
            ]
        found, hashes = list(self.aliases), stable_hashes(wanted := set(names))
        for each in self.checkpoints:
            found += each.reports(distinct(np.append(hashes, each.given_to(hashes))) if both_ways else hashes)
        return [each for each in found if each.user in wanted or (both_ways and each.same_as in wanted)]

    def names_with(self, hashes: Hashes) -> set[str]:
        """Those that have any alias."""
        wanted = set(hashes.tolist())
        found = (self.aliases, *(each.reports(distinct(hashes)) for each in self.checkpoints)) if wanted else ()
        return {alias.user for some in found for alias in some if stable_hash(alias.user) in wanted}


Saved = NameTable | Sequence[Alias]


class Bounds(NamedTuple):
    """A range reads the aliases from `earliest` to before `until`, since those say whose its later copies are.

    A freeing from its `end` on would change what it calls people, and is left out.
    """

    earliest: float = -math.inf
    end: float = math.inf
    until: float = math.inf


class _Bounded:
    """A checkpoint, less the episodes that lie out of bounds or have been reopened."""

    def __init__(self, checkpoint: Checkpoint, bounds: Bounds) -> None:
        self.checkpoint, self._bounds, self._reopened = checkpoint, bounds, np.empty(0, np.intp)

    def outdated(self, known: KnownClocks) -> Places:
        """The events that a bound or a change of clocks bears on."""
        checkpoint, (earliest, end, until) = self.checkpoint, self._bounds
        rows = [
            checkpoint.during(earliest, earliest),
            checkpoint.during(end, until),
            checkpoint.remeasured(known.table),
        ]
        if checkpoint.header.last_slot >= checkpoint.stop:
            rows.append(np.flatnonzero(checkpoint.episodes.slot >= checkpoint.stop))
        return np.concatenate(rows)

    def unnamed(self, since: float, until: float) -> Hashes:
        """The names that may have a report from that time with no relay."""
        checkpoint = self.checkpoint
        if not (checkpoint.header.has_unnamed and len(rows := checkpoint.during(since, until))):
            return NO_EVENTS.name
        return checkpoint.names[rows[checkpoint.episodes.is_unnamed[rows]]]

    def _left(self, rows: Places) -> Places:
        if not len(rows):
            return rows
        spans = self.checkpoint.spans_of(rows)
        rows = rows[(spans.until >= self._bounds.earliest) & (spans.since < self._bounds.until)]
        return rows[~np.isin(rows, self._reopened)] if len(self._reopened) else rows

    def reopen(self, rows: Places) -> list[Alias]:
        """The reports behind those of these events that were not reopened before."""
        if not len(rows := self._left(distinct(rows))):
            return []
        self._reopened, spans = np.append(self._reopened, rows), self.checkpoint.spans_of(rows)
        edges = defaultdict[int, list[float]](list)
        for name, *times in sorted(set(zip(*(each.tolist() for each in spans), strict=True))):
            edges[name] += times
        reports = self.checkpoint.reports(distinct(spans.name))
        return [each for each in reports if bisect_right(edges[stable_hash(each.user)], each.ts) % 2]

    def events(self, names: Hashes | None) -> NameEvents:
        checkpoint = self.checkpoint
        rows = self._left(np.arange(checkpoint.header.events) if names is None else checkpoint.rows_of(names))
        return checkpoint.events.take(rows) if len(rows) else NO_EVENTS


class _Resolved(NamedTuple):
    """One name's reports, the aliases that stand, those of them that were `within` the bounds, and their events."""

    reports: list[Alias]
    standing: list[Alias]
    within: list[Alias]
    events: list[NameEvent]


class ResolvedNames:
    """Turns reports into events. It works a name out again only if its reports, or their clocks, change."""

    def __init__(self) -> None:
        self._by_name, self._clocks = dict[str, _Resolved](), Clocks()

    def events(self, reports: Iterable[Alias], known: KnownClocks, bounds: Bounds) -> NameEvents:
        before, changed = self._by_name, changes(self._clocks, known.table)
        since = min((each.since for each in changed), default=math.inf) - widest_gap([self._clocks, known.table])
        self._by_name, self._clocks = {}, known.table
        for name, own in by_name(reports).items():
            old = before.get(name)
            if old is None or old.reports != own or (changed and max(each.ts for each in own) >= since):
                old = _Resolved(own, [alias for each in episodes(own, known) for alias in each.standing(known)], [], [])
            within = [each for each in old.standing if each.ts < (bounds.end if name == each.same_as else bounds.until)]
            if within != old.within:
                old = _Resolved(own, old.standing, within, events_of(within) if within else [])
            self._by_name[name] = old
        return NameEvents.of([event for each in self._by_name.values() for event in each.events])


class NameHistory:
    """The events of one seat's names, within bounds and by one table of clocks. Making it is a collective operation.

    One that `is_optimistic` spares the round that aliases without a relay need, and `is_void` if it meets any.
    """

    def __init__(
        self,
        table: NameTable,
        known: KnownClocks,
        bounds: Bounds,
        team: Team,
        resolved: ResolvedNames | None = None,
        is_optimistic: bool = False,
    ) -> None:
        self._team = team
        self._parts = [_Bounded(each, bounds) for each in table.checkpoints if each.header.events]
        self._known, self._bounds = known, bounds
        reports = self._to_work_out(table.aliases)
        self.is_void = is_optimistic and go_by_gaps(reports, known)
        if self.is_void:
            reports, resolved = [], None
        elif not is_optimistic:
            reports = without_repeats(reports, known, bounds.until, team)
        self._fresh = (resolved or ResolvedNames()).events(reports, known, bounds)
        self.contested = self._contested()
        self.contested_names = len(distinct(self.contested.name))
        self.size = len(self._fresh.name) + sum(each.checkpoint.header.events for each in self._parts)

    def events(self, names: Hashes | None) -> NameEvents:
        """Of these names, or of all."""
        names = None if names is None else distinct(names)
        fresh = self._fresh if names is None else self._fresh.take(among(self._fresh.name, names))
        kept = NameEvents.joined(each.events(names) for each in self._parts)
        is_own = self._team.seats_of(kept.name) == self._team.seat
        return NameEvents.joined([kept if is_own.all() else kept.take(np.flatnonzero(is_own)), fresh])

    def _own(self, aliases: Sequence[Alias]) -> list[Alias]:
        (earliest, _, until), named = self._bounds, by_name(aliases)
        own = compress(named.values(), (self._team.seats_of(stable_hashes(named)) == self._team.seat).tolist())
        return [each for some in own for each in some if earliest <= each.ts < until]

    def _near_checkpoints(self, reports: list[Alias]) -> list[Alias]:
        """Those of the names whose episodes may meet a checkpoint's, under any of the clocks. Few can."""
        named, reach = by_name(reports), MOST_APART_S + max(map(reach_of, self._known.table), default=0)
        times = ((stable_hash(name), [each.ts for each in own]) for name, own in named.items())
        spans = Spans.of([(name, min(own) - reach, max(own) + reach) for name, own in times])
        met = np.concatenate([part.checkpoint.names[part.checkpoint.meeting(spans)] for part in self._parts])
        return [each for own in compress(named.values(), np.isin(spans.name, met).tolist()) for each in own]

    def _to_work_out(self, newest: Sequence[Alias]) -> list[Alias]:
        """The newest reports, those of the outdated episodes, and those of every episode that any of them meets."""
        reports, parts = self._own(newest), self._parts
        if not parts:
            return reports
        outliers = [each.checkpoint.exposed for each in parts]
        origin, strays = np.repeat(range(len(parts)), [len(each.name) for each in outliers]), Spans.joined(outliers)
        whole, new = Spans.throughout(self._going_by_gaps(reports)), list(reports)
        for number, part in enumerate(parts):
            met = part.checkpoint.meeting(Spans.joined([strays.take(origin != number), whole]))
            new += self._own(part.reopen(np.append(part.outdated(self._known), met)))
        reports = []
        while new:
            reports += new
            found = episodes(self._near_checkpoints(new), self._known)
            spans = Spans.of([(stable_hash(own[0].user), since, until) for since, until, own in found])
            new = self._own([alias for part in parts for alias in part.reopen(part.checkpoint.meeting(spans))])
        return reports

    def _going_by_gaps(self, newest: list[Alias]) -> Hashes:
        """The names that have a report with no relay while some clock is wrong. That rule needs all of a name's."""
        if not (errors := possible_errors(self._known)):
            return NO_EVENTS.name
        since = min(each.since - reach_of(each) for each in errors)
        until = max(each.holds_until + reach_of(each) for each in errors)
        names = stable_hashes(each.user for each in without_relay(newest) if since <= each.ts <= until)
        return distinct(np.concatenate([names, *(part.unnamed(since, until) for part in self._parts)]))

    def _contested(self) -> NameEvents:
        listed = np.array([name for part in self._parts for name in part.checkpoint.header.contested], np.uint64)
        events = NameEvents.joined([self.events(listed), self._fresh]) if len(listed) else self._fresh
        return events.take(np.flatnonzero(events.is_contested))
