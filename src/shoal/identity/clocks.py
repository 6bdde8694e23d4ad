"""The table of relays' wrong clocks, and how counting looks a sighting up in it.

The lead stores the table, and every range, query and listing is given the same one. So neighbouring ranges never
disagree on whose message a disputed one is. A relay that the table does not list for a time is taken to be right.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.identity.wrong_clock import AGREE_S as AGREE_S
from shoal.identity.wrong_clock import FOREVER as FOREVER
from shoal.identity.wrong_clock import LEAST_ZONE_S as LEAST_ZONE_S
from shoal.identity.wrong_clock import ZONE_S as ZONE_S
from shoal.identity.wrong_clock import Clocks as Clocks
from shoal.identity.wrong_clock import Spans as Spans
from shoal.identity.wrong_clock import WrongClock as WrongClock
from shoal.identity.wrong_clock import from_errors as from_errors
from shoal.records.marks import mark_for

ANY_RELAY = ""  # in the one entry that stands for all those which found no room
_NAMELESS = "\0"  # and then the mark, for a relay whose name was not recorded


def nameless(mark: int) -> str:
    return f"{_NAMELESS}{mark}"


def is_named(relay: str) -> bool:
    return bool(relay) and not relay.startswith(_NAMELESS)


def mark_of(relay: str) -> int:
    """Also of a relay that is `nameless`."""
    return int(relay[1:]) if relay.startswith(_NAMELESS) and relay[1:].isdecimal() else mark_for(relay)


def spanning(some: Sequence[WrongClock]) -> WrongClock:
    """Under the first one's relay."""
    return msgspec.structs.replace(
        some[0],
        least=min(each.least for each in some),
        most=max(each.most for each in some),
        since=min(each.since for each in some),
        until=max(each.until for each in some),
        alters=any(each.alters for each in some),
        stands=any(each.stands for each in some),
    )


def blaming(clocks: Iterable[WrongClock]) -> Clocks:
    return tuple(each for each in clocks if not each.against and each.relay != ANY_RELAY)


def by_mark(clocks: Iterable[WrongClock]) -> dict[int, list[WrongClock]]:
    entries = dict[int, list[WrongClock]]()
    for each in clocks:
        entries.setdefault(mark_of(each.relay), []).append(each)
    return entries


class KnownClocks:
    """The table, by relay's mark and by that relay's own time."""

    def __init__(self, clocks: Clocks) -> None:
        self.table = clocks
        self._by_mark = by_mark(each for each in clocks if each.relay != ANY_RELAY)
        self._left_out = [each for each in clocks if each.relay == ANY_RELAY]
        self._is_plain = not any(each.against for each in clocks)  # an error then changes only at an entry's edge
        self._found = dict[tuple[int, int], list[WrongClock]]()
        self.taken_off = [each for each in clocks if each.is_taken_off]

    def __bool__(self) -> bool:
        return bool(self.table)

    @property
    def relays(self) -> int:
        return len(self._by_mark)

    def marks_since(self, ts: float) -> NDArray[np.uint32]:
        """Of the relays that may be wrong at that time or later."""
        return np.array(
            [mark for mark, own in self._by_mark.items() if any(ts < e.holds_until for e in own)], np.uint32
        )

    def of(self, mark: int, ts: float) -> list[WrongClock]:
        """The errors that this sighting may have, less mere gaps at times. There are none if its relay was right."""
        return [each for each in self._possible(mark, ts) if not (each.against and each.at_times)]

    def at_all(self, mark: int, ts: float) -> list[WrongClock]:
        """With those gaps. And where the table was full, any relay may be one of those that it lacks."""
        return self._possible(mark, ts) or [each for each in self._left_out if each.since <= ts < each.until]

    def _possible(self, mark: int, ts: float) -> list[WrongClock]:
        if mark not in self._by_mark:
            return []
        if (key := (mark, int(ts))) not in self._found:
            own = self._listed(mark, ts)
            self._found[key] = [*blaming(own)] or [each for each in own if not self._is_the_others(each, ts)]
        return self._found[key]

    def _listed(self, mark: int, ts: float) -> list[WrongClock]:
        return [each for each in self._by_mark.get(mark, ()) if each.since <= ts < each.holds_until]

    def _is_the_others(self, gap: WrongClock, ts: float) -> bool:
        """Whether a gap between two relays has been put down to the other one: by a majority, or as its time zone."""
        theirs = (e for e in self._listed(mark_of(gap.against), ts - gap.middle) if (e.most < 0) != (gap.most < 0))
        return any(not each.against or (each.most < 0 and not each.at_times) for each in theirs)

    def error(self, mark: int, ts: float) -> float:
        """The best guess at how far ahead this sighting is."""
        usual = [each for each in self.of(mark, ts) if not each.at_times]
        return spanning(usual).middle if len({each.most < 0 for each in usual}) == 1 else 0.0

    def lists(self, mark: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """Whether each of these relays was wrong at any time."""
        return np.isin(mark, np.fromiter(self._by_mark, np.uint32))

    def errors(self, mark: NDArray[np.uint32], ts: NDArray[np.float64]) -> NDArray[np.float64]:
        """`error` of each sighting, but NaN where its relay was usually right."""

        def usual(mark: int, ts: float) -> float:
            return np.nan if all(each.at_times for each in self.of(mark, ts)) else self.error(mark, ts)

        return self._for_each(usual, mark, ts, np.nan)

    def corrections(self, mark: NDArray[np.uint32], ts: NDArray[np.float64]) -> NDArray[np.float64]:
        """`error` of each sighting, but 0 unless that is to be taken off a message's time."""

        def taken_off(mark: int, ts: float) -> float:
            usual = [each for each in self.of(mark, ts) if not each.at_times]
            is_sure = usual and all(each.is_taken_off for each in usual) and spanning(usual).is_steady
            return self.error(mark, ts) if is_sure else 0.0

        return self._for_each(taken_off, mark, ts, 0.0) if self.taken_off else np.zeros(len(mark))

    def _for_each(
        self, usual: Callable[[int, float], float], mark: NDArray[np.uint32], ts: NDArray[np.float64], unlisted: float
    ) -> NDArray[np.float64]:
        errors, listed = np.full(len(mark), unlisted), np.flatnonzero(self.lists(mark))
        edges = np.array(sorted({-FOREVER, *(edge for each in self.table for edge in (each.since, each.holds_until))}))
        since = edges[np.searchsorted(edges, ts[listed], "right") - 1] if self._is_plain else np.floor(ts[listed])
        seconds, places = np.unique(mark[listed] + 1j * since, return_inverse=True)
        errors[listed] = np.array([usual(int(each.real), each.imag) for each in seconds.tolist()])[places]
        return errors

    @cached_property
    def bands(self) -> Clocks:
        """For a sighting whose relay is not known: the errors of any, with those that overlap made one."""
        bands, reach = list[list[WrongClock]](), -FOREVER
        for each in sorted(blaming(self.table), key=lambda each: (each.least, each)):
            if each.least > reach + 1 or reach < 0 < each.least:
                bands.append([])
            bands[-1].append(each)
            reach = max(reach, each.most)
        return tuple(map(spanning, bands))


def true_spans(start: float, end: float, clocks: Iterable[WrongClock]) -> Iterator[tuple[float, float]]:
    """Where the messages that were stamped from `start` to `end` may count, once an error is taken off."""
    for each in clocks:
        if each.is_taken_off and (since := max(start, each.since)) < (until := min(end, each.holds_until)):
            yield since - each.most, until - each.least


def errors_in(clocks: Clocks, start: int, end: int, heard: Iterable[int] = ()) -> dict[str, list[int]]:
    """For each relay that may be wrong in the range, the least and the most of each run of its errors.

    An entry that only stands for this time is listed if its relay's mark was `heard`.
    """
    errors, heard = defaultdict[str, list[list[int]]](list), set(heard)
    for each in sorted(blaming(clocks)):
        is_standing = each.stands and each.since < end and mark_of(each.relay) in heard
        if is_named(each.relay) and (is_standing or each.touches(start, end)):
            if (own := errors[each.relay]) and each.least <= own[-1][1] + 1:
                own[-1][1] = max(own[-1][1], each.most)
            else:
                own.append([each.least, each.most])
    return {relay: sorted({error for span in own for error in span}) for relay, own in errors.items()}
