"""Rule 5: finds copies that lie over a horizon apart, and links their slots so that both ranges read all of them.

Such *twins* have the same name, id, room and first keyword, and no relay in common. A link only says where to read.
What the rows there are copies of is left to the other rules.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import chain, groupby, islice, pairwise, starmap
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import firsts, ranges
from shoal.identity.clocks import AGREE_S, FOREVER, Clocks
from shoal.native.sightings import outermost
from shoal.records.marks import NO_RELAY
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table, blob_at

MOST_LINKS = 1024  # in the head. A steady error needs one, however long it lasts
STRAYS_A_RELAY, MOST_STRAYS = 4, 1024  # in a slot, and in one search
_SLACK_S = round(4 * AGREE_S)
_LOW, _NAME_BITS = np.uint64(2**32 - 1), np.uint64(20)


class Keys(NamedTuple):
    """For each of an object's messages in each slot, by `key`: its least and its greatest mark.

    A key's last bits are of the name. Without them it is `bare`.
    """

    key: NDArray[np.uint64]
    slot: NDArray[np.uint32]
    marks: NDArray[np.uint64]

    @property
    def bare(self) -> NDArray[np.uint64]:
        return self.key >> _NAME_BITS

    @classmethod
    def joined(cls, parts: Sequence["Keys"]) -> "Keys":
        keys = cls(*map(np.concatenate, zip(*parts, strict=True)))
        return keys.at(np.argsort(keys.key))

    def at(self, places: NDArray[np.intp]) -> "Keys":
        return Keys(self.key[places], self.slot[places], self.marks[places])

    def first_few(self) -> "Keys":
        """Of each pair of marks in each slot, those with the least bare keys."""
        keys = self.at(np.lexsort((self.bare, self.slot, self.marks)))
        is_first = firsts(keys.marks) | firsts(keys.slot)
        numbers = np.cumsum(is_new := is_first | firsts(keys.bare))
        return keys.at(np.flatnonzero(is_new & (numbers - np.maximum.accumulate(numbers * is_first) < STRAYS_A_RELAY)))


class Stray(NamedTuple):
    """A message of a relay that shares none with another here. It may know everybody by another name than they do."""

    marks: int
    bare: int
    slot: int


def keys_of(table: Table, window_s: int) -> tuple[Keys, list[Stray]]:
    least, greatest = np.frombuffer(outermost(blob_at(table.stores, table.places)), np.uint32).reshape(-1, 2).T
    bare = mixed(mixed(mixed(table.id) + table.room) + table.first_words())
    of_name = mixed(bare + stable_hashes(table.names)[table.user]) >> np.uint64(64) - _NAME_BITS
    key, slot = bare << _NAME_BITS | of_name, (table.ts // window_s).astype(np.uint32)
    keys = Keys(key, slot, least.astype(np.uint64) << np.uint64(32) | greatest)

    named = np.flatnonzero(least != NO_RELAY)
    if len(alone := named[least[named] == greatest[named]]):
        alone = alone[~np.isin(least[alone], table.relay_counts(np.flatnonzero(least != greatest))[0])]
    strays = keys.at(alone[np.argsort(keys.bare[alone])[: STRAYS_A_RELAY * MOST_STRAYS]]).first_few()
    if not firsts((keys := keys.at(named[np.argsort(key[named])])).key).all():
        keys = keys.at(np.lexsort(keys[::-1]))
    own = map(Stray, strays.marks.tolist(), strays.bare.tolist(), strays.slot.tolist())
    return keys.at(np.flatnonzero(firsts(keys.key) | firsts(keys.slot))), few_of(own, MOST_STRAYS // 32)


def few_of(strays: Iterable[Stray], most: int = MOST_STRAYS) -> list[Stray]:
    """Some of each relay in each slot, and those in turn."""
    groups = groupby(sorted(set(strays), key=attrgetter("marks", "slot", "bare")), attrgetter("marks", "slot"))
    ranked = sorted(each for _, own in groups for each in enumerate(islice(own, STRAYS_A_RELAY)))
    return [stray for _, stray in ranked[:most]]


def _are_twins(slot: Array, marks: Array, other: Keys, least_slots: int) -> NDArray[np.bool_]:
    """Of messages with equal keys. Two sets of relays that have one end in common share a relay."""
    apart, unlike = np.abs(slot.astype(np.int64) - other.slot), marks ^ other.marks
    return np.asarray((apart >= least_slots) & (unlike > _LOW) & (unlike & _LOW > 0))


def _matches(ordered: Array, others: Array) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The places of each pair of equal values."""
    first = np.searchsorted(ordered, others)
    if not len(found := np.flatnonzero(len(ordered) and ordered.take(first, mode="clip") == others)):
        return found, found
    lengths = np.searchsorted(ordered, others[found], "right") - first[found]
    return ranges(first[found], lengths), np.repeat(found, lengths)


def twins_between(new: Keys, retained: Iterable[Keys], least_slots: int) -> Counter[tuple[int, int]]:
    """How many twins each later and earlier slot have."""
    found = Counter[tuple[int, int]]()
    for old in retained if len(new.key) else ():
        if len((places := _matches(new.key, old.key))[0]):
            ours, theirs = new.at(places[0]), old.at(places[1])
            slots = np.sort([ours.slot, theirs.slot], axis=0)[:, _are_twins(ours.slot, ours.marks, theirs, least_slots)]
            found.update(zip(slots[1].tolist(), slots[0].tolist(), strict=True))
    return found


def homes_of(strays: Sequence[Stray], retained: Iterable[Keys], least_slots: int) -> set[tuple[Stray, int]]:
    """Each stray with the slot of what would be its twin, but for the name."""
    found, (marks, bare, slot) = set[tuple[Stray, int]](), np.array(strays, np.uint64).reshape(-1, 3).T.copy()
    for old in retained if strays else ():
        if len((places := _matches(old.bare, bare))[0]):
            ours, theirs = places[1], old.at(places[0])
            are_twins = _are_twins(slot[ours], marks[ours], theirs, least_slots)
            found.update(
                zip(map(strays.__getitem__, ours[are_twins].tolist()), theirs.slot[are_twins].tolist(), strict=True)
            )
    return found


def borne_out(homes: Iterable[tuple[Stray, int]]) -> Counter[tuple[int, int]]:
    """As `twins_between`. Strangers may say one thing under one id, so it takes two of a relay's strays at one gap."""
    homes, at_gap = set(homes), defaultdict[tuple[int, int], set[int]](set)
    for stray, slot in homes:
        for gap in slot - stray.slot, slot - stray.slot + 1:
            at_gap[stray.marks, gap].add(stray.bare)
    sure = ((s.slot, slot) for s, slot in homes if any(len(at_gap[s.marks, slot - s.slot + e]) > 1 for e in (0, 1)))
    return Counter((max(slots), min(slots)) for slots in sure)


def taking_part(
    text: NDArray[np.intp],
    is_far: NDArray[np.bool_],
    row: NDArray[np.intp],
    mark: NDArray[np.uint32],
    is_partial: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """Which rows count as copies. The first two have a value for each row, and the others one for each sighting.

    A far one does not if its text was also reported nearby by one of its relays, or if either names no relay.
    """
    takes_part = np.ones(len(text), np.bool_)
    if is_far.any():
        keys, is_near = text[row] << 32 | mark, ~is_far[row]
        is_unnamed = (mark == NO_RELAY) & ~is_partial
        is_again = np.isin(keys, keys[is_near & (mark != NO_RELAY)])
        is_again |= np.isin(text[row], text[row[is_near & is_unnamed]])
        takes_part[row[~is_near & (is_again | is_unnamed)]] = False
    return takes_part


class TwinLink(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Messages from `since` to `until` have twins `least` to `most` seconds earlier.

    If those lie among too many records to be read at once, the two gaps are `in_turns` instead. A link with no gap at
    all says only that there may be twins.
    """

    since: int
    until: int
    least: int = 0
    most: int = 0
    in_turns: tuple[int, ...] = ()

    @property
    def plain(self) -> "TwinLink":
        return TwinLink(self.since, self.until, self.in_turns[0], self.in_turns[1]) if self.in_turns else self

    def taking_turns(self) -> "TwinLink":
        return TwinLink(self.since, self.until, in_turns=self.in_turns or (self.least, self.most))

    def overlaps(self, start: int, end: int) -> bool:
        return start < self.until and self.since < end

    def across(self, start: int, end: int) -> Iterator[tuple[int, int]]:
        """Where the twins of the messages from `start` to `end` are."""
        yield from self.earlier(start, end)
        yield from self.later(start, end)

    def earlier(self, start: int, end: int) -> Iterator[tuple[int, int]]:
        if (link := self.plain).most and link.overlaps(start, end):
            yield max(start, link.since) - link.most, min(end, link.until) - link.least

    def later(self, start: int, end: int) -> Iterator[tuple[int, int]]:
        link = self.plain
        since, until = max(start + link.least, link.since), min(end + link.most, link.until)
        if link.most and since < until:
            yield since, until

    def covers(self, other: "TwinLink") -> bool:
        return _around(self, other) == self.plain


def _around(one: TwinLink, other: TwinLink) -> TwinLink:
    one, other = one.plain, other.plain
    times = min(one.since, other.since), max(one.until, other.until)
    return TwinLink(*times, min(one.least, other.least), max(one.most, other.most))


TwinLinks = tuple[TwinLink, ...]


def links_for(
    twins: Counter[tuple[int, int]],
    window_s: int,
    records: Mapping[int, int],
    most_records: int,
    horizon_at: Callable[[int], int],
) -> list[TwinLink]:
    """Once a horizon's slots have `most_records` to read beyond their look-back, those with fewer twins take turns.

    Each slot has so many `records` in its largest lane, and `horizon_at` gives its horizon in slots.
    """
    links, read, spent = list[TwinLink](), set[tuple[int, int]](), Counter[int]()
    for (later, earlier), _ in sorted(twins.items(), key=lambda each: (-each[1], each[0])):
        reader, is_near = later - later % horizon_at(later), later - earlier < horizon_at(later)
        if not is_near and (reader, earlier) not in read and spent[reader] < most_records:
            read.add((reader, earlier))
            spent[reader] += records.get(earlier, 0)
        gap = (later - earlier) * window_s
        link = TwinLink(later * window_s, (later + 1) * window_s, gap, gap)
        links.append(link if is_near or (reader, earlier) in read else link.taking_turns())
    return links


def uncapped_in(links: Iterable[TwinLink], since: int, until: int) -> Iterator[TwinLink]:
    """Without the marks which say that twins from this time found no room, since a deep search has now linked them."""
    for link in links:
        parts = replace(link, until=min(link.until, since)), replace(link, since=max(link.since, until))
        yield from [link] if link.plain.most else (each for each in parts if each.since < each.until)


def joined(links: Iterable[TwinLink], window_s: int) -> TwinLinks:
    """At most `MOST_LINKS`, which cover all of these."""
    links = set(links)
    turning = _runs((each.plain for each in links if each.in_turns), window_s)
    kept = [*_runs((each for each in links if not each.in_turns), window_s), *map(TwinLink.taking_turns, turning)]
    marks, kept = [each for each in kept if not each.plain.most], [each for each in kept if each.plain.most]
    while (excess := min(len(marks) + len(kept) - MOST_LINKS, len(kept) // 2)) > 0:
        kept = _fewer(kept, excess, window_s)
    return tuple(sorted(chain(marks, kept), key=lambda each: (each.until, each)))


def _fewer(links: list[TwinLink], by: int, window_s: int) -> list[TwinLink]:
    """Joins the neighbours that leave the least to read. Nobody knows how many records that is, so they take turns."""
    links = sorted(links, key=attrgetter("plain"))
    both, taken, wide = list(starmap(_around, pairwise(links))), set[int](), list[TwinLink]()
    areas = [(each.until - each.since) * (each.most - each.least + window_s) for each in both]
    for at in np.argsort(areas, kind="stable")[:by].tolist():
        if taken.isdisjoint((at, at + 1)):
            taken.update((at, at + 1))
            wide.append(both[at].taking_turns())
    return [*wide, *(each for at, each in enumerate(links) if at not in taken)]


def _runs(links: Iterable[TwinLink], window_s: int) -> list[TwinLink]:
    """A steady error's are one, and so are those of a backlog that was stamped in one slot."""
    wide, long = list[TwinLink](), list[TwinLink]()
    for each in sorted(set(links)):
        last = wide[-1] if wide else TwinLink(0, 0)
        if (last.since, last.until) == (each.since, each.until) and 0 < last.most >= each.least - window_s:
            wide[-1] = replace(last, most=max(last.most, each.most))
        else:
            wide.append(each)
    ongoing = list[TwinLink]()
    for each in wide:
        long += (other for other in ongoing if other.until < each.since)
        ongoing = [other for other in ongoing if other.until >= each.since]
        for at, other in enumerate(ongoing):
            both = _around(other, each)
            if other.covers(each) or (both.most - both.least <= window_s and bool(both.least) == bool(both.most)):
                ongoing[at] = both
                break
        else:
            ongoing.append(each)
    return [*long, *ongoing]


def gained(before: TwinLinks, after: TwinLinks) -> Iterator[TwinLink]:
    """The parts of links that are new. One that was joined to another may have gained gaps for its earlier times."""
    for link in set(after).difference(before):
        as_wide = (each for each in before if each.covers(replace(link, until=link.since + 1)))
        if (since := max((each.until for each in as_wide), default=link.since)) < link.until:
            yield replace(link, since=since)


def are_capped(links: TwinLinks, start: int, end: int, kept_from: int = 0) -> bool:
    """Whether the range has twins that it does not read: they take turns, are unknown, or lie before `kept_from`."""
    has_expired = any(since < kept_from for each in links for since, _ in each.across(start, end))
    return has_expired or any(not each.most and each.overlaps(start, end) for each in links)


def far_spans(start: int, end: int, links: TwinLinks, clocks: Clocks, horizon_s: int) -> Iterator[tuple[int, int]]:
    """Where a range's far copies are: across its links, and where a far clock's known error points.

    That also finds the copies under another of a person's names, and those in windows that are still open.
    It has the stamps that are in the range once their error is off, too.
    Of the twins that take turns, it has only those which another range may have had in its look-back.
    """
    for link in links:
        first = max(start, link.since) - 2 * horizon_s if link.in_turns else -FOREVER
        yield from ((max(since, first), until) for since, until in link.earlier(start, end) if first < until)
        yield from link.later(start, end)
    for each in clocks:
        since, until = max(start, each.since), min(end, each.holds_until)
        is_shown = each.is_steady and not (each.against and each.at_times)
        if since < until and is_shown and abs(each.middle) + AGREE_S > horizon_s:
            yield since - each.most - _SLACK_S, until - each.least + _SLACK_S
        if each.is_taken_off and (stamps := each.stamps_for(start, end))[0] < stamps[1]:
            yield int(stamps[0]), int(stamps[1])
