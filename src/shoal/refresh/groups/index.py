"""The index of which versions hold a name, a keyword or a group's id. It has a block for every 64 versions. No I/O."""

from collections.abc import Iterable, Mapping
from itertools import chain
from typing import Literal

import msgspec
import numpy as np

from shoal.arrays.runs import union
from shoal.records.keywords import keyword_hash
from shoal.refresh.archive.memory import Memory
from shoal.refresh.groups.hashes import ShortHashes, hashes_of, places_of, shortened
from shoal.refresh.groups.keys import terms_finding
from shoal.refresh.groups.record import names_in, with_founding_names
from shoal.refresh.result import Result

BLOCK_VERSIONS = 64
HAS_SITES = keyword_hash("has sites")
"""A term of each version whose links were also indexed by their sites. Earlier releases indexed only whole links."""


def bit_of(version: int) -> int:
    return 1 << version % BLOCK_VERSIONS


def place_of_case(number: int) -> int:
    """Kept cases are indexed as if they were versions with negative numbers, which never expire."""
    return -number


def names_in_result(result: Result) -> Iterable[str]:
    return chain(
        result.members,
        *(track.left for track in result.tracking.values()),
        (each.user for each in result.capped.loudest),
        *(result.held_since, result.other_names, result.nicks),
        *result.other_names.values(),
        *(map(result.name_key, nicks) for nicks in result.nicks.values()),
    )


def terms_in(result: Result, memory: Memory) -> ShortHashes:
    """The hashes of every name that a version's object has anywhere, of its groups' ids and of their keywords."""
    names = chain(names_in_result(result), (group.id for group in result.groups), *map(names_in, memory.groups))
    said = {word for group in result.groups for word in group.keywords}
    words = shortened([HAS_SITES, *(keyword_hash(term) for word in said for term in terms_finding(word))])
    return union(hashes_of(with_founding_names(names)), words)


class IndexBlock(msgspec.Struct, array_like=True):
    """`hashes` are sorted. `choices` has each one's place in `masks`, whose bits are the versions that hold it.

    A group's members come and go together, so they share a mask.
    """

    format: Literal[1] = 1
    generation: int = 0
    number: int = 0
    hashes: bytes = b""
    choices: bytes = b""
    masks: bytes = b""

    def holding(self, hashes: ShortHashes) -> int:
        """The bits of the versions that hold any of these."""
        choices = np.frombuffer(self.choices, np.uint32)[places_of(hashes, np.frombuffer(self.hashes, np.uint32))]
        return int(np.bitwise_or.reduce(np.frombuffer(self.masks, np.uint64)[choices]))

    def terms_before(self, version: int) -> ShortHashes:
        earlier = (1 << min(max(version - self.number * BLOCK_VERSIONS, 0), BLOCK_VERSIONS)) - 1
        is_earlier = np.frombuffer(self.masks, np.uint64) & np.uint64(earlier) > 0
        return np.frombuffer(self.hashes, np.uint32)[is_earlier[np.frombuffer(self.choices, np.uint32)]]

    def updated(self, generation: int, kept: int, added: Mapping[int, ShortHashes]) -> "IndexBlock":
        """With only the versions whose bits are `kept`, and the terms of those that are `added`."""
        own = np.frombuffer(self.masks, np.uint64)[np.frombuffer(self.choices, np.uint32)] & np.uint64(kept)
        every = np.concatenate([np.frombuffer(self.hashes, np.uint32)[own > 0], *added.values()])
        bits = [own[own > 0], *(np.full(len(terms), bit_of(version), np.uint64) for version, terms in added.items())]
        hashes, places = np.unique(every, return_inverse=True)
        united = np.zeros(len(hashes), np.uint64)
        np.bitwise_or.at(united, places, np.concatenate(bits))
        masks, choices = np.unique(united, return_inverse=True)
        arrays = hashes, choices.astype(np.uint32), masks
        return IndexBlock(1, generation, self.number, *(each.tobytes() for each in arrays))
