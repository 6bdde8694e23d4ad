"""Somebody who was left out of a verdict by name stays out of every verdict on that group's kin.

Two groups are kin if most of the smaller is in the larger, as with a pool and its part. The member lists show that for
as long as they last, and the group records show it for a group that has changed its accounts. Somebody also stays out
if the verdict is undone.
"""

import asyncio
import contextlib
from collections import Counter
from itertools import compress

from shoal.casework.decisions import Decisions, Ruling, Verdicts
from shoal.casework.member_list import Lineup, ShownPerson
from shoal.casework.member_lists import MemberLists
from shoal.casework.scope import KeptOut, carried_over
from shoal.detector.findings import Group
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.record import GroupRecord, with_founding_names
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, together

PATIENCE_S = 5.0


class Bystanders:
    def __init__(self, archive: Archive, decisions: Decisions, member_lists: MemberLists) -> None:
        self._archive, self._decisions, self._member_lists = archive, decisions, member_lists

    async def with_exceptions(self) -> list[Verdicts]:
        """It reads every verdict, so a call on many groups asks once."""
        return [each for each in await self._decisions.verdicts() if each.group == each.current_id and each.excepting]

    async def among(self, result: Result, group: Group, own: Verdicts, with_exceptions: list[Verdicts]) -> KeptOut:
        """Those of its members. An analyst who includes one in its `own` verdict overrides the exceptions so far."""
        others = await self._kin_among([it for it in with_exceptions if it.group != own.current_id], result, group)
        sources = [(own, own.taken_back), *((each, it) for each in others for it in each.excepting)]
        if not (excepting := [(verdicts, it) for verdicts, it in sources if it and it.has_exceptions]):
            return KeptOut(set(), {})
        find = await self._member_lists.finder([own.group, *(each.group for each in others)])
        lineup, found = await asyncio.to_thread(Lineup.in_result, result, group), KeptOut(set(), {})

        async def excepted(verdicts: Verdicts, ruling: Ruling) -> set[str]:
            member_list = await find(verdicts.current_id, ruling)
            return set((await asyncio.to_thread(member_list.cover, lineup)).excepted if member_list else ())

        last = await or_none(find(own.current_id, own.last_given)) if own.last_given else None
        included_over = await asyncio.to_thread(last.included_over, lineup) if last else {}
        for verdicts, ruling in excepting:
            names, back = await excepted(verdicts, ruling), _back_from(ruling, verdicts)
            for name in names if verdicts is not own else ():
                found.by.setdefault(name, set()).add(back[0][0])
            ever_since = names & set[str]().union(*included_over.values())
            for key, earlier in (each for each in back if ever_since):
                ever_since &= await or_none(excepted(verdicts, earlier)) or set()
                names -= ever_since.intersection(included_over.get(key, ()))
                ever_since &= names
            found.names.update(names)
        return found

    async def taken_back(self, own: Verdicts) -> list[ShownPerson]:
        """Those whom a verdict left out that has been undone. They need not be in the group now."""
        if not (ruling := own.taken_back) or not ruling.has_exceptions:
            return []
        find = await self._member_lists.finder([own.group])
        return carried_over(await find(own.current_id, ruling), is_same_verdict=False)

    async def _kin_among(self, others: list[Verdicts], result: Result, group: Group) -> list[Verdicts]:
        """Raises RetryLater if the list of one that is known to be kin is away."""
        if not others:
            return []
        find, recorded = await self._member_lists.finder([it.group for it in others]), await self._recorded_kin(group)
        parts = track.parts or () if (track := result.tracking.get(group.id)) else ()
        lineup = await asyncio.to_thread(Lineup.in_result, result, group)

        async def is_kin(verdicts: Verdicts) -> bool:
            is_so = verdicts.group in parts or verdicts.group in recorded
            for ruling in verdicts.excepting:
                try:
                    listed = await find(verdicts.group, ruling)
                except RetryLater as error:
                    if is_so and not await self._member_lists.is_lost(verdicts, ruling):
                        raise RetryLater(f"whom the verdict on {verdicts.group} left out cannot be read") from error
                    return False
                if listed and not is_so:
                    cover = await asyncio.to_thread(listed.cover, lineup)
                    is_so = _are_kin(len(cover.ruled) + len(cover.excepted), len(listed.people), len(group.members))
            return is_so

        return list(compress(others, await together(map(is_kin, others))))

    async def _recorded_kin(self, group: Group) -> set[str]:
        """A verdict can be given while the records are away, and then goes by the newest long result."""
        if not await self._archive.groups.is_in_use():
            return set()
        with contextlib.suppress(RetryLater, TimeoutError):
            finding = self._archive.groups.find(with_founding_names(group.members), ())
            _, records = await asyncio.wait_for(finding, PATIENCE_S)
            return await asyncio.to_thread(lambda: {each.id for each in records if _is_kin_of(each, group)})
        with contextlib.suppress(TimeoutError):
            head = self._archive.long.head
            if head.version and (long := await asyncio.wait_for(self._archive.result(head.latest), PATIENCE_S)):
                return {id for id, track in long.tracking.items() if group.id in (track.parts or ())}
        return set()


def _are_kin(shared: int, size: int, other_size: int) -> bool:
    return shared > 1 and 2 * shared > min(size, other_size)


def _is_kin_of(record: GroupRecord, group: Group) -> bool:
    members = set(group.members)
    rosters = (side.known.roster(each) for side in record.sides for each in side.known.appearances)
    return group.id in record.summary.parts or any(_are_kin(len(it & members), len(it), len(members)) for it in rosters)


def _back_from(ruling: Ruling, verdicts: Verdicts) -> list[tuple[str, Ruling]]:
    """This verdict and the group's earlier ones, newest first. Each has a key of its own."""
    keyed, in_second = list[tuple[str, Ruling]](), Counter[int]()
    for each in (each for each in verdicts.rulings if each.verdict):
        in_second[each.at] += 1
        keyed.append((f"{verdicts.current_id}/{each.at}/{in_second[each.at]}", each))
        if each is ruling:
            break
    return keyed[::-1]
