"""Tells receivers of new groups. One node does it, from published versions, and notes its progress in the ledger."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Literal

import aiohttp
import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.alerts import AlertKind, alert_key, kind_of
from shoal.casework.decisions import Finding
from shoal.casework.member_list import Cover
from shoal.casework.report import Report
from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, first_done, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import due_step

PREFIX = "webhook/"
LANE = 1  # its crew's first member sends; the audit log has lane 0
MOST_WEBHOOKS = 20
MOST_KNOWN = 10_000  # far more than a result has groups, and 150 kB of the ledger
MOST_WAITING = 5_000  # later versions then wait their turn; 200 kB of the ledger
MOST_FAILURES_A_PASS = 3
ANSWER_S = 10.0
LONGEST_PAUSE_S = 15.0


class Webhook(msgspec.Struct, frozen=True, kw_only=True):
    """Versions up to `through` have been dealt with. `trouble` says why the next has not, if a call has failed."""

    id: str
    url: str
    by: str
    through: int
    trouble: str | None = None


class Alert(msgspec.Struct, frozen=True, array_like=True):
    """A call that is owed, for a group as the newest version with it shows it. With no group, a version to read."""

    key: str
    group: str
    version: int
    tries: int


class Progress(msgspec.Struct, frozen=True):
    """`since` ends the newest range from before the webhook. `known` alerts need no call; the last seen is last.

    The alerts of versions up to `seen` are all known or `waiting`, so one that is refused holds up no later one.
    """

    webhook: Webhook
    since: int
    known: tuple[str, ...]
    format: Literal[1] = 1
    seen: int = 0
    waiting: tuple[Alert, ...] = ()


class NewGroup(msgspec.Struct, kw_only=True):
    """The body of a call. `group` is as a report of that version shows it. `cover` says whom any `verdict` is on."""

    event: AlertKind = "group.new"
    version: int
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    group: Group
    verdict: Finding | None
    cover: Cover


class Webhooks:
    def __init__(self, ledger: Ledger, archive: Archive, report: Callable[[Result, None], Awaitable[Report]]) -> None:
        self._ledger, self._archive, self._report = ledger, archive, report
        self._sending = Once[str, None]()
        self.failing: set[str] = set()  # the ids of those that this node sends to, and whose last call failed

    async def listed(self) -> list[Webhook]:
        entries = await self._ledger.scan(PREFIX, PREFIX + "~")
        return [msgspec.json.decode(entry.value, type=Progress).webhook for entry in entries.values()]

    async def add(self, url: str, by: str) -> None:
        """It hears only of groups from now on. Raises ValueError if there are too many."""
        if len([each for each in await self.listed() if each.url != url]) >= MOST_WEBHOOKS:
            raise ValueError(f"a cluster takes {MOST_WEBHOOKS} webhooks; remove one first")
        head = await self._archive.fresh_head()
        latest = await self._result(head.latest) if head.latest else None
        webhook = Webhook(id=xxhash.xxh3_64_hexdigest(url.encode()), url=url, by=by, through=head.version)
        progress = Progress(webhook, head.done, tuple(group.id for group in latest.groups) if latest else ())
        await self._ledger.swap(PREFIX + webhook.id, 0, msgspec.json.encode(progress))

    async def remove(self, id: str) -> None:
        await self._ledger.delete(PREFIX + id, f"{PREFIX}{id} ")
        self.failing.discard(id)

    async def keep_sending(self, name: str, calendar: Calendar) -> None:
        """The other nodes only wait. When the sender is marked away, the next in its crew takes over."""

        def is_sender() -> bool:
            crews = calendar.placement().crews
            return crews[LANE % len(crews)][0] == name

        step = await due_step(self._ledger)
        await calendar.until(lambda page: page.erasure_step >= step)
        while True:
            counts = self._archive.changed.count, calendar.changed.count
            for webhook in await keep_trying(self.listed, "list the webhooks") if is_sender() else ():
                catch_up = partial(self._catch_up, webhook.id, is_sender)
                self._sending.start(webhook.id, partial(keep_trying, catch_up, "call a webhook", LONGEST_PAUSE_S))
            await first_done(self._archive.changed.after(counts[0]), calendar.changed.after(counts[1]))

    async def _catch_up(self, id: str, is_sender: Callable[[], bool]) -> None:
        while is_sender() and (entry := await self._ledger.get(PREFIX + id)):
            before = msgspec.json.decode(entry.value, type=Progress)
            if before.webhook.trouble:  # perhaps from before a restart, or from another sender
                self.failing.add(id)
            after = await self._call(await self._queue_unread_versions(await self._queue_next_version(before)))
            if after != before:
                await self._ledger.swap(PREFIX + id, entry.revision, msgspec.json.encode(after))
            if after.webhook.trouble:
                self.failing.add(id)
            else:
                self.failing.discard(id)
            if self._has_more_to_queue(after):
                continue
            if after.seen == before.seen and after.waiting:
                raise RetryLater(f"`shoal webhook list` says why {id} fails")  # the trouble may quote the secret URL
            if after.seen == before.seen:
                return
        self.failing.discard(id)

    def _next_version(self, progress: Progress) -> int:
        head = self._archive.head
        return max(head.number_after(max(progress.seen, progress.webhook.through)), head.oldest)

    def _has_more_to_queue(self, progress: Progress) -> bool:
        return self._next_version(progress) <= self._archive.head.version and len(progress.waiting) < MOST_WAITING

    async def _queue_next_version(self, progress: Progress) -> Progress:
        """A version that cannot be read waits like a call that failed, and holds up no later one."""
        if not self._has_more_to_queue(progress):
            return progress
        version = self._next_version(progress)
        try:
            report = await self._report_of(version)
        except RetryLater:
            return replace(progress, seen=version, waiting=(*progress.waiting, Alert(f"v{version}", "", version, 0)))
        if report is None:
            raise RetryLater(f"version {version} has just expired")
        return replace(self._with_alerts(progress, report, version), seen=version)

    def _with_alerts(self, progress: Progress, report: Report, version: int) -> Progress:
        """New alerts go before those that have failed. A group that the allowlist hides waits until it is shown."""
        known, waiting = dict.fromkeys(progress.known), {alert.key: alert for alert in progress.waiting}
        for group in report.groups:
            track = report.tracking[group.id]
            key = alert_key(report, group, self._archive.head.oldest, known)
            if key in known or (key == group.id and track.status != "new" and track.first_seen <= progress.since):
                known.pop(key, None)
                known[key] = None
            elif key not in waiting or waiting[key].version <= version:
                waiting[key] = Alert(key, group.id, version, waiting[key].tries if key in waiting else 0)
        return replace(progress, known=tuple(known), waiting=tuple(waiting.values()))

    async def _queue_unread_versions(self, progress: Progress) -> Progress:
        """Those that can be read by now. The ones that were tried least often go first."""
        unread = sorted((alert for alert in progress.waiting if not alert.group), key=lambda alert: alert.tries)
        for alert in unread[:MOST_FAILURES_A_PASS]:
            progress = replace(progress, waiting=tuple(each for each in progress.waiting if each != alert))
            try:
                if report := await self._report_of(alert.version):
                    progress = self._with_alerts(progress, report, alert.version)
            except RetryLater:
                progress = replace(progress, waiting=(*progress.waiting, replace(alert, tries=alert.tries + 1)))
        return progress

    async def _call(self, progress: Progress) -> Progress:
        """Tries the waiting alerts, those with the fewest tries first, until a few have failed.

        A call that has failed may hang again, so it waits until every version has been looked at.
        """
        waiting, known = {alert.key: alert for alert in progress.waiting}, list(progress.known)
        reports, troubles = dict[int, Report | None](), list[str]()
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=ANSWER_S)) as session:
            for alert in sorted((each for each in progress.waiting if each.group), key=lambda alert: alert.tries):
                if len(troubles) == MOST_FAILURES_A_PASS or (alert.tries and self._has_more_to_queue(progress)):
                    break
                if alert.version not in reports:
                    try:
                        reports = {alert.version: await self._report_of(alert.version)}
                    except RetryLater:
                        troubles.append(_unreadable(alert))
                        waiting[alert.key] = replace(alert, tries=alert.tries + 1)
                        continue
                del waiting[alert.key]
                if (news := _news(reports[alert.version], alert)) is None:
                    continue
                if trouble := await _post(session, progress.webhook.url, alert.key, news):
                    self.failing.add(progress.webhook.id)  # the calls after it may hang too
                    troubles.append(trouble)
                    waiting[alert.key] = replace(alert, tries=alert.tries + 1)
                else:
                    known.append(alert.key)
        troubles += [_unreadable(alert) for alert in waiting.values() if not alert.group]
        if progress.webhook.trouble and any(alert.tries for alert in waiting.values()):
            troubles.append(progress.webhook.trouble)
        through = min((alert.version - 1 for alert in waiting.values()), default=progress.seen)
        webhook = replace(
            progress.webhook, through=max(through, progress.webhook.through), trouble=troubles[0] if troubles else None
        )
        return replace(progress, webhook=webhook, known=tuple(known[-MOST_KNOWN:]), waiting=tuple(waiting.values()))

    async def _report_of(self, version: int) -> Report | None:
        """None once the version has expired."""
        result = await self._result(version)
        return await self._report(result, None) if result else None

    async def _result(self, version: int) -> Result | None:
        published = await self._archive.read(version)
        return await asyncio.to_thread(msgspec.json.decode, published.result, type=Result) if published else None


def _unreadable(alert: Alert) -> str:
    return f"version {alert.version} cannot be read"


def _news(report: Report | None, alert: Alert) -> NewGroup | None:
    """None if its version has expired, or the allowlist now hides the group."""
    if report is None or not (shown := [group for group in report.groups if group.id == alert.group]):
        return None
    ruling = (report.verdicts or {}).get(alert.group)
    return NewGroup(
        event=kind_of(alert.key),
        version=alert.version,
        start=report.start,
        end=report.end,
        group=shown[0],
        verdict=ruling.verdict if ruling else None,
        cover=report.cover_of(shown[0]),
    )


async def _post(session: aiohttp.ClientSession, url: str, key: str, news: NewGroup) -> str | None:
    """Says what went wrong, if anything did."""
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    try:
        async with session.post(url, data=msgspec.json.encode(news), headers=headers, allow_redirects=False) as answer:
            return None if 200 <= answer.status < 300 else f"the receiver answered {answer.status}"
    except TimeoutError:
        return f"the receiver did not answer within {ANSWER_S:.0f} s"
    except aiohttp.ClientResponseError:
        return "the receiver's answer was not HTTP"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        return f"the call failed: {error}"
