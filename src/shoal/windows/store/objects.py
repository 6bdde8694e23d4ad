"""Immutable objects, named by digest: storing them on several nodes, and fetching them from any."""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Signal, first_answer, or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import Copy, Disk

LAST_COPY_WAIT_S = 0.5
FETCH_PATIENCE_S = 0.5
PUTS_AT_ONCE = 4

log = logging.getLogger(__name__)


class Put(Call[bool]):
    """False if the node then lacks any of the digests in `having`, which are of slots up to `closed`.

    A node that has not heard of an erasure would take the objects that it has rewritten for a rival's.
    """

    traffic = "sealing"
    objects: list[tuple[Copy, bytes]]
    erasure_step: int = 0
    having: Sequence[str] = ()
    closed: int = 0


class Get(Call[bytes]):
    traffic = "sealing"
    digest: str


class Holds(Call[list[str]]):
    """Which of these digests the node has. It fails if the node cannot tell."""

    digests: list[str]


class Objects:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, disk: Disk) -> None:
        self._name, self._calendar, self._network, self._disk = name, calendar, network, disk
        self.found_damage = Signal()
        self._all_read_since: float | None = None  # the loop's time
        self.handlers: Handlers = {Put: self._put, Get: lambda call: self.read(call.digest), Holds: self._holds}

    async def _put(self, call: Put) -> bool:
        await self._calendar.require(lambda page: page.erasure_step >= call.erasure_step, "the erasure is not known")
        if call.having:  # or an erasure here might yet drop them, as parts of an open window
            await self._calendar.require(lambda page: page.closed >= call.closed, "the slot is not closed")
        page = self._calendar.page
        is_ahead = any(copy.kind == "late" and copy.serial > call.closed for copy, _ in call.objects)
        if is_ahead and call.erasure_step < page.erasure_step:
            raise RetryLater("the parts were made before an erasure")
        for first in range(0, len(call.objects), PUTS_AT_ONCE):
            await together(self._disk.put(*each) for each in call.objects[first : first + PUTS_AT_ONCE])
        return all(map(self.has, call.having))

    async def _holds(self, call: Holds) -> list[str]:
        if not self._disk.unreadable().isdisjoint(call.digests):
            raise RetryLater(f"{self._name} cannot read its copy")
        return list(filter(self.has, call.digests))

    def has(self, digest: str) -> bool:
        return digest in self._disk.copies() and digest not in self._disk.unreadable()

    def note_all_read(self, since: float) -> None:
        """Every object has been read or written since that time of the loop."""
        self._all_read_since = max(self._all_read_since or since, since)

    @property
    def oldest_read_s(self) -> int | None:
        """How long ago, at most, an object here was last read. Rot since then may not have been noticed."""
        since = self._all_read_since
        return None if since is None else int(asyncio.get_running_loop().time() - since)

    async def read(self, digest: str) -> bytes:
        """This node's copy. A damaged one is removed, so that repair fetches another."""
        blob = await self._disk.get(digest)
        if blob is not None and digest_of(blob) == digest:
            return blob
        if blob is not None:
            log.error("Object %s does not match its digest, so it will be fetched again.", digest)
            self.found_damage.fire()
            await self._disk.remove(digest)
        raise RetryLater(f"{self._name} has no copy of {digest}")

    async def store(
        self,
        objects: list[tuple[Copy, bytes]],
        nodes: Sequence[str],
        last_copy_s: float = LAST_COPY_WAIT_S,
        having: Sequence[str] = (),
    ) -> tuple[str, ...]:
        """The nodes that have synced every object, and hold those in `having`: two or more."""
        call = Put(objects, self._calendar.page.erasure_step, having, self._calendar.page.closed)
        puts = {name: spawn(or_none(self._network.call(name, call))) for name in nodes}

        def holders() -> tuple[str, ...]:
            return tuple(name for name, put in puts.items() if put.done() and put.result())

        for put in asyncio.as_completed(puts.values()):
            await put
            if len(holders()) >= quorum(nodes):
                if prompt := [put for name, put in puts.items() if name not in self._calendar.page.avoided]:
                    await asyncio.wait(prompt, timeout=last_copy_s)
                return holders()
        raise RetryLater(f"only {len(holders())} of {', '.join(nodes)} could store an object")

    async def fetch(self, digest: str, holders: Sequence[str], lane: int | None = None) -> bytes:
        """From this node if it can, else from a holder or the lane's present crew."""
        sources = (partial(self._network.call, name, Get(digest)) for name in self._sources(holders, lane))
        return await first_answer(sources, FETCH_PATIENCE_S)

    async def fetch_many(
        self, digests: Sequence[str], holders: Sequence[str], lane: int | None = None
    ) -> AsyncIterator[dict[str, bytes]]:
        """The objects by digest, a few megabytes at a time. Those that no node can give are left out."""
        for digest in digests:
            if blob := await or_none(self.fetch(digest, holders, lane)):
                yield {digest: blob}

    async def locate(self, digest: str, holders: Sequence[str], lane: int | None = None) -> str:
        """A node that has the object."""
        if self.has(digest):
            return self._name

        async def ask(name: str) -> str:
            if not await self._network.call(name, Holds([digest])):
                raise RetryLater(f"{name} has no copy of {digest}")
            return name

        return await first_answer((partial(ask, name) for name in self._sources(holders, lane)), FETCH_PATIENCE_S)

    def _sources(self, holders: Sequence[str], lane: int | None) -> list[str]:
        crews = self._calendar.placement().crews
        crew = crews[lane] if lane is not None and lane < len(crews) else ()  # it may be newer than this node's page
        return list(dict.fromkeys((self._name, *self._calendar.page.best_first(holders), *crew)))
