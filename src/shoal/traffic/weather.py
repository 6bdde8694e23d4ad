"""What goes wrong between users and relays: netsplits, the renames that they force, and silenced listeners."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from math import ceil

import numpy as np

from shoal.traffic.chance import About, Chance, Ints, Mask
from shoal.traffic.population import Population
from shoal.traffic.scenario import Outages
from shoal.traffic.script import SLOT_S
from shoal.traffic.styles import PERIOD_S

SPLIT_S = (20, 80)
RENAMED_TWICE = 0.3
NEVER = np.iinfo(np.int64).max


@dataclass(frozen=True)
class Split:
    """From `start` to `heal`, the `cut` relays hold back what they see, and only they see the `stranded` cohorts.

    The `renamed` users (sorted) take a new name at each time in their row of `rename_ms`. Only the `witnesses` use
    the new names, and only until the split heals or its period ends.
    """

    start: int
    heal: int
    cut: Mask
    stranded: Mask
    witnesses: Mask
    renamed: Ints
    rename_ms: Ints

    def renames(self, users: Ints, ms: Ints) -> Ints:
        """How many times each speaker had been renamed when they spoke."""
        at = np.minimum(np.searchsorted(self.renamed, users), len(self.renamed) - 1)
        counts: Ints = (self.renamed[at] == users) * np.count_nonzero(self.rename_ms[at] <= ms[:, None], axis=1)
        return counts


@dataclass(frozen=True)
class Spell:
    """A run of seconds inside one slot, in which nothing changes."""

    start: int
    end: int
    listening: Mask
    split: Split | None

    @property
    def period(self) -> int:
        return self.start // PERIOD_S

    @property
    def has_renames(self) -> bool:
        return self.split is not None and self.split.start // PERIOD_S == self.period

    def sight(self, people: Population, relays: range) -> Mask:
        """Which cohorts each of the relays sights, sooner or later."""
        rows = slice(relays.start, relays.stop)
        sight = people.sees[rows] & self.listening[rows, None]
        if self.split:
            sight &= self.split.cut[rows, None] | ~self.split.stranded
        return sight


class Weather:
    def __init__(self, outages: Outages, people: Population, chance: Chance) -> None:
        self._outages, self._people, self._chance = outages, people, chance
        self._relays = len(people.sees)
        self._listening = lru_cache(4)(self._draw_listening)
        self._split = lru_cache(4)(self._draw_split)

    def spells(self, start: int, end: int) -> Iterator[Spell]:
        while start < end:
            split, change = self._split_at(start)
            stop = min(end, change, (start // SLOT_S + 1) * SLOT_S)
            yield Spell(start, stop, self._listening(start // PERIOD_S)[start % PERIOD_S // SLOT_S], split)
            start = stop

    def heard(self, relay: int, start: float, end: float) -> list[tuple[float, float]]:
        """The stretches of this time in which the relay was not silenced."""
        stretches = list[tuple[float, float]]()
        for slot in range(int(start // SLOT_S), ceil(end / SLOT_S)):
            period, place = divmod(slot, PERIOD_S // SLOT_S)
            if self._listening(period)[place, relay]:
                since = stretches.pop()[0] if stretches and stretches[-1][1] == slot * SLOT_S else slot * SLOT_S
                stretches.append((max(since, start), min((slot + 1) * SLOT_S, end)))
        return stretches

    def _split_at(self, second: int) -> tuple[Split | None, int]:
        """The split in force, and when that next changes. Each split has a stretch of time to itself."""
        if not self._outages.splits:
            return None, NEVER
        stretch_s = PERIOD_S // self._outages.splits
        stretch = (second + stretch_s // 2) // stretch_s  # half a stretch off, so that some splits cross periods
        first = max(0, stretch * stretch_s - stretch_s // 2)
        end = (stretch + 1) * stretch_s - stretch_s // 2
        split = self._split(stretch, first, end)
        if second < split.start:
            return None, split.start
        return (split, split.heal) if second < split.heal else (None, end)

    def _some_relays(self, share: float, random: np.random.Generator) -> Ints:
        """At least one, unless the share is 0 or it is the only relay."""
        return random.choice(self._relays, min(self._relays - 1, ceil(share * self._relays)), replace=False)

    def _draw_listening(self, period: int) -> Mask:
        """Slots by relays. A silenced relay loses everything for one to three slots."""
        random = self._chance.stream(About.SILENCE, period)
        listening = np.ones((PERIOD_S // SLOT_S, self._relays), bool)
        for relay in self._some_relays(self._outages.silenced_relays, random):
            first = random.integers(len(listening))
            listening[first : first + random.integers(1, 4), relay] = False
        return listening

    def _draw_split(self, stretch: int, first: int, end: int) -> Split:
        outages, people, random = self._outages, self._people, self._chance.stream(About.SPLIT, stretch)
        length = min(int(random.integers(*SPLIT_S)), end - first)
        start = int(random.integers(first, end - length + 1))
        cut = np.zeros(self._relays, bool)
        cut[self._some_relays(outages.cut_relays, random)] = True
        behind = cut[people.cohort_relays[:, 0]]
        stranded = behind & (random.random(people.cohorts) * behind.mean() < outages.stranded_users)
        renamed = np.sort(random.choice(people.users, ceil(outages.renamed_users * people.users), replace=False))
        rename_ms = random.integers(length * 500, size=(len(renamed), 2))
        rename_ms += [start * 1000, start * 1000 + length * 500]
        rename_ms[random.random(len(renamed)) >= RENAMED_TWICE, 1] = NEVER
        witnesses = ~cut & self._listening(start // PERIOD_S).all(axis=0)
        return Split(start, start + length, cut, stranded, witnesses, renamed, rename_ms)
