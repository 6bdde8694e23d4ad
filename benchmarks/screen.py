"""What the index and the screen cost a team of one-core machines, on one period of generated traffic.

    export OPENBLAS_NUM_THREADS=1 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=536870912  # as on a node
    python -m benchmarks.screen --users 500000 --seats 100 4 --tails 150 10

The first line is from nothing. For each of `--tails`, the seats have worked ahead until so many seconds before the end.
Some earlier records had not arrived by then, and some were under names that turn out to be other users'.

The fingerprint covers all that the screen returns, so it must be the same on every line. A run needs about 20 GB for
each million users.
"""

import argparse
import functools
import tracemalloc
from dataclasses import replace

import numpy as np

from benchmarks.collectives import describe
from benchmarks.seats import run_seats
from shoal.detector.ahead import Ahead
from shoal.detector.detect import prepare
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
ONE_LATE_IN, ONE_GUEST_IN, GUEST_FOR_S = 1000, 67, 60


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


def known_before(table, tail_s):
    is_guest = (table.user % ONE_GUEST_IN == 0) & (table.ts > QUESTION.end - tail_s - GUEST_FOR_S)
    guests, guest = np.unique(table.user[is_guest], return_inverse=True)
    user, names = table.user.copy(), table.names + [f"{table.names[at]}_" for at in guests]
    user[is_guest] = len(table.names) + guest
    return replace(table, names=names, user=user).take(
        (table.ts < QUESTION.end - tail_s) & (table.id % ONE_LATE_IN > 0)
    )


def worked_ahead(tail_s, team, held):
    held["ahead"] = Ahead() if tail_s else None
    if tail_s:
        prepare(known_before(held["table"], tail_s), QUESTION, held["ahead"])


def timed(team, held):
    index = Index.of(held["table"], QUESTION, team, held["ahead"])
    held["screened"] = index, *screen(index, team)[:2]


def peak_memory(team, held):
    """From nothing, beyond the table."""
    tracemalloc.start()
    screen(Index.of(held["table"], QUESTION, team), team)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return peak


def checked(team, held):
    """This seat's part of the fingerprint, and the memory that it keeps."""
    index, entries, talk = held.pop("screened")
    ids, talk = index.table.id[index.row], index.tokens[talk]
    kept = mixed(ids[entries.message] + hashed(entries.word) + hashed(2 * entries.weight + entries.timed))
    fingerprint = int(kept.sum()) + int(mixed(ids[message_of(talk)] + word_of(talk)).sum())
    return fingerprint, held["ahead"].nbytes if held["ahead"] else 0


def measure(network, seats, cores, repeats, tails):
    each = [job for tail_s in (0, *tails) for job in (functools.partial(worked_ahead, tail_s), timed, checked)]
    first, *costs = run_seats(
        seats, cores, lambda seat: {"table": table_of(network, seat, seats)}, [peak_memory, *each * repeats]
    )
    [fingerprint] = {sum(cost.answer[0] for cost in run) % 2**64 for run in costs[2::3]}
    for at, tail_s in enumerate((0, *tails)):
        sizes = [cost.answer[1] for cost in costs[3 * at + 2]] if tail_s else [cost.answer for cost in first]
        outcome = f"{'keeps' if tail_s else 'peak'} {np.median(sizes) / 1e6:.0f}/{max(sizes) / 1e6:.0f} MB"
        figures = describe(costs[3 * at + 1 :: len(each)], lambda _, outcome=outcome: outcome)
        print(f"{seats:5} seats, tail {tail_s or 'all'}: {figures}; fingerprint {fingerprint:016x}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--users", type=int, default=125_000)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 1])
    parser.add_argument("--tails", type=int, nargs="*", default=[10], help="in seconds")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    flags = parser.parse_args()
    network = Network(Scenario(users=flags.users, seed=flags.seed))
    for seats in flags.seats:
        measure(network, seats, flags.cores, flags.repeats, flags.tails)


if __name__ == "__main__":
    main()
