"""The records before and after a range. They may be copies of those in it, and so move a message in or out."""

from collections.abc import Sequence
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.identity.clocks import Clocks, Spans
from shoal.identity.name_table import Bounds
from shoal.identity.timeline import Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Stamp
from shoal.records.stubs import Stubs
from shoal.records.table import Stack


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
    """The nearby rows of several stubs, end to end. `user` is numbered as in the stack."""

    def __init__(self, parts: Sequence[Stubs], stack: Stack, nearby: Nearby, question: Question) -> None:
        self._stack, self._nearby, self._question = stack, nearby, question
        self._parts: list[tuple[Stubs, NDArray[np.intp]]] = []
        self.user, self.id, self.ts = np.empty(0, np.int32), np.empty(0, np.uint64), np.empty(0)
        self.last, self.count = np.empty(0), np.empty(0, np.int32)
        self.extend(parts)

    def extend(self, parts: Sequence[Stubs]) -> None:
        summed = ((part, part.summary()) for part in parts)
        new = [(p, own, np.flatnonzero(self._nearby.holds(p.ts, own.last, self._question))) for p, own in summed]
        new = [each for each in new if len(each[2])]
        self._parts += [(part, rows) for part, _, rows in new]
        self.user = np.concatenate([self.user, *(self._stack.numbered(p.names)[p.user[rows]] for p, _, rows in new)])
        self.id = np.concatenate([self.id, *(part.id[rows] for part, _, rows in new)])
        self.ts = np.concatenate([self.ts, *(part.ts[rows] for part, _, rows in new)])
        self.last = np.concatenate([self.last, *(own.last[rows] for _, own, rows in new)])
        self.count = np.concatenate([self.count, *(own.count[rows] for _, own, rows in new)])

    def records(self, rows: NDArray[np.intp]) -> list[bytes]:
        """Of these rows, which must ascend."""
        bounds = np.cumsum([0, *(len(own) for _, own in self._parts)])
        cuts = zip(self._parts, bounds.tolist(), pairwise(np.searchsorted(rows, bounds).tolist()), strict=False)
        return list(chain.from_iterable(part.records(own[rows[a:b] - first]) for (part, own), first, (a, b) in cuts))
