"""Changes a running cluster's period, horizon or retention, from a later period on."""

from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import asdict, replace

from shoal.windows.settings import EarlierTiming, Settings, Timing

if TYPE_CHECKING:
    from shoal.windows.calendar import Page

MOST_EARLIER = 64
LONGEST_S = 10 * 366 * 86_400


class NewTiming(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The settings to change. Times are in seconds.

    Of the period and the horizon, one that is left out follows the other if it must, to keep every slot in a range.
    """

    every_s: int | None = None
    horizon_s: int | None = None
    retain_s: int | None = None
    long_every_s: int | None = None
    long_horizon_s: int | None = None
    lone_rooms: int | None = None

    def applied_to(self, settings: Settings, in_force: Timing) -> tuple[Timing, str]:
        """With the setting that follows, if one does. Raises ValueError if the cluster could not run so.

        A setting that has followed the other, in a change that is still to come, follows anew from what is in force.
        """
        every_s, horizon_s, retain_s = given = self.every_s, self.horizon_s, self.retain_s
        if given == (None, None, None):
            raise ValueError(f"name at least one of {', '.join(self.__struct_fields__)}")
        for name, value in zip(("every", "horizon", "retain"), given, strict=True):
            if value is not None and not 1 <= value <= LONGEST_S:
                raise ValueError(f"{name} must be from 1 to {LONGEST_S} s, not {value}")
            if value and name != "retain" and value % settings.window_s:
                raise ValueError(f"{name} ({value} s) must be a multiple of the window ({settings.window_s} s)")
        if every_s and horizon_s and horizon_s < every_s:
            raise ValueError(
                f"horizon ({horizon_s} s) must be at least every ({every_s} s), or some chat would be in no result"
            )
        coming, follower = settings.newest, settings.earlier_timings[-1].follower if settings.earlier_timings else ""
        if every_s and not horizon_s:
            left = (in_force if follower == "horizon_s" else coming).horizon_s
            horizon_s, follower = max(left, every_s), "horizon_s" if every_s > left else ""
        elif horizon_s and not every_s:
            left = (in_force if follower == "every_s" else coming).every_s
            every_s, follower = min(left, horizon_s), "every_s" if horizon_s < left else ""
        elif every_s or coming == in_force:
            follower = ""
        return Timing(every_s or coming.every_s, horizon_s or coming.horizon_s, retain_s or coming.retain_s), follower


class ShownSettings(Settings, frozen=True, kw_only=True):
    """The newest settings are for ranges that end after `applies_after`. A query may start at `kept_from` or later.

    `too_late` says that they take back a change which could no longer be called off, and whose first range is to come.
    """

    applies_after: int | None
    kept_from: int
    too_late: bool = False

    @classmethod
    def of(cls, page: "Page") -> "ShownSettings":
        settings, kept_from = page.settings, max(page.readable_from, 0) * page.settings.window_s
        applies_after = settings.earlier_timings[-1].until if settings.earlier_timings else None
        return cls(**asdict(settings), applies_after=applies_after, kept_from=kept_from, too_late=_is_too_late(page))


def _is_too_late(page: "Page") -> bool:
    settings = page.settings
    if len(settings.earlier_timings) < 2:
        return False
    before, missed = settings.earlier_timings[-2:]
    is_to_come = settings.end_after(before.until) > (page.closed + 1) * settings.window_s
    return is_to_come and _takes_back(before, missed, settings.newest)


def _takes_back(before: Timing, changed: Timing, wanted: Timing) -> bool:
    """Whether some setting that was changed is to change again."""
    each = ((timing.every_s, timing.horizon_s, timing.retain_s) for timing in (before, changed, wanted))
    return any(first != second != third for first, second, third in zip(*each, strict=True))


def retuned(page: "Page", asked: NewTiming) -> "Page":
    """The settings of long results and lone accounts apply from the next result on, since no range depends on them."""
    if asked.lone_rooms is not None and page.is_upgrading:  # an earlier release would drop it from the page
        raise ValueError("lone_rooms can be changed once the upgrade is finished")
    of_periods = replace(asked, long_every_s=None, long_horizon_s=None, lone_rooms=None)
    if of_periods == asked:
        return _with_periods(page, asked)
    page = page if of_periods == NewTiming() else _with_periods(page, asked)
    given = {name: value for name, value in asdict(asked).items() if value != getattr(of_periods, name)}
    page.settings.check_long_horizon(asked.long_horizon_s)
    return replace(page, settings=Settings(**asdict(page.settings) | given))


def _with_periods(page: "Page", asked: NewTiming) -> "Page":
    """A change that no node can have acted on yet is replaced. Asking for the same again changes nothing.

    A slot beyond a change may be open already. That stands in the way only if it could hold a late record which is too
    old under the settings that would replace the change.
    """
    old, open_slots = page.settings, page.open_to_late_records()
    final_through = (page.closed + 2) * old.window_s
    wanted, follower = asked.applied_to(old, in_force := old.at(final_through))
    _with(old, wanted, ())  # the settings' own checks
    if wanted == old.newest:
        return page
    soonest = (max((page.closed + 1, *open_slots)) + 1) * old.window_s
    if _takes_back(in_force, old.newest, wanted):
        settings = _changed(page, wanted, follower, final_through, soonest)
        if all(settings.oldest_in(slot) <= old.oldest_in(slot) for slot in open_slots):
            return replace(page, settings=settings)
    return replace(page, settings=_changed(page, wanted, follower, soonest, soonest))


def _changed(page: "Page", wanted: Timing, follower: str, kept_through: int, soonest: int) -> Settings:
    """Without the changes from `kept_through` on, and with one to the `wanted` timing from `soonest` or later."""
    in_force, earlier = page.settings.at(kept_through), _still_needed(page, kept_through)
    settings = _with(page.settings, in_force, earlier)
    if wanted == in_force:
        return settings
    if len(earlier) >= MOST_EARLIER:
        raise ValueError(f"the settings have changed {MOST_EARLIER} times within the retained data; try later")
    floor = max(page.floor, settings.floor_at((page.closed + 1) * settings.window_s))
    until = settings.end_after(max(soonest, _first_with_look_back(wanted, floor * settings.window_s)) - 1)
    before = EarlierTiming(in_force.every_s, in_force.horizon_s, in_force.retain_s, until, follower)
    return _with(settings, wanted, (*earlier, before))


def _with(settings: Settings, timing: Timing, earlier: tuple[EarlierTiming, ...]) -> Settings:
    every_s, horizon_s, retain_s = timing.every_s, timing.horizon_s, timing.retain_s
    return replace(settings, every_s=every_s, horizon_s=horizon_s, retain_s=retain_s, earlier_timings=earlier)


def _still_needed(page: "Page", kept_through: int) -> tuple[EarlierTiming, ...]:
    """Those that have ended or are about to, but for any so old that they bear on nothing that is retained."""
    settings = page.settings
    longest_s = max(each.retain_s for each in (settings.newest, *settings.earlier_timings))
    forgotten = page.alias_floor * settings.window_s - longest_s
    return tuple(each for each in settings.earlier_timings if forgotten <= each.until < kept_through)


def _first_with_look_back(timing: Timing, kept_from: int) -> int:
    """The soonest that this timing can begin, if nothing under it may read from before `kept_from`."""
    first_end = -(-(kept_from + 2 * timing.horizon_s) // timing.every_s) * timing.every_s
    return max(first_end - timing.every_s, kept_from + timing.horizon_s)
