"""A whole team in one process, with a thread for each seat."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from shoal.collectives.star import Star
from shoal.collectives.team import Post, Team

T = TypeVar("T")


class SeatEnded(RuntimeError):
    """A seat waited for one that had already ended."""


class _Mailbox:
    def __init__(self) -> None:
        self.changed = threading.Condition()
        self.payloads: dict[tuple[int, int], bytes] = {}


class _ThreadPost(Post):
    def __init__(self, seat: int, mailboxes: list[_Mailbox], ended: set[int]) -> None:
        self._seat, self._mailboxes, self._ended = seat, mailboxes, ended

    def send(self, seat: int, step: int, payload: bytes) -> None:
        mailbox = self._mailboxes[seat]
        with mailbox.changed:
            mailbox.payloads[self._seat, step] = payload
            mailbox.changed.notify()

    def receive(self, seat: int, step: int) -> bytes:
        mailbox = self._mailboxes[self._seat]
        with mailbox.changed:
            mailbox.changed.wait_for(lambda: (seat, step) in mailbox.payloads or seat in self._ended)
            if (seat, step) not in mailbox.payloads:
                raise SeatEnded(f"Seat {seat} ended before it sent step {step} to seat {self._seat}.")
            return mailbox.payloads.pop((seat, step))

    def end(self) -> None:
        self._ended.add(self._seat)
        for mailbox in self._mailboxes:
            with mailbox.changed:
                mailbox.changed.notify()


def run_team(
    size: int,
    work: Callable[[Team], T],
    lanes: Sequence[int] | None = None,
    root: int = 0,
    star: Star | None = None,
    cores: int = 1,
) -> list[T]:
    """Each seat's answer, with one lane a seat unless `lanes` says otherwise. A seat's error is raised here."""
    mailboxes = [_Mailbox() for _ in range(size)]
    ended: set[int] = set()

    def sit(seat: int) -> T:
        post = _ThreadPost(seat, mailboxes, ended)
        try:
            return work(Team(post, seat, range(size) if lanes is None else lanes, size, root, star, cores))
        finally:
            post.end()

    with ThreadPoolExecutor(size) as pool:
        seats = [pool.submit(sit, seat) for seat in range(size)]
    for seat in seats:
        if (error := seat.exception()) and not isinstance(error, SeatEnded):
            raise error
    return [seat.result() for seat in seats]
