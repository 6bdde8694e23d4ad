"""Which long range is due. No I/O."""

from shoal.records.question import Question
from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.long.hour import hours_of
from shoal.refresh.work.scope import look_back
from shoal.windows.calendar import Page

LARGE_HOUR_RECORDS = 2_000_000  # in one lane; counting these takes about 10 s


def newest_end(head: Head, long: LongHead, page: Page) -> int:
    """That of the newest long range whose windows the lead has reviewed, or 0 if there are no long results."""
    return max(head.reviewed // every_s * every_s, long.done) if (every_s := _every_s(page)) else 0


def waits_for_copies(end: int, long: LongHead, head: Head, page: Page) -> bool:
    """An hour is counted again once the horizon after it has closed. A large one waits for that, and is counted once.

    A replay clock may stop at any time, so it never waits.
    """
    settings, horizon_s = page.settings, page.settings.at(end).horizon_s
    is_large = long.records > LARGE_HOUR_RECORDS * long.hours * settings.lanes
    return is_large and settings.clock is None and head.reviewed - end < horizon_s <= settings.long_every_s // 2


def next_end(long: LongHead, page: Page) -> int | None:
    """That of the range which is being waited for, or else of the next to close."""
    if not (every_s := _every_s(page)):
        return None
    following = (max(long.done, page.first * page.settings.window_s) // every_s + 1) * every_s
    return max(following, page.closed_through // every_s * every_s)


def _every_s(page: Page) -> int:
    return 0 if page.settings.single_use else page.settings.long_every_s


def range_to(end: int, page: Page) -> Question | None:
    """The long range that ends then, if any of it is retained.

    It leaves out what would expire before the next one is due, so the newest result can always be verified.
    """
    settings = page.settings
    until_next_s = min(settings.long_every_s, settings.at(end).retain_s // 2)
    lasting = int(settings.message_life.oldest_at(end + until_next_s))
    return retained_part(max(end - settings.long_horizon_s, lasting), end, page)


def retained_part(start: int, end: int, page: Page) -> Question | None:
    """The range from its first hour that can still be counted."""
    start = max(start, page.lost_before * page.settings.window_s)
    hours = hours_of(start, end) if start < end else []
    return next((Question(each.start, end) for each in hours if is_retained(Question(each.start, end), page)), None)


def is_retained(question: Question, page: Page) -> bool:
    return page.settings.slot(look_back(question.start, question.end, page.settings)) >= page.floor


def can_finish(question: Question, began: Page, page: Page) -> bool:
    """Whether a pass that `began` then has lost no window to expiry. A young cluster has none at its range's start.

    A replay's clock may have jumped meanwhile, so its pass begins again.
    """
    first = page.settings.slot(look_back(question.start, question.end, page.settings))
    is_empty = page.clock is None and next(began.opened_in(first, page.floor), None) is None
    return is_empty or is_retained(question, page)


def why_none(long: LongHead, page: Page) -> str:
    """Why there is no long result to show."""
    if not page.settings.long_every_s:
        return "long results are turned off; see `shoal settings --long-every`"
    return "no long result has been published yet" + (f", because {long.failure}" if long.failure else "")
