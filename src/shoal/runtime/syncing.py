"""Files that outlast a power cut. A file's bytes need one sync, and its name needs another, of its folder."""

import contextlib
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from pathlib import Path

SYNCS_AT_ONCE = 32  # they then share the file system's commits


def sync(path: Path) -> None:
    """A file or a folder. Some file systems cannot sync a folder, and a parent may not be ours to read."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EACCES) or not path.is_dir():
            raise


def sync_tree(folder: Path, *patterns: str) -> None:
    """The folder, and what matches in it. What has gone, or is somebody else's, was not written by this process."""

    def sync_own(path: Path) -> None:
        with contextlib.suppress(FileNotFoundError, PermissionError):
            if path.is_file() or path.is_dir():
                sync(path)

    with ThreadPoolExecutor(SYNCS_AT_ONCE) as threads:
        list(threads.map(sync_own, [folder, *(path for each in patterns for path in folder.glob(each))]))


def make_folder(folder: Path) -> None:
    """One that only its owner can enter, with any parents that it lacks."""
    folder = folder.absolute()
    new = list(takewhile(lambda each: not each.exists(), (folder, *folder.parents)))
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    for each in new:
        sync(each.parent)


def write_whole(path: Path, content: bytes) -> None:
    """Only its owner can read it. A reader sees all of it or none, and so does the next boot."""
    draft = path.with_name(f".{path.name}.draft")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)
