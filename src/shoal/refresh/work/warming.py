"""What a seat's process can do for its analysis while it waits for the range to close."""

import ctypes
import math
import mmap
import platform
import threading
import time

import numpy as np

from shoal.arrays import Array
from shoal.detector.everyday import is_plain
from shoal.detector.judge.model import judge
from shoal.detector.screen.cells import repeat_limits

COLD_BYTES_A_RECORD = 512
"""The analysis's peak, beside its tables."""
FURTHER_BYTES_A_RECORD = 320
"""The same, beside what an early pass keeps."""
MOST_BYTES = 384 << 20
"""The allocator keeps this much when it is freed."""
COOL_AFTER_S = 0.5
_STEP_BYTES = 4 << 20


def load_constants() -> None:
    """Otherwise the whole team would wait, in several rounds, for whichever process first needed one."""
    judge(), repeat_limits(), is_plain(np.empty(0, np.uint64))


def warm_up(nbytes: int, until: float = math.inf) -> None:
    """Has so many bytes of pages mapped, and leaves them with the allocator. `until` is monotonic.

    On a virtual machine, first touches take nearly as long as the analysis. Pages that are mapped cost nothing here.
    """
    load_constants()
    held = list[Array]()
    while len(held) * _STEP_BYTES < min(nbytes, MOST_BYTES) and time.monotonic() < until:
        held.append(np.empty(_STEP_BYTES, np.uint8))
        held[-1][:: mmap.PAGESIZE] = 0


def cool_down() -> None:
    """Gives the allocator's free pages back to the system, a moment after this process has answered."""
    if platform.libc_ver()[0] == "glibc":
        threading.Timer(COOL_AFTER_S, ctypes.CDLL(None).malloc_trim, [0]).start()
