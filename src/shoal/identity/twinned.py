"""The rows of a range that count far before it, by their twins. A version lists them, since the twins expire first."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import distinct
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table


def row_keys(table: Table) -> NDArray[np.uint64]:
    keys = stable_hashes(table.names)[table.user]
    for column in table.id, table.room, table.ts.view(np.uint64):
        keys = mixed(keys) + column
    return mixed(keys)


def unpacked(twinned: bytes) -> NDArray[np.uint64]:
    return np.frombuffer(twinned, np.uint64)


def united(parts: Iterable[bytes]) -> bytes:
    return distinct(unpacked(b"".join(set(parts)))).tobytes()
