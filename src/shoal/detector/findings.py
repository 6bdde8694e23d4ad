"""What the detector answers."""

from collections.abc import Callable
from typing import Literal

import msgspec

LONE_ROOMS = 50
"""An account that sends one lure to so many rooms is reported by itself, unless the settings say otherwise."""


class KeywordRate(msgspec.Struct):
    """The share of the members' messages that hold the keyword, and the share of everyone else's."""

    keyword: str
    members: float
    background: float


class Timeline(msgspec.Struct):
    """The group's own messages in each `bin_s` seconds from `start`."""

    start: float
    bin_s: float
    counts: list[int]


class Group(msgspec.Struct, kw_only=True):
    """Members are sorted; keywords and rooms are strongest first. `id` is given when a result is made.

    `score` is the evidence against chance, in powers of ten. `pattern` is "lockstep", "steady", "flood",
    "timing" (shared moments, and no keywords) or "conversation".
    `messages` counts the members' messages that carry the group's keywords.
    `probability` is the judge's that it is a campaign, and `reasons` are what counted most, strongest first.
    A conversation has neither.
    A link's keyword ends where another script begins, since a sentence may go on so. If most uses of one go on in the
    same way, `run_on_links` has it whole, since that may be the page.
    """

    id: str = ""
    members: list[str]
    keywords: list[str]
    rooms: list[str]
    score: float
    pattern: str = ""
    messages: int = 0
    rates: list[KeywordRate] = []
    timeline: Timeline | None = None
    probability: float | None = None
    reasons: list[str] = []
    run_on_links: list[str] | msgspec.UnsetType = msgspec.UNSET

    @property
    def said(self) -> list[str]:
        """Its keywords, with each link in both readings."""
        return [*self.keywords, *self.run_on_links] if self.run_on_links else self.keywords


class Rejected(msgspec.Struct, kw_only=True):
    """A candidate that the judge took for a crowd, with the `reasons` that counted most against it. It names nobody."""

    size: int
    keywords: list[str]
    rooms: list[str]
    probability: float
    reasons: list[str]


class Surge(msgspec.Struct, kw_only=True):
    """A burst of arrivals in some `rooms`, which may be a hate raid or a birthday visit. It is no accusation.

    Its `members` came between `from` and `to`. Beyond about 2,000 they may be a sample of its `size`. `id` is given
    when a result is made, and means something only in that result. The other fields are as in a group.
    One of the `kind` "cohort" is people who did not come together, but share other facts, such as a picture.
    One of the `kind` "lone" is instead an account, or a few, that sent one lure to very many rooms in that time. Its
    `rooms` are the first of those, and its `score` is their number.
    """

    kind: Literal["arrivals", "cohort", "lone"] = "arrivals"
    id: str = ""
    members: list[str]
    size: int
    rooms: list[str]
    start: float = msgspec.field(name="from")
    end: float = msgspec.field(name="to")
    score: float
    keywords: list[str] = []
    reasons: list[str] = []

    def only(self, stays: Callable[[str], bool]) -> "Surge":
        members = list(filter(stays, self.members))
        return msgspec.structs.replace(self, members=members, size=self.size - len(self.members) + len(members))


class Findings(msgspec.Struct):
    """Groups, strongest first, the share of the screened tensor's energy that the model holds, and near misses."""

    groups: list[Group]
    fit: float
    rejected: list[Rejected] = []
    surges: list[Surge] = []
    lone_rooms: int = LONE_ROOMS


class CappedUser(msgspec.Struct):
    """Of their `messages`, only `analyzed` were. Of those, `shortened` were read up to the most keywords of a text."""

    user: str
    messages: int
    analyzed: int
    shortened: int


class Capped(msgspec.Struct):
    """How many `users` met a cap, how many of their messages were `left_out` of the analysis, and the loudest."""

    users: int = 0
    left_out: int = 0
    loudest: list[CappedUser] = []
