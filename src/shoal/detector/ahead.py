"""What a seat keeps from one search to the next, so that it sorts and sends only what has changed.

It is a cache. Each search is given all of the seat's messages, and finds for itself how they differ from the last
one's. So the findings are the same whatever was done ahead, and when, and on which seats.

The sorted tokens are the seat's own, and serve in any team. The counts are shared out among the seats, so they serve
only if every seat has finished the same search, in the place that it has now. Otherwise all seats count from nothing.
"""

import secrets
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.standing import StandingSum
from shoal.collectives.team import Team
from shoal.detector.index.copies import TextCounts
from shoal.detector.index.messages import OrderedMessages, Users
from shoal.detector.index.postings import SPARE, SortedTokens
from shoal.records.question import Question
from shoal.records.table import Table


class Epochs(NamedTuple):
    """Ids of searches: the `least` and `most` of those that the seats' counts are of (0 for none), and the `next`."""

    least: int
    most: int
    next: int

    @classmethod
    def merged(cls, parts: Sequence["Epochs"]) -> "Epochs":
        least, most, next_ = zip(*parts, strict=True)
        return cls(min(least), max(most), max(next_))


class Ahead:
    """Only one search may use it at a time, and that may be abandoned at any point.

    One that does not last is for a single search, and makes no room for more tokens. `cells` is the screen's sum, with
    the size that chose its way through the team.
    """

    def __init__(self, lasts: bool = True) -> None:
        self.postings: SortedTokens | None = None
        self.texts = TextCounts()
        self.cells: tuple[StandingSum, float] | None = None
        self._lasts, self._range = lasts, (0, 0)
        self._ownership: tuple[int, ...] = ()
        self._epoch = self._next_epoch = 0

    @property
    def users(self) -> Users:
        return self.postings.messages.users if self.postings else Users.none()

    @property
    def nbytes(self) -> int:
        parts = self.postings, self.texts.sum, self.texts.sent, self.cells[0] if self.cells else None
        return sum(part.nbytes for part in parts if part)

    def begin(self, question: Question, team: Team) -> Epochs:
        """Starts a search. From here until `settle`, the counts are of none.

        If most of the last range is not in this one, mending would cost more than it saves.
        """
        start, end = self._range
        if 2 * (min(end, question.end) - max(start, question.start)) <= end - start:
            self.postings = None
        epoch, self._epoch = self._epoch if self.postings and self._ownership == team.ownership else 0, 0
        self._range, self._ownership = (question.start, question.end), team.ownership
        if not epoch:
            self._forget_counts()
        return Epochs(epoch, epoch, 1 + secrets.randbits(62) if self._lasts else 0)

    def advance(self, table: Table, messages: OrderedMessages) -> Array:
        """The sorted tokens of these messages."""
        old, self.postings = self.postings, None
        self.postings = old.mended(table, messages) if old else SortedTokens.of(table, messages, self._growth(messages))
        return self.postings.tokens

    def is_in_step(self, team: Epochs) -> bool:
        """Whether all seats began with the counts of one search. If not, this one's are forgotten."""
        self._next_epoch = team.next
        if team.least != team.most:
            self._forget_counts()
        return team.least == team.most

    def settle(self) -> None:
        """This seat has sent all of its changes, and has added up all that were sent to it."""
        self._epoch = self._next_epoch

    def _forget_counts(self) -> None:
        self.texts, self.cells = TextCounts(), None
        if self.postings:
            self.postings.cells[:] = 0
            self.postings.went.clear()

    def _growth(self, messages: OrderedMessages) -> float:
        """How many more tokens to expect by the range's end, for each one so far."""
        if not self._lasts or not len(messages.bins):
            return 0
        (start, end), reached = self._range, messages.bins.times[-1] + messages.bins.length_s
        return SPARE + float(np.clip((end - reached) / max(reached - start, 1), 0, 1))
