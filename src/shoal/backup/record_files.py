"""Folders of small JSON files that never change. Each is named by its hash, which shows any damage."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from shoal.client.manifest import write_private
from shoal.runtime.configs import read_config
from shoal.runtime.syncing import make_folder

T = TypeVar("T")


@contextlib.contextmanager
def in_turn(folder: Path) -> Iterator[None]:
    """Waits for the folder's other writers. Two that add the same file at once would spoil each other's draft."""
    make_folder(folder)
    lock = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
    finally:
        os.close(lock)


def add(folder: Path, value: object) -> None:
    make_folder(folder)
    write_private(folder / f"{xxhash.xxh3_64_hexdigest(msgspec.json.encode(value))}.json", value)


def _is_sound(path: Path) -> bool:
    try:
        return xxhash.xxh3_64_hexdigest(msgspec.json.format(path.read_bytes(), indent=-1)) == path.stem
    except msgspec.DecodeError:
        return False


def sound_in(folder: Path, shape: type[T], what: str) -> list[T]:
    return list(sound_by_path(folder, shape, what).values())


def sound_by_path(folder: Path, shape: type[T], what: str) -> dict[Path, T]:
    return {path: read_config(path, shape, what) for path in folder.glob("*.json") if _is_sound(path)}


def damaged_in(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob("*.json") if not _is_sound(path))
