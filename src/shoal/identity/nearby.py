"""The records before and after a range. They may be copies of those in it, and so move a message in or out."""

from collections.abc import Iterator, Sequence
from itertools import chain, pairwise, starmap
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.identity.clocks import FOREVER, Clocks, Spans
from shoal.identity.name_table import Bounds
from shoal.identity.timeline import Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Stamp
from shoal.records.sightings import RowSummary
from shoal.records.stubs import Stubs
from shoal.records.table import Located, Stack, Table, by_part


def reaches(ts: NDArray[np.float64], last: NDArray[np.float64], question: Question) -> NDArray[np.bool_]:
    """Whether each row, with sightings from `ts` to `last`, may have one in the range."""
    return (last >= question.start) & (ts < question.end)


class WholeRange(NamedTuple):
    """A range, which reads copies from `since` and aliases up to `until`. Its stretches all resolve names by these.

    `spoken` is what its contested names said, if that is not all in the rows at hand.
    """

    start: int
    end: int
    since: int
    until: int
    spoken: Spoken | None = None

    @classmethod
    def of(cls, question: Question, nearby: "Nearby") -> "WholeRange":
        return nearby.whole or cls(question.start, question.end, nearby.since, nearby.aliases_until)

    def bounds(self, life: Lifetime | int) -> Bounds:
        return Bounds(Lifetime.of(life).oldest_at(self.since), self.end, self.until)


class Nearby(NamedTuple):
    """Copies with `since <= ts < until` take part, whether they are in these stubs or in the range's tables.

    So do those `elsewhere`, where copies over a horizon away have been found. A row that `reaches` the range must be
    in a table. Unless it `is_measured`, the clocks may lack an error that only the ranges around this one will show.
    """

    since: int
    until: int
    stubs: Sequence[Stubs] = ()
    clocks: Clocks = ()
    elsewhere: Spans = ()
    stamps: Sequence[Stamp] = ()  # beyond those of the stubs
    is_measured: bool = True
    whole: WholeRange | None = None  # if what is counted is only a stretch of it
    twinned: bytes = b""  # rows that are known to count far before the range
    awaits_until: int = 0  # right copies from before this time may be unread, so a slow clock's do not count alone
    is_only_range: bool = False  # so no message is corrected to a time outside it

    @classmethod
    def always(cls, clocks: Clocks, stamps: Sequence[Stamp] = ()) -> "Nearby":
        """For a reader that has all the retained copies of its messages."""
        return cls(0, FOREVER, clocks=clocks, stamps=stamps)

    def all_stamps(self) -> list[Stamp]:
        return list(chain(self.stamps, *(each.stamps for each in self.stubs)))

    @property
    def spans(self) -> Spans:
        return (self.since, self.until), *self.elsewhere

    @property
    def aliases_until(self) -> int:
        """All aliases up to here take part, since they say whose the copies are."""
        return max(until for _, until in self.spans)

    def holds(self, ts: NDArray[np.float64], last: NDArray[np.float64], question: Question) -> NDArray[np.bool_]:
        within = np.any([(ts >= since) & (ts < until) for since, until in self.spans], axis=0)
        return np.asarray(within & ~reaches(ts, last, question))

    def is_far(self, ts: NDArray[np.float64], last: NDArray[np.float64]) -> NDArray[np.bool_]:
        return (last < self.since) | (ts >= self.until)


class Outside:
    """The nearby rows of several stubs or tables, end to end.

    `user` is numbered as in the stack. A row `is_moved` if that may not be the name which spoke.
    """

    def __init__(self, parts: Sequence[Stubs | Table], stack: Stack, nearby: Nearby, question: Question) -> None:
        self._stack, self._nearby, self._question = stack, nearby, question
        self._parts: list[tuple[Stubs | Table, NDArray[np.intp] | None]] = [(Stubs.of([]), None)]
        self._bounds, self._reaches = [0, 0], list[tuple[float, float]]()
        self._counts = [np.empty(0, np.int32)]
        self.user, self.id, self.is_moved = np.empty(0, np.int32), np.empty(0, np.uint64), np.empty(0, np.bool_)
        self.extend(parts, is_moved=False)

    def extend(self, parts: Sequence[Stubs | Table], is_moved: bool) -> None:
        user, ids = [self.user], [self.id]
        for part in parts:
            question, first = self._question, part.ts.min(initial=np.inf)
            if not len(part.ts) or (question.start <= first and part.ts.max() < question.end):
                continue
            lasts, counts, *_ = part.summary()
            last = lasts.max()
            is_all_before = self._nearby.since <= first and last < min(question.start, self._nearby.until)
            rows = None if is_all_before else np.flatnonzero(self._nearby.holds(part.ts, lasts, question))
            if rows is None or len(rows):
                taken = slice(None) if rows is None else rows
                user.append(self._stack.numbering.of_rows(part.names, part.user)[taken])
                ids.append(part.id[taken])
                self._parts.append((part, rows))
                self._reaches.append((first, last))
                self._counts.append(counts[taken].copy())
                self._bounds.append(self._bounds[-1] + len(ids[-1]))
        if ids[1:]:
            self.user, self.id = np.concatenate(user), np.concatenate(ids)
            self.is_moved = np.append(self.is_moved, np.full(len(self.id) - len(self.is_moved), is_moved))

    def _split(self, rows: NDArray[np.intp]) -> Iterator[tuple[Stubs | Table, NDArray[np.intp]]]:
        for number, own in by_part(rows, self._bounds):
            part, held = self._parts[number]
            yield part, own if held is None else held[own]

    def perhaps_during(self, spans: Sequence[tuple[float, float]]) -> NDArray[np.intp]:
        """The rows of the parts that have a sighting in any of these times, or some on both sides of one."""
        reach = zip(self._reaches, pairwise(self._bounds[1:]), strict=True)
        near = [rows for (first, last), rows in reach if any(last >= since and first < until for since, until in spans)]
        return np.concatenate([np.arange(0), *starmap(np.arange, near)])

    def counts(self) -> NDArray[np.int32]:
        """Of each row's sightings."""
        return np.concatenate(self._counts)

    def ts(self, rows: NDArray[np.intp]) -> NDArray[np.float64]:
        """Here and below, the rows must ascend."""
        return np.concatenate([part.ts[own] for part, own in self._split(rows)])

    def summary(self, rows: NDArray[np.intp]) -> RowSummary:
        return RowSummary.joined(part.summary(own) for part, own in self._split(rows))

    def located(self, rows: NDArray[np.intp]) -> Located:
        return Located.joined(Located(part.stores, part.places[own]) for part, own in self._split(rows))
