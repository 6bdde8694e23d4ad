"""Shoal's Tucker3 against pyttb's, to the same fit, on one core. Needs the `pyttb` extra.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.tucker_peer
"""

import argparse
import statistics
import time

import numpy as np
import pyttb

from tests.support.tensors import best_f1, groups_of, model_of, planted, user_factor

GROUPS = 25
RANKS = (50, 50, 20)
MAX_SWEEPS = 30
SETTLED = 1.01


def shoal_run(tensor):
    start = time.perf_counter()
    model = model_of(tensor)
    return time.perf_counter() - start, model


def pyttb_run(tensor, dense, fit):
    """Seconds, sweeps and fit when pyttb first reaches `fit`, or stops gaining. Building its tensor is not timed."""
    peer = pyttb.sptensor(np.c_[tensor.subject, tensor.variable, tensor.bin], tensor.value[:, None], tensor.shape)
    peer = peer.to_tensor() if dense else peer
    rng = np.random.default_rng(0)
    factors, fits = [rng.random(shape) for shape in zip(tensor.shape, RANKS, strict=True)], [0.0]
    start = time.perf_counter()
    for _ in range(MAX_SWEEPS):
        found = pyttb.tucker_als(peer, RANKS, maxiters=1, init=factors, printitn=0)[0]
        factors = list(found.factor_matrices)
        fits.append(np.square(found.core.double()).sum() / np.square(tensor.value).sum())
        if fits[-1] >= fit or fits[-1] < SETTLED * fits[-2]:
            break
    return time.perf_counter() - start, len(fits) - 1, fits[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=3000)
    parser.add_argument("--keywords", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dense", action="store_true", help="give pyttb a dense tensor")
    flags = parser.parse_args()
    tensor, groups = planted(flags.users, flags.keywords, groups=GROUPS, noise_per_user=8, seed=flags.seed)
    print(f"{tensor.shape}, {len(tensor.value):,} entries; pyttb has ranks {RANKS}")
    ratios = []
    for _ in range(3):
        ours, model = shoal_run(tensor)
        theirs, sweeps, fit = pyttb_run(tensor, flags.dense, model.fit)
        ratios.append(theirs / ours)
        print(f"Shoal {ours:.3f} s to fit {model.fit:.4f}; pyttb {theirs:.2f} s to fit {fit:.4f} in {sweeps} sweeps")
    users = user_factor(model, tensor)
    print(f"{users.shape[1]} components; mean F1 of the planted groups {best_f1(groups, groups_of(users)).mean():.3f}")
    print(f"median {statistics.median(ratios):.0f}x, worst {min(ratios):.0f}x")


if __name__ == "__main__":
    main()
