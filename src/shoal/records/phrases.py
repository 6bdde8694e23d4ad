"""Finds words, links and phrases among texts' keywords, so that they are found however they were disguised."""

import re
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from shoal.records.hosts import enclosing
from shoal.records.keywords import Hashes, keyword_hash, keywords

QUOTES = '"“”„'

Phrase = tuple[str, ...]
"""Keywords that follow each other. Most phrases have only one."""


def phrases_in(typed: str) -> list[Phrase]:
    """What is between quotes is one phrase, and every other keyword is its own."""
    parts = [keywords(part) for part in re.split(f"[{QUOTES}]", typed)]
    quoted = (tuple(some) for some in parts[1::2] if some)
    return list(dict.fromkeys([*((word,) for some in parts[::2] for word in some), *quoted]))


def rows_having(phrases: Sequence[Phrase], texts: Hashes, addresses: Collection[str]) -> NDArray[np.intp]:
    """The texts that have every phrase. A site or a link also stands for the texts' `addresses` that it encloses."""
    forms = {(own := keyword_hash(word)): [own] for phrase in phrases for word in phrase}
    for address in set(addresses):
        for wider in forms.keys() & map(keyword_hash, enclosing(address)):
            forms[wider].append(keyword_hash(address))

    def are(words: NDArray[np.uint64], word: str) -> NDArray[np.bool_]:
        return np.isin(words, np.array(forms[keyword_hash(word)], np.uint64), kind="sort")

    found = np.zeros(len(texts.texts), np.int32)
    for first, *rest in phrases:
        places = np.flatnonzero(are(texts.words[: max(len(texts.words) - len(rest), 0)], first))
        for step, word in enumerate(rest, 1):
            places = places[are(texts.words[places + step], word)]
        following = texts.word_starts.searchsorted(places, "right")
        found[following[places + len(rest) < texts.word_starts[following]] - 1] += 1  # once, however often it repeats
    return np.flatnonzero(found == len(phrases))
