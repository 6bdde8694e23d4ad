"""Gathers the saved aliases that say who is behind some names, from the name tables of the crews that keep them."""

import contextlib
import sys
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Set
from typing import Literal, TypeVar

from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.names import SAME_EVENT_S
from shoal.identity.unnamed import possible_errors
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from shoal.records.reported import packed_relays
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Settings

ROUNDS_A_DAY = 12  # each asks for one more link of a chain, and so many cost as much as looking ahead through a day
MOST_ALIASES = memory_limit() // 4 // 800  # each takes about so many bytes

T = TypeVar("T")
Reach = Literal["own", "both ways"]
"""The aliases of the names alone, or also those that give other names to them."""


def lanes_to_ask(names: Iterable[str], reach: Reach, first_slot: int, settings: Settings) -> dict[int, list[str]]:
    """With the names to ask each for. An alias to a name may be in any lane."""
    if reach == "own":
        return settings.names_by_lane(names, first_slot)
    return {lane: list(names) for lane in range(settings.lanes)}


async def unless_unreadable(search: Awaitable[T]) -> T | None:
    """For a duty that must go on. Names that lead to too many aliases are to it as those whose crew is away."""
    with contextlib.suppress(RetryLater, TooLarge):
        return await search
    return None


class AliasSearch:
    """`read` asks the crews once. Going `both_ways`, it also finds the names that were given to those asked about.

    A long chain is asked for at once, as far as `look_ahead` can guess it: see `AliasChains.ahead`.
    The `clocks` are None if they are still to be measured.
    """

    def __init__(
        self,
        read: Callable[[Set[str], Reach], Awaitable[Iterable[Alias]]],
        look_ahead: Callable[[Set[str], bool, int], Awaitable[tuple[set[str], bool]]],
        life: Lifetime,
        clocks: Clocks | None,
        both_ways: bool = False,
    ) -> None:
        self._read, self._look_ahead, self._both_ways = read, look_ahead, both_ways
        self._goes_by_gaps = clocks is None or bool(possible_errors(KnownClocks(clocks)))
        self._rounds = self._rounds_left = ROUNDS_A_DAY * max(life.seconds // 86_400, 1)
        self._of, self._to = defaultdict[str, set[Alias]](set), defaultdict[str, set[Alias]](set)
        self._asked, self._aliases_read = defaultdict[Reach, set[str]](set), 0
        self._foreseen = set[str]()  # with all that lead to them, so going back from them costs nothing
        self.names = set[str]()

    def learn(self, aliases: Iterable[Alias]) -> None:
        for alias in aliases:
            self._of[alias.user].add(alias)
            self._to[alias.same_as].add(alias)

    async def including(self, names: Set[str]) -> set[Alias]:
        """Those of all the names so far, and of every name that they lead to."""
        further = names - self.names
        while further:
            await self._ask(further, "both ways" if self._both_ways else "own")
            halved = set(filter(self._goes_by_halves, further)) if self._goes_by_gaps else set()
            if halved and not self._both_ways:
                await self._ask(halved, "both ways")
            self.names |= further
            backwards = halved | (further & self._foreseen)
            further = {each.same_as for name in further for each in self._of.get(name, ())}
            further = further.union(each.user for name in backwards for each in self._to.get(name, ())) - self.names
        sides = (self._of, self._to) if self._both_ways else (self._of,)
        return {alias for side in sides for name in self.names for alias in side.get(name, ())}

    async def tracing(self, names: Set[str]) -> set[Alias]:
        """Enough to say who had just these names, where `including` would reach every holder of a recycled one.

        From another name it follows only the aliases that may have been in force then, by their own stamps.
        """
        self._rounds_left = sys.maxsize  # looking ahead knows no times
        await self._ask(names, "own")
        followed, further = set[Alias](), {each for name in names for each in self._of[name]}
        while further := {each for each in further - followed if each.user != each.same_as}:
            followed |= further
            await self._ask({each.same_as for each in further}, "own")
            further = {earlier for each in further for earlier in self._givings_around(each.same_as, each.ts)}
        return {each for name in self._asked["own"] for each in self._of[name]}

    def _givings_around(self, name: str, ts: float) -> list[Alias]:
        givings = [each for each in self._of[name] if each.same_as != name and each.ts <= ts + SAME_EVENT_S]
        last = max((each.ts for each in givings if each.ts < ts - SAME_EVENT_S), default=0.0)
        return [each for each in givings if each.ts >= last - SAME_EVENT_S]

    def _goes_by_halves(self, name: str) -> bool:
        """Whether only the renames from the name can tell if one of its freeings repeats another."""
        freeings = [each for each in self._of.get(name, ()) if each.same_as == name]
        return len(freeings) > 1 and not all(map(packed_relays, freeings))

    async def _ask(self, names: Set[str], reach: Reach) -> None:
        if not (names := names - self._asked[reach]):
            return
        self._rounds_left -= 1
        if self._rounds_left < 0:
            self._rounds = self._rounds_left = 2 * self._rounds
            ahead, is_both_ways = await self._look_ahead(names, self._both_ways, MOST_ALIASES // 8)
            names = names | ahead
            self._foreseen.update(names if is_both_ways else ())
        aliases = list(await self._read(names, reach))
        self._aliases_read += len(aliases)
        if self._aliases_read > MOST_ALIASES:
            raise TooLarge(
                f"these names lead to over {MOST_ALIASES:,} aliases, which is all that a node has memory for"
            )
        self.learn(aliases)
        self._foreseen.update([each.same_as for each in aliases if each.user in self._foreseen])
        self._asked[reach] |= names
