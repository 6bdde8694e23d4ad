"""What the detector is asked, and what it answers."""

from typing import Literal

import msgspec

Merge = Literal["rounds", "once"]


class Question(msgspec.Struct, frozen=True):
    """Messages with `start <= ts < end`. With `rooms`, the subgroups inside those rooms."""

    start: int
    end: int
    rooms: tuple[str, ...] | None = None
    merge: Merge = "rounds"


class Group(msgspec.Struct, kw_only=True):
    """Members are sorted; keywords and rooms are strongest first. `id` is given when a result is made."""

    id: str = ""
    members: list[str]
    keywords: list[str]
    rooms: list[str]
    score: float


class Findings(msgspec.Struct):
    """Groups, strongest first, and the share of the screened tensor's energy that the model holds."""

    groups: list[Group]
    fit: float
