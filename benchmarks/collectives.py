"""What a keyed sum costs a team of one-core machines, at 5,000 users a seat. Every answer is checked.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.collectives --seats 25 100 400
"""

import argparse
import statistics
from collections.abc import Callable

import numpy as np

from benchmarks.seats import Cost, run_seats
from shoal.collectives.team import Team

BINS = 30
WORDS_SAID, VOCABULARY = 660_000, 1_000_000
REPEATS = 3


def keyed(team: Team, cells: tuple[np.ndarray, np.ndarray]) -> tuple[int, int]:
    keys, counts = cells
    owned = []

    def answer(_: np.ndarray, totals: np.ndarray) -> np.ndarray:
        owned.append(int(totals @ totals))
        return totals

    return int(team.keyed(keys, counts, answer, route_shift=5) @ counts), sum(owned)


def keyed_load(_: int) -> tuple[Callable, Callable]:
    """About 350,000 cells a seat: a Zipf word's hash, with a bin in its low bits.

    The check: the sum over seats of count x total equals the sum over owners of total x total.
    """

    def cells(seat: int) -> tuple[np.ndarray, np.ndarray]:
        rng = np.random.default_rng(seat)
        word = np.exp(rng.uniform(np.log(3), np.log(VOCABULARY), WORDS_SAID)).astype(np.uint64)
        mixed = word * np.uint64(0xD6E8FEB86659FD93)
        keys = (mixed ^ mixed >> 29) << 5 | rng.integers(0, BINS, WORDS_SAID, np.uint64)
        keys, counts = np.unique(keys, return_counts=True)
        return keys, counts.astype(np.int32)

    def check(sums: list[tuple[int, int]]) -> str:
        asked, owned = map(sum, zip(*sums, strict=True))
        return "right" if asked == owned else "WRONG"

    return cells, check


def compare(jobs: dict[str, Callable], load: Callable, seats: int, cores: int, repeats: int = REPEATS) -> None:
    """One untimed run opens the links; then the jobs take turns."""
    prepare, check = load(seats)
    _, *runs = run_seats(seats, cores, prepare, [next(iter(jobs.values())), *list(jobs.values()) * repeats])
    for at, name in enumerate(jobs):
        print(f"{seats:5} seats  {name:22}", describe(runs[at :: len(jobs)], check), flush=True)


def describe(runs: list[list[Cost]], check: Callable) -> str:
    def spread(field: str, scale: float, digits: int) -> str:
        values = [statistics.median(getattr(cost, field) for cost in seat) * scale for seat in zip(*runs, strict=True)]
        return f"{statistics.median(values):.{digits}f}/{max(values):.{digits}f}"

    paths = " ".join(f"{path:.3f}" for path in sorted(max(cost.clock_s for cost in run) for run in runs))
    verdicts = ", ".join(sorted({check([cost.answer for cost in run]) for run in runs}))
    return (
        f"path {paths} s; median/busiest seat: {spread('received', 1e-6, 2)} MB in {spread('payloads', 1, 0)} payloads,"
        f" CPU {spread('cpu_s', 1e3, 0)} ms ({spread('compute_s', 1e3, 0)} measured); {verdicts}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 100])
    parser.add_argument("--cores", type=int, default=4)
    flags = parser.parse_args()
    for seats in flags.seats:
        compare({"keyed sum": keyed}, keyed_load, seats, flags.cores)


if __name__ == "__main__":
    main()
