"""What a feed sent and how the cluster kept up. Reports from many processes merge into one."""

from collections import Counter
from collections.abc import Sequence
from math import ceil

import msgspec

KEPT_SECONDS = 3 * 3600


class Second(msgspec.Struct):
    """The answers that came in one second of the wall clock, and the longest queue in it."""

    sent: int = 0
    late: int = 0
    worst_ack_s: float = 0.0
    backlog: int = 0  # sightings that are due and not yet acknowledged
    behind_s: float = 0.0  # how long the oldest of them has been due


class FeedReport(msgspec.Struct, kw_only=True):
    """Once `complete`, every sighting of what was said from `start` to `end` has been answered.

    `sent` counts answered lines, `late` and `rejected` among them. `ack_ms` counts batches by the time from their
    queueing to their acknowledgement, retries included, rounded up to two digits.
    """

    format: int = 1
    relays: int
    start: int
    end: int
    complete: bool = False
    sent: int = 0
    late: int = 0
    rejected: int = 0
    backlog: int = 0
    cpu_s: float = 0.0
    ack_ms: dict[int, int] = {}
    seconds: dict[int, Second] = {}

    def note_answer(self, now: float, waited_s: float, lines: int, late: int, rejected: int) -> None:
        self.sent += lines
        self.late += late
        self.rejected += rejected
        unit = 10 ** max(0, len(str(ceil(waited_s * 1000))) - 2)
        bucket = ceil(waited_s * 1000 / unit) * unit
        self.ack_ms[bucket] = self.ack_ms.get(bucket, 0) + 1
        second = self._second(now)
        second.sent += lines
        second.late += late
        second.worst_ack_s = max(second.worst_ack_s, round(waited_s, 3))

    def note_backlog(self, now: float, behind_s: float) -> None:
        second = self._second(now)
        second.backlog = max(second.backlog, self.backlog)
        second.behind_s = max(second.behind_s, round(behind_s, 3))

    def _second(self, now: float) -> Second:
        if len(self.seconds) > KEPT_SECONDS:
            del self.seconds[next(iter(self.seconds))]
        return self.seconds.setdefault(int(now), Second())

    def ack_s(self, share: float) -> float:
        """The time within which this share of batches was acknowledged."""
        remaining = share * sum(self.ack_ms.values())
        for bucket, count in sorted(self.ack_ms.items()):
            remaining -= count
            if remaining <= 0:
                return bucket / 1000
        return 0.0


def merge(reports: Sequence[FeedReport]) -> FeedReport:
    """Counts add up, times take the worst, and the range is the part that every report covers."""
    seconds: dict[int, list[Second]] = {}
    ack_ms: Counter[int] = Counter()
    for report in reports:
        ack_ms.update(report.ack_ms)
        for at, second in report.seconds.items():
            seconds.setdefault(at, []).append(second)
    return FeedReport(
        relays=sum(report.relays for report in reports),
        start=max(report.start for report in reports),
        end=min(report.end for report in reports),
        complete=all(report.complete for report in reports),
        sent=sum(report.sent for report in reports),
        late=sum(report.late for report in reports),
        rejected=sum(report.rejected for report in reports),
        backlog=sum(report.backlog for report in reports),
        cpu_s=sum(report.cpu_s for report in reports),
        ack_ms=dict(sorted(ack_ms.items())),
        seconds={at: _merge_second(parts) for at, parts in sorted(seconds.items())},
    )


def _merge_second(parts: list[Second]) -> Second:
    return Second(
        sent=sum(part.sent for part in parts),
        late=sum(part.late for part in parts),
        worst_ack_s=max(part.worst_ack_s for part in parts),
        backlog=sum(part.backlog for part in parts),
        behind_s=max(part.behind_s for part in parts),
    )
