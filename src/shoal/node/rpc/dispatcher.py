"""The answering side of node-to-node calls."""

import asyncio
import functools
import logging
import operator
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec

from shoal.node.rpc.channel import UNREADABLE, Channel, Kind
from shoal.runtime.errors import Unsafe, described
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import PASSING

CALLER_GONE_AFTER_S = 20.0

log = logging.getLogger(__name__)


class Dispatcher:
    """`received` counts the bytes of calls and replies from other nodes, by their kind of traffic."""

    def __init__(self) -> None:
        self.received, self.messages_received = Counter[str](), Counter[str]()
        self.accept_note: Callable[[bytes], None] = lambda _: None
        self.note_caller: Callable[[str], None] = lambda _: None
        self._handlers: Handlers = {}

    def open(self, handlers: Handlers) -> None:
        self._handlers = handlers
        self._decode = msgspec.msgpack.Decoder(functools.reduce(operator.or_, handlers)).decode

    def count(self, traffic: str, size: int, messages: int = 1) -> None:
        self.received[traffic] += size
        self.messages_received[traffic] += messages

    async def answer(self, call: Call[Any]) -> Any:
        """An error that nobody expected is a refusal, to this node's own callers as to those of others."""
        try:
            return await self._handlers[type(call)](call)
        except (*PASSING, Unsafe):
            raise
        except Exception as error:
            log.exception("A call failed.")
            raise RetryLater(described(error)) from error

    async def serve(self, transport: asyncio.Transport) -> None:
        """Calls that are still running when their caller goes are cancelled."""
        running: dict[int, asyncio.Task[None]] = {}
        timer: asyncio.TimerHandle

        async def reply_to(number: int, payload: bytes) -> None:
            try:
                channel.send(Kind.REPLY, number, msgspec.msgpack.encode(await self.answer(self._read(payload))))
            except Exception as error:
                if not isinstance(error, (*PASSING, Unsafe)):
                    log.exception("A call from another node failed.")
                channel.send(Kind.REFUSAL, number, str(error).encode(errors="replace"))
            except asyncio.CancelledError:
                if number in running:  # not by the caller, who would wait for ever
                    channel.send(Kind.REFUSAL, number, b"the work was cancelled")
                raise
            finally:
                running.pop(number, None)

        def receive(kind: Kind, number: int, payload: bytes) -> None:
            if kind is Kind.CALL:
                running[number] = asyncio.create_task(reply_to(number, payload))
            elif kind is Kind.NOTE:
                self.count("analysis", len(payload))
                self.accept_note(payload)
            elif kind is Kind.PING:
                channel.send(Kind.PING, 0)
            elif kind is Kind.CANCEL and number in running:
                running.pop(number).cancel()

        def check(arrivals: int) -> None:
            """A caller that waits keeps pinging."""
            nonlocal timer
            if running and channel.arrivals == arrivals and channel.is_drained:
                transport.abort()
            timer = loop.call_later(CALLER_GONE_AFTER_S, check, channel.arrivals)

        channel, loop = Channel(receive), asyncio.get_running_loop()
        timer = loop.call_later(CALLER_GONE_AFTER_S, check, 0)
        try:
            await channel.run(transport)
        finally:
            timer.cancel()
            for task in running.values():
                task.cancel()

    def _read(self, payload: bytes) -> Call[Any]:
        try:
            call: Call[Any] = self._decode(payload)
        except UNREADABLE as error:
            raise RetryLater(f"the call could not be read: {error}") from error
        self.count(call.traffic, len(payload))
        return call
