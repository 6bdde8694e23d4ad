"""Puts a range's measurements into the stored table of wrong clocks, and says which times that changes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, pairwise
from typing import NamedTuple

from msgspec.structs import replace

from shoal.identity.clocks import ANY_RELAY, Clocks, WrongClock, by_mark, spanning
from shoal.records.caps import QUARTER_S

MOST_BYTES = 128 << 10  # of the table, which goes into the head and each result, and to every seat
ENTRY_BYTES = 128  # beyond its relays' names
EXACT_FOR_S = 86_400


class Measured(NamedTuple):
    """What a range found of one relay, from `since` to the range's end. It was right wherever it is not `wrong`."""

    since: int
    wrong: list[WrongClock]


def updated(
    table: Clocks, measured: Mapping[int, Measured], start: int, end: int, lead_in_s: int, takes_off: bool = False
) -> Clocks:
    """The table with these relays' measurements, by mark, in place of what it had for the same times.

    A clock that is newly wrong at the start is taken to have been so for `lead_in_s`, until that time is measured.
    A merged entry stays, or one late record would have all the ranges that it spans made again.
    """
    entries = by_mark(table)
    for mark, found in measured.items():
        if not any(each.is_merged and each.since < end and start < each.until for each in entries.get(mark, ())):
            entries[mark] = _replaced(entries.get(mark, []), found, start, end, lead_in_s, takes_off)
    return _fitting(list(chain.from_iterable(entries.values())), table)


def added(table: Clocks, entries: Iterable[WrongClock]) -> Clocks:
    return _fitting(_joined([*table, *entries]), table)


def _replaced(
    stored: list[WrongClock], found: Measured, start: int, end: int, lead_in_s: int, takes_off: bool
) -> list[WrongClock]:
    new = [_as_stored(each, stored) for each in found.wrong]
    new = [
        replace(each, is_taken_off=takes_off and each.is_no_lag) for each in new if not _is_mere_lag(each, lead_in_s)
    ]
    before = [
        replace(each, until=min(each.holds_until, found.since), stands=False)
        for each in stored
        if each.since < found.since
    ]
    after = [replace(each, since=max(each.since, end)) for each in stored if each.until > end]
    if not _at(stored, start):
        free_from = max([start - lead_in_s, 0, *(each.until for each in before)])
        new = [replace(each, since=free_from) if each.since == start else each for each in new]
    has_ended = any(not each.stands for each in _at(stored, end - 1))  # a later range has found it right
    if not (after or has_ended):
        new = [replace(each, stands=each.until == end) for each in new]
    return _joined([*before, *new, *after])


def _is_mere_lag(entry: WrongClock, horizon_s: int) -> bool:
    """One that comes and goes between two relays, and alters no text, explains nothing and so gets no room."""
    return bool(entry.against) and entry.at_times and not entry.alters and 0 < entry.most <= max(horizon_s, QUARTER_S)


def _at(entries: Iterable[WrongClock], ts: int) -> list[WrongClock]:
    return [each for each in entries if each.since <= ts < each.holds_until]


def _as_stored(new: WrongClock, stored: list[WrongClock]) -> WrongClock:
    """A measurement that agrees with the stored one takes its figures, so that rounding causes no reissue."""
    for old in _at(stored, new.since):
        is_within = old.least - 1 <= new.least and new.most <= old.most + 1
        is_same = is_within and (old.is_steady or (new.least <= old.least + 1 and old.most - 1 <= new.most))
        is_weaker = bool(new.against) and not (old.against and old.at_times)  # a quiet range only bears it out
        if is_same and (is_weaker or (old.at_times, not old.against) == (new.at_times, not new.against)):
            return replace(old, since=new.since, until=new.until, alters=old.alters or new.alters, stands=False)
    return new


def _timeless(entry: WrongClock) -> WrongClock:
    return replace(entry, since=0, until=0, stands=False)


def _joined(entries: list[WrongClock]) -> list[WrongClock]:
    joined = list[WrongClock]()
    for each in sorted(entries, key=lambda each: (_timeless(each), each.since)):
        if joined and _timeless(joined[-1]) == _timeless(each) and each.since <= joined[-1].until:
            joined[-1] = spanning([joined[-1], each])
        else:
            joined.append(each)
    return joined


def _fitting(entries: list[WrongClock], table: Clocks) -> Clocks:
    """The stored ones come first, and then slow clocks, since only they move messages. One stands for the rest."""
    known, kept, room = {(_timeless(each), each.since) for each in table}, list[WrongClock](), MOST_BYTES
    left_out = [each for each in entries if each.relay == ANY_RELAY]
    for each in sorted(entries, key=lambda each: ((_timeless(each), each.since) not in known, each.most > 0, each)):
        if each.relay != ANY_RELAY:
            room -= _size(each)
            (kept if room >= 0 else left_out).append(each)
    rest = [spanning(left_out)] if left_out else []
    return tuple(sorted(kept + [WrongClock(ANY_RELAY, e.least, e.most, e.since, e.until, e.alters) for e in rest]))


def _size(entry: WrongClock) -> int:
    return ENTRY_BYTES + len(entry.relay.encode()) + len(entry.against.encode())


def with_room(table: Clocks, now: int) -> Clocks:
    """Once it is half full, each relay's lags of over a day ago become one entry, by which it lagged at times.

    So weeks of lags take no more room than a day's. A slow clock's entries stay, since only they move messages.
    """
    if sum(map(_size, table)) <= MOST_BYTES / 2:
        return table
    kept, lags = list[WrongClock](), defaultdict[tuple[str, bool], list[WrongClock]](list)
    for each in table:
        is_old_lag = (
            not each.is_taken_off
            and each.least > 0
            and each.holds_until <= now - EXACT_FOR_S
            and each.relay != ANY_RELAY
        )
        (lags[each.relay, not each.against] if is_old_lag else kept).append(each)
    kept += (replace(spanning(own), at_times=True, is_merged=True) if own[1:] else own[0] for own in lags.values())
    return tuple(sorted(kept))


def is_capped(table: Clocks, start: int, end: int) -> bool:
    return any((each.relay == ANY_RELAY or each.is_merged) and each.touches(start, end) for each in table)


def changes(before: Clocks, after: Clocks) -> list[WrongClock]:
    """The parts of entries that only one of the tables has."""
    old, new = by_mark(before), by_mark(after)
    pairs = ((old.get(mark, []), new.get(mark, [])) for mark in old.keys() | new.keys())
    return [part for one, other in pairs if one != other for part in _differing(one, other)]


def _differing(one: Sequence[WrongClock], other: Sequence[WrongClock]) -> Iterator[WrongClock]:
    edges = sorted({edge for each in (*one, *other) for edge in (each.since, each.holds_until)})
    for since, until in pairwise(edges):
        ours, theirs = (set(map(_timeless, _at(entries, since))) for entries in (one, other))
        yield from (replace(each, since=since, until=until) for each in ours ^ theirs)


def merged(base: Clocks, ours: Clocks, theirs: Clocks, end: int) -> Clocks:
    """Both have changed the table: a range that ends here, and the later ones that overtook it."""
    if theirs == base:
        return ours
    was, older, entries = by_mark(base), by_mark(ours), by_mark(theirs)
    for mark in was.keys() | older.keys():
        if (own := older.get(mark, [])) == was.get(mark, []):
            continue
        if (later := entries.get(mark, [])) != was.get(mark, []):
            own = [replace(e, until=min(e.holds_until, end), stands=False) for e in own if e.since < end]
            own += [replace(each, since=max(each.since, end)) for each in later if each.until > end]
        entries[mark] = _joined(own)
    return _fitting(list(chain.from_iterable(entries.values())), theirs)


def may_change(change: WrongClock, end: int) -> bool:
    """Whether one of the `changes` may change a range that reads up to here. A mistimed alias goes on applying."""
    return min(change.since, change.since - change.most) < end
