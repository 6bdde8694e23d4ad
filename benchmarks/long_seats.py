"""What the long pass costs each seat of a large cluster, measured on one machine.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.long_seats FOLDER --users 2000000 --hours 1 --seats 400 24

The first run in a folder fills it with the summaries of `shoal generate`'s chat. The whole team then runs as threads,
and the letters of three seats are saved. Each of those runs again alone on its letters, which gives its own cost.
"""

import argparse
import multiprocessing
import pickle
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, lru_cache, partial
from pathlib import Path

import numpy as np

from shoal.collectives.team import Post, Team
from shoal.collectives.threads import run_team
from shoal.detector.long.search import long_pass
from shoal.detector.long.summary import HOUR_S, HourSummary, summarize
from shoal.detector.long.words import WordUsers, word_table
from shoal.records.parse import parse
from shoal.records.table import Table
from shoal.refresh.long.hour import hours_of
from shoal.runtime.memory import keep_freed_memory
from shoal.traffic import spelling, text
from shoal.traffic.chance import Chance
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.score import score
from shoal.traffic.truth import truth

LANE_USERS, SAMPLED_ONE_IN = 5000, 25


@cache
def network_of(users, seed, **more):
    network = Network(Scenario(users=users, seed=seed, outages="none", **more))
    network.script = lru_cache(4)(network.script)  # an hour's, which each lane needs again
    return network


def table_of(args, hour, lane):
    network, chance = network_of(args.users, args.seed), Chance(args.seed)
    people, lines = network.people, []
    cohorts = np.arange(people.cohorts) % args.lanes == lane
    for spell in network.weather.spells(hour.start, hour.end):
        chatter = people.chatter(spell.start, spell.end, np.flatnonzero(cohorts))
        posts, _, *planted = network.script(spell.period).between(spell.start, spell.end, cohorts)
        lines += spelling.open_lines(chatter, text.chat(chatter, people, chance))
        lines += spelling.open_lines(posts, text.with_keywords(posts, text.chat(posts, people, chance), *planted))
    return Table.of_blob(parse(b"}\n".join([*lines, b""])).blob)


def words_in(args, hour, lane):
    return WordUsers.of(table_of(args, hour, lane))


def save(args, hour, words, lane):
    (args.folder / f"{lane}-{hour.start}").write_bytes(summarize(table_of(args, hour, lane), words).encode())


def fill(args):
    """Each hour's table of words is estimated from a few lanes."""
    sample = range(0, args.lanes, SAMPLED_ONE_IN)
    times = args.lanes // len(sample)
    with ProcessPoolExecutor(args.workers) as pool:
        for hour in hours_of(START, args.end):
            if not (args.folder / f"{args.lanes - 1}-{hour.start}").exists():
                counts = pool.map(partial(words_in, args, hour), sample)
                words = word_table([WordUsers(w, users * times, n * times) for w, users, n in counts], Team.solo())
                list(pool.map(partial(save, args, hour, words), range(args.lanes)))


class SavedLetters(Post):
    """Keeps what a seat receives by the `post`. Without one, it gives that again."""

    def __init__(self, file, post=None):
        self.file, self.post = file, post

    def send(self, seat, step, payload):
        if self.post:
            self.post.send(seat, step, payload)

    def receive(self, seat, step):
        if self.post:
            pickle.dump(payload := self.post.receive(seat, step), self.file)
            return payload
        return pickle.load(self.file)


def search(args, team):
    lanes, hours = range(team.seat, args.lanes, team.size), hours_of(START, args.end)
    stored = ((args.folder / f"{lane}-{hour.start}").read_bytes() for lane in lanes for hour in hours)
    return long_pass(map(HourSummary.decode, stored), START, args.end, team, lambda _: []).findings


def together(args, seats):
    def sit(team):
        if team.seat not in (0, 1, seats - 1):
            return search(args, team)
        with (args.folder / f"letters-{team.seat}").open("wb") as file:
            team._wire._post = SavedLetters(file, team._wire._post)
            return search(args, team)

    keep_freed_memory()
    sys.setswitchinterval(60)  # or a thousand threads do little but ask for the lock
    return sorted(group.members for group in run_team(seats, sit)[0].groups)


def alone(args, seats, seat):
    def peak_mib():
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10

    keep_freed_memory()
    before, began = peak_mib(), time.process_time()
    with (args.folder / f"letters-{seat}").open("rb") as file:
        search(args, team := Team(SavedLetters(file), seat, range(seats), seats, 0))
    used_s, received = time.process_time() - began, sum(team.received.values())
    return f"{used_s:.1f} s of CPU, {peak_mib() - before:,} MiB more, {received / 1e6:,.1f} MB in, {team.hops} hops"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--users", type=int, default=2_000_000)
    parser.add_argument("--hours", type=float, default=1)
    parser.add_argument("--seats", type=int, nargs="*", default=[400, 24])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=4)
    args = parser.parse_args()
    args.lanes, args.end = -(-args.users // LANE_USERS), START + int(args.hours * HOUR_S)
    args.folder.mkdir(exist_ok=True)
    fill(args)
    planted, first = truth(network_of(args.users, args.seed, messages=0), START, args.end), None
    with ProcessPoolExecutor(1, multiprocessing.get_context("forkserver"), max_tasks_per_child=1) as pool:
        for seats in args.seats:
            groups = pool.submit(together, args, seats).result()
            assert groups == (first := groups if first is None else first)
            outcome = score(planted, groups)
            false = Counter((each.resembles or "chatter").rstrip("-0123456789") for each in outcome.false_groups)
            print(f"{seats} seats: {len(groups)} groups, F1 {outcome.mean_f1('plain'):.2f}, false: {dict(false)}")
            for seat, role in {seats - 1: "a leaf", 1 % seats: "a column's head", 0: "the root"}.items():
                print(f"  {role}: {pool.submit(alone, args, seats, seat).result()}", flush=True)


if __name__ == "__main__":
    main()
