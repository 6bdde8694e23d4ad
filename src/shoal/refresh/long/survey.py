"""What a seat's seals say of a long range: which hours have records, whether each has changed, and the coverage.

No I/O.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.identity.clocks import FOREVER
from shoal.records.record import stable_hash
from shoal.refresh.result import AliasGap, CoveredWindow
from shoal.refresh.short_coverage import WindowSums
from shoal.refresh.work.lane_slots import is_needed_later
from shoal.refresh.work.scope import Scope, listed_in_full
from shoal.windows.calendar import Page
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.sources import Source, sources_in, sources_of
from shoal.windows.settings import Window


class _HourInput(NamedTuple):
    """Something that bears on every hour which reads any slot from `first` to `last`."""

    first: int
    last: int
    records: int
    mark: int


class HourLoad(NamedTuple):
    """An hour's `own` stored records, all that it has to `read`, and a sum that changes with any of those.

    The `mistimed` ones may lie in it once a clock's error is taken off.
    """

    own: int
    mistimed: int
    read: int
    marks: int


class SealSurvey:
    """`seals` are those of every window that the range may read. The `lost` windows cannot be read."""

    def __init__(self, seals: Iterable[Seal], lost: Set[Window], scope: Scope, page: Page) -> None:
        self._page, self._lost, by_window = page, lost, {seal.window: seal for seal in seals}
        self._seals = [seal for seal in by_window.values() if seal.records and seal.window not in lost]
        rows = [each for seal in self._seals for each in self._inputs_in(seal, scope)]
        for window in lost:
            if window not in by_window or by_window[window].aliases:
                rows.append(_HourInput(window.slot, FOREVER, 0, _mark(window)))
        self._first, self._last, self._records, self._marks = np.array(rows, np.int64).reshape(-1, 4).T

    def _inputs_in(self, seal: Seal, scope: Scope) -> Iterator[_HourInput]:
        """Aliases bear on later hours too, but those can only be counted after them, so they never change by them."""
        settings = self._page.settings
        for source in sources_in(seal, range(settings.slot(scope.read_through)), settings):
            yield _HourInput(source.first, source.last, max(source.records, 1), _mark(source.objects[0].digest))
        if seal.aliases:
            yield _HourInput(
                seal.slot if seal.late_alias is None else seal.late_alias, seal.slot, 0, _mark(seal.aliases)
            )

    def of_hour(self, hour: Scope) -> HourLoad:
        settings, records = self._page.settings, self._records
        stamps = (each.stamps_for(hour.start, hour.end) for each in hour.clocks if each.is_taken_off)
        is_mistimed = self._bear_on(settings.slots(since, until) for since, until in stamps if since < until)
        is_own, is_read = self._bear_on([settings.slots(hour.start, hour.end)]), self._bear_on(hour.stretches(settings))
        parts = records[is_own], records[is_mistimed & is_read], records[is_read], self._marks[is_read]
        return HourLoad(*(int(each.sum()) for each in parts))

    def _bear_on(self, stretches: Iterable[range]) -> NDArray[np.bool_]:
        found = np.zeros(len(self._marks), np.bool_)
        for slots in stretches:
            found |= (self._first < slots.stop) & (slots.start <= self._last)
        return found

    def sources(self, window: Window) -> list[Source]:
        """Those that may have the lane's messages of that slot."""
        own = (each for each in self._seals if each.lane == window.lane and (each.slot == window.slot or each.late))
        return sources_of(own, range(window.slot, window.slot + 1), self._page.settings)

    def coverage(self, scope: Scope, lanes: list[int]) -> tuple[WindowSums, list[CoveredWindow], list[AliasGap]]:
        """The sums of the lanes' windows, those that are listed besides, and the gaps before the range."""
        page, settings, sums = self._page, self._page.settings, WindowSums()
        slots, sought = listed_in_full(scope.start, scope.end, scope.read_through, settings), scope.stretches(settings)
        windows = [
            CoveredWindow(s.lane, s.slot * settings.window_s, "sealed", s.owner, sorted(s.holders), s.records, s.digest)
            for s in self._seals
            if s.slot in slots or (s.slot >= slots.stop and is_needed_later(s, sought))
        ]
        lost = [(lane, slot * settings.window_s, slot < slots.start) for lane, slot in self._lost]
        windows += (CoveredWindow(lane, at, "missing", None, [], 0, None) for lane, at, is_gap in lost if not is_gap)
        taken = Counter(settings.slot(each.start) for each in windows)
        for slot, had in Counter(slot for lane in lanes for slot in settings.slots_with(lane, slots)).items():
            sums.add_empty(slot * settings.window_s, had - taken[slot], were_down=page.was_down_in(slot))
        listed = sums.take(windows, slots.stop * settings.window_s)
        return sums, listed, [AliasGap(lane, at) for lane, at, is_gap in lost if is_gap]


def _mark(what: object) -> int:
    """Short enough that no sum of them overflows."""
    return stable_hash(str(what)) >> 22
