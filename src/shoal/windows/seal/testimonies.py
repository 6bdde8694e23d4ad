"""Asks a window's crew what it has, a page at a time, until every acknowledged record must have been heard."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.placement import quorum
from shoal.windows.save.crew import Testimony
from shoal.windows.store.interface import START, Bookmark

FIRST_WAIT_S = 0.5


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
    has_all = False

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
                blank, has_all = blank + testimony.is_blank, has_all or testimony.has_all
            else:
                start(name, testimony.more)
            if testimony.batches:
                await take(testimony.batches)
                testimony.batches = []  # or an error below would keep them
        if has_all or sum(vouching) >= quorum(crew) or (len(vouching) == len(crew) and blank < quorum(crew)):
            return
    if blank >= quorum(crew):
        raise RetryLater(f"{blank} of {', '.join(crew)} have lost their batches, so records may be gone")
    raise RetryLater(f"{len(vouching)} of {', '.join(crew)} answered, and {sum(vouching)} can vouch")
