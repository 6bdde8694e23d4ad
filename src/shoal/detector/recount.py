"""Counts a long range's groups again from the messages, since the finds of which each is stitched share some."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct
from shoal.collectives.team import Team, add
from shoal.detector.describe import rates_of, said_by
from shoal.detector.findings import Group, Timeline
from shoal.detector.index.bins import FINEST_S, MAX_BINS
from shoal.detector.index.tokens import Index, word_of
from shoal.records.keywords import keyword_hash
from shoal.records.record import stable_hashes


def recounted(
    index: Index, groups: Sequence[tuple[Group, list[int]]], acts: Sequence[Array], start: int, end: int, team: Team
) -> list[Group]:
    """A collective operation. Only the root gives and gets groups, each with the places of its finds in `acts`.

    `index` is of the whole range, and `acts` are rows of its table. Members travel to the seats as hashes.
    """
    bin_s = FINEST_S * math.ceil((end - start) / MAX_BINS / FINEST_S)
    bins, table = math.ceil((end - start) / bin_s), index.table
    hashes = stable_hashes(table.names)
    by_hash = np.argsort(hashes)
    hashes = hashes[by_hash]

    def count(members: Array, words: Array, finds: list[int]) -> tuple[Array, Array]:
        first, after = (np.searchsorted(hashes, members, side) for side in ("left", "right"))
        users, rows = by_hash[first[after > first]], distinct(np.concatenate([acts[at] for at in finds]))
        ts = table.ts[rows[np.isin(table.user[rows], users)]]
        return said_by(index, users, words), np.bincount(((ts - start) // bin_s).astype(int), minlength=bins)

    def merge(seats: list[list[tuple[Array, Array]]]) -> list[tuple[Array, Array]]:
        return [(add([one[0] for one in each]), add([one[1] for one in each])) for each in zip(*seats, strict=True)]

    asked = team.broadcast([(stable_hashes(group.members), _words(group), finds) for group, finds in groups])
    counts = team.collect([count(*each) for each in asked], merge)
    return [
        msgspec.structs.replace(
            group,
            messages=int(by_bin.sum()),
            rates=rates_of(said, dict(enumerate(group.keywords))),
            timeline=Timeline(float(start), bin_s, by_bin.tolist()),
        )
        for (group, _), (said, by_bin) in zip(groups, counts or [], strict=True)
    ]


def _words(group: Group) -> Array:
    return word_of(np.array([keyword_hash(word) for word in group.keywords], np.uint64))
