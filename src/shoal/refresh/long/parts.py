"""Lets a seat count an hour that is too large to hold at once. No I/O.

A message's copies share its id, so the hour is counted in parts by a hash of that. A summary needs all of a person's
messages together, so the counted ones wait, compressed, in as many shares by person.
"""

from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.records.record import stable_hashes
from shoal.records.table import Columns, Table, blob_at
from shoal.refresh.work.prepared import draws_of
from shoal.windows.seal.contents import records_in, stored
from shoal.windows.settings import Window


def part_of(sealed: bytes, window: Window, part: int, parts: int) -> bytes:
    """A stored object with only that part of its messages, and all its other records."""
    columns = Columns.of(blob := records_in(sealed))
    is_kept = columns.store.starts[:-1] < len(blob)
    is_kept[columns.places] = draws_of(columns.id) % parts == part
    return stored(window, blob_at([columns.store], np.flatnonzero(is_kept)), is_kept=False)


class _PackedRows(NamedTuple):
    records: bytes
    names: list[str]
    user: NDArray[np.int32]
    ts: NDArray[np.float64]

    def table(self) -> Table:
        return replace(Table.of_blob(zstandard.decompress(self.records)), names=self.names, user=self.user, ts=self.ts)


class ByPerson:
    """Takes an hour's counted parts, and gives them back as tables that each have some people's whole hour."""

    def __init__(self, parts: int) -> None:
        self._shares, self._whole = [list[_PackedRows]() for _ in range(parts)], list[Table]()
        self._names = dict[str, str]()  # so that each is in memory once

    def add(self, table: Table) -> None:
        if len(self._shares) == 1:
            self._whole.append(table)
            return
        share_of = (draws_of(stable_hashes(table.names)) % len(self._shares))[table.user]
        for number, share in enumerate(self._shares):
            own = table.take(share_of == number)
            names = [self._names.setdefault(name, name) for name in own.names]
            share.append(_PackedRows(zstandard.compress(blob_at(own.stores, own.places), 1), names, own.user, own.ts))

    def __iter__(self) -> Iterator[Table]:
        yield from self._whole
        for share in filter(None, self._shares):
            yield Table.concat([each.table() for each in share])
