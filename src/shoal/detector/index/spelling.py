"""How to show a keyword, when its uses look alike but are spelt in different ways."""

import functools
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NewType

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, ranges
from shoal.detector.index.tokens import Index, word_of
from shoal.records.keywords import keywords, usual_spelling
from shoal.records.link_readings import run_on_links
from shoal.records.typed_terms import cut_short

SAMPLED_USES = 8

Spellings = NewType("Spellings", bytes)
"""For each word, the uses that come first by a hash of their message, so that any split of people gives the same.

They are as `with_run_ons` gives them, and are kept encoded, since the codec is slow with so many small tuples.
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
    spelt = functools.cache(lambda row: with_run_ons(keywords(text := table.message(row).text), text))
    for sample, low, high in zip(uses, said.searchsorted(words), said.searchsorted(words, "right"), strict=True):
        own = act[low:high]
        if len(own) > SAMPLED_USES:
            own = own[ids[own] <= ids[own[SAMPLED_USES - 1]]]
        each = zip(ids[own].tolist(), rows[own].tolist(), within[low : low + len(own)].tolist(), strict=True)
        sample += sorted((id_, spelt(row)[at]) for id_, row, at in each)[:SAMPLED_USES]
    return _encoded(uses)


def with_run_ons(words: list[str], text: str) -> list[str]:
    """Some of a text's keywords. A link that goes on in another script is followed by a space and all of it."""
    parts = ((link, *cut_short(link)) for link in sorted(run_on_links(text)))
    whole = {start: f"{start} {link}" for link, start, *end in parts if any(map(str.isalnum, "".join(end)))}
    return [whole.get(word, word) for word in words] if whole else words


def parted(spellings: Iterable[str]) -> tuple[list[str], list[str]]:
    """Undoes `with_run_ons`. Also gives the whole of each link that goes on in the same way in most of its uses."""
    parts = [each.partition(" ") for each in spellings]
    uses, ways = Counter(word for word, _, _ in parts), Counter((word, link) for word, _, link in parts if link)
    return [word for word, _, _ in parts], [link for (word, link), count in ways.items() if 2 * count > uses[word]]


def merged_spellings(parts: Sequence[Spellings]) -> Spellings:
    return _encoded([sorted(chain(*word))[:SAMPLED_USES] for word in zip(*map(_decode, parts), strict=True)])


def shown_spellings(whole: Spellings) -> dict[int, str]:
    """By their place among the words. One that no act holds is left out."""
    uses = enumerate(_decode(whole))
    return {place: usual_spelling(parted(text for _, text in some)[0]) for place, some in uses if some}


def usual_run_ons(whole: Spellings) -> list[str]:
    return parted(text for uses in _decode(whole) for _, text in uses)[1]
