"""How much memory a seat may take for a long result, and what that lets it do. The refresh must never lack any."""

import resource

import psutil

from shoal.runtime.memory import memory_limit

BYTES_A_KEY, BYTES_A_KEPT_KEY = 112, 32  # at the peak of the search, and until then
BYTES_A_RECORD, BYTES_A_PACKED_RECORD = 640, 80  # while it is counted, and while it waits to be summed up


def claim_memory(seats_here: int) -> int:
    """A share of what is free now. The process gets MemoryError beyond that, so it must end with its task."""
    room = min(memory_limit() // 2, psutil.virtual_memory().available * 2 // 3) // seats_here
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    if used := getattr(psutil.Process().memory_info(), "data", 0):
        most = used + room if soft == resource.RLIM_INFINITY else min(used + room, soft)
        resource.setrlimit(resource.RLIMIT_DATA, (most, hard))
    return int(room)


def parts_for(own: int, read: int, room: int) -> int:
    """In how many parts an hour must be counted, of whose `read` records so many are its `own`. 0 if none will do."""
    if read * BYTES_A_RECORD <= room:
        return 1
    left = (room - own * BYTES_A_PACKED_RECORD) * 2 // 3
    return -(-read * BYTES_A_RECORD // left) if left > room // 6 > 0 else 0
