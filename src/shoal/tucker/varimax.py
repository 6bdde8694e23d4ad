"""Varimax: turn a model's user components until each loads on few cells, and so stands for one candidate group."""

import dataclasses

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.tucker.als import SEED, gram
from shoal.tucker.tensor import Model

MAX_CELLS = 2048
MAX_STEPS = 200
MOMENTUM = 0.7
SETTLED = 2e-6
EVEN = 1e-4
"""A component whose users' scores are skewed less than this takes its sign from its loadings."""


def rotate(model: Model, team: Team) -> Model:
    """The same model, with each component's strongest users positive, and roughly the strongest component first."""
    if not model.core.size:
        return model
    turn = team.broadcast(_turn(model) if team.is_root else None)
    users = model.users @ turn
    signs = team.sum((users * users * users).sum(0, np.float64), lambda skew: _signs(skew + EVEN))
    return dataclasses.replace(model, users=users * signs, core=np.tensordot((turn * signs).T, model.core, 1))


def _signs(skew: Array) -> Array:
    return np.where(skew < 0, np.float32(-1), np.float32(1))


def _turn(model: Model) -> Array:
    """Seeded weights on the cells tell equal groups apart, so that rounding picks neither the start nor the order."""
    loadings = model.loadings().reshape(-1, len(model.core))
    draws = 1 - np.random.default_rng(SEED).random(len(loadings), np.float32)
    cells, weights = _sample(loadings, np.square(model.core).sum((1, 2)), draws)
    loadings, tie_break = loadings[cells] * weights[:, None], 1 + draws[cells, None] / 4
    start = np.linalg.eigh(gram(loadings * tie_break))[1].astype(np.float32)
    turn = _varimax(loadings, start, cells=len(model.keywords) * len(model.time))
    turned = (loadings * tie_break) @ turn
    turn = turn * _signs((turned * turned * turned).sum(0))
    return turn[:, np.argsort(-np.square(turned).sum(0))]


def _sample(loadings: Array, energy: Array, draws: Array) -> tuple[Array, Array]:
    """A priority sample of cells, fair to weak components, and weights that keep sums of fourth powers about right.

    Weights fade to zero at the cut, so it hardly matters which side of it rounding puts a cell.
    """
    leverage = np.einsum("ca,ca,a->c", loadings, loadings, 1 / energy)
    priority = leverage / draws
    cut = np.partition(priority, -MAX_CELLS)[-MAX_CELLS] if len(priority) > MAX_CELLS else 0
    cells = np.flatnonzero(priority > cut)
    fade = np.minimum(1, 8 * (1 - cut / priority[cells]))
    return cells, fade * np.maximum(1, cut / leverage[cells]) ** 0.25


def _varimax(loadings: Array, turn: Array, cells: int) -> Array:
    """Runs until the turn itself stands still. The criterion levels off sooner, at a step that rounding would pick."""
    moved = np.zeros_like(turn)
    for _ in range(MAX_STEPS):
        turned = loadings @ (turn + MOMENTUM * moved)
        turned *= np.square(turned) - np.einsum("ca,ca->a", turned, turned) / cells
        left, _, right = np.linalg.svd((loadings.T @ turned).astype(np.float64))
        last, turn = turn, (left @ right).astype(np.float32)
        moved = turn - last
        if np.abs(moved).max() < SETTLED:
            break
    return turn
