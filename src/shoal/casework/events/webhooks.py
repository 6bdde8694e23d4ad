"""The list of webhooks. Each is a ledger entry, which also has its progress through the published versions."""

import asyncio
from collections.abc import Set
from typing import Literal

import msgspec
import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.events.log import WEBHOOKS, EventLog
from shoal.casework.events.webhook import NewWebhook, Webhook
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import noting_call
from shoal.refresh.archive.long import LongSeries
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.errors import LedgerFull

PREFIX, STAMP = WEBHOOKS, "webhooks"
MOST_WEBHOOKS = 20


class Alert(msgspec.Struct, frozen=True, array_like=True):
    """A call that is owed, for a group as the newest version with it shows it. With no group, a version to read."""

    key: str
    group: str
    version: int
    tries: int


class FeedPlace(msgspec.Struct, frozen=True):
    """How far a webhook has come through one series of versions.

    `since` ends the newest range from before the webhook. `known` alerts need no call; the last seen is last.
    The alerts of versions up to `seen` are all known or `waiting`, so one that is refused holds up no later one.
    """

    since: int
    known: tuple[str, ...]
    seen: int
    waiting: tuple[Alert, ...] = ()


class Progress(msgspec.Struct, frozen=True):
    """The fields of its place among the periods' versions, and its place among the `long` ones if it hears of those."""

    webhook: Webhook
    since: int
    known: tuple[str, ...]
    format: Literal[1] = 1
    seen: int = 0
    waiting: tuple[Alert, ...] = ()
    long: FeedPlace | UnsetType = UNSET

    @property
    def place(self) -> FeedPlace:
        return FeedPlace(self.since, self.known, max(self.seen, self.webhook.through), self.waiting)

    def at(self, place: FeedPlace) -> "Progress":
        through = max(min((each.version - 1 for each in place.waiting), default=place.seen), self.webhook.through)
        return replace(self, webhook=replace(self.webhook, through=through), **msgspec.structs.asdict(place))


_decode = msgspec.json.Decoder(Progress).decode


def _id_for(asked: NewWebhook, urls: dict[str, str]) -> str:
    """A webhook is named after its first URL, so two calls that add one at once name it alike."""
    holder = next((id for id, url in urls.items() if url == asked.url), None)
    if asked.id and asked.id not in urls:
        raise ValueError(f"there is no webhook {asked.id}")
    if asked.id and holder not in (None, asked.id):
        raise ValueError(f"webhook {holder} has that URL already")
    if id := asked.id or holder:
        return id
    if len(urls) >= MOST_WEBHOOKS:
        raise ValueError(f"a cluster takes {MOST_WEBHOOKS} webhooks; remove one first")
    id = asked.url
    while (id := xxhash.xxh3_64_hexdigest(id.encode())) in urls:
        pass
    return id


class Webhooks:
    def __init__(self, ledger: Ledger, archive: Archive, log: EventLog) -> None:
        self._ledger, self._archive, self._log = ledger, archive, log

    async def listed(self) -> list[Webhook]:
        """Without their secrets."""
        entries, subscriptions = await self._ledger.scan(PREFIX, PREFIX + "~"), await self._log.subscriptions()

        def shown(progress: Progress) -> Webhook:
            logged = subscriptions.get(progress.webhook.id)
            waiting = len(progress.waiting) + (len(logged.waiting) if logged else 0)
            waiting += len(progress.long.waiting) if progress.long else 0
            return replace(progress.webhook, waiting=waiting, secret=UNSET)

        return [shown(_decode(entry.value)) for entry in entries.values()]

    async def versions_needed(self, versions: Set[int]) -> set[int]:
        """Those that some webhook has yet to read, or that have an alert which it is owed."""
        needed = set[int]()
        for entry in (await self._ledger.scan(PREFIX, PREFIX + "~")).values():
            progress = _decode(entry.value)
            needed.update(each.version for each in progress.waiting if each.version in versions)
            needed.update(each for each in versions if each > max(progress.seen, progress.webhook.through))
        return needed

    async def add(self, asked: NewWebhook, by: str, call: str | None = None) -> Webhook:
        """It hears only of what happens from now on. Raises ValueError if it cannot be added."""
        id = _id_for(asked, {each.id: each.url for each in await self.listed()})
        while True:
            given = {STAMP: await self._stamp()}
            old, revision = await self.progress(id) or (await self._fresh(id, asked.url, by), 0)
            if (noted := await noting_call(self._ledger, STAMP, call)) is None:
                if not revision or old.webhook.url != asked.url:
                    raise ValueError("the webhook was added, but somebody has removed it or changed its URL since")
                return old.webhook
            webhook = old.webhook.changed_by(asked)
            subscription = await self._log.subscribing(id) if webhook.reads_log else self._log.unsubscribing(id)
            also = {**noted, STAMP: b"1", **subscription}
            long = (old.long or await self._end_of(self._archive.long)) if "campaign.new" in webhook.events else UNSET
            new = replace(old, webhook=webhook, long=long)
            if await self._ledger.swap(PREFIX + id, revision, msgspec.json.encode(new), also, given):
                break
        if not webhook.reads_log:
            await self._log.trim()
        return webhook

    async def _fresh(self, id: str, url: str, by: str) -> Progress:
        place = await self._end_of(self._archive)
        return Progress(Webhook(id=id, url=url, by=by, through=place.seen), place.since, place.known)

    async def _end_of(self, series: Archive | LongSeries) -> FeedPlace:
        head = await series.fresh_head()
        latest = await read_result(self._archive, head.latest) if head.latest else None
        known = tuple(group.id for group in latest.groups) if latest else ()
        return FeedPlace(head.done, known, head.version)

    async def remove(self, id: str, call: str | None = None) -> None:
        """Every change compares and writes the stamp, so one that lands after a later one does nothing."""
        gone = self._log.unsubscribing(id) | {PREFIX + id: None}
        try:
            while True:
                stamp, noted = await self._stamp(), await noting_call(self._ledger, STAMP, call)
                if noted is None or await self._ledger.swap(STAMP, stamp, b"1", {**noted, **gone}):
                    break
        except LedgerFull:  # it takes only plain deletes, and this webhook's events may be what fills it
            for key in gone:
                await self._ledger.delete(key, key + "\0")
        await self._log.trim()

    async def _stamp(self) -> int:
        return entry.revision if (entry := await self._ledger.get(STAMP)) else 0

    async def progress(self, id: str) -> tuple[Progress, int] | None:
        entry = await self._ledger.get(PREFIX + id)
        return entry and (_decode(entry.value), entry.revision)

    async def advance(self, progress: Progress, revision: int) -> None:
        await self._ledger.swap(PREFIX + progress.webhook.id, revision, msgspec.json.encode(progress))


async def read_result(archive: Archive, version: int) -> Result | None:
    """None once the version has expired. Raises RetryLater while it cannot be read."""
    published = await archive.read(version)
    return await asyncio.to_thread(msgspec.json.decode, published.result, type=Result) if published else None
