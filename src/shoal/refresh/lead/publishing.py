"""The lead's changes to the archive: adding a version, and expiring old ones."""

import asyncio
from collections.abc import Awaitable, Callable, Container

import msgspec
import zstandard
from msgspec.structs import replace

from shoal.identity.clock_table import changes, may_change, merged
from shoal.identity.clocks import Clocks, WrongClock
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import MOST_MISSING, Head, Pointer, Published, pointer_key, range_key
from shoal.refresh.archive.head import MOST_QUEUED
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall, Past
from shoal.refresh.lead import schedule
from shoal.refresh.result import Result
from shoal.refresh.work.scope import reach_of_clocks, unsettled_for
from shoal.runtime import timeline
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import digest_of
from shoal.windows.settings import CREW_SIZE
from shoal.windows.store.objects import Objects

LAST_COPY_WAIT_S = 0.02  # readers are waiting, and repair lists a third holder that comes later


def _encoded(result: Result, memory: Memory) -> bytes:
    shown = msgspec.Raw(msgspec.json.encode(replace(result, coverage=result.coverage.for_clients())))
    published = Published(1, shown, msgspec.Raw(msgspec.json.encode(memory)), result.coverage.twinned or b"")
    return zstandard.compress(msgspec.json.encode(published), 1)


class Publisher:
    def __init__(
        self, name: str, calendar: Calendar, ledger: Ledger, objects: Objects, archive: Archive, recall: GroupRecall
    ) -> None:
        self._name, self._calendar, self._ledger = name, calendar, ledger
        self._objects, self._archive, self._recall = objects, archive, recall
        self._erasure_step = 0  # the head has been read afresh since it began

    async def prepare(self, head: Head) -> Past:
        """Reads what publishing needs, and opens its links, as far as that can be done while the analysis runs."""
        lane = head.number_after(head.version) % self._calendar.settings.founding_lanes
        self._objects.reach(self._places(lane)[0])
        return await self._recall.for_a_lead(head)

    async def publish(
        self, head: Head, result: Result, past: Past, changed: Callable[[], Awaitable[Head]] | None = None
    ) -> Head:
        """Stores the result as the next version, then moves the head in the same write that adds its pointer.

        `changed` gives the head with the lead's other changes, if there are any. It runs beside the storing.
        """
        version, end = head.number_after(head.version), result.end
        timeline.mark("version", end, "analysed")
        result.version, result.interim = version, self._calendar.page.is_interim(end)
        storing = asyncio.ensure_future(self._name_and_store(head, result, past))
        changing = asyncio.ensure_future(changed() if changed else asyncio.sleep(0, head))
        await together([storing, changing])
        pointer, after = storing.result(), changing.result()
        if not result.failure:
            after = after.without(end).with_gap(end) if pointer.missing else after.without(end)
        after = replace(
            after,
            version=version,
            latest=version if end >= head.done else head.latest,
            done=max(head.done, end),
        )
        after = replace(after, has_clocks=head.has_clocks or not head.version)
        after = after.with_awaiting(end, 0 if result.interim else result.coverage.awaits_until or 0)
        also = {pointer.key: msgspec.json.encode(pointer), range_key(end): b"%d" % version}
        head = await self._archive.advance(head, after, also)
        timeline.mark("version", end, "published")
        self._recall.join_ids_soon(head, past)
        return head

    async def _name_and_store(self, head: Head, result: Result, past: Past) -> Pointer:
        memory = await self._recall.name_for_publishing(head, result, past)
        timeline.mark("version", result.end, "named")
        pointer = await self.store(result, memory, await self._step_as_lead(head))
        timeline.mark("version", result.end, "stored")
        return pointer

    async def _step_as_lead(self, head: Head) -> int:
        """The present erasure step. An erasure replaces the lead before it ends, so this lead's result is fit for it.

        Raises Replaced if it is not the lead. One that stood still may hear of the erasure's end first.
        """
        if (step := self._calendar.page.erasure_step) > self._erasure_step:
            await self._archive.fresh_head()
            self._erasure_step = step
        if head.term != self._archive.head.term:
            raise Replaced
        return step

    async def store(self, result: Result, memory: Memory, made_at: int) -> Pointer:
        """Puts a numbered result on two disks or more. It is published once its pointer is in the ledger.

        It names nobody whose erasure had ended at the step `made_at`.
        """
        settings, version = self._calendar.settings, result.version
        assert version
        blob = await asyncio.to_thread(_encoded, result, memory)
        missing = result.coverage.unread_windows(settings)
        pointer = Pointer(
            lane=version % settings.founding_lanes,
            holders=(),
            version=version,
            start=result.start,
            end=result.end,
            read_through=result.read_through,
            digest=digest_of(blob),
            signature="" if result.failure else result.signature,
            missing=missing[-MOST_MISSING:],
            more_missing=len(missing[:-MOST_MISSING]),
            failure=result.failure,
            interim=result.interim,
        )
        spawn(self._archive.fresh_head())  # etcd is sent a write at once only if it has just answered
        return replace(pointer, holders=await self._store(pointer, blob, made_at))

    async def with_clocks(self, head: Head, result: Result, given: Clocks) -> Head:
        """With what the result made of the table that it was `given`, which later refreshes may have changed too.

        It also queues the other published ranges that may now disagree with this one on a message, newest first.
        They go last, since each range that is waiting may change the table again.
        """
        page, end, horizon_s = self._calendar.page, result.end, self._calendar.page.settings.longest_horizon_s
        clocks = merged(given, result.coverage.clock_findings, head.clocks, end)
        changed, unsettled = changes(head.clocks, clocks), list[int]()

        def is_settled_now(other: int) -> bool:
            """The first refresh after a range, and the one that passes what may change it, have it counted again.

            They bring it nothing unless a slot has been opened since its end.
            """
            if head.done >= other + horizon_s:
                return False
            awaited_s = min(reach_of_clocks(other, clocks)[0], horizon_s)
            until = other + max(awaited_s, unsettled_for(other, clocks, page.settings))
            is_due = head.done < until and (until <= end or other == head.done)
            return is_due and next(page.opened_in(page.settings.slot(other), page.settings.slot(end)), None) is not None

        def may_have_its_copies(other: int, published: Container[int]) -> bool:
            """A range that came before this one's messages did may have counted their copies, but read none of them.

            The range that starts at its end has all such messages. So where ranges overlap, only that one queues it.
            """
            successor = other + page.settings.at(other).horizon_s
            is_ours = successor == end or (successor <= max(end, head.done) and successor not in published)
            return bool(result.coverage.taken_over) and result.since < other < end and is_ours

        def is_unsettled(other: int, published: Container[int]) -> bool:
            is_before = may_have_its_copies(other, published)
            if end > head.done:
                return is_before or is_settled_now(other) or any(each.since < other for each in changed)
            return is_before or any(may_change(each, other + page.settings.at(other).horizon_s) for each in changed)

        recent = page.settings.ends(head.done - horizon_s, head.done) if end > head.done > 0 else ()
        if changed or result.coverage.taken_over or any(map(is_settled_now, recent)):
            ends = await self._archive.newest_of_tiles(page.kept.oldest * page.settings.window_s, head.done)
            unsettled = [
                other for other in reversed(ends) if other != end and page.retains(other) and is_unsettled(other, ends)
            ]
        unsettled += await self._owed_corrected(head, end, clocks, changed)
        remeasured = (*head.remeasured, *[end] * bool(changed))[-MOST_QUEUED:]
        return replace(head.with_stale([*head.stale, *unsettled]), clocks=clocks, remeasured=remeasured)

    async def _owed_corrected(self, head: Head, end: int, clocks: Clocks, changed: list[WrongClock]) -> list[int]:
        """The earlier ranges that gain messages once an error is taken off, although none of their own records is new.

        Those with no records have had no version. A clock that is hours fast gives messages to one that has.
        """
        if not (taken_off := [each for each in clocks if each.is_taken_off]):
            return []
        page, last = self._calendar.page, max(head.done, end)
        first = min(head.done, *(head.done + each.least for each in taken_off), *(each.since for each in changed))
        ends = {each for each in schedule.given_corrected(first, last, clocks, page) if each <= last and each != end}
        published = await self._archive.newest_versions(min(ends), max(ends)) if ends else {}
        fast = tuple(each for each in taken_off if each.least > 0)
        behind = schedule.given_corrected(head.done, end, fast, page)
        is_new = (each for each in ends if each not in published and (changed or each > head.done))
        return sorted({*is_new, *ends & behind}, reverse=True)

    async def _store(self, pointer: Pointer, blob: bytes, made_at: int) -> tuple[str, ...]:
        for nodes in self._places(pointer.lane):
            storing = self._objects.store([(pointer.copies[0], blob)], nodes, LAST_COPY_WAIT_S, made_at=made_at)
            if holders := await or_none(storing):
                return holders
        raise RetryLater("no two nodes could store the result")

    def _places(self, lane: int) -> list[list[str]]:
        """The lane's crew, then the nodes one step along the ring, then this node with its neighbours on each side."""
        layout, away = self._calendar.placement(), self._calendar.page.unusable
        crew = layout.crews[lane]

        def staying_from(name: str) -> list[str]:
            return [other for other in layout.ring_from(name) if other not in layout.roster.draining]

        ring = sorted(dict.fromkeys((*crew, *staying_from(crew[0]))), key=lambda name: name in away)
        here, *onward = staying_from(self._name)
        choices = ring, [*ring[1:], ring[0]], [here, *onward], [here, *reversed(onward)]
        return [nodes[:CREW_SIZE] for nodes in choices]

    async def expire(self, head: Head, before: int) -> Head:
        """Forgets the oldest versions, as far as their ranges end before this time."""
        oldest = min(await self._archive.first_kept(head, lambda pointer: pointer.end >= before), head.latest)
        if oldest <= head.oldest:
            return head
        head = await self._archive.advance(head, replace(head, oldest=oldest))
        await self._ledger.delete(pointer_key(0), pointer_key(oldest))
        await self._ledger.delete(range_key(0), range_key(before))
        return head
