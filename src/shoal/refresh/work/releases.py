"""Keeps the seats of different releases out of one analysis, while a cluster is being upgraded.

Their payloads and their judges may differ, so a mixed analysis could give groups that neither release would. A node
takes a seat only in a plan for its own release. The lead then asks who runs what, and seats the largest set of nodes
that agree, whether or not it is one of them. See journal/bugs/releases-shared-an-analysis.md.
"""

from collections import Counter
from collections.abc import Mapping

from shoal import __version__
from shoal.detector.judge.model import weights_digest
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.windows.calendar import Calendar


def own_release() -> str:
    """With the judge's weights, since a user may fit their own and install them on one node after another."""
    return f"{__version__}+{weights_digest()}"


class WhichRelease(Call[list[tuple[str, str]]]):
    """The route's nodes that answer, each with its release."""

    route: Route


class Releases:
    def __init__(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._last_found = set[str]()
        self.handlers: Handlers = {WhichRelease: self._which_release}

    @property
    def may_differ(self) -> bool:
        """Asking is then far cheaper than finding out by an attempt, whose end kills its seats' warm processes."""
        return self._last_found != {own_release()} if self._last_found else self._calendar.page.is_upgrading

    async def of_those_present(self) -> dict[str, str]:
        route = Route.from_node(self._name, self._calendar)
        present = dict(await self._which_release(WhichRelease(route)))
        self._last_found = set(present.values())
        return present

    async def _which_release(self, call: WhichRelease) -> list[tuple[str, str]]:
        rest = await ask_the_rest(self._network, call.route, WhichRelease, self._calendar.page.away)
        return [(self._name, own_release()), *rest]


def commonest(releases: Mapping[str, str]) -> str:
    """This node's own wins a tie."""
    counts = Counter(releases.values())
    return max(counts, key=lambda release: (counts[release], release == own_release()))
