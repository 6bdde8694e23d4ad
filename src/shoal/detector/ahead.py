"""What a seat keeps from one search to the next, so that it sorts only what has changed.

It is a cache of the seat's own work, and needs no team. Each search is given all of the seat's messages, and finds
for itself how they differ from the last one's. So the findings are the same whatever was done ahead, and when.
"""

import numpy as np

from shoal.detector.index.messages import OrderedMessages, Users, in_order_of_hash
from shoal.detector.index.postings import SPARE, SortedTokens
from shoal.records.question import Question
from shoal.records.table import Table


class Ahead:
    """Only one search may use it at a time, and that may be abandoned at any point.

    One that does not last is for a single search, and makes no room for more tokens.
    """

    def __init__(self, lasts: bool = True) -> None:
        self._postings: SortedTokens | None = None
        self._lasts, self._range = lasts, (0, 0)
        self._foreseen: tuple[Table, Question, Table] | None = None

    @property
    def nbytes(self) -> int:
        return self._postings.nbytes if self._postings else 0

    def foresee(self, table: Table, question: Question) -> None:
        """Leaves nothing for the next `advance` to do, if that is given this very table."""
        self._foreseen = table, question, self.advance(table, question)[0]

    def advance(self, table: Table, question: Question) -> tuple[Table, SortedTokens]:
        """The same rows with their users renumbered, and their sorted tokens, which last until the next call.

        If most of the last range is not in this one, mending would cost more than it saves.
        """
        foreseen, self._foreseen = self._foreseen, None
        if foreseen and self._postings and foreseen[0] is table and foreseen[1] == question:
            return foreseen[2], self._postings
        (start, end), old, self._postings = self._range, self._postings, None
        if 2 * (min(end, question.end) - max(start, question.start)) <= end - start:
            old = None
        self._range, keep = (question.start, question.end), table.within_caps
        table, users = in_order_of_hash(table, old.messages.users if old else Users.none())
        messages = OrderedMessages.of(table, keep, users, question)
        self._postings = (
            old.mended(table, messages) if old else SortedTokens.of(table, messages, self._growth(messages))
        )
        return table, self._postings

    def _growth(self, messages: OrderedMessages) -> float:
        """How many more tokens to expect by the range's end, for each one so far."""
        if not self._lasts or not len(messages.bins):
            return 0
        (start, end), reached = self._range, messages.bins.times[-1] + messages.bins.length_s
        return SPARE + float(np.clip((end - reached) / max(reached - start, 1), 0, 1))
