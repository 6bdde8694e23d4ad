"""How to show a keyword, when its uses look alike but are spelt in different ways."""

import functools
from collections.abc import Sequence
from itertools import chain
from typing import NewType

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, ranges
from shoal.detector.index.tokens import Index, word_of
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
    uses: list[list[tuple[int, str]]] = [[] for _ in words]
    if not len(acts):
        return _encoded(uses)
    table, rows = index.table, index.row[acts]
    rows = rows[table.id[rows].argsort()]
    ids, starts = table.id[rows], table.word_starts[rows]
    lengths = table.word_starts[rows + 1] - starts
    act, within = np.repeat(np.arange(len(rows)), lengths), ranges(np.zeros_like(lengths), lengths)
    order = (said := word_of(table.words[starts[act] + within])).argsort(kind="stable")
    order = order[firsts(said[order]) | firsts(act[order])]
    said, act, within = said[order], act[order], within[order]
    spelt = functools.cache(lambda row: keywords(table.message(row).text))
    for sample, low, high in zip(uses, said.searchsorted(words), said.searchsorted(words, "right"), strict=True):
        own = act[low:high]
        if len(own) > SAMPLED_USES:
            own = own[ids[own] <= ids[own[SAMPLED_USES - 1]]]
        each = zip(ids[own].tolist(), rows[own].tolist(), within[low : low + len(own)].tolist(), strict=True)
        sample += sorted((id_, spelt(row)[at]) for id_, row, at in each)[:SAMPLED_USES]
    return _encoded(uses)


def merged_spellings(parts: Sequence[Spellings]) -> Spellings:
    return _encoded([sorted(chain(*word))[:SAMPLED_USES] for word in zip(*map(_decode, parts), strict=True)])


def shown_spellings(whole: Spellings) -> dict[int, str]:
    """By their place among the words. One that no act holds is left out."""
    return {place: usual_spelling(text for _, text in uses) for place, uses in enumerate(_decode(whole)) if uses}
