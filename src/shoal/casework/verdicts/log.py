"""Stores the log of decisions, and keeps this node's book up to date with it.

Writes are numbered, and each is made by a compare-and-swap on the head, together with its events. Only the tail is in
the ledger. The write that would make it too long moves it to a segment, which is an object on three nodes.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from types import MappingProxyType
from typing import Generic, Literal, NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.entries import LogSegment, LogWrite, decode_write, encode
from shoal.ledger.interface import Entry, Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_to_its_end
from shoal.windows.erasures import Erased

T = TypeVar("T")

DECISIONS = "verdicts/"
TAIL = DECISIONS + "0"  # a write's key is its position, padded with zeros
RESTORED, LOG_HEAD = DECISIONS + "doubt", DECISIONS + "head"  # they sort after the tail, so one scan reads all three
SEGMENTS = DECISIONS + "segments"
MOST_TAIL_WRITES, MOST_TAIL_BYTES = 1000, 1 << 20
MOST_WRITE_BYTES = 256 << 10  # a larger one never passes through the ledger


class LogHead(msgspec.Struct, frozen=True):
    position: int = 0
    """That of the last write."""
    sequence: int = 0
    """That of the last event."""
    folded: int = 0
    """The writes up to this one are in segments."""
    tail_bytes: int = 0
    format: Literal[1] = 1


class LostDecisions(msgspec.Struct, frozen=True):
    """What a restore or recovery leaves for a log that it cannot read. The first node to see it appends it."""

    at: int
    sequence: int
    """No lost event that is known had a higher one."""
    in_doubt_after: int
    groups: tuple[str, ...]
    skipped_people: int = 0
    """How many numbers the lost decisions may have given to people."""


class SegmentPlace(NamedTuple):
    last: int
    """The position of its last write. Its first follows the segment before."""
    number: int


class SegmentStore(Protocol):
    async def add_segment(self, segment: LogSegment, ended: int, now: int) -> int:
        """Its number, once it is safe. It then lacks whoever was erased after that many erasures had `ended`."""

    async def read_segment(self, number: int) -> LogSegment | None:
        """None if a restore has lost it for good. Raises RetryLater while no node can give it."""

    async def forget_segment(self, number: int) -> None: ...


class LogState(NamedTuple):
    """The ledger's entries at a moment that a book has reached. There is no log yet at revision 0."""

    head: LogHead
    revision: int
    lost: LostDecisions | None


class Appending(NamedTuple, Generic[T]):
    """What to store, if anything, and the `answer` for the caller."""

    answer: T
    writes: Sequence[LogWrite] = ()
    sequence: int = 0
    """That of their last event."""
    also: Mapping[str, bytes] = MappingProxyType({})
    given: Mapping[str, int] = MappingProxyType({})


class GivenChanged(Exception):
    """Nothing was written, perhaps because an entry that was `given` has changed. The caller must read it again."""


def _key(position: int) -> str:
    return f"{TAIL}{position:012}"


def state_in(entries: Mapping[str, Entry]) -> LogState:
    head, lost = entries.get(LOG_HEAD), entries.get(RESTORED)
    return LogState(
        msgspec.json.decode(head.value, type=LogHead) if head else LogHead(),
        head.revision if head else 0,
        msgspec.json.decode(lost.value, type=LostDecisions) if lost else None,
    )


class DecisionLog:
    """The book is only used in turn, and in a thread, since a large verdict takes a while to apply or to list."""

    def __init__(self, ledger: Ledger, store: SegmentStore, wall: Callable[[], float]) -> None:
        self._ledger, self._store, self._wall = ledger, store, wall
        self._book, self._turn, self._writing = Book(), asyncio.Lock(), asyncio.Lock()

    def forget(self) -> None:
        """After an erasure, so that the book is read again."""
        self._book = Book()

    async def revision(self) -> int:
        """It changes with every write, and is 0 before the first."""
        return entry.revision if (entry := await self._ledger.get(LOG_HEAD)) else 0

    async def changed(self, revision: int) -> None:
        await self._ledger.watch(LOG_HEAD, revision)

    async def read(self, view: Callable[[Book, LogState], T]) -> T:
        """A view of the log as it was at some moment since the call began."""
        while True:
            book = self._book
            entries = await self._ledger.scan(_key((seen := book.position) + 1), LOG_HEAD + " ")
            state = state_in(entries)
            async with self._turn:
                if state.head.position < seen:  # the log has been given up with its key
                    self.forget()
                if book is self._book:
                    await self._catch_up(book, state.head, entries)
                    return await in_thread_to_its_end(partial(view, book, state))

    async def _catch_up(self, book: Book, head: LogHead, entries: Mapping[str, Entry]) -> None:
        if book.position < head.folded:
            await self._read_segments(book, head.folded)
        if tail := [entries[_key(position)].value for position in range(book.position + 1, head.position + 1)]:
            await in_thread_to_its_end(lambda: book.apply(map(decode_write, tail)))

    async def _read_segments(self, book: Book, through: int) -> None:
        for last, number in await self._segments():
            if book.position < last <= through:
                if segment := await self._store.read_segment(number):
                    await in_thread_to_its_end(partial(book.apply, segment.writes[book.position - last :]))
                book.position = last

    async def _segments(self) -> list[SegmentPlace]:
        entry = await self._ledger.get(SEGMENTS)
        return msgspec.json.decode(entry.value, type=list[SegmentPlace]) if entry else []

    async def append(self, plan: Callable[[], Awaitable[tuple[LogState, Appending[T]]]], ended: int) -> T:
        """`plan` reads the log, and is called again whenever somebody else has written first.

        That many erasures had `ended` before anything was read for it.
        """
        async with self._writing:
            while True:
                state, appending = await plan()
                if not appending.writes or await self._write(state, appending, ended):
                    return appending.answer
                if appending.given:
                    raise GivenChanged

    async def _write(self, state: LogState, appending: Appending[T], ended: int) -> bool:
        old, writes = state.head, appending.writes
        encoded = await asyncio.to_thread(lambda: [encode(each) for each in writes])
        size, sequence = sum(map(len, encoded)), max(old.sequence, appending.sequence)
        head = replace(old, position=old.position + len(writes), sequence=sequence, tail_bytes=old.tail_bytes + size)
        if len(writes) > 1 or size > MOST_WRITE_BYTES:
            return await self._fold(state, head, appending, ended)
        if head.position - head.folded > MOST_TAIL_WRITES or head.tail_bytes > MOST_TAIL_BYTES:
            with contextlib.suppress(_NoRoomForSegment):  # the tail can wait for the next write
                return await self._fold(state, head, appending, ended)
        return await self._swap(state, head, appending, {_key(head.position): encoded[0]})

    async def _swap(self, state: LogState, head: LogHead, appending: Appending[T], also: dict[str, bytes]) -> bool:
        value, also = msgspec.json.encode(head), {**appending.also, **also}
        return bool(await self._ledger.swap(LOG_HEAD, state.revision, value, also, appending.given))

    async def _fold(self, state: LogState, head: LogHead, appending: Appending[T], ended: int) -> bool:
        """The segment belongs to the log only once the head says so, which is also what makes the new writes."""
        tail = await self._ledger.scan(_key(state.head.folded + 1), _key(state.head.position + 1))
        writes = await asyncio.to_thread(lambda: [decode_write(each.value) for each in tail.values()])
        try:
            number = await self._store.add_segment(LogSegment([*writes, *appending.writes]), ended, int(self._wall()))
        except RetryLater as error:
            raise _NoRoomForSegment("nothing was changed: no two nodes could store so large a decision") from error
        segments = {SEGMENTS: msgspec.json.encode([*await self._segments(), SegmentPlace(head.position, number)])}
        if not await self._swap(state, replace(head, folded=head.position, tail_bytes=0), appending, segments):
            await self._store.forget_segment(number)
            return False
        await self._ledger.delete(_key(0), _key(head.position + 1))
        return True

    async def erase(self, erased: Erased) -> None:
        """Takes people out of the tail. Segments are rewritten with the other objects."""

        def rewritten(_: str, value: bytes) -> bytes:
            return value if (left := (write := decode_write(value)).without(erased)) == write else encode(left)

        await rewrite_entries(self._ledger, TAIL, rewritten)


class _NoRoomForSegment(RetryLater):
    pass
