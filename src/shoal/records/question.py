"""Which messages an analysis is asked about."""

import msgspec


class Question(msgspec.Struct, frozen=True):
    """Messages with `start <= ts < end`. With `rooms`, the subgroups inside those rooms."""

    start: int
    end: int
    rooms: tuple[str, ...] | None = None
