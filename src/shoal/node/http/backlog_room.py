"""The room for bodies of backlog, in which every body that has begun can finish.

Bytes are counted as they arrive, so that a sender who stalls keeps nobody out. But slow bodies could then fill the
room with their first halves. So a body gets more only while all the rest of it would fit, and otherwise waits, which
slows its sender. That is the banker's rule: whoever got bytes last can always finish, and gives back all that it took.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from itertools import takewhile

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Signal

LONGEST_WAIT_S = 120.0  # for one piece, behind bodies that only trickle


@dataclass(eq=False)
class _Body:
    claim: int
    taken: int = 0


class BacklogRoom:
    def __init__(self, most: int, refusal: str) -> None:
        self._most, self._free, self._refusal = most, most, refusal
        self._waiting, self._passing = list[_Body](), set[_Body]()
        self._changed, self._moved_at = Signal(), -math.inf

    @contextlib.contextmanager
    def share(self, claim: int, patience_s: float) -> Iterator[Callable[[int], Awaitable[None]]]:
        """Gives the call that takes more. That raises RetryLater if no body has moved for `patience_s` of its wait.

        `claim` is what the body is expected to need. Past it there is no waiting, or all might wait for each other.
        """
        body, now = _Body(claim), asyncio.get_running_loop().time

        async def take(amount: int) -> None:
            if not self._may_take(body, amount):
                await self._wait(body, amount, patience_s if body.taken + amount <= claim else 0)
            if not body.taken and self._waiting:
                self._passing.add(body)
            self._free, self._moved_at, body.taken = self._free - amount, now(), body.taken + amount

        try:
            yield take
        finally:
            if body.taken:
                self._passing.discard(body)
                self._free, self._moved_at = self._free + body.taken, now()
                self._changed.fire()

    def _may_take(self, body: _Body, amount: int) -> bool:
        """Those that begin while others wait leave room for the largest, or small ones could keep it out for good."""
        if max(body.claim - body.taken, amount) > self._free:
            return False
        ahead = [] if body.taken else [each.claim for each in takewhile(lambda each: each is not body, self._waiting)]
        return not ahead or sum(each.claim for each in self._passing) + body.claim + max(ahead) <= self._most

    async def _wait(self, body: _Body, amount: int, patience_s: float) -> None:
        began = (now := asyncio.get_running_loop().time)()
        self._waiting.append(body)
        try:
            while not self._may_take(body, amount):
                left_s = min(max(began, self._moved_at) + patience_s, began + LONGEST_WAIT_S) - now()
                if left_s <= 0:
                    raise RetryLater(self._refusal)
                await self._changed.after(self._changed.count, left_s)
        finally:
            self._waiting.remove(body)
            self._changed.fire()
