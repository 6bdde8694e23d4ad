"""Gives a verdict what it needs to last: its basis, its group's members and its case file."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

import msgspec
from msgspec import UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_store import CaseStore
from shoal.casework.decisions import Conflict, Decisions, NewVerdict, Verdicts
from shoal.casework.filters import Filter
from shoal.casework.history import History
from shoal.detector.findings import Group
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.result import Result
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.tasks import PASSING, spawn
from shoal.windows.calendar import Calendar

ANSWER_WITHIN_S = 10.0  # an analyst waits no longer for the case; it is then finished without her
FIRST_LOOK_S, LOOK_EVERY_S = 5.0, 60.0
LANE = 2  # its crew's first member catches up; the audit log and the webhooks have the lanes before it

Found = tuple[Result, Group]

log = logging.getLogger(__name__)


class Keeping:
    """`case_of` makes the case file of one group of a result, and `query` answers the query of a basis."""

    def __init__(
        self,
        decisions: Decisions,
        history: History,
        archive: Archive,
        store: CaseStore,
        case_of: Callable[[Result, str, Origin], Awaitable[CaseFile | None]],
        query: Callable[[int, int, tuple[str, ...] | None, bool], Awaitable[Result]],
    ) -> None:
        self._decisions, self._history, self._archive, self._store = decisions, history, archive, store
        self._case_of, self._query = case_of, query
        self._dealt_with = set[tuple[str, Basis | UnsetType]]()

    async def rule(self, id: str, verdict: NewVerdict, found: Found | None, by: str, seen: int | None) -> Verdicts:
        """The verdict stands even if its case cannot be kept just now, since `keep_up` tries again."""
        verdicts = await self._decisions.rule(id, verdict, by, seen, found and Basis.of(*found))
        if found:
            await asyncio.wait([spawn(self._keep(*found))], timeout=ANSWER_WITHIN_S)
        return verdicts

    async def newest(self, id: str, by: float | None = None) -> Found | None:
        """The group in the newest retained range that has it; with `by`, one that had ended by then, if any has."""
        matches = await self._history.appearances(id, by)
        if not matches:
            return None
        match = max(matches, key=lambda each: (each.result.end, each.result.version))
        return await self._in_version(match.result.version, id)

    async def listed(self, id: str | None = None) -> list[KeptCase]:
        ids = id and (await self._archive.restored.read()).ids_of(id)
        return [case for _, case in await self._store.listed() if not ids or case.group in ids]

    async def read(self, id: str, is_wanted: Callable[[KeptCase], bool]) -> CaseFile | None:
        """The group's newest kept case that is wanted, with the verdicts as they are now."""
        ids = (await self._archive.restored.read()).ids_of(id)
        for pointer, kept in await self._store.listed():
            if kept.group in ids and is_wanted(kept):
                case, verdicts = await asyncio.gather(
                    self._store.read(pointer), self._decisions.verdicts_on(kept.group)
                )
                return case.as_kept(verdicts)
        return None

    async def forget(self, id: str) -> None:
        if (await self._decisions.verdicts_on(id)).standing:
            raise Conflict("nothing was changed: the group's cases are kept while a verdict stands; withdraw it first")
        ids = (await self._archive.restored.read()).ids_of(id)
        await self._store.forget(ids)
        for each in ids:
            await self._archive.ruled.forget(each)

    async def keep_up(self, name: str, calendar: Calendar, wall: Callable[[], float]) -> None:
        """Finishes what a failure left undone, and does the same for the verdicts of earlier releases."""
        await asyncio.sleep(FIRST_LOOK_S)
        while True:
            crews = calendar.placement().crews
            if crews[LANE % len(crews)][0] == name:
                try:
                    await self._store.give_up_unfinished(wall())
                    await self._catch_up()
                except PASSING as error:
                    log.warning("Cannot look after the kept cases yet: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _catch_up(self) -> None:
        every = [each for each in await self._decisions.verdicts() if each.group == each.current_id]
        kept = await self.listed() if every else []
        for verdicts in every:
            if not (standing := verdicts.standing) or (verdicts.group, standing.basis) in self._dealt_with:
                continue
            try:
                await self._complete(verdicts, kept)
            except (*PASSING, NotSealed) as error:
                log.warning("Cannot keep the case of %s yet: %s", verdicts.group, error)
                continue
            except (NotRetained, CannotAnalyse, TooLarge) as error:
                log.warning("The case of %s cannot be kept: %s", verdicts.group, error)
            self._dealt_with.add((verdicts.group, standing.basis))

    async def _complete(self, verdicts: Verdicts, kept: list[KeptCase]) -> None:
        id, standing = verdicts.group, verdicts.standing
        assert standing
        if not (basis := standing.basis):
            if found := await self.newest(id, by=standing.at):
                await self._decisions.give_basis(id, standing, Basis.of(*found))
        elif any(each.group == id and each.is_of(basis) for each in kept):
            return
        elif basis.version:
            found = await self._in_version(basis.version, id)
        else:
            found = await self._among(await self._query(basis.start, basis.end, basis.rooms or None, True), id)
        if found:
            await self._keep(*found)

    async def _keep(self, result: Result, group: Group) -> None:
        erased = self._store.erased_since(result.start)  # the result may have been read before they were
        if not (members := [name for name in group.members if not erased.is_member(name, result.end)]):
            return
        await self._archive.ruled.note(result, replace(group, members=members))
        basis = Basis.of(result, group)
        if any(each.is_of(basis) for each in await self.listed(group.id)):
            return
        origin = Origin(basis.version, basis.start, basis.end, basis.rooms, False, Filter())
        if case := await self._case_of(result, group.id, origin):
            await self._store.add(case)

    async def _in_version(self, version: int, id: str) -> Found | None:
        if (published := await self._archive.read(version)) is None:
            return None
        return await self._among(await asyncio.to_thread(msgspec.json.decode, published.result, type=Result), id)

    async def _among(self, result: Result, id: str) -> Found | None:
        ids = (await self._archive.restored.read()).ids_of(id)
        return next(((result, group) for group in result.groups if group.id in ids), None)
