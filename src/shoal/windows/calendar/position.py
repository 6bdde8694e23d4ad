"""How far the cluster has got: which slots are closed, which are retained, and the counters that order its changes."""

import sys

import msgspec

from shoal.compat import NEWEST_LEVEL, PREVIOUS_LEVEL
from shoal.records.folding import IdForm
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.calendar.stretches import Stretch
from shoal.windows.erasures import STEPS
from shoal.windows.settings import Settings, Timing

LEAST_LEAP_S, MOST_LEAP_S = 60.0, 600.0  # a quarter of the retention between these; a smaller step only delays results


class CalendarPosition(msgspec.Struct, frozen=True, kw_only=True):
    """The calendar's plain numbers. Slots up to `closed` take no writes.

    Slots below `floor` have no messages left, unless they are `held` for a range that has yet to count them.
    """

    level: int = msgspec.field(default=NEWEST_LEVEL, name="format")
    migrations: tuple[str, ...] = ()  # the steps that have yet to end since the level was raised
    settings: Settings
    first: int
    closed: int
    floor: int
    clock: float | None
    held: tuple[Stretch, ...] = ()
    lost_before: int = 0  # a slot; the cluster was restored from a backup without the messages before it
    given_up: int = 0  # an admin has let the uncounted ranges that end by then expire
    salvaged: tuple[Stretch, ...] = ()  # slots whose unsealed windows an admin has salvaged
    unproven: tuple[Stretch, ...] = ()  # slots whose windows a recovery may have lost a seal or a crew of
    far_slots: tuple[int, ...] = ()  # of a replay: open slots that take the records of much earlier ones
    epoch: int = 0  # see save/crew.py
    roster: int = 0
    erasure_step: int = 0  # see erasures.py
    erasure_edits: int = 0  # how often an erasure's entry has been narrowed
    rebuilds: dict[str, int] = {}  # see save/lineage.py

    def __post_init__(self) -> None:
        if self.settings.is_upgrading != self.is_upgrading:
            settings = msgspec.structs.replace(self.settings, is_upgrading=self.is_upgrading)
            msgspec.structs.force_setattr(self, "settings", settings)

    @property
    def is_upgrading(self) -> bool:
        """Whether nodes of the last release may run or come back, so that only its formats may be written."""
        return self.level <= PREVIOUS_LEVEL

    def awaits(self, migration: str) -> bool:
        return self.is_upgrading or migration in self.migrations

    @property
    def id_form(self) -> IdForm:
        """For the records that are saved now."""
        return IdForm.FOLDED if self.is_upgrading else self.settings.id_form

    @property
    def is_erasing(self) -> bool:
        return self.erasure_step % STEPS > 0

    @property
    def closed_through(self) -> int:
        return (self.closed + 1) * self.settings.window_s

    @property
    def timing(self) -> Timing:
        """That of the first open slot."""
        return self.settings.at((self.closed + 2) * self.settings.window_s)

    @property
    def kept(self) -> KeptSlots:
        return KeptSlots(self.floor, self.held)

    @property
    def alias_floor(self) -> int:
        """Aliases outlive messages, since the oldest retained message needs the aliases before it."""
        return self.settings.first_alias_slot(self.kept.oldest * self.settings.window_s)

    @property
    def least_leap_s(self) -> float:
        return min(max(self.timing.retain_s / 4, LEAST_LEAP_S), MOST_LEAP_S)

    def is_unproven(self, slot: int) -> bool:
        """Whether the slot's windows take no record and get no further seal, since nobody can tell what they had."""
        return any(start <= slot < stop for start, stop in self.unproven)

    def is_written_off(self, slot: int) -> bool:
        """Whether an admin has salvaged or given up the slot's unsealed windows, so that nothing waits for them.

        One of them is still sealed if its nodes come back. A node of the last release would do that unsafely.
        """
        is_given_up = (slot + 1) * self.settings.window_s <= self.given_up
        return not self.is_upgrading and (is_given_up or any(start <= slot < stop for start, stop in self.salvaged))

    def may_have_kept(self, slot: int) -> bool:
        """Whether this slot's windows may have messages that are kept. Their late ones can outlast their own."""
        return slot >= self.floor or self.kept.has_any(self.settings.oldest_in(slot), slot)

    def kept_around(self, ts: float) -> range:
        """The slots that a range which starts then can read."""
        return self.kept.run_from(self.settings.slot(ts))

    def kept_from(self, ts: float) -> int:
        """The time at which those begin."""
        return self.kept_around(ts).start * self.settings.window_s

    def retains(self, end: int) -> bool:
        """Whether the range that ends then can still be made, with all that it looks back and ahead at.

        One that had ended before a restore without messages would come out empty.
        """
        is_lost = self.lost_before and end <= self.lost_before * self.settings.window_s
        horizon_s = self.settings.at(end).horizon_s
        read = self.settings.slots(end - 2 * horizon_s, end + horizon_s)
        return not is_lost and read[0] in (run := self.kept.run_from(read[0])) and read[-1] in run

    def is_interim(self, end: int) -> bool:
        """Whether the range that ends then lies between two tiles, and so gets one version at most."""
        return self.settings.tile_end(end) != end

    def oldest_taken(self, now: float) -> float:
        """The oldest `ts` that can be saved now, and then counted in a range that has its whole look-back."""
        if self.held:
            return msgspec.structs.replace(self, held=()).oldest_taken(now)
        settings = self.settings
        oldest = settings.message_life.oldest_at(max(now, (self.closed + 1) * settings.window_s))
        oldest = max(oldest, settings.period_of(self.lost_before)) if self.lost_before else oldest
        end, look_back = settings.last_range_with(oldest), oldest - settings.at(settings.end_after(oldest)).horizon_s
        if settings.slot(look_back) < self.floor if end is None else not self.retains(end):
            ends = settings.ends(self.floor * settings.window_s, sys.maxsize)  # as after a restore
            return max(oldest, settings.start_of(next(filter(self.retains, ends))))
        return oldest
