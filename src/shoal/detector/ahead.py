"""What a seat keeps from one search to the next, so that it sorts and sends only what has changed.

It is a cache. Each search is given all of the seat's messages, and finds for itself how they differ from the last
one's. So the findings are the same whatever was done ahead, and when, and on which seats.

The sorted tokens are the seat's own, and serve in any team. The counts are shared out among the seats, so they serve
only if every seat last finished the same search, in the place that it has now. Otherwise all seats count from nothing.
A search adds to copies of the counts, so one that is abandoned leaves them as they were.
"""

import secrets
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts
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
    the size that chose its way through the team. `texts` is the present search's own copy.
    """

    def __init__(self, lasts: bool = True) -> None:
        self.postings: SortedTokens | None = None
        self.texts = self._settled_texts = TextCounts()
        self.cells: tuple[StandingSum, float] | None = None
        self._unsettled = list[Counts]()  # the change in this seat's cells that is not yet in the sum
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
        """Starts a search. If most of the last range is not in this one, mending would cost more than it saves."""
        start, end = self._range
        if 2 * (min(end, question.end) - max(start, question.start)) <= end - start:
            self.postings = None
        if not (self._epoch and self.postings and self._ownership == team.ownership):
            self._forget_counts()
        self._range, self._ownership = (question.start, question.end), team.ownership
        self.texts = self._settled_texts.copy()
        return Epochs(self._epoch, self._epoch, 1 + secrets.randbits(62) if self._lasts else 0)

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

    def owed(self, recount: Callable[[], list[Counts]]) -> list[Counts]:
        """The change that `recount` makes to the tokens' cells, with that of any abandoned searches.

        If it fails midway, nobody knows the change, so the counts are then of no search.
        """
        epoch, self._epoch = self._epoch, 0
        change = recount()
        if self._unsettled:
            change = [Counts.joined(change).plus(Counts.joined(self._unsettled))]
        self._epoch, self._unsettled = epoch, list(change) if epoch else []
        return change

    def settle(self, cells: tuple[StandingSum, float]) -> None:
        """This seat has sent all that it owed, and has added up all that was sent to it."""
        self._epoch, self._settled_texts, self.cells, self._unsettled = self._next_epoch, self.texts, cells, []

    def _forget_counts(self) -> None:
        self._epoch, self.cells, self._unsettled = 0, None, []
        self.texts = self._settled_texts = TextCounts()
        if self.postings:
            self.postings.cells[:] = 0
            self.postings.went.clear()

    def _growth(self, messages: OrderedMessages) -> float:
        """How many more tokens to expect by the range's end, for each one so far."""
        if not self._lasts or not len(messages.bins):
            return 0
        (start, end), reached = self._range, messages.bins.times[-1] + messages.bins.length_s
        return SPARE + float(np.clip((end - reached) / max(reached - start, 1), 0, 1))
