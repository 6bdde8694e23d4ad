"""How far a feed's relays have been delivered. A claim holds once every chunk up to its own has left the spool."""

import bisect
import math
import time
from collections.abc import Collection, Iterable
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

import msgspec

from shoal.arrays import Array
from shoal.client.extents import TICK_S, LogExtent
from shoal.records.watermark import MOST_RELAYS, NEVER, Watermark

MOST_WAITING = 1000
MOST_RUNS = 32

Times = dict[str, float]


class FeedRun(msgspec.Struct, eq=False, omit_defaults=True):
    """The chunks from the number `first` on, between which the source lost nothing.

    It holds `since` some time, which is NEVER while the source goes on losing lines. Without one, it holds for each
    relay from its first line, and `starts` has that line's chunk and time. One that `opens_log` has no loss before it.

    The lines before it are not lost for good if it `awaits` the files that hold them. Once those are read, it is one
    with the run before it, as soon as the chunks up to `joins_at` have been delivered.
    """

    first: int
    since: float | None = None
    opens_log: bool = False
    starts: dict[str, tuple[int, float]] = {}
    awaits: list[str] = []
    joins_at: int | None = None
    heard_to: float = NEVER  # its lines vouch for no later time


class FeedState(msgspec.Struct):
    """What outlasts the process. No acknowledgement counts from before it `started`.

    A source that `skipped` its oldest lines lacks all the time before its first run.
    """

    started: float = msgspec.field(default_factory=time.time)
    runs: list[FeedRun] = msgspec.field(default_factory=lambda: [FeedRun(0, opens_log=True)])
    source: str = ""
    skipped: bool = False


class _Claim(NamedTuple):
    number: int
    run: FeedRun
    times: Times


class FeedProgress:
    """Lines come in order of time, so each vouches for its relay up to its own time. A source may `vouch` for more.

    The `state` was stored with the chunks up to `last_number`. Any later numbers in it will be used again.
    """

    def __init__(self, state: FeedState, last_number: int) -> None:
        self.state, self.has_changed = state, True
        self.window_s: int | None = None  # the cluster's, once it is known
        self.of_no_run: Collection[int] = ()  # chunks that were kept without the state
        self._waiting = list[_Claim]()
        self._reached: dict[FeedRun, Times] = {}
        for run in state.runs:
            run.first, run.joins_at = min(run.first, last_number + 1), run.joins_at and min(run.joins_at, last_number)
            run.starts = {relay: (min(number, last_number + 1), ts) for relay, (number, ts) in run.starts.items()}

    @property
    def since(self) -> float | None:
        """Of the current run."""
        return self.state.runs[-1].since

    def run_of(self, number: int) -> FeedRun | None:
        runs = () if number in self.of_no_run else reversed(self.state.runs)
        return next((run for run in runs if run.first <= number), None)

    def begin_run(self, run: FeedRun) -> None:
        self.state.runs.append(run)
        self._keep_newest_runs()

    def note_heard(self, before: float) -> None:
        self.state.runs[-1].heard_to, self.has_changed = before, True

    @property
    def awaited(self) -> set[str]:
        return {file for run in self.state.runs for file in run.awaits}

    def note_read(self, files: Collection[str], last_number: int) -> None:
        """The chunks up to this number hold all the lines of these awaited files."""
        for run in (run for run in self.state.runs if any(file in files for file in run.awaits)):
            run.awaits, self.has_changed = [file for file in run.awaits if file not in files], True
            run.joins_at = None if run.awaits else last_number

    def note_restore(self, restored_at: float, last_gone: int) -> None:
        """The chunks up to this number may have been lost, so each run holds only from its first line after them."""
        state, self.has_changed = self.state, True
        is_unused = state.runs[0].first == 0 and not any(run.starts for run in state.runs)
        state.started = max(time.time(), restored_at)
        if is_unused:
            return
        kept = [run for run, after in pairwise(state.runs) if after.first > last_gone + 1] + state.runs[-1:]
        state.runs = [
            FeedRun(max(run.first, last_gone + 1), NEVER if run.since == NEVER else None, heard_to=run.heard_to)
            for run in kept
        ]
        state.skipped, self._reached = True, {}

    def vouch(self, last_number: int, times: Times) -> None:
        """The chunks up to this number hold all that the current run has of these relays before these times."""
        self._claim(_Claim(last_number, self.state.runs[-1], times))

    def note_delivered(self, numbers: range, times: Iterable[tuple[str, Array]]) -> None:
        """Of chunks of one run, with the times of each relay's lines in them."""
        if (run := self.run_of(numbers[0])) is None or run is not self.run_of(numbers[-1]):
            return
        latest = Times()
        for relay, ts in times:
            if relay in run.starts or len(run.starts) < MOST_RELAYS:
                extent = LogExtent.of(ts)
                latest[relay] = min(extent.last, run.heard_to)
                if relay not in run.starts or numbers[0] < run.starts[relay][0]:
                    first = ts.item(0)
                    since = extent._replace(first=first).opened_at if run.opens_log else first + TICK_S
                    run.starts[relay], self.has_changed = (numbers[0], since), True
        self._claim(_Claim(numbers[-1], run, latest))

    def note_refused(self, numbers: range) -> None:
        """These chunks were not even read by the cluster, so their run ends before them, and another follows them."""
        if run := self.run_of(numbers[0]):
            after = FeedRun(numbers.stop, NEVER if run.since == NEVER else None, heard_to=run.heard_to)
            self.state.runs.insert(self.state.runs.index(run) + 1, after)
            self._waiting = [each for each in self._waiting if each.run is not run or each.number < numbers[0]]
            self._keep_newest_runs()

    def _keep_newest_runs(self) -> None:
        self.state.runs, self.has_changed = self.state.runs[-MOST_RUNS:], True
        self._reached = {run: times for run, times in self._reached.items() if run in self.state.runs}

    def watermarks(self, first_waiting: float) -> list[Watermark]:
        """Given the least number of a chunk that is still in the spool.

        An empty one says that the source had begun by then, so that no other source vouches in its place.
        """
        while self._waiting and self._waiting[0].number < first_waiting:
            _, run, times = self._waiting.pop(0)
            if run in self.state.runs:
                _move_on(self._reached.setdefault(run, {}), times)
        for earlier, run in reversed(list(pairwise(self.state.runs))):
            if run.joins_at is not None and run.joins_at < first_waiting:
                self._join(earlier, run)
        stretches = dict[tuple[str, float, float], None]()
        for run in self.state.runs:
            reached = self._reached.get(run, {})
            for relay in run.starts | reached:
                first = run.starts.get(relay, (0, NEVER))[1]
                since = first if run.since is None else run.since
                if self.state.skipped:
                    stretches[relay, 0.0, 0.0] = None
                if (before := reached.get(relay, 0.0)) > since:
                    stretches[relay, before, since] = None
                elif first < NEVER:
                    stretches[relay, first, first] = None
        return [Watermark(*each, self.state.source) for each in stretches]

    def _join(self, earlier: FeedRun, run: FeedRun) -> None:
        earlier.starts, self.has_changed = run.starts | earlier.starts, True
        _move_on(self._reached.setdefault(earlier, {}), self._reached.pop(run, {}))
        self._waiting = [each._replace(run=earlier) if each.run is run else each for each in self._waiting]
        self.state.runs.remove(run)

    def _claim(self, claim: _Claim) -> None:
        """While a backlog keeps many waiting, each joins the one before it, which then waits longer."""
        place = bisect.bisect(self._waiting, claim.number, key=attrgetter("number"))
        before = self._waiting[place - 1] if place else None
        if before and before.run is claim.run and (before.number == claim.number or len(self._waiting) >= MOST_WAITING):
            _move_on(claim.times, before.times)
            self._waiting[place - 1] = claim
        else:
            self._waiting.insert(place, claim)

    def has_slot_ended(self, since: float, now: float) -> bool:
        return since // (self.window_s or math.inf) < now // (self.window_s or math.inf)


def _move_on(times: Times, more: Times) -> None:
    times.update({relay: max(ts, times.get(relay, ts)) for relay, ts in more.items()})
