"""How to show a keyword, when its uses look alike but are spelt in different ways."""

import functools
from collections.abc import Sequence
from itertools import chain
from typing import NewType

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.records.keywords import keywords, usual_spelling

SAMPLED_USES = 8

Spellings = NewType("Spellings", bytes)
"""For each word, the uses that come first by a hash of their message, so that any split of people gives the same.

They are kept encoded, since the codec is slow with so many small tuples.
"""
_decode = msgspec.msgpack.Decoder(list[list[tuple[int, str]]]).decode


def _encoded(uses: list[list[tuple[int, str]]]) -> Spellings:
    return Spellings(msgspec.msgpack.encode(uses))


def spellings(index: Index, acts: Array, words: Array) -> Spellings:
    if not len(acts):
        return _encoded([[] for _ in words])
    table, tokens = index.table, index.tokens_in(acts)
    said, rows = word_of(tokens), index.row[acts[message_of(tokens)]]
    spelt = functools.cache(lambda row: keywords(table.message(row).text))

    def use(row: int, word: np.uint64) -> tuple[int, str]:
        hashes = table.words[table.word_starts[row] : table.word_starts[row + 1]]
        return int(table.id[row]), spelt(row)[int(np.argmax(word_of(hashes) == word))]

    def sample(word: np.uint64) -> list[tuple[int, str]]:
        own = rows[said == word]
        ids = table.id[own]
        last = np.sort(ids)[:SAMPLED_USES].max(initial=0)
        return sorted(use(row, word) for row in own[ids <= last].tolist())[:SAMPLED_USES]

    return _encoded(list(map(sample, words)))


def merged_spellings(parts: Sequence[Spellings]) -> Spellings:
    return _encoded([sorted(chain(*word))[:SAMPLED_USES] for word in zip(*map(_decode, parts), strict=True)])


def shown_spellings(whole: Spellings) -> dict[int, str]:
    """By their place among the words. One that no act holds is left out."""
    return {place: usual_spelling(text for _, text in uses) for place, uses in enumerate(_decode(whole)) if uses}
