"""Somebody who was left out of a part's verdict by name stays out of its pool's, and the other way round."""

import asyncio
import contextlib
from collections.abc import Sequence

from shoal.casework.decisions import Decisions
from shoal.casework.member_list import Lineup, ShownPerson
from shoal.casework.member_lists import MemberLists
from shoal.detector.findings import Group
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.record import with_founding_names
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater

PATIENCE_S = 5.0


class Bystanders:
    def __init__(self, archive: Archive, decisions: Decisions, member_lists: MemberLists) -> None:
        self._archive, self._decisions, self._member_lists = archive, decisions, member_lists

    async def among(self, result: Result, group: Group, decided: Sequence[ShownPerson]) -> set[str]:
        """Those of its members, but for any on whom the group's own verdict has `decided`."""
        track = result.tracking.get(group.id)
        if not (ids := (track and track.parts) or await self._pools_with(group)):
            return set()
        last = ((each.current_id, each.last_given) for each in await self._decisions.verdicts_of(ids))
        if not (rulings := {id: it for id, it in last if it and it.member_list and it.member_list.excepted}):
            return set()
        find = await self._member_lists.finder(rulings)
        lists = [await find(id, ruling) for id, ruling in rulings.items()]

        def left_out() -> set[str]:
            lineup = Lineup.in_result(result, group)
            names = {name for each in lists if each for name in each.cover(lineup).excepted}
            return names.difference(*map(lineup.names_of, decided))

        return await asyncio.to_thread(left_out)

    async def _pools_with(self, group: Group) -> list[str]:
        """A verdict can be given while the records are away, and then goes without."""
        if self._archive.long.head.version and await self._archive.groups.is_in_use():
            with contextlib.suppress(RetryLater, TimeoutError):
                finding = self._archive.groups.find(with_founding_names(group.members), ())
                _, records = await asyncio.wait_for(finding, PATIENCE_S)
                return [each.id for each in records if group.id in each.summary.parts]
        return []
