"""Volumes: the objects that hold group records. A record hides any of the same id in an older volume. No I/O.

Changed records go in a new volume, which takes in any smaller ones before it, as in a log-structured merge tree.
Each record is compressed alone, so finding or moving one decodes no other.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence, Set
from functools import cached_property
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import zstandard

from shoal.refresh.groups.hashes import ShortHashes, hashes_of, places_of
from shoal.refresh.groups.record import GroupRecord, GroupSummary

MOST_BYTES = 1 << 20  # of records, so there are fewer than 2**16; their hashes take about as much again
LEAST_BYTES = MOST_BYTES // 4  # what is left of a volume moves to the newest once it is smaller


class PackedRecord(NamedTuple):
    id: str
    due: int
    hashes: ShortHashes
    summary: msgspec.Raw
    body: bytes

    @classmethod
    def of(cls, record: GroupRecord) -> "PackedRecord":
        summary, body = msgspec.msgpack.encode(record.summary), zstandard.compress(msgspec.msgpack.encode(record), 1)
        return cls(record.id, record.due, hashes_of(record.names), msgspec.Raw(summary), body)


def unpacked(body: bytes) -> GroupRecord:
    return msgspec.msgpack.decode(zstandard.decompress(body), type=GroupRecord)


def summaries_in(section: bytes) -> list[GroupSummary]:
    return msgspec.msgpack.decode(zstandard.decompress(section), type=list[GroupSummary])


class Volume(msgspec.Struct, array_like=True, dict=True):
    """`hashes` are those of the members' names, sorted, and `owners` has the place of each one's record.

    The `generation` that made it keeps its digest from being that of a volume which has been dropped.
    """

    format: Literal[1]
    generation: int
    ids: list[str]
    due: list[int]
    hashes: bytes
    owners: bytes
    summaries: bytes
    bodies: list[bytes]

    @classmethod
    def of(cls, records: Sequence[PackedRecord], generation: int) -> "Volume":
        ids, due, own_hashes, summaries, bodies = map(list, zip(*records, strict=True))
        hashes = np.concatenate(own_hashes)
        owners = np.repeat(np.arange(len(records), dtype=np.uint16), list(map(len, own_hashes)))
        order, packed = np.argsort(hashes, kind="stable"), zstandard.compress(msgspec.msgpack.encode(summaries), 1)
        return cls(1, generation, ids, due, hashes[order].tobytes(), owners[order].tobytes(), packed, bodies)

    @cached_property
    def places(self) -> dict[str, int]:
        return {id: place for place, id in enumerate(self.ids)}

    def naming(self, hashes: ShortHashes) -> set[str]:
        owners = np.frombuffer(self.owners, np.uint16)[places_of(hashes, np.frombuffer(self.hashes, np.uint32))]
        return {self.ids[place] for place in np.unique(owners).tolist()}

    def size_of(self, ids: Iterable[str]) -> int:
        return sum(len(self.bodies[self.places[id]]) for id in ids)

    def take(self, ids: Iterable[str]) -> list[PackedRecord]:
        owners = np.frombuffer(self.owners, np.uint16)
        by_owner = np.frombuffer(self.hashes, np.uint32)[np.argsort(owners, kind="stable")]
        hashes = np.split(by_owner, np.cumsum(np.bincount(owners, minlength=len(self.ids))))
        summaries = msgspec.msgpack.decode(zstandard.decompress(self.summaries), type=list[msgspec.Raw])
        places = sorted(self.places[id] for id in ids)
        return [PackedRecord(self.ids[at], self.due[at], hashes[at], summaries[at], self.bodies[at]) for at in places]


def bodies_in(volumes: Sequence[Volume], hashes: ShortHashes, ids: Iterable[str]) -> list[bytes]:
    """The records that have one of these ids, or may have a member with one of these hashes."""
    wanted, found = set(ids).union(*(volume.naming(hashes) for volume in volumes)), dict[str, bytes]()
    for volume in volumes:
        found |= {id: volume.bodies[volume.places[id]] for id in volume.places.keys() & wanted}
    return [found[id] for id in sorted(found)]


def due_in(volumes: Sequence[Volume], oldest_version: int) -> set[str]:
    """The ids of which some record, even a hidden one, has outlived its versions."""
    return {id for each in volumes for id, due in zip(each.ids, each.due, strict=True) if due < oldest_version}


def rewritten(
    volumes: Sequence[Volume], changed: Collection[GroupRecord], purged: Set[str], generation: int
) -> list[Volume]:
    """The volumes with the `changed` records, and with no earlier record of the `purged` ids, not even a hidden one."""
    newest, kept = list(map(PackedRecord.of, changed)), list[Volume]()
    hidden = {*purged, *(each.id for each in changed)}
    for volume in reversed(volumes):
        live, gathered = volume.places.keys() - hidden, sum(len(each.body) for each in newest)
        hidden.update(volume.ids)
        size = volume.size_of(live)
        must_change = not volume.places.keys().isdisjoint(purged) or 2 * size < sum(map(len, volume.bodies))
        if (must_change and size < LEAST_BYTES) or (not kept and size <= min(gathered, MOST_BYTES - gathered)):
            newest = [*volume.take(live), *newest]
        else:
            kept.append(Volume.of(volume.take(live), generation) if must_change else volume)
    return [*reversed(kept), *(Volume.of(some, generation) for some in _in_volumes(newest))]


def _in_volumes(records: Sequence[PackedRecord]) -> Iterator[Sequence[PackedRecord]]:
    first, size = 0, 0
    for stop, each in enumerate(records, 1):
        if (size := size + len(each.body)) > MOST_BYTES or stop == len(records):
            yield records[first:stop]
            first, size = stop, 0
