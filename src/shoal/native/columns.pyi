import numpy as np
from numpy.typing import NDArray

def of_blob(
    blob: bytes,
    starts: NDArray[np.int64],
    numbers: NDArray[np.int64],
    user: NDArray[np.int32],
    id: NDArray[np.uint64],
    ts: NDArray[np.float64],
    room: NDArray[np.uint64],
    digests: NDArray[np.void],
    /,
) -> tuple[int, list[str]]:
    """Fills a row for each message, and returns how many there are, and the names that `user` indexes.

    Each array has a place for every record, and `starts` one more. `numbers` gets the record that each row is,
    and `digests` is filled by those numbers.
    """
