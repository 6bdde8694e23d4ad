"""The thread that runs one seat. Each has its own, because seats block on each other."""

import asyncio
import concurrent.futures
import ctypes
import threading
from collections.abc import Callable
from typing import TypeVar

from shoal.refresh.work.mail import Abandoned

T = TypeVar("T")

INTERRUPT_AFTER_S = 30.0  # an abandoned seat stops by itself at its next payload, unless it is in an endless loop


async def on_seat_thread(work: Callable[[], T]) -> T:
    """A daemon thread, so that one which hangs in a library does not keep the node from stopping."""
    outcome = concurrent.futures.Future[T]()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    (thread := threading.Thread(target=run, name="seat", daemon=True)).start()
    try:
        return await asyncio.wrap_future(outcome)
    except asyncio.CancelledError:
        asyncio.get_running_loop().call_later(INTERRUPT_AFTER_S, _interrupt, thread)
        raise


def _interrupt(thread: threading.Thread) -> None:
    if thread.is_alive() and thread.ident:
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread.ident), ctypes.py_object(Abandoned))
