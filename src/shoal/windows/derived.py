"""Files that a node works out from sealed windows, and keeps so as not to work them out again.

Nothing waits for them to be synced or copied, since one that is absent, damaged or stale is simply made again.
A file is a list of sections, each with a checksum of its own, so a reader can take a few without reading the rest.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import re
import struct
import sys
import weakref
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import xxhash

from shoal import __version__
from shoal.runtime.mapped import path_for_children
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, or_none, spawn
from shoal.windows.calendar import Calendar, Page

T = TypeVar("T")

_RELEASE = re.sub(r"\W", "_", __version__)  # another release may read the same windows otherwise
_NAME = re.compile(rf"([a-z]+\d*)-{_RELEASE}-(\d+)-(-?\d+)-(-?\d+)-([0-9a-f]+)")
_ENTRY = struct.Struct("<QQQ")  # a section's place, size and checksum
_HEAD = struct.Struct("<QQ")  # the number of sections, and its checksum

log = logging.getLogger(__name__)


class DerivedName(NamedTuple):
    """What a file comes from: a lane's windows from slot `first` to `last`, whose objects have the `key_of` in `key`.

    `kind` is lower-case letters and then the version of its format, such as `segment1`.
    """

    kind: str
    lane: int
    first: int
    last: int
    key: str

    def __str__(self) -> str:
        return "-".join(map(str, (self.kind, _RELEASE, *self[1:])))


class DerivedKind(NamedTuple):
    """When a kind's files must go: by the page's floors, or once the seals that this node knows give another key.

    `is_current` is asked while no file can be written or removed, so it must not wait for that.
    """

    has_expired: Callable[[DerivedName, Page], bool]
    is_current: Callable[[DerivedName], Awaitable[bool]]


def key_of(digests: Iterable[str]) -> str:
    return xxhash.xxh3_128_hexdigest(" ".join(digests).encode())


class _Rotten(OSError, RetryLater):
    """The machine's trouble, and not the work's."""


class OpenedFile:
    """A file that this process and its children can read for as long as this object lives, even once it is removed."""

    def __init__(self, path: Path) -> None:
        number = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, number)  # a copy that was pickled owns nothing
        self._path, self._pin = path, path_for_children(number) if sys.platform == "linux" else path
        status = os.fstat(number)
        self.state = status.st_ino, status.st_size, status.st_ctime_ns

    def is_sound(self) -> bool:
        return read_sections(self._path, None, self._pin) is not None

    def read(self, sections: Sequence[int]) -> list[bytes]:
        if (found := read_sections(self._path, sections, self._pin)) is None:
            with contextlib.suppress(OSError):
                self._path.unlink()
            raise _Rotten(f"the derived file {self._path.name} is damaged, and will be made again")
        return found


class DerivedFiles:
    """Without a `folder` it keeps nothing. Nor does it write while `has_room` is false."""

    def __init__(self, folder: Path | None, calendar: Calendar, has_room: Callable[[], bool] = lambda: True) -> None:
        self.kinds: dict[str, DerivedKind] = {}  # filled before `run`, which removes the files of any other kind
        self._folder, self._calendar, self.has_room = folder, calendar, has_room
        self._held, self._sound = self._list(), dict[DerivedName, object]()
        self._open = weakref.WeakValueDictionary[object, OpenedFile]()  # all readers of a file share one opening
        self._changing, self._building = asyncio.Lock(), Once[DerivedName, Sequence[bytes]]()

    def held(self, kind: str, lane: int | None = None) -> list[DerivedName]:
        """In order of slots. Any of them may turn out to be damaged or stale."""
        return sorted(name for name in self._held if name.kind == kind and lane in (None, name.lane))

    async def folder(self) -> Path | None:
        """It is there afterwards. Others may keep only files with no name in it."""
        if self._folder:
            await asyncio.to_thread(self._folder.mkdir, exist_ok=True)
        return self._folder

    def holds(self, name: DerivedName) -> bool:
        return name in self._held

    async def read(self, name: DerivedName, sections: Sequence[int] | None = None) -> list[bytes] | None:
        """These sections, or all. None if the file is absent or damaged."""
        if (found := await self.peek(name, sections)) is None and name in self._held:
            await or_none(self.remove(name))
        return found

    async def peek(self, name: DerivedName, sections: Sequence[int] | None = None) -> list[bytes] | None:
        """The same, but it leaves a damaged file in place, so `is_current` may call it."""
        if self._folder is None or name not in self._held:
            return None
        return await asyncio.to_thread(read_sections, self._folder / str(name), sections)

    async def read_each(
        self, sections: Mapping[DerivedName, Sequence[int]], use: Callable[[list[bytes]], T]
    ) -> dict[DerivedName, T]:
        """What `use` makes of some sections of each file, all in one thread. Absent and damaged files are left out."""
        if (folder := self._folder) is None or not (held := self._held.intersection(sections)):
            return {}
        read = ((name, read_sections(folder / str(name), sections[name])) for name in held)
        used = await asyncio.to_thread(lambda: {name: use(found) for name, found in read if found is not None})
        if damaged := held.difference(used):
            await or_none(self.remove(*damaged))
        return used

    async def opened(self, names: Sequence[DerivedName]) -> dict[DerivedName, OpenedFile]:
        """Those that are there and sound. A file is read in full only if it has changed since it was last opened."""

        def open_all(folder: Path) -> dict[DerivedName, OpenedFile]:
            files = dict[DerivedName, OpenedFile]()
            for name in held:
                with contextlib.suppress(OSError):
                    if (file := OpenedFile(folder / str(name))).state == self._sound.get(name) or file.is_sound():
                        files[name] = self._open.setdefault((name, file.state), file)
            return files

        if self._folder is None or not (held := self._held.intersection(names)):
            return {}
        files = await asyncio.to_thread(open_all, self._folder)
        self._sound.update((name, files[name].state) for name in self._held.intersection(files))
        if damaged := held.difference(files):
            await or_none(self.remove(*damaged))
        return files

    async def read_or_build(
        self, name: DerivedName, build: Callable[[], Awaitable[Sequence[bytes]]], sections: Sequence[int] | None = None
    ) -> list[bytes]:
        """Callers that lack the same file share one `build`, which goes on even if they all give up."""

        async def build_and_write() -> Sequence[bytes]:
            await self.write(name, built := await build())
            return built

        if (found := await self.read(name, sections)) is not None:
            return found
        built = await self._building.run(name, build_and_write)
        return list(built) if sections is None else [built[number] for number in sections]

    async def write(self, name: DerivedName, sections: Sequence[bytes], *, replaces: bool = True) -> None:
        """It `replaces` any file of the same kind and slots. Nothing is kept if the key is stale or the disk fails."""
        await asyncio.shield(spawn(self._write_in_turn(name, sections, replaces)))  # a thread cannot be cancelled

    async def _write_in_turn(self, name: DerivedName, sections: Sequence[bytes], replaces: bool) -> None:
        async with self._changing:
            kind = self.kinds[name.kind]
            if self._folder is None or not self.has_room() or kind.has_expired(name, self._calendar.page):
                return
            try:
                if await kind.is_current(name):
                    await asyncio.to_thread(_write, self._folder / str(name), sections)
                    self._held.add(name)
                    if replaces:
                        await self._remove([each for each in self._held if each[:-1] == name[:-1] and each != name])
            except (OSError, RetryLater) as error:
                log.warning("The derived file %s was not kept: %s", name, error)

    async def remove(self, *names: DerivedName) -> None:
        """Raises RetryLater if one stays."""
        async with self._changing:
            await self._remove(names)

    async def look_again(self) -> None:
        """Notices files that have gone from the disk while the node ran."""
        async with self._changing:
            with contextlib.suppress(OSError):
                if self._folder and len(await asyncio.to_thread(os.listdir, self._folder)) == len(self._held):
                    return
            await self._list_again()

    async def drop_stale(self) -> None:
        """Ends a node's part in an erasure, once it knows the new seals. No stale file can be written afterwards."""
        async with self._changing:
            await self._list_again()
            await self._remove(self._expired())
            for name in sorted(self._held):
                await asyncio.sleep(0)  # `is_current` may never wait, and there are thousands of files
                if not await self.kinds[name.kind].is_current(name):
                    await self._remove([name])

    async def run(self) -> None:
        """Removes files as their sources expire."""
        swept: tuple[int, int] | None = None
        while True:
            seen, page = self._calendar.changed.count, self._calendar.page
            if (floors := (page.floor, page.alias_floor)) != swept:
                with contextlib.suppress(RetryLater):
                    async with self._changing:
                        await self._remove(self._expired())
                    swept = floors
            await self._calendar.changed.after(seen)

    def _expired(self) -> list[DerivedName]:
        page, kinds = self._calendar.page, self.kinds
        return [name for name in self._held if name.kind not in kinds or kinds[name.kind].has_expired(name, page)]

    async def _remove(self, names: Sequence[DerivedName]) -> None:
        for name in names:
            if self._folder and name in self._held:
                try:
                    await asyncio.to_thread(partial((self._folder / str(name)).unlink, missing_ok=True))
                except OSError as error:
                    raise RetryLater(f"the disk failed: {error}") from error
                self._held.discard(name)
                self._sound.pop(name, None)

    async def _list_again(self) -> None:
        try:
            self._held = await asyncio.to_thread(self._list)
        except OSError as error:
            raise RetryLater(f"the disk failed: {error}") from error

    def _list(self) -> set[DerivedName]:
        """It also removes whatever else is there, such as another release's file, or one that was never finished."""
        names = set[DerivedName]()
        for path in self._folder.glob("*") if self._folder else ():
            if match := _NAME.fullmatch(path.name):
                names.add(DerivedName(match[1], int(match[2]), int(match[3]), int(match[4]), match[5]))
            else:
                with contextlib.suppress(OSError):
                    path.unlink()
        return names


def _checksum(path: Path, number: int, section: bytes) -> int:
    """It covers the file's name and the section's number, so sound bytes in the wrong place do not pass."""
    return xxhash.xxh3_64_intdigest(section, xxhash.xxh3_64_intdigest(f"{path.name} {number}".encode()))


def _write(path: Path, sections: Sequence[bytes]) -> None:
    places = itertools.accumulate(map(len, sections), initial=_HEAD.size + _ENTRY.size * len(sections))
    unfinished = path.with_suffix(".unfinished")
    path.parent.mkdir(exist_ok=True)
    try:
        with unfinished.open("wb") as file:
            file.write(_HEAD.pack(len(sections), _checksum(path, len(sections), b"")))
            for number, (section, place) in enumerate(zip(sections, places, strict=False)):
                file.write(_ENTRY.pack(place, len(section), _checksum(path, number, section)))
            file.writelines(sections)
        os.replace(unfinished, path)
    finally:
        unfinished.unlink(missing_ok=True)


def read_sections(path: Path, numbers: Sequence[int] | None, pin: Path | None = None) -> list[bytes] | None:
    with contextlib.suppress(OSError, struct.error), (pin or path).open("rb", buffering=0) as file:
        at, end = partial(os.pread, file.fileno()), os.fstat(file.fileno()).st_size
        count, checksum = _HEAD.unpack(at(_HEAD.size, 0))
        if checksum != _checksum(path, count, b""):
            return None
        sections = list[bytes]()
        for number in range(count) if numbers is None else numbers:
            place, size, checksum = _ENTRY.unpack(at(_ENTRY.size, _HEAD.size + _ENTRY.size * number))
            if place + size > end or checksum != _checksum(path, number, section := at(size, place)):
                return None
            sections.append(section)
        return sections
    return None
