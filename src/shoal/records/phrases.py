"""Finds words, links and phrases among texts' tokens. A word is found in any disguise, and a link in any spelling."""

from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from shoal.records.hosts import enclosing, host_and_path
from shoal.records.keyword_columns import Hashes
from shoal.records.keywords import END_OF_RUN, LETTER_TOKENS, tokens_of
from shoal.records.typed_terms import Phrase as Phrase
from shoal.records.typed_terms import readings_of


def letter_pairs(tokens: NDArray[np.uint64]) -> tuple[NDArray[np.uint64], NDArray[np.intp]]:
    """A number for each two neighbouring characters of a script without spaces, and its place. Few texts share one."""
    is_letter = (tokens < LETTER_TOKENS) & (tokens != END_OF_RUN)
    firsts = np.flatnonzero(is_letter[:-1] & is_letter[1:])
    return tokens[firsts] * np.uint64(3) + tokens[firsts + 1], firsts


def clues_to(phrase: Phrase) -> list[tuple[int, ...]]:
    """A text with the phrase has one of each of these among its tokens, its letter pairs or its links' hosts."""
    first, *others = readings_of(phrase)
    clues = list[tuple[int, ...]]()
    for run in first.runs:
        pairs = letter_pairs(np.array(tokens := tokens_of(run), np.uint64))[0].tolist()
        clues += [(pair,) for pair in pairs] or [(tokens[0], tokens_of(host_and_path(run)[0])[0])]
    longest = (max(each.runs, key=len) for each in others)
    instead = dict.fromkeys(tokens_of(part)[0] for run in longest for part in (run, host_and_path(run)[0]))
    return [(*clue, *instead) for clue in clues]


def rows_having(phrases: Sequence[Phrase], texts: Hashes, addresses: Collection[str]) -> NDArray[np.intp]:
    """The texts that have every phrase. A site or a link also stands for the texts' `addresses` that it encloses."""
    readings = list(map(readings_of, phrases))
    forms = {token: [token] for some in readings for each in some for token in each.tokens}
    links = {run: tokens_of(run)[0] for some in readings for each in some for run in each.runs}
    for address in set(addresses):
        for wider in links.keys() & enclosing(address):
            forms[links[wider]].append(tokens_of(address)[0])

    def are(tokens: NDArray[np.uint64], token: int) -> NDArray[np.bool_]:
        return np.isin(tokens, np.array(forms[token], np.uint64), kind="sort")

    def rows_with(first: int, *rest: int) -> NDArray[np.intp]:
        places = np.flatnonzero(are(texts.words[: max(len(texts.words) - len(rest), 0)], first))
        for step, token in enumerate(rest, 1):
            places = places[are(texts.words[places + step], token)]
        following = texts.word_starts.searchsorted(places, "right")
        return following[places + len(rest) < texts.word_starts[following]] - 1

    found = np.zeros(len(texts.texts), np.int32)
    for some in readings:
        found[np.concatenate([rows_with(*each.tokens) for each in some])] += 1  # once, however often it repeats
    return np.flatnonzero(found == len(phrases))
