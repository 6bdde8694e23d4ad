"""What a seat can do for a long result in the memory that its node allows it."""

import resource

import psutil

BYTES_A_KEY, BYTES_A_KEPT_KEY = 112, 32  # at the peak of the search, and until then
BYTES_A_RECORD = 1000  # while it is counted, with 20 sightings of which one has a wrong clock
MOST_COUNTING_BYTES = 3 << 29  # a large hour takes minutes, in which a refresh may come to want the rest
MOST_PARTS = 64  # each goes through all of the hour's stored records


def claim_memory(room: int) -> int:
    """The process gets MemoryError once it has grown by so many bytes, so it must end with its task."""
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    if used := getattr(psutil.Process().memory_info(), "data", 0):
        room = room if soft == resource.RLIM_INFINITY else min(room, soft - used)
        resource.setrlimit(resource.RLIMIT_DATA, (used + room, hard))
    return room


def parts_for(records: int, room: int) -> int:
    """In how many parts an hour must be counted that reads so many. It is 0 if no number will do."""
    needed = records * BYTES_A_RECORD
    return max(1, -(-needed // min(room, MOST_COUNTING_BYTES))) if needed <= MOST_PARTS * room and room > 0 else 0
