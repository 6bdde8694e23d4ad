"""Reads a search's matches from the blocks of the row index, and adds them up. It runs in a thread or in a child.

Rows are counted as they are, but for those that must be counted again from their records: the page's, and any that a
newer record, an alias or a far copy may have changed.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, runs
from shoal.identity.copies import Rows, sharing
from shoal.reading.objects import Hits, Mask, WantedKeys
from shoal.reading.scan import KeysAt
from shoal.records.record import stable_hashes
from shoal.search.counting import RangeNames, TallyAsked
from shoal.search.index import COUNTED, KEY_BITS, ODD, SUMMED_BIN_S, IndexBlock, Lookup, Postings
from shoal.search.tally import MatchTally, NameInUse, PagePlace, PageSide
from shoal.windows.segments.terms import Numbers

MOST_ROWS = 20_000  # of a lane's matches. With more, it takes the blocks' ready sums where it can


class BlockMatches(NamedTuple):
    """A block of the times from `start` to `end`. It `is_settled` if no record is newer than it and may bear on it."""

    block: IndexBlock
    start: int
    end: int
    is_settled: bool
    postings: Sequence[list[Postings]] = ()

    @property
    def most(self) -> int:
        return min(sum(each.count for each in some) for some in self.postings)


class IndexRows(NamedTuple):
    """Rows of several blocks, with their strings numbered as one."""

    flagged: Numbers
    ts: NDArray[np.float64]
    name: Rows
    nick: Rows
    room: Rows
    is_settled: Mask
    is_inside: Mask  # its own block's time, as a copy that does not count need not be
    names: list[str]
    nicks: list[str]
    rooms: list[str]

    @classmethod
    def of(cls, parts: Iterable[tuple[BlockMatches, NDArray[np.void]]], with_nicks: bool = False) -> "IndexRows":
        names, nicks, rooms = (defaultdict[str, int](count().__next__) for _ in range(3))
        columns: list[Sequence[Array]] = [[np.empty(0, each) for each in ("u8", "f8", "i4", "i4", "i4", "?", "?")]]

        def numbered(known: dict[str, int], strings: list[str], places: Array) -> Array:
            return np.fromiter(map(known.__getitem__, strings), np.int32, len(strings)).take(places)

        for (block, start, end, is_settled, _), rows in (each for each in parts if len(each[1])):
            (speakers, speaker), (own_rooms, room) = _few_of(rows["speaker"]), _few_of(rows["room"])
            name = numbered(names, block.names(speakers.tolist()), speaker)
            nick = numbered(nicks, block.nicks(speakers.tolist()), speaker) if with_nicks else name
            room = numbered(rooms, block.rooms(own_rooms.tolist()), room)
            is_inside = (rows["ts"] >= start) & (rows["ts"] < end)
            columns.append((rows["key"], rows["ts"], name, nick, room, np.full(len(rows), is_settled), is_inside))
        flagged, ts, name, nick, room, settled, inside = map(np.concatenate, zip(*columns, strict=True))
        return cls(flagged, ts, name, nick, room, settled, inside, list(names), list(nicks), list(rooms))

    @property
    def keys(self) -> Numbers:
        return self.flagged & KEY_BITS

    def take(self, rows: Mask) -> "IndexRows":
        columns: Sequence[Array] = self[:7]
        flagged, ts, name, nick, room, is_settled, is_inside = (each[rows] for each in columns)
        return IndexRows(flagged, ts, name, nick, room, is_settled, is_inside, self.names, self.nicks, self.rooms)

    def hits(self) -> Hits:
        return Hits(self.keys, stable_hashes(self.names)[self.name])

    def keys_at(self, rows: Mask, window_s: int) -> list[KeysAt]:
        slots, keys = self.ts[rows].astype(np.int64) // window_s, self.keys[rows]
        order = np.argsort(slots)
        starts, _ = runs(slots := slots[order])
        parts = zip(slots[starts].tolist(), np.split(keys[order], starts[1:]), strict=False)
        return [KeysAt(slot, slot, some.tobytes()) for slot, some in parts]


def _few_of(numbers: Array) -> tuple[Array, Array]:
    """At least the distinct numbers, and the place of each number among those. A few are not worth sorting."""
    return (numbers, np.arange(len(numbers))) if len(numbers) <= 16 else np.unique(numbers, return_inverse=True)


def with_postings(blocks: list[BlockMatches], lookup: Lookup) -> list[BlockMatches]:
    """Those that may have a match."""
    return [each._replace(postings=found) for each in blocks if (found := each.block.postings(lookup))]


def parted(
    blocks: list[BlockMatches], lookup: Lookup, asked: TallyAsked
) -> tuple[list[BlockMatches], list[BlockMatches]]:
    """Each with the rows that are to be read, and then those whose ready sums will do for the rest.

    The blocks that are nearest to each of the page's places are read in full.
    """
    if not lookup.is_one_term or sum(each.most for each in blocks) <= MOST_ROWS:
        return blocks, []
    inner = [each for each in blocks if asked.start <= each.start and each.end <= asked.end and each.is_settled]
    older = [each for each in reversed(inner) if each.start <= asked.before.ts]
    newer = [each for each in inner if each.end > asked.since.ts]
    paged = set[int]()
    for some, place, wanted in (older, asked.before, asked.pages[0]), (newer, asked.since, asked.pages[1]):
        for each in some:
            if wanted > 0:
                paged.add(each.start)
                wanted -= 0 if each.start <= place.ts < each.end else each.most // 2  # some rows are not counted
    summed = [each for each in inner if each.start not in paged and each.postings[0][0].section]
    left = {each.start: each._replace(postings=[[each.postings[0][0].unsummed]]) for each in summed}
    return [left.get(each.start, each) for each in blocks], summed


def matching_rows(blocks: list[BlockMatches], with_nicks: bool) -> IndexRows:
    return IndexRows.of(((each, each.block.rows_with(each.postings)) for each in blocks), with_nicks)


def hits_under(blocks: list[tuple[BlockMatches, WantedKeys]]) -> Hits:
    """The rows of each block that have any of the keys beside it."""
    return IndexRows.of((each, each.block.rows_under(keys)) for each, keys in blocks).hits()


def summed_tally(blocks: list[BlockMatches], asked: TallyAsked, names: RangeNames) -> MatchTally:
    """A name that changed hands within a block is left out of that block's busiest."""
    bins, rooms, nicks, is_capped = Counter[int](), Counter[str](), Counter[str](), False
    spoken, bin_s = list[tuple[str, int, int, int]](), max(asked.bin_s, SUMMED_BIN_S)
    for block, start, end, _, ((postings,),) in blocks:
        summed = block.summed(postings)
        for at, number in summed.bins.items():
            bins[at // bin_s * bin_s] += number
        rooms.update(dict(zip(block.rooms(summed.rooms), summed.rooms.values(), strict=True)))
        counts, is_capped = summed.speakers.values(), is_capped or summed.is_capped
        spoken += ((name, start, end, n) for name, n in zip(block.names(summed.speakers), counts, strict=True))
        for nick, number in zip(block.nicks(summed.speakers), counts, strict=True) if asked.people else ():
            nicks[nick] += number * bool(nick)
    numbers, speakers = defaultdict[str, int](count().__next__), Counter[NameInUse]()
    name = np.array([numbers[each[0]] for each in spoken for _ in range(2)], np.int32)
    ts = np.array([edge for _, start, end, _ in spoken for edge in (start, math.nextafter(end, 0))])
    found, speaker_of = names.speakers(list(numbers), name, ts)
    for (first, last), (*_, number) in zip(speaker_of.reshape(-1, 2).tolist(), spoken, strict=True):
        speakers[found[first]] += number * (first == last)
        is_capped |= first != last
    return MatchTally(
        dict(bins), list((+speakers).items()), dict(rooms), dict(+nicks), is_capped=is_capped, bin_s=bin_s
    )


def rows_tally(
    rows: IndexRows,
    recounted: Numbers,
    is_exact: bool,
    asked: TallyAsked,
    names: RangeNames,
    summed: Sequence[BlockMatches],
) -> tuple[MatchTally, Mask]:
    """Of the rows that need no recount, and which rows do.

    A recount takes every record under a key in the slots that it reads, and a key may be used again at any distance.
    So all the rows under a key need one if any does, or if the key is `recounted` for records outside the blocks.
    The sides of its page are empty, and end where its rows, or the blocks that are `summed`, begin.
    """
    keys, is_counted = rows.keys, rows.flagged >= COUNTED
    if not is_exact:
        return MatchTally(), np.ones(len(keys), np.bool_)
    is_aliased = names.are_aliased(rows.names)[rows.name]
    is_doubtful = is_aliased & (rows.flagged & ODD > 0)
    is_doubtful[names.near_guesses(hashes := rows.hits().names, rows.ts, is_aliased)] = True
    is_doubtful[np.flatnonzero(is_counted)[sharing((keys + hashes)[is_counted])[0]]] = True
    if not is_counted.all():  # the copy that counts may lie outside the blocks, and lack the tag or the word
        named = keys + hashes
        is_doubtful[~is_counted] |= asked.tag is not None or ~np.isin(named[~is_counted], named[is_counted])
    is_doubtful |= WantedKeys(np.append(recounted, keys[is_doubtful])).has(keys)
    left = np.flatnonzero(is_counted & ~is_doubtful & (rows.ts >= asked.start) & (rows.ts < asked.end))
    speakers, speaker_of = names.speakers(rows.names, rows.name[left], rows.ts[left])
    if asked.people is not None:
        aliased = [each for each in speakers if each.spell]
        people = dict(zip(aliased, names.people(aliased), strict=True)) if aliased else {}
        is_theirs = np.isin(speaker_of, [at for at, e in enumerate(speakers) if people.get(e, e.name) in asked.people])
        left, speaker_of = left[is_theirs], speaker_of[is_theirs]
    older = min((-each.end for each in summed if each.start <= asked.before.ts), default=math.inf)
    newer = min((math.nextafter(each.start, 0) for each in summed if each.end > asked.since.ts), default=math.inf)
    before, is_before = _nearest(-rows.ts[left], -asked.before.ts, asked.pages[0], older)
    after, is_after = _nearest(rows.ts[left], asked.since.ts, asked.pages[1], newer)
    is_doubtful |= WantedKeys(keys[left[is_before | is_after]]).has(keys)
    left, speaker_of = left[is_kept := ~is_doubtful[left]], speaker_of[is_kept]

    def by_string(strings: Sequence[str], numbers: Array) -> dict[str, int]:
        return {strings[at]: n for at, n in zip(*(each.tolist() for each in counts_of(numbers)), strict=True)}

    starts, in_bins = counts_of(rows.ts[left].astype(np.int64) // asked.bin_s * asked.bin_s)
    nicks = by_string(rows.nicks, rows.nick[left]) if asked.people else {}
    tally = MatchTally(
        dict(zip(starts.tolist(), in_bins.tolist(), strict=True)),
        [(speakers[at], n) for at, n in zip(*(each.tolist() for each in counts_of(speaker_of)), strict=True)],
        by_string(rows.rooms, rows.room[left]),
        {nick: number for nick, number in nicks.items() if nick},
        PageSide([], None if before is None else PagePlace(-before)),
        PageSide([], None if after is None else PagePlace(math.nextafter(after, math.inf))),
    )
    return tally, is_doubtful


def _nearest(distance: NDArray[np.float64], place: float, most: int, limit: float) -> tuple[float | None, Mask]:
    """So many beyond the place, with all that tie with it or with the last, but none beyond the `limit`.

    First comes how far those reach, unless nothing is further.
    """
    if len(beyond := distance[distance > place]) > most:
        limit = min(limit, np.partition(beyond, most - 1).item(most - 1))
    return None if limit == math.inf else limit, (distance >= place) & (distance <= limit)
