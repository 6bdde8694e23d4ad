"""A text's keywords: words, hashtags, links, emoji and art, each the same keyword however it was disguised.

native/scanner.h cuts the text, by the limits and lists here and the table in characters.txt.
"""

import re
import string
from collections import Counter
from collections.abc import Callable, Iterable
from importlib.resources import files
from typing import NamedTuple

from shoal.native import keywords as _native
from shoal.records.hosts import host_in, opened_host
from shoal.records.link_readings import other_runs, unmasked

MOST_KEYWORDS = 256
"""Of one text. That is three times what a line of IRC holds; the rest of a paste adds weight and no evidence."""
ADDRESS = 1 << 32
"""The bit of a keyword's hash that says that it has the form of a link or a host's name."""
LETTER_TOKENS, END_OF_RUN = 1 << 32, 0
"""See `tokens_of`."""

scanner = _native
"""Whoever imports it from here has it with the rules loaded."""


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
    unmasked: Callable[[str], str] = unmasked
    """For a text in which a masked link may be part of a word."""
    other_runs: Callable[[str], str] = other_runs
    """For a search, if a text's links may have other readings."""


scanner.load(files(__package__).joinpath("characters.txt").read_bytes(), _Rules())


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
