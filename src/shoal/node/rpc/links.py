"""The calling side of node-to-node calls: a link to each peer in use."""

import asyncio
import functools
from collections.abc import Callable, Sequence
from typing import Any, cast, get_args

import msgspec

from shoal.node.rpc.channel import UNREADABLE
from shoal.node.rpc.detours import Detours
from shoal.node.rpc.dialler import Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.link import Link
from shoal.node.rpc.segments import Segments
from shoal.runtime.network import Call, Reply, RetryLater

TICK_S = 0.25
FORGET_DOWN_AFTER_TICKS = 120  # longer than a hub waits for its next turn
FORGET_IDLE_AFTER_TICKS = 14_400


@functools.cache
def _reply_reader(call: type[Call[Any]]) -> Callable[[bytes], Any]:
    return msgspec.msgpack.Decoder(get_args(call.__orig_bases__[0])[0]).decode  # type: ignore[attr-defined]


class Links:
    """Implements `Messenger`."""

    def __init__(
        self,
        url_of: Callable[[str], str | None],
        dispatcher: Dispatcher,
        dialler: Dialler,
        go_betweens: Callable[[str], Sequence[str]] = lambda _: (),
    ) -> None:
        self._name, self._url_of, self._dispatcher, self._dialler = dialler.name, url_of, dispatcher, dialler
        self._links: dict[str, Link] = {}
        self._detours = Detours(self, go_betweens, lambda note: dispatcher.accept_note(note))
        self.handlers = self._detours.handlers
        dispatcher.note_caller = self._note_caller

    async def call(self, node: str, request: Call[Reply]) -> Reply:
        if node == self._name:
            return cast(Reply, await self._dispatcher.answer(request))
        link = self._links.get(node) or self._link(node)
        payload = await link.call(msgspec.msgpack.encode(request), request.is_patient)
        self._dispatcher.count(request.traffic, len(payload))
        try:
            return cast(Reply, _reply_reader(type(request))(payload))
        except UNREADABLE as error:
            raise RetryLater(f"{node}'s reply could not be read: {error}") from error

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

    def new_segments(self) -> dict[str, Segments]:
        return {name: link.new_segments() for name, link in self._links.items()}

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

    def _note_caller(self, node: str) -> None:
        if link := self._links.get(node):
            link.note_call()

    def _count_down(self) -> int:
        return sum(link.down is not None for link in self._links.values())

    def _link(self, node: str) -> Link:
        if (url := self._url_of(node)) is None:
            raise RetryLater(f"{node} is not in the cluster")
        self._links[node] = Link(node, url, self._dialler, self._detours.send, self._count_down)
        return self._links[node]
