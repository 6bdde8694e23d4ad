"""A node's own counts of what it has done."""

import re
import statistics
import time
from collections import Counter, deque
from collections.abc import Iterable

from prometheus_client import Histogram

from shoal.node.rejecting import Rejecting
from shoal.records.receipt import Receipt

ACKNOWLEDGEMENT_BUCKETS_S = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10)
MOST_REASONS = 40
OTHER_REASONS = "other reasons"
MOST_RELAYS = 20
RELAY_CHARACTERS = 100
RECENT_RECEIPTS, RECENT_S = 15, 10.0
UNTIMELY_FOR_S = 300  # a few polls of any monitor

_PARTICULARS = re.compile(r"(?<=^ts is )\d+|(?<=byte )\d+")
_QUOTED_TS = re.compile(r'(?<=^"ts" ).* (?=is before |has two |does not say |is not a time)')  # it may be a user's text


class Gauges:
    """Counts start at zero when the node does. `lag_s` is how long after its end the newest range became readable."""

    def __init__(self) -> None:
        self.saved = self.late = 0
        self.missing_windows = 0  # as its last status counted them
        self.rejections = Counter[str]()
        self._untimely: dict[str, tuple[int, float]] = {}  # each relay's lines, and when the last came
        self.rejecting = Rejecting()
        self.lag_s: float | None = None
        self._receipts = deque[tuple[float, float]](maxlen=RECENT_RECEIPTS)  # when each was given, and what it took
        self.acknowledgements = Histogram(
            "shoal_acknowledgement_seconds",
            "From a request's arrival until its records were saved",
            buckets=ACKNOWLEDGEMENT_BUCKETS_S,
            registry=None,
        )

    def note_receipt(self, receipt: Receipt, seconds: float) -> None:
        self.saved += receipt.saved
        self.late += receipt.late
        for reason, count in Counter(rejection.reason for rejection in receipt.rejected).items():
            kind = _PARTICULARS.sub("N", _QUOTED_TS.sub("", reason))
            has_room = kind in self.rejections or len(self.rejections) < MOST_REASONS
            self.rejections[kind if has_room else OTHER_REASONS] += count
        self.acknowledgements.observe(seconds)
        self._receipts.append((time.monotonic(), seconds))

    def saving_s(self) -> float:
        since = time.monotonic() - RECENT_S
        return round(statistics.median([seconds for at, seconds in self._receipts if at > since] or [0]), 3)

    def note_untimely(self, relays: Iterable[str | None]) -> None:
        """The relay of each line that was refused for its time. Those that have lost the most are kept."""
        lost, now = self.untimely_relays(), time.monotonic()
        for relay, lines in Counter((relay or "")[:RELAY_CHARACTERS] for relay in relays).most_common(MOST_RELAYS):
            lost[relay] = lost.get(relay, 0) + lines
            self._untimely[relay] = lost[relay], now
        self._untimely = {relay: self._untimely[relay] for relay, _ in Counter(lost).most_common(MOST_RELAYS)}

    def untimely_relays(self) -> dict[str, int]:
        since = time.monotonic() - UNTIMELY_FOR_S
        return {relay: lines for relay, (lines, at) in self._untimely.items() if at > since}
