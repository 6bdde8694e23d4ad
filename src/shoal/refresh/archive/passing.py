"""Reads what versions pass on to each other. Until there are group records, that has the groups."""

import asyncio
import logging
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.tracking import FEW_VERSIONS, Known, published_meanwhile
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erased
from shoal.windows.seal.second_opinion import CanFetch, SecondOpinion

MEMORY_PATIENCE_S = 8.0  # outlasts a restart; a result that lacks its holders for longer is late by this much
MEMORY_RETRY_S = 0.5
MOST_TRIED_BY_QUERY = 4

log = logging.getLogger(__name__)


def as_of_now(groups: Iterable[Known], same: SameGroups, erased: Erased) -> dict[str, Known]:
    """An earlier version's groups, by their current ids."""
    left = (known_without(each, erased) if erased else each for each in groups)
    return {(id := same.current(each.id)): replace(each, id=id) for each in left}


class Passing:
    def __init__(self, calendar: Calendar, archive: Archive, second_opinion: SecondOpinion) -> None:
        self._calendar, self._archive, self._second_opinion = calendar, archive, second_opinion

    async def memory(self, head: Head, most_tried: int | None = MOST_TRIED_BY_QUERY) -> Memory:
        """What the newest version that can be read passed on, with whatever it lacked that can be read by now.

        The ids that this restores are noted in the ledger first, so that no group is shown without its verdict.
        """
        erasing = self._archive.erasing
        (version, memory), ruled, freeings = await asyncio.gather(
            self._newest_memory(head, most_tried), self._archive.ruled.read(), self._archive.freeings()
        )
        restored, unreadable = dict[str, str](), set[int]()
        while lacked := sorted(set(memory.unread) - unreadable, reverse=True):
            if len(lacked) > FEW_VERSIONS:  # one call to each holder costs less than trying them all
                held = set(await self._archive.held(lacked))
                unreadable.update(set(lacked) - held)
                lacked = [each for each in lacked if each in held][:FEW_VERSIONS]
            for earlier, found in zip(lacked, await together(map(self.memory_in, lacked)), strict=True):
                if found is None:
                    unreadable.add(earlier)
                else:
                    memory, ids = await asyncio.to_thread(memory.joined_by, found, earlier)
                    restored |= ids
        if unrestored := [each for each in ruled if each.id not in restored]:
            since_version = max(version - FEW_VERSIONS, 0)
            restored |= await asyncio.to_thread(published_meanwhile, unrestored, memory.groups, since_version)
        await self._archive.restored.note(head.version, restored)
        passed_over = [each for each in head.versions if each > version] if version < head.version else []
        unread = [each for each in (*memory.unread, *passed_over) if each >= head.oldest]
        remembered = {*restored, *(each.id for each in memory.groups)}
        groups = [*memory.groups, *(each for each in ruled if each.id not in remembered)]
        if erasing:
            groups = await asyncio.to_thread(lambda: [known_without(each, erasing) for each in groups])
        return replace(memory, groups=groups, unread=unread, freeings=freeings)

    async def memory_around(self, memory: Memory, head: Head, end: int) -> Memory:
        """For the range that ends then. A memory keeps only each group's latest appearances, so unless that is the
        newest range, its own version is asked who the groups were.
        """
        memory, end = memory.for_range(end, self._calendar.settings), self._calendar.settings.end_after(end - 1)
        version = (await self._archive.newest_versions(end, end)).get(end) if end < head.done else None
        if not (version and (then := await self.memory_in(version))):
            return memory
        same, erased = await self._archive.restored.read(), self._archive.erasing
        return await asyncio.to_thread(lambda: memory.recalling(as_of_now(then.groups, same, erased), end))

    async def wait_for_newest(self, head: Head) -> None:
        """For a lead. It goes without the newest version only after a wait, and if a mate cannot read it either."""
        loop = asyncio.get_running_loop()
        give_up_at = loop.time() + MEMORY_PATIENCE_S
        while head.version and not await or_none(self._archive.read(head.version)):
            if (pointer := await self._archive.pointer(head.version)) is None:
                raise Replaced
            question, what = CanFetch(pointer.digest, pointer.holders, pointer.lane), f"version {head.version}"
            if not await self._second_opinion.confirm_loss(question, what):
                raise RetryLater(f"{what} cannot be read, but this node is cut off")
            if loop.time() > give_up_at:
                log.warning("Version %d cannot be read. Until it can, some groups may have other ids.", head.version)
                break
            await asyncio.sleep(MEMORY_RETRY_S)

    async def passed_on(self, head: Head, result: Result, memory: Memory) -> Memory:
        """Gives the result its ids. A ruled group that the new memory drops has its last members put in the ledger."""
        memory, ruled = await self.memory_around(memory, head, result.end), await self._archive.ruled.read()
        erasing = self._archive.erasing
        memory = memory.with_groups(known_without(each, erasing) if erasing else each for each in ruled)
        after = await asyncio.to_thread(memory.after, result, self._calendar.settings)
        kept, noted = {each.id for each in after.groups}, {each.id: each.last_seen for each in ruled}
        for each in memory.groups:
            if each.id not in kept and each.last_seen > noted.get(each.id, each.last_seen):
                await self._archive.ruled.follow(known_without(each, self._calendar.erased.after(each.last_seen)))
        return after

    async def memory_in(self, version: int) -> Memory | None:
        published = await or_none(self._archive.read(version))
        if published is None:
            return None
        stored = published.memory
        return await in_thread_if_large(len(stored), lambda: msgspec.json.decode(stored, type=Memory))

    async def _newest_memory(self, head: Head, most_tried: int | None) -> tuple[int, Memory]:
        """Raises RetryLater rather than pass over a version that a node has, once `most_tried` such have failed."""
        if memory := await self.memory_in(head.version):
            return head.version, memory
        for tried, version in enumerate(await self._archive.held(head.versions[:-1])):
            if tried == most_tried:
                raise RetryLater("the results that give the group ids cannot be fetched")
            if memory := await self.memory_in(version):
                return version, memory
        return head.oldest - 1, Memory()
