"""The keywords of many texts at once, as hashes. keywords.py has the rules."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.columnar import Columnar
from shoal.records.keywords import scanner


class Hashes(NamedTuple):
    """Text t's keywords are `words[word_starts[t] : word_starts[t + 1]]`.

    `texts` has a hash of each text's letters, wherever its words are broken or stretched. It is 0 with no keyword.
    """

    words: NDArray[np.uint64]
    word_starts: NDArray[np.int64]
    texts: NDArray[np.uint64]


def keyword_hashes(blob: bytes, starts: NDArray[np.int64], addresses: list[str] | None = None) -> Hashes:
    """Of the texts of the messages that start at these bytes. A negative start stands for an empty text.

    With `addresses`, it reads for a search: the `words` are the tokens of each of a text's readings in turn, `texts`
    mean nothing, and every keyword that may name a host is added to that list.
    """
    word_starts, texts = np.zeros(len(starts) + 1, np.int64), np.zeros(len(starts), np.uint64)
    words = np.frombuffer(scanner.of_messages(blob, starts, word_starts[1:], texts, addresses), np.uint64)
    return Hashes(words, word_starts, texts)


def keyword_hashes_in(columns: Columnar, rows: NDArray[np.int64], addresses: list[str] | None = None) -> Hashes:
    """The same, of ascending rows, with each distinct piece scanned once. A negative row is an empty text."""
    word_starts, texts = np.zeros(len(rows) + 1, np.int64), np.zeros(len(rows), np.uint64)
    words = scanner.of_pieces(*_pieces(columns), rows, word_starts[1:], texts, addresses)
    return Hashes(np.frombuffer(words, np.uint64), word_starts, texts)


def sifted(columns: Columnar, token: int) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Which rows surely have the token, and which others may have it, or a link that it encloses."""
    scanner.sift(*_pieces(columns), found := np.empty(len(columns), np.uint8), token)
    return found == 1, found == 2


def _pieces(columns: Columnar) -> tuple[bytes, NDArray[np.int64], bytes, bytes, NDArray[np.int64]]:
    return columns.piece.letters, columns.piece.starts, *columns.piece.codes, columns.piece_counts
