"""Who does what in one attempt at a result."""

from collections.abc import Mapping, Sequence, Set
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.collectives.star import Star
from shoal.identity.clocks import FOREVER, Clocks, Spans
from shoal.identity.twins import TwinLinks
from shoal.records.question import Question
from shoal.refresh.work.scope import Scope, look_back_retained
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import Settings, Window

JobKind = Literal["refresh", "reissue", "query", "long", "early"]
"""An early pass is one node's work on what there is so far of a range, which it keeps. It has no result."""
LARGE_TEAM = 32  # seats, among which a few more replicas cost little


class Job(msgspec.Struct, frozen=True):
    """`unless` is the signature of a result that need not be made again. The next five are as in `Scope`.

    It measures the clocks from `measures_from` on, if that is not None. A query's stretches find their far copies by
    the `links`. Its coverage `is_short` if that was asked for. `unless_inputs` is as `unless`, for a result's `inputs`.
    No lane reads the earlier windows that are `gaps`. A long result was begun at the `erasure_step`.
    Its seats expect to need `caution` times the usual memory.
    """

    question: Question
    read_through: int
    kind: JobKind = "refresh"
    unless: str | None = None
    since: int | None = None
    open: OpenSlots = OpenSlots()
    elsewhere: Spans = ()
    clocks: Clocks = ()
    measured_to: int = FOREVER
    measures_from: int | None = 0
    links: TwinLinks = ()
    is_short: bool = False
    unless_inputs: str | None = None
    twinned: bytes = b""
    erasure_step: int = 0
    gaps: tuple[Window, ...] = ()
    caution: int = 1
    awaits_until: int = 0

    @property
    def is_of_a_period(self) -> bool:
        """Whether it makes a period's version. A node may stop in any other job."""
        return self.kind in ("refresh", "reissue")

    def looking_back(self, page: Page) -> "Job":
        """The lead settles this for every seat, since their pages may differ."""
        return replace(self, since=look_back_retained(self.question.start, self.question.end, page))

    @property
    def scope(self) -> Scope:
        start, end = self.question.start, self.question.end
        since = start if self.since is None else self.since
        known = self.elsewhere, self.clocks, self.measured_to, self.twinned, self.gaps, self.awaits_until
        return Scope(start, end, self.read_through, since, self.open, *known)


class Plan(msgspec.Struct, frozen=True):
    """The shape of one attempt at a job, and the nodes that it begins on. It is the same for all of its replicas.

    A seat is `cores` processes, which share its users. Process p of seat s is member `s * cores + p` of the team.
    """

    attempt: str
    job: Job
    hosts: list[str]
    """The node that runs each seat first."""
    lanes: list[int]
    """Each lane's seat."""
    root: int
    star: Star
    cores: int = 1
    partners: dict[int, str] = {}
    """For some seats, a second node that runs it from the start."""
    is_hedged: bool = False
    """Whether a seat may have several replicas, for which all payloads are kept until the job ends."""
    release: str = ""
    made_at: float = 0.0
    erasure_step: int = 0
    replaces: tuple[str, ...] = ()
    """Earlier attempts, whose end a node may not have heard of."""
    only_lanes: tuple[int, ...] = ()
    """Those that an early pass reads."""
    is_upgrading: bool | None = None
    """As the lead saw it. It decides which rounds the seats have, and their own pages may differ in it."""

    @classmethod
    def alone(cls, attempt: str, job: Job, host: str, lanes: Sequence[int], of_lanes: int, cores: int) -> "Plan":
        """For one node's pass over some lanes, as if there were no others."""
        return cls(attempt, job, [host], [0] * of_lanes, 0, Star.of(1), cores, only_lanes=tuple(lanes))

    def settings_for_seats(self, own: Settings) -> Settings:
        return own if self.is_upgrading in (None, own.is_upgrading) else replace(own, is_upgrading=self.is_upgrading)

    @property
    def outlasts_shedding(self) -> bool:
        """Whether nodes that shed work still run its spares. Without those, all the others would idle behind a few."""
        return self.job.kind == "refresh" and len(self.hosts) >= LARGE_TEAM

    def displaces(self, other: "Plan") -> bool:
        """Whether a seat in the other must end once its node has a seat in this."""
        return other.attempt in self.replaces or (self.job.kind, other.job.kind) == ("refresh", "early")

    def lanes_of(self, seat: int) -> list[int]:
        return list(self.only_lanes) or [lane for lane, its_seat in enumerate(self.lanes) if its_seat == seat]

    def seats_of(self, host: str) -> list[int]:
        return [seat for seat, its_host in (*enumerate(self.hosts), *self.partners.items()) if its_host == host]

    def peers_of(self, seat: int) -> set[str]:
        """The nodes that a seat has payloads with at the start. Even the root has few, since each costs a handshake."""
        parent, children = self.star.branch(self.root, seat)
        seats = {*self.star.peers(seat), *children, seat if parent is None else parent}
        return {host for each in seats for host in (self.hosts[each], self.partners.get(each)) if host}


def links_to_open(plan: Plan, layout: Placement, name: str) -> set[str]:
    """A node's peers in a job, with those that it gains if it or any of them is called in as a lane's first mate."""
    crews = (layout.usual_crew(lane) for lane in range(len(layout.crews)))
    mates = {crew[0]: crew[1] for crew in crews if crew[1:]}
    as_mate = (seat for seat, host in enumerate(plan.hosts) if mates.get(host) == name)
    peers = set[str]().union(*map(plan.peers_of, {*plan.seats_of(name), *as_mate}))
    return peers.union(filter(None, map(mates.get, peers)))


def best_mate(layout: Placement, home: str, lanes: Sequence[int], among: Set[str], load: Mapping[str, int]) -> str:
    """The node to run a seat in place of its `home`. `load` has the number of seats that each runs already.

    That is one of the lanes' crew, which has their windows, unless those run two seats each and another runs fewer.
    """
    crew = (*layout.usual_crew(lanes[0]), *layout.crews[lanes[0]]) if lanes else ()
    order = (name for name in (*crew, *layout.ring_from(home)) if name in among)
    return min(order, key=lambda name: (max(load.get(name, 0), 1), name not in crew, load.get(name, 0)))
