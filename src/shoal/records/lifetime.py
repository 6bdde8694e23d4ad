"""How long something lasts, when the setting for that has changed over time."""

import math
from typing import NamedTuple


class Lifetime(NamedTuple):
    """`earlier` ascends, and has each time until which another number of seconds applied, with that number.

    A shorter life ends what is already too old just after the change. A longer one extends what was alive at the
    change, and brings nothing back.

    An alias's life that `follows_speech` starts again with each line under its name. That takes all the lines at once.
    A lasting cluster saves renewals instead.
    """

    seconds: int
    earlier: tuple[tuple[int, int], ...] = ()
    follows_speech: bool = False

    @classmethod
    def of(cls, life: "Lifetime | int") -> "Lifetime":
        return life if isinstance(life, Lifetime) else cls(life)

    def times(self, factor: int) -> "Lifetime":
        return Lifetime(factor * self.seconds, tuple((until, factor * seconds) for until, seconds in self.earlier))

    def oldest_at(self, now: float) -> float:
        """What began before this is gone by now. It never falls."""
        oldest = -math.inf
        for until, seconds in self.earlier:
            if now <= until:
                return max(oldest, now - seconds)
            oldest = max(oldest, until - seconds)
        return max(oldest, now - self.seconds)

    def end_of(self, ts: float) -> float:
        """The first moment at which what began then no longer holds."""
        soonest = -math.inf
        for until, seconds in self.earlier:
            if ts + seconds <= until:
                return max(soonest, ts + seconds)
            soonest = math.nextafter(until, math.inf)
        return max(soonest, ts + self.seconds)
