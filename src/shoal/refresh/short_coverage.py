"""Sums a result's windows and relays up in runs of slots. It still says of every window whether it was read."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from itertools import groupby
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.refresh.result import CoveredWindow, Result, ShortCoverage, WindowRun
from shoal.refresh.work.scope import listed_in_full
from shoal.windows.settings import Settings

R = TypeVar("R", bound=Result)


class _SlotSum(NamedTuple):
    """The digest is in two halves."""

    sealed: int
    down: int
    records: int
    high: int
    low: int

    def plus(self, other: "_SlotSum") -> "_SlotSum":
        counts = self.sealed + other.sealed, self.down + other.down, self.records + other.records
        return _SlotSum(*counts, self.high ^ other.high, self.low ^ other.low)


class WindowSums(msgspec.Struct, array_like=True):
    """Of some lanes, by the start of each slot."""

    slots: dict[int, _SlotSum] = {}
    holders: set[str] = set()

    def take(self, windows: Iterable[CoveredWindow], until: int) -> list[CoveredWindow]:
        """Adds the windows before this time that were read, and returns the others."""
        others = list[CoveredWindow]()
        for each in windows:
            if each.digest is None or each.start >= until:
                others.append(each)
                continue
            is_down, halves = int(each.state == "down"), divmod(int(each.digest or "0", 16), 2**64)
            self._add(each.start, _SlotSum(1 - is_down, is_down, each.records, *halves))
            self.holders.update(each.holders)
        return others

    def add_empty(self, start: int, windows: int, *, were_down: bool) -> None:
        """Counts a slot's windows that have no records, and leaves their digests out."""
        if windows:
            self._add(start, _SlotSum(0 if were_down else windows, windows if were_down else 0, 0, 0, 0))

    def _add(self, start: int, more: _SlotSum) -> None:
        self.slots[start] = more.plus(self.slots[start]) if start in self.slots else more

    @classmethod
    def merged(cls, parts: Sequence["WindowSums"]) -> "WindowSums":
        whole = cls()
        for part in parts:
            whole.holders |= part.holders
            for start, each in part.slots.items():
                whole._add(start, each)
        return whole

    def short(self, heard: Mapping[str, bytes], slots: range, settings: Settings) -> ShortCoverage:
        """Of every lane. `heard` has a bit for each of the range's `slots`, in little-endian bytes."""

        def run_of(numbered: tuple[int, int]) -> tuple[int, int, bool]:
            slot = settings.slot(start := numbered[1])
            return settings.lanes_in(slot).number, slot - numbered[0], self.slots[start].down > 0

        runs = list[WindowRun]()
        for (lanes, *_), run in groupby(enumerate(sorted(self.slots)), run_of):
            starts = [start for _, start in run]
            sealed, down, records, high, low = reduce(_SlotSum.plus, map(self.slots.__getitem__, starts))
            end = starts[-1] + settings.window_s
            runs.append(WindowRun(starts[0], end, lanes, sealed, down, records, f"{high:016x}{low:016x}"))
        silent = {relay: _silent(heard[relay], slots, settings.window_s) for relay in sorted(heard)}
        return ShortCoverage(runs, sorted(self.holders), silent)


def runs_until(start: int, end: int, read_through: int, settings: Settings) -> int:
    """Runs cover the slots of which the full form lists every window."""
    return listed_in_full(start, end, read_through, settings).stop * settings.window_s


def _silent(heard: bytes, slots: range, window_s: int) -> list[tuple[int, int]]:
    bits = np.unpackbits(np.frombuffer(heard, np.uint8), count=len(slots), bitorder="little")
    edges = ((np.flatnonzero(np.diff(bits, prepend=1, append=1)) + slots.start) * window_s).tolist()
    return list(zip(edges[::2], edges[1::2], strict=True))


def with_short_coverage(result: R, settings: Settings) -> R:
    if (coverage := result.coverage).short:
        return result
    sums, bits, slots = WindowSums(), defaultdict[str, int](int), settings.slots(result.start, result.end)
    others = sums.take(coverage.windows, runs_until(result.start, result.end, result.read_through, settings))
    for each in coverage.relays:
        for relay in each.heard:
            bits[relay] |= 1 << settings.slot(each.start) - slots.start
    heard = {relay: bits[relay].to_bytes(len(slots) // 8 + 1, "little") for relay in coverage.relay_names}
    short = sums.short(heard, slots, settings)
    return replace(result, coverage=replace(coverage, windows=others, relays=[], short=short))
