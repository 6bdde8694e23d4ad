"""Writes this node's part of the audit log to the ledger, where events wait until they are packed."""

import asyncio
import contextlib
import hashlib
import re
import secrets
from bisect import bisect
from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial
from itertools import accumulate
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.access.audit_event import Event
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.runtime.duties import supervised
from shoal.runtime.tasks import Signal, keep_trying, spawn
from shoal.windows.erasures import Erased

LOOSE = "audit/loose/"
REPEAT_S = 60.0
MOST_A_WRITE, CHARACTERS_A_WRITE = 100, 100_000  # so a write stays under the ledger's limit, however they are escaped
LONGEST_TEXT = 1_000
PATIENCE_S = 3.0

# A body may be cut short anywhere, or be no JSON at all. This is a string, or what is between strings.
_LAST_WORD = re.compile(r'[ ",=&+](?=[^ ",=&+]*$)')


class Batch(msgspec.Struct):
    events: list[Event]
    format: Literal[1] = 1


def lost_events(at: float, why: str, times: int = 1) -> Event:
    """What readers get in their place."""
    return Event(
        at=at, name="", action="change", call="LOST", detail=why, status=None, node="", address="", times=times
    )


def batch_without(value: bytes, erased: Erased) -> bytes:
    """The same bytes, if no event names them."""
    events = msgspec.json.decode(value, type=Batch).events
    masked = [event.without(erased) for event in events]
    return value if masked == events else msgspec.json.encode(Batch(masked))


class Audit:
    """A call that may repeat is written at once the first time, and then as a count once a minute."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._run = ledger, secrets.token_hex(8)
        self.erased: Callable[[], Erased] = Erased  # whose names are not to be written
        self._queue: list[Event] = []
        self._repeats: dict[tuple[Event, bytes], Event] = {}
        self._queued, self._written, self._count = Signal(), Signal(), 0

    def note(self, event: Event, may_repeat: bool, body: bytes = b"") -> None:
        """The event has only the start of the `body`, and a call with another rest is no repeat."""
        kind = replace(event, at=0), hashlib.sha256(body).digest()
        if (earlier := self._repeats.get(kind)) is not None:
            self._repeats[kind] = replace(event, times=earlier.times + 1)
            return
        if may_repeat:
            self._repeats[kind] = replace(event, times=0)
        self._add(event)

    async def flush(self) -> bool:
        """Whether what has been noted reaches the ledger in time. If it does not, it is still written later."""
        goal = self._queued.count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while self._count < goal:
                    await self._written.after(self._written.count)
        return self._count >= goal

    def count_repeats(self) -> None:
        repeats, self._repeats = self._repeats, {}
        for event in repeats.values():
            if event.times:
                self._add(event)

    async def keep_counting(self) -> None:
        while True:
            await asyncio.sleep(REPEAT_S)
            self.count_repeats()

    @contextlib.asynccontextmanager
    async def writing(self) -> AsyncIterator["Audit"]:
        """A node that stops first writes what it has left."""
        writer = spawn(supervised("write the audit log", self._keep_writing))
        try:
            yield self
            self.count_repeats()
            await self.flush()
        finally:
            writer.cancel()

    async def _keep_writing(self) -> None:
        """One write at a time, under keys that rise, so that a packer can delete exactly those that it has read."""
        while True:
            await self._queued.after(self._count)
            sizes = accumulate(len(each.call) + len(each.detail) for each in self._queue[:MOST_A_WRITE])
            events = self._queue[: max(bisect(list(sizes), CHARACTERS_A_WRITE), 1)]
            key = f"{LOOSE}{self._run}/{self._count:012}"
            await keep_trying(partial(self._write, key, events), "write the audit log")
            del self._queue[: len(events)]
            self._count += len(events)
            self._written.fire()

    async def _write(self, key: str, events: list[Event]) -> None:
        await self._ledger.swap(key, 0, msgspec.json.encode(Batch([each.without(self.erased()) for each in events])))

    async def erase(self, erased: Erased, only_own: bool = False) -> bool:
        """Masks their names in the events that are not packed yet, and says whether there were any."""
        prefix = LOOSE + self._run if only_own else LOOSE
        return await rewrite_entries(self._ledger, prefix, lambda _, value: batch_without(value, erased))

    def _add(self, event: Event) -> None:
        self._queue.append(event)
        self._queued.fire()


def in_parts(names: Iterable[str]) -> list[list[str]]:
    """At least one. An event with any of them fits in a write, for which no later event could otherwise be written."""
    parts, size = [list[str]()], 0
    for name in names:
        more = len(msgspec.json.encode(name).decode()) + 1
        if parts[-1] and size + more > CHARACTERS_A_WRITE:
            parts, size = [*parts, []], 0
        parts[-1].append(name)
        size += more
    return parts


def start_of(text: str) -> str:
    """It is cut between words if it can, since an erasure would not know a part of a name."""
    if len(text) <= LONGEST_TEXT:
        return text
    last = _LAST_WORD.search(start := text[: LONGEST_TEXT - 3], LONGEST_TEXT // 2)
    return (start[: last.end()] if last else start) + "..."
