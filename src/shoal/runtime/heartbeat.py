"""Lets a supervisor see that its child's event loop still turns. The child writes a byte to a pipe every second."""

import asyncio
import contextlib
import faulthandler
import os
import signal

WRITE_EVERY_S = 1.0
DUMP_STACKS = signal.SIGUSR1


async def keep_beating(pipe: int) -> None:
    """Also makes DUMP_STACKS print every thread's stack, which works even while Python code cannot run."""
    faulthandler.register(DUMP_STACKS, all_threads=True)
    os.set_blocking(pipe, False)
    while True:
        with contextlib.suppress(BlockingIOError, BrokenPipeError):  # the supervisor is paused, or gone
            os.write(pipe, b".")
        await asyncio.sleep(WRITE_EVERY_S)


class HeartbeatPipe:
    """The supervisor's end. Silence is counted in its own looks, so a pause of the whole machine does not count."""

    def __init__(self) -> None:
        self._reading, self.pipe = os.pipe()
        os.set_blocking(self._reading, False)
        self._silent_looks: int | None = None

    def silent_looks(self) -> int:
        """How many looks in a row have found no beat, this one included. Before the first beat, none count."""
        try:
            os.read(self._reading, 1 << 16)
            self._silent_looks = 0
        except BlockingIOError:
            self._silent_looks = None if self._silent_looks is None else self._silent_looks + 1
        return self._silent_looks or 0

    def close(self) -> None:
        os.close(self._reading)
        os.close(self.pipe)
