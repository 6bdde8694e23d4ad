"""Immutable objects, named by digest: storing them on several nodes, and fetching them from any."""

import asyncio
import contextlib
import logging
from collections import ChainMap
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Signal, first_answer, or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS
from shoal.windows.placement import quorum
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.packing import Packer, sound_among
from shoal.windows.store.packs import PACK
from shoal.windows.store.reserve import DiskReserve

LAST_COPY_WAIT_S = 0.5
FETCH_PATIENCE_S = 0.5
PUTS_AT_ONCE = 4
MOST_ASKED = 2_048  # objects in one read

MayGive = Callable[[str], Awaitable[bool]]  # whether to ask a node; it raises RetryLater if that will soon change

log = logging.getLogger(__name__)


class Put(Call[bool]):
    """False if the node then lacks any of the digests in `having`, which are of slots up to `closed`.

    The objects were made at `erasure_step`. A node that has not heard of an erasure would take those that it has
    rewritten for a rival's.
    """

    traffic = "sealing"
    objects: list[tuple[Copy, bytes]]
    erasure_step: int = 0
    having: Sequence[str] = ()
    closed: int = 0


class Get(Call[bytes]):
    traffic = "sealing"
    digest: str


class GetMany(Call[list[bytes | None]]):
    """Answered for the first few megabytes of them. It is for the caller to check their digests."""

    traffic = "sealing"
    digests: list[str]


class Holds(Call[list[str]]):
    """Which of these digests the node has. It fails if the node cannot tell."""

    digests: list[str]


class Objects:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, disk: Disk) -> None:
        self._name, self._calendar, self._network, self._disk = name, calendar, network, disk
        self.slowness: Callable[[], float] = lambda: 1  # by which its waits for other nodes are stretched
        self.found_damage, self.packer = Signal(), Packer(disk)
        self.reserve = DiskReserve(name, calendar, disk)
        self._letting_go, self._borrowed = list[set[str]](), ChainMap[str, bytes]()
        self._writes, self._written = list[int](), Signal()  # the erasure step of each that is under way
        self.handlers: Handlers = {
            Put: self._put,
            Get: lambda call: self.read(call.digest),
            GetMany: lambda call: disk.get_many(call.digests),
            Holds: self._holds,
        }

    @property
    def _patience_s(self) -> float:
        return FETCH_PATIENCE_S * self.slowness()

    async def _put(self, call: Put) -> bool:
        await self._calendar.require(lambda page: page.erasure_step >= call.erasure_step, "the erasure is not known")
        if call.having:  # or an erasure here might yet drop them, as parts of an open window
            await self._calendar.require(lambda page: page.closed >= call.closed, "the slot is not closed")
        page = self._calendar.page
        is_ahead = any(copy.kind == "late" and copy.serial > call.closed for copy, _ in call.objects)
        if is_ahead and call.erasure_step < page.erasure_step:
            raise RetryLater("the parts were made before an erasure")
        self.reserve.admit(call.objects)
        with self.writing(call.erasure_step):
            for first in range(0, len(call.objects), PUTS_AT_ONCE):
                await together(self._disk.put(*each) for each in call.objects[first : first + PUTS_AT_ONCE])
        return all(map(self.has, call.having)) and all(some.isdisjoint(call.having) for some in self._letting_go)

    @contextlib.contextmanager
    def writing(self, made_at: int) -> Iterator[None]:
        """Lets objects of that erasure step onto the disk, unless an erasure has ended since.

        A disk is cleared only once after each erasure. So an object comes before that, or not at all.
        """
        if self._is_outdated(made_at):
            raise RetryLater("an erasure has ended since the objects were made")
        self._writes.append(made_at)
        try:
            yield
        finally:
            self._writes.remove(made_at)
            self._written.fire()

    async def finish_outdated_writes(self) -> None:
        """Waits for those that began before the last erasure ended."""
        while any(map(self._is_outdated, self._writes)):
            await self._written.after(self._written.count)

    def _is_outdated(self, made_at: int) -> bool:
        return made_at // STEPS < self._calendar.page.erasure_step // STEPS

    async def _holds(self, call: Holds) -> list[str]:
        disk, held = self._disk, list(filter(self.has, call.digests))
        unreadable = (disk.copies()[digest] for digest in disk.copies().unreadable)
        may_hide_any = any(file.kind == PACK and disk.count_in(file) is None for file in unreadable)
        if any(may_hide_any or disk.file_with(digest) for digest in set(call.digests).difference(held)):
            raise RetryLater(f"{self._name} cannot read its copy")
        if not all(some.isdisjoint(held) for some in self._letting_go):
            raise RetryLater(f"{self._name} is handing its copy over")
        return held

    @contextlib.contextmanager
    def letting_go(self, digests: Iterable[str]) -> Iterator[None]:
        """Meanwhile this node tells nobody that it holds these objects, though it still gives them."""
        self._letting_go.append(some := set(digests))
        try:
            yield
        finally:
            self._letting_go.remove(some)

    @contextlib.contextmanager
    def borrowing(self, objects: dict[str, bytes]) -> Iterator[None]:
        """Meanwhile this node can fetch and locate these objects of a draft, by digest, though nobody may hold them."""
        self._borrowed.maps.append(objects)
        try:
            yield
        finally:
            self._borrowed.maps.remove(objects)

    def has(self, digest: str) -> bool:
        return self._disk.has(digest)

    async def read(self, digest: str) -> bytes:
        """This node's copy. A damaged one is set aside, so that repair fetches another."""
        file, blob = self._disk.file_with(digest), await self._disk.get(digest)
        if blob is not None and digest_of(blob) == digest:
            return blob
        if file and blob is not None:
            await self.drop_damaged(file)
        raise RetryLater(f"{self._name} has no copy of {digest}")

    async def drop_damaged(self, file: Copy) -> None:
        if file.kind != PACK:
            log.error("Object %s does not match its digest, so it is set aside and will be fetched again.", file.digest)
            self.found_damage.fire()
            await self._disk.remove(file.digest, is_damaged=True)
        elif await self.packer.mend(file):
            self.found_damage.fire()

    def reach(self, nodes: Iterable[str]) -> None:
        """Opens the way to nodes that are about to store an object. A new link takes several round trips."""
        for name in nodes:
            spawn(or_none(self._network.call(name, Holds([]))))

    async def store(
        self,
        objects: list[tuple[Copy, bytes]],
        nodes: Sequence[str],
        last_copy_s: float = LAST_COPY_WAIT_S,
        having: Sequence[str] = (),
        made_at: int | None = None,
    ) -> tuple[str, ...]:
        """The nodes that have synced every object, and hold those in `having`: two or more.

        `made_at` is the erasure step at which the caller read what is in them, if that may not be the present one.
        """
        page = self._calendar.page
        call = Put(objects, page.erasure_step if made_at is None else made_at, having, page.closed)
        puts = {name: spawn(or_none(self._network.call(name, call))) for name in nodes}

        def holders() -> tuple[str, ...]:
            return tuple(name for name, put in puts.items() if put.done() and put.result())

        for put in asyncio.as_completed(puts.values()):
            await put
            if len(holders()) >= quorum(nodes):
                if prompt := [put for name, put in puts.items() if name not in self._calendar.page.avoided]:
                    await asyncio.wait(prompt, timeout=last_copy_s * self.slowness())
                return holders()
        raise RetryLater(f"only {len(holders())} of {', '.join(nodes)} could store an object")

    async def fetch(
        self, digest: str, holders: Sequence[str], lane: int | None = None, may_give: MayGive | None = None
    ) -> bytes:
        """From this node if it can, else from a holder or the lane's present crew."""

        async def ask(name: str) -> bytes:
            if may_give and not await may_give(name):
                raise RetryLater(f"{name} has yet to erase its disk")
            return await self._network.call(name, Get(digest))

        if digest in self._borrowed:
            return self._borrowed[digest]
        return await first_answer((partial(ask, name) for name in self._sources(holders, lane)), self._patience_s)

    async def fetch_many(
        self, digests: Sequence[str], holders: Sequence[str], lane: int | None = None, may_give: MayGive | None = None
    ) -> AsyncGenerator[dict[str, bytes], None]:
        """The objects by digest, a few megabytes at a time. Those that no node can give are left out."""
        lacked, awaited = list(digests), ""
        for name in sorted(self._sources(holders, lane), key=self._network.is_down):
            if lacked and may_give and not (may := await or_none(may_give(name))):
                awaited = name if may is None else awaited
                continue
            unasked, lacked = lacked, []
            while unasked and (blobs := await or_none(self._network.call(name, GetMany(unasked[:MOST_ASKED])))):
                asked, unasked = unasked[: len(blobs)], unasked[len(blobs) :]
                sound = await sound_among(asked, blobs)
                lacked += [digest for digest in asked if digest not in sound]
                for digest in (each for each, blob in zip(asked, blobs, strict=True) if blob and each not in sound):
                    await or_none(self._network.call(name, Get(digest)))  # so that the node finds the damage
                if sound:
                    yield sound
            lacked += unasked
        if lacked and awaited:
            raise RetryLater(f"{awaited} cannot be asked yet")

    async def locate(self, digest: str, holders: Sequence[str], lane: int | None = None) -> str:
        """A node that has the object."""
        if self.has(digest) or digest in self._borrowed:
            return self._name

        async def ask(name: str) -> str:
            if not await self._network.call(name, Holds([digest])):
                raise RetryLater(f"{name} has no copy of {digest}")
            return name

        return await first_answer((partial(ask, name) for name in self._sources(holders, lane)), self._patience_s)

    def _sources(self, holders: Sequence[str], lane: int | None) -> list[str]:
        crews = self._calendar.placement().crews
        crew = crews[lane] if lane is not None and lane < len(crews) else ()  # it may be newer than this node's page
        return list(dict.fromkeys((self._name, *self._calendar.page.best_first(holders), *crew)))
