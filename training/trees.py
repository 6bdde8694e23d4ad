"""Boosted trees, fitted by scikit-learn and written as the judge's weights."""

from collections.abc import Mapping

import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier

from shoal.arrays import Array
from shoal.detector.judge.features import FEATURES
from shoal.detector.judge.model import PARTS_OF_A_NAT, Weights

SIGNS = {feature.name: feature.sign for feature in FEATURES}
TREES, DEPTH = 800, 4
THRESHOLD = 0.7
"""Above even odds, since accusing a crowd is worse than missing a doubtful campaign (journal/judge.md)."""


def fitted(
    features: Array,
    guilty: Array,
    weight: Array,
    credit: list[str],
    signs: Mapping[str, int] = SIGNS,
    trees: int = TREES,
    threshold: float = THRESHOLD,
) -> Weights:
    """Each tree sees only some features at each test, so that the judge leans on no single one.

    With few examples the fit stops early, before it learns their noise.
    """
    model = HistGradientBoostingClassifier(
        max_iter=trees,
        max_depth=DEPTH,
        learning_rate=0.08,
        min_samples_leaf=20,
        l2_regularization=30,
        max_features=0.25,
        monotonic_cst=list(map(int, signs.values())),
        early_stopping=True,
        validation_fraction=0.03,
        n_iter_no_change=40,
        random_state=0,
    ).fit(features, guilty, sample_weight=weight)
    tests, cuts, values = zip(*(_heap(tree.nodes) for [tree] in model._predictors), strict=True)
    values[0][:] += model._baseline_prediction.item()
    return Weights(
        credit=credit,
        features=list(signs),
        threshold=threshold,
        tests=np.array(tests).tolist(),
        cuts=[[float(f"{cut:.4g}") for cut in tree] for tree in cuts],
        values=np.round(PARTS_OF_A_NAT * np.array(values)).astype(int).tolist(),
    )


def _heap(nodes: Array) -> tuple[Array, Array, Array]:
    """An early leaf is repeated down to the last level."""
    inner = 2**DEPTH - 1
    tests, cuts, values = np.zeros(inner, int), np.zeros(inner), np.zeros(2 * inner + 1)

    def fill(place: int, number: int) -> float:
        node = nodes[number]
        values[place] = node["value"]
        if place < inner:
            children = (number, number) if node["is_leaf"] else (node["left"], node["right"])
            tests[place], cuts[place] = node["feature_idx"], node["num_threshold"]
            below = [fill(2 * place + side, child) for side, child in enumerate(children, 1)]
            values[place] = np.average(below, weights=nodes["count"][list(children)])
        return float(values[place])

    fill(0, 0)
    return tests, cuts, values
