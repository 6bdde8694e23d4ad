"""Varimax: turn a model's user components until each loads on few cells, and so stands for one candidate group."""

import dataclasses

import numpy as np

from shoal.analysis.rounds import SEED, gram
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array, Model

MAX_CELLS = 8192
MAX_STEPS = 100
SETTLED = 1e-6
EVEN = 1e-4
"""A component whose users' scores are skewed less than this takes its sign from its loadings."""


def rotate(model: Model, team: Team) -> Model:
    """The same model, with each component's strongest users positive, and roughly the strongest component first."""
    if not model.core.size:
        return model
    turn, core = team.broadcast(_turned(model) if team.is_root else None)
    users = model.users @ turn
    signs = team.sum(np.sum(users * users * users, 0, np.float64), lambda skew: _signs(skew + EVEN))
    return dataclasses.replace(model, users=users * signs, core=core * signs[:, None, None])


def _signs(skew: Array) -> Array:
    return np.where(skew < 0, np.float32(-1), np.float32(1))


def _turned(model: Model) -> tuple[Array, Array]:
    """Seeded weights on the cells tell equal groups apart, so that rounding picks neither the start nor the order."""
    loadings = model.loadings().reshape(-1, len(model.core))
    tie_break = 1 + np.random.default_rng(SEED).random((len(loadings), 1), np.float32) / 4
    strongest, weights = _strongest(loadings, tie_break[:, 0])
    loadings, tie_break = loadings[strongest] * weights[:, None], tie_break[strongest]
    turn = _varimax(
        loadings,
        np.linalg.eigh(gram(loadings * tie_break))[1].astype(np.float32),
        len(model.keywords) * len(model.time),
    )
    turned = (loadings * tie_break) @ turn
    turn = turn * _signs((turned * turned * turned).sum(0))
    turn = turn[:, np.argsort(-np.square(turned).sum(0))]
    return turn, np.tensordot(turn.T, model.core, 1)


def _strongest(loadings: Array, tie_break: Array) -> tuple[Array, Array]:
    """The cells that decide a criterion of fourth powers, with weights that fade to zero at the cut."""
    strength = np.einsum("ca,ca->c", loadings, loadings) * tie_break
    cut = np.partition(strength, -MAX_CELLS)[-MAX_CELLS] if len(strength) > MAX_CELLS else 0
    cells = np.flatnonzero(strength > cut)
    return cells, np.minimum(1, 4 * (1 - cut / strength[cells]))


def _varimax(loadings: Array, turn: Array, cells: int) -> Array:
    last = 0.0
    for _ in range(MAX_STEPS):
        turned = loadings @ turn
        squares = turned * turned
        gradient = loadings.T @ (turned * (squares - squares.sum(0) / cells))
        left, values, right = np.linalg.svd(gradient.astype(np.float64))
        turn = (left @ right).astype(np.float32)
        if values.sum() < last * (1 + SETTLED):
            break
        last = values.sum()
    return turn
