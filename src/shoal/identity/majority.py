"""A short cut through rules 1 to 3, for a message with one text on whose time most relays plainly agree.

Nearly all doubtful messages are such: one of their relays has a wrong clock. No text need be decoded for them, and the
answer is that of `Copies` whatever the table says of that clock. See journal/early-pass.md.
"""

from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts, runs
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Messages, Rows, are_touched, sharing
from shoal.identity.votes import VoteKind, VoteOutcome, Votes, are_clear, hashed
from shoal.native import counting
from shoal.records.table import Located

# As in native/counting.c. Of the `agreeing` relays, at most so many are `listed` as wrong. The others are `strays`.
MAJORITY = np.dtype([("ts", "f8"), ("row", "i4"), ("agreeing", "i4"), ("strays", "i4"), ("listed", "i4")])
STRAY = np.dtype([("ts", "f8"), ("error", "f8"), ("message", "i4"), ("row", "i4"), ("mark", "u4"), ("other", "u4")])
_MARK_BITS = 2**16 - 1


class Ballots(NamedTuple):
    """The sightings in the `overwhelming` rows are votes that are in time, but for the strays, which are listed.

    The `off` votes stand for those strays that are no repeats, each so many `times`. `others` are of other messages.
    """

    others: Votes
    overwhelming: Rows
    stray_rows: Rows
    stray_marks: NDArray[np.uint32]
    off: Votes
    outcome: VoteOutcome
    times: Array


class Majorities:
    """Of some records, whose `order` has each message's together. It speaks only for those that are `taken`.

    `listed` has the mark of every relay that the table may hold wrong. A message is taken if its median is among those
    who agree even if all the listed ones abstain.
    """

    def __init__(self, records: Located, order: Rows, is_first: NDArray[np.bool_], listed: NDArray[np.uint32]) -> None:
        records, self._order = records.take(order), order
        ends, is_listed = np.flatnonzero(np.append(is_first, True))[1:], np.zeros(_MARK_BITS + 1, np.bool_)
        is_listed[listed & _MARK_BITS] = True
        found, lengths = np.empty(len(ends), MAJORITY), np.diff(ends, prepend=0)
        strays = counting.majorities(records.buffers(), records.places, ends, is_listed, AGREE_S, found)
        self._records, self._found, self._lengths = records, found, lengths
        self._strays, self._is_taken = (
            np.frombuffer(strays, STRAY),
            found["agreeing"] - found["listed"] > found["strays"],
        )
        self.taken = order[self._rows_of(self._is_taken)]

    def _rows_of(self, is_wanted: NDArray[np.bool_]) -> Rows:
        return np.flatnonzero(np.repeat(is_wanted, self._lengths))

    def messages(self, _: KnownClocks) -> Messages:
        """As `Copies` would give them for just the records that are taken."""
        found, taken = self._found, np.flatnonzero(self._is_taken)
        message, ts = self._message, found["ts"][taken]
        row = (found["row"] - np.cumsum(self._lengths * ~self._is_taken))[taken]
        never, always = np.zeros(len(ts), np.bool_), np.ones(len(message), np.bool_)
        is_disputed = found["strays"][taken] > 0
        copies = message, np.arange(len(message))
        return Messages(row, ts, ts, never, never, is_disputed, message, always, copies, np.zeros(len(ts)))

    @cached_property
    def _message(self) -> Rows:
        return np.repeat(np.arange(np.count_nonzero(self._is_taken)), self._lengths[self._is_taken])

    def may_have_copies(self, among: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return are_touched(self._message[among], len(self._message))[self._message]

    def votes(self, most_agreeing: int, slots_of: Callable[[Array], Array]) -> Ballots:
        """A vote is overwhelming if it is clear, and more than so many agree."""
        agreeing = self._found["agreeing"]
        is_overwhelming = self._is_taken & (agreeing > most_agreeing) & are_clear(agreeing, self._found["strays"])
        is_other = self._is_taken & ~is_overwhelming & (agreeing > 1)
        sightings = self._records.take(self._rows_of(is_other)).sightings()
        message = np.repeat(np.arange(np.count_nonzero(is_other)), self._lengths[is_other])[sightings.owner]
        order = np.argsort(message + 1j * sightings.ts, kind="stable")
        resent, is_first = sharing(message.astype(np.uint64) << np.uint64(32) | sightings.mark)
        order = order[~are_touched(resent[~is_first], len(order))[order]]
        others = Votes(message[order], sightings.mark[order], sightings.ts[order], message[order])
        is_wanted = is_overwhelming[self._strays["message"]]
        strays = self._strays if is_wanted.all() else self._strays.take(np.flatnonzero(is_wanted))
        rows, stray_rows = self._order[self._rows_of(is_overwhelming)], self._order[strays["row"]]
        return Ballots(others, rows, stray_rows, strays["mark"], *_outvoted(strays, slots_of(strays["ts"])))


def _outvoted(strays: NDArray[np.void], slots: Array) -> tuple[Votes, VoteOutcome, Array]:
    """Of those that agree with no other, one stands for all that have its relay, slot and error."""
    message, ts, error, mark = (np.ascontiguousarray(strays[name]) for name in ("message", "ts", "error", "mark"))
    is_first = firsts(message) | firsts(error == 0) | (np.diff(np.round(1000 * ts), prepend=0) > 1000 * AGREE_S)
    is_lone = is_first & np.append(is_first[1:], True)
    lone, others = np.flatnonzero(is_lone & (error != 0)), np.flatnonzero(~is_lone & (error != 0))
    order, kinds = in_order((hashed(mark, slots) + error.view(np.uint64))[lone])
    starts, counts = runs(kinds)
    kept, other = np.append(lone[order[starts]], others), np.minimum.reduceat(strays["other"][lone[order]], starts)
    kind, side = np.where(error[kept] < 0, VoteKind.SLOW, VoteKind.FAST), np.cumsum(is_first[kept])
    outcome = VoteOutcome(kind, error[kept], np.append(other, strays["other"][others]), side, side, side > 0)
    return Votes(side, mark[kept], ts[kept], side), outcome, np.append(counts, np.ones_like(others))
