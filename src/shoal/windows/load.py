"""How hard pressed a node is, which decides what gives way."""

from collections.abc import Callable
from dataclasses import dataclass


@dataclass
class NodeLoad:
    """The refresh sets its two flags, and the roles that keep windows read them."""

    has_backlog: Callable[[], bool]
    is_refreshing: bool = False  # while this node works on a period's first result
    is_shedding: bool = False  # while that result is late, and this node is short of CPU

    @property
    def is_busy(self) -> bool:
        """Live records and the newest result come first, then backlog, then repair."""
        return self.is_refreshing or self.is_shedding or self.has_backlog()
