"""The order in which a node's work gets its cores.

| Order | Work                                    | How the rest gives way                                      |
|-------|-----------------------------------------|-------------------------------------------------------------|
| 1     | Live records, and a period's result     |                                                             |
| 2     | Backlog                                 | It is slowed by back-pressure, and more so during a refresh |
| 3     | Early passes                            | They have a lower priority, and stop when a refresh begins  |
| 4     | Reissues, queries, long results, repair | Theirs is lower still, and they wait                        |
| 5     | Spare work on a mate's seat             | It has the lowest                                           |

The fourth never stops for good: it keeps a quarter of a contested core, and an analysis waits only so long in all.
Where that is not enough for the result to be on time, `refresh/overload.py` sheds more.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.identity.clocks import FOREVER
from shoal.refresh.work.plan import JobKind, Plan
from shoal.runtime.tasks import Signal

NICENESS: dict[JobKind, int] = {"refresh": 0, "early": 2, "reissue": 5, "query": 5, "long": 5}
NICENESS_FOR_A_MATE = 10
NICENESS_BESIDE_A_COURIER = -8
"""For a courier, and added for the seats that it serves. They need nothing of the node's loop, which keeps a seventh
of a contested core. Without the right to raise a priority they are the loop's equals. See journal/courier.md.
"""
MOST_RECORDS_AHEAD = 600_000  # of such a seat. A larger one computes for so long that it would starve the saving
GIVE_WAY = "reissue", "query", "long"
MOST_QUERIES = 4
LONGEST_WAIT_S = 30.0
MOST_OF_A_PERIOD = 0.1  # where refreshes fill most of each period, a reissue that waited for them would be starved
MOST_OF_A_PERIOD_IF_LARGE = 0.25  # a large team's refresh begins earlier, and one busy node holds all of it up


class Precedence:
    """`on_refreshing` is told whether this node has a seat in a refresh."""

    def __init__(self, on_refreshing: Callable[[bool], None]) -> None:
        self._seated: list[Plan] = []
        self._on_refreshing, self._changed = on_refreshing, Signal()

    @property
    def is_refreshing(self) -> bool:
        return any(plan.job.kind == "refresh" for plan in self._seated)

    @property
    def long_queries_since(self) -> int:
        """The earliest time that a long query here still reads. It reads its range more than once."""
        queries = (plan.job.scope for plan in self._seated if plan.job.kind == "query")
        return min((each.since for each in queries if each.end - each.start > LONGEST_WHOLE_S), default=FOREVER)

    async def until_its_turn(self, plan: Plan) -> None:
        """A query waits while there are enough older ones. All nodes go by one order, so none waits in a circle."""

        def older() -> set[str]:
            queries = (each for each in self._seated if each.job.kind == "query")
            return {each.attempt for each in queries if (each.made_at, each.attempt) < (plan.made_at, plan.attempt)}

        while plan.job.kind == "query" and len(older()) >= MOST_QUERIES:
            await self._changed.after(self._changed.count)

    async def between_refreshes(self) -> None:
        """Returns once this node has no seat in one, or has waited long enough."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT_S):
                while self.is_refreshing:
                    await self._changed.after(self._changed.count)

    async def pause_in_refreshes(self, pause: Callable[[bool], None]) -> None:
        """For a long result, which stands still in each for as long as anything waits for one."""
        try:
            while True:
                if self.is_refreshing:
                    pause(True)
                    await self.between_refreshes()
                    pause(False)
                await self._changed.after(self._changed.count)
        finally:
            pause(False)

    async def until_displaced(self, plan: Plan) -> None:
        while not any(other.displaces(plan) for other in self._seated):
            await self._changed.after(self._changed.count)

    @contextlib.contextmanager
    def seated(self, plan: Plan) -> Iterator[None]:
        self._seated.append(plan)
        self._announce()
        try:
            yield
        finally:
            self._seated.remove(plan)
            self._announce()

    async def give_way(self, hold: Callable[[bool], None], period_s: float = math.inf, is_large: bool = False) -> None:
        """Holds a query or a reissue whenever a refresh runs, until it has waited long enough."""
        share = MOST_OF_A_PERIOD_IF_LARGE if is_large else MOST_OF_A_PERIOD
        loop, left_s = asyncio.get_running_loop(), min(LONGEST_WAIT_S, share * period_s)
        while left_s > 0:
            hold(is_held := self.is_refreshing)
            began = loop.time()
            await self._changed.after(self._changed.count, left_s if is_held else None)
            left_s -= (loop.time() - began) * is_held
        hold(False)

    def _announce(self) -> None:
        self._on_refreshing(self.is_refreshing)
        self._changed.fire()
