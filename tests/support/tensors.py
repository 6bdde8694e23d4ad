"""Small tensors with known groups, and ways to decompose them across a team."""

import numpy as np

from shoal.collectives.threads import run_team
from shoal.tucker.decompose import decompose
from shoal.tucker.hosvd import Block
from shoal.tucker.tensor import Sparse

LEAST_ENERGY = 0.2003


def planted(users, keywords, groups, noise_per_user, seed=0, bins=30):
    """Groups that say their own keywords at their own times, among Zipf chatter; scaled by user and by cell."""
    rng = np.random.default_rng(seed)
    count = users * noise_per_user
    popularity = 1 / (np.arange(keywords) + 20.0)
    words = rng.choice(keywords, count, p=popularity / popularity.sum())
    entries = [(rng.integers(0, users, count), words * bins + rng.integers(0, bins, count))]
    members = np.array_split(rng.permutation(users)[: min(users // 2, 200 * groups)], groups)
    members = [np.sort(group[: rng.integers(len(group) // 3, len(group)) + 1]) for group in members]
    for group in members:
        cells = (rng.choice(keywords, (8, 1), replace=False) * bins + rng.choice(bins, 5, replace=False)).ravel()
        who, what = np.nonzero(rng.random((len(group), len(cells))) < rng.uniform(0.5, 0.9))
        entries.append((group[who], cells[what]))
    user, cell = np.divmod(np.unique(np.concatenate([u * keywords * bins + c for u, c in entries])), keywords * bins)
    value = 1 / np.sqrt((np.bincount(user)[user] + 5.0) * (np.bincount(cell)[cell] + 5.0))
    return Sparse(user, cell // bins, cell % bins, value, (users, keywords, bins)), members


def scripted(groups, bins_of, members=10, words=4, bins=30):
    """Identical groups, whose members all say the same words in the bins `bins_of(group)`."""
    entries = [
        (group * members + member, group * words + word, at)
        for group in range(groups)
        for member in range(members)
        for word in range(words)
        for at in bins_of(group)
    ]
    return Sparse(*np.array(entries).T, np.full(len(entries), 0.1), (groups * members, groups * words, bins))


def rows_of(tensor, users):
    """The part of the tensor that these sorted users said."""
    kept = np.isin(tensor.subject, users)
    local = np.searchsorted(users, tensor.subject[kept])
    return Sparse(local, tensor.variable[kept], tensor.bin[kept], tensor.value[kept], (len(users), *tensor.shape[1:]))


def split(tensor, size):
    seat = np.random.default_rng(size).integers(0, size, tensor.shape[0])
    return [np.flatnonzero(seat == each) for each in range(size)]


def model_of(tensor, shares=None, least_energy=LEAST_ENERGY):
    """The model from a team whose seats hold these shares of the users, or from one seat."""
    parts = [rows_of(tensor, share) for share in shares] if shares else [tensor]

    def work(team):
        return decompose(parts[team.seat], least_energy, team, lambda block: block)

    model = run_team(len(parts), work, root=len(parts) - 1)[-1]
    return model._replace(blocks=[Block(*block) for block in model.blocks])


def user_factor(model, tensor):
    return np.hstack([np.zeros((tensor.shape[0], 0)), *(block.subject_factor(tensor) for block in model.blocks)])


def groups_of(users):
    return [np.flatnonzero(scores > 0.4 * scores.max()) for scores in users.T]


def best_f1(these, those):
    """For each of these groups, the member F1 of its best match among those."""
    return np.array([max(2 * len(np.intersect1d(a, b)) / (len(a) + len(b)) for b in those) for a in these])
