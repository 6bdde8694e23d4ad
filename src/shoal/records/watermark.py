"""What a sender says of how far a relay's records have been delivered."""

from typing import Annotated

import msgspec

MOST_RELAYS = 4096  # whose watermarks a node keeps, and so the most in one call
LONGEST_RELAY = 256
NEVER = 1e18  # later than any time, and still a number in JSON


def label_of(source: str) -> str:
    """A feed's source is its log's name, and then a hash of the machine and the path."""
    return source.rpartition("-")[0] or source


class Watermark(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """Every record of the `relay` with `since <= ts < before` has been acknowledged. Times are as in records.

    With a `source`, it speaks only for that log or listener. One that has `ended` will have no later record.
    """

    relay: Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_RELAY)]
    before: float | str
    since: float | str = 0
    source: Annotated[str, msgspec.Meta(max_length=64)] = ""
    ended: bool = False


class Watermarks(msgspec.Struct, omit_defaults=True):
    """Their sender `started` at this time of the wall clock, before any acknowledgement that they rest on.

    It `is_feed` if it is the running feed of their sources. If it `wants_gaps`, the answer lists them.
    """

    watermarks: Annotated[list[Watermark], msgspec.Meta(max_length=MOST_RELAYS)]
    started: float | None = None
    is_feed: bool = False
    wants_gaps: bool = False


class DeliveryGap(msgspec.Struct, frozen=True):
    """A stretch for which this `source` of the relay has not vouched, or if that is empty, for which nobody has.

    The source's own latest `watermark` is the time at which to end it.
    """

    relay: str
    source: str
    since: float
    before: float
    watermark: float = 0.0


class WatermarksTaken(msgspec.Struct, omit_defaults=True):
    """Ranges end at multiples of `window_s`, so a watermark is worth sending as soon as it passes one.

    What was acknowledged before the cluster was `restored_at` may have been lost.
    """

    window_s: int
    restored_at: float | None = None
    gaps: list[DeliveryGap] = []
