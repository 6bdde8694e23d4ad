"""Keeps two processes from running in one folder."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path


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
