"""Turns a request to stop into an exception, so that a command tidies up on its way out."""

import asyncio
import signal
from types import FrameType

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
FINISH_WITHIN_S = 60.0
"""How long SIGTERM lets a node work on at a result. That is ten refreshes at full size, and systemd waits for 90 s."""
START_ME_AGAIN = 128 + signal.SIGTERM
"""The status of a service of `shoal host` that a signal has stopped. One that ends with 0 has finished for good."""


class Stopped(SystemExit):
    """Uncaught, it ends the process with the status that shells give to the signal."""


def stop_on_signals() -> None:
    """Only the first signal counts: a second must not cut the tidying short."""

    def stop(number: int, _frame: FrameType | None) -> None:
        for each in STOP_SIGNALS:
            signal.signal(each, signal.SIG_IGN)
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            raise Stopped(128 + number) from None
        loop.call_soon_threadsafe(_raise, Stopped(128 + number))  # between tasks, so that each is cancelled cleanly

    for number in STOP_SIGNALS:
        signal.signal(number, stop)


def _raise(stopped: Stopped) -> None:
    raise stopped
