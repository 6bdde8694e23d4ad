"""Work spread over the cores that this process may use."""

import multiprocessing
import os
import shutil
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from pathlib import Path
from typing import Self, TypeVar

from shoal.runtime.memory import keep_freed_memory

T = TypeVar("T")
R = TypeVar("R")

MOST_WORKERS = 16  # one process reads the files, and cannot feed more
WORTH_A_WORKER_BYTES = 24 << 20  # analysing so much takes about as long as starting a process


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


class Workers:
    """Starts its processes only once it has been given enough work to repay them. `folder` is for scratch files."""

    def __init__(self, folder: Path, most: int = MOST_WORKERS, *, frugal: bool = True) -> None:
        """A worker that is not `frugal` takes a sixth less CPU, and may keep half a GB more."""
        self._frugal = frugal
        self.count = min(usable_cores(), most)
        self._pool: ProcessPoolExecutor | None = None
        self._given_bytes = 0
        self.folder = folder

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        """Ends the processes, and so frees their memory. The few jobs that still wait are run first.

        With `cancel_futures`, the standard library's pool waits for ever for a job that then cannot be pickled.
        """
        if self._pool:
            self._pool.shutdown()
            self._pool = None

    def map(self, work: Callable[[T], R], items: Iterable[T], size_bytes: Callable[[T], int]) -> Iterator[R]:
        """Answers in the order of the items, of which only a few are held at once."""
        pending: deque[Future[R]] = deque()
        with _explaining_deaths():
            for item in items:
                self._given_bytes += size_bytes(item)
                if (worth := self.worth(self._given_bytes)) == 1:
                    yield work(item)
                    continue
                pending.append(self._started().submit(work, item))
                most = 3 * worth if worth == self.count else worth  # the pool starts a process for each waiting item
                while pending and (pending[0].done() or len(pending) >= most):
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()

    def worth(self, size_bytes: int) -> int:
        """How many processes so much input repays."""
        return max(1, min(self.count, size_bytes // WORTH_A_WORKER_BYTES))

    def together(self, jobs: Sequence[Callable[[], R]]) -> list[R]:
        """Runs at most `count` jobs at once, so they may wait for each other. The first error is raised at once."""
        if len(jobs) == 1:
            return [jobs[0]()]
        with _explaining_deaths():
            running = [self._started().submit(job) for job in jobs]
            self._started().submit(int)  # the pool notices the death of its newest process only after a further job
            for each in as_completed(running):
                each.result()
        return [each.result() for each in running]

    def _started(self) -> ProcessPoolExecutor:
        if self._pool is None:
            context = multiprocessing.get_context("spawn")
            self._pool = ProcessPoolExecutor(self.count, context, _start_worker, (self.folder, self._frugal))
        return self._pool


@contextmanager
def _explaining_deaths() -> Iterator[None]:
    try:
        yield
    except BrokenProcessPool as error:
        raise ChildProcessError("a worker process was killed, perhaps for want of memory") from error


def _start_worker(scratch: Path, frugal: bool) -> None:
    if not frugal:
        keep_freed_memory()
    _follow_parent(scratch)


def _follow_parent(scratch: Path) -> None:
    """A worker leaves interrupts to its parent, and if that is killed, tidies up and ends."""

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            shutil.rmtree(scratch, ignore_errors=True)
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_after_parent, daemon=True).start()
