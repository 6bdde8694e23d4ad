"""A bound on what all requests of one kind hold together."""

import contextlib
from collections.abc import Callable, Iterator

from shoal.runtime.network import RetryLater


class Room:
    def __init__(self, most: int, refusal: str) -> None:
        self.held, self._most, self._refusal = 0, most, refusal

    @contextlib.contextmanager
    def share(self) -> Iterator[Callable[[int], None]]:
        """Gives the call that takes more, or raises RetryLater. All of it goes back, however the block ends."""
        taken = 0

        def take(amount: int) -> None:
            nonlocal taken
            if self.held + amount > self._most:
                raise RetryLater(self._refusal)
            self.held += amount
            taken += amount

        try:
            yield take
        finally:
            self.held -= taken
