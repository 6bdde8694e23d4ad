"""A new cluster's settings, from those that an operator names."""

from typing import Any

from shoal.runtime.errors import CommandError
from shoal.windows.settings import LEAST_LANES, Settings

DEFAULT_NODES = 3  # of a cluster on one machine
QUICK_S = 30  # the time between quick results
SETTING_FLAGS = {
    "window_s": "--window",
    "every_s": "--every",
    "horizon_s": "--horizon",
    "grace_s": "--grace",
    "retain_s": "--retain",
    "long_every_s": "--long-every",
    "long_horizon_s": "--long-horizon",
    "lone_rooms": "--lone-rooms",
    "clock": "--clock",
    "lanes": "--lanes",
    "exact_ids": "--exact-ids",
}


def settings_for(nodes: int, **given: Any) -> Settings:
    """Each setting that is not given keeps its default, or the nearest value that fits those that are."""
    usual = Settings(lanes=max(LEAST_LANES, nodes))
    spans = [given[field] for field in ("every_s", "horizon_s") if field in given]
    fitting = (length for length in range(usual.window_s, 0, -1) if all(span % length == 0 for span in spans))
    window_s = given.get("window_s") or next(fitting)
    period_s = -(-usual.every_s // window_s) * window_s
    horizon_s = given.get("horizon_s") or max(period_s, given.get("every_s", 0))
    if "retain_s" in given and "horizon_s" not in given:
        horizon_s = min(horizon_s, max(window_s, given["retain_s"] // window_s * window_s))
    long_horizon_s = given.get("long_horizon_s")
    long_every_s = given.get("long_every_s", min(usual.long_every_s, long_horizon_s or usual.long_every_s))
    fitted: dict[str, Any] = {
        "lanes": usual.lanes,
        "window_s": window_s,
        "every_s": min(period_s, horizon_s),
        "horizon_s": horizon_s,
        "retain_s": max(usual.retain_s, 2 * horizon_s, long_horizon_s + long_every_s if long_horizon_s else 0),
        "long_every_s": long_every_s,
        "long_horizon_s": max(usual.long_horizon_s, long_every_s),
    }
    try:
        settings = Settings(**fitted | given)
        if long_horizon_s != usual.long_horizon_s:  # that one always means as much as is retained
            settings.check_long_horizon(long_horizon_s)
    except ValueError as error:
        raise CommandError(str(error)) from None
    if settings.horizon_s < settings.every_s and not settings.single_use:
        raise CommandError(
            f"horizon ({settings.horizon_s} s) must be at least every ({settings.every_s} s), "
            "or some chat would be in no result"
        )
    return settings
