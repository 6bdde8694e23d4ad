import numpy as np
from numpy.typing import NDArray

def deal(
    blob: bytes,
    rows: NDArray[np.void],
    relays: list[str | None],
    lanes: NDArray[np.int64],
    slots: NDArray[np.int64],
    marks: bytes = b"",
    /,
) -> tuple[list[tuple[tuple[int, int], bytes]], list[tuple[int, int, str]]]:
    """Each lane and slot with its blob, and each distinct lane, slot and relay. All keep the order of the rows.

    A join or a part does not list its relay, since it does not show that the relay's messages are arriving.
    Given the relays' `marks`, in 32 bits each, a message gets its own, as its one sighting.
    """
