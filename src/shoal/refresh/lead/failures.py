"""What is published and remembered of a range that cannot be analysed."""

import contextlib
import logging
from collections import deque
from collections.abc import AsyncIterator
from functools import partial

from msgspec.structs import replace

from shoal.ledger.interface import LedgerWentBack
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import MOST_FAILED, Failure
from shoal.refresh.archive.series import Replaced
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.lead.retention import LONGEST_WAIT_S
from shoal.refresh.result import Coverage, CoveredWindow, Result
from shoal.runtime.errors import described, is_machine_trouble
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import PASSING
from shoal.windows.calendar import Calendar
from shoal.windows.settings import Settings

RETRY_AFTER_PERIODS = 1, 8, 16  # and then the last, for as long as the range is retained
LONGEST_REASON = 200
MOST_REMEMBERED = 16  # leads take one range at a time, so a stand-in asks about the last or the last but one

log = logging.getLogger(__name__)


class CannotAnalyse(Exception):
    """The analysis itself failed."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason[:LONGEST_REASON])


class WhoErred(Call[list[str]]):
    """The route's nodes that have met an error while leading the range with this end."""

    route: Route
    end: int


class LeadErrors:
    """An error in a lead's own steps may be the node's, so it stands back. It is the range's once another meets one."""

    def __init__(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._ends = deque[int](maxlen=MOST_REMEMBERED)
        self.handlers: Handlers = {WhoErred: self._who_erred}

    @contextlib.asynccontextmanager
    async def judged(self, end: int) -> AsyncIterator[None]:
        """Turns an error that nobody expected into RetryLater or CannotAnalyse."""
        try:
            yield
        except (*PASSING, Replaced, LedgerWentBack, CannotAnalyse):
            raise
        except Exception as error:
            log.exception("The lead could not make a result.")
            if is_machine_trouble(error) or not await self._is_confirmed(end):
                raise RetryLater(described(error)) from error
            raise CannotAnalyse(described(error)) from error

    async def _is_confirmed(self, end: int) -> bool:
        if self._name not in self._calendar.urls:
            return False
        if end not in self._ends:
            self._ends.append(end)
        erred = await self._who_erred(WhoErred(Route.from_node(self._name, self._calendar), end))
        return len(erred) >= min(2, len(self._calendar.urls))

    async def _who_erred(self, call: WhoErred) -> list[str]:
        ask, away = partial(WhoErred, end=call.end), self._calendar.page.away
        return [self._name] * (call.end in self._ends) + await ask_the_rest(self._network, call.route, ask, away)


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
    """The range leaves every queue until its next try. One that no longer fits in the list joins the reissues."""
    tries = before.tries if (before := head.failure_of(end)) else 0
    periods = RETRY_AFTER_PERIODS[min(tries, len(RETRY_AFTER_PERIODS) - 1)]
    retry_at = max(head.done, end) + settings.at(max(head.done, end) + 1).every_s * periods
    if head.done < (given_up_at := end + settings.retain_s + LONGEST_WAIT_S):  # the floor then waits for one more try
        retry_at = min(retry_at, given_up_at)
    failure, rest = Failure(end, str(error), (), tries + 1, retry_at), head.without(end)
    failed = *rest.failed, failure
    return replace(rest, failed=failed[-MOST_FAILED:]).with_overflow([each.end for each in failed[:-MOST_FAILED]])
