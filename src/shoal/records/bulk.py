"""The keywords of many texts at once. Plain ASCII is cut up in one buffer; any other text goes through `keywords`."""

import string
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.arrays.runs import firsts, ranges
from shoal.records.characters import SKELETONS
from shoal.records.keywords import ADDRESS, LEAST_ART, LONGEST_KEYWORD, keyword_hash, keywords

_SPACE, _DOT, _APOSTROPHE, _HASH, _SLASH, _EQUALS, _UNDERSCORE, _OTHER = range(32, 40)  # all below the bytes of a word
_MARGIN = b"   "


def _translation() -> bytes:
    """Lower-cases what words are made of, blanks what only ever separates them, and marks the rest."""
    table = bytearray([_OTHER] * 256)
    for character in set(string.punctuation + string.whitespace).difference("<[*~`|@$"):
        table[ord(character)] = _SPACE
    for character, mark in zip(".'#/=_", range(_DOT, _OTHER), strict=True):
        table[ord(character)] = mark
    for character in string.ascii_letters + string.digits:
        table[ord(character)] = ord(character.lower())
    return bytes(table)


_TRANSLATION = _translation()
_SPELLING = np.frombuffer(bytes(_SPACE) + b" .'#  _ ", np.uint8)  # of each mark, where it is part of a word
_SKELETON = "".join(map(chr, range(128))).translate(SKELETONS).encode() + bytes(range(128, 256))
_NO_LETTER = b" .'_#"


class Hashes(NamedTuple):
    """The hash of every keyword of each text in turn, and how many each text has.

    `texts` has a hash of each text's letters, wherever its words are broken or stretched. It is 0 with no keyword.
    """

    words: NDArray[np.uint64]
    lengths: NDArray[np.int64]
    texts: NDArray[np.uint64]


def keyword_hashes(texts: list[str]) -> Hashes:
    # A longer text may meet a limit, and is not worth copying.
    encoded = [text.encode() if len(text) <= LONGEST_KEYWORD else b"\0" for text in texts]
    sizes = np.fromiter(map(len, encoded), np.int64, len(encoded)) + 1
    letters = np.frombuffer(bytearray(b" ").join([_MARGIN, *encoded, b""]).translate(_TRANSLATION), np.uint8)
    bounds = np.cumsum(np.concatenate([[len(_MARGIN) + 1], sizes]))
    hard = np.unique(np.concatenate([_odd_layouts(letters, bounds), _resolve_marks(letters, bounds)]))
    letters[ranges(bounds[hard], sizes[hard])] = _SPACE
    words, lengths = _plain_words(letters, bounds)
    letters[bounds[1:] - 1] = ord("\n")
    lines = letters.tobytes().translate(_SKELETON).split(b"\n")[:-1]

    spelt = [keywords(texts[row]) for row in hard.tolist()]
    for row, found in zip(hard.tolist(), spelt, strict=True):
        lines[row] = "".join(found).translate(SKELETONS).encode()
    places = np.repeat(np.cumsum(lengths)[hard], list(map(len, spelt)))
    words = np.insert(words, places, np.array([keyword_hash(word) for found in spelt for word in found], np.uint64))
    lengths[hard] = list(map(len, spelt))
    return Hashes(words, lengths, _text_hashes(lines) * (lengths > 0))


def _plain_words(letters: NDArray[np.uint8], bounds: NDArray[np.int64]) -> tuple[NDArray[np.uint64], NDArray[np.int64]]:
    is_word = letters != _SPACE
    starts = np.flatnonzero(is_word[1:] > is_word[:-1]) + 1
    skeletons = letters.tobytes().translate(_SKELETON).split()
    words = np.fromiter(map(xxhash.xxh3_64_intdigest, skeletons), np.uint64, len(starts)) & ~np.uint64(ADDRESS)
    dots = np.flatnonzero(letters == ord("."))
    after = letters[dots[:, None] + np.arange(1, 3)]
    dots = dots[((after >= ord("_")) | (after == ord("'"))).all(1)]
    words[np.searchsorted(starts, dots) - 1] |= np.uint64(ADDRESS)
    return words, np.diff(np.searchsorted(starts, bounds))


def _text_hashes(lines: list[bytes]) -> NDArray[np.uint64]:
    letters = np.frombuffer(b" \t\n".join([*lines, b""]).translate(None, _NO_LETTER), np.uint8)
    squeezed = letters[firsts(letters)].tobytes().split(b"\n")[:-1]
    return np.fromiter(map(xxhash.xxh3_64_intdigest, squeezed), np.uint64, len(lines))


def _odd_layouts(letters: NDArray[np.uint8], bounds: NDArray[np.int64]) -> NDArray[np.intp]:
    """The texts that may be art, or hold spaced-out letters."""
    is_word = letters > _OTHER
    in_words, sizes = np.add.reduceat(is_word, bounds[:-1], dtype=np.int64), np.diff(bounds)
    alone = is_word[1:-1] > (is_word[:-2] | is_word[2:])
    spaced = np.flatnonzero(alone[:-4] & alone[2:-2] & alone[4:]) + 1
    art = np.flatnonzero((sizes > LEAST_ART) & (3 * in_words <= sizes))
    return np.concatenate([art, np.searchsorted(bounds, spaced, side="right") - 1])


def _resolve_marks(letters: NDArray[np.uint8], bounds: NDArray[np.int64]) -> NDArray[np.intp]:
    """Spells or blanks each mark in place. Returns the texts that may hold a link, or anything else not plain."""
    at = np.flatnonzero((letters > _SPACE) & (letters <= _OTHER))
    mark, row = letters[at], np.searchsorted(bounds, at, side="right") - 1
    after_word, before_word = letters[at - 1] > _OTHER, letters[at + 1] > _OTHER
    inside = after_word & before_word

    dotted = np.zeros(len(bounds), np.bool_)
    dotted[row[(mark == _DOT) & before_word]] = True
    www = (mark == _DOT) & np.all([letters[at - back] == ord("w") for back in (1, 2, 3)], axis=0)
    doubled = ((mark == _SLASH) | (mark == _UNDERSCORE)) & (letters[at + 1] == mark)
    link = www | (((mark == _SLASH) | (mark == _EQUALS)) & dotted[row])
    hard = link | doubled | (mark == _OTHER) | ((mark == _HASH) & inside)

    letters[at] = np.where(inside | ((mark == _HASH) & before_word), _SPELLING[mark], _SPACE)
    return np.asarray(row[hard])
