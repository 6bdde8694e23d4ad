"""How far the floor may rise. A message expires only once a published version has counted it."""

from shoal.refresh.archive.entries import Head
from shoal.windows.calendar import Page

LONGEST_WAIT_S = 3_600
"""How long the floor waits with every node present, and for reissues before they may hold up a refresh."""


def needed_floor(head: Head, page: Page) -> int:
    """For the late records that have not been looked at yet, and the ranges that wait to be made again."""
    reviewed = max(head.reviewed, page.first * page.settings.window_s)
    waiting = (*head.stale, *(head.overflow or ()))
    return min([page.settings.floor_at(reviewed), *map(page.settings.floor_for, waiting)])


def wanted_floor(head: Head, page: Page) -> int:
    """For what could not be read or analysed. It may never be, so it holds the floor only for a while."""
    settings = page.settings
    ends = (*head.deferred, *head.gapped, *(failure.end for failure in head.failed))
    slots = (*(window.slot for window in head.unsealed[:1]), *(head.unsealed_slots or ()))
    return min(
        [
            settings.floor_at(head.done),
            *map(settings.floor_for, ends),
            *(settings.floor_at(settings.period_of(slot)) for slot in slots),
        ]
    )


def floor(head: Head, page: Page, now: float) -> int:
    """A node that is away may bring back what is missing, so the wait begins only once it is back, or has left."""
    has_given_up = not page.away and head.held_since is not None and now >= head.held_since + LONGEST_WAIT_S
    # The wait may have begun for an earlier gap, so a later one still gets its own.
    waited_for = page.settings.floor_at(head.done - LONGEST_WAIT_S) if has_given_up else 0
    aged = page.settings.floor_at(page.aged_to(head.done))
    return min(needed_floor(head, page), max(wanted_floor(head, page), waited_for), aged)


def is_starved(head: Head, page: Page) -> bool:
    """Whether refreshes have left so little time for reissues that messages are staying on well past their time."""
    return needed_floor(head, page) < page.settings.floor_at(head.done - LONGEST_WAIT_S)
