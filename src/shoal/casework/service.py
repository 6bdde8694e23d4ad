"""One node's part in casework, wired together."""

from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from shoal.casework.case import CaseFile, Origin
from shoal.casework.decisions import AllowlistChange, ChangedAllowlist, Decisions
from shoal.casework.excerpts import Excerpts
from shoal.casework.filters import Filter, Filtered
from shoal.casework.history import History
from shoal.casework.inquiry import Inquiry
from shoal.casework.names import Names
from shoal.casework.nicks import Nicks
from shoal.casework.report import Report, report_of
from shoal.casework.search import Search
from shoal.casework.sightings import Sightings
from shoal.identity.names import as_shown
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.refresh.service import Refresher
from shoal.runtime.network import Handlers
from shoal.runtime.tasks import or_none
from shoal.windows.keeper import Keeper

MOST_QUERIES_KEPT = 4


class Casework:
    def __init__(self, keeper: Keeper, refresher: Refresher, folder: Path, wall: Callable[[], float]) -> None:
        excerpts = Excerpts(keeper, refresher.reader, refresher.tables)
        self._search = Search(keeper.name, keeper.calendar, keeper.network, keeper.disk, refresher.archive)
        self.sightings = Sightings(keeper.name, keeper.calendar, keeper.network, folder / "sightings")
        self.inquiry = Inquiry(excerpts, self.sightings, keeper.calendar)
        self._nicks = Nicks(keeper)
        self._names = Names(keeper.calendar, excerpts, self._nicks)
        self.history = History(refresher.archive, self._search, self._names)
        self.decisions = Decisions(keeper.ledger, refresher.archive.restored, wall)
        self.handlers: Handlers = (
            excerpts.handlers | self._search.handlers | self.sightings.handlers | self._nicks.handlers
        )
        self._refresher, self._wall = refresher, wall
        self._answers = OrderedDict[Hashable, Result]()

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [self.sightings.keep_writing(), self._search.keep_ready(), self._nicks.keep_ready()]

    async def id_in(self, result: Result, group: str) -> str:
        """The id that this result has for the group, which differs if one of them is a stop-gap."""
        present = {each.id for each in result.groups}
        ids = () if group in present else (await self._refresher.archive.restored.read()).ids_of(group)
        return next((id for id in ids if id in present), group)

    async def report(self, result: Result, only: str | None) -> Report:
        allowed = (await self.decisions.allowlist()).users
        verdicts = [await self.decisions.verdicts_on(only)] if only else await self.decisions.verdicts()
        return report_of(result, allowed, verdicts, only)

    async def filtered(self, report: Report, by: Filter) -> Report:
        if by == Filter():
            return report
        in_room, has_expired = {group.id for group in report.groups if by.in_room in group.rooms}, False
        if by.in_room and (not report.rooms or by.in_room in report.rooms):
            try:
                in_room |= await self.inquiry.groups_in(report, by.in_room)
            except NotRetained:
                has_expired = True
        groups = by.passed(report, {id: ruling.verdict for id, ruling in (report.verdicts or {}).items()}, in_room)
        return replace(report, groups=groups, filter=Filtered(by, len(report.groups) - len(groups), has_expired))

    async def case(self, report: Report, origin: Origin) -> CaseFile:
        """Of a report's one group."""
        (group,), rooms = report.groups, origin.rooms or None
        try:
            evidence = await self.inquiry.evidence(report, group, rooms, None)
            messages = await self.inquiry.messages(report, group, rooms)
        except NotRetained:
            evidence, messages = None, None
        hidden = {name for each in report.hidden or () for name in each.members}
        entries = (await self.decisions.allowlist()).entries
        return CaseFile(
            group=group.id,
            made_at=int(self._wall()),
            origin=origin,
            verdicts=await self.decisions.verdicts_on(group.id),
            allowlisted=[replace(e, users=users) for e in entries if (users := sorted(hidden.intersection(e.users)))],
            report=report,
            evidence=evidence,
            messages=messages,
        )

    async def change_allowlist(self, asked: AllowlistChange, by: str) -> ChangedAllowlist:
        """A name may be listed before it is ever in a group, so one that hides nobody is noted, and not refused."""
        unlisted = set(map(as_shown, asked.remove)) - (await self.decisions.allowlist()).users
        allowlist = await self.decisions.change_allowlist(asked, by)
        notes = dict.fromkeys(unlisted, "was not on the allowlist")
        notes |= await self._hiding_nobody(set(map(as_shown, asked.add))) if asked.add else {}
        return ChangedAllowlist(**asdict(allowlist), notes=dict(sorted(notes.items())))

    async def _hiding_nobody(self, names: set[str]) -> dict[str, str]:
        behind = await or_none(self._names.people_behind(names)) or {}
        people = {name: sorted({person.shown for person in some}) for name, some in behind.items()}
        if latest := await or_none(self._refresher.archive.latest()):
            result = msgspec.json.decode(latest.result, type=Result)
            names -= {name for group in result.groups for name in group.members}
            people |= {name: [who] for who, others in result.other_names.items() for name in names.intersection(others)}

        def why(name: str) -> str:
            if name in people:
                return f"is another name, so hides nobody; add the name that results show: {' or '.join(people[name])}"
            if "," in name or " " in name:
                return "was taken as one name, which is in no group of the latest result; give each name apart"
            return "is in no group of the latest result, so it hides nobody there"

        return {name: why(name) for name in names if latest or name in people}

    async def query(self, start: int, end: int, rooms: tuple[str, ...] | None, allow_missing: bool) -> Result:
        """An analyst comes back to a query for each of its groups, so its answer is kept while it cannot change."""
        queries, head = self._refresher.queries, await self._refresher.archive.fresh_head()
        key = await queries.scope(start, end), rooms, head.version
        if key in self._answers:
            return self._answers[key]
        result = await queries.answer(start, end, rooms, allow_missing)
        if not result.coverage.unread:
            self._answers[key] = result
            if len(self._answers) > MOST_QUERIES_KEPT:
                self._answers.popitem(last=False)
        return result
