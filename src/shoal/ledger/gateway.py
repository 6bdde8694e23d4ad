"""Calls to etcd's JSON gateway, with fail-over between its members."""

import asyncio
import random
import ssl
import time
from collections.abc import AsyncGenerator, Sequence
from contextlib import suppress
from typing import Any

import aiohttp
import msgspec

from shoal.ledger.calls import TIMEOUT_S
from shoal.ledger.guard import Guard
from shoal.ledger.interface import LedgerUnavailable

HEDGE_S = 0.5
RETRY_S = 0.1
FRESH_S = 0.25
KEEP_ALIVE_S = 600.0
# Without this header, a member that has lost its quorum holds calls and watches in silence.
HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}

Json = dict[str, Any]


class Pair(msgspec.Struct):
    """The gateway leaves out whatever is false, zero or empty, and writes 64-bit integers as strings."""

    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Header(msgspec.Struct):
    revision: int


class Answer(msgspec.Struct):
    header: Header
    kvs: list[Pair] = []
    more: bool = False
    succeeded: bool = False


ANSWER = msgspec.json.Decoder(Answer, strict=False)


class Gateway:
    """`member` is the one that last proved, by a linearizable answer, that it has a quorum."""

    def __init__(self, endpoints: Sequence[str], ssl_context: ssl.SSLContext | None, guard: Guard) -> None:
        if not endpoints:
            raise ValueError("an etcd ledger needs at least one endpoint")
        self._members = [endpoint.rstrip("/") for endpoint in random.sample(endpoints, len(endpoints))]
        self._guard = guard
        self._answered_at = -float("inf")
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=ssl_context or True, limit=0, keepalive_timeout=KEEP_ALIVE_S),
            headers=HEADERS,
            skip_auto_headers=["Accept-Encoding"],
            timeout=aiohttp.ClientTimeout(),
        )
        self.member = self._members[0]

    async def read(self, request: Json) -> Answer:
        """Asks the usual member, then another whenever one fails or is slow. The first answer wins."""
        first = self._members.index(self.member)
        asked: dict[asyncio.Task[Answer], str] = {}
        trouble = "no answer in time"
        turn = 0
        try:
            async with asyncio.timeout(TIMEOUT_S):
                while True:
                    member = self._members[(first + turn) % len(self._members)]
                    turn += 1
                    asked[asyncio.create_task(self._post(member, "kv/range", request))] = member
                    done, _ = await asyncio.wait(asked, timeout=HEDGE_S, return_when=asyncio.FIRST_COMPLETED)
                    for task in done:
                        member = asked.pop(task)
                        try:
                            return self._answered(member, task.result())
                        except LedgerUnavailable as error:
                            trouble = str(error)
                    if done and turn >= len(self._members):
                        await asyncio.sleep(RETRY_S)
        except TimeoutError:
            raise LedgerUnavailable(f"etcd: {trouble}") from None
        finally:
            for task in asked:
                if not task.cancel() and not task.cancelled():
                    task.exception()

    async def write(self, path: str, request: Json) -> Answer:
        """Sends a write once, to a member that has just answered. A second copy could land long after the first."""
        try:
            async with asyncio.timeout(TIMEOUT_S):
                while True:
                    await self.confirm(FRESH_S)
                    member = self.member
                    try:
                        return self._answered(member, await self._post(member, path, request))
                    except LedgerUnavailable as error:
                        self._answered_at = -float("inf")
                        if not isinstance(error.__cause__, aiohttp.ClientConnectorError):
                            raise
        except TimeoutError:
            self._answered_at = -float("inf")
            raise LedgerUnavailable("etcd: no answer in time") from None

    async def confirm(self, within_s: float) -> None:
        """Makes sure that `member` has answered within the last `within_s` seconds."""
        if time.monotonic() - self._answered_at > within_s:
            await self.read({"key": b"/", "count_only": True})

    async def stream(self, member: str, path: str, request: Json) -> AsyncGenerator[bytes, None]:
        """The lines of a streamed answer, until it ends or breaks. aiohttp's own line reader refuses long ones."""
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.post(f"{member}/v3/{path}", data=msgspec.json.encode(request)) as response:
                rest = b""
                async for chunk in response.content.iter_any():
                    *lines, rest = (rest + chunk).split(b"\n")
                    for line in lines:
                        yield line

    async def close(self) -> None:
        await self._session.close()

    def _answered(self, member: str, answer: Answer) -> Answer:
        self.member, self._answered_at = member, time.monotonic()
        return answer

    async def _post(self, member: str, path: str, request: Json) -> Answer:
        floor = self._guard.floor()
        if self._session.closed:
            raise LedgerUnavailable("the ledger is closed")
        try:
            async with self._session.post(f"{member}/v3/{path}", data=msgspec.json.encode(request)) as response:
                body = await response.read()
            if response.status != 200:
                raise LedgerUnavailable(f"{member} answered {response.status}: {body[:200].decode(errors='replace')}")
            answer = ANSWER.decode(body)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise LedgerUnavailable(f"{member}: {error}") from error
        self._guard.check(floor, answer.header.revision)
        return answer
