"""The one supervisor of a node's endless loops. See journal/supervised-duties.md.

A duty that fails is started again after a growing pause, and status names one that keeps failing. Only an `Unsafe`
error ends the node. So a duty must be safe to start again, and must find by itself what a failure has left undone.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar

from shoal.runtime.errors import Unsafe, described

Duty = Callable[[], Awaitable[object]]
Duties = dict[str, Duty]
"""Each goes by words that follow "this node cannot"."""

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 30.0
NAMED_AFTER = 3  # failures in a row
LEAST_SOUND_S, MOST_SOUND_S = 10.0, 600.0
LONGEST_REASON = 200

log = logging.getLogger(__name__)
current_duty = ContextVar[str | None]("current_duty", default=None)


class Streak:
    """The failures in a row of a duty, or of one of its steps."""

    def __init__(self, duty: str) -> None:
        self.duty, self.reason = duty, ""
        self.end()

    def end(self) -> None:
        self.count, self._pause_s = 0, FIRST_PAUSE_S

    def add(self, error: BaseException) -> float:
        """Gives the pause before the next try. The error is not kept, since its frames may hold much memory."""
        self.count += 1
        self.reason = described(error)[:LONGEST_REASON].encode(errors="replace").decode()
        pause_s, self._pause_s = self._pause_s, min(2 * self._pause_s, LONGEST_PAUSE_S)
        trace = error if self.count == 1 else None
        log.error("Cannot %s, and will try again in %g s: %s", self.duty, pause_s, self.reason, exc_info=trace)
        return pause_s


_streaks: set[Streak] = set()


@contextlib.contextmanager
def streak_of(duty: str) -> Iterator[Streak]:
    _streaks.add(streak := Streak(duty))
    try:
        yield streak
    finally:
        _streaks.discard(streak)


def failing_duties() -> dict[str, str]:
    """Those of this process, each with its last error."""
    return dict(sorted((each.duty, each.reason) for each in _streaks.copy() if each.count >= NAMED_AFTER))


async def supervised(name: str, duty: Duty) -> None:
    """Runs until the duty finishes. It has recovered once a run lasts over twice as long as the last that failed."""
    loop, task, sound_s = asyncio.get_running_loop(), asyncio.current_task(), 0.0
    assert task
    current_duty.set(name)
    with streak_of(name) as streak:
        while True:
            began, recovery = loop.time(), loop.call_later(sound_s, streak.end)
            try:
                await duty()
                return
            except (Exception, asyncio.CancelledError) as error:  # it may have awaited something that was cancelled
                if isinstance(error, Unsafe) or task.cancelling():
                    raise
                pause_s = streak.add(error)
            finally:
                recovery.cancel()
            sound_s = min(LEAST_SOUND_S + 2 * (loop.time() - began), MOST_SOUND_S)
            await asyncio.sleep(pause_s)
