"""Which relays' clocks are wrong, by a vote among the relays that stamped the same messages."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, groupby
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import runs
from shoal.records.record import Alias, Stamp

AGREE_S = 2.0  # times this close differ by rounding and by the way to the relay, not by a wrong clock
MOST_ERRORS = 64  # they go to every seat, and into the result

ClockErrors = Mapping[str, Sequence[int]]
"""For each outvoted relay, the seconds by which it was ahead of the others. A slow clock's are negative."""
Spans = tuple[tuple[int, int], ...]
"""Stretches of time, each from its start to just before its end."""


def outvoted(stamps: Iterable[Stamp], spans: Spans) -> dict[str, list[int]]:
    """Of the stamps in these spans, which must not overlap. All those of one message must be passed together."""
    within = (each for each in _disputed(list(stamps)) for since, until in spans if since <= each.ts < until)
    return _largest({(relay, error) for relay, error, _ in mistimed(within)})


def _disputed(stamps: list[Stamp]) -> Iterator[Stamp]:
    """The stamps of the messages whose times disagree. There are usually none, so this spares a loop in Python."""
    message = np.fromiter(map(attrgetter("message"), stamps), np.uint64, len(stamps))
    ts = np.fromiter(map(attrgetter("ts"), stamps), np.float64, len(stamps))
    order, message = in_order(message)
    starts, lengths = runs(message)
    spread = np.maximum.reduceat(ts[order], starts) - np.minimum.reduceat(ts[order], starts)
    return map(stamps.__getitem__, order[np.repeat(spread > AGREE_S, lengths)].tolist())


def mistimed(stamps: Iterable[Stamp]) -> Iterator[tuple[str, int, float]]:
    """The relay, error and time of each stamp that most of its message's relays disagree with."""
    by_message = defaultdict[int, list[tuple[float, str]]](list)
    for each in stamps:
        by_message[each.message].append((each.ts, each.relay))
    for votes in by_message.values():
        votes.sort()
        if votes[-1][0] - votes[0][0] <= AGREE_S:
            continue
        own = dict[str, float]()
        if any(ts - own.setdefault(relay, ts) > AGREE_S for ts, relay in votes):
            continue  # one relay saw it twice, so it is no single message
        median = list(own.values())[len(own) // 2]
        wrong = [(relay, round(ts - median), ts) for relay, ts in own.items() if abs(ts - median) > AGREE_S]
        if 2 * len(wrong) < len(own):
            yield from wrong


def joined(parts: Iterable[ClockErrors]) -> dict[str, list[int]]:
    """The same however the stamps were split."""
    return _largest({(relay, error) for part in parts for relay, errors in part.items() for error in errors})


def _largest(errors: set[tuple[str, int]]) -> dict[str, list[int]]:
    kept = sorted(sorted(errors, key=lambda each: (-abs(each[1]), each))[:MOST_ERRORS])
    return {relay: [error for _, error in own] for relay, own in groupby(kept, lambda each: each[0])}


def all_errors(errors: ClockErrors) -> NDArray[np.float64]:
    return np.unique(np.fromiter(chain.from_iterable(errors.values()), np.float64))


def matches(gaps: NDArray[np.float64], errors: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Which of the `gaps` agree with one of the sorted `errors`."""
    return np.asarray(np.searchsorted(errors, gaps - AGREE_S) < np.searchsorted(errors, gaps + AGREE_S, side="right"))


def without_mistimed(aliases: list[Alias], clocks: ClockErrors) -> list[Alias]:
    """Less those that repeat another by a wrong clock. A slow clock's rename stays, since its messages need it."""
    if not len(errors := all_errors(clocks)):
        return aliases
    times = defaultdict[tuple[str, str], set[float]](set)
    for alias in aliases:
        times[alias.user, alias.same_as].add(alias.ts)
    kept = []
    for (user, same_as), some in times.items():
        ts = np.array(sorted(some))
        if len(ts) > 1:
            is_wrong = np.zeros(len(ts), np.bool_)
            for error in errors if user == same_as else errors[errors > 0]:
                is_wrong |= matches(ts - error, ts) & (abs(error) > AGREE_S)
            ts = ts if is_wrong.all() else ts[~is_wrong]
        kept += [Alias(user, each, same_as) for each in ts.tolist()]
    return kept
