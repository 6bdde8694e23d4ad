"""What is fixed when a cluster is made, and the arithmetic of slots."""

from typing import NamedTuple

import msgspec

from shoal.records.question import Merge

CREW_SIZE = 3
QUORUM = 2
LEAST_LANES = 12


class Window(NamedTuple):
    """One lane in one slot. Slot `s` starts at epoch second `s * window_s`."""

    lane: int
    slot: int


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """`clock` is where a replay clock starts, or None for the wall clock. `alias_s` defaults to `retain_s`."""

    lanes: int
    window_s: int = 150
    every_s: int = 900
    horizon_s: int = 900
    grace_s: float = 2.0
    retain_s: int = 86_400
    alias_s: int | None = None
    oldest_s: int = 3_600
    clock: float | None = None
    merge: Merge = "rounds"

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

    def slot(self, ts: float) -> int:
        return int(ts // self.window_s)

    def slots(self, start: float, end: float) -> range:
        """The slots that overlap `start <= ts < end`."""
        return range(self.slot(start), -self.slot(-end))

    def floor_at(self, now: float) -> int:
        """The first slot to keep. A range may start `retain_s` ago, and looks back a horizon from there."""
        return self.slot(now - self.retain_s - self.horizon_s)

    @property
    def alias_life_s(self) -> int:
        """How long an alias lasts."""
        return self.retain_s if self.alias_s is None else self.alias_s

    @property
    def late_slots(self) -> int:
        """A record is never saved more than this many slots after its own."""
        return self.oldest_s // self.window_s + 3


class Member(msgspec.Struct, frozen=True):
    name: str
    url: str
    zone: str = ""
