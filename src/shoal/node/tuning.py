"""The interpreter's and the system's settings for a node's process."""

import resource
import sys

from shoal.runtime.memory import keep_freed_memory

SWITCH_INTERVAL_S = 0.0005


def tune_process() -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)  # the event loop waits this long for the GIL after every system call
    keep_freed_memory()
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, 8192 if hard < 0 else min(8192, hard)), hard))
