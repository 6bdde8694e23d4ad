"""Which slots to keep. A message expires only once a version has counted it, it is gone, or it is given up."""

import bisect
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import pairwise

from msgspec.structs import replace

from shoal.identity.twins import far_spans
from shoal.refresh.archive.entries import Head
from shoal.windows.calendar import Page
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.calendar.stretches import Stretch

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


def _floor_for_review(head: Head, page: Page) -> int:
    """For the late records that have not been looked at yet."""
    return page.settings.floor_at(max(head.reviewed, page.first * page.settings.window_s))


def needed_floor(head: Head, page: Page) -> int:
    """For those, and the ranges that wait to be made again."""
    head = still_wanted(head, page)
    return min([_floor_for_review(head, page), *map(page.settings.floor_for, (*head.stale, *(head.overflow or ())))])


def floor_for_twins(head: Head, page: Page) -> int:
    """The same, with the twins of those ranges' far copies."""
    return KeptSlots.of(_floor_for_review(head, page), _for_reissues(head, page)).oldest


def _floor_for_search(head: Head, page: Page) -> int:
    """A search that has not ended may find twins in all that was retained when it fell due. It may never end."""
    since, settings = head.reviewed if head.unsearched is None else head.unsearched, page.settings
    floor = settings.floor_at(max(since, head.reviewed - LONGEST_WAIT_S, page.first * settings.window_s))
    return max(floor, settings.slot(page.given_up)) if page.given_up else floor


def usual_floor(head: Head, page: Page) -> int:
    """Where it would be if no range were waiting."""
    aged = page.settings.floor_at(page.aged_to(head.done))
    return min(_floor_for_review(head, page), _floor_for_search(head, page), aged)


def _first_twins(ends: list[int], head: Head, page: Page) -> Iterator[int]:
    """For each link, the first slot in which these ranges have twins, unless all of those have expired."""
    settings = page.settings
    for link in (each for each in head.plain_links if each.most):
        since = max(link.since, page.kept_from(ends[0] - 1) + link.least)
        for end in ends[(place := bisect.bisect_right(ends, since)) : place + 1]:
            if (start := max(settings.start_of(end), since)) < link.until:
                yield settings.slot(start - link.most)


def _read_by(ends: Iterable[int], head: Head, page: Page) -> Iterator[Stretch]:
    """For each run of these ranges, the slots from its first twins or its look-back to the last of its later copies."""
    settings, ends = page.settings, sorted(set(ends))
    firsts = [place for place, end in enumerate(ends) if not place or settings.start_of(end) > ends[place - 1]]
    for run in (ends[first:stop] for first, stop in pairwise([*firsts, len(ends)])):
        horizon_s = max(settings.at(end).horizon_s for end in run)
        far = far_spans(min(map(settings.start_of, run)), run[-1], head.plain_links, head.clocks, horizon_s)
        until = max([run[-1] + horizon_s, *(until for _, until in far)])
        yield min([*map(settings.floor_for, run), *_first_twins(run, head, page)]), settings.slots(0, until).stop


def _for_reissues(head: Head, page: Page) -> Iterator[Stretch]:
    head = still_wanted(head, page)
    return _read_by((*head.stale, *(page.settings.ends(*head.overflow) if head.overflow else ())), head, page)


def _for_uncounted(head: Head, page: Page) -> Iterator[Stretch]:
    """A window with no seal may have late records of any range that was retained in its time."""
    head, settings = still_wanted(head, page), page.settings
    yield from _read_by((*head.deferred, *head.gapped, *(failure.end for failure in head.failed)), head, page)
    for first, last in filter(None, {head.unsealed_slots, *((each.slot, each.slot) for each in head.unsealed)}):
        floor, until = settings.floor_at(settings.period_of(first)), settings.end_after(last * settings.window_s)
        until += (horizon_s := settings.longest_horizon_s)
        far = far_spans(floor * settings.window_s, until, head.plain_links, head.clocks, horizon_s)
        yield floor, settings.slots(0, max([until + horizon_s, *(each for _, each in far)])).stop


def wanted_floor(head: Head, page: Page) -> int:
    """For what could not be read or analysed. It may never be, so each review decides whether to wait on."""
    return KeptSlots.of(page.settings.floor_at(head.done), _for_uncounted(head, page)).oldest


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
    """The oldest slot to keep."""
    wanted = max(wanted_floor(head, page), waited_for(head, page))
    return min(usual_floor(head, page), floor_for_twins(head, page), wanted)


def to_keep(head: Head, page: Page) -> KeptSlots:
    """Of the slots from there on that are past their time, only those near a waiting range.

    Its reissue may hand messages to its neighbours, which must then be made again too. What has never been analysed may
    bear on a whole retention of later ranges. For the same reasons, a held stretch goes only once nothing in it waits.
    """
    kept = KeptSlots(floor(head, page))
    settings, wanted = page.settings, still_wanted(head, page)
    near = 2 * settings.slot(settings.longest_horizon_s)
    waiting = [(a - near, b + near) for a, b in (*_for_reissues(head, page), *_for_uncounted(head, page))]
    for slot in {*(settings.slot(each.end) for each in wanted.failed), *(each.slot for each in wanted.unsealed)}:
        waiting.append((slot, slot + settings.slot(settings.at(slot * settings.window_s).retain_s) + near))
    in_use = KeptSlots.of(usual_floor(head, page), waiting)
    whole = [(start, stop) for start, stop in page.held if in_use.has_any(start, stop - 1)]
    return kept.narrowed_to(KeptSlots.of(in_use.floor, [*in_use.held, *whole]))


def is_starved(head: Head, page: Page) -> bool:
    """Whether refreshes have left so little time for reissues that messages are staying on well past their time."""
    return floor_for_twins(head, page) < page.settings.floor_at(head.done - LONGEST_WAIT_S)
