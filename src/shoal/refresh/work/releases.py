"""Keeps the seats of different releases out of one analysis, while a cluster is being upgraded.

Their payloads and their judges may differ, so a mixed analysis could give groups that neither release would. A node
takes a seat only in a plan for its own release. The lead then asks who runs what, and seats the largest set of nodes
that agree, whether or not it is one of them. See journal/releases-shared-an-analysis.md.
"""

import asyncio
from collections import Counter
from collections.abc import Mapping

from shoal import __version__
from shoal.detector.judge.model import weights_digest
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.work.plan import Plan
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.levels import NEWEST_LEVEL

UNNAMED_RELEASE = "0.3.0"
"""Its nodes answer a roll call, but not the question of their release."""


def own_release() -> str:
    """With the judge's weights, since a user may fit their own and install them on one node after another."""
    return f"{__version__}+{weights_digest()}"


class RollCall(Call[list[str]]):
    """The route's nodes of release 0.3.0 that answer. Later ones only pass it on, so its leads plan without them."""

    route: Route


class WhichRelease(Call[list[tuple[str, str]]]):
    """The route's nodes of later releases that answer, each with its release."""

    route: Route


class Releases:
    def __init__(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._last_found = set[str]()
        self.handlers: Handlers = {RollCall: self._roll_call, WhichRelease: self._which_release}

    @property
    def may_differ(self) -> bool:
        """Asking is then far cheaper than finding out by an attempt, whose end kills its seats' warm processes."""
        return self._last_found != {own_release()} if self._last_found else self._calendar.page.level < NEWEST_LEVEL

    async def of_those_present(self) -> dict[str, str]:
        route = Route.from_node(self._name, self._calendar)
        asking = asyncio.ensure_future(self._which_release(WhichRelease(route)))
        calling = asyncio.ensure_future(self._roll_call(RollCall(route)))
        await together([asking, calling])
        present = dict.fromkeys(calling.result(), UNNAMED_RELEASE) | dict(asking.result())
        self._last_found = set(present.values())
        return present

    async def outnumber_unnamed(self, plan: Plan) -> bool:
        """Whether most of the plan's hosts run a later release. On a grid, this node's column is a sample of them."""
        column = plan.grid.column(plan.hosts.index(self._name))
        names = sorted({plan.hosts[seat] for seat in column} if len(column) > 1 else set(plan.hosts))
        later = await self._which_release(WhichRelease(Route.from_root(names, names.index(self._name), len(names))))
        return 2 * len(later) > len(names)

    async def _roll_call(self, call: RollCall) -> list[str]:
        return await ask_the_rest(self._network, call.route, RollCall, self._calendar.page.away)

    async def _which_release(self, call: WhichRelease) -> list[tuple[str, str]]:
        rest = await ask_the_rest(self._network, call.route, WhichRelease, self._calendar.page.away)
        return [(self._name, own_release()), *rest]


def commonest(releases: Mapping[str, str]) -> str:
    """This node's own wins a tie."""
    counts = Counter(releases.values())
    return max(counts, key=lambda release: (counts[release], release == own_release()))
