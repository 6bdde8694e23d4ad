"""The calling side of node-to-node calls: one lasting websocket to each peer in use, and the judging of silence.

Silence is counted in this node's own ticks and not in seconds, so that a node that was itself paused or starved does
not wake up to find everybody else dead.
"""

import asyncio
import functools
import itertools
import logging
from collections.abc import Callable
from typing import Any, cast, get_args

import aiohttp
import msgspec

from shoal.node.rpc.channel import UNREADABLE, Channel, Kind
from shoal.node.rpc.dialler import PATH, Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.runtime.network import Call, Reply, Unavailable
from shoal.runtime.tasks import spawn

STRANGER = f"refuses {PATH} (404): it runs another release (upgrade all nodes at once), or has lost its address"
TICK_S = 0.25
PING_AFTER_TICKS = 2
DOWN_AFTER_TICKS = 8
FORGET_DOWN_AFTER_TICKS = 120  # longer than a hub waits for its next turn
FORGET_IDLE_AFTER_TICKS = 14_400
RECONNECT_PAUSE_S = 0.3

log = logging.getLogger(__name__)


@functools.cache
def _reply_reader(call: type[Call[Any]]) -> Callable[[bytes], Any]:
    return msgspec.msgpack.Decoder(get_args(call.__orig_bases__[0])[0]).decode  # type: ignore[attr-defined]


class _Link:
    """While it is down, calls fail at once and it keeps trying to connect."""

    def __init__(self, name: str, url: str, dialler: Dialler) -> None:
        self.name, self.url = name, url
        self.down: str | None = None
        self.unused_ticks = self._quiet_ticks = self._frames = 0
        self._dialler, self._numbers = dialler, itertools.count(1)
        self._waiting: dict[int, asyncio.Future[bytes]] = {}
        self._tellers: set[asyncio.Future[str]] = set()
        self._told = self._pinged = False
        self._channel, self._connected = Channel(self._receive), False
        self._task = spawn(self._connect())

    async def call(self, payload: bytes) -> bytes:
        self.unused_ticks = 0
        if self.down:
            raise Unavailable(f"{self.name} {self.down}")
        number, channel = next(self._numbers), self._channel
        reply = self._waiting[number] = asyncio.get_running_loop().create_future()
        channel.send(Kind.CALL, number, payload)
        try:
            return cast(bytes, await reply)
        finally:
            if self._waiting.pop(number, None):
                channel.send(Kind.CANCEL, number)

    def tell(self, note: bytes, lost: asyncio.Future[str]) -> None:
        self.sound()
        if lost not in self._tellers:
            self._tellers = {lost, *(other for other in self._tellers if not other.done())}
        if self.down:
            self._warn_tellers()
        else:
            self._channel.send(Kind.NOTE, next(self._numbers), note)

    def sound(self) -> None:
        self.unused_ticks, self._told = 0, True

    def _warn_tellers(self) -> None:
        while self._tellers:
            if not (lost := self._tellers.pop()).done():
                lost.set_result(self.name)

    def tick(self) -> None:
        """Suspicion outlasts a cancelled call, so that impatient callers still find out a silent peer."""
        self.unused_ticks = 0 if self._waiting else self.unused_ticks + 1
        expecting = self._waiting or self._told or self._pinged or self._quiet_ticks
        if self.down or self._frames != self._channel.frames or not expecting:
            self._frames, self._quiet_ticks = self._channel.frames, 0
            return
        self._quiet_ticks += 1
        if self._quiet_ticks == PING_AFTER_TICKS:
            self._told = not self._channel.is_drained  # the answer vouches for every note that went before the ping
            self._pinged = True
            self._channel.send(Kind.PING, 0)
        elif self._quiet_ticks >= DOWN_AFTER_TICKS:
            self._fail("is silent")
            if self._connected:
                self._task.cancel()
                self._task = spawn(self._connect())

    def close(self) -> None:
        self._task.cancel()
        self._fail("is no longer linked", quietly=True)

    def _receive(self, kind: Kind, number: int, payload: bytes) -> None:
        if kind is Kind.PING:
            self._pinged = False
        elif (reply := self._waiting.pop(number, None)) and not reply.done():
            if kind is Kind.REPLY:
                reply.set_result(payload)
            else:
                reply.set_exception(Unavailable(f"{self.name} says: {payload.decode(errors='replace')}"))

    def _fail(self, why: str, quietly: bool = False) -> None:
        is_news = self.down != STRANGER if why == STRANGER else not self.down
        if is_news and not quietly:
            log.warning("%s %s.", self.name, why)
        waiting, self._waiting, self.down = self._waiting, {}, why
        self._channel, self._told, self._pinged = Channel(self._receive), False, False
        self._warn_tellers()
        for reply in waiting.values():
            if not reply.done():
                reply.set_exception(Unavailable(f"{self.name} {why}"))

    async def _connect(self) -> None:
        while True:
            self._connected = False
            try:
                async with self._dialler.dial(self.name, self.url) as socket:
                    self._connected, self.down, self._quiet_ticks = True, None, 0
                    await self._channel.run(socket)
                self._fail("closed the link")
            except (aiohttp.ClientError, OSError) as error:
                is_stranger = isinstance(error, aiohttp.WSServerHandshakeError) and error.status == 404
                self._fail(STRANGER if is_stranger else f"cannot be reached ({str(error) or 'timed out'})")
            self._connected = False
            await asyncio.sleep(RECONNECT_PAUSE_S)


class Links:
    """Implements `Network`."""

    def __init__(self, url_of: Callable[[str], str | None], dispatcher: Dispatcher, dialler: Dialler) -> None:
        self._name, self._url_of, self._dispatcher, self._dialler = dialler.name, url_of, dispatcher, dialler
        self._links: dict[str, _Link] = {}

    async def call(self, node: str, request: Call[Reply]) -> Reply:
        if node == self._name:
            return cast(Reply, await self._dispatcher.answer(request))
        payload = await (self._links.get(node) or self._link(node)).call(msgspec.msgpack.encode(request))
        self._dispatcher.count(request.traffic, len(payload))
        try:
            return cast(Reply, _reply_reader(type(request))(payload))
        except UNREADABLE as error:
            raise Unavailable(f"{node}'s reply could not be read: {error}") from error

    def tell(self, node: str, note: bytes, lost: asyncio.Future[str]) -> None:
        if node == self._name:
            self._dispatcher.accept_note(note)
        elif node in self._links or self._url_of(node):
            (self._links.get(node) or self._link(node)).tell(note, lost)
        elif not lost.done():
            lost.set_result(node)

    def listen(self, accept: Callable[[bytes], None]) -> None:
        self._dispatcher.accept_note = accept

    def sound(self, node: str) -> None:
        if node != self._name and self._url_of(node):
            (self._links.get(node) or self._link(node)).sound()

    def is_down(self, node: str) -> bool:
        return node in self._links and self._links[node].down is not None

    async def watch(self) -> None:
        try:
            while True:
                await asyncio.sleep(TICK_S)
                for name, link in list(self._links.items()):
                    link.tick()
                    limit = FORGET_DOWN_AFTER_TICKS if link.down else FORGET_IDLE_AFTER_TICKS
                    if link.unused_ticks > limit or link.url != self._url_of(name):
                        self._links.pop(name).close()
        finally:
            for link in self._links.values():
                link.close()

    def _link(self, node: str) -> _Link:
        if (url := self._url_of(node)) is None:
            raise Unavailable(f"{node} is not in the cluster")
        self._links[node] = _Link(node, url, self._dialler)
        return self._links[node]
