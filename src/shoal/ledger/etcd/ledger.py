"""The ledger across machines: etcd."""

import asyncio
import ssl
import time
from collections.abc import Mapping, Sequence
from contextlib import aclosing, suppress

import msgspec

from shoal.ledger.calls import writes_of
from shoal.ledger.etcd.gateway import RETRY_S, Gateway, KeyValue
from shoal.ledger.guard import Guard
from shoal.ledger.interface import Entry
from shoal.runtime.errors import LedgerUnavailable

PAGE = 5_000
QUIET_S = 2.5  # a node's check of its tokens comes sooner, and serves for this too
UNWANTED_S = 60.0


class EtcdLedger:
    """Make it inside the running loop."""

    def __init__(
        self, endpoints: Sequence[str], ssl_context: ssl.SSLContext | None, guard: Guard | None = None
    ) -> None:
        self._guard = guard or Guard()
        self._gateway = Gateway(endpoints, ssl_context, self._guard)
        self._followers: dict[str, Follower] = {}

    async def get(self, key: str) -> Entry | None:
        return (await self.scan(key, key + "\0")).get(key)

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        entries: dict[str, Entry] = {}
        revision = 0
        while span := _span(start, stop):
            page = await self._gateway.read({**span, "limit": PAGE, "revision": revision})
            entries.update((pair.key.decode(), _entry(pair)) for pair in page.kvs)
            if not page.more:
                break
            start, revision = page.kvs[-1].key.decode() + "\0", revision or page.header.revision
        return entries

    async def swap(self, key: str, expected: int, value: bytes, also: Mapping[str, bytes] | None = None) -> int | None:
        compare = {"key": key.encode(), "target": "MOD", "result": "EQUAL", "mod_revision": expected}
        puts = [{"request_put": {"key": k.encode(), "value": v}} for k, v in writes_of(key, value, also).items()]
        answer = await self._gateway.write("kv/txn", {"compare": [compare], "success": puts})
        return answer.header.revision if answer.succeeded else None

    async def delete(self, start: str, stop: str) -> None:
        if span := _span(start, stop):
            await self._gateway.write("kv/deleterange", span)

    async def watch(self, key: str, seen: int) -> Entry:
        self._guard.floor()
        self._followers = {name: each for name, each in self._followers.items() if not each.task.done()}
        if key not in self._followers:
            self._followers[key] = Follower(key, self._gateway, self._guard)
        return await self._followers[key].above(seen)

    async def close(self) -> None:
        for follower in self._followers.values():
            follower.task.cancel()
        await asyncio.gather(*(follower.task for follower in self._followers.values()), return_exceptions=True)
        await self._gateway.close()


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
                    self._guard.saw(event.kv.mod_revision)
                    self._publish(_entry(event.kv) if event.type == "PUT" else None)


def _entry(pair: KeyValue) -> Entry:
    return Entry(pair.value, pair.mod_revision)


def _span(start: str, stop: str) -> dict[str, bytes] | None:
    """None when it is empty. To etcd, an empty key is an error and an end of "" or "\\0" has another meaning."""
    start = start or "\0"
    return {"key": start.encode(), "range_end": stop.encode()} if start < stop else None
