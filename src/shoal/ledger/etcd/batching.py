"""Queues a node's calls to etcd, and sends those that wait together as one transaction."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

from shoal.ledger.calls import TIMEOUT_S
from shoal.runtime.errors import LedgerUnavailable
from shoal.runtime.tasks import first_done

Q = TypeVar("Q")
A = TypeVar("A")


class _Queued(NamedTuple, Generic[Q, A]):
    request: Q
    answer: asyncio.Future[A]
    at: float


class CallBatcher(Generic[Q, A]):
    """Sends up to `at_once` batches of up to `size` requests. `send` gives one answer for each, or fails in its time.

    A request may queue for as long as batches are being answered. It fails in the queue only when etcd has answered
    none for TIMEOUT_S of its wait. One whose caller has given up is not sent.
    """

    def __init__(self, send: Callable[[list[Q]], Awaitable[Sequence[A]]], size: int, at_once: int) -> None:
        self._send, self._size, self._at_once = send, size, at_once
        self._queue = deque[_Queued[Q, A]]()
        self._senders: set[asyncio.Task[None]] = set()
        self._answered_at = -math.inf

    async def ask(self, request: Q) -> A:
        self._queue.append(queued := _Queued[Q, A](request, asyncio.Future(), time.monotonic()))
        self._senders = {sender for sender in self._senders if not sender.done()}
        if len(self._senders) < self._at_once:
            self._senders.add(asyncio.create_task(self._send_queued()))
        return await queued.answer

    async def _send_queued(self) -> None:
        while self._queue:
            taken = [self._queue.popleft() for _ in range(min(self._size, len(self._queue)))]
            if batch := [each for each in taken if not each.answer.done()]:
                await first_done(self._answer(batch), asyncio.wait([each.answer for each in batch]))

    async def _answer(self, batch: list[_Queued[Q, A]]) -> None:
        try:
            answers = await self._send([each.request for each in batch])
        except Exception as error:
            while self._queue and time.monotonic() >= max(self._queue[0].at, self._answered_at) + TIMEOUT_S:
                _fail(self._queue.popleft().answer, LedgerUnavailable(str(error)))
            for each in batch:
                _fail(each.answer, error)
        else:
            self._answered_at = time.monotonic()
            for each, answer in zip(batch, answers, strict=True):
                if not each.answer.done():
                    each.answer.set_result(answer)


def _fail(answer: asyncio.Future[A], error: Exception) -> None:
    if not answer.done():
        answer.set_exception(error)
