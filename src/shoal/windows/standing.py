"""The one account of a node's health. The calendar holds it, so every node reads the same.

| Standing | Evidence                             | Noted by    | In new crews | Seats, turns | Ends                  |
|----------|--------------------------------------|-------------|--------------|--------------|-----------------------|
| WELL     |                                      |             | unless full  | yes          |                       |
| SLOW     | A link or core far worse than peers' | Itself      | unless full  | no           | After 30 s without it |
| DOWN     | It cannot work with most nodes       | A roll call | no           | no           | At a later roll call  |

A node that is full, or cannot write for another reason, can still read and compute. See view.py for roll calls.

A turn is one as lead, hub or owner, or at opening and closing slots. A slow node stays in its crews, so that copies
stay spread over the zones, but nobody waits for it. A link that has just failed makes its one user pass the node over,
until the link is back.

Standing only decides who is asked first, so a wrong one costs time and never an answer. Load does not change it: heavy
work runs in child processes, so a busy node still answers, and slowness is judged against peers that share the load.
No standing is ever held against a range or a query.
"""

from collections.abc import Collection
from enum import IntEnum

import msgspec
from msgspec.structs import replace

from shoal.windows.settings import CREW_SIZE

NODES_FOR_ONE_SLOW = 10


class Standing(IntEnum):
    """From best to worst."""

    WELL = 0
    SLOW = 1
    DOWN = 2


class Standings(msgspec.Struct, frozen=True):
    """The nodes that are down or slow, and those that are present but cannot write. Each list is sorted."""

    away: tuple[str, ...] = ()
    slow: tuple[str, ...] = ()
    full: tuple[str, ...] = ()

    def of(self, name: str) -> Standing:
        return Standing.DOWN if name in self.away else Standing.SLOW if name in self.slow else Standing.WELL

    def listing_slow(self, name: str, is_slow: bool, nodes: int) -> "Standings":
        """Lists or unlists a node, unless too many of the cluster's `nodes` are listed: the rest must do their work."""
        others = set(self.slow) - {name}
        room = max(nodes // NODES_FOR_ONE_SLOW, 1) if nodes >= CREW_SIZE else 0
        is_listed = is_slow and (name in self.slow or len(others) < room)
        return replace(self, slow=tuple(sorted(others | {name} if is_listed else others)))

    def of_only(self, names: Collection[str]) -> "Standings":
        return Standings(*(tuple(filter(names.__contains__, some)) for some in (self.away, self.slow, self.full)))
