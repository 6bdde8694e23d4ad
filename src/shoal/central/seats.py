"""A central run on several cores: a team of processes that share the users out, but pool their rows for Tucker3."""

import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Post, Team
from shoal.collectives.threads import SeatEnded
from shoal.records.workers import Workers
from shoal.windows.lanes import Lanes

T = TypeVar("T")
R = TypeVar("R")

ROOT = 0
SHORTEST_NAP_S, LONGEST_NAP_S = 0.0001, 0.004
_ABANDONED = "abandoned"


class _FolderPost(Post):
    """Payloads wait in files, so a sender never waits, and none is held in memory before it is wanted."""

    def __init__(self, folder: Path, seat: int) -> None:
        self._folder, self._seat = folder, seat

    def send(self, seat: int, step: int, payload: bytes) -> None:
        (draft := self._folder / f"draft-{self._seat}").write_bytes(payload)
        draft.rename(self._folder / f"{self._seat}-{seat}-{step}")

    def receive(self, seat: int, step: int) -> bytes:
        path, nap_s = self._folder / f"{seat}-{self._seat}-{step}", SHORTEST_NAP_S
        while not path.exists():
            if (self._folder / _ABANDONED).exists():
                raise SeatEnded(f"The run ended before seat {seat} sent step {step} to seat {self._seat}.")
            time.sleep(nap_s := min(1.2 * nap_s, LONGEST_NAP_S))
        payload = path.read_bytes()
        path.unlink()
        return payload


class _CentralTeam(Team):
    pools_rows = True

    def __init__(self, folder: Path, seat: int, size: int, lanes: Lanes) -> None:
        super().__init__(_FolderPost(folder, seat), seat, [lane % size for lane in lanes.all], size, ROOT)
        self._cut = lanes

    def seats_of(self, name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        return self._cut.of(name_hashes) % self.size


def on_seats(
    workers: Workers, lanes: Lanes, held: Sequence[T], size_bytes: int, work: Callable[[list[T], Team], R]
) -> R:
    """The root's answer. `held` has an item for each lane, and each seat is given those of its own lanes."""
    size = min(workers.worth(size_bytes), lanes.number)
    folder = Path(tempfile.mkdtemp(dir=workers.folder))
    sit = partial(_sit, work, folder, size, lanes)
    try:
        return workers.together([partial(sit, seat, list(held[seat::size])) for seat in range(size)])[ROOT]
    finally:
        (folder / _ABANDONED).touch()


def _sit(work: Callable[[list[T], Team], R], folder: Path, size: int, lanes: Lanes, seat: int, held: list[T]) -> R:
    return work(held, _CentralTeam(folder, seat, size, lanes))
