"""Keeps two processes from running in one folder."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from shoal.runtime.syncing import write_whole

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


@contextlib.contextmanager
def sole_use(path: Path, if_taken: Exception) -> Iterator[None]:
    """Locks a folder, or a file that is made if need be. The lock goes with its process, however that ends."""
    with contextlib.ExitStack() as stack:
        lock = os.open(path, os.O_RDONLY if path.is_dir() else os.O_WRONLY | os.O_CREAT, 0o666)
        stack.callback(os.close, lock)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise if_taken from None
        yield


class LastHolder:
    """A lock shows that its last holder has ended only if that held this very file, under this very kernel.

    In a copy of the folder, or of the whole machine, the lock is free while the original runs on.
    """

    def __init__(self, lock: Path) -> None:
        self._note, file = lock.with_name(f"{lock.name}-place"), lock.stat()
        boot = BOOT_ID.read_bytes().strip() if BOOT_ID.exists() else b"%d" % time.time_ns()
        self._place = b"%s %d %d\n" % (boot, file.st_dev, file.st_ino)

    def was_elsewhere(self) -> bool:
        with contextlib.suppress(OSError):
            return self._note.read_bytes() != self._place
        return True

    def succeed(self) -> None:
        """Once the last holder can do no more. On a full disk, the next start only takes the same care again."""
        with contextlib.suppress(OSError):
            if self.was_elsewhere():
                write_whole(self._note, self._place)

    def give_way(self) -> None:
        """To a holder of another copy."""
        with contextlib.suppress(OSError):
            self._note.unlink()
