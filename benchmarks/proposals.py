"""What proposing costs a team of one-core machines, at 5,000 users a seat. The network is a model.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.proposals --seats 25 100 400

A run needs about 80 MB for each seat.
"""

import argparse
import functools

from benchmarks.collectives import describe
from benchmarks.refresh import USERS_A_NODE
from benchmarks.screen import QUESTION, table_of
from benchmarks.seats import run_seats
from shoal.detector.index.tokens import Index
from shoal.detector.propose import propose
from shoal.detector.scale import scaled
from shoal.detector.screen.entries import screen
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario


def screened(team, held):
    held["index"] = Index.of(held["table"], QUESTION, team)
    held["entries"] = screen(held["index"], team).entries


def scale(team, held):
    held["scaled"] = scaled(held["index"], held["entries"], team)


def proposals(team, held):
    return len(propose(held["index"], held["entries"], team)[0])


JOBS = [scale, proposals]


def report(runs):
    for at, job in enumerate(JOBS):
        own = runs[at :: len(JOBS)]
        figures = describe(own, lambda answers: str(max(answer or 0 for answer in answers)))
        print(
            f"{len(own[0]):5} seats  {job.__name__:14}{sum(cost.received for cost in own[0]) / 1e6:6.1f} MB;", figures
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 100])
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    flags = parser.parse_args()
    for seats in flags.seats:
        table = functools.partial(table_of, Network(Scenario(users=USERS_A_NODE * seats, seed=flags.seed)), seats=seats)
        jobs = [screened, *JOBS * flags.repeats]
        report(run_seats(seats, flags.cores, lambda seat, table=table: {"table": table(seat)}, jobs)[1:])


if __name__ == "__main__":
    main()
