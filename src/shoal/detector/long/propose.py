"""From screened keys to first guesses: Tucker3 finds the keys that the same people use, and each set gives a seed.

The tensor has one time bin. With a bin for each hour, a slow campaign has one entry in each cell and falls to pieces.
"""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, matches, runs
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import paired, places, totals_by
from shoal.detector.long.history import LongHistory
from shoal.detector.long.keys import KeyKind, kind_of
from shoal.detector.long.screen import Watched
from shoal.records.record import mixed, stable_hashes
from shoal.tucker.decompose import decompose
from shoal.tucker.hosvd import Block
from shoal.tucker.tensor import Sparse
from shoal.tucker.varimax import tie_breaks

MOST_REPEATS = 4
USER_FLOOR, KEY_FLOOR = 2, 6
"""Added to a user's and a key's entries before scaling, so that a few stray entries make a weak component."""
FULL_KEY, FULL_TENSOR = 256, 1 << 18
"""Keys with more entries, each or together, are sampled down by users' names. So the root's work is bounded."""
FULL_USER = 64
LEAST_ENERGY = 0.0201
LEAST_LOADING = 0.2003


def seeds(history: LongHistory, watched: Watched, team: Team) -> tuple[LongActs, float]:
    """A collective operation. A seed is the odd or habitual uses of one key. Also gives the model's fit."""
    at = np.flatnonzero(watched.is_strong[watched.number] & (watched.is_odd | watched.is_habit))
    entry, number = watched.entry[at], watched.number[at]
    user = history.visits.user[history.keys.visit[entry]]
    starts, repeats = runs(paired(number, user))
    order = np.argsort(paired(user[starts], ~watched.is_odd[at[starts]]), kind="stable")
    starts, repeats = (column[order[places(user[starts[order]]) < FULL_USER]] for column in (starts, repeats))
    tensor, stands_for = _tensor(history, user[starts], number[starts], repeats, len(watched.keys), team)
    reach = watched.users * (kind_of(watched.keys) <= KeyKind.NAME)
    model = decompose(tensor, LEAST_ENERGY, team, lambda block: _anchors(block, reach), stands_for)
    found = (distinct(np.concatenate([number[:0], *model.blocks])), model.fit) if model else None
    anchors, fit = team.broadcast(found)
    at, seed = matches(number, anchors)
    return LongActs.of(history, len(anchors), seed, entry[at]), fit


def _tensor(
    history: LongHistory, user: Array, key: Array, repeats: Array, keys: int, team: Team
) -> tuple[Sparse, Array]:
    """Scaled so that any tight group has a singular value near 1; and how many entries each stands for, or 0."""
    users, mass = len(history.names), np.minimum(repeats, MOST_REPEATS)
    totals = team.sum(totals_by(key, mass, keys))
    of_key, full = totals[key], min(FULL_KEY, FULL_TENSOR // max(int(np.count_nonzero(totals)), 1))
    value = mass / np.sqrt((totals_by(user, mass, users)[user] + USER_FLOOR) * (of_key + KEY_FLOOR))
    stands_for, draw = np.maximum(1, of_key / full), mixed(stable_hashes(history.names)) / 2.0**64
    tensor = Sparse(user, key, np.zeros(len(key), np.int64), value.astype(np.float32), (users, keys, 1))
    return tensor, np.where(draw[user] * stands_for < 1, stands_for, 0)


def _anchors(block: Block, reach: Array) -> Array:
    """Each component's strongest key, and its link or name with the widest `reach`, which other scripts may share."""
    loadings, ties = block.loadings()[:, :, 0].clip(0), tie_breaks(block.variables)
    loads = loadings > LEAST_LOADING * loadings.max(1, keepdims=True)
    strongest, widest = (loadings * ties).argmax(1), (loads * (reach[block.variables] + loadings) * ties).argmax(1)
    return np.asarray(block.variables[np.concatenate([strongest, widest])])
