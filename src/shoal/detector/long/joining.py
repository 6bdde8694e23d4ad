"""Which candidates are one campaign: those with much the same people, and those that follow each other about."""

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, at_owners, end_to_end, paired
from shoal.detector.long.keys import SPARE, SPARE_BITS

STEP_S = 300
"""Two acts meet if they are in one room, in the same or neighbouring steps of time."""
STEPS_OFF = 12
"""Meetings so many steps earlier and later show how many chance gives."""
FEWEST_MEETINGS = 8
_STEP_BITS = 24


def same_people(acts: LongActs, team: Team) -> tuple[Array, Array]:
    """The pairs of candidates, in both orders and with themselves, that share half of the smaller one's people."""
    actors = acts.core.take(acts.core.new_actor)
    shape = acts.count, len(acts.history.names)
    table = scipy.sparse.csr_array((actors.ones.astype(np.int64), (actors.rows.candidate, actors.user)), shape)
    shared = (table @ table.T).tocoo()
    one, other, people = _of_pairs(paired(shared.row, shared.col), shared.data, team)
    size = np.bincount(one, people * (one == other), acts.count)
    is_same = 2 * people >= np.minimum(size[one], size[other])
    return one[is_same], other[is_same]


def following(acts: LongActs, team: Team) -> tuple[Array, Array]:
    """The pairs of which one has most of its acts just where and when the other acts, as in a staged talk."""
    step = (acts.ts // STEP_S).astype(np.uint64) & np.uint64((1 << _STEP_BITS) - 1)
    stop = (acts.room >> 8).astype(np.uint64) << np.uint64(_STEP_BITS) | step
    cells = stop << np.uint64(SPARE_BITS) | acts.rows.candidate.astype(np.uint64)
    cells, counts = at_owners(team, cells, acts.ones, _STEP_BITS + SPARE_BITS)
    stop, candidate = (cells >> np.uint64(SPARE_BITS)).astype(np.int64), (cells & SPARE).astype(np.int64)

    def meetings(off: int, weight: int) -> list[Array]:
        low, high = np.searchsorted(stop, stop + off - 1), np.searchsorted(stop, stop + off + 2)
        met = distinct(paired(np.repeat(np.arange(len(stop)), high - low), candidate[ranges(low, high - low)]))
        return [paired(candidate[met >> 32], met & LOW_HALF), weight * counts[met >> 32]]

    pairs, weights = end_to_end([meetings(0, 2), meetings(-STEPS_OFF, -1), meetings(STEPS_OFF, -1)])
    one, other, twice = _of_pairs(pairs, weights, team)
    follows = twice >= np.maximum(team.sum(acts.totals([acts.ones]))[0][one], 2 * FEWEST_MEETINGS)
    return one[follows], other[follows]


def wholes(pairs: tuple[Array, Array], may_join: Array) -> tuple[Array, int]:
    """The number of the whole that each candidate is part of, and how many there are."""
    one, other = (side[may_join[pairs[0]] & may_join[pairs[1]]] for side in pairs)
    links = scipy.sparse.coo_array((np.ones(len(one)), (one, other)), (len(may_join), len(may_join)))
    count, whole = connected_components(links, directed=False)
    return whole.astype(np.int64), count


def _of_pairs(pairs: Array, values: Array, team: Team) -> tuple[Array, Array, Array]:
    """The two candidates of every pair that any seat has, and the team's total for it."""

    def added(parts: list[list[Array]]) -> list[Array]:
        keys, totals = end_to_end(parts)
        return at_owners(Team.solo(), keys, totals)

    pairs, totals = team.combine([pairs.view(np.uint64), values], added)
    return pairs.view(np.int64) >> 32, pairs.view(np.int64) & LOW_HALF, totals
