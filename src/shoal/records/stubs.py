"""Messages that will not be counted, only recognised in their copies. No text is decoded until one may be a copy."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Stamp
from shoal.records.sightings import RowSummary, Sightings, relay_counts
from shoal.records.table import Columns, RecordStore, Table, blob_at, digests_at, records_at


class Stubs(NamedTuple):
    """A `Table` less what is made from rooms and texts, with the stamps of the same window."""

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]
    places: NDArray[np.int64]
    stores: list[RecordStore]
    stamps: Sequence[Stamp]

    @classmethod
    def of(cls, records: Sequence[bytes], stamps: Sequence[Stamp] = ()) -> "Stubs":
        """One row for each encoded Message, in order."""
        return cls.of_blob(b"".join(records), stamps)

    @classmethod
    def of_blob(cls, blob: bytes, stamps: Sequence[Stamp] = ()) -> "Stubs":
        names, user, id_, ts, _, places, store = Columns.of(blob)
        return cls(names, user, id_, ts, places, [store], stamps)

    @classmethod
    def of_table(cls, table: Table, stamps: Sequence[Stamp] = ()) -> "Stubs":
        return cls(table.names, table.user, table.id, table.ts, table.places, table.stores, stamps)

    def records(self, rows: NDArray[np.intp]) -> list[bytes]:
        return records_at(self.stores, self.places[rows])

    def summary(self, rows: NDArray[np.intp] | None = None) -> RowSummary:
        return RowSummary.of(digests_at(self.stores, self.places if rows is None else self.places[rows]))

    def sightings(self, rows: NDArray[np.intp]) -> Sightings:
        return Sightings.of_blob(blob_at(self.stores, self.places[rows]))

    def relay_counts(self, rows: NDArray[np.intp]) -> tuple[NDArray[np.uint32], NDArray[np.int64]]:
        return relay_counts([blob_at(self.stores, self.places[rows])])
