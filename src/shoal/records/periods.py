"""Which periods hold messages. Most lines are read only for their time."""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from operator import attrgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.records.parse import parse
from shoal.records.times import LATEST_S, epoch_seconds
from shoal.records.workers import Workers


class _Timed(msgspec.Struct, gc=False):
    ts: float


_decode_times = msgspec.json.Decoder(_Timed).decode_lines


def message_periods(workers: Workers, bodies: Iterable[bytes], period_s: int) -> Counter[int]:
    """Exactly the periods that hold a message, by their starts. A count may include the period's other lines."""
    counts = Counter[int]()

    def unskimmed() -> Iterator[bytes]:
        for body in bodies:
            if skimmed := _skimmed(period_s, body):
                counts.update(skimmed)
            else:
                yield body

    for parsed in workers.map(partial(_parsed, period_s), unskimmed(), len):
        counts.update(parsed)
    return counts


def by_period(ts: NDArray[np.float64], period_s: int) -> dict[int, int]:
    starts, counts = np.unique((ts // period_s).astype(np.int64) * period_s, return_counts=True)
    return dict(zip(starts.tolist(), counts.tolist(), strict=True))


def _parsed(period_s: int, body: bytes) -> dict[int, int]:
    parsed = parse(body)
    return by_period(parsed.ts[parsed.is_message], period_s)


def _skimmed(period_s: int, body: bytes) -> dict[int, int] | None:
    """None unless every line has a numeric time, and the first line of each period proves to be a message."""
    try:
        ts = np.fromiter(map(attrgetter("ts"), _decode_times(body)), np.float64)
        if ((ts < 0) | (ts > LATEST_S)).any():
            ts = np.fromiter(map(epoch_seconds, ts.tolist()), np.float64)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None
    text = np.frombuffer(body, np.uint8)
    bounds = np.concatenate([[0], np.flatnonzero(text[:-1] == ord("\n")) + 1, [len(body)]])
    # The decoder takes a value over several lines, but none can enclose a record if every line starts with a brace.
    if len(ts) != len(bounds) - 1 or (text[bounds[:-1]] != ord("{")).any():
        return None
    counts, firsts = by_period(ts, period_s), np.unique(ts // period_s, return_index=True)[1]
    proof = b"".join(body[bounds[line] : bounds[line + 1]] for line in sorted(firsts))
    return counts if _parsed(period_s, proof).keys() == counts.keys() else None
