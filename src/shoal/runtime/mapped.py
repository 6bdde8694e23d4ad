"""Values that pass between processes through mapped files, with their arrays never copied again."""

import asyncio
import contextlib
import ctypes
import fcntl
import io
import mmap
import os
import pickle
import sys
import tempfile
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, ClassVar, Generic, TypeVar, cast

from shoal.runtime.network import RetryLater

T = TypeVar("T")

LONG_BYTES = 4096
MOST_SENT_BYTES = 1 << 20
MFD_CLOEXEC, PR_SET_DUMPABLE = 1, 4  # from Linux's headers
_ALIGNMENT = 64
_LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Mapped(Generic[T]):
    """A value that waits in a file. Its arrays are mapped, so the system can drop them when memory is short.

    So are long bytes, which come back as something that can only be measured and sliced.
    """

    path: Path
    outline: slice
    spans: list[slice]
    inode: int | None = None

    @classmethod
    def of(cls, value: T, path: Path, inode: int | None = None) -> "Mapped[T]":
        """Adds the value to the file, which must be the one with this inode if one is given."""
        outline, spans = io.BytesIO(), list[slice]()

        def write(buffer: pickle.PickleBuffer | bytes) -> slice:
            file.write(bytes(_ALIGNMENT - file.tell() % _ALIGNMENT))
            return slice(file.tell(), file.tell() + file.write(buffer))

        class Packer(pickle.Pickler):
            def persistent_id(self, part: object) -> slice | None:
                return write(part) if isinstance(part, bytes) and len(part) >= LONG_BYTES else None

        with _opened(path, "ab", inode) as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # or another writer would move the end, by which the spans go
            file.seek(0, os.SEEK_END)
            write(b"")  # an empty file cannot be mapped
            Packer(outline, 5, buffer_callback=lambda buffer: spans.append(write(buffer))).dump(value)
            return cls(path, write(outline.getvalue()), spans, inode)

    def read(self) -> T:
        with _opened(self.path, "rb", self.inode) as file:
            view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        return cast(T, _Unpacker(self, view).load())

    def open(self) -> T:
        """The value, for the last time. It outlives the file's name."""
        value = self.read()
        self.path.unlink()
        return value


@contextlib.contextmanager
def _opened(path: Path, mode: str, inode: int | None) -> Iterator[IO[bytes]]:
    """A child may run on after its task is cancelled. The node has then closed its files, and reuses their numbers."""
    with contextlib.ExitStack() as stack:
        try:
            file = stack.enter_context(path.open(mode))
        except OSError as error:
            if inode is None:
                raise
            raise RetryLater(f"a file of the node's cannot be opened ({error})") from error
        if inode not in (None, os.fstat(file.fileno()).st_ino):
            raise RetryLater(f"{path} has been closed, and now names another file")
        yield file


def _nameless_file() -> int:
    """A Python that was built for an old C library, as conda's is, has no `os.memfd_create` even beside a new one."""
    if not hasattr(_LIBC, "memfd_create"):
        with tempfile.TemporaryFile() as file:
            return os.dup(file.fileno())
    if (number := int(_LIBC.memfd_create(b"shoal", MFD_CLOEXEC))) < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return number


def path_for_children(number: int) -> Path:
    """Of a file that this process has open, on Linux.

    That hides the files of a program that started with a capability. Showing them again opens the process only to
    those of the same user that have the capability too.
    """
    _LIBC.prctl(PR_SET_DUMPABLE, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    return Path(f"/proc/{os.getpid()}/fd/{number}")


class MemoryFile:
    """A file that this process's children can open for as long as this object lives. On Linux it is on no disk."""

    _all: ClassVar["weakref.WeakSet[MemoryFile]"] = weakref.WeakSet()

    def __init__(self) -> None:
        if sys.platform == "linux":
            self.path = path_for_children(number := _nameless_file())
        else:
            number, name = tempfile.mkstemp(prefix="shoal-")
            self.path = Path(name)
            weakref.finalize(self, os.unlink, name)
        weakref.finalize(self, os.close, number)  # a copy that was pickled owns nothing
        self._number, self._inode = number, os.fstat(number).st_ino
        self._all.add(self)

    def add(self, value: T) -> Mapped[T]:
        """For a child."""
        return Mapped.of(value, self.path, self._inode)

    @property
    def nbytes(self) -> int:
        return self.path.stat().st_size

    @classmethod
    def number_open(cls) -> int:
        return len(cls._all)

    @classmethod
    def bytes_in_all(cls) -> int:
        """Of this process's own, which it need not look up by their paths. A node may have thousands."""
        return sum(os.fstat(file._number).st_size for file in cls._all)


async def pickled_once(value: T) -> T:
    """A stand-in, which is of use only in children's tasks and becomes the value there. It must outlive those.

    However many children get it, the event loop pickles the value once, and copies a large one to none of them.
    """
    if len(pickled := pickle.dumps(value, 5)) <= MOST_SENT_BYTES:
        return cast(T, _StandIn(pickled))
    return cast(T, _StandIn(await asyncio.to_thread((file := MemoryFile()).add, pickle.PickleBuffer(pickled)), file))


@dataclass(frozen=True)
class _StandIn:
    pickled: bytes | Mapped[pickle.PickleBuffer]
    file: MemoryFile | None = None

    def __reduce__(self) -> tuple[object, ...]:
        return _unpickled, (self.pickled,)


def _unpickled(pickled: bytes | Mapped[memoryview]) -> object:
    return pickle.loads(pickled if isinstance(pickled, bytes) else pickled.read())


class _Unpacker(pickle.Unpickler):
    def __init__(self, mapped: Mapped[T], view: memoryview) -> None:
        super().__init__(io.BytesIO(view[mapped.outline]), buffers=[view[span] for span in mapped.spans])
        self._view = view

    def persistent_load(self, span: slice) -> "_MappedBytes":
        return _MappedBytes(self._view[span])


@dataclass(frozen=True)
class _MappedBytes:
    view: memoryview

    def __len__(self) -> int:
        return len(self.view)

    def __getitem__(self, span: slice) -> bytes:
        return self.view[span].tobytes()
