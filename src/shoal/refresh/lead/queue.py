"""Notices a reissue that does not get done, so that it is given room. See journal/bugs/reissue-cut-short.md."""

from shoal.refresh.archive.entries import Head


class NextReissue:
    """Each node keeps its own account of the queue's front. `note` must be called whenever the head has changed."""

    def __init__(self) -> None:
        self._front: tuple[int, ...] = ()
        self._since_done, self._since = 0, 0.0

    def note(self, head: Head, now: float) -> None:
        if head.stale[:1] != self._front:
            self._front, self._since_done, self._since = head.stale[:1], head.done, now

    def was_cut_short(self, head: Head) -> bool:
        """Whether a refresh has come since it became the next."""
        return bool(self._front) and head.stale[:1] == self._front and head.done > self._since_done

    def waited_s(self, now: float) -> float:
        return now - self._since if self._front else 0.0
