"""Cuts a blob of records by their times and kinds."""

import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs, dealing
from shoal.records.parse import ROW
from shoal.records.record import ALIAS_PREFIX, MESSAGE_PREFIXES, NOTES_PREFIX, PRESENCE_PREFIX, SIGHTED_PREFIX

MESSAGE_TAG, ALIAS_TAG, NOTES_TAG = MESSAGE_PREFIXES[0][1], ALIAS_PREFIX[1], NOTES_PREFIX[1]
PRESENCE_TAG = PRESENCE_PREFIX[1]


def times_of(blob: bytes) -> NDArray[np.float64]:
    return np.ascontiguousarray(rows_of(blob)["ts"])


def rows_of(blob: bytes) -> NDArray[np.void]:
    return np.frombuffer(blobs.rows(blob), ROW)


def tags_of(blob: bytes, rows: NDArray[np.void]) -> NDArray[np.uint8]:
    tags: NDArray[np.uint8] = np.frombuffer(blob, np.uint8)[rows["start"] + 1]
    return tags


def are_sent(tags: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Which records are a sender's lines, and not the cluster's own notes on them."""
    return np.asarray((tags == MESSAGE_TAG) | (tags == ALIAS_TAG) | (tags == PRESENCE_TAG))


def are_sighted(blob: bytes, rows: NDArray[np.void]) -> NDArray[np.bool_]:
    """Which rows are messages that have all their sightings."""
    return np.asarray(np.frombuffer(blob, np.uint8)[rows["start"]] == SIGHTED_PREFIX[0])


def grouped(blob: bytes, rows: NDArray[np.void], keys: NDArray[np.int64]) -> dict[int, bytes]:
    hands, _ = dealing.deal(blob, rows, [None], keys, keys)
    return {key: some for (key, _), some in hands}


def joined(blob: bytes, rows: NDArray[np.void]) -> bytes:
    """The records of these rows."""
    return grouped(blob, rows, np.zeros(len(rows), np.int64)).get(0, b"")


def only_aliases_of(batch: bytes) -> bytes:
    rows = rows_of(blob := blobs.unlisted(batch))
    aliases = rows[tags_of(blob, rows) == ALIAS_TAG]
    return blobs.listed(joined(blob, aliases) if len(aliases) else b"")


def by_slot(blob: bytes, window_s: int) -> dict[int, bytes]:
    """The records of each slot, going by their own times."""
    runs = np.frombuffer(blobs.slot_runs(blob, window_s), ROW)
    if len(runs) == 1:
        return {int(runs["ts"].item()) // window_s: blob}
    return grouped(blob, runs, runs["ts"].astype(np.int64) // window_s)
