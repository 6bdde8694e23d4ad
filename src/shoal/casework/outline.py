"""Keeps only those of very many messages that can decide who held a name, and when. No I/O."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable
from operator import attrgetter

from shoal.casework.speakers import Utterance
from shoal.identity.clocks import AGREE_S
from shoal.records.record import Alias
from shoal.records.renewals import Renewal
from shoal.windows.settings import Settings

NEAR_S = AGREE_S + 2  # an erasure's edges are that far from an alias, and go by whole seconds


def outline(said: Iterable[Utterance], aliases: Collection[Alias], settings: Settings, newest: int) -> list[Utterance]:
    """Of a name's messages with one nick, in one slot and between two of its aliases, the first and the last stay.

    So do all that are near an alias or have a copy beyond one, and so many of the `newest`.
    """
    edges, by_id = _edges(aliases, settings), defaultdict[str, list[Utterance]](list)
    for each in sorted(said, key=attrgetter("ts"), reverse=True):
        by_id[each.id].append(each)

    def run_of(each: Utterance) -> tuple[str, str, int, int] | None:
        first, last = sorted((each.ts, each.saved_at))
        before, after = (bisect_left(edges.get(each.name, ()), ts) for ts in (first - NEAR_S, last + NEAR_S))
        return (each.name, each.nick, settings.slot(each.ts), before) if before == after else None

    kept, runs = list[Utterance](), defaultdict[object, list[list[Utterance]]](list)
    for place, copies in enumerate(by_id.values()):
        if place < newest or None in (run := frozenset(map(run_of, copies))):
            kept += copies
        else:
            runs[run].append(copies)
    for messages in runs.values():
        every = [each for copies in messages for each in copies]
        ids = {pick(every, key=attrgetter(time)).id for pick in (min, max) for time in ("ts", "saved_at")}
        *ends, earliest = (each for each in every if each.id in ids)
        kept += [*ends, earliest._replace(left_out=len(messages) - len(ids))]
    return kept


def _edges(aliases: Collection[Alias], settings: Settings) -> dict[str, list[float]]:
    """The times at which each name may have changed hands, in order."""
    edges = defaultdict[str, set[float]](set)
    for alias in aliases:
        edges[alias.user] |= {
            alias.ts,
            alias.until if isinstance(alias, Renewal) else settings.alias_life.end_of(alias.ts),
        }
        edges[alias.same_as].add(alias.ts)
    return {name: sorted(times) for name, times in edges.items()}
