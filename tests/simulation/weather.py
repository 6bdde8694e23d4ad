"""What becomes of each message at this moment. A delay of None means that it is lost."""

import contextlib
from dataclasses import dataclass


@contextlib.contextmanager
def in_force(faults, fault):
    faults.append(fault)
    try:
        yield
    finally:
        faults.remove(fault)


@dataclass(eq=False)
class Storm:
    """Hits a share of one machine's traffic (or of everyone's), or only some kinds of call."""

    machine: object = None
    calls: tuple[str, ...] | None = None
    share: float = 1.0
    loss: float = 0.0
    duplication: float = 0.0
    longest_s: float = 0.0
    shortest_s: float = 0.0

    def delay_s(self, random):
        return None if random.random() < self.loss else random.uniform(self.shortest_s, self.longest_s)


class Weather:
    """Each list holds the faults that are in force. A cut is a set of (source, target) machines.

    So is a firewall, but it lets the source reply to the target's calls.
    """

    def __init__(self, random):
        self.cuts, self.requests, self.replies, self.ledger, self.watches = [], [], [], [], []
        self.firewalls, self._random = [], random

    def is_cut(self, source, target):
        return any((source, target) in cut for cut in self.cuts)

    def is_barred(self, source, target):
        """Whether a call cannot even arrive."""
        return self.is_cut(source, target) or any((source, target) in wall for wall in self.firewalls)

    def request_delays_s(self, source, target, call):
        """One for each copy that arrives."""
        storm = self._storm(self.requests, (source, target), call)
        copies = 2 if storm and self._random.random() < storm.duplication else 1
        return [delay_s for _ in range(copies) if (delay_s := self._delay_s(storm)) is not None]

    def reply_delay_s(self, source, target, call):
        return self._delay_s(self._storm(self.replies, (source, target), call))

    def ledger_delay_s(self, machine):
        return self._delay_s(self._storm(self.ledger, (machine,)))

    def watch_lag_s(self, machine):
        return self._delay_s(self._storm(self.watches, (machine,)))

    def _storm(self, storms, machines, call=None):
        for storm in storms:
            aimed = storm.machine in (None, *machines) and (storm.calls is None or call in storm.calls)
            if aimed and self._random.random() < storm.share:
                return storm
        return None

    def _delay_s(self, storm):
        return storm.delay_s(self._random) if storm else 0.0005 + 0.01 * self._random.random() ** 3
