"""How hard pressed a node is, which decides what gives way."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

SWAMPED_FROM = 2.0


@dataclass
class NodeLoad:
    """The refresh sets its fields, and the roles that keep windows read them."""

    has_backlog: Callable[[], bool]
    is_overloaded: Callable[[], bool] = bool  # whether it is offered more live records than it can save in time
    is_refreshing: bool = False  # while this node works on a period's first result
    awaits_result: bool = False  # while a period has closed, and its first result is not out
    is_shedding: bool = False  # while that result is late, and this node is short of CPU
    is_short_of_cpu: bool = False  # while its own loop runs late
    holds_up_result: bool = False  # while it does, and the newest result is late
    pause: asyncio.Event | None = None  # while new records wait unread for the newest result, until this is set
    slowness: float = 1.0  # how many times as long this node waits for others, since its own loop runs late

    @property
    def is_swamped(self) -> bool:
        """Its own load then makes its calls late, so they say nothing about its link."""
        return self.is_shedding or self.slowness >= SWAMPED_FROM

    @property
    def is_busy(self) -> bool:
        """Live records and the newest result come first, then backlog, then repair."""
        return self.is_refreshing or self.is_shedding or self.has_backlog()
