"""Takes an erasure through its steps. They are in the calendar, so if the node that does this dies, another goes on."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from shoal.erasure.late_freeings import late_freeings_key
from shoal.erasure.late_names import late_names_key
from shoal.erasure.rewriting import CheckWindows, RewriteRest, RewriteWindows, WindowNow
from shoal.ledger.encrypted import PLAIN_HISTORY
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.versions import Archive
from shoal.refresh.everyone import Route
from shoal.runtime.duties import Streak, streak_of
from shoal.runtime.network import Call, Messenger
from shoal.runtime.tasks import PASSING, first_answer, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS, Erased, Erasure, erasure_key, number_at

LANE = 3  # its crew's first member does this; the audit log, the webhooks and the cases have the lanes before it
LANES_AT_ONCE = 16
CREW_PATIENCE_S = 600.0
POLL_S, RETRY_S = 0.25, 1.0
MOST_WAIT_FOR_REFRESH_S = 60.0

log = logging.getLogger(__name__)


class HasFollowed(Call[list[str]]):
    """Those of the route's nodes that have followed this step, or have at least done so `in_memory`."""

    route: Route
    step: int
    in_memory: bool = False


class Steps:
    """`rewrite_ledger` takes a person out of the entries that point at no object."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        archive: Archive,
        rewrite_ledger: Callable[[Erased], Awaitable[object]],
        find_again: Callable[[Erasure], Awaitable[Erasure]],
    ) -> None:
        self._name, self._calendar, self._ledger, self._network = name, calendar, ledger, network
        self._archive, self._rewrite_ledger, self._oldest_kept = archive, rewrite_ledger, 1
        self._find_again, self._settled_step = find_again, 0

    @property
    def is_ours(self) -> bool:
        crews = self._calendar.placement().crews
        return crews[LANE % len(crews)][0] == self._name

    async def run(self, due_step: int) -> None:
        """A restore leaves the entries of the erasures up to `due_step`, which are begun in turn."""
        with streak_of("finish an erasure") as streak:
            await self._run(due_step, streak)

    async def _run(self, due_step: int, streak: Streak) -> None:
        while True:
            seen = self._calendar.changed.count
            try:
                if self.is_ours:
                    if self._calendar.page.is_erasing:
                        await self._take_step()
                    else:
                        await (self._begin_next() if self._calendar.page.erasure_step < due_step else self._expire())
                streak.end()
                await self._calendar.changed.after(seen)
            except (*PASSING, Replaced) as error:
                streak.reason = str(error) or "a lead has just begun"
                streak.count += self._calendar.page.is_erasing  # so that status says what it waits for
                log.warning("An erasure cannot go on yet: %s", streak.reason)
                await asyncio.sleep(RETRY_S)

    async def until_followed(self, step: int) -> list[str]:
        """Returns the nodes that are away or cannot write, and so have not, once all others have."""

        async def behind(in_memory: bool) -> set[str]:
            call = HasFollowed(Route.from_node(self._name, self._calendar), step, in_memory)
            return self._calendar.urls.keys() - await self._network.call(self._name, call)

        while True:
            on_disk, page = await behind(in_memory=False), self._calendar.page
            if on_disk <= {*page.away} or (
                on_disk <= {*page.unusable} and await behind(in_memory=True) <= {*page.away}
            ):
                return sorted(on_disk)
            await asyncio.sleep(POLL_S)

    async def require_readable(self, erasure: Erasure) -> None:
        """One that could not get past its first step must not begin, since all later ones would wait for it."""
        await self._on_every_lane(partial(CheckWindows, erasure=replace(erasure, sightings={}, counted={}).encoded))

    async def _take_step(self) -> None:
        step, erased = self._calendar.page.erasure_step, Erased(self._calendar.erased.each[-1:])
        if step > self._settled_step:  # only once, or a step that keeps failing would keep replacing the lead
            await self.until_followed(step)
            await self.outlast_lead()
            self._settled_step = step
        resealed = await self._on_every_lane(partial(RewriteWindows, step=step))
        if step % STEPS == 2:
            await self._rewrite_ledger(erased)
            await self._on_every_lane(partial(RewriteRest, step=step, resealed=resealed))
            await self.purge()
        await self._calendar.update(lambda page: replace(page, erasure_step=max(page.erasure_step, step + 1)))
        log.info("Erasure %d has %s.", number_at(step), "left the windows" if step % STEPS == 1 else "ended")

    async def purge(self) -> None:
        """Makes the replaced values in the ledger's files unreadable."""
        if await self._ledger.get(PLAIN_HISTORY):
            await self._until_between_refreshes()
        await self._ledger.drop_history()

    async def _begin_next(self) -> None:
        number = number_at(self._calendar.page.erasure_step) + 1
        for erasure in await self._calendar.stored_erasures(number, number):
            await self._calendar.begin_erasure(await self._find_again(erasure))

    async def _on_every_lane(self, call_for: Callable[[int], Call[list[WindowNow]]]) -> list[WindowNow]:
        room = asyncio.Semaphore(LANES_AT_ONCE)

        async def on(lane: int) -> list[WindowNow]:
            async with room:
                crew = sorted(self._calendar.placement().crews[lane], key=self._network.is_down)
                asks = (partial(self._network.call, name, call_for(lane)) for name in crew)
                return await first_answer(asks, CREW_PATIENCE_S)

        return [each for some in await together(map(on, range(self._calendar.settings.lanes))) for each in some]

    async def outlast_lead(self) -> None:
        """The lead's seats may have begun before this step. It is replaced, once it has published its first result.

        One that is far behind begins the next at once, in the same term. That is not waited for.
        """
        head = await self._archive.fresh_head()
        term, done = head.term, head.done
        while (head.term, head.done) == (term, done) and head.claimed_for > done:
            await self._archive.changed.after(self._archive.changed.count, RETRY_S)
            head = await self._archive.fresh_head()
        if head.term == term:
            await self._archive.advance(head, replace(head, term=term + 1))

    async def _until_between_refreshes(self) -> None:
        """The ledger pauses while it writes its files anew."""
        for _ in range(int(MOST_WAIT_FOR_REFRESH_S / POLL_S)):
            if self._archive.head.claimed_for <= self._archive.head.done:
                return
            await asyncio.sleep(POLL_S)

    async def _expire(self) -> None:
        """Once none of its records could be saved again, an erasure's hashes go too."""
        page, kept = self._calendar.page, self._calendar.erased.each
        if (oldest := kept[0].number if kept else number_at(page.erasure_step) + 1) > self._oldest_kept:
            for key in (erasure_key, late_names_key, late_freeings_key):
                await self._ledger.delete(key(0), key(oldest))
            self._oldest_kept = oldest
