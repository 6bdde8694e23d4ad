"""Tells whether any message of some time was given two times. If none was, no clock can be found wrong there. No I/O.

It may take strangers' messages for copies, which only costs a measurement. It misses no copy: those under one name are
in one lane, and of two names at least one has an alias, whose records every lane is shown.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shoal.identity.clocks import AGREE_S
from shoal.identity.copies import among, sharing
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table
from shoal.search.counting import RangeNames
from shoal.windows.seal.contents import records_in
from shoal.windows.segments.terms import Numbers, keys_of

RECORD_TIMES = np.dtype([("key", "u8"), ("name", "u8"), ("first", "f8"), ("last", "f8")])

RecordTimes = NDArray[np.void]


def times_in(objects: Iterable[bytes]) -> list[RecordTimes]:
    """A record from before format level 5 may have any other times in its stamps."""

    def of(table: Table) -> RecordTimes:
        times, summary = np.empty(len(table), RECORD_TIMES), table.summary()
        times["key"], times["name"] = keys_of(table.id, table.room), stable_hashes(table.names)[table.user]
        times["first"], times["last"] = table.ts, np.where(summary.is_old, np.inf, summary.last)
        return times

    return [of(Table.without_words(records_in(each))) for each in objects]


def aliased_unless_disputed(parts: Sequence[RecordTimes], names: RangeNames | None) -> bytes | None:
    """The times of a lane's records whose names have aliases. Without `names` any may, as when the lanes have grown."""
    own = np.concatenate([np.empty(0, RECORD_TIMES), *parts])
    if (own["last"] - own["first"] >= AGREE_S).any() or _differ(own, mixed(own["key"].copy()) + own["name"]):
        return None
    hashes = own["name"].copy()
    return (own[among(hashes, names.history().events(hashes).name)] if names else own).tobytes()


def are_disputed(parts: Sequence[RecordTimes], aliased: bytes) -> bool:
    """Whether a lane's records give another time to any of every lane's `aliased` ones."""
    others = np.frombuffer(aliased, RECORD_TIMES)
    both = np.concatenate([others, *parts])
    both = both[among(both["key"].copy(), others["key"].copy())]
    return _differ(both, both["key"].copy())


def _differ(times: RecordTimes, keys: Numbers) -> bool:
    places, is_first = sharing(keys)
    shared, starts = times[places], np.flatnonzero(is_first)
    spreads = np.maximum.reduceat(shared["last"], starts) - np.minimum.reduceat(shared["first"], starts)
    return bool((spreads >= AGREE_S).any())
