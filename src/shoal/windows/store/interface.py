"""What the protocol needs of a disk. A node supplies a real one, and the simulator its own."""

import bisect
import sys
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence, ValuesView
from typing import IO, NamedTuple, Protocol

from shoal.windows.settings import Window

MANY_BYTES = 8 << 20  # of objects that are read, sent or packed together
LOST = "0" * 32  # the digest of an object that a backup lacked


class Copy(NamedTuple):
    """An immutable object on one disk. `serial` is a window's slot, or a result's version."""

    kind: str
    lane: int
    serial: int
    digest: str


class PackMember(NamedTuple):
    """An object in a pack, with where its bytes start and stop."""

    copy: Copy
    start: int
    stop: int


class FileListing(Mapping[str, Copy]):
    """A disk's files by digest. They are also kept in order, so that a few can be found without walking all.

    Each of the `observers` is told of a file that comes, goes, or becomes `unreadable`. An unreadable one stays
    listed, since it may well be there.
    """

    def __init__(self, copies: Iterable[Copy] = ()) -> None:
        self.observers, self.unreadable = list[Callable[[Copy], None]](), set[str]()
        self._by_digest = {copy.digest: copy for copy in copies}
        self._in_order = sorted(self._by_digest.values())

    def __getitem__(self, digest: str) -> Copy:
        return self._by_digest[digest]

    def __contains__(self, digest: object) -> bool:
        return digest in self._by_digest

    def __iter__(self) -> Iterator[str]:
        return iter(self._by_digest)

    def __len__(self) -> int:
        return len(self._by_digest)

    def values(self) -> ValuesView[Copy]:
        return self._by_digest.values()

    def add(self, copy: Copy) -> None:
        self.discard(copy.digest)
        self._by_digest[copy.digest] = copy
        bisect.insort(self._in_order, copy)
        self._tell(copy)

    def discard(self, digest: str) -> Copy | None:
        if copy := self._by_digest.pop(digest, None):
            del self._in_order[bisect.bisect_left(self._in_order, copy)]
            self.unreadable.discard(digest)
            self._tell(copy)
        return copy

    def doubt(self, digest: str) -> None:
        """The file counts for nothing until it has been read or written again."""
        if digest in self._by_digest and digest not in self.unreadable:
            self.unreadable.add(digest)
            self._tell(self._by_digest[digest])

    def between(self, kind: str, lane: int, serials: range, most: int = sys.maxsize) -> list[Copy]:
        """In order of serial."""
        first, stop = (bisect.bisect_left(self._in_order, (kind, lane, each)) for each in (serials.start, serials.stop))
        return self._in_order[first : min(stop, first + most)]

    def lanes(self, kinds: Iterable[str]) -> set[int]:
        """Those that have a file of any of these kinds."""
        found, files = set[int](), self._in_order
        for kind in kinds:
            lane = -1
            while (place := bisect.bisect_left(files, (kind, lane + 1))) < len(files) and files[place].kind == kind:
                found.add(lane := files[place].lane)
        return found

    def after(self, copy: Copy | None, most: int) -> list[Copy]:
        """The next files in order, or the first."""
        first = bisect.bisect_right(self._in_order, copy) if copy else 0
        return self._in_order[first : first + most]

    def _tell(self, copy: Copy) -> None:
        for observe in self.observers:
            observe(copy)


class Bookmark(NamedTuple):
    """How far the reading of a window's batches has come: its last row, and what it has found.

    It holds only in the `life` of the process that gave it, since the next may have another disk.
    """

    row: int = 0
    batches: int = 0
    is_damaged: bool = False
    life: float = 0.0


START = Bookmark()


class Batches(NamedTuple):
    """A page of a window's batches. `more` is None on the last, which alone says whether the window is whole.

    `at` is the page's end, from which batches that are appended later can be read.

    A window is not whole if any batch that was there at the node's start, or came since, may have been missed.
    """

    batches: list[bytes]
    is_whole: bool
    more: Bookmark | None
    at: Bookmark


class Shelf(Protocol):
    """Files that do not count as copies. They may not be synced, so a reader checks their digests."""

    async def files(self) -> list[Copy]:
        """In order."""

    async def get(self, file: Copy) -> bytes: ...

    async def put(self, file: Copy, blob: bytes) -> None: ...

    async def remove(self, file: Copy) -> None: ...


class Disk(Protocol):
    """Every method raises RetryLater when the disk fails or is full. last_resort.py looks after the shelves."""

    set_aside: Shelf
    spares: Shelf

    def append(self, window: Window, batch: bytes) -> Awaitable[None]:
        """Queues the batch at once, so that every later `read` sees it. The awaitable ends when it is synced."""

    async def read(self, window: Window, after: Bookmark = START) -> Batches:
        """The window's next few megabytes, in the order that they were appended."""

    def size(self, window: Window) -> int:
        """About how many bytes the window's batches take."""

    def scratch(self) -> IO[bytes]:
        """An empty file that is gone once it is closed, or the node stops. It raises OSError."""

    async def discard(self, window: Window) -> None: ...

    async def drop_messages(self, window: Window) -> None:
        """Leaves only the aliases in the window's batches."""

    def windows(self) -> list[Window]:
        """The windows that have batches."""

    def damaged(self) -> set[Window]:
        """The windows that are known to have lost batches since the node started, and have not been mended."""

    async def mend(self, window: Window, copy: Callable[[], Awaitable[bool]]) -> bool:
        """If `copy` says that it has appended all that a damaged window had lost, the window is whole again."""

    async def check_batches(self) -> bool:
        """Reads them again for a moment, so that `damaged` is up to date. False while some cannot be read."""

    async def adopt_batches(self, windows: Collection[Window]) -> None:
        """Takes back the batches of these windows that are in no listing, and lets go of any other such."""

    def give_up_unread_batches(self) -> None:
        """None from before the node's start is needed. If they still cannot be listed, the disk counts as emptied."""

    async def life(self) -> int:
        """The number that was last set, or 0. It is lost whenever the batches are."""

    async def set_life(self, number: int) -> None: ...

    async def put(self, copy: Copy, blob: bytes) -> None:
        """Ends when the object is synced."""

    async def get(self, digest: str) -> bytes | None:
        """A file's bytes, or those of a pack's member."""

    async def get_many(self, digests: Sequence[str]) -> list[bytes | None]:
        """The same for the first few, until they pass MANY_BYTES. One that cannot be read is None."""

    async def remove(self, digest: str, is_damaged: bool = False) -> None:
        """Removes a file, and never a member. One that `is_damaged` is set aside."""

    def copies(self) -> FileListing:
        """The files. The members of packs are not among them."""

    def file_with(self, digest: str) -> Copy | None:
        """The object's own file, or a pack that has it. It is a readable one if there is any."""

    def has(self, digest: str) -> bool:
        """Whether the object is in a file that is taken to be readable."""

    async def members(self, pack: Copy) -> list[PackMember]: ...

    def count_in(self, pack: Copy) -> int | None:
        """How many members the pack is taken to have. None if it has never been read."""

    async def truncate(self, pack: Copy, size: int) -> None:
        """Cuts off the members that end after so many bytes."""

    async def look_again(self, at_times: bool = True) -> None:
        """Notices files that have gone or come back while the node ran, and `at_times` those that were written to."""

    def share_among(self, nodes: int) -> None:
        """So many nodes, with this one, may keep their folders on the same disk."""

    def spare_bytes(self) -> int:
        """How many more it can take before batches are refused. Raises OSError if the disk fails."""

    def is_full(self) -> bool:
        """Whether batches are being refused for want of room."""

    def can_write(self) -> bool:
        """False while it is full, or its writes fail. It finds out by itself when they work again."""

    def stalled_s(self) -> float:
        """How long the disk has been at its present piece of work on batches."""
