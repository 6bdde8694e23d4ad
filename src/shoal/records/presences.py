"""Joins and parts as columns, which is how the analysis reads them."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.fact_columns import FactColumns
from shoal.records.facts import Family
from shoal.records.parse import ROW
from shoal.records.record import Presence, decode_presence, stable_hash

_JOIN = np.uint64(stable_hash("join"))


class Presences(NamedTuple):
    """A row for each record, copies included, in any order. `name` and `room` are stable hashes."""

    name: NDArray[np.uint64]
    ts: NDArray[np.float64]
    room: NDArray[np.uint64]
    is_join: NDArray[np.bool_]
    spans: NDArray[np.int64]
    """Where each record starts and ends in the `blob`."""
    facts: FactColumns
    """Only their tags, when their accounts were made, and their bridges."""
    blob: bytes

    @classmethod
    def of(cls, parts: Iterable[bytes] = ()) -> "Presences":
        """Of blobs that have no other records."""
        blob = b"".join(part[:] for part in parts)  # a part of a mapped file can only be sliced
        rows, facts = np.frombuffer(blobs.rows(blob), ROW), FactColumns.of(blob)
        room, kind = (facts.value[facts.family == family] for family in (Family.ROOM, Family.KIND))
        spans = np.column_stack([rows["start"], rows["start"] + rows["size"]])
        given = facts.take(np.isin(facts.family, [Family.TAG, Family.CREATED, Family.VIA]))
        return cls(rows["name_hash"], rows["ts"], room, kind == _JOIN, spans, given, blob)

    def take(self, keep: NDArray[np.bool_]) -> "Presences":
        facts = self.facts.take(keep[self.facts.row])
        facts = facts._replace(row=(np.cumsum(keep, dtype=np.int32) - 1)[facts.row])
        columns = self.name[keep], self.ts[keep], self.room[keep], self.is_join[keep], self.spans[keep]
        return Presences(*columns, facts, self.blob)

    def records(self, rows: NDArray[np.intp] | slice = slice(None)) -> Iterator[bytes]:
        return (self.blob[start:end] for start, end in self.spans[rows].tolist())

    def decoded(self, rows: NDArray[np.intp]) -> Iterator[Presence]:
        return map(decode_presence, self.records(rows))
