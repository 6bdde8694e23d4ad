"""Rows that must wait for something later in their file, in bounded memory."""

import pickle
import tempfile
from collections.abc import Iterator
from typing import IO, Generic, TypeVar

T = TypeVar("T")

_IN_MEMORY_BYTES = 1 << 16


class HeldBack(Generic[T]):
    def __init__(self) -> None:
        self._file: IO[bytes] | None = None

    def add(self, value: T) -> None:
        self._file = self._file or tempfile.SpooledTemporaryFile(_IN_MEMORY_BYTES)  # noqa: SIM115
        self._file.write(pickle.dumps(value))

    def taken(self) -> Iterator[T]:
        """In order, and once."""
        if file := self._file:
            self._file = None
            with file:
                end, _ = file.tell(), file.seek(0)
                while file.tell() < end:
                    yield pickle.load(file)
