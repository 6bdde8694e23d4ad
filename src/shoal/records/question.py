"""Which messages an analysis is asked about."""

from typing import Literal

import msgspec

Merge = Literal["rounds", "once"]


class Question(msgspec.Struct, frozen=True):
    """Messages with `start <= ts < end`. With `rooms`, the subgroups inside those rooms."""

    start: int
    end: int
    rooms: tuple[str, ...] | None = None
    merge: Merge = "rounds"
