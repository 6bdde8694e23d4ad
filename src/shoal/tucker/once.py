"""Merging once: each seat's own Tucker3, less its user factor, merged by SVD on the way up the tree.

A summary is an orthonormal keyword factor and weights (bins x keyword x user components).
"""

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.tucker.als import FAINT, Start, als, gram, principal_axes
from shoal.tucker.tensor import Model, Ranks, Shard

Summary = tuple[Array, Array]


def merged_once(shard: Shard, start: Start, ranks: Ranks, team: Team) -> Model:
    """One more pass over the seat's rows, against the merged factors, gives the user factor and the fit."""
    own = als(shard, start, Team.solo())
    keywords, weights = team.combine((own.keywords, own.by_bin()), lambda summaries: _merge(summaries, ranks))
    return als(shard, Start(keywords, weights, start.time), team, sweeps=1)


def _merge(summaries: list[Summary], ranks: Ranks) -> Summary:
    """The truncated higher-order SVD of the summaries, stacked along their user components."""
    if len(summaries) == 1:
        return summaries[0]
    stacked = np.hstack([keywords @ _keyword_scales(weights) for keywords, weights in summaries])
    values, vectors = principal_axes(gram(stacked), FAINT)
    keywords = stacked @ (vectors / np.sqrt(values))[:, : ranks[1]].astype(np.float32)
    weights = np.concatenate([keywords.T @ theirs @ weights for theirs, weights in summaries], axis=2)
    bins, keyword_rank, components = weights.shape
    time = _leading(weights.reshape(bins, keyword_rank * components).T, ranks[2])
    weights = np.tensordot(time @ time.T, weights, 1)
    return keywords, weights @ _leading(weights.reshape(bins * keyword_rank, components), ranks[0])


def _keyword_scales(weights: Array) -> Array:
    values, vectors = principal_axes(np.tensordot(weights, weights, ((0, 2), (0, 2))), FAINT)
    return np.asarray(vectors * np.sqrt(values))


def _leading(matrix: Array, rank: int) -> Array:
    """The leading right singular vectors."""
    return principal_axes(gram(matrix), FAINT)[1][:, :rank].astype(np.float32)
