"""Which relays a node has still to record as heard, in each window."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from shoal.identity.relays import LEAST_NAME_BYTES, MOST_NAME_BYTES
from shoal.windows.calendar import Page

MOST_REMEMBERED = 50_000
MOST_SLOT_BYTES = 4 * MOST_NAME_BYTES  # more than a result lists, so one whose relays were cut here is capped too

Sighted = tuple[int, int, str]
"""A lane, a slot and a relay."""


class HeardRelays:
    """A node records only so many names in a slot, and twice as many if they come on several lines of a request."""

    def __init__(self) -> None:
        self._saved: set[Sighted] = set()
        self._named: set[tuple[int, str]] = set()
        self._bytes, self._epoch, self._floor = Counter[int](), 0, 0

    def news(
        self, sighted: Sequence[Sighted], count_lines: Callable[[], dict[str | None, int]], page: Page
    ) -> list[Sighted]:
        """`count_lines` says how many lines of the request name each relay.

        The window that has a name may be lost. So it is offered again with late records, and in a new epoch.
        """
        if page.epoch != self._epoch:
            self._saved, self._epoch = set(), page.epoch
        if page.floor > self._floor:
            self._forget_below(page.floor)
        if max(len(self._saved), len(self._named)) > MOST_REMEMBERED:
            self._saved, self._named, self._bytes = set(), set(), Counter()
        news = [each for each in sighted if each[1] <= page.closed or each not in self._saved]
        if strangers := {(slot, relay) for _, slot, relay in news} - self._named:
            lines = count_lines()
            for slot, relay in sorted(strangers, key=lambda each: (-lines[each[1]], each)):
                if self._bytes[slot] < MOST_SLOT_BYTES * min(lines[relay], 2):
                    self._bytes[slot] += max(len(relay), LEAST_NAME_BYTES)
                    self._named.add((slot, relay))
        return [each for each in news if self._is_recorded(*each[1:])]

    def _forget_below(self, floor: int) -> None:
        self._floor, self._saved = floor, {each for each in self._saved if each[1] >= floor}
        self._named = {each for each in self._named if each[0] >= floor}
        self._bytes = Counter({slot: nbytes for slot, nbytes in self._bytes.items() if slot >= floor})

    def _is_recorded(self, slot: int, relay: str) -> bool:
        return (slot, relay) in self._named

    def note_saved(self, sighted: Iterable[Sighted]) -> None:
        self._saved.update(sighted)
