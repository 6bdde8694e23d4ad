"""Who does what in one attempt at a result."""

import math
from collections import Counter
from collections.abc import Collection, Set
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import FOREVER, Clocks, Spans
from shoal.identity.twins import TwinLinks
from shoal.records.question import Question
from shoal.refresh.work.scope import Scope, look_back_retained
from shoal.runtime.grid import Grid
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import Window

MOST_SHARES = 16  # each is then 6% of a lane; more would only add payloads
WHOLE_LANE, DEALING_COST = 1000, 200  # the work of analysing a lane, and of reading and dealing one

JobKind = Literal["refresh", "reissue", "query", "long", "early"]
"""An early pass reads what there is so far of a range, and leaves its work with the seats. It has no result."""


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
        """The root settles this for every seat, since their pages may differ."""
        return replace(self, since=look_back_retained(self.question.start, self.question.end, page))

    @property
    def scope(self) -> Scope:
        start, end = self.question.start, self.question.end
        since = start if self.since is None else self.since
        known = self.elsewhere, self.clocks, self.measured_to, self.twinned, self.gaps, self.awaits_until
        return Scope(start, end, self.read_through, since, self.open, *known)


def mate_of(name: str, layout: Placement) -> str:
    """The node that is first to fill this one's seat."""
    return layout.names[(layout.seats[name] + 1) % len(layout.names)]


class Plan(msgspec.Struct, frozen=True):
    """Each member has a seat on the grid. `hosts` names the node that fills each seat, and `lanes` each lane's seat.

    An absent member's seat is filled by a crew mate, so every other seat keeps its place and its open links.
    That seat still reads its lanes, but `split` names the seats that share each one's users.

    A seat is `cores` processes, which share its users. Process p of seat s is member `s * cores + p` of the team.

    All the hosts run the `release`. A seat that has been at work for `patience_s` gives up. The attempts that
    it `replaces` have ended, which a seat behind a frozen one may not have heard.

    A `rehearsal` is an early pass that one node makes alone, over just these lanes of a mate for which it may stand in.
    """

    attempt: str
    job: Job
    hosts: list[str]
    lanes: list[int]
    root: int
    split: dict[int, list[int]] = {}
    width: int = 0
    cores: int = 1
    release: str = ""
    patience_s: float = math.inf
    replaces: tuple[str, ...] = ()
    rehearsal: tuple[int, ...] = ()

    @property
    def grid(self) -> Grid:
        return Grid.of(len(self.hosts), self.width)

    def displaces(self, other: "Plan") -> bool:
        """Whether a seat in the other must end once its node has a seat in this."""
        return other.attempt in self.replaces or (self.job.kind, other.job.kind) == ("refresh", "early")

    def lanes_of(self, seat: int) -> list[int]:
        """Those that it reads."""
        return list(self.rehearsal) or [lane for lane, its_seat in enumerate(self.lanes) if its_seat == seat]

    def whole_lanes(self, seat: int) -> list[int]:
        """Those whose users are all this seat's."""
        return [lane for lane in self.lanes_of(seat) if lane not in self.split]

    def neighbours(self, seat: int) -> list[int]:
        return [*self.grid.corners(seat), *self.grid.column(seat)]

    @classmethod
    def made(
        cls,
        attempt: str,
        job: Job,
        layout: Placement,
        lead: str,
        absent: Collection[str],
        most_extra: int = 2,
    ) -> "Plan":
        """A mate fills at most so many seats beside its own, unless all do."""
        hosts, seats_filled = [], Counter[str]()
        for name in layout.names:
            present = (other for other in layout.ring_from(name) if other == lead or other not in absent)
            host = next(present)
            if seats_filled[host] >= most_extra:  # a long run of absent members is shared out
                host = min((host, *present), key=seats_filled.__getitem__)
            hosts.append(name if name == lead or name not in absent else host)
            seats_filled[hosts[-1]] += hosts[-1] != name
        homes = layout.roster.homes
        plan = cls(
            attempt, job, hosts, [layout.seats[home] for home in homes], layout.seats[lead], {}, layout.grid.width
        )
        return plan.splitting({lane for lane, home in enumerate(homes) if hosts[plan.lanes[lane]] != home})

    def keeping_whole(self, most_lanes: float) -> "Plan":
        """A node that reads at most so many lanes keeps all their users."""
        read = Counter(self.hosts[seat] for seat in self.lanes)
        split = {lane: seats for lane, seats in self.split.items() if read[self.hosts[self.lanes[lane]]] > most_lanes}
        return replace(self, split=split)

    def splitting(self, lanes: Set[int], within_columns: bool = False) -> "Plan":
        """Shares these lanes' users among the least loaded seats that their readers have links to anyway."""
        grid, split, load = self.grid, dict[int, list[int]](), Counter[str]()
        for lane, seat in enumerate(self.lanes):
            load[self.hosts[seat]] += DEALING_COST if lane in lanes else WHOLE_LANE
        for lane in sorted(lanes):
            row = () if within_columns else grid.row(self.lanes[lane])
            near = {self.hosts[seat]: seat for seat in (*row, *grid.column(self.lanes[lane]))}
            hosts = sorted(near, key=load.__getitem__)[:MOST_SHARES]
            while load[hosts[-1]] * len(hosts) >= sum(load[host] for host in hosts) + WHOLE_LANE:
                hosts.pop()  # it is above the level to which the lane would fill the others
            load.update(dict.fromkeys(hosts, WHOLE_LANE // len(hosts)))
            split[lane] = [near[host] for host in hosts]
        return replace(self, split=split)
