"""Backlog takes what live records and the newest result leave: its requests wait in turn, with their bodies unread.

A large backlog is collected in windows that are still far from their close. See journal/collecting-backlog.md.
"""

import statistics
from collections import Counter, deque
from collections.abc import Callable, Hashable

from shoal.runtime.memory import memory_limit
from shoal.windows.calendar import Page
from shoal.windows.load import NodeLoad
from shoal.windows.save.admission import BACKLOG_AIM_S, SavingLimit
from shoal.windows.save.waiting import FairQueue
from shoal.windows.settings import Settings, Window

LIVE_FOR_S = 10.0
MOST_BYTES = min(24 << 20, memory_limit() // 128)
"""Under way at once. More would add no throughput, and live records would queue behind it. Each takes about eight."""
MOST_BYTES_GIVING_WAY = min(3 << 20, MOST_BYTES)
GIVES_WAY_FOR = 0.2  # of each period
STANDS_FROM_S, MOST_STANDING_S, MOST_STANDING_SHARE = 2.0, 12.0, 1 / 3  # before a period's end, in all, and of it
CLOSE_KNOWN_AFTER_S = 1.0
RECENT_REQUESTS, TOGETHER_WITHIN_S = 128, 900.0
DOUBLED_BEHIND_S, MOST_DOUBLINGS = 5.0, 2
COLLECTED_FOR_S, MOST_COLLECTED_SLOTS = 120, 4
LEAST_STORING_S, MOST_STORING_S = 10, 30
LEAST_COLLECTED_BYTES = 4 << 20  # that a node has taken in two slots. Less is cheap anywhere, so it need not wait


def is_backlog(ts: float, now: float, page: Page) -> bool:
    """Under a replay clock, records are live until their slot has closed."""
    return ts < now - LIVE_FOR_S if page.clock is None else page.settings.slot(ts) <= page.closed


def may_give_way(now: float, page: Page) -> bool:
    """To a refresh, but only early in a period. Late refreshes follow each other without a break."""
    period_s = page.timing.every_s
    return page.clock is not None or (now - page.settings.grace_s) % period_s < GIVES_WAY_FOR * period_s


def must_stand_still(now: float, page: Page, awaits_result: bool) -> bool:
    """Around a period's end, until its result is out. What is under way when it begins is saved by the close."""
    period_s = page.timing.every_s
    stood_s = (now + STANDS_FROM_S) % period_s
    is_closing = stood_s < STANDS_FROM_S + page.settings.grace_s + CLOSE_KNOWN_AFTER_S
    return (is_closing or awaits_result) and stood_s < min(MOST_STANDING_S, MOST_STANDING_SHARE * period_s)


def may_be_put_off(own_slot: int, window: Window) -> bool:
    """A window that is full of backlog still takes the records that are only just late."""
    return own_slot < window.slot - 1


def storing_s(settings: Settings) -> int:
    """How long before its end a window stops collecting, to store what it has. 0 if windows are too short for that."""
    is_possible = settings.clock is None and settings.window_s >= LEAST_STORING_S
    return min(settings.window_s, MOST_STORING_S) * is_possible


def collected_slots(settings: Settings) -> int:
    """One slot in so many collects."""
    return min(max(COLLECTED_FOR_S // settings.window_s, 1), MOST_COLLECTED_SLOTS) if storing_s(settings) else 1


def collecting_slot(now: float, settings: Settings) -> int:
    """It is the same on every node, so a message's copies meet there however far their relays have drifted apart."""
    first = settings.slot(now + storing_s(settings))
    return first + -first % collected_slots(settings)


def opened_ahead_s(settings: Settings) -> int:
    """How long before its start a slot may be opened: to collect, to pass over a lost crew, or for an early line."""
    return storing_s(settings) + collected_slots(settings) * settings.window_s


class Collector:
    """Says which of a node's records go to the collecting slot, and not to the first open one."""

    def __init__(self) -> None:
        self._bytes = Counter[int]()  # of old records, by the slot in which they came

    def is_collecting(self, page: Page) -> bool:
        return self._bytes[page.closed] + self._bytes[page.closed + 1] >= LEAST_COLLECTED_BYTES

    def moves(self, parcels: dict[Window, bytes], now: float, page: Page) -> dict[Window, Window]:
        """None is moved that would wait longer than it has already, or would be too old by then."""
        settings, present = page.settings, page.closed + 1
        recent = present - collected_slots(settings)
        if not (storing_s(settings) and (old := [own for own in parcels if own.slot < recent])):
            return {}
        self._bytes = Counter({slot: self._bytes[slot] for slot in (present - 1, present)})
        self._bytes[present] += sum(len(parcels[own]) for own in old)
        if not self.is_collecting(page) or (slot := collecting_slot(now, settings)) <= present:
            return {}
        oldest = settings.oldest_in(slot)
        return {own: Window(own.lane, slot) for own in old if own.slot >= oldest}


class BacklogQueue(FairQueue):
    def __init__(self, must_give_way: Callable[[], bool], load: NodeLoad) -> None:
        def most_bytes() -> int:
            return min(MOST_BYTES_GIVING_WAY if must_give_way() else MOST_BYTES, self.limit.nbytes)

        super().__init__(most_bytes, "batches of backlog")
        self.limit = SavingLimit(load, BACKLOG_AIM_S, MOST_BYTES_GIVING_WAY, MOST_BYTES, self.tighten)
        self._recent = deque[tuple[Hashable, float]](maxlen=RECENT_REQUESTS)

    def weight_for(self, sender: Hashable, ts: float) -> float:
        """The share of a request whose records are of this time. It keeps relays that catch up together in step.

        Otherwise a message's copies arrive over many windows, each of which stores, indexes and reads it again.
        """
        self._recent.append((sender, ts))
        behind_s = statistics.median_low(dict(self._recent).values()) - ts
        doublings = behind_s / DOUBLED_BEHIND_S * (abs(behind_s) < TOGETHER_WITHIN_S)
        return float(2 ** max(min(doublings, MOST_DOUBLINGS), -MOST_DOUBLINGS))
