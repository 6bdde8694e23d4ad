"""One node calls the webhooks. It has a task for each, so that a dead receiver holds up no other."""

from collections.abc import Awaitable, Callable
from functools import partial

from shoal.casework.events import log as event_log
from shoal.casework.events import webhooks
from shoal.casework.events.delivery import WebhookCalls
from shoal.casework.service import Casework
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.versions import Archive
from shoal.runtime.duties import supervised
from shoal.runtime.tasks import Once, Signal, first_done, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import due_step

LANE = 1  # its crew's first member sends; the audit log has lane 0


class Sender:
    def __init__(self, name: str, calendar: Calendar, ledger: Ledger, archive: Archive, casework: Casework) -> None:
        self._name, self._calendar, self._ledger = name, calendar, ledger
        self._archive, self._casework = archive, casework
        self._delivering, self._news = Once[str, None](), Signal()
        self._deliveries = dict[str, WebhookCalls]()

    @property
    def failing(self) -> list[str]:
        """The ids of the webhooks that this node calls, and that are in trouble."""
        return [id for id, each in self._deliveries.items() if each.is_failing]

    def _is_ours(self) -> bool:
        crews = self._calendar.placement().crews
        return crews[LANE % len(crews)][0] == self._name

    async def keep_sending(self) -> None:
        """The other nodes only wait. When the sender is marked away, the next in its crew takes over."""
        step = await due_step(self._ledger)
        await self._calendar.until(lambda page: page.erasure_step >= step)
        while True:
            await self._calendar.until(lambda _: self._is_ours())
            await first_done(
                self._calendar.until(lambda _: not self._is_ours()),
                self._follow(event_log.STAMP, self._collect),
                self._follow(webhooks.STAMP, self._start_deliveries),
                self._follow_versions(self._archive.changed),
                self._follow_versions(self._archive.long.changed),
            )
            self._news.fire()

    async def _follow(self, stamp: str, step: Callable[[], Awaitable[None]]) -> None:
        revision = 0
        while True:
            await keep_trying(step, "look for events")
            revision = (await keep_trying(partial(self._ledger.watch, stamp, revision), "wait for events")).revision

    async def _follow_versions(self, changed: Signal) -> None:
        """The webhooks are listed again at each new version."""
        while True:
            count = changed.count
            await keep_trying(self._start_deliveries, "list the webhooks")
            await changed.after(count)

    async def _collect(self) -> None:
        if await self._casework.events.collect():
            self._news.fire()
            await self._casework.events.trim()

    async def _start_deliveries(self) -> None:
        for webhook in await self._casework.webhooks.listed():
            self._delivering.start(
                webhook.id, partial(supervised, "call a webhook", partial(self._deliver, webhook.id))
            )
        self._news.fire()

    async def _deliver(self, id: str) -> None:
        """Until the webhook is removed, or another node takes over."""
        delivery = WebhookCalls(id, self._calendar.urls[self._name], self._calendar, self._archive, self._casework)
        self._deliveries[id] = delivery
        while self._is_ours():
            count = self._news.count
            wait_s = await keep_trying(delivery.round, "note a webhook's progress")
            if delivery.is_removed and count == self._news.count:
                break
            await self._news.after(count, wait_s)
        del self._deliveries[id]
