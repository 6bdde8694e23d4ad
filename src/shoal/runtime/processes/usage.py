"""The processor time and memory of a node together with its children."""

import contextlib
import resource
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

from shoal.runtime.mapped import MemoryFile


def cpu_s(pids: Iterable[int]) -> float:
    """This process's and theirs, with that of the children that they have outlived."""
    total_s = time.process_time()
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            total_s += sum(psutil.Process(pid).cpu_times()[:4])
    return total_s


def memory_bytes(pids: Iterable[int]) -> int:
    """This process's and theirs, with the files that they share counted once."""
    return int(psutil.Process().memory_info().rss) + MemoryFile.bytes_in_all() + sum(map(private_bytes, pids))


def private_bytes(pid: int | None) -> int:
    """Without the files that it maps. A process that has ended has none."""
    with contextlib.suppress(psutil.Error):
        memory = psutil.Process(pid).memory_info()
        return int(memory.rss - getattr(memory, "shared", 0))
    return 0


def own_peak_bytes() -> int:
    """On Linux, `getrusage` would give the peak of the program that started this one, if that was larger."""
    with contextlib.suppress(OSError, IndexError):
        return int(Path("/proc/self/status").read_bytes().split(b"VmHWM:")[1].split()[0]) << 10
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
