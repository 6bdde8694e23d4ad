"""Parts a candidate that is several crews, which have some words in common, but no site."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, WHOLE, components, paired, places, totals_by
from shoal.detector.long.keys import KeyKind, kind_of
from shoal.detector.long.own_keys import HeldKeys, OwnKeys
from shoal.detector.long.summary import HOUR_S

KEY_BITS = 7
MOST_KEYS = 1 << KEY_BITS
WORDS_OF_A_SCRIPT = 3.5
"""People who use so many of a candidate's usual words belong with it, whatever phrases they make of them."""
SILENT_HOURS = 4
"""Accounts that take a script over after a shorter silence are the next shift of the same crew."""
CLOCK_HOURS = 192
"""Hours are counted round a clock this long, which bounds the sums for a range of any length."""


class _Sides(NamedTuple):
    """Candidates x sides. `script` is the weight of the acts' keys but for links, and `own_script` of the side's own.

    The rest count acts: with any key of their side's, and with a link or site that both sides have.
    `site_uses` is the square of the acts if they all have one site.
    """

    people: Array
    acts: Array
    script: Array
    own_script: Array
    marked: Array
    site_uses: Array
    same_site: Array


def untied(held: HeldKeys, team: Team) -> LongActs:
    """A collective operation. People whose keys tie them to each other, and to none of the rest, become a candidate."""
    acts, binds, keys = held.acts, held.own.binds, len(held.own.key)
    actor, key = (np.cumsum(acts.new_actor) - 1)[held.act[binds[held.key]]], held.key[binds[held.key]]
    some_key = np.full(int(acts.new_actor.sum()), keys)
    some_key[actor] = key

    def merge(parts: list[Array]) -> Array:
        return components(np.tile(np.arange(keys + 1), len(parts)), np.concatenate(parts), keys + 1)

    knot = team.combine(components(key, some_key[actor], keys + 1), merge)[some_key][np.cumsum(acts.new_actor) - 1]
    whole = team.sum(acts.totals([acts.ones]))[0][held.own.candidate]
    is_general = (held.own.uses >= 0.6 * whole) & ~binds
    counts = acts.new_actor, acts.ones, held.in_acts(binds) > 0, held.in_acts(is_general)
    people, size, tied, general = team.sum(np.stack([totals_by(knot, count, keys + 1) for count in counts]))
    has_the_script = (general >= WORDS_OF_A_SCRIPT * size) & (size < 0.5 * np.append(whole, 0))
    stands = (people >= FEWEST_MEMBERS) & (tied >= 0.6 * size) & ~has_the_script
    moved = np.where(stands[knot], (acts.count + np.cumsum(stands) - 1)[knot], acts.rows.candidate)
    return acts.moved(moved, acts.count + int(stands.sum()))


def parted(acts: LongActs, own: OwnKeys, team: Team) -> tuple[LongActs, Array]:
    """A collective operation, for crews that do share phrases. Also says which were halved: their halves come last."""
    held = HeldKeys.of(acts, own.take(places(own.candidate) < MOST_KEYS))
    side = _sides_of_acts(held, _sides_of_keys(held, _sides_of_acts(held, _first_sides(held, team)), team))
    which = _are_two(held, side > 0, team)
    candidate, count = acts.rows.candidate, acts.count + int(which.sum())
    moved = np.where(which[candidate] & (side > 0), (acts.count + np.cumsum(which) - 1)[candidate], candidate)
    return acts.moved(moved, count), np.flatnonzero(which)


def _sides_of_acts(held: HeldKeys, side_of_key: Array) -> Array:
    """An actor goes with all their acts to the side, 1 or -1, whose keys they use more. It is 0 for neither."""
    return np.asarray(np.sign(held.acts.of_actor(held.in_acts(side_of_key))))


def _sides_of_keys(held: HeldKeys, side: Array, team: Team) -> Array:
    """A key is on a side if nearly all its uses are."""
    sides = [held.acts.rows.is_core & (side == one) for one in (1, -1)]
    uses = team.sum(np.stack([totals_by(held.key, on[held.act], len(held.own.key)) for on in sides]))
    return np.asarray((uses[0] > 15 * uses[1]).astype(np.int64) - (uses[1] > 15 * uses[0]))


def _first_sides(held: HeldKeys, team: Team) -> Array:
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


def _are_two(held: HeldKeys, side: Array, team: Team) -> Array:
    """Whether each candidate's sides are different crews: with their own scripts, or each with its own part of one."""
    acts, own, kind, core = held.acts, held.own, kind_of(held.own.key), held.acts.rows.is_core
    is_sided, is_link = _sides_of_keys(held, np.where(side, 1, -1), team) != 0, kind <= KeyKind.SITE
    columns = _Sides(
        people=acts.new_actor,
        acts=acts.ones,
        script=held.in_acts(own.weight * ~is_link),
        own_script=held.in_acts(own.weight * (is_sided & ~is_link)),
        marked=held.in_acts(is_sided) > 0,
        site_uses=held.in_acts(own.uses * (is_sided & (kind == KeyKind.SITE))),
        same_site=held.in_acts(~is_sided & is_link & own.binds) > 0,
    )
    counts = [acts.core.new_actor, *(column[core] for column in columns[1:])]
    of = _Sides(*team.sum(np.stack([acts.core.histogram(side[core], 2, column) for column in counts])))
    by_hour = team.sum(acts.histogram(side * CLOCK_HOURS + acts.ts // HOUR_S % CLOCK_HOURS, 2 * CLOCK_HOURS, core))
    at_one_time, after_silence = _timing(by_hour.reshape(acts.count, 2, CLOCK_HOURS))
    is_bound = (of.same_site >= 0.3 * of.acts).all(1)
    scripts_differ = (of.own_script >= np.maximum(0.6 * of.script, 1.5 * WHOLE * of.acts)).all(1)
    are_few = (5 * of.people.min(1) >= of.people.sum(1)) | (of.site_uses >= 0.7 * of.acts**2).all(1)
    keep_to_it = after_silence | at_one_time & (of.acts >= 1.5 * of.people).all(1)
    parts_differ = (of.marked >= 0.7 * of.acts).all(1) & are_few & keep_to_it
    return np.asarray((of.people.min(1) >= FEWEST_MEMBERS) & ~is_bound & (scripts_differ | parts_differ))


def _timing(by_hour: Array) -> tuple[Array, Array]:
    """Whether each candidate's two sides work over the same hours, and whether a silence lies between them."""

    def near_the_other(hours: int) -> Array:
        active = np.logical_or.reduce([np.roll(by_hour > 0, shift, 2) for shift in range(-hours, hours + 1)])
        return np.asarray((by_hour * active[:, ::-1]).sum(2) / np.maximum(by_hour.sum(2), 1))

    are_mixed = (near_the_other(1).max(1) >= 0.6) | (near_the_other(2 * SILENT_HOURS).min(1) >= 0.85)
    return are_mixed, near_the_other(SILENT_HOURS).min(1) <= 0.05
