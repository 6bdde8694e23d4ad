"""What the detector answers."""

import msgspec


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


class Rejected(msgspec.Struct, kw_only=True):
    """A candidate that the judge took for a crowd, with the `reasons` that counted most against it. It names nobody."""

    size: int
    keywords: list[str]
    rooms: list[str]
    probability: float
    reasons: list[str]


class Findings(msgspec.Struct):
    """Groups, strongest first, the share of the screened tensor's energy that the model holds, and near misses."""

    groups: list[Group]
    fit: float
    rejected: list[Rejected] = []
