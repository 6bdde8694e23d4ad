"""One entry of the table of relays' wrong clocks, as a result lists it."""

from collections.abc import Mapping, Sequence

import msgspec

AGREE_S = 2.0  # times this close differ by rounding and by the way to the relay, not by a wrong clock
FOREVER = 1 << 40
ZONE_S, LEAST_ZONE_S = 900, 1800
Spans = tuple[tuple[int, int], ...]
"""Stretches of time, each from its start to just before its end."""


class WrongClock(msgspec.Struct, frozen=True, order=True):
    """A relay whose times from `since` to `until` may be `least` to `most` seconds ahead. A slow clock's are negative.

    If no majority shows which of two relays is wrong, one is ahead `against` the other, and neither is blamed.
    An entry that `stands` is the relay's last measurement, and so holds for later times too.
    The relay `alters` texts if some of its mistimed ones were cut or restyled, and errs only `at_times` if most of its
    sightings were in time, or too few show the gap. Its times then still count.
    One that `is_merged` stands for several old ones, for want of room. If it `is_taken_off`, a message that only
    wrong clocks saw counts at its time less this error.
    """

    relay: str
    least: int
    most: int
    since: int = 0
    until: int = FOREVER
    alters: bool = False
    against: str = ""
    at_times: bool = False
    stands: bool = False
    is_merged: bool = False
    is_taken_off: bool = False

    @property
    def holds_until(self) -> int:
        return FOREVER if self.stands else self.until

    @property
    def is_steady(self) -> bool:
        return self.most - self.least <= 2 * AGREE_S

    @property
    def middle(self) -> float:
        return (self.least + self.most) / 2

    @property
    def likely(self) -> tuple[int, int]:
        """The errors to allow for. One that varies was measured only at moments, and may be as far again outside."""
        spread = 0 if self.is_steady else self.most - self.least
        least, most = self.least - spread, self.most + spread
        return (least, min(most, 0)) if self.most < 0 else (max(least, min(self.least, 0)), most)

    @property
    def is_no_lag(self) -> bool:
        """A relay that lags is in time for its own users. But no lag makes a time early, or is just a time zone's."""
        apart = abs(self.middle) + 2 * AGREE_S
        is_zone = apart >= LEAST_ZONE_S and apart % ZONE_S <= 4 * AGREE_S
        return self.is_steady and not self.at_times and (is_zone or (self.most < 0 and not self.against))

    def stamps_for(self, start: float, end: float) -> tuple[float, float]:
        """The stretch of its times that may be from `start` to `end` once the error is off. It may be empty."""
        return max(start + self.least - AGREE_S, self.since), min(end + self.most + AGREE_S, self.holds_until)

    def explains(self, ts: float, true_ts: float) -> bool:
        """Whether this clock may have given `ts` to what the others stamped `true_ts`."""
        error = ts - true_ts
        is_as_found = self.least - AGREE_S <= error <= self.most + AGREE_S
        return is_as_found and abs(error) > AGREE_S and self.since <= ts < self.holds_until

    def is_near(self, other: "WrongClock") -> bool:
        """Whether both may be one error."""
        gap = max(self.least - other.most, other.least - self.most)
        return (self.most < 0) == (other.most < 0) and gap <= 2 * AGREE_S

    def touches(self, start: int, end: int) -> bool:
        """Whether the range may hold the measured copies, or the others' copies of the same messages."""
        earliest, latest = self.since - self.most - AGREE_S, self.until - self.least + AGREE_S
        return (self.since < end and start < self.until) or (earliest < end and start < latest)


Clocks = tuple[WrongClock, ...]


def from_errors(errors: Mapping[str, Sequence[int]]) -> Clocks:
    """The table behind a result of release 0.3.0 or earlier, which listed only errors."""
    return tuple(WrongClock(relay, error, error, alters=True) for relay, own in errors.items() for error in own)
