"""Changes a running cluster's period, horizon or retention, from a later period on."""

import msgspec
from msgspec.structs import asdict, replace

from shoal.windows.calendar import Page
from shoal.windows.settings import EarlierTiming, Settings, Timing

RETUNING_LEVEL = 3
MOST_EARLIER = 64
LONGEST_S = 10 * 366 * 86_400


class UpgradeUnfinished(Exception):
    """The release before would go on with the newest settings for every range."""


class NewTiming(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The settings to change, in seconds.

    Of the period and the horizon, one that is left out follows the other if it must, to keep every slot in a range.
    """

    every_s: int | None = None
    horizon_s: int | None = None
    retain_s: int | None = None

    def applied_to(self, settings: Settings) -> Timing:
        """Raises ValueError with the reason if the cluster could not run so."""
        every_s, horizon_s, retain_s = given = self.every_s, self.horizon_s, self.retain_s
        if given == (None, None, None):
            raise ValueError("name at least one of every_s, horizon_s and retain_s")
        for name, value in zip(("every", "horizon", "retain"), given, strict=True):
            if value is not None and not 1 <= value <= LONGEST_S:
                raise ValueError(f"{name} must be from 1 to {LONGEST_S} s, not {value}")
            if value and name != "retain" and value % settings.window_s:
                raise ValueError(f"{name} ({value} s) must be a multiple of the window ({settings.window_s} s)")
        if every_s and horizon_s and horizon_s < every_s:
            raise ValueError(
                f"horizon ({horizon_s} s) must be at least every ({every_s} s), or some chat would be in no result"
            )
        return Timing(
            every_s or min(settings.every_s, horizon_s or settings.every_s),
            horizon_s or max(settings.horizon_s, every_s or 0),
            retain_s or settings.retain_s,
        )


class ShownSettings(Settings, frozen=True, kw_only=True):
    """The newest settings are for ranges that end after `applies_after`. A query may start at `kept_from` or later."""

    applies_after: int | None
    kept_from: int

    @classmethod
    def of(cls, page: Page) -> "ShownSettings":
        settings, kept_from = page.settings, max(page.readable_from, 0) * page.settings.window_s
        applies_after = settings.earlier_timings[-1].until if settings.earlier_timings else None
        return cls(**asdict(settings), applies_after=applies_after, kept_from=kept_from)


def retuned(page: Page, asked: NewTiming) -> Page:
    """A change that no node can have acted on yet is replaced. Asking for the same again changes nothing."""
    if page.level < RETUNING_LEVEL:
        raise UpgradeUnfinished("the settings cannot change until `shoal upgrade --finish` has been run")
    wanted = asked.applied_to(page.settings)
    _with(page.settings, wanted, ())  # the settings' own checks
    if wanted == page.settings.newest:
        return page
    soonest = (max((page.closed + 1, *page.open_to_late_records())) + 1) * page.settings.window_s
    in_force, earlier = page.settings.at(soonest), _still_needed(page, soonest)
    settings = _with(page.settings, in_force, earlier)
    if wanted != in_force:
        if len(earlier) >= MOST_EARLIER:
            raise ValueError(f"the settings have changed {MOST_EARLIER} times within the retained data; try later")
        floor = max(page.floor, settings.floor_at((page.closed + 1) * settings.window_s))
        until = settings.end_after(max(soonest, _first_with_look_back(wanted, floor * settings.window_s)) - 1)
        before = EarlierTiming(in_force.every_s, in_force.horizon_s, in_force.retain_s, until)
        settings = _with(settings, wanted, (*earlier, before))
    return replace(page, settings=settings)


def _with(settings: Settings, timing: Timing, earlier: tuple[EarlierTiming, ...]) -> Settings:
    every_s, horizon_s, retain_s = timing.every_s, timing.horizon_s, timing.retain_s
    return replace(settings, every_s=every_s, horizon_s=horizon_s, retain_s=retain_s, earlier_timings=earlier)


def _still_needed(page: Page, soonest: int) -> tuple[EarlierTiming, ...]:
    """Those that have ended or are about to, but for any so old that they bear on nothing that is retained."""
    settings = page.settings
    longest_s = max(each.retain_s for each in (settings.newest, *settings.earlier_timings))
    forgotten = page.alias_floor * settings.window_s - longest_s
    return tuple(each for each in settings.earlier_timings if forgotten <= each.until < soonest)


def _first_with_look_back(timing: Timing, kept_from: int) -> int:
    """The soonest that this timing can begin, if nothing under it may read from before `kept_from`."""
    first_end = -(-(kept_from + 2 * timing.horizon_s) // timing.every_s) * timing.every_s
    return max(first_end - timing.every_s, kept_from + timing.horizon_s)
