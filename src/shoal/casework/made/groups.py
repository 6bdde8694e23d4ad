"""Keeps the groups that analysts have made, and shows them to the queue beside the detector's.

A made group is a result of one group, stored as a case without messages. So erasure, backup and repair need nothing
more, and it is ruled on as a query's group is. It never enters the group records, so no version can take its id.
"""

import asyncio
from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_store import CasePointer, CaseStore
from shoal.casework.decisions import Allowlist, Conflict, Verdicts
from shoal.casework.events.bodies import MadeEvent
from shoal.casework.events.log import EventLog, Logged
from shoal.casework.filters import Filter
from shoal.casework.made.answers import MadeGroup, is_made
from shoal.casework.names import Person
from shoal.casework.report import report_of
from shoal.records.record import stable_hash
from shoal.refresh.archive.continuity import notes_on
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.groups.record import GroupRecord, GroupSummary
from shoal.refresh.result import Making, Result
from shoal.refresh.service import Results
from shoal.runtime.tasks import LastAnswers, few_at_a_time

MOST_CACHED, READS_AT_ONCE = 32, 4


class MadeGroups:
    def __init__(self, store: CaseStore, results: Results, events: EventLog) -> None:
        self._store, self._recall, self._index, self._events = store, results.recall, results.archive.groups, events
        self._results = LastAnswers[Result](MOST_CACHED)

    def forget(self) -> None:
        self._results.clear()

    async def add(self, result: Result, ended: int) -> MadeGroup:
        """That many erasures had `ended` before anything was read for it. Adding it again changes nothing."""
        (group,) = result.groups
        case = CaseFile(
            group=group.id,
            made_at=result.made.at if result.made else 0,
            origin=Origin(None, result.start, result.end, (), bool(result.coverage.unread), Filter()),
            verdicts=Verdicts(group.id, []),
            allowlisted=[],
            report=await asyncio.to_thread(report_of, result, Allowlist(), (), group.id),
            evidence=None,
            messages=None,
        )
        await self._store.add(case, ended, [group.id], Basis.of(result, group))
        if (stored := await self.read(group.id)) is None:
            raise Conflict("nothing was changed: its members have been erased meanwhile")
        return MadeGroup.of(stored)

    async def announce(self, id: str) -> None:
        """Before its maker is answered, so that a call which fails first is repeated, and announces it then."""
        await self._events.add(Logged(f"{id}/made", "group.made", id, msgspec.Raw(b"null")))

    async def event_of(self, logged: Logged) -> MadeEvent | None:
        if (result := await self.read(logged.subject)) is None:
            return None
        return MadeEvent(id=logged.id, url=f"/#/group?group={logged.subject}", group=MadeGroup.of(result))

    async def read(self, id: str) -> Result | None:
        """Raises RetryLater while no node can give it."""
        first = await self._first_cases([id])
        return await self._result(first[id][0]) if first else None

    async def makings(self, ids: Collection[str] | None = None) -> dict[str, Making]:
        return {id: case.made for id, (_, case) in (await self._first_cases(ids)).items() if case.made}

    async def _first_cases(self, ids: Collection[str] | None = None) -> dict[str, tuple[CasePointer, KeptCase]]:
        """A verdict adds cases, which have the same group with its messages."""
        made = list(filter(is_made, await self._store.group_ids() if ids is None else ids))
        kept = await self._store.with_member_lists(made) if made else []
        return {case.group: (at, case) for at, case in sorted(kept, key=lambda each: -each[0].number)}

    async def _result(self, pointer: CasePointer) -> Result:
        async def read() -> Result:
            report = (await self._store.read(pointer)).report
            return Result(**{name: getattr(report, name) for name in Result.__struct_fields__})

        return await self._results.get(pointer.digest, read)

    async def summaries(self, head: Head) -> dict[str, GroupSummary]:
        """Those of `GroupRecall`, with the made groups'."""
        found, own = await asyncio.gather(self._recall.summaries(head), self._first_cases())
        return found | {id: _summary_of(case) for id, (_, case) in own.items()}

    async def records(self, head: Head, names: Iterable[str], ids: Iterable[str]) -> dict[str, GroupRecord]:
        """Those of `GroupRecall`, with the made groups'."""
        names, ids = list(names), set(ids)
        found = await self._recall.records(head, names, [id for id in ids if not is_made(id)])
        own = await self._with_any(names, ids)
        return found | await asyncio.to_thread(lambda: {case.group: _record_of(result, case) for result, case in own})

    async def with_member(self, person: Person) -> list[str]:
        """The ids of those that have this person, newest first."""
        own = sorted(await self._with_any(person.labels, ()), key=lambda each: -each[1].kept_at)
        labels = ((case, person.labels.intersection(result.groups[0].members)) for result, case in own)
        return [case.group for case, some in labels if any(person.is_member(each, case.end) for each in some)]

    async def _with_any(self, names: Collection[str], ids: Collection[str]) -> list[tuple[Result, KeptCase]]:
        """Those with these ids, and those that the index cannot rule out for these names."""
        own, naming = await self._first_cases(None if names else ids), set[int]()
        if names and own:
            naming = await self._index.cases_naming(await self._store.last_number(), map(stable_hash, names))

        async def read(id: str) -> tuple[Result, KeptCase]:
            return await self._result(own[id][0]), own[id][1]

        wanted = [id for id, (pointer, _) in own.items() if id in ids or pointer.number in naming]
        return await few_at_a_time(read, wanted, READS_AT_ONCE)


def _summary_of(case: KeptCase) -> GroupSummary:
    assert case.made
    summary = GroupSummary(case.group, case.end, case.end, size=case.size, start=case.start, pattern="made")
    summary = replace(summary, rooms=case.made.rooms, noticed=(("new", case.made.as_of),))
    return summary.with_keywords(case.keywords).with_links(sorted(keys_of(case.keywords).links))


def _record_of(result: Result, case: KeptCase) -> GroupRecord:
    (group,) = result.groups
    known = Known(group.id, result.end).seen(group, Appearance(result.end, 0), notes_on(result))
    return GroupRecord(known, _summary_of(case)).with_ids(group, result)
