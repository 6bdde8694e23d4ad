"""How far a feed's relays have been delivered. A claim holds once every chunk up to its own has left the spool."""

import bisect
import math
from operator import attrgetter
from typing import NamedTuple

from shoal.client.watermarks import move_on
from shoal.records.watermark import Watermark

MOST_WAITING = 1000
MOST_RUNS = 32
NEVER = 1e18  # the start of a run in which the source goes on losing lines

Times = dict[str, float]


class _Claim(NamedTuple):
    number: int
    run: int
    times: Times


class FeedProgress:
    """A run is a stretch in which the source lost nothing. It holds `since` some time, or from its first lines.

    Lines come in order of time, so each vouches for its relay up to its own time. A source may `vouch` for more.
    """

    def __init__(self, since: float | None = 0.0) -> None:
        self.window_s: int | None = None  # the cluster's, once it is known
        self._waiting = list[_Claim]()
        self._since: dict[int, float | None] = {0: since}  # by the number of each run's first chunk
        self._reached: dict[int, Times] = {}

    @property
    def since(self) -> float | None:
        """Of the current run. The next process may take that for the run of all that it finds in the spool."""
        return self._since[max(self._since)]

    def begin_run(self, first_number: int, since: float | None) -> None:
        self._since[first_number] = since
        for run in sorted(self._since)[:-MOST_RUNS]:
            del self._since[run]
            self._reached.pop(run, None)

    def vouch(self, last_number: int, times: Times) -> None:
        """The chunks up to this number hold all that the current run has of these relays before these times."""
        self._claim(_Claim(last_number, max(self._since), times))

    def note_delivered(self, number: int, times: Times) -> None:
        runs = [run for run in self._since if run <= number]
        if runs:
            self._claim(_Claim(number, max(runs), times))

    def watermarks(self, first_waiting: float) -> list[Watermark]:
        """Given the least number of a chunk that is still in the spool."""
        while self._waiting and self._waiting[0].number < first_waiting:
            _, run, times = self._waiting.pop(0)
            if run in self._since and times:
                if self._since[run] is None:
                    self._since[run] = max(times.values())
                move_on(self._reached.setdefault(run, {}), times)
        return [
            Watermark(relay, before, since)
            for run, times in self._reached.items()
            for relay, before in times.items()
            if before > (since := self._since[run] or 0)
        ]

    def _claim(self, claim: _Claim) -> None:
        """While a backlog keeps many waiting, each joins the one before it, which then waits longer."""
        place = bisect.bisect(self._waiting, claim.number, key=attrgetter("number"))
        before = self._waiting[place - 1] if place else _Claim(0, -1, {})
        if before.run == claim.run and (before.number == claim.number or len(self._waiting) >= MOST_WAITING):
            move_on(claim.times, before.times)
            self._waiting[place - 1] = claim
        else:
            self._waiting.insert(place, claim)

    def has_slot_ended(self, since: float, now: float) -> bool:
        return since // (self.window_s or math.inf) < now // (self.window_s or math.inf)
