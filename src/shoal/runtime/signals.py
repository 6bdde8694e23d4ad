"""Turns a request to stop into an exception, so that a command tidies up on its way out."""

import asyncio
import contextlib
import signal
import threading
from collections.abc import Iterator
from types import FrameType

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
FINISH_WITHIN_S = 60.0
"""How long SIGTERM lets a node work on at a result. That is ten refreshes at full size, and systemd waits for 90 s."""
START_ME_AGAIN = 128 + signal.SIGTERM
"""The status of a service of `shoal host` that a signal has stopped. One that ends with 0 has finished for good."""


class Stopped(SystemExit):
    """Uncaught, it ends the process with the status that shells give to the signal."""


class _Deferral(threading.local):
    """Signals are handled in the main thread, so only its deferral counts."""

    depth = 0
    stopped: Stopped | None = None


_deferral = _Deferral()


@contextlib.contextmanager
def uninterrupted() -> Iterator[None]:
    """Puts off a stop until the block ends.

    `subprocess` needs that: an exception inside `Popen.poll` can leave its lock taken, and `wait` then never returns.
    """
    _deferral.depth += 1
    try:
        yield
    finally:
        _deferral.depth -= 1
        if not _deferral.depth and (stopped := _deferral.stopped):
            _deferral.stopped = None
            raise stopped


def stop_on_signals() -> None:
    """Only the first signal counts: a second must not cut the tidying short."""

    def stop(number: int, _frame: FrameType | None) -> None:
        for each in STOP_SIGNALS:
            signal.signal(each, signal.SIG_IGN)
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            if not _deferral.depth:
                raise Stopped(128 + number) from None
            _deferral.stopped = Stopped(128 + number)
        else:
            loop.call_soon_threadsafe(_raise, Stopped(128 + number))  # between tasks, so each is cancelled cleanly

    for number in STOP_SIGNALS:
        signal.signal(number, stop)


def _raise(stopped: Stopped) -> None:
    raise stopped
