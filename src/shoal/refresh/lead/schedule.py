"""Which refresh is due, and whose turn it is to lead it."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from shoal.identity.clocks import Clocks
from shoal.records.record import stable_hash
from shoal.refresh.work.scope import corrected_slots
from shoal.windows.calendar import Page

CATCH_UP_AFTER_S = 60
OVERDUE_AFTER_S = 30
LEAD_IN_S_A_NODE = 0.005  # even beside reissues, or the slowest of many would read its earlier windows after the close
LEAD_IN_S = 2.0  # enough to claim, send the plan and find a silent node; queries and reissues wait meanwhile
MOST_TAKEN_FROM_REISSUES = 0.02  # of a period


def due(done: int, page: Page) -> int | None:
    """The end of the next range to publish after the one that ended at `done`, if its slots have closed.

    Of several periods with no data, only the newest is published. A cluster on the wall clock that has fallen far
    behind skips sliding results, but never so many that a slot goes uncovered.
    """
    settings = page.settings
    first, last = settings.end_after(max(done, page.first * settings.window_s)), _last_end(page)
    if first > last:
        return None
    if settings.clock is None and last - first > CATCH_UP_AFTER_S:
        timing = settings.at(first)
        furthest = first + max(timing.horizon_s // timing.every_s - 1, 0) * timing.every_s
        first = settings.tile_end(first) if timing.is_quick else settings.before_next_change(furthest, first - 1)
    slot = next(page.opened_in(settings.slot(settings.start_of(first)), page.closed + 1), None)
    return last if slot is None else min(last, max(first, settings.end_after(slot * settings.window_s)))


def newest_due(done: int, page: Page, is_shedding: bool = False) -> int | None:
    """The range to lead. A cluster on the wall clock that has fallen far behind makes the newest first.

    So does one that sheds work. Its refreshes may take longer than a period, so in order it would never catch up.
    """
    first, last = due(done, page), _last_end(page)
    return last if first and page.settings.clock is None and (is_shedding or last - first > CATCH_UP_AFTER_S) else first


def passed_over(done: int, end: int, page: Page) -> list[int]:
    """The tiles that fell due after `done` and before `end`, newest first."""
    ends = [done]
    while (following := due(ends[-1], page)) and following < end:
        ends.append(following)
    return [each for each in ends[:0:-1] if not page.is_interim(each)]


def given_corrected(first: int, end: int, clocks: Clocks, page: Page) -> set[int]:
    """The tiles that may count a message which was stamped between these times, once its clock's error is off."""
    settings = page.settings
    opened = page.opened_in(max(settings.slot(first), page.floor), settings.slot(end))
    starts = {slot * settings.window_s for _, slot in corrected_slots(opened, clocks, settings)}
    return set(filter(page.retains, (settings.tile_end(settings.end_after(start)) for start in starts)))


def _last_end(page: Page) -> int:
    return page.settings.period_of(page.closed + 1)


def overdue_s(done: int, page: Page, now: float) -> float:
    """How long ago the range that is being waited for ended. A replay clock says nothing about that."""
    return max(now - end, 0) if (end := due(done, page)) and page.settings.clock is None else 0


def lead_in_at(page: Page, is_reissuing: bool, nodes: int = 1) -> float:
    """When work may begin on a range that ends with the first open slot: in its grace, and never on a replay clock."""
    settings = page.settings
    if settings.clock is not None:
        return math.inf
    beside_reissues_s = max(page.timing.every_s * MOST_TAKEN_FROM_REISSUES, nodes * LEAD_IN_S_A_NODE)
    lead_in_s = min(LEAD_IN_S, beside_reissues_s) if is_reissuing else LEAD_IN_S
    return (page.closed + 2) * settings.window_s + max(settings.grace_s - lead_in_s, 0)


def due_next(done: int, page: Page) -> int | None:
    """What `due` will say once one more slot has closed."""
    return due(done, replace(page, closed=page.closed + 1))


def candidates(names: Sequence[str], page: Page) -> Sequence[str]:
    """Those of the members that take turns to lead."""
    return [name for name in names if name not in page.avoided] or names


def turn(name: str, candidates: Sequence[str], refresh: int) -> int:
    """0 for the refresh's own lead. The stand-ins are shuffled, since nodes that fail together are often neighbours."""
    own = candidates[refresh % len(candidates)]
    if name == own:
        return 0
    rank = stable_hash(f"{refresh} {name}")
    return 1 + sum(other != own and stable_hash(f"{refresh} {other}") < rank for other in candidates)
