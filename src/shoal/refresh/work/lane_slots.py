"""Sorts a lane's windows by what a range needs of them."""

from collections.abc import Sequence
from typing import NamedTuple

from shoal.refresh.work.scope import Scope, listed_in_full
from shoal.windows.calendar import Page
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.settings import Window


class LaneSlots(NamedTuple):
    """A result lists all the `listed` slots, and those `later` ones that turn out to be needed.

    The `earlier` ones may hold copies of its messages. The other windows before it give at most aliases: its `history`.
    """

    listed: list[int]
    later: list[int]
    earlier: list[int]
    history: list[Seal]


def is_sought(slot: int, stretches: Sequence[range]) -> bool:
    return any(slot in each for each in stretches)


def is_needed_later(seal: Seal, stretches: Sequence[range]) -> bool:
    """Whether a window after a range has aliases, copies or late records for it."""
    has_aliases = seal.aliases is not None and any(seal.slot < each.stop for each in stretches)
    return has_aliases or is_sought(seal.slot, stretches) or any(map(seal.has_late_for, stretches))


async def lane_slots(lane: int, scope: Scope, page: Page, seals: Seals) -> LaneSlots:
    settings, stretches = page.settings, scope.stretches(page.settings)
    closed = settings.slots(scope.start, scope.read_through)
    listed = listed_in_full(scope.start, scope.end, scope.read_through, settings)

    def opened(first: int, stop: int) -> list[int]:
        return settings.slots_with(lane, page.opened_in(first, stop))

    before = opened(settings.first_alias_slot(scope.since), closed.start)
    await seals.catch_up(lane, [*before, *opened(closed.start, closed.stop - 1)])
    found = LaneSlots(settings.slots_with(lane, listed), [], [], [])
    for slot in opened(listed.stop, closed.stop):
        if (seal := seals.known.get(Window(lane, slot))) is None or is_needed_later(seal, stretches):
            found.later.append(slot)
    for slot in before:
        seal = seals.known.get(Window(lane, slot))
        if seal is None or is_sought(slot, stretches) or any(map(seal.holds_late, stretches)):
            found.earlier.append(slot)
        else:
            found.history.append(seal)
    return found
