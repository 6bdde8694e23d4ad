"""What proposing costs a team of one-core machines, at 5,000 users a seat. The network is a model.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.proposals --seats 25 100 400

A run needs about 80 MB for each seat.
"""

import argparse
import functools

import numpy as np
import scipy.sparse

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
from shoal.tucker.summary import compressed, stacked, uncompressed


def screened(team, held):
    held["index"] = Index.of(held["table"], QUESTION, team)
    held["entries"], _ = screen(held["index"], team)


def scale(team, held):
    held["scaled"] = scaled(held["index"], held["entries"], team)


def proposals(team, held):
    return len(propose(held["index"], held["entries"], team)[0])


def summaries(team, held):
    """The climb alone. Both climbs answer with the energy that reached the root."""
    tensor, _, stands_for = held["scaled"]
    merge = stacked if team.is_root else lambda parts: compressed(stacked(parts))
    whole = team.collect(uncompressed(tensor, stands_for), merge)
    return whole and round(float(np.square(whole.core.data).sum()), 6)


def gram_matrices(team, held):
    """The other exact form: each seat's Gram matrix between cells, as a sparse triangle, added up."""

    def triangle(cells, totals, gram):
        return cells, totals, np.diff(gram.indptr), gram.indices, gram.data.view(np.uint64)

    def merge(parts):
        cells = np.unique(np.concatenate([part[0] for part in parts]))
        totals, rows, columns = np.zeros(len(cells)), [], []
        for theirs, their_totals, lengths, their_columns, _ in parts:
            place = np.searchsorted(cells, theirs).astype(np.int32)
            totals[place] += their_totals
            rows.append(np.repeat(place, lengths))
            columns.append(place[their_columns])
        values = np.concatenate([part[4] for part in parts]).view(np.float64)
        entries = values, (np.concatenate(rows), np.concatenate(columns))
        return triangle(cells, totals, scipy.sparse.csr_array(entries, (len(cells), len(cells))))

    tensor, _, stands_for = held["scaled"]
    own = uncompressed(tensor, stands_for)
    whole = team.collect(triangle(own.cells, own.totals, scipy.sparse.triu(own.core.T @ own.core, format="csr")), merge)
    on_diagonal = whole and np.repeat(np.arange(len(whole[0])), whole[2]) == whole[3]
    return whole and round(float(whole[4].view(np.float64)[on_diagonal].sum()), 6)


JOBS = [scale, proposals, summaries, gram_matrices]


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
