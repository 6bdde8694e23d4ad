"""What holds up expiry, as clients read it."""

import msgspec


class UncountedRange(msgspec.Struct):
    """A range, named by its end, whose messages are not all in a published version."""

    end: int
    reason: str


class UnsealedWindow(msgspec.Struct):
    """A closed window that has no seal. The members of its crew that are `away` may have more of its records.

    Nothing waits for one that is `written_off`, since an admin has salvaged it or given it up.
    """

    lane: int
    start: int
    end: int
    away: list[str]
    written_off: bool = False


class ExpiredTime(msgspec.Struct):
    """Its messages have gone, although earlier ones stay for a range that has yet to count them."""

    start: int
    end: int


class Expiry(msgspec.Struct):
    """Messages are on the disks from `kept_from` on. That is `held_s` earlier than the retention needs.

    Expiry `waits_for` these ranges, but for none that ends by `given_up`. Later times have `expired` meanwhile.
    """

    kept_from: int
    held_s: int
    given_up: int | None
    waits_for: list[UncountedRange]
    unsealed: list[UnsealedWindow]
    expired: list[ExpiredTime] = []
