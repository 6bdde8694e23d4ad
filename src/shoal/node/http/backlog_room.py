"""The room for bodies of backlog, in which every body that has begun can finish.

Bytes are counted as they arrive, so that a sender who stalls keeps nobody out. But slow bodies could then fill the
room with their first halves. So a body gets more only while all the rest of it would fit, and otherwise waits, which
slows its sender. That is the banker's rule: whoever got bytes last can always finish, and gives back all that it took.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Signal

LONGEST_WAIT_S = 120.0  # for one piece, behind bodies that only trickle


class BacklogRoom:
    def __init__(self, most: int, refusal: str) -> None:
        self._free, self._refusal = most, refusal
        self._waiting, self._changed, self._moved_at = list[object](), Signal(), -math.inf

    @contextlib.contextmanager
    def share(self, at_most: int, patience_s: float) -> Iterator[Callable[[int], Awaitable[None]]]:
        """Gives the call that takes more. That raises RetryLater if no body has moved for `patience_s` of its wait."""
        taken, now = 0, asyncio.get_running_loop().time

        async def take(amount: int) -> None:
            nonlocal taken

            def may_go() -> bool:
                """No body begins while another waits, or small ones would keep a large one out for good."""
                is_next = taken or not self._waiting or self._waiting[0] is may_go
                return bool(is_next) and max(at_most - taken, amount) <= self._free

            if not may_go():
                await self._wait(may_go, patience_s)
            self._free, self._moved_at, taken = self._free - amount, now(), taken + amount

        try:
            yield take
        finally:
            if taken:
                self._free, self._moved_at = self._free + taken, now()
                self._changed.fire()

    async def _wait(self, may_go: Callable[[], bool], patience_s: float) -> None:
        began = (now := asyncio.get_running_loop().time)()
        self._waiting.append(may_go)
        try:
            while not may_go():
                left_s = min(max(began, self._moved_at) + patience_s, began + LONGEST_WAIT_S) - now()
                if left_s <= 0:
                    raise RetryLater(self._refusal)
                await self._changed.after(self._changed.count, left_s)
        finally:
            self._waiting.remove(may_go)
            self._changed.fire()
