"""Leading: claim the head, publish the refresh that is due, then reissue what has changed.

Every node runs this. The one whose turn it is starts at once, and each stand-in waits a little longer than the last,
then steps in unless the lead says that it is still at work.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive, Replaced
from shoal.refresh.lead import schedule
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.review import Review
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.refresh.work.reading import doubt_gaps
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import PASSING, first_done, or_none, together
from shoal.windows.keeper import Keeper
from shoal.windows.settings import RESULTS_OUTLIVE_MESSAGES

TURN_S = 0.5
RECOVERY_POLL_S = 1.0
LONGEST_REST_S = 10.0

log = logging.getLogger(__name__)


class IsLeading(Call[bool]):
    term: int


class Lead:
    def __init__(self, keeper: Keeper, archive: Archive, run_job: Callable[[Job], Awaitable[Result | None]]) -> None:
        self.handlers: Handlers = {IsLeading: self._is_leading}
        self._keeper, self._calendar, self._archive, self._run_job = keeper, keeper.calendar, archive, run_job
        self._review, self._publisher = Review(keeper, archive), Publisher(keeper, archive)
        self._term: int | None = None

    async def _is_leading(self, call: IsLeading) -> bool:
        return call.term == self._term

    def _duty(self, head: Head) -> int | None:
        """The end of the range whose lead has work to do."""
        tidying = head.reviewed < head.done or head.stale or head.gapped
        return schedule.due(head.done, self._calendar.page) or (head.done if tidying else None)

    async def run(self) -> None:
        rest_s = 0.0
        while True:
            try:
                if (duty := self._duty(self._archive.head)) is None:
                    rest_s = 0.0
                    await self._any_change()
                elif head := await self._claim(duty):
                    await self._while_lead(head)
            except (*PASSING, Replaced) as error:
                if not isinstance(error, Replaced) or self._duty(self._archive.head) == duty:
                    log.warning("This node stands back from leading: %s", str(error) or "another has taken over")
                    rest_s = min(2 * rest_s + TURN_S, LONGEST_REST_S)
                    await asyncio.sleep(rest_s)

    def _any_change(self, timeout_s: float | None = None) -> Awaitable[None]:
        signals = self._calendar.changed, self._archive.changed
        return first_done(*(signal.after(signal.count) for signal in signals), timeout_s=timeout_s)

    async def _claim(self, duty: int) -> Head | None:
        keeper, loop = self._keeper, asyncio.get_running_loop()
        names, away = self._calendar.placement().names, self._calendar.page.away
        candidates = [name for name in names if name not in away] or names
        until = loop.time() + TURN_S * schedule.turn(keeper.name, candidates, duty // self._calendar.settings.every_s)
        while loop.time() < until and self._duty(self._archive.head) == duty:
            await self._any_change(until - loop.time())
        if self._duty(self._archive.head) != duty or self._duty(head := await self._archive.fresh_head()) != duty:
            return None
        if not keeper.liveness.has_company or (
            head.claimed_for == duty and await or_none(keeper.network.call(head.lead, IsLeading(head.term)))
        ):
            await asyncio.sleep(TURN_S)
            return None
        self._term = head.term + 1  # set first, since a stand-in may ask before the swap's answer arrives
        try:
            return await self._archive.advance(head, replace(head, lead=keeper.name, term=self._term, claimed_for=duty))
        except BaseException:
            self._term = None
            raise

    async def _while_lead(self, head: Head) -> None:
        async def until_replaced() -> None:
            while self._archive.head.term == head.term:
                await self._archive.changed.after(self._archive.changed.count)
            raise Replaced

        try:
            await first_done(self._lead(head), until_replaced())
        finally:
            self._term = None

    async def _lead(self, head: Head) -> None:
        """A newer refresh has a lead of its own, which takes over whatever is left here."""
        if head.claimed_for > head.done:
            head = await self._refresh(head, head.claimed_for)
        while self._duty(head) == head.claimed_for:
            if head.reviewed < head.done:
                head = await self._archive.advance(head, await self._review.after_refresh(head))
            elif head.stale:
                head = await self._reissue(head, head.stale[0])
            else:
                head = await self._await_recovery(head)

    async def _examine(self, end: int, read_through: int, unless: str | None = None) -> Result | None:
        settings, started = self._calendar.settings, asyncio.get_running_loop().time()
        question = Question(end - settings.horizon_s, end, merge=settings.merge)
        result = await self._run_job(Job(question, read_through, unless=unless))
        if result:
            doubt_gaps(self._keeper, result.coverage, started)
        return result

    async def _refresh(self, head: Head, end: int) -> Head:
        settings, remembering = self._calendar.settings, asyncio.ensure_future(self._archive.memory_to_build_on(head))
        result, *_ = await together([self._examine(end, end), remembering])
        assert isinstance(result, Result)
        head = await self._publisher.publish(head, result, remembering.result())
        log.info("Published version %d, for the range that ends at %d.", head.version, end)
        await self._calendar.forget_below(settings.floor_at(end))
        return await self._publisher.expire(head, end - RESULTS_OUTLIVE_MESSAGES * settings.retain_s)

    async def _reissue(self, head: Head, end: int) -> Head:
        """Publishes the range again only if it has changed, and counts every window that it counted before."""
        settings, rest = self._calendar.settings, replace(head, stale=tuple(e for e in head.stale if e != end))
        last = await self._review.newest(end)
        result = await self._examine(end, head.done, last.signature) if last else None
        if last is None or result is None or settings.slot(last.start) < (await self._calendar.refresh()).range_floor:
            return await self._archive.advance(head, rest)
        newly_missing = set(result.coverage.unread_windows(settings)).difference(last.missing)
        if any(window.slot < settings.slot(last.read_through) for window in newly_missing):
            return await self._archive.advance(head, replace(rest, deferred=tuple({*head.deferred, end})))
        head = await self._publisher.publish(head, result, await self._archive.memory_to_build_on(head))
        log.info("Reissued the range that ends at %d as version %d.", end, head.version)
        return head

    async def _await_recovery(self, head: Head) -> Head:
        """A range whose missing windows have all come back does not wait for the next refresh."""
        await asyncio.sleep(RECOVERY_POLL_S)
        for end in head.gapped:
            lanes = await self._review.recovered(end)
            if lanes and all(lanes):
                head = await self._reissue(head, end)
            await asyncio.sleep(RECOVERY_POLL_S * len(lanes) / 100 if end in head.gapped else 0)
        return head
