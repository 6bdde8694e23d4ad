"""Cores for the trials that squeeze a cluster onto few. Two such trials at once must not pick the same."""

import fcntl
import os
import tempfile
from pathlib import Path

_held = []


def reserved(count):
    """The last cores that no other trial has, until this process ends. If too few are free, it shares the last."""
    cores, free = sorted(os.sched_getaffinity(0), reverse=True), []
    for core in cores:
        if len(free) < count:
            lock = Path(tempfile.gettempdir(), f"shoal-trial-core-{os.getuid()}-{core}.lock").open("w")  # noqa: SIM115
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                lock.close()
            else:
                _held.append(lock)
                free.append(core)
    return list(dict.fromkeys([*free, *cores]))[:count]
