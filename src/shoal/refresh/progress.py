"""How far a long query has come, on its way from a seat to the calls that wait for it on the same node."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.records.question import Question

PROGRESS_HEADER = "Shoal-Progress"

QueryStep = Literal["measuring clocks", "resolving names", "searching", "searching for slow groups", "counting groups"]


class QueryProgress(msgspec.Struct, frozen=True, omit_defaults=True):
    """The query has `done` so many `of` its range's stretches in this step. It may skip a step, or come back to one.

    Until its turn has come, it is one of so many that are `waiting` at its node.
    """

    step: QueryStep
    done: int
    of: int
    waiting: int = 0


class ProgressLine(msgspec.Struct):
    """A line of an answer that shows its progress. The last has the `status` and `headers`, and the body follows it."""

    progress: QueryProgress | UnsetType = UNSET
    status: int | UnsetType = UNSET
    headers: dict[str, str] | UnsetType = UNSET


OnQueryProgress = Callable[[QueryProgress], object]

WATCHER = ContextVar[OnQueryProgress | None]("watcher", default=None)
"""Of whatever query the present call comes to need."""
ASKER = ContextVar("asker", default="")
"""The name of the present call's token. Queries take turns by it."""


class ProgressBoard:
    def __init__(self) -> None:
        self._watchers = list[tuple[Question, OnQueryProgress | None]]()

    @contextlib.contextmanager
    def watching(self, question: Question) -> Iterator[None]:
        self._watchers.append(entry := (question, WATCHER.get()))
        try:
            yield
        finally:
            self._watchers.remove(entry)

    def tell(self, question: Question, progress: QueryProgress) -> None:
        for asked, watcher in self._watchers:
            if watcher and asked == question:
                watcher(progress)
