"""A text's keywords: words, hashtags, links, emoji and art, each the same keyword however it was disguised.

native/scanner.h cuts the text, by the limits and lists here and the table in characters.txt.
"""

import re
import string
from collections import Counter
from collections.abc import Callable, Iterable
from importlib.resources import files
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.native import keywords as scanner
from shoal.records.columnar import Columnar
from shoal.records.hosts import host_in, opened_host

MOST_KEYWORDS = 256
"""Of one text. That is three times what a line of IRC holds; the rest of a paste adds weight and no evidence."""
ADDRESS = 1 << 32
"""The bit of a keyword's hash that says that it has the form of a link or a host's name."""
LETTER_TOKENS, END_OF_RUN = 1 << 32, 0
"""See `tokens_of`."""


def _listed(words: str) -> bytes:
    return "".join(word + "\0" for word in words.split()).encode()


def _host(typed: str, spelt: str) -> str:
    """What no browser opens as it was typed is read without its disguise."""
    return opened_host(typed) or opened_host(spelt) or spelt


class _Rules(NamedTuple):
    """In the order of `rules` in native/characters.h. Lengths are in characters."""

    most_keywords: int = MOST_KEYWORDS
    longest_keyword: int = 256
    piece: int = 12
    """Art and spaced-out sentences have no words, so they are cut into pieces this long. Most words fit in one."""
    least_art: int = 12
    symbols_a_letter: int = 2
    """A text is art if it has `least_art` symbols, and this many for each character in its keywords."""
    most_emphases: int = 8
    """Marks such as `*` between two parts of a word."""
    most_marks: int = 4
    """In a row on one letter, which is more than any script needs."""
    longest_attributes: int = 64
    longest_colour: int = 32
    most_labels: int = 5
    """Of a host's name, before its last."""
    longest_label: int = 63
    longest_last_label: int = 24
    longest_parameter: int = 64
    address: int = ADDRESS
    schemes: bytes = _listed("http: https: ftp: irc: ircs:")
    page_parameters: bytes = _listed("v id p q title topic article item story_fbid")
    """Anyone can invent a tracking parameter, so a link keeps only those that are known to choose the page."""
    tags: bytes = _listed("b i u s em strong del ins mark small big sub sup span font code color size spoiler")
    """Those of HTML and BBCode that only style a text."""
    opened_host: Callable[[str, str], str] = _host


scanner.load(files(__package__).joinpath("characters.txt").read_bytes(), _Rules())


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


def runs_in(text: str) -> list[str]:
    """Its keywords, but with each run of a script without spaces left whole, and apart from any hashtag's sign."""
    return scanner.runs_of_text(text)


def tokens_of(run: str) -> list[int]:
    """What searches and watches compare. A word's token is its hash, which those that look like it share.

    A link or a host's name has one of its own. In a script without spaces, each character is a token below
    LETTER_TOKENS, and END_OF_RUN follows the last.
    """
    return list(memoryview(scanner.tokens(run)).cast("Q"))


def keyword_hashes(blob: bytes, starts: NDArray[np.int64], addresses: list[str] | None = None) -> Hashes:
    """Of the texts of the messages that start at these bytes. A negative start stands for an empty text.

    With `addresses`, it reads for a search: the `words` are tokens, `texts` mean nothing, and every keyword that may
    name a host is added to that list.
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


def usual_spelling(spellings: Iterable[str]) -> str:
    """What to show for one keyword: its commonest spelling, in plain Latin letters if it is in disguise.

    A link that most spell alike is in none. It leads where it says, and not to the site that it looks like.
    """
    counts = Counter(spellings)
    usual = min(counts, key=lambda word: (-counts[word], sum(map(str.isdigit, word)), word.encode()))
    if (len(counts) < 3 and not _mixes_alphabets(usual)) or (host_in(usual) and 2 * counts[usual] > counts.total()):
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
