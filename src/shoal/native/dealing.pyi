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

    Given the `marks` of the relays, each message gets its own.
    """
