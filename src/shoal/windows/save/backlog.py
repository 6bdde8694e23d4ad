"""Backlog takes what live records and the newest result leave: its requests wait in turn, with their bodies unread."""

import statistics
from collections import deque
from collections.abc import Callable, Hashable

from shoal.windows.calendar import Page
from shoal.windows.save.waiting import FairQueue
from shoal.windows.settings import Window

LIVE_FOR_S = 10.0
MOST_BYTES = 24 << 20  # under way at once. More would add no throughput, and live records would queue behind it
MOST_BYTES_GIVING_WAY = 3 << 20
RECENT_REQUESTS, TOGETHER_WITHIN_S = 128, 900.0
DOUBLED_BEHIND_S, MOST_DOUBLINGS = 5.0, 2


def is_backlog(ts: float, now: float, page: Page) -> bool:
    """Under a replay clock, records are live until their slot has closed."""
    return ts < now - LIVE_FOR_S if page.clock is None else page.settings.slot(ts) <= page.closed


def may_be_put_off(own_slot: int, window: Window) -> bool:
    """A window that is full of backlog still takes the records that are only just late."""
    return own_slot < window.slot - 1


class BacklogQueue(FairQueue):
    def __init__(self, must_give_way: Callable[[], bool]) -> None:
        super().__init__(lambda: MOST_BYTES_GIVING_WAY if must_give_way() else MOST_BYTES, "batches of backlog")
        self._recent = deque[tuple[Hashable, float]](maxlen=RECENT_REQUESTS)

    def weight_for(self, sender: Hashable, ts: float) -> float:
        """The share of a request whose records are of this time. It keeps relays that catch up together in step.

        Otherwise a message's copies arrive over many windows, each of which stores, indexes and reads it again.
        """
        self._recent.append((sender, ts))
        behind_s = statistics.median_low(dict(self._recent).values()) - ts
        doublings = behind_s / DOUBLED_BEHIND_S * (abs(behind_s) < TOGETHER_WITHIN_S)
        return float(2 ** max(min(doublings, MOST_DOUBLINGS), -MOST_DOUBLINGS))
