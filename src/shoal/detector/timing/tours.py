"""Casts that stage one talk in room after room, each account always with its own line.

No two of them share words, so no keyword shows them. What they share is their stops: the same rooms at the same times.
A line is on tour if its sender posts it once in each of several rooms, and says little else. The stops of all such
lines meet at one seat, and a cast's are then confirmed beside the other candidates, as a signature's words.
"""

import math

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, matches, ranges, runs
from shoal.detector.confirm.counter import stops_of
from shoal.detector.confirm.learn import FEWEST_SAYERS, key_of
from shoal.detector.confirm.match import MatchedMessages, fixed
from shoal.detector.confirm.profile import ALIKE, MOST
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.index.bins import BIN_BITS, MAX_BINS
from shoal.detector.index.tokens import Index

FEWEST_STOPS, MOST_STOPS = 4, 32
REACH = 3
"""In bins: how far from the middle of a talk its lines may be."""
FEWEST_TIMES = 3
"""A cast's talks are held at so many separate times. One that is in all its rooms at once may be a bridge's copy."""
LONGEST_BIN_S = 60
"""In wider bins, people with the same daily round would seem to travel together."""


class Tours:
    """One seat's lines that are on tour. Their messages are in order of line and room."""

    def __init__(self, index: Index) -> None:
        self._index = index
        self._message, self._lengths = _on_tour(index)
        self._line = np.arange(len(self._lengths)).repeat(self._lengths)
        self._stop = stops_of(index, self._message).astype(np.int64)
        self._by_room = np.argsort(self._stop)
        self._rooms = self._stop[self._by_room] >> BIN_BITS

    def routes(self) -> Array:
        """A row for each line, with its first stops in order of room, and then zeros."""
        routes = np.zeros((len(self._lengths), MOST_STOPS), np.uint32)
        place = ranges(np.zeros_like(self._lengths), self._lengths)
        fits = place < MOST_STOPS
        routes[self._line[fits], place[fits]] = self._stop[fits]
        return routes

    def casts(self, routes: Array) -> list[Signature]:
        """From the whole team's routes."""
        crews = (routes[lines] for stop in range(FEWEST_STOPS) for lines in _meeting_at(stop, routes))
        casts = [(_shared_stops(crew), len(crew)) for crew in crews]
        return [self.signature(stops, size) for stops, size in casts if _separate_times(stops) >= FEWEST_TIMES]

    def signature(self, stops: Array, size: int) -> Signature:
        bins = len(self._index.bins)
        return Signature(
            words=stops,
            weights=np.zeros((len(stops), 2)),
            rates=np.zeros(bins),
            leaning=no_leaning(bins),
            key=key_of(stops, size),
            size=size,
            least_evidence=math.log(self._index.totals.users),
            by_ticks=True,
            on_tour=True,
        )

    def match(self, signatures: Signatures) -> MatchedMessages:
        each = zip(signatures.each_words(), signatures.least_evidence.tolist(), strict=True)
        found = [self._match(signatures.words[at].astype(np.int64), least) for at, least in each]
        return MatchedMessages.of([acts for acts, _ in found], [evidence for _, evidence in found])

    def _match(self, stops: Array, least: float) -> tuple[Array, int]:
        """Chance is a sender who sprays as many rooms, the larger ones first, at any time."""
        index, lines = self._index, len(self._lengths)
        place, stop = matches(self._rooms, stops >> BIN_BITS)
        at = self._by_room[place]
        is_near = np.abs(stops[stop] - self._stop[at]) <= REACH
        stop, message, line = stop[is_near], self._message[at[is_near]], self._line[at[is_near]]
        at_that_time = np.convolve(index.bins.shares, np.ones(2 * REACH + 1))[REACH + stops[stop] % MAX_BINS]
        in_that_room = np.minimum(self._lengths[line] * index.room_size[message] / index.totals.messages, 1)
        evidence = np.bincount(line, fixed(-np.log(at_that_time * in_that_room)), lines)
        kept = np.bincount(line, minlength=lines)
        follows = kept >= np.maximum(FEWEST_STOPS, ALIKE * np.minimum(self._lengths, MOST_STOPS))
        member = follows & (evidence > fixed(np.array(least)))
        return np.sort(message[member[line]]), int(evidence[member].sum())


def _on_tour(index: Index) -> tuple[Array, Array]:
    """The lines' messages, and how many each has. A text that many accounts copy shows by its words."""
    if index.bins.length_s > LONGEST_BIN_S:
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    visitors = index.user[firsts(index.user) | firsts(index.room)]
    roamers = np.flatnonzero(np.bincount(visitors) >= FEWEST_STOPS).astype(index.user.dtype)
    message = ranges(index.user.searchsorted(roamers), index.activity[roamers])
    message = message[~index.copied[message] & (index.length[message] > 0)]
    text = index.table.text[index.row[message]]
    order = np.lexsort((index.room[message], text, index.user[message]))
    message, user = message[order], index.user[message[order]]
    is_new = firsts(user) | firsts(text[order])
    starts, lengths = runs(np.cumsum(is_new))
    rooms = np.add.reduceat(is_new | firsts(index.room[message]), starts, dtype=np.int64)
    tours = (rooms >= FEWEST_STOPS) & (rooms >= MOST * lengths)
    tours &= 2 * np.bincount(user[starts], lengths * tours)[user[starts]] > index.activity[user[starts]]
    return message[tours.repeat(lengths)], lengths[tours]


def _meeting_at(stop: int, routes: Array) -> list[Array]:
    """Sets of lines that begin with the same rooms, and are in this one of them at one time."""
    rooms, bins = routes[:, :FEWEST_STOPS].T >> BIN_BITS, (routes[:, stop] % MAX_BINS).astype(np.int64)
    order = np.lexsort((bins, *rooms))
    is_new = np.any([firsts(room[order]) for room in rooms], 0) | (np.diff(bins[order], prepend=0) > REACH)
    starts, lines = runs(np.cumsum(is_new))
    return [order[starts[at] : starts[at] + lines[at]] for at in np.flatnonzero(lines >= FEWEST_SAYERS)]


def _shared_stops(routes: Array) -> Array:
    """The middle of the talk in each room that most of the routes have."""
    stops = np.sort(routes[routes > 0]).astype(np.uint64)
    starts, lines = runs(stops >> np.uint64(BIN_BITS))
    return np.asarray(stops[(starts + lines // 2)[2 * lines > len(routes)]])


def _separate_times(stops: Array) -> int:
    times, last = 0, -MAX_BINS
    for bin_ in sorted((stops % MAX_BINS).tolist()):
        if bin_ >= last + REACH:
            times, last = times + 1, bin_
    return times
