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
from shoal.windows.settings import Window

T = TypeVar("T")

MISSING_AFTER_S = 5.0
GAP_AFTER_S = 1.0
RETRY_PAUSE_S = 0.25
WARM_UP_S = 6.0
NEW_NODES_START_S = 30.0
MOST_REMEMBERED = 4096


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
        self._lost = dict[tuple[Window, bool], float]()  # how long each was tried in vain, with or without its messages

    async def unless_lost(
        self, question: CanRead | CanPeek, patience_s: float, attempt: Callable[[], Awaitable[T]]
    ) -> T | None:
        """What `attempt` reads, or None if the window is lost. Slowness is never enough.

        A window that was lost when it was last read is tried again, here and by a mate, but is not waited for again.
        """
        window = question.window if isinstance(question, CanRead) else question.peek.window
        wanted = window, not isinstance(question, CanRead) or question.with_messages
        waited_s = self._lost.get(wanted, 0.0)
        if (read := await self._within(patience_s - waited_s, attempt, window)) is not None:
            self._lost.pop(wanted, None)
        elif await self._second_opinion.confirm_loss(question, f"lane {window.lane} of slot {window.slot}"):
            self._lost[wanted] = max(patience_s, waited_s)
            if len(self._lost) > MOST_REMEMBERED:
                del self._lost[next(iter(self._lost))]
        return read

    async def _within(self, patience_s: float, attempt: Callable[[], Awaitable[T]], window: Window) -> T | None:
        """A ledger that is out fails the whole reading: it says nothing about a window's crew."""
        loop, give_up_at = asyncio.get_running_loop(), None
        while patience_s > 0 and (give_up_at is None or loop.time() < give_up_at):
            with contextlib.suppress(RetryLater):
                return await attempt()
            if self._second_opinion.is_known_lost(window):
                return None
            give_up_at = give_up_at or loop.time() + patience_s
            await asyncio.sleep(RETRY_PAUSE_S)
        await self._calendar.refresh()
        return await or_none(attempt())
