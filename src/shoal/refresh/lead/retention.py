"""How far the floor may rise. A message expires only once a version has counted it, it is gone, or it is given up."""

from functools import reduce

from msgspec.structs import replace

from shoal.refresh.archive.entries import Head
from shoal.windows.calendar import Page

LONGEST_WAIT_S = 3_600
"""How long the floor waits for messages that seem to be gone, and for reissues before they may hold up a refresh."""


def still_wanted(head: Head, page: Page) -> Head:
    """The head without the uncounted ranges and unsealed windows that an admin has given up."""
    if not (through := page.given_up):
        return head
    first_slot, slots = page.settings.slot(through), head.unsealed_slots
    ends = {end for end in (*head.deferred, *head.gapped, *(each.end for each in head.failed)) if end <= through}
    return replace(
        reduce(Head.without, ends, head),
        deferred=tuple(end for end in head.deferred if end not in ends),
        unsealed=tuple(window for window in head.unsealed if window.slot >= first_slot),
        unsealed_slots=(max(slots[0], first_slot), slots[1]) if slots and slots[1] >= first_slot else None,
    )


def needed_floor(head: Head, page: Page) -> int:
    """For the late records that have not been looked at yet, and the ranges that wait to be made again."""
    head, reviewed = still_wanted(head, page), max(head.reviewed, page.first * page.settings.window_s)
    waiting = (*head.stale, *(head.overflow or ()))
    return min([page.settings.floor_at(reviewed), *map(page.settings.floor_for, waiting)])


def wanted_floor(head: Head, page: Page) -> int:
    """For what could not be read or analysed. It may never be, so each review decides whether to wait on."""
    head, settings = still_wanted(head, page), page.settings
    ends = (*head.deferred, *head.gapped, *(failure.end for failure in head.failed))
    slots = (*(window.slot for window in head.unsealed[:1]), *(head.unsealed_slots or ()))
    return min(
        [
            settings.floor_at(head.done),
            *map(settings.floor_for, ends),
            *(settings.floor_at(settings.period_of(slot)) for slot in slots),
        ]
    )


def waited_for(head: Head, page: Page) -> int:
    """The floor once a review has let the wait run out. While a node is away, it may bring back what is missing.

    The wait may have begun for an earlier gap, so a later one still gets its own.
    """
    if page.away or head.held_since is None or head.reviewed < head.held_since + LONGEST_WAIT_S:
        return 0
    return page.settings.floor_at(head.reviewed - LONGEST_WAIT_S)


def waiting_on(head: Head) -> Head:
    """Until the next review."""
    return replace(head, held_since=head.reviewed - LONGEST_WAIT_S + 1)


def floor(head: Head, page: Page) -> int:
    aged = page.settings.floor_at(page.aged_to(head.done))
    return min(needed_floor(head, page), max(wanted_floor(head, page), waited_for(head, page)), aged)


def is_starved(head: Head, page: Page) -> bool:
    """Whether refreshes have left so little time for reissues that messages are staying on well past their time."""
    return needed_floor(head, page) < page.settings.floor_at(head.done - LONGEST_WAIT_S)
