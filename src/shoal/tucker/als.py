"""Tucker3 in rounds: alternating least squares, with every sum over users taken across the team.

A sweep has two sums. The first gives the root the core, from which it derives the user and time factors. The second
gives the next keyword factor. Both climb the tree, where most seats send one payload and receive one.

Subspaces move only by products with the last ones, from a seeded start, and are never cut out of a spectrum. So
equal singular values leave nothing for rounding to decide, however the users are split.
"""

import math
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team, add
from shoal.tucker.tensor import Model, Ranks, Shard

SEED = 0
SWEEPS = 6
TIME_STEPS = 8
ROUNDING = 1e-10
"""A Gram matrix's eigenvalues below this share of its largest are float32 noise."""
FAINT = 1e-5
"""A finished model has no component with less than this share of the strongest one's energy."""


class Start(NamedTuple):
    """A keyword factor, weights (bins x keyword x user components) and a time factor. None need be orthonormal."""

    keywords: Array
    weights: Array
    time: Array


class _Sums(NamedTuple):
    core: Array
    user_gram: Array
    keyword_gram: Array
    energy: Array


class _Step(NamedTuple):
    """The model that a sweep found. The mixes make the user scores and the keyword rows orthonormal."""

    user_mix: Array
    keyword_mix: Array
    time: Array
    core: Array
    fit: float


def seeded_start(keywords: int, bins: int, ranks: Ranks) -> Start:
    """Half of the weights' energy is the same in every bin, which lifts groups that repeat their words out of noise."""
    rng = np.random.default_rng(SEED)
    keyword_rank = min(ranks[1], keywords)
    shapes = (keywords, keyword_rank), (bins, keyword_rank, ranks[0]), (bins, min(ranks[2], bins))
    factor, weights, time = (rng.random(shape, np.float32) - np.float32(0.5) for shape in shapes)
    steady = np.eye(keyword_rank, ranks[0], dtype=np.float32) * math.sqrt(keyword_rank / 12)
    return Start(factor, weights + steady, time)


def als(shard: Shard, start: Start, team: Team, sweeps: int = SWEEPS) -> Model:
    keywords, weights, time = start
    for sweeps_left in reversed(range(sweeps)):
        used_rows = keywords[shard.used]
        scores = shard.scores(used_rows, weights)
        said = shard.said_by(scores)
        part = [shard.core(used_rows, said), gram(scores), np.array(shard.energy)]
        step = _next_step(part, keywords, time, team, ROUNDING if sweeps_left else FAINT)
        if not sweeps_left or not step.core.size:
            break
        time, weights = step.time, np.tensordot(step.time, step.core.T, 1)
        energy = np.square(step.core).sum((0, 2))
        keywords = _next_keywords(shard, shard.keyword_rows(said, weights @ step.user_mix.T / energy[:, None]), team)
    return Model(scores @ step.user_mix, keywords @ step.keyword_mix, step.time, step.core, step.fit)


def _next_step(part: list[Array], keywords: Array, time: Array, team: Team, cutoff: float) -> _Step:
    def solve(totals: list[Array]) -> _Step:
        core, user_gram, energy = totals
        return _solve(_Sums(core, user_gram, gram(keywords), energy), time, cutoff)

    return _Step(*team.combine(part, lambda parts: [add(list(each)) for each in zip(*parts, strict=True)], solve))


def _next_keywords(shard: Shard, rows: Array, team: Team) -> Array:
    """Only the rows in use go up the tree, and the whole factor comes down."""

    def whole(*parts: tuple[Array, Array]) -> Array:
        total = np.zeros((shard.keywords, rows.shape[1]), np.float32)
        for used, their_rows in parts:
            total[used] += their_rows
        return total

    def merge(parts: list[tuple[Array, Array]]) -> tuple[Array, Array]:
        used = np.unique(np.concatenate([used for used, _ in parts]))
        return used, whole(*parts)[used]

    return team.combine((shard.used, rows), merge, whole)


def _solve(sums: _Sums, time: Array, cutoff: float) -> _Step:
    """The core between orthonormal factors, turned so that its slices along each mode are orthogonal."""
    user_mix, keyword_mix = _whitening(sums.user_gram), _whitening(sums.keyword_gram)
    by_bin = keyword_mix.T @ sums.core @ user_mix
    time = _follow_time(by_bin, time)
    core = np.tensordot(time.T, by_bin, 1).T
    user_axes, keyword_axes = (principal_axes(gram(_fibres(core, mode)), cutoff)[1] for mode in (0, 1))
    core = (keyword_axes.T @ core.T @ user_axes).T
    fit = float(np.square(core).sum() / sums.energy) if core.size else 0.0
    arrays = user_mix @ user_axes, keyword_mix @ keyword_axes, time, core
    user_mix, keyword_mix, time, core = (array.astype(np.float32) for array in arrays)
    return _Step(user_mix, keyword_mix, time, core, min(fit, 1.0))


def _follow_time(by_bin: Array, time: Array) -> Array:
    flat = by_bin.reshape(len(by_bin), -1)
    between_bins = flat @ flat.T
    for _ in range(TIME_STEPS):
        time = np.linalg.qr(between_bins @ time)[0]
    return time


def _fibres(core: Array, mode: int) -> Array:
    turned = np.moveaxis(core, mode, -1)
    return turned.reshape(turned.shape[0] * turned.shape[1], turned.shape[2])


def _whitening(gram_matrix: Array) -> Array:
    values, vectors = principal_axes(gram_matrix, ROUNDING)
    return np.asarray(vectors / np.sqrt(values))


def gram(matrix: Array) -> Array:
    """In float64, so that its small eigenvalues are as exact as the float32 columns."""
    exact = matrix.astype(np.float64, copy=False)
    return np.asarray(exact.T @ exact)


def principal_axes(gram_matrix: Array, cutoff: float) -> tuple[Array, Array]:
    """Eigenvalues above `cutoff` times the largest, and their vectors, largest first."""
    values, vectors = np.linalg.eigh(gram_matrix)
    kept = np.flatnonzero(values > cutoff * values.max(initial=0))[::-1]
    return values[kept], vectors[:, kept]
