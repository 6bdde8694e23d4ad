"""When each of a webhook's calls is due, so that none waits for another that keeps failing."""

import time
from collections import defaultdict
from collections.abc import Hashable, Iterable
from functools import partial

from shoal.casework.events.feed import Owed
from shoal.casework.events.receiver import Backoff, CallFailure

LONGEST_PAUSE_S = 15.0  # before any call, to a receiver that seems down
LONGEST_RETRY_PAUSE_S = 60.0  # of one event
LONGEST_GAP_S = 5.0  # between repeats that fail, so that thousands of refused events are no flood


class Turns:
    """Each event has its own pause. Verdicts' repeats have their own gaps, so no number of alerts delays them."""

    def __init__(self) -> None:
        self._any_call = Backoff(LONGEST_PAUSE_S)
        self._gaps = {is_urgent: Backoff(LONGEST_GAP_S) for is_urgent in (True, False)}
        self._pauses = defaultdict[Hashable, Backoff](partial(Backoff, LONGEST_RETRY_PAUSE_S))
        self._due_at, self._last_repeat_was_urgent = dict[Hashable, float](), False

    def in_order(self, every: Iterable[Owed]) -> list[Owed]:
        """First tries go first, and of those verdicts. Verdicts' repeats take turns with the others'.

        Within each kind, what has been due longest goes first.
        """
        owed, now = list(every), time.monotonic()
        self._due_at = {each.key: self._due_at.get(each.key, now) for each in owed}
        for key in self._pauses.keys() - self._due_at.keys():
            del self._pauses[key]

        def place(each: Owed) -> tuple[bool, bool, float]:
            goes_later = each.is_urgent == (each.tries > 0 and self._last_repeat_was_urgent)
            return each.tries > 0, goes_later, self._due_at[each.key]

        return sorted(owed, key=place)

    def wait_s(self, owed: Owed) -> float:
        own_s = max(self._due_at[owed.key] - time.monotonic(), self._gaps[owed.is_urgent].left_s)
        return max(0.0, self._any_call.left_s, own_s if owed.tries else 0.0)

    def note(self, owed: Owed, failure: CallFailure | None) -> None:
        if failure and failure.is_general:
            self._any_call.fail()
        else:
            self._any_call.reset()
        if failure:
            (pause := self._pauses[owed.key]).fail()
            self._due_at[owed.key] = time.monotonic() + pause.left_s
        if owed.tries:
            self._last_repeat_was_urgent = owed.is_urgent
            (self._gaps[owed.is_urgent].fail if failure else self._gaps[owed.is_urgent].reset)()
