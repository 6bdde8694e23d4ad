"""Sorts a lane's windows by what a range needs of them."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from shoal.refresh.work.scope import Scope, listed_in_full
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Page
from shoal.windows.seal.manifests import Manifest
from shoal.windows.seal.seals import Seal, Seals


class LaneSlots(NamedTuple):
    """A result lists all the `listed` slots, and those `later` ones that turn out to be needed.

    The `earlier` ones may hold copies of its messages.
    """

    listed: list[int]
    later: list[int]
    earlier: list[int]


def is_sought(slot: int, stretches: Sequence[range]) -> bool:
    return any(slot in each for each in stretches)


def is_needed_later(seal: Seal, stretches: Sequence[range]) -> bool:
    """Whether a window after a range has aliases, copies or late records for it."""
    has_aliases = seal.aliases is not None and any(seal.slot < each.stop for each in stretches)
    return has_aliases or is_sought(seal.slot, stretches) or any(map(seal.has_late_for, stretches))


def _may_be_needed_later(stretches: Sequence[range], manifest: Manifest) -> bool:
    has_aliases = bool(manifest.alias_fingerprint) and any(manifest.first < each.stop for each in stretches)
    return has_aliases or any(manifest.may_hold(each) or manifest.has_late_for(each) for each in stretches)


async def lane_slots(lane: int, scope: Scope, page: Page, seals: Seals) -> LaneSlots:
    settings, stretches = page.settings, scope.stretches(page.settings)
    closed = settings.slots(scope.start, scope.read_through)
    listed = listed_in_full(scope.start, scope.end, scope.read_through, settings)

    async def seals_in(slots: range, may_matter: Callable[[Manifest], bool]) -> list[tuple[int, Seal | None]]:
        """Each opened slot, with its seal if that can be had. It passes over the manifests that cannot matter."""
        history = await seals.history(lane, range(slots.start, min(slots.stop, closed.stop - 1)))
        unknown = [*history.unsealed, *opened(max(slots.start, closed.stop - 1), slots.stop)]  # that is being sealed
        for manifest in filter(may_matter, history.manifests):
            unknown += opened(manifest.first, manifest.stop)
            history.seals.extend(await or_none(seals.unfold(manifest)) or ())
        by_slot = dict.fromkeys(unknown) | {seal.slot: seal for seal in history.seals}
        return [(slot, by_slot[slot]) for slot in sorted(by_slot) if slot in slots]

    def opened(first: int, stop: int) -> list[int]:
        return settings.slots_with(lane, page.opened_in(first, stop))

    found = LaneSlots(settings.slots_with(lane, listed), [], [])
    for slot, seal in await seals_in(range(listed.stop, closed.stop), partial(_may_be_needed_later, stretches)):
        if seal is None or is_needed_later(seal, stretches):
            found.later.append(slot)
    await seals.catch_up(lane, opened(listed.start, min(listed.stop, closed.stop - 1)))
    before = range(min(each.start for each in stretches), closed.start)
    for slot, seal in await seals_in(before, lambda manifest: any(map(manifest.may_hold, stretches))):
        if seal is None or is_sought(slot, stretches) or any(map(seal.holds_late, stretches)):
            found.earlier.append(slot)
    return found
