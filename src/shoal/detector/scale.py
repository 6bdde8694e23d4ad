"""From screened entries to the tensor that Tucker3 sees."""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, runs
from shoal.collectives.keyed_sum import Ask
from shoal.collectives.team import Team
from shoal.detector.company import in_company
from shoal.detector.confirm.signature import FLOOD
from shoal.detector.index.bins import BIN_BITS, FINEST_S
from shoal.detector.index.tokens import Index
from shoal.detector.screen.entries import FULL_WEIGHT, Entries
from shoal.detector.screen.marks import FEWEST_USERS
from shoal.tucker.tensor import Sparse

ENTRY = 16 * FULL_WEIGHT
"""The mass of one entry of full weight."""
USER_FLOOR, CELL_FLOOR = 2 * ENTRY, 6 * ENTRY
"""Added to a user's and a cell's mass before scaling, so that a few stray entries make a weak component."""

MOST_REPEATS = 2
"""One user's entries in one cell count as at most this many, so that only several users can fill a cell."""
SLOW_REPEATS = 4
"""The same for entries in no burst, in a range of wider bins than the finest: they are all that a slow campaign has.
A shorter range would only gain thousands of people's subjects as seeds."""
FULL_CELL = 256 * ENTRY
"""A fuller cell is sampled down to this, by users' names, so that a crowd's size costs nothing."""
_KEYWORD_BITS = 63 - BIN_BITS
_UNIT, _FINE_BITS = 1024, 20
_IN_COMPANY, _ALONE = 1, 2


class Floors(NamedTuple):
    """The least energy of a component, in all and beside its strongest keyword; and what a keyword must promise, with
    other keywords and without. A component with as many users as a `flood` is not sliced by smaller ones.

    A user's total grows with the root of their messages. With `counts_repeats`, so does the mass of a keyword that they
    say very often, or posting more of the same would hide it. Without, a talker's constant words count for little.
    """

    component: float
    breadth: float
    keyword: float
    lone_keyword: float
    flood: float = math.inf
    counts_repeats: bool = False


CLEAR = Floors(component=0.0201, breadth=0, keyword=0.015, lone_keyword=0.08, flood=FLOOD, counts_repeats=True)
"""For screened entries. A tight group's component has up to 1, and a minority of one room's regulars about 0.04."""
FAINT = Floors(component=0.00351, breadth=0.00121, keyword=0.002, lone_keyword=0.003)
"""For unscreened entries, where a subject is a small part of what its people say, and has several words."""


class Scaled(NamedTuple):
    """For each of the tensor's entries: its message, and how many entries it stands for in the sample, or 0."""

    tensor: Sparse
    message: Array
    stands_for: Array


def scaled(index: Index, entries: Entries, team: Team, floors: Floors = CLEAR) -> Scaled:
    """The tensor of the keywords that could make a component, however many those are.

    Dividing by the roots of a user's and a cell's totals gives any tight group a singular value near 1, whatever its
    size, so large groups do not crowd out small ones.
    """
    word, user, timed = entries.keyword, index.user.take(entries.message), np.flatnonzero(entries.timed)
    bin_ = np.zeros(len(word), np.uint8)  # Entries in no burst all go to the first: a cell to each would link nobody.
    bin_[timed] = index.bin[entries.message[timed]]
    new_word = firsts(word)
    new_user = new_word | firsts(user)
    long_range = index.bins.length_s > FINEST_S
    if long_range:  # Over hours, people have so many habits that those hide whether a keyword is in company.
        floors = floors._replace(lone_keyword=min(floors.lone_keyword, floors.keyword))
    pairs = np.flatnonzero(new_user)
    times = np.diff(pairs, append=len(word)).astype(np.int32)
    repeats, most = _repeats(pairs, times, bin_), np.full(len(word), SLOW_REPEATS if long_range else MOST_REPEATS, "u1")
    most[timed] = MOST_REPEATS
    counted = np.minimum(repeats, most).astype(float)
    many = np.flatnonzero((repeats > index.bins.many_repeats) & ~entries.timed & floors.counts_repeats)
    counted[many] *= np.sqrt(repeats[many] / index.bins.many_repeats)
    mass = np.floor(ENTRY // FULL_WEIGHT * counted * entries.weight / repeats) + 1
    of_pair = np.add.reduceat(mass, pairs)
    own = np.bincount(user[pairs], of_pair, len(index.activity))
    user_total = np.repeat((own + ENTRY * np.sqrt(index.activity) + USER_FLOOR)[user[pairs]], times)
    weight = entries.weight / FULL_WEIGHT
    filled = mass * weight**2 / user_total
    columns = filled * np.repeat(own[user[pairs]], times), filled * np.repeat(of_pair, times)
    spells = np.flatnonzero(new_word | firsts(bin_))
    energies = [_carried(each, pairs, times) if floors.counts_repeats else each for each in columns]
    values = np.column_stack([np.add.reduceat(each.astype(np.int64), spells) for each in (mass, *energies, new_user)])
    weighed, accompanied = team.ask(
        Ask.scrambled(word[spells] << np.uint64(BIN_BITS) | bin_[spells], values, partial(_weigh, floors), BIN_BITS),
        in_company(word, user, entries.timed, entries.weight),
        is_light=True,
    )
    cell_total, promise = (np.repeat(column, np.diff(spells, append=len(word))) for column in weighed.T)
    at = np.flatnonzero(promise + accompanied >= _ALONE)
    tensor = Sparse(
        subject=user[at],
        variable=word[at],
        bin=bin_[at],
        value=(weight[at] * mass[at] / np.sqrt(user_total[at] * cell_total[at])).astype(np.float32),
        shape=(len(index.activity), 1 << _KEYWORD_BITS, len(index.bins)),
    )
    stands_for = np.maximum(1, cell_total[at] / FULL_CELL)
    return Scaled(tensor, entries.message[at], np.where(index.draw[tensor.subject] * stands_for < 1, stands_for, 0))


def _carried(values: Array, pairs: Array, times: Array) -> Array:
    """As whole numbers, which add up alike on any seats. Each fraction is carried on to its user's next entry of the
    word, since the more often a word is said, the smaller each entry is.
    """
    fine = (values * (1 << _FINE_BITS)).astype(np.int64)
    fractions = fine & (1 << _FINE_BITS) - 1
    before = np.cumsum(fractions) - fractions
    return np.asarray(fine + (before - np.repeat(before[pairs], times) & (1 << _FINE_BITS) - 1) >> _FINE_BITS)


def _repeats(pairs: Array, times: Array, bin_: Array) -> Array:
    """For each entry, how many its user has in its cell. Each user's entries of a word are so many `times` in a row."""
    later = np.flatnonzero(bin_ > 0)
    pair = np.searchsorted(pairs, later, "right") - 1
    repeats = np.repeat(times - np.bincount(pair, minlength=len(pairs)).astype(np.int32), times)
    _, cell, counts = np.unique(pair << BIN_BITS | bin_[later], return_inverse=True, return_counts=True)
    repeats[later] = counts[cell]
    return repeats


def _weigh(floors: Floors, cells: Array, totals: Array) -> Array:
    """Each cell's total, and whether its word promises a component: alone, among words like it, or (0) not at all."""
    mass, users = totals[:, :1], totals[:, 3:]
    starts, lengths = runs(cells >> np.uint64(BIN_BITS))
    filled = np.add.reduceat(totals[:, 1:3] * (_UNIT * mass // (mass + CELL_FLOOR)), starts)
    energies = filled / np.add.reduceat(mass, starts) / _UNIT * (np.add.reduceat(users, starts) >= FEWEST_USERS - 1)
    promise = np.where(energies[:, 1] > floors.lone_keyword, _ALONE, _IN_COMPANY * (energies[:, 0] > floors.keyword))
    return np.column_stack([mass + CELL_FLOOR, np.repeat(promise, lengths)])
