"""Shoal's Tucker3 against pyttb's, to the same fit, on one core. Needs the `pyttb` extra.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.tucker_peer
"""

import argparse
import statistics
import time

import numpy as np
import pyttb

from shoal.collectives.team import Team
from shoal.tucker.decompose import Model, Sparse, decompose, rotate
from tests.support.tensors import best_f1, groups_of, planted

RANKS = (50, 50, 20)
MAX_SWEEPS = 30


def shoal_run(tensor: Sparse) -> tuple[float, Model]:
    start = time.perf_counter()
    model = decompose(tensor, RANKS, Team.solo())
    return time.perf_counter() - start, model


def pyttb_sweeps(tensor: Sparse, dense: bool):
    """Yields the seconds so far and the model after each sweep. Building pyttb's tensor is not timed."""
    peer = pyttb.sptensor(np.c_[tensor.user, tensor.keyword, tensor.bin], tensor.value[:, None], tensor.shape)
    peer = peer.to_tensor() if dense else peer
    rng = np.random.default_rng(0)
    factors, seconds = [rng.random(shape) for shape in zip(tensor.shape, RANKS, strict=True)], 0.0
    for _ in range(MAX_SWEEPS):
        start = time.perf_counter()
        found = pyttb.tucker_als(peer, RANKS, maxiters=1, init=factors, printitn=0)[0]
        seconds += time.perf_counter() - start
        factors, core = list(found.factor_matrices), found.core.double()
        yield seconds, Model(*factors, core, np.square(core).sum() / np.square(tensor.value).sum())


def pyttb_run(tensor: Sparse, dense: bool, fit: float) -> tuple[float, int]:
    """Seconds and sweeps until pyttb first reaches `fit`."""
    for sweeps, (seconds, model) in enumerate(pyttb_sweeps(tensor, dense), 1):
        if model.fit >= fit:
            return seconds, sweeps
    raise SystemExit(f"pyttb did not reach a fit of {fit:.5f} in {MAX_SWEEPS} sweeps.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=3000)
    parser.add_argument("--keywords", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dense", action="store_true", help="give pyttb a dense tensor")
    flags = parser.parse_args()
    tensor, groups = planted(flags.users, flags.keywords, groups=25, noise_per_user=8, seed=flags.seed)
    print(f"{tensor.shape}, {len(tensor.value):,} entries, ranks {RANKS}")
    ratios = []
    for _ in range(3):
        ours, model = shoal_run(tensor)
        theirs, sweeps = pyttb_run(tensor, flags.dense, model.fit)
        ratios.append(theirs / ours)
        print(f"fit {model.fit:.5f}: Shoal {ours:.3f} s, pyttb {theirs:.2f} s ({sweeps} sweeps), {ratios[-1]:.0f}x")
    *_, (_, converged) = pyttb_sweeps(tensor, flags.dense)
    found, expected = (groups_of(rotate(each, Team.solo())) for each in (model, converged))
    f1 = best_f1(expected[: len(groups)], found).mean()
    print(f"against {MAX_SWEEPS} sweeps of pyttb: {model.fit / converged.fit:.2%} of its fit, mean group F1 {f1:.3f}")
    print(f"median {statistics.median(ratios):.0f}x, worst {min(ratios):.0f}x")


if __name__ == "__main__":
    main()
