"""Which newly saved records are new messages, for a reader that tells of each message once, as soon as it has come."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import groupby

import numpy as np

from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.copies import Copies
from shoal.records.record import decode_message
from shoal.records.stamps import Witnesses


def repeats_among(
    records: Sequence[bytes], people: Sequence[str], first_new: int, clocks: Clocks, horizon_s: int
) -> list[int]:
    """The places from `first_new` on whose messages are counted by other records. `people` has each one's speaker."""
    alike, times = defaultdict[tuple[str, str, str], list[int]](list), np.empty(len(records))
    for place, (person, each) in enumerate(zip(people, map(decode_message, records), strict=True)):
        alike[person, each.id, each.room].append(place)
        times[place] = each.ts
    known, repeats = KnownClocks(clocks), list[int]()
    for places in (each for each in alike.values() if len(each) > 1):
        before = [place for place in places if place < first_new]
        new = sorted(places[len(before) :], key=times.item)
        for _, together in groupby(new, lambda place: times[place] // horizon_s):  # as ranges would count them
            rows = [*before, *(own := list(together))]
            is_far = (times[rows] < times[own[0]] - horizon_s) | (times[rows] > times[own[-1]] + horizon_s)
            messages = Copies([0] * len(rows), [records[row] for row in rows], Witnesses(list), is_far).messages(known)
            is_fresh = ~np.isin(np.arange(len(messages.row)), messages.of_row[: len(before)])
            repeats += set(own).difference(rows[row] for row in messages.row[is_fresh].tolist())
            before = rows
    return sorted(repeats)
