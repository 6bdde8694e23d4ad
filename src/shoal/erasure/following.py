"""Each node's own part in every erasure, also one that it was away for: it clears its memory, and then its disk."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from shoal.erasure.steps import HasFollowed
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.duties import Streak, streak_of
from shoal.runtime.network import Handlers, Messenger, RetryLater
from shoal.runtime.tasks import PASSING, Signal, keep_trying, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS, Erased

PATIENCE_S = 2.0
BEHIND_FOR_S = 10.0  # then a node is asked again
CLEARED_FILE = "erased"


def cleared_step(file: Path) -> int:
    with contextlib.suppress(OSError, ValueError):
        return int(file.read_text())
    return 0


class ErasureFollower:
    """`step` is the last that this node has followed, and `file` has that of the last erasure that left its disk.

    Its memory follows each step by itself, so a disk that takes no write holds up no later erasure.
    """

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        file: Path,
        clear_memory: Callable[[], Awaitable[None]],
        clear_disk: Callable[[Erased], Awaitable[None]],
    ) -> None:
        self.handlers: Handlers = {HasFollowed: self._has_followed}
        self._name, self._calendar, self._network, self._file = name, calendar, network, file
        self._clear_memory, self._clear_disk, self._followed = clear_memory, clear_disk, Signal()
        self._cleared = cleared_step(file)
        if self._cleared > calendar.page.erasure_step:  # the ledger is a restored one
            self._cleared = 0
        self.step = self._forgotten = self._cleared
        self._is_in_step = False  # whether it has caught up with the erasures that it was away for
        self.due_step: int | None = None  # the last of the erasures that a restore has brought along
        self._has_cleared, self._behind_until = dict[str, int](), dict[str, float]()

    async def is_clear(self, name: str) -> bool:
        """Whether that node says that every ended erasure has left its disk. A full one keeps the old objects.

        Raises RetryLater if it is at work on that.
        """
        step, now = self._calendar.page.erasure_step // STEPS * STEPS, asyncio.get_running_loop().time
        if self._has_cleared.get(name, 0) < step and now() >= self._behind_until.get(name, 0):
            if followed := await or_none(self._network.call(name, HasFollowed(Route.from_root([name], 0), step))):
                self._has_cleared[name] = step
            elif followed is not None:
                if name not in self._calendar.page.unusable:
                    raise RetryLater(f"{name} is still erasing its disk")
                self._behind_until[name] = now() + BEHIND_FOR_S
        return self._has_cleared.get(name, 0) >= step

    def require_caught_up(self) -> None:
        """A node must answer no client while an erasure has ended without it, or a restore has undone one."""
        if self.due_step is None or self.step < self.due_step:
            raise RetryLater("this node is catching up with erasures")
        if (self._forgotten if self._is_in_step else self.step) < self._calendar.page.erasure_step // STEPS * STEPS - 1:
            raise RetryLater("this node is catching up with an erasure")

    async def keep_memory_clear(self) -> None:
        while True:
            seen = self._calendar.changed.count
            if (step := self._calendar.page.erasure_step) > self._forgotten:
                await keep_trying(self._clear_memory, "follow an erasure")
                self._forgotten = step
                self._followed.fire()
            await self._calendar.changed.after(seen)

    async def keep_disk_clear(self) -> None:
        while True:
            self._is_in_step |= self.step >= self._calendar.page.erasure_step
            while self.step == self._forgotten:
                await self._followed.after(self._followed.count)
            step = self._forgotten
            if (ended := step // STEPS * STEPS) > self._cleared:
                with streak_of("erase its disk") as streak:
                    await keep_trying(partial(self._try_to_clear_disk, streak), "follow an erasure")
                self._cleared = ended
                with contextlib.suppress(OSError):  # it only saves doing this again
                    self._file.write_text(f"{ended}\n")
            self.step = step
            self._followed.fire()

    async def _try_to_clear_disk(self, streak: Streak) -> None:
        try:
            await self._clear_disk(Erased(it for it in self._calendar.erased.each if it.last_step > self._cleared))
        except PASSING as error:
            streak.count, streak.reason = streak.count + 1, str(error)  # so that status says what it waits for
            raise

    async def _has_followed(self, call: HasFollowed) -> list[str]:
        def has_followed() -> bool:
            return (self._forgotten if call.in_memory else self.step) >= call.step

        async def own() -> list[str]:
            await self._calendar.require(lambda page: page.erasure_step >= call.step, "the erasure is not known")
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    while not has_followed():
                        await self._followed.after(self._followed.count)
            return [self._name] if has_followed() else []

        onward = partial(HasFollowed, step=call.step, in_memory=call.in_memory)
        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        return [name for names in await together([own(), rest]) for name in names]
