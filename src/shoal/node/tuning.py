"""The interpreter's and the system's settings for a node's process."""

import gc
import sys

from shoal.runtime.children import raise_open_file_limit
from shoal.runtime.memory import MOST_KEPT_FREE_BYTES, keep_freed_memory, memory_limit

SWITCH_INTERVAL_S = 0.0005
COLLECTION_THRESHOLDS = 5_000, 10, 100  # full collections are as rare as in the children


def tune_process() -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)  # the event loop waits this long for the GIL after every system call
    keep_freed_memory(min(MOST_KEPT_FREE_BYTES, memory_limit() // 16))
    raise_open_file_limit()  # a long query maps a file for each window


def collect_in_short_steps() -> None:
    """Once the forker has been copied. At the children's threshold, each collection holds the loop for 80 ms."""
    gc.set_threshold(*COLLECTION_THRESHOLDS)
