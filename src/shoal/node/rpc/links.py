"""The calling side of node-to-node calls: a link to each peer in use."""

import asyncio
import functools
from collections.abc import Callable, Container, Sequence
from typing import Any, cast, get_args

import msgspec

from shoal.node.rpc.channel import UNREADABLE
from shoal.node.rpc.detours import Detours
from shoal.node.rpc.dialler import Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.link import Link
from shoal.node.rpc.segments import Segments
from shoal.runtime.network import Call, Reply, RetryLater
from shoal.runtime.tasks import first_answer

TICK_S = 0.25
FORGET_DOWN_AFTER_TICKS = 120  # longer than a hub waits for its next turn
FORGET_IDLE_AFTER_TICKS = 14_400


class CallFor(Call[tuple[bool, bytes]]):
    """Asks a corner to make a call. It gives whether the target answered, with the reply or the reason.

    A corner whose link to the target is down refuses, so that the other is tried.
    """

    is_direct = True
    target: str
    payload: bytes


class PatientCallFor(CallFor):
    is_patient = True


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
        corners_for: Callable[[str, Container[str]], Sequence[str]] = lambda _, __: (),
    ) -> None:
        self._name, self._url_of, self._dispatcher, self._dialler = dialler.name, url_of, dispatcher, dialler
        self._links: dict[str, Link] = {}
        self._detours = Detours(self, go_betweens, lambda note: dispatcher.accept_note(note))
        self._corners_for = corners_for
        self.handlers = self._detours.handlers | {CallFor: self._call_for, PatientCallFor: self._call_for}
        dispatcher.note_caller = self._note_caller

    async def call(self, node: str, request: Call[Reply]) -> Reply:
        if node == self._name:
            return cast(Reply, await self._dispatcher.answer(request))
        payload, link = msgspec.msgpack.encode(request), self._links.get(node)
        if not (link or request.is_direct) and (corners := self._corners_for(node, self._links)):
            payload = await self._through(corners, (PatientCallFor if request.is_patient else CallFor)(node, payload))
        else:
            payload = await (link or self._link(node)).call(payload, request.is_patient)
        self._dispatcher.count(request.traffic, len(payload))
        try:
            return cast(Reply, _reply_reader(type(request))(payload))
        except UNREADABLE as error:
            raise RetryLater(f"{node}'s reply could not be read: {error}") from error

    async def _through(self, corners: Sequence[str], call: CallFor) -> bytes:
        asks = (functools.partial(self.call, corner, call) for corner in corners)
        has_answered, payload = await first_answer(asks, patience_s=None)
        if not has_answered:
            raise RetryLater(payload.decode())
        return payload

    async def _call_for(self, call: CallFor) -> tuple[bool, bytes]:
        if (link := self._links.get(call.target) or self._link(call.target)).down:
            raise RetryLater(f"{call.target} {link.down}")
        try:
            return True, await link.call(call.payload, call.is_patient)
        except RetryLater as error:
            return False, str(error).encode(errors="replace")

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

    def round_trip_s(self, node: str) -> float:
        """As the kernel has lately timed it, or 0."""
        return self._links[node].round_trip_s if node in self._links else 0.0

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
            while self._links:
                self._links.popitem()[1].close()

    def _note_caller(self, node: str) -> None:
        if link := self._links.get(node):
            link.note_call()

    def _link(self, node: str) -> Link:
        if (url := self._url_of(node)) is None:
            raise RetryLater(f"{node} is not in the cluster")
        self._links[node] = Link(node, url, self._dialler, self._detours.send, self._links.values())
        return self._links[node]
