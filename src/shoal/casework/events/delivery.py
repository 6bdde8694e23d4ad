"""One webhook's calls: which to make next, when, and what to note of how they went."""

import asyncio
import logging
import time
from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import asdict, replace

from shoal.casework.events.alerts import AlertReport
from shoal.casework.events.bodies import Event
from shoal.casework.events.feed import EventFeed, Owed
from shoal.casework.events.log import Logged, Subscription
from shoal.casework.events.log_feed import LogFeed
from shoal.casework.events.receiver import CallFailure, post, request_for
from shoal.casework.events.turns import Turns
from shoal.casework.events.version_feed import VersionFeed
from shoal.casework.events.webhook import Webhook
from shoal.casework.service import Casework
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar

ROUND_S = 2.0  # progress is noted this often, so a sender that dies leaves few calls to be repeated

log = logging.getLogger(__name__)


class WebhookCalls:
    """Links lead to `console`, unless the webhook names its own."""

    def __init__(self, id: str, console: str, calendar: Calendar, archive: Archive, casework: Casework) -> None:
        self._id, self._console, self._calendar = id, console, calendar
        self._archive, self._casework = archive, casework
        self._turns = Turns()
        self.is_removed = self.is_failing = False

    async def round(self) -> float | None:
        """Makes the calls that are due. Returns the seconds until the next are, or None if nothing is owed."""
        casework, stored = self._casework, await self._casework.webhooks.progress(self._id)
        self.is_removed = stored is None
        if stored is None:
            return None
        (before, revision), subscribed = stored, await casework.events.subscription(self._id)
        self.is_failing = bool(before.webhook.trouble)  # perhaps from before a restart, or from another sender
        sources = before.webhook.events, self._archive, self._report, casework.queue.related
        versions = VersionFeed(before.place, *sources)
        long = VersionFeed(before.long, *sources, long=True) if before.long else None
        logged = self._log_feed(subscribed[0], before.webhook) if subscribed else None
        feeds: list[EventFeed] = [each for each in (logged, versions, long) if each]
        has_more = any([await feed.queue_more() for feed in feeds])
        due = [each for each in self._owed(feeds) if not (has_more and each.tries)]
        webhook = await self._call(before.webhook, due)

        left, after = self._owed(feeds), replace(before.at(versions.place), long=long.place if long else UNSET)
        trouble = webhook.trouble if webhook.is_gone or (left and left[-1].tries) else None
        expired = webhook.expired + sum(feed.expired for feed in feeds)
        after = replace(
            after, webhook=replace(webhook, through=after.webhook.through, trouble=trouble, expired=expired)
        )
        if subscribed and logged and logged.subscription != subscribed[0]:
            await casework.events.advance(self._id, subscribed[1], logged.subscription)
            await casework.events.trim()
        if after != before:
            await casework.webhooks.advance(after, revision)
        self._tell_operator(before.webhook, after.webhook)
        return 0.0 if has_more else min((self._wait_s(webhook, each) for each in left), default=None)

    def _owed(self, feeds: Sequence[EventFeed]) -> list[Owed]:
        return self._turns.in_order(each for feed in feeds for each in feed.owed())

    async def _report(self, result: Result) -> AlertReport:
        """An alert cannot be taken back, so it waits for the benign rules however long they take."""
        await (hiding := self._casework.rules.hiding).judge_through(version := result.version or 0)
        report, resting = await self._casework.report(result, None), await self._casework.queue.resting_in(result)
        escaped = hiding.judgment_of(version).escaped.difference(report.verdicts or ())
        return AlertReport(**asdict(report), escaped=escaped, resting=resting)

    def _log_feed(self, subscription: Subscription, webhook: Webhook) -> LogFeed:
        async def make(logged: Logged) -> Event | None:
            if logged.kind == "watch.matched":
                return await self._casework.watches.event_of(logged)
            if logged.kind == "group.made":
                return await self._casework.made.event_of(logged)
            return await self._casework.verdicts.event(logged)

        return LogFeed(
            subscription,
            webhook.events,
            self._casework.events,
            lambda: self._calendar.page.readable_from,
            make,
            self._casework.verdicts.circles,
            may_set_aside=not self._calendar.page.is_upgrading,
        )

    def _tell_operator(self, before: Webhook, after: Webhook) -> None:
        """The trouble may quote the URL, which is a secret, so the log does not get it."""
        self.is_failing = bool(after.trouble)
        if after.trouble and not before.trouble:
            log.warning("Cannot call a webhook yet: `shoal webhook list` says why %s fails", self._id)
        if after.expired > before.expired:
            log.warning("Webhook %s has now missed %d events or versions, which expired.", self._id, after.expired)

    def _wait_s(self, webhook: Webhook, owed: Owed) -> float:
        return max((webhook.paused_until or 0) - time.time(), self._turns.wait_s(owed))

    async def _call(self, webhook: Webhook, calls: Sequence[Owed]) -> Webhook:
        """Until it is time to pause or to note the progress, or an erasure has outdated what the round has read."""
        deadline, step = time.monotonic() + ROUND_S, self._calendar.page.erasure_step
        for owed in calls:
            if time.monotonic() > deadline or self._calendar.page.erasure_step > step:
                break
            if self._wait_s(webhook, owed):
                continue
            failure = await self._try(webhook, owed)
            owed.settle(failure is None)
            self._turns.note(owed, failure)
            until = time.time() + failure.retry_after_s if failure and failure.retry_after_s else None
            webhook = replace(webhook, paused_until=until)
            if failure and not webhook.is_gone:
                webhook = replace(webhook, trouble=failure.trouble, is_gone=failure.is_gone)
        return webhook

    async def _try(self, webhook: Webhook, owed: Owed) -> CallFailure | None:
        try:
            event = await owed.make()
        except RetryLater as error:
            return CallFailure(str(error), is_general=False)
        if event is None:
            return None
        if webhook.is_gone:  # the event was made all the same, so that one which has expired is dropped
            return CallFailure("it is gone")
        event.url = (webhook.console or self._console) + event.url
        request = await asyncio.to_thread(request_for, event, webhook.format, webhook.secret or None)
        return await post(webhook.url, webhook.format, *request)
