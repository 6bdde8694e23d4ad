"""Shares a machine's cores among the trials that run at once. Locks on files say which are taken."""

import contextlib
import fcntl
import math
import os
import tempfile
import time
from pathlib import Path

import psutil

CORES_A_NODE = 1.2
"""About twice what a trial uses on average, since it falls ever further behind if it cannot catch up after a fault."""

_held = []


def _lock(path):
    """The open file, or None if another process has locked it."""
    file = path.open("w")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return file.close()
    return file


@contextlib.contextmanager
def room_for(nodes, folder):
    """Waits until the trials that share `folder` leave enough cores for a cluster. It pins nothing."""
    cores = len(os.sched_getaffinity(0)) if psutil.LINUX else os.cpu_count()
    wanted = min(math.ceil(nodes * CORES_A_NODE), cores)
    with contextlib.ExitStack() as held:
        with (folder / "next-trial.lock").open("w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)  # so that small trials do not keep passing a large one
            while wanted:
                if lock := next(filter(None, (_lock(folder / f"core-{core}.lock") for core in range(cores))), None):
                    held.enter_context(lock)
                    wanted -= 1
                else:
                    time.sleep(0.1)
        yield


def reserved(count):
    """For a trial that squeezes a cluster: the last cores that no other has, until this process ends.

    If too few are free, it shares the last.
    """
    cores, free = sorted(os.sched_getaffinity(0), reverse=True), []
    for core in cores:
        path = Path(tempfile.gettempdir(), f"shoal-trial-core-{os.getuid()}-{core}.lock")
        if len(free) < count and (lock := _lock(path)):
            _held.append(lock)
            free.append(core)
    return list(dict.fromkeys([*free, *cores]))[:count]
