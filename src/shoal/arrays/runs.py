"""Sorted columns and their runs of equal values: the detector's stand-in for grouping by key."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from shoal.arrays import Array

IN_CACHE = 1 << 15
"""About how many keys to work on at once. Their temporary arrays then stay in the processor's cache."""


def firsts(column: Array) -> Array:
    """True where a run starts."""
    is_first = np.empty(len(column), bool)
    is_first[:1] = True
    np.not_equal(column[1:], column[:-1], out=is_first[1:])
    return is_first


def runs(column: Array) -> tuple[Array, Array]:
    """Where each run starts, and its length."""
    is_edge = np.empty(len(column) + 1, bool)
    is_edge[0] = is_edge[-1] = True
    np.not_equal(column[1:], column[:-1], out=is_edge[1:-1])
    edges = is_edge.nonzero()[0]
    return edges[:-1], edges[1:] - edges[:-1]


def blocks(keys: Array, low_bits: int, caches: int = 1) -> list[slice]:
    """Sorted keys in blocks of about `caches` times IN_CACHE. There is at least one, and some may be empty.

    Keys that differ only in `low_bits` stay together.
    """
    parts = len(keys) // (caches * IN_CACHE) + 1
    return cut(keys, keys[np.arange(1, parts) * len(keys) // parts], low_bits)


def cut(keys: Array, starts: Array, low_bits: int) -> list[slice]:
    """Sorted keys, parted at `starts`. Keys that differ only in `low_bits` stay together."""
    cuts = np.searchsorted(keys, starts >> low_bits << low_bits)
    return [slice(*ends) for ends in pairwise([0, *cuts.tolist(), len(keys)])]


def counts_of(values: Array) -> tuple[Array, Array]:
    """The distinct values in order, and how often each occurs."""
    ordered = np.sort(values)
    starts, lengths = runs(ordered)
    return ordered[starts], lengths


def times_each(numbers: Array, below: int) -> Array:
    """How often each item's number occurs, which must be under 65,536. So narrow a table stays in the cache."""
    times = np.zeros(below, np.uint16)
    np.add.at(times, numbers, np.uint16(1))
    return times.take(numbers)


def distinct(values: Array) -> Array:
    ordered = np.sort(values)
    return np.asarray(ordered[firsts(ordered)])


def union(one: Array, other: Array) -> Array:
    return distinct(np.append(one, other))


def is_in(values: Array, others: Array) -> Array:
    """As `np.isin`, which takes ten times as long for a few items and, since it hashes, for millions."""
    if not len(others):
        return np.zeros(values.shape, bool)
    ordered = np.sort(others)
    return np.asarray(ordered.take(ordered.searchsorted(values), mode="clip") == values)


def ranges(starts: Array, lengths: Array) -> Array:
    """The numbers of each range, end to end."""
    ends = np.cumsum(lengths)
    return np.asarray(np.repeat(starts - (ends - lengths), lengths) + np.arange(ends[-1] if len(ends) else 0))


def matches(ordered: Array, wanted: Array) -> tuple[Array, Array]:
    """Each pair of a place in the sorted array and one in `wanted` that have the same value."""
    starts = ordered.searchsorted(wanted)
    some = np.flatnonzero(ordered.take(starts, mode="clip") == wanted) if len(ordered) else starts[:0]
    counts = ordered.searchsorted(wanted[some], "right") - starts[some]
    return ranges(starts[some], counts), np.repeat(some, counts)


def merge_rows(parts: Sequence[Sequence[Array]]) -> tuple[Array, Array, Array]:
    """Merge (keys, counts, facts): a key's counts add up, and its fact is the same wherever it is known."""
    keys, counts, facts = (np.concatenate(column) for column in zip(*parts, strict=True))
    order = np.argsort(keys)
    starts = np.flatnonzero(firsts(keys[order]))
    kept = order[starts]
    return keys[kept], np.add.reduceat(counts[order], starts, dtype=counts.dtype), facts[kept]
