"""The ledger across machines: etcd.

Reads that are made at the same time share a transaction, and so do deletes. So a caller with a key or a range in each
of hundreds of lanes asks for them all together, and pays a few round trips.
"""

import asyncio
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from typing import NamedTuple

import msgspec

from shoal.ledger.calls import DROP_HISTORY_S, MOST_KEYS, writes_of
from shoal.ledger.etcd.batching import CallBatcher
from shoal.ledger.etcd.checksums import is_json, is_sound, with_checksum, without_checksum
from shoal.ledger.etcd.dropping import HISTORY_KEY, MEMBER_STATUS, HistoryDrop, MemberStatus
from shoal.ledger.etcd.gateway import (
    MOST_CALLS_A_MEMBER,
    RETRY_S,
    SURVEY_LASTS_S,
    Answer,
    Compacted,
    Gateway,
    Json,
    KeyValue,
    RangeAnswer,
)
from shoal.ledger.guard import Guard
from shoal.ledger.interface import Entry
from shoal.runtime.errors import LedgerFull, LedgerUnavailable

PAGE = 5_000  # entries in one answer, however many reads share it
READS_AT_ONCE = 2
QUIET_S = 2.5  # a node's check of its tokens comes sooner, and serves for this too
UNWANTED_S = 60.0
DROP_POLL_S = 0.25


class _KeyRange(NamedTuple):
    """Of keys, as of `revision`, or of now if that is 0."""

    start: str
    stop: str
    revision: int = 0

    @property
    def is_one_key(self) -> bool:
        return self.stop == self.start + "\0"

    @property
    def request(self) -> Json:
        return {"key": self.start.encode(), "range_end": self.stop.encode()}


class EtcdLedger:
    """Make it inside the running loop. While the cluster `is_upgrading`, only JSON is written with a checksum."""

    def __init__(
        self,
        endpoints: Sequence[str],
        ssl_context: ssl.SSLContext | None,
        guard: Guard | None = None,
        is_upgrading: Callable[[], bool] = lambda: False,
    ) -> None:
        self._guard, self._is_upgrading = guard or Guard(), is_upgrading
        self._gateway = Gateway(endpoints, ssl_context, self._guard)
        self._followers: dict[str, Follower] = {}
        self._reads = CallBatcher(self._read, MOST_KEYS, READS_AT_ONCE)
        self._deletes = CallBatcher(self._delete, MOST_KEYS, 1)
        self._swaps = CallBatcher(self._swap, 1, MOST_CALLS_A_MEMBER)

    async def get(self, key: str) -> Entry | None:
        return (await self.scan(key, key + "\0")).get(key)

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        """All pages are of one revision. If that is compacted meanwhile, the scan starts again."""
        while (entries := await self._scan_once(start, stop)) is None:
            pass
        return entries

    async def _scan_once(self, start: str, stop: str) -> dict[str, Entry] | None:
        entries: dict[str, Entry] = {}
        revision = 0
        while keys := _range(start, stop, revision):
            if (answer := await self._reads.ask(keys)) is None:
                return None
            page, read_at = answer
            entries.update((pair.key.decode(), _entry(pair)) for pair in page.kvs)
            if not page.more:
                break
            start, revision = page.kvs[-1].key.decode() + "\0", revision or read_at
        return entries

    async def swap(
        self,
        key: str,
        expected: int,
        value: bytes | None,
        also: Mapping[str, bytes | None] | None = None,
        given: Mapping[str, int] | None = None,
    ) -> int | None:
        revisions = {**(given or {}), key: expected}.items()
        compare = [{"key": k.encode(), "target": "MOD", "result": "EQUAL", "mod_revision": r} for k, r in revisions]
        puts = [self._put(k.encode(), v) for k, v in writes_of(key, value, also).items()]
        answer = await self._swaps.ask({"compare": compare, "success": puts})
        return answer.header.revision if answer.succeeded else None

    def _put(self, key: bytes, value: bytes | None) -> Json:
        if value is None:
            return {"request_delete_range": {"key": key}}
        may_check = is_json(value) or not self._is_upgrading()
        return {"request_put": {"key": key, "value": with_checksum(key, value) if may_check else value}}

    async def delete(self, start: str, stop: str) -> None:
        if keys := _range(start, stop):
            await self._deletes.ask(keys)

    async def watch(self, key: str, seen: int) -> Entry:
        self._guard.floor()
        self._followers = {name: each for name, each in self._followers.items() if not each.task.done()}
        if key not in self._followers:
            self._followers[key] = Follower(key, self._gateway, self._guard)
        return await self._followers[key].above(seen)

    async def drop_history(self) -> None:
        """Waits for each member that is serving. Any other drops its own when it is back."""
        revision = (await self._gateway.read({"key": b"\0"})).header.revision
        compaction = {"revision": revision, "physical": True}
        await self._gateway.maintain(first := self._gateway.member, "kv/compaction", compaction)
        index, serving = (await self.status(first)).index, await self._serving_ids()
        for member in serving:  # one at a time, since a member answers nothing meanwhile
            await self.defragment(member)
        await self._until_dropped(HistoryDrop(index, frozenset(serving.values())))

    async def _until_dropped(self, asked: HistoryDrop) -> None:
        """A later request, from another node, serves for this one too."""
        deadline, ours = time.monotonic() + DROP_HISTORY_S, msgspec.json.encode(asked)
        while True:
            entry = await self.get(HISTORY_KEY)
            if not entry or (now := msgspec.json.decode(entry.value, type=HistoryDrop)).index < asked.index:
                await self.swap(HISTORY_KEY, entry.revision if entry else 0, ours)
                continue
            if not (behind := [member for member, id in (await self._serving_ids()).items() if id not in now.done]):
                return
            if time.monotonic() > deadline:
                raise LedgerUnavailable(
                    f"{behind[0]} has not cleared its log; is it run by `shoal etcd` of this release?"
                )
            await asyncio.sleep(DROP_POLL_S)

    async def _serving_ids(self) -> dict[str, int]:
        """By address. The survey may be a few seconds old, so a member that has stopped since is left out here."""
        ids = dict[str, int]()
        for member, is_up in (await self.members()).items():
            with suppress(LedgerUnavailable, TimeoutError):
                if is_up:
                    ids[member] = (await asyncio.wait_for(self.status(member), SURVEY_LASTS_S)).header.member_id
        if not ids:
            raise LedgerUnavailable("etcd: no member is serving")
        return ids

    async def status(self, member: str) -> MemberStatus:
        return MEMBER_STATUS.decode(await self._gateway.maintain(member, "maintenance/status", {}))

    async def defragment(self, member: str) -> None:
        """Writes its database anew, without the pages that have been freed.

        Each member compacts in its own time. A compaction that has nothing to do waits for those before it.
        """
        await self._gateway.maintain(member, "kv/compaction", {"revision": 1, "physical": True})
        await self._gateway.maintain(member, "maintenance/defragment", {})

    async def log_only(self, value: bytes) -> None:
        """A write that goes into every member's log, and no further: no entry has revision 1."""
        await self.swap(HISTORY_KEY, 1, value)

    async def members(self) -> dict[str, bool]:
        return await self._gateway.serving()

    async def close(self) -> None:
        for follower in self._followers.values():
            follower.task.cancel()
        await asyncio.gather(*(follower.task for follower in self._followers.values()), return_exceptions=True)
        await self._gateway.close()

    async def _read(self, ranges: list[_KeyRange]) -> list[tuple[RangeAnswer, int] | None]:
        """Each range's first page and the ledger's revision, or None if the range's own has been compacted.

        A full etcd refuses transactions, but no plain read.
        """
        distinct = list(dict.fromkeys(ranges))
        limit = max(PAGE // max(sum(not each.is_one_key for each in distinct), 1), 1)
        requests = {each: each.request | {"limit": limit, "revision": each.revision} for each in distinct}
        if distinct[1:]:
            with suppress(LedgerFull, Compacted):
                transaction = {"success": [{"request_range": request} for request in requests.values()]}
                answer = await self._gateway.read(transaction, "kv/txn")
                responses = dict(zip(distinct, answer.responses, strict=True))
                return [(responses[each].response_range, answer.header.revision) for each in ranges]
        pages = dict[_KeyRange, tuple[RangeAnswer, int]]()
        for each, request in requests.items():
            with suppress(Compacted):
                answer = await self._gateway.read(request)
                pages[each] = answer, answer.header.revision
        return [pages.get(each) for each in ranges]

    async def _delete(self, ranges: list[_KeyRange]) -> list[None]:
        """A full etcd refuses transactions, but no plain delete."""
        with suppress(LedgerFull):
            await self._gateway.write("kv/txn", {"success": [{"request_delete_range": it.request} for it in ranges]})
            return [None] * len(ranges)
        for each in ranges:
            await self._gateway.write("kv/deleterange", each.request)
        return [None] * len(ranges)

    async def _swap(self, transactions: list[Json]) -> list[Answer]:
        return [await self._gateway.write("kv/txn", each) for each in transactions]


class WatchEvent(msgspec.Struct):
    kv: KeyValue
    type: str = "PUT"


class Events(msgspec.Struct):
    events: list[WatchEvent] = []
    canceled: bool = False


class StreamLine(msgspec.Struct):
    """One with no `result` reports an error."""

    result: Events | None = None


STREAM_LINE = msgspec.json.Decoder(StreamLine, strict=False)


class Follower:
    """Keeps one stream open on a key between calls to `watch`, since each new stream costs a TLS handshake."""

    def __init__(self, key: str, gateway: Gateway, guard: Guard) -> None:
        self._key = key.encode()
        self._gateway = gateway
        self._guard = guard
        self._latest: Entry | None = None
        self._changed = asyncio.Event()
        self._waiters = 0
        self._wanted_at = time.monotonic()
        self.task = asyncio.create_task(self._follow())
        self.task.add_done_callback(lambda _: self._changed.set())

    async def above(self, seen: int) -> Entry:
        self._waiters += 1
        try:
            while not (self._latest and self._latest.revision > seen):
                if self.task.done():
                    self.task.result()
                self._changed.clear()
                await self._changed.wait()
            return self._latest
        finally:
            self._waiters -= 1
            self._wanted_at = time.monotonic()

    def _wanted(self) -> bool:
        return bool(self._waiters) or time.monotonic() - self._wanted_at < UNWANTED_S

    def _publish(self, entry: Entry | None) -> None:
        self._latest = entry
        self._changed.set()

    async def _follow(self) -> None:
        while self._wanted():
            with suppress(LedgerUnavailable):
                answer = await self._gateway.read({"key": self._key})
                self._publish(_entry(answer.kvs[0]) if answer.kvs else None)
                await self._listen_while_sound(answer.header.revision + 1)
            await asyncio.sleep(RETRY_S)

    async def _listen_while_sound(self, revision: int) -> None:
        """A paused member's stream looks like a quiet one, so keep reading, and leave when reads go elsewhere."""
        member = self._gateway.member
        listening = asyncio.create_task(self._listen(revision))
        try:
            while self._wanted() and self._gateway.member == member and not listening.done():
                await asyncio.wait([listening], timeout=max(0, QUIET_S - self._gateway.quiet_s))
                await self._gateway.confirm(QUIET_S - RETRY_S)
        finally:
            listening.cancel()
            await asyncio.gather(listening, return_exceptions=True)

    async def _listen(self, revision: int) -> None:
        request = {"create_request": {"key": self._key, "start_revision": revision}}
        async with aclosing(self._gateway.stream("watch", request)) as lines:
            async for line in lines:
                result = STREAM_LINE.decode(line).result
                if result is None or result.canceled:
                    return
                for event in result.events:
                    if not is_sound(event.kv.key, event.kv.value):
                        return
                    self._guard.saw(event.kv.mod_revision)
                    self._publish(_entry(event.kv) if event.type == "PUT" else None)


def _entry(pair: KeyValue) -> Entry:
    return Entry(without_checksum(pair.value), pair.mod_revision)


def _range(start: str, stop: str, revision: int = 0) -> _KeyRange | None:
    """None when it is empty. To etcd, an empty key is an error and an end of "" or "\\0" has another meaning."""
    start = start or "\0"
    return _KeyRange(start, stop, revision) if start < stop else None
