"""The alerts that a webhook is owed. They are worked out from the published versions, so nothing is written ahead."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Container
from functools import partial

from msgspec import UNSET
from msgspec.structs import replace

from shoal.casework.events import surges
from shoal.casework.events.alerts import AlertReport, alert_keys, kind_for
from shoal.casework.events.bodies import GroupEvent, SurgeEvent
from shoal.casework.events.feed import Owed
from shoal.casework.events.webhook import EventKind
from shoal.casework.events.webhooks import Alert, FeedPlace, read_result
from shoal.casework.queue.answers import Related
from shoal.casework.report import Report
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result, is_long
from shoal.runtime.network import RetryLater

MOST_KNOWN = 10_000  # far more than a result has groups, and 150 kB of the ledger
MOST_WAITING = 5_000  # later versions then wait their turn; 200 kB of the ledger
LONG_SHARE = 0.25  # of each of those, for long results, since both places are in one entry
RELATED_PATIENCE_S = 10.0

FindRelated = Callable[[Result], Awaitable[dict[str, list[Related]]]]


class VersionFeed:
    """Implements `EventFeed`, for the periods' versions or the `long` ones. The webhook has asked for the `events`."""

    def __init__(
        self,
        place: FeedPlace,
        events: Container[EventKind],
        archive: Archive,
        report: Callable[[Result], Awaitable[AlertReport]],
        related: FindRelated,
        *,
        long: bool = False,
    ) -> None:
        self._before, self._archive, self._report = place, archive, report
        self._series, self._events, self._seen, self.expired = archive.long if long else archive, events, place.seen, 0
        self._known, self._waiting = dict.fromkeys(place.known), {each.key: each for each in place.waiting}
        self._share = LONG_SHARE if long else 1
        self._last_read: AlertReport | None = None
        self._find_related, self._related = related, dict[int | None, dict[str, list[Related]]]()

    @property
    def place(self) -> FeedPlace:
        known = tuple(self._known)[-int(MOST_KNOWN * self._share) :]
        return FeedPlace(self._before.since, known, self._seen, tuple(self._waiting.values()))

    def _next_version(self) -> int | None:
        head = self._series.head
        version = max(head.number_after(self._seen), head.oldest)
        return version if version <= head.version and len(self._waiting) < MOST_WAITING * self._share else None

    async def queue_more(self) -> bool:
        """A version that cannot be read waits like a call that failed, and holds up no later one."""
        self._drop_expired()
        if version := self._next_version():
            while (missed := self._series.head.number_after(self._seen)) < version:
                self._seen, self.expired = missed, self.expired + 1
            try:
                await self._queue(version)
            except RetryLater:
                self._waiting[f"v{version}"] = Alert(f"v{version}", "", version, 0)
            self._seen = version
        return self._next_version() is not None

    def _drop_expired(self) -> None:
        kept = {key: each for key, each in self._waiting.items() if each.version >= self._series.head.oldest}
        self._waiting, self.expired = kept, self.expired + len(self._waiting) - len(kept)

    async def _queue(self, version: int) -> None:
        if report := await self._report_of(version):
            await asyncio.to_thread(self._queue_alerts, report, version)

    def _queue_alerts(self, report: AlertReport, version: int) -> None:
        """A group that a rule or the allowlist hides does not become known, so it is announced once it is shown."""
        known, waiting = self._known, self._waiting
        wanted = report.surges if "surge.new" in self._events else ()
        for surge, key in surges.new_surges(wanted, known, self._before.since):
            waiting[key] = Alert(key, surge.id, version, 0)
        for group, key in alert_keys(report, self._archive.oldest, known):
            track = report.tracking[group.id]
            is_from_before = key == group.id and track.status != "new" and track.first_seen <= self._before.since
            if key == group.id and (key in known or is_from_before) and (escape := report.key_of_escape(group)):
                key, is_from_before = escape, False
            if key in known or is_from_before or not kind_for(key, report, self._events):
                known.pop(key, None)
                known[key] = None
            elif key not in waiting or waiting[key].version <= version:
                waiting[key] = Alert(key, group.id, version, waiting[key].tries if key in waiting else 0)

    def owed(self) -> list[Owed]:
        return [
            Owed(each.tries, partial(self._make, each), partial(self._settle, each), (is_long(each.version), each.key))
            for each in self._waiting.values()
        ]

    async def _make(self, alert: Alert) -> GroupEvent | SurgeEvent | None:
        """None if the group is hidden by now, or if its ban has taken in all by whom it grew."""
        if not alert.group:
            await self._queue(alert.version)
            return None
        if (report := await self._report_of(alert.version)) is None:
            raise RetryLater(f"version {alert.version} has just expired")
        if alert.key.startswith(surges.KEY):
            return _of_surge(alert, report) if "surge.new" in self._events else None
        group = next((each for each in report.needing_attention if each.id == alert.group), None)
        kind, ruling = kind_for(alert.key, report, self._events), (report.verdicts or {}).get(alert.group)
        newcomers = report.cover_of(group).newcomers if group and ruling else []
        is_covered = kind == "group.grown" and ruling and ruling.verdict == "coordinated" and not newcomers
        if not (group and kind) or is_covered:
            del self._waiting[alert.key]
            return None
        return GroupEvent(
            event=kind,
            id=f"{alert.key}/long" if report.long else alert.key,
            url=f"/#/group?group={group.id}&version={alert.version}",
            version=alert.version,
            start=report.start,
            end=report.end,
            group=group,
            verdict=ruling.verdict if ruling else None,
            cover=report.cover_of(group),
            added_links=(report.added_links or {}).get(group.id) or UNSET,
            newcomers=newcomers if ruling else UNSET,
            related=(await self._related_in(report)).get(group.id),
        )

    async def _related_in(self, report: Report) -> dict[str, list[Related]]:
        """An alert goes without them rather than wait."""
        if report.version not in self._related:
            self._related[report.version] = {}
            with contextlib.suppress(RetryLater, TimeoutError):
                self._related[report.version] = await asyncio.wait_for(self._find_related(report), RELATED_PATIENCE_S)
        return self._related[report.version]

    def _settle(self, alert: Alert, is_done: bool) -> None:
        if not is_done:
            self._waiting[alert.key] = replace(alert, tries=alert.tries + 1)
        elif self._waiting.pop(alert.key, None) and alert.group:
            self._known[alert.key] = None

    async def _report_of(self, version: int) -> AlertReport | None:
        """None once the version has expired."""
        if not (self._last_read and self._last_read.version == version):
            try:
                result = await read_result(self._archive, version)
                self._last_read = await self._report(result) if result else None
            except RetryLater as error:
                raise RetryLater(f"version {version} cannot be read") from error
        return self._last_read


def _of_surge(alert: Alert, report: Report) -> SurgeEvent | None:
    if (surge := next((each for each in report.surges if each.id == alert.group), None)) is None:
        return None
    shown = {name: getattr(surge, name) for name in ("start", "end", "size", "rooms", "keywords", "reasons")}
    url = f"/#/surges?version={alert.version}"
    return SurgeEvent(id=alert.key, url=url, version=alert.version, surge=surge.id, kind=surge.kind, **shown)
