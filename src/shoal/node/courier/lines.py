"""A courier's way to other nodes: its own line where it has one, and otherwise its node's links.

A line is only a short cut. When one ends or falls silent, all that it carried counts as lost, and is sent again. It
is pinged only once no letter has come for a while, since pings would otherwise double a refresh's packets.
"""

import asyncio
import contextlib
import hmac
import math
import socket
import ssl
from collections import Counter, defaultdict
from collections.abc import Callable

from shoal.node.config import Tls
from shoal.node.courier.line import Hello, Line
from shoal.node.courier.messages import Standing, Tally
from shoal.node.rpc.dialler import CONNECT_TIMEOUT_S
from shoal.node.tls import client_context, cluster_of, server_context
from shoal.runtime.tasks import spawn

TICK_S = 0.25
PING_AFTER_TICKS, SILENT_AFTER_TICKS, HELLO_WITHIN_TICKS = 4, 8, 20
WAKE_AFTER_S, FORGET_AFTER_S = 10.0, 1800.0  # for which a line has not been used
FIRST_REDIAL_S, LAST_REDIAL_S = 2.0, 30.0
MOST_OPENING = 256  # anybody can send the greeting


class Lines:
    """Implements `Teller`. `through_node` sends a letter by the node's links."""

    def __init__(self, name: str, tls: Tls | None, through_node: Callable[[str, bytes], None]) -> None:
        self._name, self._through_node, self._loop = name, through_node, asyncio.get_running_loop()
        self._client, self._server = client_context(tls) if tls else None, server_context(tls) if tls else None
        if self._server:
            self._server.verify_mode = ssl.CERT_REQUIRED
        self._cluster = cluster_of(tls.cert) if tls else ""
        self._standing, self._holds_until = Standing({}, frozenset(), 0, ""), -math.inf
        self._all, self._by_node = set[Line](), defaultdict[str, list[Line]](list)
        self._dial_at, self._failures = dict[str, float](), Counter[str]()
        self._lost = defaultdict[str, set[asyncio.Future[str]]](set)
        self._accept: Callable[[bytes], None] = lambda _: None
        self._tally, self._still_ticks, self._opening = Tally(0, 0), 0, 0

    def listen(self, accept: Callable[[bytes], None]) -> None:
        self._accept = accept

    def accept(self, letter: bytes) -> None:
        self._still_ticks = 0
        self._accept(letter)

    def tell(self, node: str, note: bytes, lost: asyncio.Future[str]) -> None:
        if node == self._name:
            self._accept(note)
            return
        if lost not in (awaiting := self._lost[node]):
            awaiting.add(lost)
            lost.add_done_callback(awaiting.discard)
        if line := self._line_to(node):
            line.tell(note)
        else:
            self._through_node(node, note)

    def sound(self, node: str) -> None:
        if (line := self._line_to(node)) and self._loop.time() > line.used_at + WAKE_AFTER_S:
            line.ping()

    def lose(self, node: str) -> None:
        for lost in list(self._lost[node]):
            if not lost.done():
                lost.set_result(node)

    def follow(self, standing: Standing) -> None:
        self._standing = standing
        self._expel()

    def renew(self, seconds: float) -> Tally:
        tally, self._tally, self._holds_until = self._tally, Tally(0, 0), self._loop.time() + seconds
        return tally

    async def answer(self, connection: socket.socket) -> None:
        if self._opening + sum(not each.node for each in self._all) >= MOST_OPENING:
            connection.close()
            return
        line, self._opening = Line(self._admit, self._hear), self._opening + 1
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await line.answer(connection, self._server)
        except OSError:
            return
        finally:
            self._opening -= 1
        await self._keep(line)

    async def watch(self) -> None:
        """Silence is counted in ticks, so that a courier which was itself paused finds no line silent."""
        while True:
            await asyncio.sleep(TICK_S)
            self._still_ticks += 1
            now = self._loop.time()
            if now > self._holds_until:
                self._expel()
            for line in list(self._all):
                line.tick()
                is_silent = line.quiet_ticks >= (SILENT_AFTER_TICKS if line.node else HELLO_WITHIN_TICKS)
                if is_silent or now > line.used_at + FORGET_AFTER_S:
                    line.hang_up()
                elif self._still_ticks >= PING_AFTER_TICKS and not line.is_vouched_for and self._lost[line.node]:
                    line.ping()

    def _line_to(self, node: str) -> Line | None:
        """It dials if there is none."""
        if lines := self._by_node.get(node):
            return lines[0]
        if node != self._name and node in self._standing.urls and self._dial_at.get(node, 0) <= self._loop.time():
            self._dial_at[node] = math.inf
            spawn(self._dial(node, self._standing.urls[node]))
        return None

    async def _dial(self, node: str, url: str) -> None:
        def admit(line: Line, hello: Hello) -> None:
            self._admit(line, hello, greets=False) if hello.source == node else line.hang_up()

        line = Line(admit, self._hear)
        try:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await line.dial(url, self._client)
                line.greet(self._hello_to(node))
                await self._keep(line)
        finally:
            pause_s = min(FIRST_REDIAL_S * 2 ** min(self._failures[node], 8), LAST_REDIAL_S)
            self._dial_at[node] = self._loop.time() + pause_s
            self._failures[node] += 1

    async def _keep(self, line: Line) -> None:
        self._all.add(line)
        try:
            await line.run()
        finally:
            self._all.remove(line)
            for node, lines in self._by_node.items():
                if line in lines:
                    lines.remove(line)
                    self.lose(node)

    def _hello_to(self, node: str) -> Hello:
        return Hello(self._name, node, self._standing.recovery, self._standing.peer_token)

    def _admit(self, line: Line, hello: Hello, greets: bool = True) -> None:
        """By the same rules as the node's links."""
        standing = self._standing
        line.node, line.url = hello.source, standing.urls.get(hello.source, "")
        if self._server:
            is_genuine = bool(line.shown and line.shown.cluster == self._cluster and line.shown.is_for(line.url))
        else:
            is_genuine = bool(hello.peer_token) and hmac.compare_digest(
                hello.peer_token.encode(), standing.peer_token.encode()
            )
        if not (is_genuine and (hello.target, hello.recovery) == (self._name, standing.recovery) and self._holds(line)):
            line.hang_up()
            return
        if greets:
            line.greet(self._hello_to(line.node))
        self._by_node[line.node].append(line)
        self._failures.pop(line.node, None)

    def _holds(self, line: Line) -> bool:
        is_revoked = bool(line.shown and line.shown.serial in self._standing.revoked)
        is_listed = self._standing.urls.get(line.node) == line.url
        return is_listed and not is_revoked and self._loop.time() <= self._holds_until

    def _expel(self) -> None:
        for line in self._all:
            if line.node and not self._holds(line):
                line.hang_up()

    def _hear(self, letter: bytes) -> None:
        self._tally.letters += 1
        self._tally.nbytes += len(letter)
        self.accept(letter)
