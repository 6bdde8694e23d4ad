"""What a seat can do for its analysis while it waits for the range to close."""

import asyncio
import mmap

import numpy as np

from shoal.arrays import Array
from shoal.detector.judge.model import judge
from shoal.detector.screen.cells import repeat_limits

BYTES_A_RECORD = 1024
"""The analysis's peak, with room for the last window's table."""
MOST_BYTES = 384 << 20
"""A node's allocator keeps this much when it is freed."""
_STEP_BYTES = 4 << 20


async def warm_up(records: int) -> None:
    """Has the pages that so many records will need mapped, and leaves them with the allocator. Cancel it at any time.

    On a virtual machine, first touches take nearly as long as the analysis. Pages that are mapped cost nothing here.
    """
    await asyncio.to_thread(lambda: (judge(), repeat_limits()))
    steps = range(min(records * BYTES_A_RECORD, MOST_BYTES) // _STEP_BYTES)
    held = [await asyncio.to_thread(_touched) for _ in steps]
    held.clear()


def _touched() -> Array:
    block = np.empty(_STEP_BYTES, np.uint8)
    block[:: mmap.PAGESIZE] = 0
    return block
