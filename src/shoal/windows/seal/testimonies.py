"""Asks a window's crew what it has, a page at a time, until every acknowledged record must have been heard."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.placement import quorum
from shoal.windows.save.crew import Fence, Testimony
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark

FIRST_WAIT_S = 0.5


class Unproven(RetryLater):
    """What the crew has said does not show that it has every acknowledged record. The `unheard` members may."""

    def __init__(self, reason: str, unheard: set[str]) -> None:
        super().__init__(reason)
        self.unheard = unheard


async def sound_crew(network: Messenger, crew: Sequence[str], window: Window) -> None:
    """Raises Unproven if a seal of the closed window would, but moves no batch."""

    async def pass_over(_batches: list[bytes]) -> None:
        pass

    await hear_crew(crew, lambda name, after: network.call(name, Fence(window, after=after, is_brief=True)), pass_over)


async def hear_crew(
    crew: Sequence[str],
    ask: Callable[[str, Bookmark], Awaitable[Testimony]],
    take: Callable[[list[bytes]], Awaitable[None]],
    first: str | None = None,
) -> None:
    """Ends once two members that vouch have given their last page, or else all three. `take` gets one page at a time.

    One that `has_all` is enough alone.

    It fails if two of the three are blank, since a record that only those two confirmed is gone. The others are
    asked only when `first` has finished, or is slow.
    """
    asking: dict[asyncio.Task[Testimony | None], str] = {}
    waiting, vouching, blank = [name for name in crew if name != first], list[bool](), 0
    has_all, unheard = False, set(crew)

    def start(name: str, after: Bookmark = START) -> None:
        asking[spawn(or_none(ask(name, after)))] = name

    if first is not None and first in crew:
        start(first)
    while asking or waiting:
        if asking:
            await asyncio.wait(asking, timeout=FIRST_WAIT_S if waiting else None, return_when=asyncio.FIRST_COMPLETED)
        if (task := next((task for task in asking if task.done()), None)) is None:
            while waiting:
                start(waiting.pop(0))
            continue
        name = asking.pop(task)
        if testimony := task.result():
            if testimony.more is None:
                vouching.append(testimony.vouches)
                unheard.discard(name)
                blank, has_all = blank + testimony.is_blank, has_all or testimony.has_all
            else:
                start(name, testimony.more)
            if testimony.batches:
                await take(testimony.batches)
                testimony.batches = []  # or an error below would keep them
        if has_all or sum(vouching) >= quorum(crew) or (len(vouching) == len(crew) and blank < quorum(crew)):
            return
    if blank >= quorum(crew):
        raise Unproven(f"{blank} of {', '.join(crew)} have lost their batches, so records may be gone", unheard)
    raise Unproven(f"{len(vouching)} of {', '.join(crew)} answered, and {sum(vouching)} can vouch", unheard)
