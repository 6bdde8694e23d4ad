"""Which settings applied when, by what the operator asked for. It shares no arithmetic with the system's calendar."""

import math
from typing import NamedTuple


class Terms(NamedTuple):
    every_s: int
    horizon_s: int
    retain_s: int


class Timetable:
    """`changes` has each time after which other terms apply. The cluster chooses only those times."""

    def __init__(self, settings):
        self.changes = [(-math.inf, Terms(settings.every_s, settings.horizon_s, settings.retain_s))]
        self.asked = set()
        self._alias_s = settings.alias_s

    def at(self, end):
        return [terms for after, terms in self.changes if after < end][-1]

    def is_end(self, time):
        return time % self.at(time).every_s == 0

    def is_in_a_range(self, ts):
        """Of the terms of its own time."""
        end = math.floor(ts) + 1
        while not self.is_end(end):
            end += 1
        return end - self.at(end).horizon_s <= ts

    def kept_from(self, now):
        """Whatever has once been too old is gone."""
        return max(time - self.at(time).retain_s for time in (now, *(t for t, _ in self.changes[1:] if t < now)))

    def aliases_from(self, now):
        return self.kept_from(now) if self._alias_s is None else now - self._alias_s
