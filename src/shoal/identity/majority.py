"""A short cut through rules 1 to 3, for a message with one text on whose time most relays plainly agree.

Nearly all doubtful messages are such: one of their relays has a wrong clock. No text need be decoded for them, and the
answer is that of `Copies` whatever the table says of that clock. See journal/early-pass.md.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import firsts
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Messages, Rows, are_touched
from shoal.identity.votes import VoteKind, VoteOutcome, Votes, are_clear
from shoal.native import counting
from shoal.records.table import Located

# As in native/counting.c. Of the `agreeing` relays, at most so many are `listed` as wrong. The others are `strays`.
MAJORITY = np.dtype([("ts", "f8"), ("row", "i4"), ("agreeing", "i4"), ("strays", "i4"), ("listed", "i4")])
STRAY = np.dtype([("ts", "f8"), ("error", "f8"), ("message", "i4"), ("row", "i4"), ("mark", "u4"), ("other", "u4")])
_MARK_BITS = 2**16 - 1


class Ballots(NamedTuple):
    """The sightings in the `overwhelming` rows are all in time, but for the `strays`. `others` are the other votes."""

    others: Votes
    overwhelming: Rows
    stray_rows: Rows
    strays: Votes
    outcome: VoteOutcome


class Majorities:
    """Of some records, in which each message's are together. It speaks only for those that are `taken`.

    `listed` has the mark of every relay that the table may hold wrong. A message is taken if its median is among those
    who agree even if all the listed ones abstain.
    """

    def __init__(self, records: Located, is_first: NDArray[np.bool_], listed: NDArray[np.uint32]) -> None:
        ends, is_listed = np.flatnonzero(np.append(is_first, True))[1:], np.zeros(_MARK_BITS + 1, np.bool_)
        is_listed[listed & _MARK_BITS] = True
        found, lengths = np.empty(len(ends), MAJORITY), np.diff(ends, prepend=0)
        strays = counting.majorities(records.buffers(), records.places, ends, is_listed, AGREE_S, found)
        self._records, self._found, self._lengths = records, found, lengths
        self._strays, self._is_taken = (
            np.frombuffer(strays, STRAY),
            found["agreeing"] - found["listed"] > found["strays"],
        )
        self.taken = self._rows_of(self._is_taken)

    def _rows_of(self, is_wanted: NDArray[np.bool_]) -> Rows:
        return np.flatnonzero(np.repeat(is_wanted, self._lengths))

    def messages(self, _: KnownClocks) -> Messages:
        """As `Copies` would give them for just the records that are taken."""
        found, taken = self._found, np.flatnonzero(self._is_taken)
        message, ts = self._message, found["ts"][taken]
        row = (found["row"] - np.cumsum(self._lengths * ~self._is_taken))[taken]
        never, always = np.zeros(len(ts), np.bool_), np.ones(len(message), np.bool_)
        is_disputed = found["strays"][taken] > 0
        return Messages(row, ts, ts, never, never, is_disputed, message, always, (message, np.arange(len(message))))

    @cached_property
    def _message(self) -> Rows:
        return np.repeat(np.arange(np.count_nonzero(self._is_taken)), self._lengths[self._is_taken])

    def may_have_copies(self, among: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return are_touched(self._message[among], len(self._message))[self._message]

    def votes(self, most_agreeing: int) -> Ballots:
        """A vote is overwhelming if it is clear, and more than so many agree."""
        agreeing = self._found["agreeing"]
        is_overwhelming = self._is_taken & (agreeing > most_agreeing) & are_clear(agreeing, self._found["strays"])
        is_other = self._is_taken & ~is_overwhelming & (agreeing > 1)
        sightings = self._records.take(self._rows_of(is_other)).sightings()
        message = np.repeat(np.arange(np.count_nonzero(is_other)), self._lengths[is_other])[sightings.owner]
        order = np.argsort(message + 1j * sightings.ts, kind="stable")
        others = Votes(message, sightings.mark[order], sightings.ts[order], message)
        rows = np.flatnonzero(is_overwhelming[self._is_taken][self._message])
        return Ballots(others, rows, *self._outvoted(is_overwhelming))

    def _outvoted(self, is_wanted: NDArray[np.bool_]) -> tuple[Rows, Votes, VoteOutcome]:
        strays, wanted = self._strays, np.flatnonzero(is_wanted[self._strays["message"]])
        strays = strays.take(wanted[np.argsort((strays["message"] + 1j * strays["ts"])[wanted], kind="stable")])
        message, ts, error = strays["message"].astype(np.intp), strays["ts"], strays["error"]
        side = np.cumsum(firsts(message) | (np.diff(np.round(1000 * ts), prepend=0) > 1000 * AGREE_S))
        kind, is_clear = np.where(error < 0, VoteKind.SLOW, VoteKind.FAST), np.ones(len(ts), np.bool_)
        rows = strays["row"] - np.cumsum(self._lengths * ~self._is_taken)[message]
        votes = Votes(message, strays["mark"], ts, message)
        return rows, votes, VoteOutcome(kind, error, strays["other"], side, message, is_clear)
