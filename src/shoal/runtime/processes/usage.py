"""The processor time and memory of a node together with its children.

A job looks at them several times a second, so on Linux they are read straight from /proc. A process that has ended
has used nothing.
"""

import contextlib
import os
import resource
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

import psutil

from shoal.runtime.mapped import MemoryFile

HAS_PROC = sys.platform == "linux"
PAGE_BYTES, TICKS_A_SECOND = os.sysconf("SC_PAGE_SIZE"), os.sysconf("SC_CLK_TCK")


def _fields(pid: int, name: str) -> list[bytes]:
    """Those after the program's name, if the file has that."""
    file = os.open(f"/proc/{pid}/{name}", os.O_RDONLY)
    try:
        return os.read(file, 1024).rpartition(b")")[2].split()
    finally:
        os.close(file)


def cpu_times_s(pid: int) -> Sequence[float]:
    """In user mode and in the kernel, and then the same for the children that it has outlived."""
    with contextlib.suppress(OSError, psutil.Error):
        if HAS_PROC:
            return [int(ticks) / TICKS_A_SECOND for ticks in _fields(pid, "stat")[11:15]]
        return psutil.Process(pid).cpu_times()[:4]
    return ()


def is_stopped(pid: int) -> bool:
    with contextlib.suppress(OSError, psutil.Error):
        return _fields(pid, "stat")[:1] == [b"T"] if HAS_PROC else psutil.Process(pid).status() == psutil.STATUS_STOPPED
    return False


def _resident_and_shared_bytes(pid: int) -> tuple[int, int]:
    with contextlib.suppress(OSError, ValueError, psutil.Error):
        if not HAS_PROC:
            return psutil.Process(pid).memory_info().rss, 0
        resident, shared = _fields(pid, "statm")[1:3]
        return int(resident) * PAGE_BYTES, int(shared) * PAGE_BYTES
    return 0, 0


def cpu_s(pids: Iterable[int]) -> float:
    """This process's and theirs, with that of the children that they have outlived."""
    return time.process_time() + sum(sum(cpu_times_s(pid)) for pid in pids)


def memory_bytes(pids: Iterable[int]) -> int:
    """This process's and theirs, with the files that they share counted once."""
    return _resident_and_shared_bytes(os.getpid())[0] + MemoryFile.bytes_in_all() + sum(map(private_bytes, pids))


def private_bytes(pid: int | None) -> int:
    """Without the files that it maps."""
    resident, shared = _resident_and_shared_bytes(pid or os.getpid())
    return resident - shared


def own_peak_bytes() -> int:
    """On Linux, `getrusage` would give the peak of the program that started this one, if that was larger."""
    with contextlib.suppress(OSError, IndexError):
        return int(Path("/proc/self/status").read_bytes().split(b"VmHWM:")[1].split()[0]) << 10
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
