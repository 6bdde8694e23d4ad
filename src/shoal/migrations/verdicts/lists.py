"""The member lists that releases 0.5.0 and 0.6.0 stored beside the cases. A verdict without one goes by its case."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.case import KeptCase
from shoal.casework.case_store import CasePointer, CaseStore
from shoal.casework.decisions import Ruling
from shoal.casework.member_list import MemberList
from shoal.refresh.archive.restored import RestoredIds
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.keeper import Keeper
from shoal.windows.store.lost import LOST
from shoal.windows.store.objects import Holds

CASE_MADE_WITHIN_S = 60

Pointed = tuple[CasePointer, KeptCase]


class StoredLists:
    def __init__(self, keeper: Keeper, restored: RestoredIds, store: CaseStore) -> None:
        self._calendar, self._network, self._restored, self._store = keeper.calendar, keeper.network, restored, store
        self._cache = dict[str, MemberList]()  # by the object's digest

    def forget(self) -> None:
        self._cache.clear()

    async def by_group(self, groups: Iterable[str] | None = None) -> defaultdict[str, list[Pointed]]:
        """The member lists and cases under each current id, oldest first."""
        same, by_group = await self._restored.read(), defaultdict[str, list[Pointed]](list)
        ids = None if groups is None else {id for group in groups for id in same.ids_of(group)}
        for pointer, kept in sorted(await self._store.with_member_lists(ids), key=lambda each: each[0].number):
            by_group[same.current(kept.group)].append((pointer, kept))
        return by_group

    async def of_group(self, group: str) -> list[Pointed]:
        return [each for some in (await self.by_group([group])).values() for each in some]

    async def find(self, ruling: Ruling, stored: Sequence[Pointed]) -> MemberList | None:
        """Among its group's. None if there is none, or it is lost. Raises RetryLater if it cannot be read just now."""
        own = [pointer for pointer, _ in stored if pointer.member_list == ruling.member_list_id]
        cases = [] if ruling.member_list else [each for each in stored if not each[0].member_list]
        pointer = own[-1] if own else self._case_kept_with(ruling, cases)
        return await self._read(pointer) if pointer else None

    def _case_kept_with(self, ruling: Ruling, cases: Sequence[Pointed]) -> CasePointer | None:
        """A verdict kept no case if the last one of its result had all that it would."""
        if not (basis := ruling.basis) or not self.may_have_shown(ruling):
            return None
        alike = [each for each in cases if each[1].is_of(basis) and each[1].size <= (basis.size or each[1].size)]
        before = [each for each in alike if each[1].kept_at < ruling.at]
        since = [each for each in alike if each[1].kept_at >= ruling.at]
        if since and (not before or since[0][1].kept_at <= ruling.at + CASE_MADE_WITHIN_S):
            return since[0][0]
        return before[-1][0] if before else None

    def may_have_shown(self, ruling: Ruling) -> bool:
        """A basis that was found long after the verdict may have people who were not there to be shown."""
        return bool(ruling.basis and (ruling.basis.end <= ruling.at or self._calendar.settings.clock is not None))

    async def with_places(self, group: str) -> list[tuple[KeptCase, MemberList]]:
        """The people of each of a group's lists and cases, with the result and the id under which they were shown."""
        found = [(kept, await self._read(pointer)) for pointer, kept in await self.of_group(group)]
        return [(kept, people) for kept, people in found if people]

    async def copy_to(self, group: str, member_list: MemberList, basis: Basis) -> None:
        """For people who have just been read from stored lists, and are to be found under this id."""
        if (await self._calendar.refresh()).is_erasing:
            raise RetryLater("an erasure is under way")
        place = basis.version, basis.start, basis.end, basis.rooms
        summary = KeptCase(group, *place, int(time.time()), len(member_list.covered), None, ())
        await self._store.add_member_list(replace(member_list, group=group), summary, self._store.erasures_ended)

    async def _read(self, pointer: CasePointer) -> MemberList | None:
        if pointer.digest not in self._cache:
            try:
                self._cache[pointer.digest] = await self._load(pointer)
            except RetryLater as error:
                if pointer.digest == LOST or await self._is_gone(pointer):
                    return None
                raise RetryLater("whom a verdict from before the upgrade covers cannot be read just now") from error
        return self._cache.get(pointer.digest)

    async def _load(self, pointer: CasePointer) -> MemberList:
        if pointer.member_list:
            return await self._store.read_member_list(pointer)
        report = (await self._store.read(pointer)).report
        return await asyncio.to_thread(MemberList.of, report, report.groups[0])

    async def _is_gone(self, pointer: CasePointer) -> bool:
        """Whether every node that could have it says that it has not, and no erasure has replaced it meanwhile."""
        names = {*pointer.holders, *self._calendar.placement().crews[pointer.lane]}.intersection(self._calendar.urls)
        answers = await together(or_none(self._network.call(name, Holds([pointer.digest]))) for name in sorted(names))
        is_current = all(each.digest == pointer.digest for each in await self._store.numbered([pointer.number]))
        return None not in answers and not any(answers) and is_current
