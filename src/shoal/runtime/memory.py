"""Trades memory for CPU, in a process that is all Shoal's."""

import ctypes
import gc
import platform

COLLECT_AFTER_ALLOCATIONS = 50_000
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8  # from glibc's malloc.h


def keep_freed_memory() -> None:
    if platform.libc_ver()[0] == "glibc":
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(M_ARENA_MAX, 1)  # or each thread that ever ran a seat keeps that seat's peak
        mallopt(M_MMAP_THRESHOLD, 32 << 20)  # these two reuse arrays' pages, which are slow to fault in on a VM
        mallopt(M_TRIM_THRESHOLD, 512 << 20)
    gc.freeze()
    gc.set_threshold(COLLECT_AFTER_ALLOCATIONS)
