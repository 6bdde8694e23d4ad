"""What is needed of messages that will not be counted, only recognised in their later copies."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import decode_stub, stable_hashes
from shoal.records.table import Table


class Stubs(NamedTuple):
    """The first four columns of a `Table`."""

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]

    @classmethod
    def of(cls, records: Sequence[bytes]) -> "Stubs":
        """One row for each encoded Message, in order."""
        stubs = list(map(decode_stub, records))
        numbers: dict[str, int] = defaultdict(count().__next__)
        user = np.fromiter([numbers[stub.user] for stub in stubs], np.int32, len(stubs))
        ts = np.fromiter([stub.ts for stub in stubs], np.float64, len(stubs))
        return cls(list(numbers), user, stable_hashes([stub.id for stub in stubs]), ts)

    @classmethod
    def of_table(cls, table: Table) -> "Stubs":
        return cls(table.names, table.user, table.id, table.ts)
