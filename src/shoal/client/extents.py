"""The stretch of time that some saved lines cover, for each of their relays. No I/O."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.records.parse import parse
from shoal.records.receipt import Receipt
from shoal.records.watermark import LONGEST_RELAY

TICK_S = 0.001  # a lost line may have the same time as the next one that was read
LEAST_LEAD_S, MOST_LEAD_S = 1.0, 60.0


class LogExtent(NamedTuple):
    first: float
    last: float
    lines: int
    pause_s: float  # the longest between two of them

    @classmethod
    def of(cls, times: Array) -> "LogExtent":
        times = np.sort(times)
        return cls(times.item(0), times.item(-1), len(times), float(np.diff(times).max(initial=0)))

    def joined(self, other: "LogExtent") -> "LogExtent":
        pause_s = max(self.pause_s, other.pause_s, other.first - self.last, self.first - other.last)
        return LogExtent(min(self.first, other.first), max(self.last, other.last), self.lines + other.lines, pause_s)

    @property
    def silence_s(self) -> float:
        """So long a silence is usual in this log, and is no sign that lines are missing."""
        return min(max(self.pause_s, LEAST_LEAD_S) + 2 * TICK_S, MOST_LEAD_S)

    @property
    def opened_at(self) -> float:
        """A log begins with a silence, or else no range would be whole unless a line fell on its first instant."""
        return max(self.first - self.silence_s, 0.0)


def saved_times(lines: bytes, receipt: Receipt) -> Iterator[tuple[str, Array]]:
    """Each relay of these JSON Lines, with the times of its records that were saved, in the order of their lines."""
    parsed = parse(lines)
    parsed = parsed.only(~np.isin(parsed.rows["line"], [each.line for each in receipt.rejected]))
    order = np.lexsort((parsed.rows["line"], parsed.rows["relay"]))
    places, firsts = np.unique(parsed.rows["relay"][order], return_index=True)
    for place, times in zip(places.tolist(), np.split(parsed.ts[order], firsts[1:]), strict=False):
        if (relay := parsed.relay_names[place]) and len(relay) <= LONGEST_RELAY:
            yield relay, times
