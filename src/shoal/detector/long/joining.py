"""Which candidates are one campaign: those with the same people or site, or that follow each other about."""

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, at_owners, components, end_to_end, paired, totals_by
from shoal.detector.long.keys import SPARE, SPARE_BITS, KeyKind, kind_of
from shoal.detector.long.own_keys import PURE, OwnKeys
from shoal.detector.long.summary import HOUR_S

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


def same_site(acts: LongActs, own: OwnKeys, team: Team) -> tuple[Array, Array]:
    """The pairs that both have a link or site in most of their acts, which hardly anybody else posts."""
    key, size = np.unique(own.key, return_inverse=True)[1], team.sum(acts.totals([acts.ones]))[0]
    is_theirs = totals_by(key, own.uses, 0)[key] >= PURE * own.in_all
    own = own.take(is_theirs & (kind_of(own.key) <= KeyKind.SITE) & (2 * own.uses >= size[own.candidate]))
    own = own.take(np.argsort(own.key))
    is_same = own.key[1:] == own.key[:-1]
    return own.candidate[1:][is_same], own.candidate[:-1][is_same]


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
    by_room, by_hour = team.sum(
        np.stack([acts.histogram(at % 97, 97, acts.ones) for at in (acts.room, acts.ts // HOUR_S)])
    )
    size = by_room.sum(1)
    roams = 2 * np.maximum(by_room.max(1), by_hour.max(1)) < size  # two raids may meet once by chance
    follows = roams[one] & (twice >= np.maximum(size[one], 2 * FEWEST_MEETINGS))
    return one[follows], other[follows]


def wholes(pairs: tuple[Array, Array], may_join: Array) -> tuple[Array, int]:
    """The number of the whole that each candidate is part of, and how many there are."""
    one, other = (side[may_join[pairs[0]] & may_join[pairs[1]]] for side in pairs)
    leaders, whole = np.unique(components(one, other, len(may_join)), return_inverse=True)
    return whole, len(leaders)


def _of_pairs(pairs: Array, values: Array, team: Team) -> tuple[Array, Array, Array]:
    """The two candidates of every pair that any seat has, and the team's total for it."""

    def added(parts: list[list[Array]]) -> list[Array]:
        keys, totals = end_to_end(parts)
        return at_owners(Team.solo(), keys, totals)

    pairs, totals = team.combine([pairs.view(np.uint64), values], added)
    return pairs.view(np.int64) >> 32, pairs.view(np.int64) & LOW_HALF, totals
