"""The keywords of many texts at once. Plain ASCII is cut up in one buffer; any other text goes through `keywords`."""

import string

import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.records.keywords import keywords

_SPACE, _DOT, _APOSTROPHE, _HASH, _SLASH, _EQUALS, _OTHER = range(32, 39)  # all below the bytes of a word
_MARGIN = b"   "


def _translation() -> bytes:
    """Lower-cases what words are made of, blanks what only ever separates them, and marks the rest."""
    table = bytearray([_OTHER] * 256)
    for character in string.punctuation + string.whitespace:
        table[ord(character)] = _SPACE
    for character, mark in zip(".'#/=", (_DOT, _APOSTROPHE, _HASH, _SLASH, _EQUALS), strict=True):
        table[ord(character)] = mark
    for character in string.ascii_letters + string.digits + "_":
        table[ord(character)] = ord(character.lower())
    return bytes(table)


_TRANSLATION = _translation()
_SPELLING = np.frombuffer(bytes(_SPACE) + b" .'#   ", np.uint8)  # of each mark, where it is part of a word


def keyword_hashes(texts: list[str]) -> tuple[NDArray[np.uint64], NDArray[np.int64]]:
    """The stable hash of every keyword of each text in turn, and how many each text has."""
    encoded = list(map(str.encode, texts))
    sizes = np.fromiter(map(len, encoded), np.int64, len(encoded)) + 1
    letters = np.frombuffer(bytearray(b" ").join([_MARGIN, *encoded, b""]).translate(_TRANSLATION), np.uint8)
    hard = _resolve_marks(letters, _bounds(sizes))
    spelled, sizes = _respelled(letters, sizes, {row: " ".join(keywords(texts[row])).encode() for row in hard})

    is_word = np.frombuffer(spelled, np.uint8) != _SPACE
    word_starts = np.flatnonzero(is_word[1:] > is_word[:-1]) + 1
    words = np.fromiter(map(xxhash.xxh3_64_intdigest, spelled.split()), np.uint64, len(word_starts))
    return words, np.diff(np.searchsorted(word_starts, _bounds(sizes)))


def _bounds(sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Where each text starts in the buffer, and where the last ends. A size includes the space after the text."""
    return np.cumsum(np.concatenate([[len(_MARGIN) + 1], sizes]))


def _resolve_marks(letters: NDArray[np.uint8], bounds: NDArray[np.int64]) -> list[int]:
    """Spells or blanks each mark in place. Returns the texts that may hold a link, or anything else not plain."""
    at = np.flatnonzero((letters > _SPACE) & (letters <= _OTHER))
    mark, row = letters[at], np.searchsorted(bounds, at, side="right") - 1
    after_word, before_word = letters[at - 1] > _OTHER, letters[at + 1] > _OTHER
    inside = after_word & before_word

    dotted = np.zeros(len(bounds), np.bool_)
    dotted[row[(mark == _DOT) & before_word]] = True
    www = (mark == _DOT) & np.all([letters[at - back] == ord("w") for back in (1, 2, 3)], axis=0)
    scheme = (mark == _SLASH) & (letters[at + 1] == _SLASH)
    link = www | scheme | (((mark == _SLASH) | (mark == _EQUALS)) & dotted[row])
    hard = link | (mark == _OTHER) | ((mark == _HASH) & inside)

    letters[at] = np.where(inside | ((mark == _HASH) & before_word), _SPELLING[mark], _SPACE)
    return sorted(set(row[hard].tolist()))


def _respelled(
    letters: NDArray[np.uint8], sizes: NDArray[np.int64], texts: dict[int, bytes]
) -> tuple[bytes, NDArray[np.int64]]:
    """The buffer and the sizes, with the given rows replaced."""
    bounds, sizes = _bounds(sizes).tolist(), sizes.copy()
    parts: list[bytes | memoryview] = []
    done = 0
    for row, text in texts.items():
        parts += letters.data[done : bounds[row]], text
        done, sizes[row] = bounds[row + 1] - 1, len(text) + 1
    return b"".join([*parts, letters.data[done:]]), sizes
