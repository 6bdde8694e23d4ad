"""Sorted columns and their runs of equal values: the detector's stand-in for grouping by key."""

from collections.abc import Sequence

import numpy as np

from shoal.analysis.tensor import Array


def firsts(column: Array) -> Array:
    """True where a run starts."""
    is_first = np.ones(len(column), bool)
    np.not_equal(column[1:], column[:-1], out=is_first[1:])
    return is_first


def runs(column: Array) -> tuple[Array, Array]:
    """Where each run starts, and its length."""
    starts = np.flatnonzero(firsts(column))
    return starts, np.diff(starts, append=len(column))


def counts_of(values: Array) -> tuple[Array, Array]:
    """The distinct values in order, and how often each occurs."""
    ordered = np.sort(values)
    starts, lengths = runs(ordered)
    return ordered[starts], lengths


def distinct(values: Array) -> Array:
    ordered = np.sort(values)
    return np.asarray(ordered[firsts(ordered)])


def ranges(starts: Array, lengths: Array) -> Array:
    """The numbers of each range, end to end."""
    ends = np.cumsum(lengths)
    return np.asarray(np.repeat(starts - (ends - lengths), lengths) + np.arange(ends[-1] if len(ends) else 0))


def merge_rows(parts: Sequence[Sequence[Array]]) -> tuple[Array, Array, Array]:
    """Merge (keys, counts, facts): a key's counts add up, and its fact is the same wherever it is known."""
    keys, counts, facts = (np.concatenate(column) for column in zip(*parts, strict=True))
    order = np.argsort(keys)
    starts = np.flatnonzero(firsts(keys[order]))
    kept = order[starts]
    return keys[kept], np.add.reduceat(counts[order], starts, dtype=counts.dtype), facts[kept]
