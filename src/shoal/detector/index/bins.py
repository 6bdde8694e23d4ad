"""The tensor's time axis: equal bins, of which only those that hold messages are kept."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, runs
from shoal.records.question import Question

BIN_BITS = 6
MAX_BINS = 1 << BIN_BITS
FINEST_S = 30.0
"""People react to each other within about this long, so finer bins would only split one moment in two."""
BINS_IN_SHORT_RANGE = 30

Ticks = tuple[Array, Array, Array]
"""The finest bins in use and their messages, as rows for `merge_rows`."""


@dataclass(frozen=True)
class Bins:
    """Bin i starts `numbers[i] * length_s` after `start`, and holds `messages[i]` of the team's messages."""

    start: int
    length_s: float
    numbers: Array
    messages: Array

    @staticmethod
    def ticks(ts: Array, question: Question) -> Ticks:
        numbers, messages = counts_of(_ticks(ts, question.start, _finest_s(question)))
        return numbers, messages, numbers[:, None][:, :0]

    @staticmethod
    def widened(ticks: Ticks, question: Question) -> tuple[int, float, Array, Array]:
        """The fields of the finest bins of which at most MAX_BINS are in use, so that a stray message blurs nothing."""
        numbers, messages, _ = ticks
        doublings = 0
        while len(starts := runs(numbers >> doublings)[0]) > MAX_BINS:
            doublings += 1
        length_s = _finest_s(question) * 2**doublings
        return question.start, length_s, numbers[starts] >> doublings, np.add.reduceat(messages, starts)

    def of(self, ts: Array) -> Array:
        ticks = _ticks(ts, self.start, self.length_s)
        if len(self) and self.numbers[-1] - self.numbers[0] == len(self) - 1:
            return np.asarray(ticks - self.numbers[0]).astype(np.uint8)
        return np.searchsorted(self.numbers, ticks).astype(np.uint8)

    @property
    def shares(self) -> Array:
        return np.asarray(self.messages / self.messages.sum())

    def __len__(self) -> int:
        return len(self.numbers)


def _ticks(ts: Array, start: int, length_s: float) -> Array:
    return np.asarray(((ts - start) / length_s).astype(np.int64))


def _finest_s(question: Question) -> float:
    return min(FINEST_S, max(question.end - question.start, 1) / BINS_IN_SHORT_RANGE)
