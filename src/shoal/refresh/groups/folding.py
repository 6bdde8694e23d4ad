"""Adds versions and verdicts to group records. No I/O.

Whoever files them and whoever reads ahead of that run this same code, so they come to the same records.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.refresh.archive.continuity import Continuity, NameNote, notes_on
from shoal.refresh.archive.entries import Published
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import FEW_VERSIONS, Appearance, Known, as_first_seen, published_meanwhile
from shoal.refresh.groups.keys import is_reworded
from shoal.refresh.groups.record import GroupRecord, GroupSaying, GroupSummary, names_in, with_founding_names
from shoal.refresh.result import Result, Track
from shoal.windows.erasures import Erased


class Unfiled(NamedTuple):
    """A version. It `is_in_doubt` if its groups were named while some of the past could not be read."""

    result: Result
    is_in_doubt: bool = False

    @classmethod
    def of(cls, published: Published) -> "Unfiled":
        result = msgspec.json.decode(published.result, type=Result)
        return cls(result, msgspec.json.decode(published.memory, type=Memory).is_in_doubt)


def sought_by(results: Iterable[Result], others: Iterable[Known], same: SameGroups) -> tuple[set[str], set[str]]:
    """The names and ids that lead to every record which these may change."""
    groups, others = [group for result in results for group in result.groups], list(others)
    names = with_founding_names(chain.from_iterable(group.members for group in groups))
    names.update(*map(names_in, others))
    ids = {*(group.id for group in groups), *(known.id for known in others)}
    return names, {other for id in ids for other in same.ids_of(id)}


class Folding:
    """`records` are by id. `restored` has the id that took the place of each stop-gap id, as far as that is news."""

    def __init__(self, records: Iterable[GroupRecord], same: SameGroups) -> None:
        self.records, self.restored, self._same = {each.id: each for each in records}, dict[str, str](), same
        for id in sorted(self.records):
            if (current := same.current(id)) != id:
                self._rename(id, current)

    def add(self, versions: Iterable[Unfiled], ruled: Iterable[Known], oldest: int, newest: int) -> None:
        """`oldest` and `newest` are the retained versions."""
        for each in sorted(versions, key=lambda each: each.result.version or 0):
            self._add_version(*each)
        for known in ruled:
            self._add_ruled(replace(known, id=self._same.current(known.id)), oldest)
        self._reunite()
        knowns = [each.known for each in self.records.values()]
        if orphans := [each for each in knowns if each.ids_from is not None]:
            published = [each for each in knowns if each.ids_from is None]
            self.restore(published_meanwhile(orphans, published, max(newest - FEW_VERSIONS, 0)))

    def add_earlier(self, result: Result) -> None:
        """For a version from before records were kept. It brings back the groups that were forgotten in those days."""
        now, notes = Appearance(result.end, result.version or 0), notes_on(result)
        for group in result.groups:
            record = self.records.get(id := self._same.current(group.id))
            if record and max(record.known.appearances) == now:
                self.records[id] = replace(record, summary=record.summary.showing(group, result))
            elif not record or (now.end > record.summary.last_seen and now.version < record.summary.version):
                self._add_group(result, group, notes, is_in_doubt=False)

    def erase(self, erased: Erased) -> None:
        self.records = {id: left for id, each in self.records.items() if (left := each.without(erased))}

    def _add_version(self, result: Result, is_in_doubt: bool) -> None:
        people, notes = Continuity.of(result), notes_on(result)
        for id, record in self.records.items():
            is_later = (result.version or 0) > record.summary.newest_version
            if is_later and (known := record.known.without_strangers(people)) is not record.known:
                self.records[id] = record.knowing(known)
        for group in result.groups:
            self._add_group(result, group, notes, is_in_doubt)

    def _add_group(self, result: Result, group: Group, notes: Mapping[str, NameNote], is_in_doubt: bool) -> None:
        id, end, track = self._same.current(group.id), result.end, result.tracking.get(group.id)
        old = self.records.get(id) or GroupRecord(Known(id, end), GroupSummary(id), is_in_doubt)
        if not old.takes(now := Appearance(end, result.version or 0)):
            return
        known, summary = old.known.seen(group, now, notes), old.summary
        if end >= summary.last_seen:
            summary = _with_changes(summary, summary.showing(group, result), end)
            old = old.with_ids(group, result)
        if track:
            known = replace(known, first_seen=min(known.first_seen, track.first_seen))
            if track.status == "returning":
                summary = replace(summary, returned_at=max(summary.returned_at, end))
            if not old.known.members.keys() >= set(track.joined):
                summary = replace(summary, grown_at=max(summary.grown_at, end))
        summary = summary.noticing((it, result.read_through) for it in _news(old, summary, group, end, track))
        record, said = replace(old, summary=summary), GroupSaying(*now, tuple(group.said), len(group.members))
        record = record.having_said_meanwhile(said) if result.interim else record.having_said([said])
        self.records[id] = record.knowing(known)

    def _add_ruled(self, ruled: Known, oldest: int) -> None:
        """The members that came with a verdict count only if no retained version has the group."""
        if not ruled.members:
            return
        ruled = replace(ruled, ruled_at=ruled.ruled_at or 1)  # earlier releases did not note the range
        record = self.records.get(ruled.id) or GroupRecord.of(ruled)
        known = record.known
        adds_nothing = ruled.members.keys() < known.members.keys() and not known.is_part  # as a sample of them does
        is_newer = ruled.last_seen > known.last_seen or not (record.summary.newest_version or adds_nothing)
        if record.summary.newest_version < oldest and is_newer and ruled.outdoes(known):
            known = replace(ruled, first_seen=min(known.first_seen, ruled.first_seen))
            record = replace(record, sent_as=None)
        self.records[ruled.id] = record.knowing(replace(known, ruled_at=max(record.known.ruled_at, ruled.ruled_at)))

    def _reunite(self) -> None:
        """Gives each group that was taken for new, while in doubt, the id that it would otherwise have got."""
        born = defaultdict[Appearance, list[str]](list)
        for record in self.records.values():
            if record.is_in_doubt:
                born[min(record.known.appearances)].append(record.id)
        for first, ids in sorted(born.items(), key=lambda each: each[0].version):
            resting = [
                known
                for known in (each.known for each in self.records.values())
                if first.end not in known.ends and any(each.version < first.version for each in known.appearances)
            ]
            by_id, newcomers = (
                {each.id: each for each in resting},
                {id: self.records[id].known for id in ids if id in self.records},
            )
            found = as_first_seen(newcomers.values(), resting, first.end).items()
            self.restore(
                {id: own for id, own in found if own in by_id and by_id[own].ends.isdisjoint(newcomers[id].ends)}
            )

    def restore(self, ids: Mapping[str, str]) -> None:
        for stop_gap, own in ids.items():
            self._rename(stop_gap, own)
        self.restored |= ids

    def _rename(self, id: str, current: str) -> None:
        record, own = self.records.pop(id), self.records.get(current)
        self.records[current] = own.joined_by(record) if own else record.knowing(replace(record.known, id=current))


def _news(old: GroupRecord, new: GroupSummary, group: Group, end: int, track: Track | None) -> list[str]:
    """The kinds of change that an appearance has made to a record. A reissue may have members that its range lacked."""
    before, known = old.summary, old.known
    if not known.appearances:
        return ["new"] if not track or track.first_seen >= end else ["returned"] * bool(new.returned_at)
    sizes = [len(known.roster(each)) for each in known.appearances if each.end == end]
    has_more = any(size < len(group.members) for size in sizes) and not known.members.keys() >= set(group.members)
    facts = {
        "returned": new.returned_at != before.returned_at,
        "grown": new.grown_at != before.grown_at or has_more,
        "new_link": not set(new.links) <= set(before.links),
        "new_script": is_reworded(new.script, before.script),
    }
    return [change for change, is_so in facts.items() if is_so]


def _with_changes(old: GroupSummary, new: GroupSummary, end: int) -> GroupSummary:
    if not old.last_seen:
        return new
    return replace(
        new,
        linked_at=end if set(new.links) - set(old.links) else old.linked_at,
        reworded_at=end if is_reworded(new.script, old.script) else old.reworded_at,
    )
