"""How the detector's critical path and bytes grow with the cluster, at 5,000 users a seat. The network is a model.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.growth --seats 25 100 400 1000

It covers the steps from the index to the last verdict, so not sealing, aliases or describing, and no ingest competes.
A run needs about 80 MB for each seat.
"""

import argparse
import functools

from benchmarks.collectives import describe
from benchmarks.refresh import USERS_A_NODE
from benchmarks.screen import QUESTION, table_of
from benchmarks.seats import run_seats
from shoal.detector.campaigns import campaigns
from shoal.detector.index.tokens import Index
from shoal.detector.timing.rhythm import rhythms
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario


def sizes_of_groups(team, table):
    index = Index.of(table, QUESTION, team)
    found, _ = campaigns(index, team)
    return tuple(one.verdict.size for one in found + rhythms(index, found, team))


def outcome(answers):
    (sizes,) = set(answers)
    return f"{len(sizes)} groups with {sum(sizes)} members"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 100])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    flags = parser.parse_args()
    for seats in flags.seats:
        network = Network(Scenario(users=USERS_A_NODE * seats, seed=flags.seed))
        prepare = functools.partial(table_of, network, seats=seats)
        runs = run_seats(seats, flags.cores, prepare, [sizes_of_groups] * flags.repeats)
        print(f"{seats:5} seats ", describe(runs, outcome), flush=True)


if __name__ == "__main__":
    main()
