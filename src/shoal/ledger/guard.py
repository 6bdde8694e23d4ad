"""Notices a ledger that has forgotten writes, as one restored from a backup has."""

from collections.abc import Callable

from shoal.ledger.interface import LedgerWentBack
from shoal.ledger.recovery import LedgerRecovered, Recovery
from shoal.runtime.errors import LedgerUnavailable


class Guard:
    """Holds the highest revision seen. Once the ledger has been behind it, every later call fails too.

    Answers to concurrent calls arrive in any order, so an answer is held only to the `floor()` taken before its call
    was sent. A watch's events may lag by any amount: they go to `saw`, never to `check`.

    Its revisions are those of the ledger from one `recovery`, by default the first that it meets.
    """

    def __init__(
        self, highest: int = 0, remember: Callable[[int], None] = lambda revision: None, recovery: int | None = None
    ) -> None:
        self.recovery, self._newest_heard_of = recovery, recovery or 0
        self._successor: Recovery | None = None
        self._highest = highest
        self._remember = remember
        self._complaint: str | None = None

    def hear_of(self, recovery: int) -> None:
        """A peer has a ledger from this recovery, so no earlier one may be used."""
        self._newest_heard_of = max(self._newest_heard_of, recovery)

    def meet(self, recovery: Recovery) -> None:
        """Before an answer is used, with the recovery of the ledger that gave it."""
        if self.recovery is None:
            self.recovery = recovery.number
        if recovery.number < max(self._newest_heard_of, self.recovery):
            raise LedgerUnavailable("a member has a ledger that has been replaced by a recovered one")
        if recovery.number > self.recovery:
            self._successor = recovery
            self.floor()

    def floor(self) -> int:
        if self._successor:
            raise LedgerRecovered(self._successor)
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
