"""The interpreter's and the system's settings for a node's process."""

import sys

from shoal.runtime.children import raise_open_file_limit
from shoal.runtime.memory import MOST_KEPT_FREE_BYTES, keep_freed_memory, memory_limit

SWITCH_INTERVAL_S = 0.0005


def tune_process() -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)  # the event loop waits this long for the GIL after every system call
    keep_freed_memory(min(MOST_KEPT_FREE_BYTES, memory_limit() // 16))
    raise_open_file_limit()  # a long query maps a file for each window
