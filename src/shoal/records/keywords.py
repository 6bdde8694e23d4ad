"""A text's keywords: words, hashtags, links, emoji and art, each the same keyword however it was disguised.

The rules are in native/scanner.h.
"""

import re
import string
from collections import Counter
from collections.abc import Iterable
from importlib.resources import files
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.native import keywords as scanner

MOST_KEYWORDS = scanner.MOST_KEYWORDS
ADDRESS = scanner.ADDRESS
"""The bit of a keyword's hash that says that it has the form of a link or a host's name."""

scanner.load(files(__package__).joinpath("characters.txt").read_bytes())


class Hashes(NamedTuple):
    """Text t's keywords are `words[word_starts[t] : word_starts[t + 1]]`.

    `texts` has a hash of each text's letters, wherever its words are broken or stretched. It is 0 with no keyword.
    """

    words: NDArray[np.uint64]
    word_starts: NDArray[np.int64]
    texts: NDArray[np.uint64]


def keywords(text: str) -> list[str]:
    """As spelt, in text order and with repeats; then any art. No keyword holds a space."""
    return scanner.of_text(text)


def keyword_hash(keyword: str) -> int:
    """Keywords are the same if their hashes are, which is when they look alike."""
    return scanner.likeness(keyword)[1]


def keyword_hashes(blob: bytes, starts: NDArray[np.int64]) -> Hashes:
    """Of the texts of the messages that start at these bytes. A negative start stands for an empty text."""
    word_starts, texts = np.zeros(len(starts) + 1, np.int64), np.zeros(len(starts), np.uint64)
    words = np.frombuffer(scanner.of_messages(blob, starts, word_starts[1:], texts), np.uint64)
    return Hashes(words, word_starts, texts)


def usual_spelling(spellings: Iterable[str]) -> str:
    """What to show for one keyword: its commonest spelling, in plain Latin letters if it is in disguise."""
    counts = Counter(spellings)
    usual = min(counts, key=lambda word: (-counts[word], sum(map(str.isdigit, word)), word.encode()))
    if len(counts) < 3 and not _mixes_alphabets(usual):
        return usual
    # Each place takes its plainest character.
    columns = zip(*(word for word in counts if len(word) == len(usual)), strict=True)
    plain = "".join(min(column, key=lambda each: (each not in string.ascii_letters, each)) for column in columns)
    if plain.isascii() or not any(map(_mixes_alphabets, counts)):
        return plain if keyword_hash(plain) == keyword_hash(usual) else usual
    latin = "".join(each if each.isascii() else scanner.likeness(each)[0] for each in plain)
    return latin if latin.isascii() and keyword_hash(latin) == keyword_hash(usual) else usual


def _mixes_alphabets(word: str) -> bool:
    """Whether it has both ASCII letters and Greek or Cyrillic ones."""
    return bool(re.search("[a-z]", word) and re.search("[\u0370-\u052f]", word))
