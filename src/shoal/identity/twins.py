"""Rule 5: finds copies that lie over a horizon apart, and links their slots so that both ranges read all of them.

Such *twins* have the same name, id, room and first keyword, and no relay in common. A link only says where to read.
What the rows there are copies of is left to the other rules.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays.runs import firsts, ranges
from shoal.identity.clocks import AGREE_S, Clocks
from shoal.records.marks import NO_RELAY
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table

MOST_LINKS = 1024  # in the head. A steady error needs one, however long it lasts
_SLACK_S = round(4 * AGREE_S)
_LOW = np.uint32(2**16 - 1)


class Keys(NamedTuple):
    """For each of an object's messages in each slot, by `key`: some bits of its least and of its greatest mark."""

    key: NDArray[np.uint64]
    slot: NDArray[np.uint32]
    marks: NDArray[np.uint32]

    @classmethod
    def of(cls, table: Table, window_s: int) -> "Keys":
        starts, mark, _ = table.sightings(np.arange(len(table)))
        least, greatest = mark[starts[:-1]], mark[starts[1:] - 1]
        first_word = np.append(table.words, np.uint64(0))[table.word_starts[:-1]] * (np.diff(table.word_starts) > 0)
        key = stable_hashes(table.names)[table.user]
        for column in table.id, table.room, first_word:
            key = mixed(key) + column
        slot, named = (table.ts // window_s).astype(np.uint32), np.flatnonzero(least != NO_RELAY)
        keys = cls(mixed(key), slot, least << np.uint32(16) | greatest & _LOW)
        keys = keys.at(named[np.lexsort((keys.marks[named], slot[named], keys.key[named]))])
        return keys.at(np.flatnonzero(firsts(keys.key) | firsts(keys.slot)))

    @classmethod
    def joined(cls, parts: Sequence["Keys"]) -> "Keys":
        keys = cls(*map(np.concatenate, zip(*parts, strict=True)))
        return keys.at(np.argsort(keys.key))

    def at(self, places: NDArray[np.intp]) -> "Keys":
        return Keys(self.key[places], self.slot[places], self.marks[places])

    def thinned(self, most: int) -> "Keys":
        """The lowest, so that different objects keep the same messages."""
        return self.at(np.arange(most)) if most < len(self.key) else self


def twins_between(new: Keys, retained: Iterable[Keys], least_slots: int) -> Counter[tuple[int, int]]:
    """How many twins each later and earlier slot have. Two sets of relays with one end in common share a relay."""
    found = Counter[tuple[int, int]]()
    for old in retained if len(new.key) else ():
        first = np.searchsorted(new.key, old.key)
        old, first = old.at(places := np.flatnonzero(new.key.take(first, mode="clip") == old.key)), first[places]
        lengths = np.searchsorted(new.key, old.key, "right") - first
        ours, theirs = new.at(ranges(first, lengths)), old.at(np.repeat(np.arange(len(first)), lengths))
        later, earlier, unlike = (
            np.maximum(ours.slot, theirs.slot),
            np.minimum(ours.slot, theirs.slot),
            ours.marks ^ theirs.marks,
        )
        are_twins = (later - earlier >= least_slots) & (unlike > _LOW) & (unlike & _LOW > 0)
        found.update(zip(later[are_twins].tolist(), earlier[are_twins].tolist(), strict=True))
    return found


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

    With no such gap, it says that they have twins which found no room.
    """

    since: int
    until: int
    least: int = 0
    most: int = 0

    def across(self, start: int, end: int) -> Iterator[tuple[int, int]]:
        """Where the twins of the messages from `start` to `end` are."""
        earlier = max(start, self.since) - self.most, min(end, self.until) - self.least
        later = max(start + self.least, self.since), min(end + self.most, self.until)
        if self.most and start < self.until and self.since < end:
            yield earlier
        if self.most and later[0] < later[1]:
            yield later

    def covers(self, other: "TwinLink") -> bool:
        return (
            self.since <= other.since < other.until <= self.until
            and self.least <= other.least <= other.most <= self.most
        )


TwinLinks = tuple[TwinLink, ...]


def links_for(twins: Counter[tuple[int, int]], window_s: int, most_slots: int) -> list[TwinLink]:
    """Those with the most twins come first, as far as they have a range read `most_slots` more."""
    links, slots = list[TwinLink](), set[int]()
    for (later, earlier), _ in sorted(twins.items(), key=lambda each: (-each[1], each[0])):
        if len(slots) < most_slots:
            slots.add(earlier)
        gap = (later - earlier) * window_s if earlier in slots else 0
        links.append(TwinLink(later * window_s, (later + 1) * window_s, gap, gap))
    return links


def joined(links: Iterable[TwinLink], window_s: int) -> TwinLinks:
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
            both = TwinLink(
                other.since, max(other.until, each.until), min(other.least, each.least), max(other.most, each.most)
            )
            if other.covers(each) or (both.most - both.least <= window_s and bool(both.least) == bool(both.most)):
                ongoing[at] = both
                break
        else:
            ongoing.append(each)
    long = sorted(chain(long, ongoing), key=lambda each: (each.until, each))
    if lost := long[: -MOST_LINKS + 1] * (len(long) > MOST_LINKS):
        long[: len(lost)] = [TwinLink(min(each.since - each.most for each in lost), lost[-1].until)]
    return tuple(long)


def are_capped(links: TwinLinks, start: int, end: int) -> bool:
    return any(not each.most and each.since < end and start < each.until for each in links)


def far_spans(start: int, end: int, links: TwinLinks, clocks: Clocks, horizon_s: int) -> Iterator[tuple[int, int]]:
    """Where a range's far copies are: across its links, and where a far clock's known error points.

    That also finds the copies under another of a person's names, and those in windows that are still open.
    """
    yield from chain.from_iterable(each.across(start, end) for each in links)
    for each in clocks:
        since, until = max(start, each.since), min(end, each.holds_until)
        if since < until and each.is_steady and abs(each.middle) + _SLACK_S > horizon_s:
            yield since - each.most - _SLACK_S, until - each.least + _SLACK_S
