"""Rule 4, for an alias that only a relay with an uneven error reported. Its time is then only a guess.

That relay still reports in order. So a line that it stamped before the alias was said before it, and one that it
stamped later was said after it, wherever within the relay's errors that puts the alias.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from shoal.arrays.runs import matches
from shoal.identity.clocks import AGREE_S, KnownClocks, spanning
from shoal.identity.events import Hashes, NameEvents, Places, Times
from shoal.records.marks import mark_for
from shoal.records.record import Alias, stable_hashes
from shoal.records.reported import by_name, relays_of


class _Guess(NamedTuple):
    """An alias that was `stamped` so takes effect at `ts`, and may have been at any time from `since` to `until`."""

    stamped: float
    ts: float
    since: float
    until: float


def near_events(names: Hashes, said: Times, events: NameEvents, known: KnownClocks) -> Places:
    """The lines that lie as close to an event of their name as a guess may be out."""
    if not (spreads := [each.most - each.least for each in known.table if not (each.is_steady or each.at_times)]):
        return np.empty(0, np.intp)
    reach, ordered = max(spreads) + AGREE_S, np.sort(events.name)
    keys, own = np.sort(ordered.searchsorted(events.name) + 1j * events.ts), ordered.searchsorted(names)
    return np.flatnonzero(keys.searchsorted(own + 1j * (said - reach)) < keys.searchsorted(own + 1j * (said + reach)))


class Guesses:
    def __init__(self, reports: Iterable[Alias], events: NameEvents, known: KnownClocks) -> None:
        self._each, named = defaultdict[tuple[str, int], list[_Guess]](list), by_name(reports)
        order, times = np.argsort(events.name), defaultdict[int, set[float]](set)
        rows, places = matches(events.name[order], stable_hashes(named))
        for place, ts in zip(places.tolist(), events.ts[order[rows]].tolist(), strict=True):
            times[place].add(ts)
        for place, own in enumerate(named.values()):
            for alias in own:
                self._add(alias, times[place], known)
        self.names = {name for name, _ in self._each}

    def _add(self, alias: Alias, events: set[float], known: KnownClocks) -> None:
        for mark in map(mark_for, relays_of(alias)):
            if (error := known.error(mark, alias.ts)) and (ts := alias.ts - error) in events:
                clock = spanning(known.of(mark, alias.ts))
                since = max([alias.ts - clock.most - AGREE_S, *(each for each in events if each < ts)])
                until = min([alias.ts - clock.least + AGREE_S, *(each for each in events if each > ts)])
                self._each[alias.user, mark] += [_Guess(alias.ts, ts, since, until)] * (not clock.is_steady)

    def said(self, name: str, said: float, sightings: Iterable[tuple[int, float]]) -> float:
        """The time at which to resolve a line's name, given the mark and the time of each of its sightings."""
        for mark, stamped in sorted(sightings):
            for guess in sorted(self._each.get((name, mark), ())):
                if guess.since <= said < guess.until and stamped != guess.stamped:
                    return max(said, guess.ts) if stamped > guess.stamped else min(said, math.nextafter(guess.ts, 0))
        return said
