"""The lead's jobs between refreshes: reviews, reissues, the search for what has come back, and expiry.

Each computes from the head at which it began, and then waits for its turn to write. Meanwhile only refreshes can have
been published, so it adds what it has found to the head that they left.
"""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from shoal.identity.clocks import FOREVER
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import MOST_FAILED, MOST_QUEUED
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import retention
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import Ranges, TurnToWrite
from shoal.refresh.lead.review import Review
from shoal.refresh.lead.twin_review import has_twin_work
from shoal.windows.calendar import Calendar
from shoal.windows.calendar.kept import KeptSlots

RECOVERY_POLL_S = 1.0


def rebased(basis: Head, found: Head, head: Head) -> Head:
    """What a review `found` at the `basis`, followed by what refreshes have done since. They only add to the queues."""
    if head.version == basis.version:
        return found
    after = replace(
        found,
        version=head.version,
        latest=head.latest,
        done=head.done,
        claimed_for=head.claimed_for,
        awaiting=head.awaiting,
        clocks=found.clocks if head.clocks == basis.clocks else head.clocks,
        remeasured=(*found.remeasured, *(end for end in head.remeasured if end > basis.done))[-MOST_QUEUED:],
        deferred=tuple(sorted({*head.deferred} - {*basis.deferred} | {*found.deferred})),
    )
    for end in (end for end in head.gapped if end > basis.done):
        after = after.with_gap(end)
    failed = *found.failed, *(each for each in head.failed if each.end > basis.done)
    overflow = [
        *(each.end for each in failed[:-MOST_FAILED]),
        *(head.overflow or ()) * (head.overflow != basis.overflow),
    ]
    queued = {*basis.stale}
    after = replace(after, failed=failed[-MOST_FAILED:]).with_overflow(overflow)
    return after.with_stale([*found.stale, *(end for end in head.stale if end not in queued)])


class Upkeep:
    def __init__(
        self, calendar: Calendar, archive: Archive, review: Review, ranges: Ranges, publisher: Publisher
    ) -> None:
        self._calendar, self._archive = calendar, archive
        self._review, self._ranges, self._publisher = review, ranges, publisher
        self.in_use_since: Callable[[], int] = lambda: FOREVER  # by the long queries that are under way

    async def review(self, basis: Head, turn_to_write: TurnToWrite) -> None:
        await self._calendar.until_closed(basis.done)  # an older page may not know these ranges' settings
        await self._let_go(await self._store(basis, await self._review.after_refresh(basis), turn_to_write))

    async def reissue(self, basis: Head, end: int, turn_to_write: TurnToWrite) -> None:
        await self._calendar.until_closed(basis.done)
        await self._let_go(await self._ranges.reissue(basis, end, turn_to_write))

    async def recover(self, basis: Head, turn_to_write: TurnToWrite, *, with_twins: bool) -> None:
        """Makes a search for twins that is owed, or else queues a range whose missing windows have all come back."""
        await self._calendar.until_closed(basis.done)
        found = basis
        if with_twins and has_twin_work(basis, self._calendar.page):
            found = await self._review.twins.caught_up(basis)
        if found != basis or (found := await self._with_recovered(basis)) != basis:
            await self._store(basis, found, turn_to_write)

    async def _with_recovered(self, head: Head) -> Head:
        await asyncio.sleep(RECOVERY_POLL_S)
        recovered = list[int]()
        for end in reversed(head.gapped):
            if (lanes := await self._review.recovered(end)) and all(lanes):
                recovered.append(end)
            else:
                await asyncio.sleep(RECOVERY_POLL_S * len(lanes) / 100)
        return head.with_stale(recovered)

    async def _store(self, basis: Head, found: Head, turn_to_write: TurnToWrite) -> Head:
        """The refreshes that overtook the job were made without the links that it has found."""
        after = rebased(basis, found, head := await turn_to_write())
        if head.done != basis.done:
            linked = await self._review.twins.touched(basis, after)
            after = after.with_stale([*after.stale, *(end for end in linked if end > basis.done)])
        return await self._archive.advance(head, after)

    async def _let_go(self, head: Head) -> None:
        """Expires the messages that no range needs any more, and the results that have outlived theirs."""
        page, settings = self._calendar.page, self._calendar.settings
        floor, held = retention.to_keep(head, page)
        kept = page.kept.narrowed_to(KeptSlots.of(min(floor, settings.slot(self.in_use_since())), held))
        if kept != page.kept:
            await self._calendar.keep_only(kept)
            before = min(int(settings.result_life.oldest_at(head.done)), kept.oldest * settings.window_s)
            await self._publisher.expire(head, before)
