"""Who does what in one attempt at a result."""

from collections import Counter
from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from shoal.records.question import Question
from shoal.refresh.work.reading import Scope, look_back_retained
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement
from shoal.windows.seal.open_windows import OpenSlots


class Job(msgspec.Struct, frozen=True):
    """`unless` is the signature of a result that need not be made again. `since` and `open` are as in `Scope`."""

    question: Question
    read_through: int
    is_query: bool = False
    unless: str | None = None
    since: int | None = None
    open: OpenSlots = OpenSlots()

    def looking_back(self, page: Page) -> "Job":
        """The root settles this for every seat, since their pages may differ."""
        return replace(self, since=look_back_retained(self.question.start, page))

    @property
    def scope(self) -> Scope:
        start = self.question.start
        return Scope(
            start, self.question.end, self.read_through, start if self.since is None else self.since, self.open
        )


class Plan(msgspec.Struct, frozen=True):
    """Each member has a seat on the grid. `hosts` names the node that fills each seat, and `lanes` each lane's seat.

    An absent member's seat is filled by a crew mate, so every other seat keeps its place and its open links.
    """

    attempt: str
    job: Job
    hosts: list[str]
    lanes: list[int]
    root: int

    @classmethod
    def made(cls, attempt: str, job: Job, layout: Placement, lead: str, absent: Collection[str]) -> "Plan":
        hosts, seats_filled = [], Counter[str]()
        for name in layout.names:
            present = (other for other in layout.ring_from(name) if other == lead or other not in absent)
            host = next(present)
            if seats_filled[host] > 1:  # a long run of absent members is shared out
                host = min((host, *present), key=seats_filled.__getitem__)
            hosts.append(name if name == lead or name not in absent else host)
            seats_filled[hosts[-1]] += hosts[-1] != name
        return cls(attempt, job, hosts, [layout.seats[home] for home in layout.roster.homes], layout.seats[lead])
