"""Somebody who was left out of a part's verdict by name stays out of its pool's, and the other way round.

They also stay out if that verdict is undone.
"""

import asyncio
import contextlib

from shoal.casework.decisions import Decisions, Ruling, Verdicts
from shoal.casework.member_list import Cover, Lineup, ShownPerson
from shoal.casework.member_lists import MemberLists
from shoal.casework.scope import carried_over
from shoal.detector.findings import Group
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.record import with_founding_names
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none

PATIENCE_S = 5.0


class Bystanders:
    def __init__(self, archive: Archive, decisions: Decisions, member_lists: MemberLists) -> None:
        self._archive, self._decisions, self._member_lists = archive, decisions, member_lists

    async def among(self, result: Result, group: Group, own: Verdicts) -> set[str]:
        """Those of its members, but for any whom its `own` verdict has covered since they were left out."""
        track = result.tracking.get(group.id)
        ids = (track and track.parts) or await self._pools_with(group)
        others = await self._decisions.verdicts_of(ids) if ids else []
        sources = [(own, own.taken_back), *((each, it) for each in others for it in (each.last_given, each.taken_back))]
        if not (excepting := [(verdicts, it) for verdicts, it in sources if it and it.has_exceptions]):
            return set()
        find = await self._member_lists.finder([own.group, *ids])
        lineup, last, found = await asyncio.to_thread(Lineup.in_result, result, group), own.last_given, set[str]()

        async def cover(verdicts: Verdicts, ruling: Ruling) -> Cover:
            member_list = await find(verdicts.current_id, ruling)
            return await asyncio.to_thread(member_list.cover, lineup) if member_list else Cover([], [])

        decided = (await or_none(cover(own, last)) if last else None) or Cover([], [])
        for verdicts, ruling in excepting:
            names = set((await cover(verdicts, ruling)).excepted)
            included = set() if verdicts is own else names.intersection(decided.ruled)
            back = verdicts.rulings[verdicts.rulings.index(ruling) :: -1]
            for earlier in (each for each in back if each.verdict and included):
                then = await or_none(cover(verdicts, earlier))
                included.intersection_update(then.excepted if then else ())
                if last and _came_before(earlier, verdicts, last, own):
                    names -= included
                    break
            found |= names
        return found

    async def taken_back(self, own: Verdicts) -> list[ShownPerson]:
        """Those whom a verdict left out that has been undone. They need not be in the group now."""
        if not (ruling := own.taken_back) or not ruling.has_exceptions:
            return []
        find = await self._member_lists.finder([own.group])
        return carried_over(await find(own.current_id, ruling), is_same_verdict=False)

    async def _pools_with(self, group: Group) -> list[str]:
        """A verdict can be given while the records are away, and then goes by the newest long result."""
        if self._archive.long.head.version and await self._archive.groups.is_in_use():
            with contextlib.suppress(RetryLater, TimeoutError):
                finding = self._archive.groups.find(with_founding_names(group.members), ())
                _, records = await asyncio.wait_for(finding, PATIENCE_S)
                return [each.id for each in records if group.id in each.summary.parts]
            with contextlib.suppress(TimeoutError):
                if long := await asyncio.wait_for(self._archive.result(self._archive.long.head.latest), PATIENCE_S):
                    return [id for id, track in long.tracking.items() if group.id in (track.parts or ())]
        return []


def _came_before(ruling: Ruling, its: Verdicts, other: Ruling, others: Verdicts) -> bool:
    """Within one second, the ledger's revisions put two groups' last rulings in order."""
    if ruling.at != other.at:
        return ruling.at < other.at
    return its.revision < others.revision
