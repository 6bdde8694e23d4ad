"""The tensor's time axis: equal bins, of which only those that hold messages are kept."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.records.question import Question

BIN_BITS = 6
MAX_BINS = 1 << BIN_BITS
FINEST_S = 30.0
"""People react to each other within about this long, so finer bins would only split one moment in two."""
BINS_IN_SHORT_RANGE = 30
MANY_REPEATS = 12

Ticks = tuple[Array, Array, Array]
"""The finest bins in use and their messages, as rows for `merge_rows`."""


@dataclass(frozen=True)
class Bins:
    """Bin i starts `numbers[i] * length_s` after `start`, and holds `messages[i]` of the team's messages."""

    start: int
    length_s: float
    numbers: Array
    messages: Array

    @classmethod
    def holding(cls, ticks: Ticks, question: Question) -> "Bins":
        """The finest bins of which at most MAX_BINS are in use, so that a stray message blurs nothing."""
        numbers, messages, _ = ticks
        doublings = 0
        while len(starts := runs(numbers >> doublings)[0]) > MAX_BINS:
            doublings += 1
        length_s = _finest_s(question) * 2**doublings
        return cls(question.start, length_s, numbers[starts] >> doublings, np.add.reduceat(messages, starts))

    @classmethod
    def of_seat(cls, ts: Array, keep: Array, question: Question) -> tuple[Ticks, "Bins", Array]:
        """The ticks of the times to `keep`, the bins that those alone would have, and each of their bins.

        Each of these bins lies within one of the team's.
        """
        tick = ((ts - question.start) / _finest_s(question)).astype(np.int64)
        first, last = (int(tick.min()), int(tick.max())) if len(tick) else (0, 0)
        if last - first <= len(tick):
            numbers = np.arange(first, last + 1)
            tick -= first
        else:
            numbers, tick = np.unique(tick, return_inverse=True)
        messages = np.bincount(tick, minlength=len(numbers)) - np.bincount(tick[~keep], minlength=len(numbers))
        used = numbers[messages > 0]
        ticks = used, messages[messages > 0], used[:, None][:, :0]
        bins = cls.holding(ticks, question)
        return ticks, bins, bins.around(numbers, _finest_s(question)).take(tick)

    def around(self, numbers: Array, length_s: float) -> Array:
        """The places of the bins that hold these, which are as long or have been doubled fewer times."""
        return np.searchsorted(self.numbers, numbers // round(self.length_s / length_s)).astype(np.uint8)

    @property
    def times(self) -> Array:
        """When each bin starts."""
        return np.asarray(self.start + self.numbers * self.length_s)

    @property
    def many_repeats(self) -> float:
        """Whoever says one unusual word more often than this does not say it in passing. Wider bins ask for more."""
        return MANY_REPEATS * max(self.length_s / FINEST_S, 1)

    @property
    def labels(self) -> Array:
        """A different number below MAX_BINS for each bin. Where it can, a bin keeps its own as the range slides."""
        if len(self) and self.numbers[-1] - self.numbers[0] >= MAX_BINS:
            return np.arange(len(self), dtype=np.uint8)
        return np.asarray((int(self.start // self.length_s) + self.numbers) % MAX_BINS, np.uint8)

    @property
    def shares(self) -> Array:
        return np.asarray(self.messages / self.messages.sum())

    def __len__(self) -> int:
        return len(self.numbers)


def _finest_s(question: Question) -> float:
    return min(FINEST_S, max(question.end - question.start, 1) / BINS_IN_SHORT_RANGE)
