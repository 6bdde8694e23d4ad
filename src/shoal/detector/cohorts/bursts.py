"""Bursts of arrivals: far more people come to a room in a short time than it usually gets.

The range alone must say what is usual. Everybody who chats is first seen near its start, so first messages are compared
only with earlier ones. Those of people who soon stop, and joins, come evenly and are compared with the whole range.

A range may have only some of its records, as while a backlog comes in. Its *fill* is how the arrivals of all its
rooms are spread over time. A burst must stand out by the fill as well as by the clock.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import ranges, runs
from shoal.collectives.keyed_sum import AskWithSum
from shoal.detector.chance import sigmas
from shoal.detector.cohorts.traits import BY_PROGRAM, Family, People, Traits, once_each
from shoal.records.question import Question
from shoal.records.record import mixed

TICKS, TICK_BITS = 60, 6
WIDTHS = 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20
"""In ticks."""
PASSING_TICKS = 8
FEWEST_ARRIVALS, LEAST_RATIO = 8, 4.0
MARGIN = 4.0
"""The nats by which a burst must beat the best that chance gives, in as many cells as the range has people."""
MOST_IN_A_ROOM = 3
AT_THE_START = 3.0
"""The ends of talks from before the range make its first tick seem to have so many times more passers-by."""
FEWEST_VOTES = 5
"""A fill that rests on fewer rooms' votes is not used, since a raid on one of them would pass for it."""
SUDDEN_S = 25.0
"""The most that a flood of half a minute is spread beyond one tick. An audience nearly always takes longer."""

_PLACE_BITS = 2 * TICK_BITS
_SERIES_BITS = 2
_PARTS = 16
"""The usual number and the spread travel in such parts."""
_STARTS, _ENDS = np.array([(start, start + width) for width in WIDTHS for start in range(TICKS - width + 1)]).T
_ROOMS_AT_ONCE = 256
_VOTE = 1 << 32
"""A room's weight in the fill. Whole numbers add up to the same on any number of seats."""


class Clock(NamedTuple):
    start: int
    tick_s: float

    @classmethod
    def of(cls, question: Question) -> "Clock":
        return cls(question.start, max(question.end - question.start, 1) / TICKS)

    def ticks(self, ts: Array) -> Array:
        return np.asarray(((ts - self.start) / self.tick_s).astype(np.int64).clip(0, TICKS - 1))

    def span(self, burst: int) -> tuple[float, float]:
        """When the burst with that key begins and ends."""
        first, end = divmod(burst % (1 << _PLACE_BITS), 1 << TICK_BITS)
        return self.start + first * self.tick_s, self.start + end * self.tick_s


class Arrivals:
    """A seat's. Its `ask` travels with others, and `bursts` reads the result.

    `visit` is that of the index, or -1 for somebody who only joined. A join counts if nothing of theirs came before it
    in that room, so a return after a netsplit does not. Nor does one that is followed by a talk.
    """

    def __init__(self, people: People, clock: Clock, manners: Traits) -> None:
        moves, self._clock = people.presences, clock
        passes = people.visit_last - people.visit_first <= PASSING_TICKS * clock.tick_s
        order = np.lexsort((moves.is_join, moves.ts))
        move = order[once_each(people.mover[order], moves.room[order])[0]]
        visit = _visits_of(people, people.mover[move], moves.room[move])
        spoke = np.append(people.visit_first, np.inf)[visit]
        counts = moves.is_join[move] & np.append(passes, True)[visit] & (moves.ts[move] <= spoke + clock.tick_s)
        move, said = move[counts], np.append(np.flatnonzero(passes), np.arange(len(passes)))
        self.move, self.visit = np.append(move, np.full_like(said, -1)), np.append(visit[counts], said)
        self.person = np.append(people.mover[move], people.visit_person[said])
        self.room = np.append(moves.room[move], people.visit_room[said])
        self.ts = np.append(moves.ts[move], people.visit_first[said])
        sizes = np.array([len(move), np.count_nonzero(passes), len(passes)])
        self._series = np.repeat(np.array([Family.JOINED, Family.PASSED, Family.ENTERED], np.uint8), sizes)
        is_large = np.append(np.ones(len(move), bool), _speakers(people)[said] >= FEWEST_ARRIVALS)
        self._asked = np.flatnonzero(is_large)
        self._place = (mixed(self.room) << np.uint64(_SERIES_BITS) | self._series) << np.uint64(_PLACE_BITS)
        keys = (self._place | clock.ticks(self.ts).astype(np.uint64))[self._asked]
        bins = people.index.bins
        ends = bins.times[[0, -1]] + [0, bins.length_s - clock.tick_s / 2] if len(bins) else np.array([0, 1e15])
        least = np.log(people.index.totals.users + TICKS) + MARGIN
        fill, answer = _fill(people, clock, passes, manners), partial(_bursts, clock.ticks(ends), least)
        self.ask = AskWithSum.of(keys, np.ones(len(keys), np.uint8), fill, answer, _PLACE_BITS)

    def bursts(self, answer: Array) -> tuple[Traits, Array]:
        """A trait for each arrival in a burst, and which arrival that is."""
        inside = np.flatnonzero(answer[:, 1])
        at, (ticks, size, usual, spread) = self._asked[inside], answer[inside].T
        seconds = (ticks % (1 << TICK_BITS) - (ticks >> TICK_BITS)) * self._clock.tick_s
        key = self._place[at] | ticks.astype(np.uint64)
        traits = Traits.of(self.person[at], key, self._series[at], size, size / seconds)
        is_sudden = (spread / _PARTS - 1) * self._clock.tick_s <= SUDDEN_S
        return traits._replace(usual=(usual / _PARTS).astype(np.float32), is_sudden=is_sudden), at


def _fill(people: People, clock: Clock, passes: Array, manners: Traits) -> Array:
    """This seat's part of it, as series x ticks. Joins are taken to come as messages do.

    Each room has one vote, or less if it is too small for a burst. So a flood of a few rooms hardly changes the fill.
    Nor does one of all rooms, if its accounts post as a program does.
    """
    index, speakers = people.index, _speakers(people)
    is_program = people.counted(manners.person[manners.are(*BY_PROGRAM)]) > 0
    vote = np.minimum(speakers, FEWEST_ARRIVALS) * ~is_program[people.visit_person] * np.int64(_VOTE // FEWEST_ARRIVALS)
    of_message, first = (vote // index.room_size[index.visits]).repeat(people.visit_messages), people.visit_first
    each = (people.ts, of_message), (first, vote // speakers * passes), (first, vote // speakers)
    return np.array([np.bincount(clock.ticks(ts), votes, TICKS) for ts, votes in each], np.int64)


def _speakers(people: People) -> Array:
    return np.asarray(people.index.room_speakers[people.index.visits])


def _visits_of(people: People, person: Array, room: Array) -> Array:
    """Or -1."""
    if not (len(person) and len(people.visit_room)):
        return np.full(len(person), -1)
    keys, wanted = people.visit_room + people.visit_person.astype(np.uint64), room + person.astype(np.uint64)
    order = np.argsort(keys)
    visit = order.take(keys[order].searchsorted(wanted), mode="clip")
    return np.where(keys[visit] == wanted, visit, -1)


def _bursts(heard: Array, least: float, fill: Array, keys: Array, counts: Array) -> Array:
    """For each tick of a room's series: its burst's ends, arrivals, usual number and spread. Or zeros.

    The spread is the ticks that an even burst would need to be as dense, so a stray arrival hardly adds to it.
    `heard` has the first and the last tick in which the network has messages.
    """
    answer, (starts, lengths) = np.zeros((len(keys), 4), np.int32), runs(keys >> np.uint64(_PLACE_BITS))
    series, tick = np.arange(len(starts)).repeat(lengths), (keys % np.uint64(1 << TICK_BITS)).astype(np.intp)
    large = np.flatnonzero(np.bincount(series, counts, len(starts)) >= FEWEST_ARRIVALS)
    for some in np.split(large, range(_ROOMS_AT_ONCE, len(large), _ROOMS_AT_ONCE)) if len(large) else ():
        at = ranges(starts[some], lengths[some])
        row, arrivals = some.searchsorted(series[at]), np.zeros((len(some), TICKS), np.int64)
        arrivals[row, tick[at]] = counts[at]
        family = (keys[starts[some]] >> np.uint64(_PLACE_BITS)) % np.uint64(1 << _SERIES_BITS)
        answer[at] = _in_rooms(arrivals, family, _exposures(arrivals, family, heard, fill), least)[row, tick[at]]
    return answer


def _exposures(arrivals: Array, family: Array, heard: Array, fill: Array) -> Array:
    """2 x series x ticks: the proportions in which arrivals would come, by the clock and by the fill."""
    ticks, first, last = np.arange(TICKS), (arrivals > 0).argmax(1), TICKS - 1 - (arrivals[:, ::-1] > 0).argmax(1)
    first, last = np.minimum(first, heard[0])[:, None], np.maximum(last, heard[1])[:, None]
    by_clock = ((ticks >= first) & (ticks <= last)).astype(float)
    by_clock *= 1 + (family == Family.PASSED)[:, None] * AT_THE_START * 0.75 ** (ticks - first).clip(0)
    votes = fill[family] / _VOTE
    return np.stack([by_clock, np.where(votes.sum(1, keepdims=True) >= FEWEST_VOTES, votes, by_clock)])


def _in_rooms(arrivals: Array, family: Array, exposures: Array, least: float) -> Array:
    """The bursts of a matrix of series x ticks. The clearest is taken first, and is then no part of the usual.

    What is usual in a stretch is the larger number that the two `exposures` give.
    """
    ticks, found = np.arange(TICKS), np.zeros((*arrivals.shape, 4), np.int32)
    is_taken, rows = np.zeros(arrivals.shape, bool), np.arange(len(arrivals))
    at_ends = np.where(family == Family.ENTERED, 1, LEAST_RATIO)[:, None]  # earlier ticks overstate what is usual
    for _ in range(MOST_IN_A_ROOM):
        is_free = ~is_taken[rows]
        came, time, taken = (
            np.cumulative_sum(each, axis=-1, include_initial=True)
            for each in (arrivals[rows] * is_free, exposures[:, rows] * is_free, ~is_free)
        )
        is_open = (came[:, _ENDS] - came[:, _STARTS] >= FEWEST_ARRIVALS) & (taken[:, _ENDS] == taken[:, _STARTS])
        row, window = np.nonzero(is_open)
        start, end = _STARTS[window], _ENDS[window]
        until = np.where(family[rows[row]] == Family.ENTERED, end, TICKS)
        size, inside = came[row, end] - came[row, start], time[:, row, end] - time[:, row, start]
        others, outside = came[row, until] - size + 1, np.maximum(time[:, row, until] - inside, 1e-9)
        odds, rates = (inside / outside).max(0), others / outside
        likely = np.flatnonzero(size >= LEAST_RATIO * others * odds)
        row, start, end, until, size, odds = (each[likely] for each in (row, start, end, until, size, odds))
        nats = (np.square(sigmas(size, came[row, until], odds / (1 + odds))) / 2).round(4)
        order = np.lexsort((-nats, row))
        best = order[runs(row[order])[0]]
        best = best[nats[best] >= least]
        rows = rows[row[best]]
        usual = rates[:, likely[best], None] * exposures[:, rows]
        is_busy = (arrivals[rows] > at_ends[rows] * usual.max(0)) & ~is_taken[rows]
        start = ((ticks + 1) * (~is_busy & (ticks < start[best, None]))).max(1)  # its thin ends belong to it too
        end = np.where(~is_busy & (ticks >= end[best, None]), ticks, TICKS).min(1)
        is_inside = (ticks >= start[:, None]) & (ticks < end[:, None])
        size, usual = (arrivals[rows] * is_inside).sum(1), (usual * is_inside).sum(2).max(0)
        spread = _PARTS * np.square(size) // (np.square(arrivals[rows]) * is_inside).sum(1)
        burst = np.column_stack([start << TICK_BITS | end, size, np.ceil((usual * _PARTS).round(4)), spread])
        found[rows] += is_inside[:, :, None] * burst[:, None].astype(np.int32)
        is_taken[rows] |= is_inside
    return found
