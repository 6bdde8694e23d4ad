"""Notices a ledger that has forgotten writes, as one restored from a backup has."""

from collections.abc import Callable

from shoal.ledger.interface import LedgerWentBack


class Guard:
    """Holds the highest revision seen. Once the ledger has been behind it, every later call fails too.

    Answers to concurrent calls arrive in any order, so an answer is held only to the `floor()` taken before its call
    was sent. A watch's events may lag by any amount: they go to `saw`, never to `check`.
    """

    def __init__(self, highest: int = 0, remember: Callable[[int], None] = lambda revision: None) -> None:
        self._highest = highest
        self._remember = remember
        self._complaint: str | None = None

    def floor(self) -> int:
        if self._complaint:
            raise LedgerWentBack(self._complaint)
        return self._highest

    def check(self, floor: int, revision: int) -> None:
        """`revision` is the whole ledger's, from a linearizable call."""
        if revision < floor:
            self._complaint = f"the ledger is at revision {revision}, but this node has seen revision {floor}"
        self.saw(revision)

    def saw(self, revision: int) -> None:
        if revision > self.floor():
            self._highest = revision
            self._remember(revision)
