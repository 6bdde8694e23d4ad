"""The messages that the groups and decoys send in one period. Every relay makes them all."""

from typing import NamedTuple

import numpy as np

from shoal.traffic.cast import Troupe, draw_pool
from shoal.traffic.chance import About, Chance, Ints, Mask, pair
from shoal.traffic.population import MOST_COHORTS, Population
from shoal.traffic.spelling import Posts
from shoal.traffic.styles import MOST_KEYWORDS, PERIOD_S

SLOT_S = 150
_MS, _USER, _ROOM, _TROUPE, _FILLER, _KEYWORDS = range(6)


class Lines(NamedTuple):
    """Scripted posts: whose they are, how many ordinary words they may hold, and their keywords (-1 is none)."""

    posts: Posts
    troupe: Ints
    filler: Ints
    keywords: Ints


class Script:
    def __init__(self, troupes: list[Troupe], people: Population, chance: Chance, period: int) -> None:
        self.troupes = troupes
        self._cohorts = people.cohorts
        acts = [_act(troupe, index, people, chance, period) for index, troupe in enumerate(troupes)]
        rows = np.concatenate([np.empty((0, _KEYWORDS + MOST_KEYWORDS), np.int32), *acts])
        self._rows = rows[np.argsort(rows[:, _MS], kind="stable")]
        self._ms = self._rows[:, _MS].astype(np.int64) + period * PERIOD_S * 1000
        # Numbered past every cohort, so that no id equals an ordinary message's.
        serial = pair(np.full(len(rows), period), MOST_COHORTS << 20) + np.arange(len(rows))
        self._keys = chance.bits(About.MESSAGE, serial)

    def between(self, start: int, end: int, cohorts: Mask) -> Lines:
        first, last = np.searchsorted(self._ms, [start * 1000, end * 1000])
        chosen = first + np.flatnonzero(cohorts[self._rows[first:last, _USER] % self._cohorts])
        rows = self._rows[chosen].astype(np.int64)
        posts = Posts(self._keys[chosen], self._ms[chosen], rows[:, _USER], rows[:, _ROOM])
        return Lines(posts, rows[:, _TROUPE], rows[:, _FILLER], rows[:, _KEYWORDS:])


def _act(troupe: Troupe, index: int, people: Population, chance: Chance, period: int) -> np.ndarray:
    """One row for each of the troupe's messages."""
    style, opening = troupe.style, period * PERIOD_S
    if troupe.once is not None and not -style.spread_s < troupe.once - opening < PERIOD_S:
        return np.empty((0, _KEYWORDS + MOST_KEYWORDS), np.int32)
    random = chance.stream(About.ACT, period if troupe.once is None else 0, index)
    joins = random.random((style.beats, len(troupe.members))) < style.turnout
    beat, member = (np.repeat(column, style.repeats) for column in np.nonzero(joins))
    rows = np.full((len(beat), _KEYWORDS + MOST_KEYWORDS), -1, np.int32)
    rows[:, _MS] = _beats(troupe, chance, period)[beat] + random.integers(style.spread_s * 1000, size=len(beat))
    rows[:, _USER] = troupe.members[member]
    if style.where == "one room":
        rows[:, _ROOM] = troupe.room
    else:
        regulars = rows[:, _USER] if style.where == "home" else random.integers(people.users, size=len(beat))
        rows[:, _ROOM] = people.home[regulars]
    rows[:, _TROUPE] = index
    rows[:, _FILLER] = 0 if style.verbatim else style.filler
    pools = np.array([draw_pool(style, random) if style.rotates else troupe.pool for _ in range(style.beats)])
    keywords = pools[beat] if style.verbatim else random.permuted(pools[beat], axis=1)[:, : style.says]
    rows[:, _KEYWORDS : _KEYWORDS + keywords.shape[1]] = keywords
    return rows[(rows[:, _MS] >= 0) & (rows[:, _MS] < PERIOD_S * 1000)]


def _beats(troupe: Troupe, chance: Chance, period: int) -> Ints:
    """When each turn starts, in milliseconds into the period, such that any 900 seconds see the troupe act.

    Several turns each take a random place in their own part of the period. A single one keeps its place from period
    to period, and a short one stays inside a slot, so that a horizon of whole slots holds all of it, once.
    """
    style = troupe.style
    if troupe.once is not None:
        return np.array([(troupe.once - period * PERIOD_S) * 1000])
    if style.beats > 1:
        part_ms = PERIOD_S * 1000 // style.beats
        random = chance.stream(About.BEATS, troupe.clock, period)
        return np.arange(style.beats) * part_ms + random.integers(part_ms - style.spread_s * 1000, size=style.beats)
    part_s = SLOT_S if style.spread_s <= SLOT_S else PERIOD_S
    random = chance.stream(About.BEATS, troupe.clock)
    return (random.integers(PERIOD_S // part_s, size=1) * part_s + random.integers(part_s - style.spread_s + 1)) * 1000
