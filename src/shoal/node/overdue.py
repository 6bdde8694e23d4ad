"""Notices that messages or results are well past their time, whatever has stopped their expiry."""

from shoal.refresh.archive.versions import Archive
from shoal.windows.calendar import Page

LEAST_SLACK_S = 7_200  # twice as long as expiry waits for a reissue
SETTLED_AFTER = 8  # versions; expiry follows a refresh, so after a leap of the clock it is behind for a moment


async def overdue_stores(archive: Archive, page: Page) -> list[str]:
    """Those that have something which is a further retention past its time."""
    head, long, settings = archive.head, archive.long.head, page.settings
    if not (settled := await archive.pointers(range(head.version - 4 * SETTLED_AFTER, head.version - SETTLED_AFTER))):
        return []
    due = page.aged_to(max(each.end for each in settled)) - max(page.timing.retain_s, LEAST_SLACK_S)
    oldest, oldest_long = [
        await archive.pointer(await archive.first_kept(each, lambda _: True)) for each in (head, long)
    ]
    results_from = settings.result_life.oldest_at(due)
    is_overdue = {
        "messages": page.floor < settings.floor_at(due),
        "results": oldest and oldest.end < results_from,
        "long results": oldest_long and oldest_long.end < results_from,
    }
    return [store for store in is_overdue if is_overdue[store]]
