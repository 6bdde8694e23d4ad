"""How much memory this process may use, and how it trades memory for CPU."""

import asyncio
import ctypes
import functools
import gc
import os
import platform
import resource
import time
from collections.abc import Callable

import psutil

from shoal.runtime import cgroups

COLLECT_AFTER_ALLOCATIONS = 50_000
SWEEP_AFTER_BYTES, SWEEP_AFTER_S = 16 << 20, 0.1
MOST_KEPT_FREE_BYTES = 512 << 20
RESERVE_SHARE, MOST_RESERVE_BYTES = 1 / 8, 1 << 30  # for the system, and for what is taken between two looks
COUNT_NODES_EVERY_S = 30
TIGHT_BYTES, GIVE_BACK_EVERY_S = 256 << 20, 0.5  # a backlog leaves up to 150 MiB of holes in a few seconds
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_MMAP_MAX, M_ARENA_MAX = -1, -3, -4, -8  # from glibc's malloc.h


@functools.cache
def _machine_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def share_of_machine(nodes_here: int) -> int:
    """Caches grow until they are full, so nodes that share a machine or container must not each count on all of it."""
    return min(_machine_bytes() // max(nodes_here, 1), _share_of_container(nodes_here))


def _share_of_container(nodes_here: int, reserve: int = 0) -> int:
    shared = _shared_limits(nodes_here, int(time.monotonic() // COUNT_NODES_EVERY_S))
    return min(((limit - reserve) // nodes for limit, nodes in shared), default=_machine_bytes())


@functools.lru_cache(maxsize=1)
def _shared_limits(nodes_here: int, _: int) -> list[tuple[int, int]]:
    """Each with the number of nodes under it. The nodes of one host may well have a limit each."""
    limits = cgroups.memory_limits().items() if nodes_here > 1 else ()
    return [(limit, cgroups.nodes_in(group, nodes_here)) for group, limit in limits if limit < _machine_bytes()]


@functools.cache
def memory_limit() -> int:
    """In bytes: the least of the machine's memory, its container's and this process's own limits."""
    own = (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    return min(
        [_machine_bytes(), *cgroups.memory_limits().values(), *(each for each in own if each != resource.RLIM_INFINITY)]
    )


def free_bytes(held: int, nodes_here: int) -> int:
    """How much more a node may take, which has `held` so much. Other programs count, and so do the machine's nodes."""
    reserve = min(int(RESERVE_SHARE * memory_limit()), MOST_RESERVE_BYTES)
    of_machine = (int(psutil.virtual_memory().available) - reserve) // max(nodes_here, 1)
    return min(memory_limit() - held - reserve, of_machine, _share_of_container(nodes_here, reserve) - held)


def free_bytes_at_best(held: Callable[[], int], nodes_here: int) -> int:
    """The same. If little is left, the process first gives back what it has freed, which would count as in use."""
    if (free := free_bytes(held(), nodes_here)) > TIGHT_BYTES:
        return free
    _give_back_freed(int(time.monotonic() // GIVE_BACK_EVERY_S))
    return free_bytes(held(), nodes_here)


@functools.lru_cache(maxsize=1)
def _give_back_freed(_: int) -> None:
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)


def keep_freed_memory(most_bytes: int = MOST_KEPT_FREE_BYTES) -> None:
    """For a process that is all Shoal's."""
    if platform.libc_ver()[0] == "glibc":
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(M_ARENA_MAX, 1)  # or each thread that ever ran a seat keeps that seat's peak
        mallopt(M_MMAP_THRESHOLD, most_bytes // 16)  # these two reuse arrays' pages, which are slow to fault in
        mallopt(M_TRIM_THRESHOLD, most_bytes)
    gc.freeze()
    gc.set_threshold(COLLECT_AFTER_ALLOCATIONS)


def keep_large_arrays() -> None:
    """For a process that makes the same few large arrays again and again. Their pages are then reused as well."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(M_MMAP_MAX, 0)


def allocate_on(cores: int) -> None:
    """Lets so many threads allocate at once, which nearly doubles intake on eight cores. Call it before any thread.

    Each keeps its own freed memory. Two seldom wait for each other, so they still share.
    """
    if cores > 2 and platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(M_ARENA_MAX, cores)


class Sweeper:
    """Frees what failed or cancelled tasks have left in cycles, where a few small objects may keep large files open.

    The collector counts only objects, so by itself it may not come to them for many minutes.
    """

    def __init__(self) -> None:
        self._bytes = 0

    def note_left(self, nbytes: int) -> None:
        """The sweep waits a moment, until the tasks have ended."""
        self._bytes += nbytes
        if self._bytes >= SWEEP_AFTER_BYTES:
            self._bytes = 0
            asyncio.get_running_loop().call_later(SWEEP_AFTER_S, gc.collect)
