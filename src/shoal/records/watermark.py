"""What a sender says of how far a relay's records have been delivered."""

from typing import Annotated

import msgspec

MOST_RELAYS = 4096  # whose watermarks a node keeps, and so the most in one call
LONGEST_RELAY = 256


class Watermark(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """Every record of the `relay` with `since <= ts < before` has been acknowledged. Times are as in records."""

    relay: Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_RELAY)]
    before: float | str
    since: float | str = 0


class Watermarks(msgspec.Struct):
    watermarks: Annotated[list[Watermark], msgspec.Meta(max_length=MOST_RELAYS)]


class WatermarksTaken(msgspec.Struct):
    """Ranges end at multiples of `window_s`, so a watermark is worth sending as soon as it passes one."""

    window_s: int
