"""What is published and remembered of a range that cannot be analysed."""

import contextlib
import logging
from collections.abc import Iterator

from msgspec.structs import replace

from shoal.ledger.interface import LedgerWentBack
from shoal.refresh.archive.entries import MOST_FAILED, Failure, Head
from shoal.refresh.archive.versions import Replaced
from shoal.refresh.result import Coverage, CoveredWindow, Result
from shoal.runtime.errors import described
from shoal.runtime.tasks import PASSING
from shoal.windows.settings import Settings

RETRY_BACK_OFF = 8  # 1, 8 and 64 periods: three more tries in a day of quarter hours
LONGEST_REASON = 200

log = logging.getLogger(__name__)


class CannotAnalyse(Exception):
    """The analysis itself failed."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason[:LONGEST_REASON])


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
    start = settings.start_of(end)
    windows = [
        CoveredWindow(lane, slot * settings.window_s, "missing", None, [], 0, None)
        for lane, slot in settings.windows_in(settings.slots(start, end))
    ]
    coverage = Coverage(windows, [])
    return Result(
        version=None, start=start, end=end, read_through=end, messages=0, users=0, fit=0.0, groups=[], coverage=coverage
    )


def with_failure(head: Head, end: int, error: CannotAnalyse, settings: Settings) -> Head:
    """The range leaves every queue until its next try."""
    tries = before.tries if (before := head.failure_of(end)) else 0
    retry_at = max(head.done, end) + settings.at(max(head.done, end) + 1).every_s * RETRY_BACK_OFF**tries
    failure, rest = Failure(end, str(error), (), tries + 1, retry_at), head.without(end)
    return replace(rest, failed=(*rest.failed, failure)[-MOST_FAILED:])
