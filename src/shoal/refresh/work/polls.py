"""How a job's lead and its nodes keep each other informed. See journal/hedging.md.

The lead polls every node several times a second, through one node in each column of the grid. A poll says what should
run, and its answer says what does. So a poll that is lost or repeated changes nothing, and any node can go on polling.
"""

import asyncio
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.collectives.replicas import Replica
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Plan
from shoal.runtime.network import Call, Messenger, RetryLater
from shoal.runtime.tasks import spawn

PASS_OVER_AFTER = 2  # polls that a column's first node has left unanswered
POLL_ALL_AFTER = 2  # nodes of a column that have been passed over

FailureKind = Literal["error", "trouble", "diverged", "declined", "restarted", "other release", "busy", "too large"]
"""Only an `error` is the job's own. A node has `trouble` with its machine, its links or the ledger."""


class Revision(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Of a lineup. Each lead that takes a job over has a higher `term`, and nodes follow the highest revision."""

    term: int
    lead: str
    number: int


class Lineup(msgspec.Struct, frozen=True):
    """Which nodes run a plan's seats now."""

    plan: Plan
    revision: Revision
    replicas: tuple[Replica, ...]
    spares: frozenset[int] = frozenset()
    """The numbers of those that the job can do without. They have a low priority, and a busy node stops them."""
    called_at: dict[int, float] = {}
    """The job's age when each replica was added that it did not begin with."""

    @classmethod
    def first(cls, plan: Plan, lead: str) -> "Lineup":
        places = *enumerate(plan.hosts), *plan.partners.items()
        replicas = tuple(Replica(number, seat, host) for number, (seat, host) in enumerate(places))
        return cls(plan, Revision(0, lead, 0), replicas, frozenset(range(len(plan.hosts), len(places))))


class Failure(msgspec.Struct, frozen=True, array_like=True):
    kind: FailureKind
    reason: str = ""


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """Of one replica. `worked_s` leaves out its waits for the close and for other seats."""

    number: int
    step: int = 0
    worked_s: float = 0.0
    failure: Failure | None = None


class Report(msgspec.Struct, frozen=True, array_like=True):
    """A node's last answer, and how many polls it has `missed` since.

    Silence is counted in polls and not in seconds, so that a node which was itself paused finds nobody silent.
    """

    host: str
    replicas: tuple[Progress, ...] = ()
    missed: int = 0
    is_down: bool = False
    revision: Revision | None = None
    is_over: bool = False


class Poll(Call[list[Report]]):
    """Answered at once, with the node's own report and the last ones of the nodes that it polls `onward`.

    It has the lineup unless the node is thought to have that revision. A job's last poll `is_over`, and names the
    nodes that were `slow` in it, and the few that were most `quick`. The median seat had `worked_s` for each lane.
    It also has the `paces` of the nodes that have lately been slower than most.
    """

    is_patient = is_direct = True
    attempt: str
    revision: Revision
    age_s: float
    lineup: Lineup | None = None
    onward: Sequence[str] = ()
    is_over: bool = False
    slow: Sequence[str] | None = None
    quick: Sequence[str] = ()
    worked_s: float = 0.0
    paces: dict[str, float] = msgspec.field(default_factory=dict)


class AwaitResult(Call[Result | None]):
    """Answered once the node's replica of the root has ended well. It may overtake the first poll, so it brings one."""

    is_patient = is_direct = True
    poll: Poll


class Poller:
    """Polls groups of nodes for one job. It never waits for an answer, so a silent node holds up no other's."""

    def __init__(self, network: Messenger) -> None:
        self._network, self._last = network, dict[str, Report]()
        self._unanswered, self._missed, self._refused = dict[str, asyncio.Task[None]](), Counter[str](), set[str]()
        self._told = dict[str, Revision | None]()

    def poll(self, poll: Poll, lineup: Lineup | None, groups: Iterable[Sequence[str]]) -> None:
        """The first of a group that answers polls the rest. Any before it are polled alone.

        A column may be all of one zone. So once a few have been passed over, all are polled until one has answered.
        """
        for group in groups:
            has_head = False
            for place, host in enumerate(group):
                is_head = not (has_head or self._missed[host] >= PASS_OVER_AFTER or self._is_down(host))
                if host not in self._unanswered or poll.is_over:
                    news = lineup if self._told.get(host) != poll.revision else None
                    onward = group[place + 1 :] if is_head else ()
                    self._unanswered[host] = spawn(self._call(host, replace(poll, lineup=news, onward=onward)))
                if is_head and (place < POLL_ALL_AFTER or host in self._told):
                    break
                has_head |= is_head

    def reports(self, hosts: Iterable[str]) -> list[Report]:
        """The latest that is known of these nodes. Call it once before each poll, since it counts those missed."""
        self._missed = Counter({host: self._missed[host] + 1 for host in self._unanswered})
        known = (host for host in hosts if host in self._last or host in self._unanswered or host in self._refused)
        return [self._report_of(host) for host in known]

    def _report_of(self, host: str) -> Report:
        last, is_down = self._last.get(host) or Report(host), host in self._refused
        return replace(last, missed=self._missed[host], is_down=is_down) if self._missed[host] or is_down else last

    def _is_down(self, host: str) -> bool:
        return host in self._refused or self._network.is_down(host)

    async def _call(self, host: str, poll: Poll) -> None:
        try:
            reports = await self._network.call(host, poll)
        except RetryLater:
            self._refused.add(host)
            self._told.pop(host, None)
        else:
            self._told[host] = reports[0].revision
            self._last.update((report.host, report) for report in reports)
            self._refused.difference_update(report.host for report in reports if not report.is_down)
        finally:
            self._unanswered.pop(host, None)
            self._missed.pop(host, None)
