"""Parts a candidate that is really two crews, which have some words in common but neither a site nor a rare name."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, looked_up, paired, places, totals_by
from shoal.detector.long.grow import Grower, OwnKeys
from shoal.detector.long.keys import KeyKind, kind_of
from shoal.detector.long.summary import HOUR_S

KEY_BITS = 7
MOST_KEYS = 1 << KEY_BITS
SILENT_HOURS = 4
"""Accounts that take a script over after a shorter silence are the next shift of the same crew."""
CLOCK_HOURS = 192
"""Hours are counted round a clock this long, which bounds the sums for a range of any length."""


class _Held(NamedTuple):
    """Which of the candidates' `own` keys the acts hold, as pairs of an `act` and a `key`."""

    acts: LongActs
    own: OwnKeys
    act: Array
    key: Array

    def in_acts(self, values: Array) -> Array:
        """Each act's total of a value that each key has."""
        return totals_by(self.act, values[self.key], len(self.acts.ones))

    def sides_of_acts(self, side_of_key: Array) -> Array:
        """An actor goes with all their acts to the side, 1 or -1, whose keys they use more. It is 0 for neither."""
        return np.asarray(np.sign(self.acts.of_actor(self.in_acts(side_of_key))))

    def sides_of_keys(self, side: Array, team: Team) -> Array:
        """A key is on a side if nearly all its uses are."""
        sides = [self.acts.rows.is_core & (side == one) for one in (1, -1)]
        uses = team.sum(np.stack([totals_by(self.key, on[self.act], len(self.own.key)) for on in sides]))
        return np.asarray((uses[0] > 15 * uses[1]).astype(np.int64) - (uses[1] > 15 * uses[0]))


def parted(acts: LongActs, grower: Grower) -> tuple[LongActs, Array]:
    """A collective operation. Also gives the candidates that were parted. Their other halves come last, in order."""
    own, team = grower.own_keys(acts.core), grower.team
    own = own.take(places(own.candidate) < MOST_KEYS)
    entry, key = acts.history.entries_of(own.key)
    act = looked_up(acts.ids, np.cumsum(acts.ones), paired(own.candidate[key], acts.history.keys.visit[entry])) - 1
    held = _Held(acts, own, act[act >= 0], key[act >= 0])
    side = held.sides_of_acts(held.sides_of_keys(held.sides_of_acts(_first_sides(held, team)), team))
    which = _are_two(held, side > 0, team)
    candidate, count = acts.rows.candidate, acts.count + int(which.sum())
    moved = np.where(which[candidate] & (side > 0), (acts.count + np.cumsum(which) - 1)[candidate], candidate)
    return acts.moved(moved, count), np.flatnonzero(which)


def _first_sides(held: _Held, team: Team) -> Array:
    """A side for each key, from how many members use each two keys."""
    acts, own = held.acts, held.own
    used = distinct(paired(np.cumsum(acts.new_actor)[held.act], held.key)[acts.rows.is_core[held.act]])
    shape = len(acts.ones) + 1, len(own.key)
    table = scipy.sparse.csr_array((np.ones(len(used), np.int64), (used >> 32, used & LOW_HALF)), shape)
    both, place = (table.T @ table).tocoo(), places(own.candidate)
    cells = (own.candidate[both.row] << KEY_BITS | place[both.row]) << KEY_BITS | place[both.col]
    side = np.zeros(len(own.key), np.int64)
    side[both.row] = team.keyed(cells.astype(np.uint64), both.data, _best_cuts, 2 * KEY_BITS)
    side = np.sign(team.sum(side))  # a seat may hold a key only in acts outside the core
    return np.asarray(side)


def _best_cuts(cells: Array, members: Array) -> Array:
    """Cuts each candidate around one key's users: the key that leaves most on the lighter side, within or without."""
    cells, sides = cells.astype(np.int64), np.zeros(len(cells), np.int8)
    for low, high in pairwise([*runs(cells >> 2 * KEY_BITS)[0].tolist(), len(cells)]):
        row, column = cells[low:high] >> KEY_BITS & MOST_KEYS - 1, cells[low:high] & MOST_KEYS - 1
        both = np.zeros((row.max() + 1, row.max() + 1), np.int64)
        both[row, column] = members[low:high]
        voices = both.diagonal()
        within, without = 10 * both >= 9 * voices, 10 * both <= np.minimum.outer(voices, voices)
        best = (np.minimum(within @ voices, without @ voices) * voices).argmax()
        sides[low:high] = (within[best].astype(np.int8) - without[best])[row]
    return sides


def _are_two(held: _Held, side: Array, team: Team) -> Array:
    """Whether each candidate's sides are different crews."""
    acts, own, kind = held.acts, held.own, kind_of(held.own.key)
    is_sided, is_pure = held.sides_of_keys(np.where(side, 1, -1), team) != 0, own.uses >= 0.7 * own.in_all
    is_familiar, core = acts.history.visits.is_familiar[acts.rows.visit], acts.rows.is_core
    columns = [
        acts.ones,
        held.in_acts(own.weight),
        held.in_acts(own.weight * is_sided),
        held.in_acts(is_sided) > 0,
        held.in_acts(is_sided & (kind == KeyKind.SITE)) > 0,
        held.in_acts(~is_sided & is_pure & (kind <= KeyKind.SITE)) > 0,
        is_familiar & (held.in_acts(~is_sided & is_pure & (kind == KeyKind.NAME)) > 0),
    ]
    counts = [acts.core.new_actor, *(column[core] for column in columns)]
    people, size, weight, sided_weight, marked, own_site, same_site, same_name = team.sum(
        np.stack([acts.core.histogram(side[core], 2, column) for column in counts])
    )
    by_hour = team.sum(acts.histogram(side * CLOCK_HOURS + acts.ts // HOUR_S % CLOCK_HOURS, 2 * CLOCK_HOURS, core))
    at_one_time, after_silence = _timing(by_hour.reshape(acts.count, 2, CLOCK_HOURS))
    is_bound = (same_site >= 0.3 * size).all(1) | (same_name >= 0.5 * size).all(1) & (own_site < 0.7 * size).any(1)
    scripts_differ = (sided_weight >= 0.6 * weight).all(1)
    each_keeps_its_own = (marked >= 0.7 * size).all(1) & (5 * people.min(1) >= people.sum(1))
    each_keeps_its_own &= after_silence | at_one_time & (size >= 1.5 * people).all(1)
    return np.asarray((people.min(1) >= FEWEST_MEMBERS) & ~is_bound & (scripts_differ | each_keeps_its_own))


def _timing(by_hour: Array) -> tuple[Array, Array]:
    """Whether each candidate's two sides work over the same hours, and whether a silence lies between them."""

    def near_the_other(hours: int) -> Array:
        active = np.logical_or.reduce([np.roll(by_hour > 0, shift, 2) for shift in range(-hours, hours + 1)])
        return np.asarray((by_hour * active[:, ::-1]).sum(2) / np.maximum(by_hour.sum(2), 1))

    return near_the_other(1).max(1) >= 0.6, near_the_other(SILENT_HOURS).min(1) <= 0.05
