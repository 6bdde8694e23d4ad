"""The short hashes by which volumes and the index find a name. A chance match only costs a needless read."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import distinct
from shoal.records.record import stable_hashes

ShortHashes = NDArray[np.uint32]


def shortened(hashes: Iterable[int]) -> ShortHashes:
    return np.fromiter(hashes, np.uint64).astype(np.uint32)


def hashes_of(names: Iterable[str]) -> ShortHashes:
    """Sorted, and each once."""
    return distinct(stable_hashes(names).astype(np.uint32))


def are_among(wanted: ShortHashes, among: ShortHashes) -> NDArray[np.bool_]:
    """Whether the sorted array has each."""
    return np.asarray(np.searchsorted(among, wanted, "right") > np.searchsorted(among, wanted))


def places_of(wanted: ShortHashes, among: ShortHashes) -> NDArray[np.int64]:
    """Every place at which the sorted array has one of the wanted hashes."""
    first = np.searchsorted(among, wanted)
    counts = np.searchsorted(among, wanted, "right") - first
    return np.asarray(np.repeat(first - np.cumsum(counts) + counts, counts) + np.arange(counts.sum()))
