"""What a seat's process keeps from one job to the next. Each part is a cache, and changes no result."""

from collections.abc import Callable, Hashable
from functools import cache
from typing import Any, TypeVar, cast

from shoal.detector.ahead import Ahead
from shoal.identity.memo import CountingMemo
from shoal.refresh.work.warming import load_constants
from shoal.runtime.memory import keep_large_arrays

T = TypeVar("T")


class SeatMemo:
    """Unless it `lasts`, it is for one job."""

    def __init__(self, lasts: bool = False) -> None:
        self.counting, self.ahead = CountingMemo(), Ahead() if lasts else None
        self._read, self._read_before = dict[Hashable, Any](), dict[Hashable, Any]()

    def read(self, key: Hashable, read: Callable[[], T]) -> T:
        """The key must stand for the contents, as a digest does."""
        if key not in self._read:
            self._read[key] = self._read_before.pop(key) if key in self._read_before else read()
        return cast(T, self._read[key])

    def sweep(self) -> None:
        """Once a job has read its windows, this lets go of all others."""
        self._read, self._read_before = {}, self._read
        self.counting.numbering.sweep()


@cache
def resident_memo() -> SeatMemo:
    """This process's."""
    keep_large_arrays()
    load_constants()
    return SeatMemo(lasts=True)
