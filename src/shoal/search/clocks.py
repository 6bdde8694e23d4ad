"""Has the clocks measured for a search where no refresh has measured them yet, as a listing and a query do.

That takes every message of the time, so a query of no rooms does it. A search needs one only if clocks could change
how one of its matches counts, and searches of the same records share it.
"""

import asyncio
from collections.abc import Hashable, Iterable

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import Clocks
from shoal.identity.twins import TwinLinks
from shoal.records.caps import QUARTER_S
from shoal.refresh.queries import Queries
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import stretch_of
from shoal.windows.settings import Settings

MOST_KEPT = 32

Span = tuple[int, int]


class Unmeasured(msgspec.Struct, array_like=True):
    """The `quarters` of an hour that have records which no refresh has read, and a sum of hashes of those `inputs`."""

    quarters: set[int] = set()
    inputs: int = 0

    @classmethod
    def merged(cls, parts: list["Unmeasured"]) -> "Unmeasured":
        return cls({each for part in parts for each in part.quarters}, sum(part.inputs for part in parts) % 2**64)

    @property
    def spans(self) -> list[Span]:
        return [(each * QUARTER_S, (each + 1) * QUARTER_S) for each in self.quarters]


def parts_to_measure(scope: Scope, spans: Iterable[Span]) -> list[Span]:
    """In order. A span outside the range may have copies, so it stands for the quarter hour at its edge."""
    parts = list[Span]()
    for start, end in sorted(spans):
        start = max(min(start, scope.end - QUARTER_S), scope.start)
        end = min(max(end, scope.start + QUARTER_S), scope.end)
        if parts and start <= parts[-1][1]:
            parts[-1] = parts[-1][0], max(end, parts[-1][1])
        else:
            parts.append((start, end))
    return parts


class SearchClocks:
    def __init__(self, queries: Queries) -> None:
        self._queries, self._tables = queries, dict[Hashable, Clocks]()
        self._one_at_a_time = asyncio.Lock()  # since a node takes only a few queries at once

    async def measured(
        self, scope: Scope, links: TwinLinks, parts: list[Span], inputs: int, settings: Settings
    ) -> Clocks:
        """The scope's table, with what these parts of its range show."""
        clocks = scope.clocks
        for start, end in parts:
            part = replace(stretch_of(scope, start, end, links, settings), open=scope.open, clocks=clocks)
            clocks = await self._of_part(part, links, inputs)
        return clocks

    async def _of_part(self, part: Scope, links: TwinLinks, inputs: int) -> Clocks:
        if (key := (part, inputs)) not in self._tables:
            async with self._one_at_a_time:
                if key not in self._tables:
                    found = await self._queries.clocks_in(part, links)
                    self._tables = dict([*self._tables.items(), (key, found)][-MOST_KEPT:])
        return self._tables[key]
