"""A cluster's HTTP interface, as one server that stays up while any of its nodes can answer."""

import asyncio
import codecs
import contextlib
import heapq
import io
import math
import random
import secrets
import ssl
import time
from collections.abc import AsyncIterator, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec

from shoal.access.revoked import PATH, refusing
from shoal.client.answers import NodeAnswer
from shoal.client.congestion import CongestionWindow
from shoal.client.manifest import DEPLOYMENT_FILE, read_manifest, token_in_use
from shoal.client.revocations import ALONE, Revocations
from shoal.client.roster import KnownNodes, Routes
from shoal.node.addresses import ASIDE_HEADER, Addresses
from shoal.records.receipt import BACKLOG_HEADER, Receipt
from shoal.refresh.progress import PROGRESS_HEADER, OnQueryProgress
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, note

T = TypeVar("T")
Params = Mapping[str, str | int | float | Sequence[str]]

PATIENCE_S = 20.0
QUIET_S = 1.0  # a node that has said nothing for this long is asked whether it is alive
NAP_S = 0.05
SHUN_S = 10.0
RETRY_S = 0.25
WARN_EVERY_S = 15.0
ANSWER_S = 30.0  # for a call that takes a node little work; then its connection is taken for dead
LONG_ANSWER_S = 600.0  # for any other, such as a query or an erasure
SLOWEST_BYTES_A_S = 1 << 15  # a body adds to the limit at this rate
MOST_DOUBLINGS = 3  # of the limit, in case the node or the link is only slow
_QUICK_PATHS = ("/v1/records", "/v1/nodes", "/v1/status", "/v1/listeners", "/v1/results", "/v1/results/latest")
_DECISION_PATHS = (
    *("/v1/verdicts/", "/v1/releases", "/v1/inclusions"),
    *("/v1/allowlist", "/v1/rules", "/v1/claims", "/v1/webhooks", "/v1/watches"),
    *("/v1/tokens/", "/v1/sso"),
)
_QUERY_PATHS = ("/v1/queries", "/v1/report", "/v1/evidence", "/v1/case")
NOTHING_SAVED = 422  # the status of a receipt in which every line is rejected


class Refused(CommandError):
    """The cluster answered with an error that no other node would answer differently."""

    def __init__(self, status: int, reason: str, retry_after_s: float, body: bytes = b"") -> None:
        super().__init__(f"{reason} (HTTP {status})")
        self.status = status
        self.reason = reason
        self.retry_after_s = retry_after_s
        self.body = body


class Unavailable(CommandError):
    """No node could answer in time."""


class _Unanswered(TimeoutError):
    """One connection has gone silent, as when a firewall forgets it, though its node is alive."""


class _Aside(Exception):
    """The answer of a node on the smaller side of a split. Any other node's is better."""

    def __init__(self, answer: bytes) -> None:
        self.answer = answer


@dataclass
class _Node:
    url: str
    heard_at: float = -math.inf
    shunned_until: float = 0.0
    probe: asyncio.Task[None] | None = None
    slowness: tuple[float, float] = 0.0, -math.inf

    @property
    def earned_patience_s(self) -> float:
        """Several times its slowest recent answer to a probe."""
        patience_s, set_at = self.slowness
        return min(patience_s, SHUN_S) * math.exp2((set_at - time.monotonic()) / SHUN_S)


class Cluster:
    """Every call of the interface is safe to repeat, so one that fails is made again on another node."""

    def __init__(
        self, session: aiohttp.ClientSession, urls: Sequence[str], token: str, revocations: Revocations | None = None
    ) -> None:
        self._revocations = revocations
        self._saves, self._backlog_saves = CongestionWindow(), CongestionWindow()
        self.urls = list(urls)
        self._session = session
        self._headers = {"Authorization": f"Bearer {token}"}
        self.on_progress: OnQueryProgress = lambda _: None
        self._nodes = [_Node(url.rstrip("/")) for url in urls]
        self._spares: list[_Node] = []
        self._warned_at = -math.inf

    @classmethod
    @contextlib.asynccontextmanager
    async def open(cls, directory: str | Path) -> AsyncIterator["Cluster"]:
        """The cluster that `directory/cluster.json` describes. SHOAL_TOKEN overrides its token."""
        manifest = read_manifest(Path(directory))
        token = token_in_use(manifest)
        if not token or not token.isprintable():
            raise CommandError(f"no usable token: set SHOAL_TOKEN, or put one in {directory}/cluster.json")
        ca = None if manifest.ca is None else Path(directory) / manifest.ca
        async with cls.connect([node.url for node in manifest.nodes], token, ca, manifest.revoked) as cluster:
            if cluster._revocations:
                cluster._revocations.is_current = Path(directory, DEPLOYMENT_FILE).exists()
            known = KnownNodes(Path(directory), manifest)
            cluster._use(known.routes)
            following = asyncio.create_task(known.follow(cluster._addresses, cluster._use))
            try:
                yield cluster
            finally:
                following.cancel()
                await asyncio.wait([following])

    @classmethod
    @contextlib.asynccontextmanager
    async def connect(
        cls, urls: Sequence[str], token: str, ca: Path | None = None, revoked: Sequence[str] = ()
    ) -> AsyncIterator["Cluster"]:
        revocations = Revocations(urls, revoked, ca)
        context = ca and refusing(ssl.create_default_context(cafile=ca), revocations)
        connector = aiohttp.TCPConnector(limit=0, ssl=context or True)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
            cluster = cls(session, urls, token, revocations if ca else None)
            try:
                yield cluster
            finally:
                revocations.close()
                for node in (*cluster._nodes, *cluster._spares):
                    if node.probe:
                        node.probe.cancel()

    async def save(
        self,
        body: bytes,
        prefer: int | None = None,
        patience_s: float = math.inf,
        is_backlog: bool = False,
        timeout_s: float = math.inf,
    ) -> Receipt:
        """Sends JSON Lines until each is saved or rejected. A backlog holds up no live line, and may be collected."""
        window = self._backlog_saves if is_backlog else self._saves
        if body.removeprefix(codecs.BOM_UTF8).lstrip().startswith(b"["):
            body = body.replace(b"[", b"?", 1)  # it is one bad line, and must not be numbered as an array's elements
        try:
            answer = await self.request(
                "POST",
                "/v1/records",
                body=body,
                prefer=prefer,
                patience_s=patience_s,
                window=window,
                timeout_s=timeout_s,
                headers={BACKLOG_HEADER: "1"} if is_backlog else {},
            )
        except Refused as refusal:
            if refusal.status != NOTHING_SAVED:
                raise
            answer = refusal.body
        try:
            return msgspec.json.decode(answer, type=Receipt)
        except (msgspec.DecodeError, UnicodeError):
            raise Unavailable("the answer to a batch was no receipt; is a proxy in the way?") from None

    async def until_ready_to_save(self, is_backlog: bool = False) -> None:
        """For a sender that goes on gathering its next batch for as long as that would have to wait."""
        await (self._backlog_saves if is_backlog else self._saves).until_free()

    async def get(self, path: str, shape: type[T], params: Params | None = None) -> T:
        return msgspec.json.decode(await self.request("GET", path, params=params), type=shape)

    async def request(
        self,
        method: str,
        path: str,
        *,
        body: bytes | None = None,
        json: object = None,
        params: Params | None = None,
        prefer: int | None = None,
        patience_s: float = PATIENCE_S,
        window: CongestionWindow | None = None,
        timeout_s: float = math.inf,
        headers: Mapping[str, str] | None = None,
    ) -> bytes:
        """The body of the first success, starting at node `prefer`. Raises Refused or Unavailable.

        `patience_s` bounds the retries, and not the time that a live node spends on its answer. `timeout_s` bounds
        both. Each try waits for room in `window`, and has a time limit.
        """
        data = body if json is None else msgspec.json.encode(json)
        first = random.randrange(len(self._nodes)) if prefer is None else prefer
        started = time.monotonic()
        tried: set[str] = set()
        trouble, doublings, from_aside = None, 0, None
        limit_s = (ANSWER_S if path in _QUICK_PATHS else LONG_ANSWER_S) + len(data or b"") / SLOWEST_BYTES_A_S
        own = {PROGRESS_HEADER: "1"} if path in _QUERY_PATHS else dict(headers or {})
        if method != "GET" and path.startswith(_DECISION_PATHS):  # so that a repeat undoes nothing of a colleague's
            own["Idempotency-Key"] = secrets.token_hex(16)
        while True:
            node = self._choose(first, tried)
            if node.url in tried:
                if from_aside is not None:
                    return from_aside
                tried.clear()
                await asyncio.sleep(RETRY_S)
            tried.add(node.url)
            is_trusted = not self._revocations or await self._revocations.keep_fresh()
            try:
                if not is_trusted:
                    await self._while_alive(node, self._say_why_not(node))
                async with window.turn(has_failed=trouble is not None) if window else contextlib.nullcontext():
                    asking = self._ask(node, method, path, params, data, own, min(limit_s * 2**doublings, timeout_s))
                    return await self._while_alive(node, asking)
            except _Aside as aside:
                from_aside, trouble = aside.answer, "it stands aside"
            except _Unanswered as error:
                trouble = str(error)
                if doublings < MOST_DOUBLINGS:
                    patience_s, doublings = patience_s + limit_s * 2**doublings, doublings + 1
            except Refused as refusal:
                if refusal.status not in (408, 429, 502, 503, 504):
                    raise
                trouble = refusal.reason
                await asyncio.sleep(refusal.retry_after_s * random.uniform(1, 1.25))
            except aiohttp.ClientConnectorCertificateError as error:
                raise CommandError(f"{node.url} is not trusted: {error.certificate_error}") from None
            except aiohttp.InvalidURL:
                raise CommandError(f"{node.url} is not a URL") from None
            except (aiohttp.ClientError, OSError) as error:
                node.shunned_until = time.monotonic() + SHUN_S
                trouble = str(error) or "it does not answer"
            if from_aside is not None and time.monotonic() - started >= min(patience_s, timeout_s):
                return from_aside
            self._note_failure(time.monotonic() - started, min(patience_s, timeout_s), f"{node.url}: {trouble}")

    async def _say_why_not(self, node: _Node) -> bytes:
        """Only raises, with the node's own trouble if it has one. It sends no token."""
        async with asyncio.timeout(SHUN_S), self._session.get(node.url + PATH) as response:
            if response.status >= 500:
                raise _refusal(response, await response.read())
        raise Refused(503, ALONE, RETRY_S)

    async def _addresses(self, unless: str) -> Addresses:
        answer = await self.request("GET", "/v1/nodes", params={"unless": unless}, patience_s=QUIET_S)
        return msgspec.json.decode(answer, type=Addresses)

    def _use(self, routes: Routes) -> None:
        known = {node.url: node for node in (*self._nodes, *self._spares)}

        def nodes_at(urls: list[str]) -> list[_Node]:
            return [known.get(url.rstrip("/")) or _Node(url.rstrip("/")) for url in urls]

        self._nodes, self._spares = nodes_at(routes.usual), nodes_at(routes.spare)
        self.urls = routes.usual
        if self._revocations:
            self._revocations.routes = routes

    def _choose(self, first: int, tried: set[str]) -> _Node:
        """Leaves for last those that have failed lately.

        A failed node's neighbours take over its windows and its seat, so its senders go across the ring, and apart.
        """
        now, (lap, seat) = time.monotonic(), divmod(first, len(self._nodes))
        across = (seat + len(self._nodes) // 2 + lap) % len(self._nodes)
        ring = [self._nodes[seat], *self._nodes[across:], *self._nodes[:across]]
        turn = first % (len(self._spares) or 1)
        ring += (*self._spares[turn:], *self._spares[:turn])
        return min(ring, key=lambda node: (node.url in tried, node.shunned_until > now))

    def _note_failure(self, waited_s: float, patience_s: float, trouble: str) -> None:
        if waited_s >= patience_s:
            raise Unavailable(f"no node could answer within {waited_s:.0f} s; the last was {trouble}")
        if waited_s >= WARN_EVERY_S and time.monotonic() - self._warned_at >= WARN_EVERY_S:
            self._warned_at = time.monotonic()
            note(f"still trying after {waited_s:.0f} s; {trouble}")

    async def _while_alive(self, node: _Node, asking: Coroutine[None, None, bytes]) -> bytes:
        """A paused node accepts connections and never answers. Only its silent /healthz tells it from a busy one."""
        answer = asyncio.create_task(asking)
        watch = asyncio.create_task(self._watch(node))
        try:
            await asyncio.wait((answer, watch), return_when=asyncio.FIRST_COMPLETED)
            return (answer if answer.done() else watch).result()
        finally:
            answer.cancel()
            watch.cancel()
            await asyncio.gather(answer, watch, return_exceptions=True)

    async def _watch(self, node: _Node) -> bytes:
        """Ends only by raising, once the node is silent. Naps are counted, since this process may be the slow one."""
        while True:
            await asyncio.sleep(QUIET_S)
            if (asked_at := time.monotonic()) - node.heard_at < QUIET_S:
                continue
            if node.probe is None or node.probe.done():
                node.probe = asyncio.create_task(self._probe(node))
            naps = 0
            while node.heard_at < asked_at:
                if naps * NAP_S >= self._probe_patience_s(node):
                    raise TimeoutError
                await asyncio.sleep(NAP_S)
                naps += 1

    async def _probe(self, node: _Node) -> None:
        """It outlasts the requests that wait on it, because a late answer shows how slow a live node can be."""
        asked_at = time.monotonic()
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(SHUN_S), self._session.get(f"{node.url}/healthz") as response:
                await response.read()
            node.heard_at = time.monotonic()
            node.slowness = max(node.earned_patience_s, 4 * (node.heard_at - asked_at)), node.heard_at

    def _probe_patience_s(self, node: _Node) -> float:
        """Leaving a node that is only busy repeats its work elsewhere, which would bring a busy cluster to a halt.

        Two slow nodes earn patience for all. One may only have been paused, and earns it for itself.
        """
        slowest = heapq.nlargest(2, (each.earned_patience_s for each in self._nodes if each.probe))
        return max(QUIET_S, node.earned_patience_s, *slowest[1:])

    async def _ask(
        self,
        node: _Node,
        method: str,
        path: str,
        params: Params | None,
        body: bytes | None,
        own_headers: dict[str, str],
        limit_s: float,
    ) -> bytes:
        """The limit starts again with each piece of the answer."""
        url, data = node.url + path, None if body is None else io.BytesIO(body)
        headers = self._headers | own_headers
        limit = asyncio.timeout(limit_s)
        try:
            async with (
                limit,
                self._session.request(method, url, headers=headers, params=params, data=data) as response,
            ):
                answer = NodeAnswer(response, self.on_progress)
                async for piece in response.content.iter_any():
                    answer.add(piece)
                    if not limit.expired():
                        limit.reschedule(asyncio.get_running_loop().time() + limit_s)
        except TimeoutError:
            if limit.expired():
                raise _Unanswered(f"its connection was silent for {limit_s:.0f} s") from None
            raise
        node.heard_at = time.monotonic()
        if ASIDE_HEADER in answer.headers:
            node.shunned_until = time.monotonic() + SHUN_S
        if answer.status >= 400:
            raise _refusal(answer, answer.body())
        if ASIDE_HEADER in answer.headers:
            raise _Aside(answer.body())
        return answer.body()


class _ErrorBody(msgspec.Struct):
    error: str


def _refusal(response: aiohttp.ClientResponse | NodeAnswer, body: bytes) -> Refused:
    try:
        reason = msgspec.json.decode(body, type=_ErrorBody).error
    except msgspec.DecodeError:
        reason = response.reason or "no reason given"
    retry_after = "0" if ASIDE_HEADER in response.headers else response.headers.get("Retry-After", "")
    return Refused(response.status, harmless(reason), int(retry_after) if retry_after.isdecimal() else RETRY_S, body)
