"""Who reported a saved message: each relay's mark, with the time that the relay gave it.

All copies of a message in one slot are one record, which has the set of their sightings and the earliest of their
times. A set ignores order and repeats, so it does not matter who unites the copies, or how often.
An old record, from before format level 5, reads as one sighting, although other relays may have reported it too.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.native import sightings
from shoal.native.sightings import only as only
from shoal.native.uniting import united as united
from shoal.records.marks import mark_for
from shoal.records.record import SIGHTED_PREFIX, Message, encode

# As in native/columns.c.
DIGEST = np.dtype([("last", "f8"), ("count", "i4"), ("is_old", "?"), ("is_unnamed", "?")], align=True)
_ONE_SLOT_S = 1 << 60


class RowSummary(NamedTuple):
    """For each row: its latest time, how many sightings it has, and whether any of those names no relay."""

    last: NDArray[np.float64]
    count: NDArray[np.int32]  # type: ignore[assignment]
    is_old: NDArray[np.bool_]
    is_unnamed: NDArray[np.bool_]

    @classmethod
    def of(cls, digests: NDArray[np.void]) -> "RowSummary":
        return cls(*(digests[name] for name in cls._fields))

    @classmethod
    def joined(cls, parts: Iterable["RowSummary"]) -> "RowSummary":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))


class Sightings(NamedTuple):
    """Message i has those from `starts[i]` to before `starts[i + 1]`, distinct and in order of mark and then time."""

    starts: NDArray[np.int64]
    mark: NDArray[np.uint32]
    ts: NDArray[np.float64]

    @classmethod
    def of(cls, records: Sequence[bytes]) -> "Sightings":
        return cls.of_blob(b"".join(records))

    @classmethod
    def of_blob(cls, blob: bytes) -> "Sightings":
        """Records that are not messages are passed over."""
        starts, mark, ts = sightings.expanded(blob)
        return cls(np.frombuffer(starts, np.int64), np.frombuffer(mark, np.uint32), np.frombuffer(ts, np.float64))

    @property
    def owner(self) -> NDArray[np.intp]:
        """The number of each sighting's message."""
        return np.repeat(np.arange(len(self.starts) - 1), np.diff(self.starts))


def is_old(record: bytes) -> bool:
    """Whether a message has no set of sightings."""
    return record[0] != SIGHTED_PREFIX[0]


def relay_counts(parts: Iterable[bytes]) -> tuple[NDArray[np.uint32], NDArray[np.int64]]:
    """The marks in these blobs, ascending, and how many sightings have each."""
    marks, counts = np.frombuffer(b"".join(map(sightings.tallied, parts)), np.int64).reshape(-1, 2).T
    return summed_by_mark(marks, counts)


def summed_by_mark(
    marks: NDArray[np.integer], counts: NDArray[np.int64]
) -> tuple[NDArray[np.uint32], NDArray[np.int64]]:
    distinct, places = np.unique(marks, return_inverse=True)
    return distinct.astype(np.uint32), np.bincount(places, counts, len(distinct)).astype(np.int64)


def names_by_mark(relays: Iterable[str]) -> dict[int, list[str]]:
    """Relays that share a mark cannot be told apart. Two of 400 do so in one network of 54,000."""
    names = defaultdict[int, list[str]](list)
    for relay in sorted(set(relays)):
        names[mark_for(relay)].append(relay)
    return dict(names)


def sighted(message: Message, by: Iterable[tuple[str | int | None, float]]) -> bytes:
    """The record of a message that these relays, given by name or mark, reported at these times of one slot."""

    def alone(relay: str | int | None, ts: float) -> bytes:
        fields = message.user, message.id, float(ts), message.room, message.text, message.shown
        mark = relay if isinstance(relay, int) else mark_for(relay)
        return encode((0, *fields, 0, mark.to_bytes(4, "little")))

    return united(b"".join(alone(*each) for each in by), _ONE_SLOT_S)
