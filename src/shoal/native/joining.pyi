"""Streams that are not whole columns raise ValueError."""

import numpy as np
from numpy.typing import NDArray

def records(streams: tuple[bytes, ...], wanted: NDArray[np.bool_], size: int, before: bytes, /) -> bytes:
    """The wanted rows, as a blob that goes on from `before`. `size` is that of all the rows."""

def numbers(symbols: bytes, bits: bytes, out: NDArray[np.int64], entries: int = -1, /) -> None:
    """Given how many `entries` a dictionary has, it reads the numbers as codes, and gives the entry of each."""

def hashes(letters: bytes, sizes: NDArray[np.int64], out: NDArray[np.uint64], /) -> None:
    """The stable hash of each entry of a dictionary."""
