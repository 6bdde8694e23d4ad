"""Which refresh is due, and whose turn it is to lead it."""

from collections.abc import Sequence

from shoal.records.record import stable_hash
from shoal.windows.calendar import Page

CATCH_UP_AFTER_S = 60


def due(done: int, page: Page) -> int | None:
    """The end of the next range to publish after the one that ended at `done`, if its slots have closed.

    Of several periods with no data, only the newest is published. A cluster on the wall clock that has fallen far
    behind skips sliding results, but never so many that a slot goes uncovered.
    """
    settings = page.settings
    every, window = settings.every_s, settings.window_s
    first = (max(done, page.first * window) // every + 1) * every
    last = (page.closed + 1) * window // every * every
    if first > last:
        return None
    if settings.clock is None and last - first > CATCH_UP_AFTER_S:
        first += max(settings.horizon_s // every - 1, 0) * every
    slot = next(page.opened_in(settings.slot(first - settings.horizon_s), page.closed + 1), None)
    return last if slot is None else min(last, max(first, (slot * window // every + 1) * every))


def turn(name: str, candidates: Sequence[str], refresh: int) -> int:
    """0 for the refresh's own lead. The stand-ins are shuffled, since nodes that fail together are often neighbours."""
    own = candidates[refresh % len(candidates)]
    if name == own:
        return 0
    rank = stable_hash(f"{refresh} {name}")
    return 1 + sum(other != own and stable_hash(f"{refresh} {other}") < rank for other in candidates)
