"""The room that a full lane keeps, so that one sender's flood of invented names shuts out nobody else.

A sender is a token and a relay. It may take as much of the reserve as it leaves, so one that floods gets half. Anybody
can invent relays, so all of a token's may together take only three times what they leave.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

TIMES_LEFT_FOR_A_TOKEN = 3
MOST_RELAYS_APART = 16  # in one request, since each costs calls of its own; the rest share as if they named none
_JOINT = "\0"


def by_sender(token: str, rows: Sequence[int], relays: Sequence[str | None]) -> dict[str, list[int]]:
    """A request's rows, which have these relays, under the name of the share that each draws on."""
    apart = {relay for relay, _ in Counter(relays).most_common(MOST_RELAYS_APART)}
    senders = defaultdict[str, list[int]](list)
    for row, relay in zip(rows, relays, strict=True):
        senders[token + _JOINT + relay if relay and relay in apart else token].append(row)
    return senders


class Reserve:
    def __init__(self, size: int) -> None:
        self._left, self._of_sender, self._of_token = size, Counter[str](), Counter[str]()

    def has_room(self, sender: str, size: int) -> bool:
        left, of_token = self._left - size, self._of_token[_token_of(sender)]
        return self._of_sender[sender] + size <= left and of_token + size <= TIMES_LEFT_FOR_A_TOKEN * left

    def take(self, sender: str, size: int) -> None:
        self._left -= size
        self._of_sender[sender] += size
        self._of_token[_token_of(sender)] += size


def _token_of(sender: str) -> str:
    return sender.partition(_JOINT)[0]
