"""Answers for any retained range whose slots have closed."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from shoal.records.question import Question
from shoal.refresh.archive.versions import Archive
from shoal.refresh.overload import Overload
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.refresh.work.reading import Scope, doubt_gaps, look_back_retained
from shoal.windows.keeper import Keeper

MISSING_RETRY_S = 5


class NotSealed(Exception):
    def __init__(self, reason: str, retry_after_s: int) -> None:
        super().__init__(reason)
        self.retry_after_s = retry_after_s


class NotRetained(Exception):
    pass


class Queries:
    def __init__(
        self, keeper: Keeper, archive: Archive, overload: Overload, run_job: Callable[[Job], Awaitable[Result | None]]
    ) -> None:
        self._keeper, self._archive, self._overload, self._run_job = keeper, archive, overload, run_job

    async def answer(self, start: int, end: int, rooms: tuple[str, ...] | None, allow_missing: bool) -> Result:
        scope, started = await self.scope(start, end), asyncio.get_running_loop().time()
        question = Question(start, end, rooms, self._keeper.calendar.settings.merge)
        result = await self._run_job(Job(question, scope.read_through, is_query=True))
        assert result is not None
        missing = sum(window_start < end for _, window_start in result.coverage.missing)
        await self.confirm(scope, 0 if allow_missing else missing)
        if not allow_missing:
            doubt_gaps(self._keeper, result.coverage, started)
        (await self._archive.memory(await self._archive.fresh_head())).apply_to(result)
        return result

    async def scope(self, start: int, end: int) -> Scope:
        """Reads on as far as a closed window could hold a late record of the range."""
        self._overload.admit_query()
        page = await self._keeper.calendar.refresh()
        settings = page.settings
        slots = settings.slots(start, end)
        kept_from = max(page.floor, page.closed + 1 - len(settings.slots(0, settings.retain_s)))
        if slots[-1] > page.closed:
            closes_at = slots.stop * settings.window_s + settings.grace_s
            wait_s = math.ceil(closes_at - self._keeper.liveness.now()) if settings.clock is None else 1
            raise NotSealed(f"the range is not sealed: its last window closes at {closes_at:.0f}", max(wait_s, 1))
        if slots.start < kept_from:
            raise NotRetained(f"messages from before {kept_from * settings.window_s} are no longer retained")
        read_through = (page.closed + 1) * settings.window_s
        return Scope(start, end, read_through, look_back_retained(start, page))

    async def confirm(self, scope: Scope, missing: int) -> None:
        """After reading: nothing that was read was forgotten meanwhile, and no window that it needs is missing."""
        page = await self._keeper.calendar.refresh()
        if page.settings.slot(scope.since) < page.floor:
            raise NotRetained("the range expired while it was being read")
        if missing:
            raise NotSealed(
                f"{missing} windows that the range needs are missing; allow_missing answers without them",
                MISSING_RETRY_S,
            )
