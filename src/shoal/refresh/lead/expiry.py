"""Shows an admin the uncounted messages that are kept past their time, and gives them up when asked."""

from collections.abc import Iterable
from itertools import pairwise

from msgspec.structs import replace

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.expiry_answer import ExpiredTime, Expiry, UncountedRange, UnsealedWindow
from shoal.refresh.lead import retention
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window

HAS_GAPS = "it has missing windows"


def uncounted_ranges(head: Head, page: Page) -> list[UncountedRange]:
    head, settings = retention.still_wanted(head, page), page.settings
    slots = (*(window.slot for window in head.unsealed), *(head.unsealed_slots or ()))
    gapped = (
        *head.gapped,
        *(settings.end_after(slot * settings.window_s) for slot in slots if page.may_have_kept(slot)),
    )
    reasons = dict.fromkeys(gapped, HAS_GAPS) | dict.fromkeys(head.deferred, "it waits to be made again")
    reasons |= {each.end: f"it could not be analysed ({each.reason})" for each in head.failed}
    return [UncountedRange(end, reasons[end]) for end in sorted(reasons) if page.retains(end)]


async def unsealed_windows(head: Head, page: Page, seals: Seals) -> list[Window]:
    """Oldest first. The head lists those that the lead has found, so only newer slots are looked through."""
    settings = page.settings
    first = max(min([settings.slot(head.reviewed), *(head.unsealed_slots or ())]), page.kept.oldest)
    windows = {*settings.windows_in(list(page.opened_in(first, page.closed + 1))), *head.unsealed}
    windows = await seals.unsealed(windows)
    return sorted((each for each in windows if page.may_have_kept(each.slot)), key=lambda each: (each.slot, each.lane))


async def described(calendar: Calendar, archive: Archive, seals: Seals) -> Expiry:
    head = await archive.fresh_head()
    page = await calendar.refresh()
    window_s = page.settings.window_s

    def shown(window: Window) -> UnsealedWindow:
        away = [name for name in calendar.placement(window.slot).crews[window.lane] if name in page.away]
        start = window.slot * window_s
        return UnsealedWindow(window.lane, start, start + window_s, away, page.is_written_off(window.slot))

    return Expiry(
        kept_from=page.kept.oldest * window_s,
        held_s=max(page.settings.floor_at(head.done) - page.kept.oldest, 0) * window_s if head.done else 0,
        given_up=page.given_up or None,
        waits_for=uncounted_ranges(head, page),
        unsealed=list(map(shown, await unsealed_windows(head, page, seals))),
        expired=[ExpiredTime(one.stop * window_s, other.start * window_s) for one, other in pairwise(page.kept.runs)],
    )


async def note_salvaged(calendar: Calendar, archive: Archive, seals: Seals, starts: Iterable[float]) -> None:
    """Writes off the windows that start at these times, if they are still unsealed."""
    head, wanted = await archive.fresh_head(), set(map(calendar.settings.slot, starts))
    unsealed = await unsealed_windows(head, await calendar.refresh(), seals)
    if slots := wanted.intersection(each.slot for each in unsealed):
        await calendar.update(lambda page: page.with_salvaged(slots))


async def give_up(calendar: Calendar, archive: Archive, through: float) -> None:
    """Lets the uncounted ranges that end by then expire. It expires them itself, since full disks stop the lead."""
    head = await archive.fresh_head()
    if ends := [each.end for each in uncounted_ranges(head, await calendar.refresh()) if each.end <= through]:
        await calendar.update(lambda page: replace(page, given_up=max(page.given_up, *ends)))
    if calendar.page.given_up:
        await calendar.keep_only(retention.to_keep(head, calendar.page))
