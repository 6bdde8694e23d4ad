"""A node's own counts of what it has done."""

from collections import deque

from prometheus_client import CollectorRegistry, Histogram

from shoal.windows.intake import Receipt

ACKNOWLEDGEMENT_BUCKETS_S = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10)


class Gauges:
    """Counts start at zero when the node does."""

    def __init__(self) -> None:
        self.saved = self.late = self.rejected = self.bytes_in_flight = 0
        self.recent_rejections = deque[str](maxlen=20)
        self.registry = CollectorRegistry()
        self._acknowledgements = Histogram(
            "shoal_acknowledgement_seconds",
            "From a request's arrival until its records were saved",
            buckets=ACKNOWLEDGEMENT_BUCKETS_S,
            registry=self.registry,
        )

    def note_receipt(self, receipt: Receipt, seconds: float) -> None:
        self.saved += receipt.saved
        self.late += receipt.late
        self.rejected += len(receipt.rejected)
        self.recent_rejections.extend(rejection.reason for rejection in receipt.rejected[-20:])
        self._acknowledgements.observe(seconds)
