"""A cluster's settings, and the arithmetic of slots and ranges.

The lanes, the period, the horizon and the retention can change, and the settings say what they were when.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from shoal.detector.findings import LONE_ROOMS
from shoal.identity.names import as_shown, name_key
from shoal.records.folding import IdForm
from shoal.records.lifetime import Lifetime
from shoal.windows.lanes import Lanes

CREW_SIZE = 3
QUORUM = 2
LEAST_LANES = 12
QUICK_OVERLAP = 10  # where this many ranges overlap, only those that tile the time are reissued
RESULTS_OUTLIVE_MESSAGES = 7
LONGEST_LONG_HORIZON_S = 31 * 86_400
FEWEST_LONE_ROOMS, MOST_LONE_ROOMS = 5, 1_000_000
MOST_SKIPPED = 3  # slots that a replayed record may move on, to find a crew that is up


class Window(NamedTuple):
    """One lane in one slot. Slot `s` starts at epoch second `s * window_s`."""

    lane: int
    slot: int


class FewerLanes(msgspec.Struct, frozen=True):
    """How many lanes the slots had that start before this time."""

    before: int
    lanes: int


class Timing(msgspec.Struct, frozen=True):
    """The settings that an operator can change. Ranges end at multiples of `every_s`, and are `horizon_s` long."""

    every_s: int
    horizon_s: int
    retain_s: int

    @property
    def is_quick(self) -> bool:
        return self.horizon_s >= QUICK_OVERLAP * self.every_s


class EarlierTiming(Timing, frozen=True, omit_defaults=True):
    """What applied to the ranges that end by `until`, which is the end of the last of them.

    `follower` names the setting that then changed only because the other did.
    """

    until: int
    follower: str = ""


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """`clock` is where a replay clock starts, or None for the wall clock. `alias_s` defaults to `retain_s`.

    `oldest_s` tells clients how old a record may be at most. It is always `retain_s`, whatever was stored or given.
    `lanes` is for the slots that `earlier_lanes`, which ascends, does not speak of. In the same way, `every_s`,
    `horizon_s` and `retain_s` are for the ranges that end after all `earlier_timings`, and may not apply yet.

    A `single_use` cluster gives one result for a user's own files. Nobody can be crowded out, so it has no quotas.
    Long results come every `long_every_s`, unless that is 0. They cover `long_horizon_s`, as far as that is retained.
    With `exact_ids`, users' ids are not folded. It never changes, since it decides how names are saved.
    An account that sends one lure to `lone_rooms` rooms is reported by itself, unless that is 0.
    The calendar sets `is_upgrading`, for the analyses that must count as the older nodes do.
    """

    lanes: int
    window_s: int = 150
    every_s: int = 900
    horizon_s: int = 900
    grace_s: float = 2.0
    retain_s: int = 86_400
    alias_s: int | None = None
    oldest_s: int = 0
    clock: float | None = None
    earlier_lanes: tuple[FewerLanes, ...] = ()
    earlier_timings: tuple[EarlierTiming, ...] = ()
    single_use: bool = False
    long_every_s: int = 3_600
    long_horizon_s: int = 3 * 86_400
    exact_ids: bool = False
    is_upgrading: bool = False
    lone_rooms: int = LONE_ROOMS

    def __post_init__(self) -> None:
        if min(self.lanes, self.window_s, self.every_s, self.horizon_s) < 1 or self.grace_s < 0:
            raise ValueError("lanes, window, every and horizon must be at least 1, and grace at least 0")
        if self.every_s % self.window_s or self.horizon_s % self.window_s:
            raise ValueError(
                f"every ({self.every_s} s) and horizon ({self.horizon_s} s) "
                f"must be multiples of the window ({self.window_s} s)"
            )
        if self.retain_s < self.horizon_s:
            raise ValueError(f"retain ({self.retain_s} s) must be at least the horizon ({self.horizon_s} s)")
        if not 0 <= self.long_every_s <= self.long_horizon_s or not 0 < self.long_horizon_s <= LONGEST_LONG_HORIZON_S:
            raise ValueError(
                f"long-horizon ({self.long_horizon_s} s) must be from 1 to {LONGEST_LONG_HORIZON_S} s, "
                f"and long-every ({self.long_every_s} s) from 0 to that"
            )
        if self.lone_rooms and not FEWEST_LONE_ROOMS <= self.lone_rooms <= MOST_LONE_ROOMS:
            raise ValueError(f"lone-rooms must be 0, or from {FEWEST_LONE_ROOMS} to {MOST_LONE_ROOMS}")
        msgspec.structs.force_setattr(self, "oldest_s", self.retain_s)

    def check_long_horizon(self, asked_s: int | None) -> None:
        """Raises ValueError if somebody has asked for long results over more than is retained."""
        if asked_s and asked_s > self.retain_s:
            raise ValueError(f"retain ({self.retain_s} s) must be at least the long horizon ({asked_s} s)")

    def name_key(self, id: str) -> str:
        return name_key(id, self.exact_ids)

    def as_shown(self, typed: str) -> str:
        return as_shown(typed, self.exact_ids)

    @property
    def id_form(self) -> IdForm:
        return IdForm.EXACT if self.exact_ids else IdForm.SPELT

    def slot(self, ts: float) -> int:
        return int(ts // self.window_s)

    def slots(self, start: float, end: float) -> range:
        """The slots that overlap `start <= ts < end`."""
        return range(self.slot(start), -self.slot(-end))

    @property
    def founding_lanes(self) -> int:
        return self.earlier_lanes[0].lanes if self.earlier_lanes else self.lanes

    def lanes_in(self, slot: int) -> Lanes:
        """It is final once the slot, or a later one, has been opened or closed."""
        earlier = self.earlier_lanes
        place = bisect.bisect_right(earlier, slot * self.window_s, key=lambda each: each.before)
        return Lanes(earlier[place].lanes if place < len(earlier) else self.lanes, self.founding_lanes)

    def lanes_between(self, first: int, last: int | None = None) -> list[Lanes]:
        """Each different `lanes_in` of these slots, fewest first. Without `last`, of every slot from the first."""
        changes = (self.slot(each.before) for each in self.earlier_lanes)
        later = (slot for slot in changes if first < slot and (last is None or slot <= last))
        return [self.lanes_in(slot) for slot in (first, *later)]

    def names_by_lane(self, names: Iterable[str], first: int) -> dict[int, list[str]]:
        """Each name under every lane that it has had from that slot on."""
        from shoal.records.record import stable_hashes  # a client reads settings without numpy

        names, by_lane = list(names), defaultdict[int, list[str]](list)
        lanes = [cut.of(stable_hashes(names)).tolist() for cut in self.lanes_between(first)]
        for name, *its_lanes in zip(names, *lanes, strict=True):
            for lane in set(its_lanes):
                by_lane[lane].append(name)
        return by_lane

    def windows_in(self, slots: Iterable[int]) -> list[Window]:
        return [Window(lane, slot) for slot in slots for lane in self.lanes_in(slot).all]

    def slots_with(self, lane: int, slots: Iterable[int]) -> list[int]:
        """Those of the slots that have this lane."""
        start = max((each.before for each in self.earlier_lanes if each.lanes <= lane), default=-math.inf)
        return [slot for slot in slots if slot * self.window_s >= start and lane < self.lanes]

    def grown(self, lanes: int, slot: int) -> "Settings":
        """With this many lanes from this slot on, which must not be before that of an earlier growth."""
        if lanes <= self.lanes:
            return self
        earlier, start = self.earlier_lanes, slot * self.window_s
        if not earlier or earlier[-1].before < start:
            earlier = (*earlier, FewerLanes(start, self.lanes))
        return msgspec.structs.replace(self, lanes=lanes, earlier_lanes=earlier)

    @property
    def newest(self) -> Timing:
        return Timing(self.every_s, self.horizon_s, self.retain_s)

    @property
    def longest_horizon_s(self) -> int:
        return max(each.horizon_s for each in (self.newest, *self.earlier_timings))

    def at(self, end: float) -> Timing:
        """For a range or query that ends then. It is final once all but the last slot before that have closed."""
        found = next((each for each in self.earlier_timings if end <= each.until), self)
        return Timing(found.every_s, found.horizon_s, found.retain_s)

    def start_of(self, end: int) -> int:
        return end - self.at(end).horizon_s

    def end_after(self, ts: float) -> int:
        """The first end of a period that is later than this time."""
        every_s = self.at(math.floor(ts) + 1).every_s
        return int(ts // every_s + 1) * every_s

    def end_by(self, ts: int) -> int:
        """The last end of a period that is no later than this time."""
        every_s = self.at(ts).every_s
        return max([ts // every_s * every_s, *(each.until for each in self.earlier_timings if each.until < ts)])

    def ends(self, first: int, last: int) -> Iterator[int]:
        """The ends of periods from the one time to the other."""
        end = first - 1
        while (end := self.end_after(end)) <= last:
            yield end

    def tile_end(self, end: int) -> int:
        """The first end from this one on whose range is a tile. Tiles hold every time that any range does.

        Every range is one unless results are quick. Then there is one for each horizon, and one before each change.
        """
        timing = self.at(end)
        tile_s = timing.horizon_s // timing.every_s * timing.every_s
        return self.before_next_change(-(-end // tile_s) * tile_s, end - 1) if timing.is_quick else end

    def ends_period(self, slot: int) -> bool:
        return self.end_after(slot * self.window_s) == (slot + 1) * self.window_s

    def before_next_change(self, end: int, since: float) -> int:
        """This end, or else the last that has the settings which applied just after `since`."""
        return min([end, *(each.until for each in self.earlier_timings if each.until > since)])

    def reach_of_changes(self, first: float, last: float = math.inf) -> float:
        """The earliest time that is read under the settings which begin from `first` to before `last`."""
        reach = math.inf
        for begins in (each.until for each in self.earlier_timings if first <= each.until < last):
            horizon_s = self.at(end := self.end_after(begins)).horizon_s
            reach = min(reach, min(begins, end - horizon_s) - horizon_s)
        return reach

    def floor_for(self, end: int) -> int:
        """The first slot to keep for the range that ends then, for every later one, and for their look-backs."""
        return self.slot(min(end - 2 * self.at(end).horizon_s, self.reach_of_changes(end)))

    def floor_at(self, now: float) -> int:
        """The first slot to keep, so that each range that holds the oldest record is whole, and has its look-back."""
        oldest = self.message_life.oldest_at(now)
        if self.last_range_with(oldest) is not None:
            return self.floor_for(self.end_after(oldest))
        return self.slot(min(oldest - self.at(self.end_after(oldest)).horizon_s, self.reach_of_changes(oldest)))

    def last_range_with(self, ts: float) -> int | None:
        """The end of the last range that holds this time, and has its settings.

        A horizon shorter than a period leaves times in none.
        """
        timing = self.at(self.end_after(ts))
        end = self.before_next_change(int((ts + timing.horizon_s) // timing.every_s) * timing.every_s, ts)
        return end if end > ts else None

    def period_of(self, slot: int) -> int:
        """The start of the period that the slot is in."""
        return self.end_by(slot * self.window_s)

    def oldest_in(self, slot: int) -> int:
        """The oldest slot whose records may be saved in this one. The floor stays below it until they are counted."""
        return self.slot(self.message_life.oldest_at(self.period_of(slot)))

    @property
    def message_life(self) -> Lifetime:
        return Lifetime(self.retain_s, tuple((each.until, each.retain_s) for each in self.earlier_timings))

    @property
    def alias_life(self) -> Lifetime:
        return self.message_life if self.alias_s is None else Lifetime(self.alias_s, follows_speech=self.single_use)

    @property
    def result_life(self) -> Lifetime:
        return self.message_life.times(RESULTS_OUTLIVE_MESSAGES)

    def first_alias_slot(self, since: float) -> int:
        """The first slot whose aliases may apply at this time or later."""
        return self.slot(self.alias_life.oldest_at(since))


class Member(msgspec.Struct, frozen=True):
    name: str
    url: str
    zone: str = ""
