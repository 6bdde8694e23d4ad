"""Makes one event of what several relays report of an alias, where no measured error of their clocks does.

Relays may be seconds apart with none found wrong. A relay reports an event once, so only its own second report shows a
second event. Both rules go by one name's aliases alone, which every reader of that name has.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from itertools import groupby, pairwise
from operator import attrgetter

from shoal.identity.clocks import AGREE_S
from shoal.records.record import Alias
from shoal.records.reported import plain, relays_of

MOST_APART_S = 60.0  # a later giving stands, since it may renew the alias, or follow a freeing that no relay saw

Reports = Mapping[float, Set[str]]
"""The relays that gave each of one alias's times."""


def agreed(aliases: list[Alias]) -> list[Alias]:
    """Those of one name's that stand, less their relays."""
    return list(_of_one_name(aliases[0].user, aliases)) if len(aliases) > 1 else plain(aliases)


def _of_one_name(name: str, own: list[Alias]) -> Iterator[Alias]:
    """Only reports with no other alias of the name between them are compared."""
    own.sort(key=attrgetter("same_as"), reverse=True)
    own.sort(key=lambda alias: (alias.ts, alias.same_as != name))  # as they take effect
    for to, run in groupby(own, attrgetter("same_as")):
        reports = defaultdict[float, set[str]](set)
        for alias in run:
            reports[alias.ts].update(relays_of(alias))
        yield from (Alias(name, ts, to) for ts in (_freeings if to == name else _givings)(reports))


def _givings(reports: Reports) -> Iterator[float]:
    """A late report would give the name to whoever held `same_as` after the rename had freed it.

    Those that agree in time stay, since the rules for quick renames (aliases.py) go by them.
    """
    first, given = -math.inf, dict[str, float]()
    for ts, relays in reports.items():
        is_other_relays = given and relays and all(ts - given.get(relay, ts) <= AGREE_S for relay in relays)
        if ts - first > (MOST_APART_S if is_other_relays else AGREE_S):
            first, given = ts, {}
        given = dict.fromkeys(relays, ts) | given
        if ts - first <= AGREE_S:
            yield ts


def _freeings(reports: Reports) -> Iterator[float]:
    """A whole second gives way to other relays' time within it. It would come before the holder's last words."""
    for ts, later in pairwise(reports):
        is_other_relays = reports[ts] and reports[later] and reports[ts].isdisjoint(reports[later])
        if not (ts == int(later) and is_other_relays):
            yield ts
    yield max(reports)
