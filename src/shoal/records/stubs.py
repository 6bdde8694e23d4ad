"""Messages that will not be counted, only recognised in their copies. No text is decoded until one may be a copy."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Stamp, decode_stub, stable_hashes
from shoal.records.table import Store, Table, records_at


class Stubs(NamedTuple):
    """A `Table` less what is made from rooms and texts, with the stamps of the same window."""

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]
    places: NDArray[np.int64]
    stores: list[Store]
    stamps: Sequence[Stamp]

    @classmethod
    def of(cls, records: Sequence[bytes], stamps: Sequence[Stamp] = ()) -> "Stubs":
        """One row for each encoded Message, in order."""
        stubs = list(map(decode_stub, records))
        numbers: dict[str, int] = defaultdict(count().__next__)
        user = np.fromiter([numbers[stub.user] for stub in stubs], np.int32, len(stubs))
        ts = np.fromiter([stub.ts for stub in stubs], np.float64, len(stubs))
        id_, places = stable_hashes([stub.id for stub in stubs]), np.arange(len(stubs), dtype=np.int64)
        return cls(list(numbers), user, id_, ts, places, [Store.of(records)], stamps)

    @classmethod
    def of_table(cls, table: Table, stamps: Sequence[Stamp] = ()) -> "Stubs":
        return cls(table.names, table.user, table.id, table.ts, table.places, table.stores, stamps)

    def records(self, rows: NDArray[np.intp]) -> list[bytes]:
        return records_at(self.stores, self.places[rows])
