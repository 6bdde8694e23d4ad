"""What the index and the screen cost a team of one-core machines, on one period of generated traffic.

    export OPENBLAS_NUM_THREADS=1 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=536870912  # as on a node
    python -m benchmarks.screen --users 500000 --seats 100 4

The fingerprint covers all that the screen returns, so it must be the same for any number of seats. A run needs about
20 GB for each million users.
"""

import argparse
import tracemalloc

import numpy as np

from benchmarks.collectives import describe
from benchmarks.seats import run_seats
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.detector.screen.entries import screen
from shoal.records.keywords import ADDRESS
from shoal.records.question import Question
from shoal.records.record import Message, encode, mixed
from shoal.records.table import Table
from shoal.traffic import text
from shoal.traffic.chance import Chance, runs
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.styles import PERIOD_S

QUESTION = Question(DEFAULT_START, DEFAULT_START + PERIOD_S)


def hashed(numbers):
    return mixed(~numbers.astype(np.uint64))


def table_of(network, seat, seats):
    """An even share of the cohorts, straight from the generator's numbers. The records' bytes are left out."""
    people, chance = network.people, Chance(network.scenario.seed)
    cohorts = np.arange(seat * people.cohorts // seats, -(-(seat + 1) * people.cohorts // seats))

    def own(posts):
        place = posts.user % people.cohorts * seats + (hashed(posts.user) % np.uint64(seats)).astype(np.int64)
        return np.flatnonzero(place // people.cohorts == seat)

    chatter = people.chatter(QUESTION.start, QUESTION.end, cohorts)
    chatter = chatter.take(own(chatter))
    script = network.script(QUESTION.start // PERIOD_S)
    lines = script.between(QUESTION.start, QUESTION.end, np.ones(people.cohorts, bool))
    acts = lines.posts.take(at := own(lines.posts))
    planted = text.with_keywords(acts, text.chat(acts, people, chance), lines.filler[at], lines.keywords[at])
    key, ms, user, room = map(np.concatenate, zip(chatter, acts, strict=True))
    lengths, tokens = map(np.concatenate, zip(text.chat(chatter, people, chance), planted, strict=True))
    words, starts = hashed(tokens) & ~np.uint64(ADDRESS), np.cumulative_sum(lengths, include_initial=True)
    texts = np.add.reduceat(mixed(words + hashed(runs(lengths)[1])), starts[:-1])
    names, user = np.unique(user, return_inverse=True)
    places, stores = np.zeros(len(key), np.int64), Table.of([encode(Message("u", "1", 0.0, "#room", "text"))]).stores
    return Table(
        list(map(str, names)), user.astype(np.int32), key, ms / 1000, hashed(room), texts, starts, words, places, stores
    )


def timed(team, table):
    screen(Index.of(table, QUESTION, team), team)


def checked(team, table):
    """This seat's part of the fingerprint, and its peak memory beyond the table."""
    tracemalloc.start()
    index = Index.of(table, QUESTION, team)
    entries, talk = screen(index, team)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    ids, talk = index.table.id[index.row], index.tokens[talk]
    kept = mixed(ids[entries.message] + hashed(entries.word) + hashed(2 * entries.weight + entries.timed))
    return int(kept.sum()) + int(mixed(ids[message_of(talk)] + word_of(talk)).sum()), peak


def measure(network, seats, cores, repeats):
    first, *timings = run_seats(
        seats, cores, lambda seat: table_of(network, seat, seats), [checked, *[timed] * repeats]
    )
    parts, peaks = zip(*(cost.answer for cost in first), strict=True)
    outcome = f"peak {np.median(peaks) / 1e6:.0f}/{max(peaks) / 1e6:.0f} MB; fingerprint {sum(parts) % 2**64:016x}"
    print(f"{seats:5} seats ", describe(timings, lambda _: outcome), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--users", type=int, default=125_000)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 1])
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    flags = parser.parse_args()
    network = Network(Scenario(users=flags.users, seed=flags.seed))
    for seats in flags.seats:
        measure(network, seats, flags.cores, flags.repeats)


if __name__ == "__main__":
    main()
