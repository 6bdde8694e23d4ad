"""Lets a seat count an hour that is too large to hold at once.

A message's copies share its id, so the hour is counted in parts by a hash of that. A summary needs all of a person's
messages together, so the counted ones wait on disk, in as many shares by person.
"""

import pickle
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.records.record import stable_hashes
from shoal.records.table import Table, blob_at
from shoal.refresh.work.prepared import draws_of
from shoal.refresh.work.tables import TooLarge
from shoal.windows.store.appends import MOST_RESERVE_BYTES

Spilled = Callable[[], bytes]
Spill = Callable[[bytes], Spilled]
"""Puts bytes on disk, and gives the way to read them again."""


@contextmanager
def spilling_to(folder: Path | None) -> Iterator[Spill]:
    """The file has no name, so it never outlives its process. It leaves the node twice as much disk as it takes."""

    def spill(data: bytes) -> Spilled:
        place, size = file.seek(0, 2), len(data)
        if shutil.disk_usage(folder or tempfile.gettempdir()).free < 2 * (place + size) + MOST_RESERVE_BYTES:
            raise TooLarge("has too little free disk to count an hour in parts")
        file.write(data)

        def read() -> bytes:
            file.seek(place)
            return file.read(size)

        return read

    with tempfile.TemporaryFile(dir=folder) as file:
        yield spill


class _PackedRows(NamedTuple):
    records: bytes
    names: list[str]
    user: NDArray[np.int32]
    ts: NDArray[np.float64]

    @classmethod
    def of(cls, table: Table) -> "_PackedRows":
        return cls(zstandard.compress(blob_at(table.stores, table.places), 1), table.names, table.user, table.ts)

    def table(self) -> Table:
        return replace(Table.of_blob(zstandard.decompress(self.records)), names=self.names, user=self.user, ts=self.ts)


class ByPerson:
    """Takes an hour's counted parts, and gives them back as tables that each have some people's whole hour."""

    def __init__(self, shares: int, spill: Spill) -> None:
        self._shares, self._spill = [list[Spilled]() for _ in range(shares)], spill

    def append(self, table: Table) -> None:
        share_of = (draws_of(stable_hashes(table.names)) % len(self._shares))[table.user]
        for number, share in enumerate(self._shares):
            share.append(self._spill(pickle.dumps(_PackedRows.of(table.take(np.flatnonzero(share_of == number))))))

    def __iter__(self) -> Iterator[Table]:
        for share in self._shares:
            yield Table.concat([pickle.loads(read()).table() for read in share])
