"""The scanner of keywords. Use it through records/keywords.py, which loads its table of characters."""

import numpy as np
from numpy.typing import NDArray

def load(characters: bytes, rules: tuple[object, ...], /) -> None: ...
def of_text(text: str, /) -> list[str]: ...
def runs_of_text(text: str, /) -> list[str]: ...
def tokens(keyword: str, /) -> bytes:
    """As uint64."""

def likeness(keyword: str, /) -> tuple[str, int]:
    """Its skeleton and its hash."""

def of_messages(
    blob: bytes,
    starts: NDArray[np.int64],
    word_ends: NDArray[np.int64],
    texts: NDArray[np.uint64],
    addresses: list[str] | None,
    /,
) -> bytearray:
    """The hashes of the keywords of the message at each start in turn, as uint64. A negative start is passed over.

    With `addresses`, it gives their tokens instead, and adds to that list every keyword that may name a host.
    """

def of_pieces(
    letters: bytes,
    starts: NDArray[np.int64],
    symbols: bytes,
    bits: bytes,
    counts: NDArray[np.int64],
    rows: NDArray[np.int64],
    word_ends: NDArray[np.int64],
    texts: NDArray[np.uint64],
    addresses: list[str] | None,
    /,
) -> bytearray:
    """As `of_messages`, for ascending rows.

    Piece e is `letters[starts[e] : starts[e + 1]]`, and row r has the next `counts[r]` of the codes.
    """

def sift(
    letters: bytes,
    starts: NDArray[np.int64],
    symbols: bytes,
    bits: bytes,
    counts: NDArray[np.int64],
    out: NDArray[np.uint8],
    word: int,
    /,
) -> object:
    """For each row: 0 if it lacks the token, 1 if it has it, and 2 if only its whole text or its links can tell."""
