"""A window's sighted messages, united a few at a time while it is open. No I/O.

A message that is sighted again after its instalment was cut goes whole into the next one, which replaces it. So the
instalments, less what was replaced, are exactly the union of all that has been given. See journal/last-window.md.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from shoal.arrays.ordering import Keys, in_order
from shoal.arrays.runs import distinct, matches
from shoal.native import blobs, uniting
from shoal.records.record import SIGHTED_PREFIX
from shoal.records.sightings import DIGEST, united
from shoal.records.table import RecordStore, blob_at
from shoal.windows.rows import rows_of
from shoal.windows.seal.contents import union_of


def keys_in(blob: bytes) -> Keys:
    """The key of each sighted message, and of each note's, in order."""
    return np.frombuffer(uniting.keys(blob), np.uint64)


class Instalment(NamedTuple):
    """Records in byte order. Every message of an earlier instalment whose key is among the `replaced` is void."""

    records: bytes
    replaced: bytes


class _Paid:
    def __init__(self, messages: bytes) -> None:
        self._store = RecordStore(messages, np.append(rows_of(messages)["start"], len(messages)), np.empty(0, DIGEST))
        self._order, self._keys = in_order(keys_in(messages))
        self._stands = np.ones(len(self._keys), np.bool_)

    def take_back(self, keys: Keys) -> bytes:
        rows = np.sort(self._order[matches(self._keys, keys)[0]])
        rows = rows[self._stands[rows]]
        self._stands[rows] = False
        return blob_at([self._store], rows)

    def standing(self) -> bytes:
        return blob_at([self._store], np.flatnonzero(self._stands))


class Instalments:
    """So many `messages` stand. The instalments take `nbytes`, of which `void_bytes` have been replaced."""

    def __init__(self, window_s: int) -> None:
        self.messages = self.nbytes = self.void_bytes = 0
        self._window_s, self._paid = window_s, list[_Paid]()

    @property
    def count(self) -> int:
        return len(self._paid)

    def cut(self, parts: Iterable[bytes]) -> tuple[Instalment, bytes]:
        """The next instalment, and the rest: records of other kinds, and notes whose messages have not come yet."""
        fresh = united(b"".join(parts), self._window_s)
        keys = distinct(keys_in(fresh))
        again = b"".join(each.take_back(keys) for each in self._paid)
        ordered, notes = union_of([fresh, again], self._window_s)
        messages = blobs.starting_with(ordered, SIGHTED_PREFIX)  # these come last
        self._paid.append(_Paid(messages))
        self.messages += blobs.count([messages]) - blobs.count([again])
        self.nbytes, self.void_bytes = self.nbytes + len(messages), self.void_bytes + len(again)
        return Instalment(messages, keys_in(again).tobytes()), ordered[: len(ordered) - len(messages)] + notes

    def taken(self) -> Iterator[bytes]:
        """Gives up the messages that stand."""
        while self._paid:
            yield self._paid.pop().standing()
