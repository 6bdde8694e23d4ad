"""Calls to etcd's JSON gateway, through a near member, with fail-over to the others."""

import asyncio
import itertools
import logging
import math
import random
import ssl
import statistics
import time
from collections import deque
from collections.abc import AsyncGenerator, Sequence
from contextlib import ExitStack, suppress
from typing import Any

import aiohttp
import msgspec

from shoal.ledger.calls import DROP_HISTORY_S, TIMEOUT_S
from shoal.ledger.etcd.checksums import is_sound, without_checksum
from shoal.ledger.guard import Guard
from shoal.ledger.recovery import RECOVERY, Recovery
from shoal.runtime.errors import LedgerFull, LedgerUnavailable

MOST_CALLS_A_MEMBER = 3
ABANDON_AFTER_S = 15.0
HEDGE_S = 0.5
TIMES_USUAL, RECENT_ANSWERS = 4, 9
RETRY_S = 0.1
FRESH_S = 0.25
FAR_S = 0.02  # a round trip to another region
LOOK_AROUND_EVERY_S = 20.0
SURVEY_LASTS_S = 5.0
RETURN_PATIENCE_S = 1.0  # for a member that was down at the last survey, which would otherwise slow every status
PINGS = 3  # the first may have to connect
KEEP_ALIVE_S = 600.0
SILENT_S = 60.0  # a firewall may drop an idle connection without a word
# Without this header, a member that has lost its quorum holds calls and watches in silence.
HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}
COMPACTED = b"has been compacted"

Json = dict[str, Any]
PROOF: Json = {"key": b"/", "count_only": True}  # the cheapest read that needs a quorum
DELETE, NOTHING = "kv/deleterange", {"key": b"/"}  # no entry has that key
RECOVERY_KEY: Json = {"key": RECOVERY.encode()}

log = logging.getLogger(__name__)


class KeyValue(msgspec.Struct):
    """The gateway leaves out whatever is false, zero or empty, and writes 64-bit integers as strings."""

    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Header(msgspec.Struct):
    revision: int
    cluster_id: int = 0


class RangeAnswer(msgspec.Struct):
    kvs: list[KeyValue] = []
    more: bool = False


class Response(msgspec.Struct):
    """To one request of a transaction."""

    response_range: RangeAnswer = msgspec.field(default_factory=RangeAnswer)


class Answer(RangeAnswer, kw_only=True):
    header: Header
    succeeded: bool = False
    responses: list[Response] = []


ANSWER = msgspec.json.Decoder(Answer, strict=False)


class Compacted(LedgerUnavailable):
    """A read asked for a revision that etcd no longer keeps."""


class Gateway:
    """`member` is the one that last proved, by a linearizable answer, that it has a quorum."""

    def __init__(self, endpoints: Sequence[str], ssl_context: ssl.SSLContext | None, guard: Guard) -> None:
        if not endpoints:
            raise ValueError("an etcd ledger needs at least one endpoint")
        self._members = [endpoint.rstrip("/") for endpoint in random.sample(endpoints, len(endpoints))]
        self._guard = guard
        self._confirming, self._rotten = asyncio.Lock(), set[str]()
        self._sent: set[asyncio.Task[Answer]] = set()
        self._room = {member: asyncio.Semaphore(MOST_CALLS_A_MEMBER) for member in self._members}
        self._answered_at = self._surveyed_at = -math.inf
        self._took_s = deque([0.0] * RECENT_ANSWERS, maxlen=RECENT_ANSWERS)
        self._surveying, self._serving = asyncio.Lock(), dict[str, bool]()
        self._looked_at, self._looking = time.monotonic(), set[asyncio.Task[None]]()
        self._session = _session(ssl_context)
        self._streams = _session(ssl_context)  # a stream would take the warm connection from the next call
        self._recoveries: dict[int, tuple[Recovery, Json]] = {}  # by cluster id, with a condition that holds only there
        self._fence: list[Json] = []
        self.member = self._members[0]

    @property
    def quiet_s(self) -> float:
        return time.monotonic() - self._answered_at

    @property
    def _hedge_s(self) -> float:
        """Where every answer is slow, as on a starved core, asking more members would only slow them all further."""
        return min(max(HEDGE_S, TIMES_USUAL * statistics.median(self._took_s)), ABANDON_AFTER_S / 2)

    @property
    def _patience_s(self) -> float:
        """Nor would giving up help then: the caller would only ask again, and take a slow ledger for a lost one."""
        return max(TIMEOUT_S, 2 * self._hedge_s)

    async def read(self, request: Json, path: str = "kv/range") -> Answer:
        """Asks the usual member, then another whenever one fails or is slow. The first answer wins."""
        first = self._members.index(usual := self.member)
        asked: dict[asyncio.Task[Answer], str] = {}
        trouble = "no answer in time"
        with suppress(TimeoutError), ExitStack() as unfinished:
            async with asyncio.timeout(self._patience_s):
                for turn in itertools.count(1):
                    member = self._members[(first + turn - 1) % len(self._members)]
                    if member not in asked.values():
                        asked[task := asyncio.create_task(self._call(member, path, request))] = member
                        task.add_done_callback(_ignore_error)
                        unfinished.callback(task.cancel)
                    done, _ = await asyncio.wait(asked, timeout=self._hedge_s, return_when=asyncio.FIRST_COMPLETED)
                    for task in done:
                        try:
                            return self._answered(asked.pop(task), task.result(), usual)
                        except (LedgerFull, Compacted):
                            raise
                        except LedgerUnavailable as error:
                            trouble = str(error)
                    if done and turn >= len(self._members):
                        await asyncio.sleep(RETRY_S)
        raise LedgerUnavailable(f"etcd: {trouble}")

    async def write(self, path: str, request: Json) -> Answer:
        """Sends a write once, to a member that has just answered. A second copy could land long after the first.

        However long a transaction is held up, it lands in no ledger from another recovery.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(self._patience_s):
                while True:
                    await self.confirm(max(FRESH_S, self._hedge_s / 2))
                    fenced = request | {"compare": [*request.get("compare", ()), *self._fence]}
                    sent = fenced if path == "kv/txn" else request
                    try:
                        return self._answered(member := self.member, await self._call(member, path, sent), member)
                    except LedgerUnavailable as error:
                        self._answered_at = -math.inf
                        if not isinstance(error.__cause__, aiohttp.ClientConnectorError):
                            raise
        raise LedgerUnavailable("etcd: no answer in time")

    async def confirm(self, within_s: float) -> None:
        """Makes sure that `member` has answered lately. Callers that come together share one read."""
        async with self._confirming:
            if self.quiet_s > within_s:
                await self.read(PROOF)

    async def serving(self) -> dict[str, bool]:
        """Whether each member answers a read that needs a quorum. Only a recent no is used again."""
        asked_at = time.monotonic()

        async def answers(member: str) -> bool:
            with suppress(TimeoutError, LedgerUnavailable):
                patience_s = self._patience_s if self._serving.get(member, True) else RETURN_PATIENCE_S
                return bool(await asyncio.wait_for(self._call(member, "kv/range", PROOF), patience_s))
            return False

        async with self._surveying:
            if asked_at > self._surveyed_at + (0 if all(self._serving.values()) else SURVEY_LASTS_S):
                began, members = time.monotonic(), sorted(self._members)
                self._serving = dict(zip(members, await asyncio.gather(*map(answers, members)), strict=True))
                self._surveyed_at = began if all(self._serving.values()) else time.monotonic()
            return self._serving

    async def maintain(self, member: str, path: str, request: Json) -> bytes:
        """For slow calls that change no entry. A compaction that has been made already is no error."""
        url, timeout = f"{member}/v3/{path}", aiohttp.ClientTimeout(total=DROP_HISTORY_S)
        try:
            async with self._session.post(url, data=msgspec.json.encode(request), timeout=timeout) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise LedgerUnavailable(f"{member}: {str(error) or 'no answer in time'}") from error
        if response.status != 200 and COMPACTED not in body:
            raise LedgerUnavailable(f"{member} answered {response.status}: {body[:200].decode(errors='replace')}")
        return body

    async def stream(self, path: str, request: Json) -> AsyncGenerator[bytes, None]:
        """The lines of a streamed answer, until it ends, breaks or falls silent. aiohttp's reader refuses long ones."""
        url, timeout = f"{self.member}/v3/{path}", aiohttp.ClientTimeout(connect=ABANDON_AFTER_S, sock_read=SILENT_S)
        with suppress(aiohttp.ClientError, OSError):
            async with self._streams.post(url, data=msgspec.json.encode(request), timeout=timeout) as response:
                rest = b""
                async for chunk in response.content.iter_any():
                    *lines, rest = (rest + chunk).split(b"\n")
                    for line in lines:
                        yield line

    async def close(self) -> None:
        try:  # in this task, since a program that is ending cancels any other before it has begun
            await self._session.close()
        finally:
            await self._streams.close()
        tasks: set[asyncio.Task[Any]] = {*self._sent, *self._looking}
        for task in tasks:
            task.cancel()
        if tasks:
            await asyncio.wait(tasks)

    async def _call(self, member: str, path: str, request: Json) -> Answer:
        """A call that has been sent runs on when its caller gives up, and keeps its place until it ends.

        Cancelling it would close its connection. Hundreds of nodes that each reconnect whenever etcd is slow keep it
        too busy with handshakes ever to recover.
        """
        await self._room[member].acquire()
        task = asyncio.create_task(self._post(member, path, request))
        self._sent.add(task)
        task.add_done_callback(self._sent.discard)
        task.add_done_callback(lambda _: self._room[member].release())
        task.add_done_callback(_ignore_error)
        return await asyncio.shield(task)

    def _answered(self, member: str, answer: Answer, usual: str) -> Answer:
        """`usual` was the member when the call began. A node that has moved on since is not brought back."""
        if self.member not in (usual, member):
            return answer
        self.member, self._answered_at = member, time.monotonic()
        if self._answered_at > self._looked_at + LOOK_AROUND_EVERY_S and not self._looking and self._members[1:]:
            self._looked_at = self._answered_at
            self._looking.add(task := asyncio.create_task(self._move_nearer()))
            task.add_done_callback(self._looking.discard)
            task.add_done_callback(_ignore_error)
        return answer

    async def _move_nearer(self) -> None:
        """Only to a member that is much nearer, so that on one site the nodes stay spread over all of them."""
        if (usual_s := await self._ping_s(usual := self.member)) < FAR_S:
            return
        others = [member for member in self._members if member != usual]
        ping_s, nearest = min(zip(await asyncio.gather(*map(self._ping_s, others)), others, strict=True))
        if ping_s < usual_s - FAR_S:
            self._answered(nearest, await self._call(nearest, "kv/range", PROOF), self.member)

    async def _ping_s(self, member: str) -> float:
        """The quickest of a few round trips, or the first that shows the member to be near."""
        quickest_s = math.inf
        with suppress(aiohttp.ClientError, OSError):
            for _ in range(0 if self._session.closed else PINGS):
                sent_at = time.monotonic()
                async with self._session.get(f"{member}/version") as response:
                    await response.read()
                if (quickest_s := min(quickest_s, time.monotonic() - sent_at)) < FAR_S:
                    break
        return quickest_s

    async def _post(self, member: str, path: str, request: Json) -> Answer:
        floor, sent_at = self._guard.floor(), time.monotonic()
        answer = await self._exchange(member, path, request)
        self._took_s.append(time.monotonic() - sent_at)
        if cluster_id := answer.header.cluster_id:
            recovery, fence = self._recoveries.get(cluster_id) or await self._identify(member, cluster_id)
            self._guard.meet(recovery)
            self._fence = [fence]
        if answer.header.revision < floor and path != DELETE:  # only an answer through the log proves a loss
            await self._post(member, DELETE, NOTHING)
            self._guard.floor()
            raise LedgerUnavailable(f"{member} gave a stale answer")
        self._guard.check(floor, answer.header.revision)
        return self._sound(member, answer)

    async def _identify(self, member: str, cluster_id: int) -> tuple[Recovery, Json]:
        answer = self._sound(member, await self._exchange(member, "kv/range", RECOVERY_KEY))
        if answer.header.cluster_id != cluster_id:
            raise LedgerUnavailable(f"{member} has just changed ledgers")
        stored = answer.kvs[0].value if answer.kvs else b""
        fence = {"target": "VALUE", "value": stored} if stored else {"target": "MOD", "mod_revision": 0}
        self._recoveries[cluster_id] = Recovery.of(without_checksum(stored)), RECOVERY_KEY | fence | {"result": "EQUAL"}
        return self._recoveries[cluster_id]

    async def _exchange(self, member: str, path: str, request: Json) -> Answer:
        if self._session.closed:
            raise LedgerUnavailable("the ledger is closed")
        try:
            async with self._session.post(f"{member}/v3/{path}", data=msgspec.json.encode(request)) as response:
                body = await response.read()
            if response.status != 200 and b"database space exceeded" in body:
                raise LedgerFull("etcd is full")
            if response.status != 200 and COMPACTED in body:
                raise Compacted(f"{member} has compacted that revision")
            if response.status != 200:
                raise LedgerUnavailable(f"{member} answered {response.status}: {body[:200].decode(errors='replace')}")
            return ANSWER.decode(body)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise LedgerUnavailable(f"{member}: {str(error) or 'no answer in time'}") from error

    def _sound(self, member: str, answer: Answer) -> Answer:
        pages = answer, *(each.response_range for each in answer.responses)
        if not all(is_sound(pair.key, pair.value) for page in pages for pair in page.kvs):
            if member not in self._rotten:
                log.error("The etcd member %s gave a value that fails its checksum. Replace its disk.", member)
            self._rotten.add(member)
            raise LedgerUnavailable(f"{member} gave a value that fails its checksum")
        return answer


def _ignore_error(task: asyncio.Task[Any]) -> None:
    """Nobody may be waiting for it any more."""
    if not task.cancelled():
        task.exception()


def _session(ssl_context: ssl.SSLContext | None) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl_context or True, limit=0, keepalive_timeout=KEEP_ALIVE_S),
        headers=HEADERS,
        skip_auto_headers=["Accept-Encoding"],
        timeout=aiohttp.ClientTimeout(total=ABANDON_AFTER_S),
    )
