"""An alias that only a wrong clock stamped keeps that time, while other relays' copies put messages right.

A message may then land on the wrong side of it. That relay's own copy of the message shows the true order.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import itemgetter

from shoal.identity.clocks import AGREE_S, Clocks, WrongClock, spanning
from shoal.identity.mistimed import findings_on_aliases
from shoal.records.record import Alias, decode_stub
from shoal.records.reported import relays_of

_time_of = itemgetter(0)


class OwnClocks:
    """Of the `saved` aliases, with their relays, these are `standing`. Copies from `end` on may not have been read."""

    def __init__(self, saved: Iterable[Alias], standing: Iterable[Alias], clocks: Clocks, end: float) -> None:
        self._findings, self._end = findings_on_aliases(clocks), end
        relays = defaultdict[tuple[str, float, str], set[str]](set)
        for alias in saved if clocks else ():
            relays[alias.user, alias.ts, alias.same_as].update(relays_of(alias))
        by_name = defaultdict[str, list[tuple[float, list[WrongClock]]]](list)
        for alias in standing if clocks else ():
            if named := relays[alias.user, alias.ts, alias.same_as]:  # one of an erased person's has lost its relays
                by_name[alias.user].append((alias.ts, self._clocks(named, alias.ts)))
        self._by_name = {name: sorted(own) for name, own in by_name.items() if any(some for _, some in own)}

    def _clocks(self, relays: set[str], ts: float) -> list[WrongClock]:
        """None if any of the relays is right. One whose error varies may have put records out of order."""
        found = [self._findings.of([relay], ts) for relay in relays]
        return [each for each in map(spanning, found) if each.most - each.least <= AGREE_S] if all(found) else []

    def times_said(self, true_times: Mapping[int, float], records: Sequence[bytes]) -> Mapping[int, float]:
        """The time at which to resolve the name of each record that has a true time, by its place."""
        if not self._by_name:
            return true_times
        copies, times = defaultdict[tuple[str, str, float], dict[int, float]](dict), dict(true_times)
        for place, true in true_times.items():
            if (each := decode_stub(records[place])).user in self._by_name:
                copies[each.user, each.id, true][place] = each.ts
        for (name, _, true), stamped in copies.items():
            fitting = (ts for ts in stamped.values() if ts < self._end and self._shows_order(name, ts, true))
            times |= dict.fromkeys(stamped, min(fitting, default=true))
        return times

    def _shows_order(self, name: str, ts: float, true: float) -> bool:
        """Whether aliases with relays lie between the two times, and the clock that gave this one stamped them all."""
        own = self._by_name[name]
        first, last = sorted(bisect_right(own, each, key=_time_of) for each in (ts, true))
        between = (own[place] for place in range(first, last))
        return first < last and all(at != ts and any(c.explains(ts, true) for c in clocks) for at, clocks in between)
