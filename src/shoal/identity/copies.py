"""Which of a message's copies counts: the smallest, and none at all in a range that starts after that one."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Message
from shoal.records.stubs import Stubs
from shoal.records.table import Stack

_decode = msgspec.msgpack.Decoder(Message).decode


class Earlier(NamedTuple):
    """Copies from `since` up to the range's start take part too, whether they are in these stubs or in the tables."""

    since: int
    stubs: Sequence[Stubs] = ()


@dataclass
class Past:
    """The copies before a range. `name` spoke and `user` is its person, both as a stack numbers them."""

    name: NDArray[np.int32]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]

    @classmethod
    def of(cls, stack: Stack, earlier: Earlier, start: int) -> "Past":
        def is_past(ts: NDArray[np.float64]) -> NDArray[np.bool_]:
            return (ts >= earlier.since) & (ts < start)

        rows = np.flatnonzero(stack.each(lambda part: is_past(part.ts)))
        parts = [(stack.user[rows], stack.at("id", rows), stack.at("ts", rows))]
        for stubs in earlier.stubs:
            wanted = is_past(stubs.ts)
            parts.append((stack.numbered(stubs.names)[stubs.user[wanted]], stubs.id[wanted], stubs.ts[wanted]))
        name, id_, ts = map(np.concatenate, zip(*parts, strict=True))
        return cls(name, name.copy(), id_, ts)

    def extend(self, name: NDArray[np.int32], user: NDArray[np.int32], id_: NDArray[np.uint64]) -> None:
        """Adds copies whose person is known, and whose time therefore matters no more."""
        self.name, self.user = np.concatenate([self.name, name]), np.concatenate([self.user, user])
        self.id, self.ts = np.concatenate([self.id, id_]), np.concatenate([self.ts, np.full(len(id_), -np.inf)])


class Copies(NamedTuple):
    """`spare` are the stack's rows that do not count.

    `counted_earlier` messages lose every row, to the past's rows `prevailing`.
    """

    spare: NDArray[np.intp]
    counted_earlier: int
    prevailing: NDArray[np.intp]


def copies_among(stack: Stack, keep: NDArray[np.bool_], past: Past) -> Copies:
    """Of each (person, id), the copy with the smallest (ts, room, text) counts, then the smallest name that spoke."""
    keys = np.concatenate([stack.each(lambda part: part.id), past.id])
    keys += np.concatenate([stack.user, past.user]).view(np.uint32)
    repeated = _repeated(keys)
    rows, before = repeated[repeated < len(keep)], repeated[repeated >= len(keep)] - len(keep)
    rows = rows[keep[rows]]
    if not len(rows):
        return Copies(rows, 0, rows)
    user = np.concatenate([stack.user[rows], past.user[before]])
    id_, ts = (np.concatenate([stack.at(column, rows), getattr(past, column)[before]]) for column in ("id", "ts"))
    order = np.lexsort((ts, id_, user))
    user, id_, ts = user[order], id_[order], ts[order]
    leads = np.concatenate([[True], (user[1:] != user[:-1]) | (id_[1:] != id_[:-1])])
    copy_set, in_range = np.cumsum(leads) - 1, order < len(rows)

    best, starts_in_range = order[leads], in_range[leads]
    tied = ~leads & in_range & (ts == ts[leads][copy_set])
    _break_ties(stack, rows, best, copy_set[tied], order[tied])
    straddles = ~starts_in_range & (np.bincount(copy_set[in_range], minlength=len(best)) > 0)
    prevailing = before[order[~in_range & straddles[copy_set]] - len(rows)]
    return Copies(np.delete(rows, best[starts_in_range]), int(straddles.sum()), prevailing)


def _break_ties(
    stack: Stack, rows: NDArray[np.intp], best: NDArray[np.intp], sets: NDArray[np.intp], rivals: NDArray[np.intp]
) -> None:
    """Each rival has the time of the best of its set, and replaces it if its wording is smaller. Both index `rows`."""
    read = np.zeros(len(rows), np.bool_)
    read[rivals] = read[best[sets]] = True
    records = np.empty(len(rows), object)
    records[read] = np.fromiter(stack.records(rows[read]), object)
    differs = records[rivals] != records[best[sets]]  # nearly all ties are one record sent twice
    for number, rival in zip(sets[differs].tolist(), rivals[differs].tolist(), strict=True):
        if _wording(records[rival]) < _wording(records[best[number]]):
            best[number] = rival


def _wording(record: bytes) -> tuple[str, str, str]:
    message = _decode(record)
    return message.room, message.text, message.user


def _repeated(keys: NDArray[np.uint64]) -> NDArray[np.intp]:
    """The places of the keys that occur more than once, and of a few others that end in the same bits."""
    ordered = np.sort(keys)
    repeats = ordered[1:][ordered[1:] == ordered[:-1]]
    low_bits = (1 << min(64 * len(repeats), 8 * len(keys)).bit_length()) - 1
    marked = np.zeros(low_bits + 1, np.bool_)
    marked[repeats.view(np.int64) & low_bits] = True
    return np.flatnonzero(marked[np.bitwise_and(keys, np.uint64(low_bits), out=ordered).view(np.int64)])
