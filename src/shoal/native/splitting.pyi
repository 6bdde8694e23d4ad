import numpy as np
from numpy.typing import NDArray

def numbers(values: NDArray[np.uint64], /) -> tuple[bytes, bytes]:
    """As a column: its symbols and its bits."""

def split(ordered: bytes, groups: int = 7, /) -> tuple[int, list[bytes]] | None:
    """Where the blob's messages with sightings start, and the streams of their columns, in the order of layout.h.

    None if there are no such messages, or if joining would not give the same bytes back. Streams are left empty unless
    they are in the `groups`: 1 for the texts, 2 for the sightings, and 4 for the rest.
    """
