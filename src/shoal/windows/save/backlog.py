"""Backlog takes what live records and the newest result leave: its requests wait in turn, with their bodies unread."""

from collections.abc import Callable

from shoal.windows.calendar import Page
from shoal.windows.save.waiting import FairQueue
from shoal.windows.settings import Window

LIVE_FOR_S = 10.0
MOST_BYTES = 24 << 20  # under way at once. More would add no throughput, and live records would queue behind it
MOST_BYTES_GIVING_WAY = 3 << 20


def is_backlog(ts: float, now: float, page: Page) -> bool:
    """Under a replay clock, records are live until their slot has closed."""
    return ts < now - LIVE_FOR_S if page.clock is None else page.settings.slot(ts) <= page.closed


def may_be_put_off(own_slot: int, window: Window) -> bool:
    """A window that is full of backlog still takes the records that are only just late."""
    return own_slot < window.slot - 1


class BacklogQueue(FairQueue):
    def __init__(self, must_give_way: Callable[[], bool]) -> None:
        super().__init__(lambda: MOST_BYTES_GIVING_WAY if must_give_way() else MOST_BYTES, "batches of backlog")
