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


class Findings(msgspec.Struct):
    """Groups, strongest first, and the share of the screened tensor's energy that the model holds."""

    groups: list[Group]
    fit: float
