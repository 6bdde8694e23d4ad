"""How far the floor may rise. A message expires only once a version has counted it, it is gone, or it is given up."""

import bisect
from collections.abc import Iterable, Iterator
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


def floor_for_twins(head: Head, page: Page) -> int:
    """The same, with the twins of those ranges' far copies."""
    head, settings = still_wanted(head, page), page.settings
    waiting = (*head.stale, *(settings.ends(*head.overflow) if head.overflow else ()))
    return min([needed_floor(head, page), *_first_twins(waiting, head, page)])


def _floor_for_search(head: Head, page: Page) -> int:
    """A search that has not ended may find twins in all that was retained when it fell due. It may never end."""
    since = head.reviewed if head.unsearched is None else head.unsearched
    return page.settings.floor_at(max(since, head.reviewed - LONGEST_WAIT_S, page.first * page.settings.window_s))


def _first_twins(ends: Iterable[int], head: Head, page: Page) -> Iterator[int]:
    """For each link, the first slot in which these ranges have twins, unless all of those have expired."""
    settings, ends = page.settings, sorted(ends)
    for link in (each for each in head.links if each.most):
        since = max(link.since, page.floor * settings.window_s + link.least)
        for end in ends[(place := bisect.bisect_right(ends, since)) : place + 1]:
            if (start := max(settings.start_of(end), since)) < link.until:
                yield settings.slot(start - link.most)


def wanted_floor(head: Head, page: Page) -> int:
    """For what could not be read or analysed. It may never be, so each review decides whether to wait on."""
    head, settings = still_wanted(head, page), page.settings
    ends = (*head.deferred, *head.gapped, *(failure.end for failure in head.failed))
    slots = (*(window.slot for window in head.unsealed[:1]), *(head.unsealed_slots or ()))
    return min(
        [
            settings.floor_at(head.done),
            *map(settings.floor_for, ends),
            *_first_twins(ends, head, page),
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
    needed = min(floor_for_twins(head, page), _floor_for_search(head, page))
    return min(needed, max(wanted_floor(head, page), waited_for(head, page)), aged)


def is_starved(head: Head, page: Page) -> bool:
    """Whether refreshes have left so little time for reissues that messages are staying on well past their time."""
    return floor_for_twins(head, page) < page.settings.floor_at(head.done - LONGEST_WAIT_S)
