"""What an old record, which has no set of sightings, still shows of its relays. See records/sightings.py.

It has the mark of just one, or of none, since equal copies were merged. A sample of sightings also left stamps, and
those make it as good as a newer record. Without either, only its gap to another copy can say whose clock gave it.
"""

from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import runs
from shoal.identity.clocks import AGREE_S, KnownClocks, WrongClock
from shoal.records.marks import NO_RELAY, mark_for
from shoal.records.record import Message, Stamp
from shoal.records.sightings import Sightings
from shoal.records.stamps import TEXT_BITS, Witnesses, old_key

MOST_MOMENTS = 16  # of one message that are compared, so that one text said again and again stays cheap


class EarlySighting(NamedTuple):
    """A sighting with no stamp, which is `error` seconds from the `other` relay's later one of the same text."""

    mark: int
    other: int
    ts: float
    error: float


def sightings_of(
    messages: Sequence[Message], marks: NDArray[np.uint32], witnesses: Witnesses
) -> tuple[NDArray[np.intp], NDArray[np.uint32], NDArray[np.float64], NDArray[np.bool_]]:
    """For each sighting: its message's place, its mark and time, and whether it is partial for want of stamps.

    Some readers have dropped all but the first copy in each second (records/seconds.py), so each goes by that one.
    """
    seconds = [(each.user, each.id, each.room, each.text, each.shown, int(each.ts)) for each in messages]
    own = zip((each.ts for each in messages), marks.tolist(), range(len(messages)), strict=True)
    seen = {seconds[place]: (place, mark) for _, mark, place in sorted(own, reverse=True)}
    sightings = dict[tuple[object, ...], list[tuple[int, float, bool]]]()
    under_old_key = {place: (old_key(messages[place]), second[-1]) for second, (place, _) in seen.items()}
    rivals = Counter(under_old_key.values())
    for second, (place, mark) in seen.items():
        stamps = witnesses.stamps(messages[place], rivals[under_old_key[place]] > 1)
        stamped = [(mark_for(each.relay), messages[place].ts, False) for each in stamps]
        sightings[second] = stamped + [(mark, messages[place].ts, not stamped)] * (mark != NO_RELAY or not stamped)
    rows = [(place, *each) for place, second in enumerate(seconds) for each in sightings[second]]
    columns = np.array(rows, [("place", np.intp), ("mark", np.uint32), ("ts", np.float64), ("is_partial", np.bool_)])
    return columns["place"], columns["mark"], columns["ts"], columns["is_partial"]


def suspects(ts: float, known: KnownClocks) -> list[WrongClock]:
    """The errors that a record with no mark may have."""
    return [each for each in known.bands if each.since <= ts < each.holds_until]


def may_be_altered(ours: Sequence[WrongClock], theirs: Sequence[WrongClock]) -> bool:
    """Whether errors may join the shorter text, which has ours, to the longer.

    A relay that lags only at times has its mark on right copies too. So the relay must have been seen to alter texts.
    """
    return any(each.alters for each in ours) or any(each.alters and each.most < 0 for each in theirs)


def errors_by_gaps(ts: list[float], is_unmarked: list[bool], errors: list[float], known: KnownClocks) -> list[float]:
    """One message's `errors`, in order of time, with those added that only an unmarked copy's gap to another shows."""
    errors = list(errors)
    right = list({int(ts[at]): at for at in reversed(range(len(ts))) if np.isnan(errors[at])}.values())[-MOST_MOMENTS:]
    for is_slow in True, False:
        right = [at for at in right if np.isnan(errors[at])]
        clocks = [each for each in known.bands if (each.most < 0) == is_slow]
        for at in (at for at in range(len(ts)) if is_unmarked[at] and np.isnan(errors[at])):
            gaps = (ts[at] - ts[other] for other in right if any(each.explains(ts[at], ts[other]) for each in clocks))
            errors[at] = next(gaps, np.nan)
    return errors


def in_time(stamps: Sequence[Stamp]) -> Sightings:
    """The stamps under each id on whose time they all agree."""
    keys = np.fromiter(map(attrgetter("message"), stamps), np.uint64, len(stamps)) >> np.uint64(TEXT_BITS)
    ts = np.fromiter(map(attrgetter("ts"), stamps), np.float64, len(stamps))
    relays = list(map(attrgetter("relay"), stamps))
    marks = {relay: mark_for(relay) for relay in set(relays)}
    mark, order = np.fromiter(map(marks.__getitem__, relays), np.uint32, len(stamps)), np.argsort(keys)
    mark, ts, (starts, lengths) = mark[order], ts[order], runs(keys[order])
    agrees = np.maximum.reduceat(ts, starts) - np.minimum.reduceat(ts, starts) <= AGREE_S
    kept = np.repeat(agrees, lengths)
    return Sightings(np.append(0, np.cumsum(lengths[agrees])), mark[kept], ts[kept])
