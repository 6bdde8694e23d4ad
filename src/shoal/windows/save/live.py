"""Whether many relays are feeding this node live.

Such relays send on their own clocks, so a longer gap between batches costs them no throughput, and saves the node much
of its CPU. A loader waits for each answer, and would be slowed: its records are old, or of few relays, or mixed.
"""

from collections.abc import Callable

from shoal.records.parse import Parsed

MANY_RELAYS = 10  # at two or three requests a second each, they fill every gap of a small cluster
LIVE_S = 5.0  # the age of a live record, and the time between a live relay's requests


class LiveRelays:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._heard_at: dict[str | None, float] = {}  # the most recent, oldest first

    def note(self, request: Parsed) -> None:
        relay, now = request.relay_names[-1], self._now()
        if len(request.relay_names) == 2 and len(request.rows) and abs(now - request.ts.item(-1)) < LIVE_S:
            self._heard_at.pop(relay, None)
            self._heard_at[relay] = now
            if len(self._heard_at) > MANY_RELAYS:
                del self._heard_at[next(iter(self._heard_at))]

    @property
    def are_many(self) -> bool:
        return len(self._heard_at) == MANY_RELAYS and self._now() - next(iter(self._heard_at.values())) < LIVE_S
