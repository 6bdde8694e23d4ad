"""Small ways of waiting that the protocol's roles share."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Hashable, Iterable
from functools import partial
from typing import Any, Generic, TypeVar

from shoal.runtime.duties import current_duty, streak_of
from shoal.runtime.errors import LedgerUnavailable, Unsafe
from shoal.runtime.network import RetryLater

T = TypeVar("T")
R = TypeVar("R")
K = TypeVar("K", bound=Hashable)
PASSING = (RetryLater, LedgerUnavailable)
MOST_INLINE_BYTES = 32 << 10  # under a millisecond of sorting or hashing
PACE = 128  # items that are gone through before other work gets a turn

log = logging.getLogger(__name__)
_running: set[asyncio.Task[Any]] = set()


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Starts work that may outlive its caller. Errors other than passing ones go to the loop's handler."""
    task = asyncio.create_task(work)
    _running.add(task)
    task.add_done_callback(_finished)
    return task


def _finished(task: asyncio.Task[Any]) -> None:
    _running.discard(task)
    if not task.cancelled() and (error := task.exception()) and not isinstance(error, PASSING):
        task.get_loop().call_exception_handler({"message": "a background task failed", "exception": error})


async def in_thread_if_large(nbytes: int, work: Callable[[], T]) -> T:
    """For work that only computes. A thread costs two wake-ups, and on a busy core each waits its turn."""
    return work() if nbytes <= MOST_INLINE_BYTES else await asyncio.to_thread(work)


async def in_thread_to_its_end(work: Callable[[], T]) -> T:
    """A thread cannot be stopped, so a cancelled caller waits for it, and keeps meanwhile whatever turn it has."""
    thread = asyncio.ensure_future(asyncio.to_thread(work))
    try:
        return await asyncio.shield(thread)
    finally:
        del work
        await asyncio.wait([thread])


async def or_none(work: Awaitable[T]) -> T | None:
    try:
        return await work
    except RetryLater:
        return None


async def together(works: Iterable[Awaitable[T]]) -> list[T]:
    """Like `gather`, but the first failure cancels the rest."""
    tasks = [asyncio.ensure_future(work) for work in works]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def few_at_a_time(work: Callable[[T], Awaitable[R]], items: Iterable[T], at_once: int) -> list[R]:
    """The answers are in no order."""
    rest = iter(items)

    async def work_on() -> list[R]:
        return [await work(item) for item in rest]

    return [answer for some in await together(work_on() for _ in range(at_once)) for answer in some]


async def paced(items: Iterable[T]) -> AsyncIterator[T]:
    """For a long loop whose steps seldom wait, so that it does not hold up the event loop."""
    for count, item in enumerate(items, 1):
        yield item
        if not count % PACE:
            await asyncio.sleep(0)


async def first_done(*works: Awaitable[object], timeout_s: float | None = None) -> None:
    """Runs until one of them ends or fails, or the time is up, and cancels the rest."""
    tasks = [asyncio.ensure_future(work) for work in works]
    try:
        await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            if task.done():
                task.result()
    finally:
        for task in tasks:
            task.cancel()


async def first_value(*works: Awaitable[T]) -> T:
    """What the first to end returns or raises. Of several that end together, the one listed first counts."""
    tasks = [asyncio.ensure_future(work) for work in works]
    await first_done(*tasks)
    return next(task.result() for task in tasks if task.done())


async def keep_trying(step: Callable[[], Awaitable[T]], what: str, longest_pause_s: float = 2.0) -> T:
    """Outwaits passing errors. In a duty, or a task that one started, it outwaits others too, and status shows them."""
    pause_s, duty = 0.1, current_duty.get()
    with streak_of(duty or what) as streak:
        while True:
            try:
                return await step()
            except PASSING as error:
                if pause_s < longest_pause_s:
                    log.warning("Cannot %s yet: %s", what, error)
                wait_s, pause_s = pause_s, min(2 * pause_s, longest_pause_s)
            except Exception as error:
                if duty is None or isinstance(error, Unsafe):
                    raise
                wait_s = streak.add(error)
            await asyncio.sleep(wait_s)


async def first_answer(sources: Iterable[Callable[[], Coroutine[Any, Any, T]]], patience_s: float | None) -> T:
    """Asks each source in turn, moving on when one fails or is slow. A slow one may still answer first.

    If all fail, the ledger's failure is the one raised, since it may explain the others.
    """
    waiting, asked = list(sources), list[asyncio.Task[T]]()
    failure: BaseException = RetryLater("there is nobody to ask")
    try:
        while waiting or asked:
            if waiting:
                asked.append(spawn(waiting.pop(0)()))
            await asyncio.wait(asked, timeout=patience_s if waiting else None, return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in asked if task.done()]:
                asked.remove(task)
                try:
                    return task.result()
                except PASSING as error:
                    failure = failure if isinstance(failure, LedgerUnavailable) else error
        raise failure
    finally:
        for task in asked:
            task.cancel()


class Signal:
    """Counts changes, so that a waiter cannot miss one that came while it was busy."""

    def __init__(self) -> None:
        self.count = 0
        self._event = asyncio.Event()

    def fire(self) -> None:
        self.count += 1
        self._event.set()
        self._event = asyncio.Event()

    async def after(self, count: int, timeout_s: float | None = None) -> bool:
        """Waits for a change since `count`, and says whether one came."""
        if self.count == count:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._event.wait()
        return self.count != count


class Once(Generic[K, T]):
    """Callers that want the same thing at the same time share one run, which none of them can cancel."""

    def __init__(self) -> None:
        self._runs: dict[K, asyncio.Task[T]] = {}

    def start(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> asyncio.Task[T]:
        """A run that has ended is never shared. Awaiting it would not yield, so a loop around it would never end."""
        if key not in self._runs or self._runs[key].done():
            self._runs[key] = spawn(work())
            self._runs[key].add_done_callback(partial(self._forget, key))
        return self._runs[key]

    async def run(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        return await asyncio.shield(self.start(key, work))

    def _forget(self, key: K, run: asyncio.Task[T]) -> None:
        if self._runs.get(key) is run:
            del self._runs[key]


class LastAnswers(Generic[T]):
    """The last few answers that were whole. Those who want the same one at the same time share the work."""

    def __init__(self, most: int = 8) -> None:
        self._most, self._answers, self._making = most, dict[Hashable, T](), Once[Hashable, T]()

    async def get(
        self, key: Hashable, make: Callable[[], Coroutine[Any, Any, T]], is_whole: Callable[[T], bool] = lambda _: True
    ) -> T:
        if key in self._answers:
            return self._answers[key]
        if is_whole(answer := await self._making.run(key, make)):
            self._answers = dict([*self._answers.items(), (key, answer)][-self._most :])
        return answer

    def clear(self) -> None:
        self._answers = {}
