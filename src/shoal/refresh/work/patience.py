"""Decides when a window is missing: only after attempts to seal or fetch it keep failing, here and on another node."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shoal.refresh.result import Coverage, Result
from shoal.refresh.work.plan import Job
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.seal.second_opinion import CanPeek, CanRead, SecondOpinion

T = TypeVar("T")

MISSING_AFTER_S = 5.0
GAP_AFTER_S = 1.0
RETRY_PAUSE_S = 0.25
WARM_UP_S = 6.0
NEW_NODES_START_S = 30.0


def doubt_gaps(liveness: Liveness, coverage: Coverage, started: float) -> None:
    """To a node that has just started or been cut off, every window looks missing, so its word is not taken.

    `started` is the loop's time when the reading began.
    """
    if coverage.unread and liveness.company_s < asyncio.get_running_loop().time() - started + WARM_UP_S:
        raise RetryLater("windows are missing, but this node has only just started or been cut off")


async def allowing_for_new_nodes(
    calendar: Calendar, run_job: Callable[[Job], Awaitable[Result | None]], job: Job
) -> Result | None:
    """Nodes have windows once they are added, so no version with a gap is published while they may be starting."""
    started = asyncio.get_running_loop().time()
    if (result := await run_job(job)) and result.coverage.unread and started < calendar.grew_at + NEW_NODES_START_S:
        raise RetryLater("windows are missing, but nodes have only just been added")
    return result


class Patience:
    def __init__(self, calendar: Calendar, second_opinion: SecondOpinion) -> None:
        self._calendar, self._second_opinion = calendar, second_opinion

    async def unless_lost(
        self, question: CanRead | CanPeek, patience_s: float, attempt: Callable[[], Awaitable[T]]
    ) -> T | None:
        """What `attempt` reads, or None if the window is lost. Slowness is never enough."""
        if (read := await self._within(patience_s, attempt)) is None:
            window = question.window if isinstance(question, CanRead) else question.peek.window
            await self._second_opinion.confirm_loss(question, f"lane {window.lane} of slot {window.slot}")
        return read

    async def _within(self, patience_s: float, attempt: Callable[[], Awaitable[T]]) -> T | None:
        """A ledger that is out fails the whole reading: it says nothing about a window's crew."""
        loop, give_up_at = asyncio.get_running_loop(), None
        while give_up_at is None or loop.time() < give_up_at:
            with contextlib.suppress(RetryLater):
                return await attempt()
            give_up_at = give_up_at or loop.time() + patience_s
            await asyncio.sleep(RETRY_PAUSE_S)
        await self._calendar.refresh()
        return await or_none(attempt())
