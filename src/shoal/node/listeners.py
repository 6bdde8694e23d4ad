"""What listeners have said about their hearing. Each tells any one node, which keeps it in memory for a while."""

import time
from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec

REPORT_LASTS_S = 60.0
MOST_LISTENERS = 1000
LONGEST_RELAY, LONGEST_TROUBLE = 256, 500


class ListenerReport(msgspec.Struct):
    """`trouble` says why the relay's listener cannot hear, and null that it can. A report lapses after a minute."""

    relay: Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_RELAY)]
    trouble: Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_TROUBLE)] | None = None


class Hearing(msgspec.Struct):
    """A listener's last report to one node, `age_s` seconds ago."""

    trouble: str | None
    age_s: float


class Listeners:
    def __init__(self) -> None:
        self._reports: dict[str, tuple[str | None, float]] = {}

    def note(self, report: ListenerReport) -> None:
        self._reports.pop(report.relay, None)
        self._reports[report.relay] = report.trouble, time.monotonic()
        if len(self._reports) > MOST_LISTENERS:
            del self._reports[next(iter(self._reports))]

    def recent(self) -> dict[str, Hearing]:
        now = time.monotonic()
        ages = ((relay, Hearing(trouble, round(now - at, 3))) for relay, (trouble, at) in self._reports.items())
        return {relay: each for relay, each in ages if each.age_s < REPORT_LASTS_S}


def deaf(of_each_node: Iterable[Mapping[str, Hearing]]) -> dict[str, str]:
    """Each relay's trouble, by its newest report to any node."""
    reports = sorted((each for node in of_each_node for each in node.items()), key=lambda each: -each[1].age_s)
    return {relay: each.trouble for relay, each in sorted(dict(reports).items()) if each.trouble}
