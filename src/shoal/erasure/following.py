"""Each node's own part in every erasure, also one that it was away for: it clears its memory, and then its disk."""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from shoal.erasure.steps import HasFollowed
from shoal.refresh.everyone import ask_the_rest
from shoal.runtime.network import Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Signal, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS, Erased

PATIENCE_S = 2.0


class ErasureFollower:
    """`step` is the last that this node has followed, and `file` has that of the last erasure that left its disk."""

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
        self._cleared = 0
        with contextlib.suppress(OSError, ValueError):
            self._cleared = int(file.read_text())
        if self._cleared > calendar.page.erasure_step:  # the ledger is a restored one
            self._cleared = 0
        self.step = self._cleared
        self.due_step: int | None = None  # the last of the erasures that a restore has brought along

    def require_caught_up(self) -> None:
        """A node must answer no client while an erasure has ended without it, or a restore has undone one."""
        if self.due_step is None or self.step < self.due_step:
            raise RetryLater("this node is catching up with erasures")
        if self.step < self._calendar.page.erasure_step // STEPS * STEPS - 1:
            raise RetryLater("this node is catching up with an erasure")

    async def run(self) -> None:
        while True:
            seen = self._calendar.changed.count
            if (step := self._calendar.page.erasure_step) > self.step:
                await keep_trying(partial(self._follow, step), "follow an erasure")
            await self._calendar.changed.after(seen)

    async def _follow(self, step: int) -> None:
        await self._clear_memory()
        if (ended := step // STEPS * STEPS) > self._cleared:
            await self._clear_disk(
                Erased(each for each in self._calendar.erased.each if each.last_step > self._cleared)
            )
            self._cleared = ended
            with contextlib.suppress(OSError):  # it only saves doing this again
                self._file.write_text(f"{ended}\n")
        self.step = step
        self._followed.fire()

    async def _has_followed(self, call: HasFollowed) -> list[str]:
        async def own() -> list[str]:
            await self._calendar.require(lambda page: page.erasure_step >= call.step, "the erasure is not known")
            if self.step < call.step:
                await self._followed.after(self._followed.count, PATIENCE_S)
            return [self._name] if self.step >= call.step else []

        rest = ask_the_rest(self._network, call.route, partial(HasFollowed, step=call.step), self._calendar.page.away)
        return [name for names in await together([own(), rest]) for name in names]
