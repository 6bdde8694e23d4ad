"""What has been lost since the last version, which all nodes remember, since any lead may be the next to be killed.

Once nodes that dropped out have started again, they are being killed one after another. Attempts are then narrowed
to a share of the nodes, so that most kills miss them. It only decides who is seated, and never an answer.
See journal/churn.md.
"""

import asyncio
from collections.abc import Callable, Mapping
from typing import NamedTuple

from shoal.refresh.everyone import Route, ask_for_hints
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.windows.calendar import Calendar

SHARES = 1 / 2, 1 / 4, 1 / 8, 1 / 16
"""Of the nodes, in one narrowed attempt after another. Half is best against kills in turn, so it comes round again."""


class Losses(NamedTuple):
    """Each node that was `lost` has the seconds since it was last known to be up. So many attempts were `narrowed`."""

    version: int
    lost: dict[str, float]
    narrowed: int


class ShareSetbacks(Call[list[Losses]]):
    """Gives the route's nodes the caller's account, and returns theirs as one. Release 0.5.0 refuses it."""

    route: Route
    account: Losses


class Setbacks:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, version: Callable[[], int]) -> None:
        self._name, self._calendar, self._network, self._newest_version = name, calendar, network, version
        self._version, self._lost_at, self._narrowed = 0, dict[str, float](), 0
        self._now = asyncio.get_running_loop().time
        self.handlers: Handlers = {ShareSetbacks: self._share}

    def note_lost(self, name: str, up_at: float) -> None:
        self._move_on()
        self._lost_at[name] = min(up_at, self._lost_at.get(name, up_at))

    def note_narrowed(self) -> None:
        self._narrowed += 1

    @property
    def share_of_nodes(self) -> float:
        """For the next attempt that is narrowed."""
        return SHARES[self._narrowed % len(SHARES)]

    @property
    def are_any(self) -> bool:
        self._move_on()
        return bool(self._lost_at)

    @property
    def are_several(self) -> bool:
        return self.are_any and len(self._lost_at) > 1

    def returned(self, started_at: Mapping[str, float]) -> set[str]:
        """Those that have started since they were lost, if several were. A rack that is lost stays away."""
        lost_at = self._lost_at if self.are_several else {}
        return {name for name, at in lost_at.items() if started_at.get(name, at) > at}

    async def share(self) -> None:
        await self._share(ShareSetbacks(Route.from_node(self._name, self._calendar), self._account()))

    async def _share(self, call: ShareSetbacks) -> list[Losses]:
        self._learn(call.account)
        own, away = self._account(), self._calendar.page.away
        for account in await ask_for_hints(self._network, call.route, lambda route: ShareSetbacks(route, own), away):
            self._learn(account)
        return [self._account()]

    def _account(self) -> Losses:
        self._move_on()
        return Losses(self._version, {name: self._now() - at for name, at in self._lost_at.items()}, self._narrowed)

    def _learn(self, account: Losses) -> None:
        self._move_on(account.version)
        if account.version == self._version:
            self._narrowed = max(self._narrowed, account.narrowed)
            for name, ago_s in account.lost.items():
                self.note_lost(name, self._now() - ago_s)

    def _move_on(self, heard_of: int = 0) -> None:
        if (version := max(heard_of, self._newest_version())) > self._version:
            self._version, self._lost_at, self._narrowed = version, {}, 0
