"""What is published and remembered of a range that cannot be analysed."""

import contextlib
import logging
from collections.abc import Iterator

from msgspec.structs import replace

from shoal.ledger.interface import LedgerWentBack
from shoal.refresh.archive.entries import MOST_FAILED, Failure, Head
from shoal.refresh.archive.versions import Replaced
from shoal.refresh.lead.casualties import CannotAnalyse
from shoal.refresh.result import Coverage, CoveredWindow, Result
from shoal.runtime.errors import described
from shoal.runtime.tasks import PASSING
from shoal.windows.settings import Settings

RETRY_BACK_OFF = 8  # 1, 8 and 64 periods: three more tries in a day of quarter hours

log = logging.getLogger(__name__)


class NotTried(CannotAnalyse):
    """The range overlaps one whose casualties are still away. That says nothing of it, so it costs no try."""


@contextlib.contextmanager
def errors_as_failure() -> Iterator[None]:
    """An error that stopped the lead would stop each of its stand-ins too."""
    try:
        yield
    except (*PASSING, Replaced, LedgerWentBack, CannotAnalyse):
        raise
    except Exception as error:
        log.exception("The lead could not make a result.")
        raise CannotAnalyse(described(error)) from error


def uncounted(end: int, settings: Settings) -> Result:
    """Every window is missing, so that a client that knows nothing of failures cannot take it for a quiet period."""
    start = end - settings.horizon_s
    windows = [
        CoveredWindow(lane, slot * settings.window_s, "missing", None, [], 0, None)
        for lane, slot in settings.windows_in(settings.slots(start, end))
    ]
    coverage = Coverage(windows, [])
    return Result(
        version=None, start=start, end=end, read_through=end, messages=0, users=0, fit=0.0, groups=[], coverage=coverage
    )


def with_failure(head: Head, end: int, error: CannotAnalyse, settings: Settings) -> Head:
    """The range leaves every queue until its next try. One that only overlaps a deadly range is not deadly itself."""
    if before := head.failure_of(end):
        tries, casualties = before.tries, before.casualties or error.casualties
    else:
        overlaps = head.deadly_within(end - settings.horizon_s, end, settings.horizon_s)
        tries, casualties = 0, () if overlaps else error.casualties
    periods, tries = (1, tries) if isinstance(error, NotTried) else (RETRY_BACK_OFF**tries, tries + 1)
    retry_at = max(head.done, end) + settings.every_s * periods
    rest = head.without(end)
    return replace(rest, failed=(*rest.failed, Failure(end, str(error), casualties, tries, retry_at))[-MOST_FAILED:])
