"""Holds the judge against kinds of campaign and crowd that it never saw, and against other models.

OPENBLAS_NUM_THREADS=1 python -m training.validate [--chat FILE CREDIT]...
"""

import argparse
from collections.abc import Callable, Sequence, Set
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import fmean

import numpy as np
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import QuantileTransformer

from shoal.arrays import Array
from shoal.detector.judge.features import FEATURES
from shoal.detector.judge.model import Judge
from training.crowds import CROWDS
from training.examples import Examined
from training.fit import Labelled, add_arguments, examined, fitting_seeds
from training.outcome import Outcome
from training.trees import THRESHOLD, fitted
from training.wording import WORDINGS

FIRST_TEST_SEED = 200_000
CAMPAIGN_KINDS = (*WORDINGS, "dialogue")

Predict = Callable[[Array], Array]


def trees(features: Array, guilty: Array, weight: Array) -> Predict:
    return Judge.of(fitted(features, guilty, weight, [])).probabilities


def logistic(features: Array, guilty: Array, weight: Array) -> Predict:
    model = make_pipeline(QuantileTransformer(), LogisticRegression(C=10, max_iter=2000))
    model.fit(features, guilty, logisticregression__sample_weight=weight)
    return lambda rows: model.predict_proba(rows)[:, 1]


def forest(features: Array, guilty: Array, weight: Array) -> Predict:
    model = RandomForestClassifier(60, min_samples_leaf=3, max_samples=0.5, random_state=0)
    model.fit(features, guilty, sample_weight=weight)
    return lambda rows: model.predict_proba(rows)[:, 1]


MODELS = {"trees": trees, "logistic": logistic, "forest": forest}


def probabilities(predict: Predict, scenes: Sequence[Examined]) -> list[Array]:
    features = np.reshape([one.verdict.features for scene in scenes for one in scene.examples], (-1, len(FEATURES)))
    return np.split(predict(features), np.cumsum([len(scene.examples) for scene in scenes])[:-1])


def outcome_without(kinds: Set[str], model: str, rows: Labelled, tests: Sequence[Examined]) -> Outcome:
    """By a model that was fitted without these kinds."""
    outcome = Outcome()
    for scene, each in zip(tests, probabilities(MODELS[model](*rows.without(kinds)), tests), strict=True):
        outcome.add(scene.casts, scene.reported(each.tolist(), THRESHOLD))
    return outcome


def calibration(rows: Labelled, tests: Labelled) -> str:
    said = trees(*rows.without(set()))(tests.features)
    bands = np.digitize(said, [0.1, 0.3, 0.5, 0.7, 0.9])
    return "; ".join(
        f"{said[bands == band].mean():.2f} was {np.average(tests.guilty[at], weights=tests.weight[at]):.2f}"
        for band in np.unique(bands)
        for at in [bands == band]
    )


def validate(pool: ProcessPoolExecutor, rows: Labelled, tests: Sequence[Examined], model: str) -> None:
    """Each fit leaves out one kind of campaign, and with it a kind of crowd or two."""
    folds = [{kind, *list(CROWDS)[at :: len(CAMPAIGN_KINDS)]} for at, kind in enumerate(CAMPAIGN_KINDS)]
    seen, *outcomes = pool.map(partial(outcome_without, model=model, rows=rows, tests=tests), [set(), *folds])
    left_out = {kind: outcome for fold, outcome in zip(folds, outcomes, strict=True) for kind in sorted(fold)}
    print(f"Fitted on every kind: {seen}\n\n| Left out | F1 when seen | F1 when unseen |\n|---|---|---|")
    f1 = {kind: fmean(one.by_kind[kind]) for kind, one in left_out.items() if one.by_kind[kind]}
    for kind, unseen in f1.items():
        print(f"| {kind} | {fmean(seen.by_kind[kind]):.2f} | {unseen:.2f} |")
    print("\n| Left out | Groups in the test scenes when seen | When unseen |\n|---|---|---|")
    accused = {kind: one.innocent[kind] for kind, one in left_out.items() if kind in CROWDS}
    for kind, unseen in accused.items():
        print(f"| {kind} | {seen.innocent[kind]} | {unseen} |")
    innocent = (sum(accused.values()) + seen.innocent["background"]) / len(tests)
    print(f"\nUnseen kinds: mean F1 {fmean(f1.values()):.3f}, and {innocent:.2f} innocent groups a run.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.add_argument("--tests", type=int, default=300, help="how many other scenes to test on")
    parser.add_argument("--model", choices=MODELS, default="trees")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.workers) as pool:
        rows = Labelled.of(examined(pool, fitting_seeds(args.scenes), args.chat)).widened()
        tests = examined(pool, range(FIRST_TEST_SEED, FIRST_TEST_SEED + args.tests), args.chat)
        validate(pool, rows, tests, args.model)
    print("Calibration:", calibration(rows, Labelled.of(tests)))


if __name__ == "__main__":
    main()
