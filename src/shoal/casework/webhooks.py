"""Tells receivers of new groups. One node does it, from published versions, and notes its progress in the ledger."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Literal

import aiohttp
import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.report import Report
from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.network import Unavailable
from shoal.runtime.tasks import Once, first_done, keep_trying
from shoal.windows.calendar import Calendar

PREFIX = "webhook/"
LANE = 1  # its crew's first member sends; the audit log has lane 0
MOST_WEBHOOKS = 20
MOST_KNOWN = 10_000  # far more than a result has groups, and 150 kB of the ledger
ANSWER_S = 10.0
LONGEST_PAUSE_S = 15.0


class Webhook(msgspec.Struct, frozen=True, kw_only=True):
    """Versions up to `through` have been dealt with. `trouble` says why the next has not, if a call has failed."""

    id: str
    url: str
    by: str
    through: int
    trouble: str | None = None


class Progress(msgspec.Struct, frozen=True):
    """`since` ends the newest range from before the webhook. `known` groups need no call; the last seen is last."""

    webhook: Webhook
    since: int
    known: tuple[str, ...]
    format: Literal[1] = 1


class NewGroup(msgspec.Struct, kw_only=True):
    """The body of a call. `group` is as a report of that version shows it."""

    event: Literal["group.new"] = "group.new"
    version: int
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    group: Group


class Webhooks:
    def __init__(self, ledger: Ledger, archive: Archive, report: Callable[[Result, None], Awaitable[Report]]) -> None:
        self._ledger, self._archive, self._report = ledger, archive, report
        self._sending = Once[str, None]()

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

    async def keep_sending(self, name: str, calendar: Calendar) -> None:
        """The other nodes only wait. When the sender is marked away, the next in its crew takes over."""

        def is_sender() -> bool:
            crews = calendar.placement().crews
            return crews[LANE % len(crews)][0] == name

        while True:
            counts = self._archive.changed.count, calendar.changed.count
            for webhook in await keep_trying(self.listed, "list the webhooks") if is_sender() else ():
                catch_up = partial(self._catch_up, PREFIX + webhook.id, is_sender)
                self._sending.start(webhook.id, partial(keep_trying, catch_up, "call a webhook", LONGEST_PAUSE_S))
            await first_done(self._archive.changed.after(counts[0]), calendar.changed.after(counts[1]))

    async def _catch_up(self, key: str, is_sender: Callable[[], bool]) -> None:
        while is_sender() and (entry := await self._ledger.get(key)):
            before, head = msgspec.json.decode(entry.value, type=Progress), self._archive.head
            if (version := max(before.webhook.through + 1, head.oldest)) > head.version:
                return
            after = await self._announce(before, version)
            if after != before:
                await self._ledger.swap(key, entry.revision, msgspec.json.encode(after))
            if after.webhook.trouble:
                raise Unavailable(f"{after.webhook.id}: {after.webhook.trouble}")

    async def _announce(self, progress: Progress, version: int) -> Progress:
        """Stops at the first call that fails. A group that the allowlist hides waits until it is shown."""
        if (result := await self._result(version)) is None:
            raise Unavailable(f"version {version} has just expired")
        webhook, known, trouble = progress.webhook, dict.fromkeys(progress.known), None
        report = await self._report(result, None)
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=ANSWER_S)) as session:
            for group in report.groups:
                track = report.tracking[group.id]
                if group.id not in known and (track.status == "new" or track.first_seen > progress.since):
                    news = NewGroup(version=version, start=report.start, end=report.end, group=group)
                    if trouble := await _post(session, webhook.url, news):
                        break
                known.pop(group.id, None)
                known[group.id] = None
        webhook = replace(webhook, through=webhook.through if trouble else version, trouble=trouble)
        return replace(progress, webhook=webhook, known=tuple(known)[-MOST_KNOWN:])

    async def _result(self, version: int) -> Result | None:
        published = await self._archive.read(version)
        return await asyncio.to_thread(msgspec.json.decode, published.result, type=Result) if published else None


async def _post(session: aiohttp.ClientSession, url: str, news: NewGroup) -> str | None:
    """Says what went wrong, if anything did."""
    headers = {"Content-Type": "application/json", "Idempotency-Key": news.group.id}
    try:
        async with session.post(url, data=msgspec.json.encode(news), headers=headers, allow_redirects=False) as answer:
            return None if 200 <= answer.status < 300 else f"the receiver answered {answer.status}"
    except TimeoutError:
        return f"the receiver did not answer within {ANSWER_S:.0f} s"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        return f"the call failed: {error}"
