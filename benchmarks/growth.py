"""A whole analysis, from saved records to the result, as the cluster grows. The network is a model.

    export OPENBLAS_NUM_THREADS=1 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=536870912  # as on a node
    python -m benchmarks.growth --seats 25 100 400
    python -m benchmarks.growth --seats 400 --reducers 400 100 --direct-from 10000 0

Some users speak under one or two guest names as well, as in a netsplit, and each seat looks back over a period for
copies. Sealing is left out, and no ingest competes. A seat of 5,000 users needs about 130 MB.
"""

import argparse
import functools
import itertools
import statistics
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import xxhash

from benchmarks.collectives import describe
from benchmarks.refresh import USERS_A_NODE
from benchmarks.seats import run_seats
from shoal.collectives import team as teams
from shoal.collectives.star import Star
from shoal.identity.nearby import Nearby
from shoal.records.question import Question
from shoal.records.record import Alias, Heard, Message, Stamp, encode, mixed, stable_hashes
from shoal.records.stamps import MARK, MARK_BITS
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.refresh.result import CoveredWindow
from shoal.refresh.work.examine import Holdings, examine
from shoal.traffic import spelling, text
from shoal.traffic.chance import Chance
from shoal.traffic.network import Network, relay_name
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.score import score
from shoal.traffic.styles import PERIOD_S
from shoal.traffic.truth import truth
from shoal.windows.settings import Settings

QUESTION = Question(DEFAULT_START, DEFAULT_START + PERIOD_S)
SPLIT_START, SPLIT_S = DEFAULT_START + 300, 60
ONE_GUEST_IN = 67
"""The share of users whom the generator's usual netsplits rename in a period."""
RELAYS, SIGHTINGS = 400, 20
ONE_STAMP_IN = 1024


class _Line(msgspec.Struct):
    user: str
    id: str
    ts: float
    room: str
    text: str


def records_of(posts, texts, renames=0):
    lines = b"}\n".join([*spelling.open_lines(posts, texts, renames), b""])
    return [encode(Message(*msgspec.structs.astuple(line))) for line in msgspec.json.Decoder(_Line).decode_lines(lines)]


class Traffic:
    """One period's messages as numbers. Each seat spells out those of its own names."""

    def __init__(self, scenario, seats, chain):
        network = Network(scenario)
        self.people, self.chance, self.settings = network.people, Chance(scenario.seed), Settings(lanes=seats)
        self.names, cohorts = spelling.names(np.arange(scenario.users)), np.arange(self.people.cohorts)
        self.seat_of = self.seats_of(self.names)
        self.starts = range(QUESTION.start, QUESTION.end, self.settings.window_s)
        with ThreadPoolExecutor(len(self.starts)) as threads:
            self.chatter = list(
                threads.map(lambda at: self.people.chatter(at, at + self.starts.step, cohorts), self.starts)
            )
        self.script = network.script(QUESTION.start // PERIOD_S).between(QUESTION.start, QUESTION.end, cohorts >= 0)
        self.planted = truth(network, QUESTION.start, QUESTION.end, chatter=False)
        self.aliases = [Alias(f"link{n + 1}", float(SPLIT_START), f"link{n}") for n in range(chain)]
        self.guests = [Message(f"link{chain}", "1", SPLIT_START + 1.0, "#chain", "hello")]
        for renames in (1, 2):
            self._rename(renames, SPLIT_START + (renames - 1) * SPLIT_S // 2, ONE_GUEST_IN * (2 * renames - 1))

    def seats_of(self, names):
        return (stable_hashes(names) % np.uint64(self.settings.lanes)).astype(np.int16)

    def _rename(self, renames, start, one_in):
        old, new = spelling.RENAME_SUFFIXES[renames - 1 : renames + 1]
        self.aliases += [Alias(name + new, float(start), name + old) for name in self.names[::one_in]]
        posts = self.chatter[self.starts.index(SPLIT_START)]
        during = (posts.ms >= start * 1000) & (posts.ms < (SPLIT_START + SPLIT_S) * 1000)
        posts = posts.take(np.flatnonzero(during & (posts.user % one_in == 0)))
        records = records_of(posts, self._talk(posts), renames)
        self.guests += [msgspec.msgpack.decode(record, type=Message) for record in records]

    def _talk(self, posts):
        return text.with_walls(posts, text.chat(posts, self.people, self.chance), self.people, self.chance)

    def _own(self, records, seat):
        return [records[at] for at in np.flatnonzero(self.seats_of([each.user for each in records]) == seat)]

    def holdings(self, seat):
        tables = []
        for posts in self.chatter:
            posts = posts.take(np.flatnonzero(self.seat_of[posts.user] == seat))
            tables.append(Table.of(sorted(records_of(posts, self._talk(posts)))))
        before = [Stubs.of_table(table)._replace(ts=table.ts - PERIOD_S, id=mixed(table.id)) for table in tables]
        acts = self.script.posts.take(at := np.flatnonzero(self.seat_of[self.script.posts.user] == seat))
        ordinary = text.chat(acts, self.people, self.chance)
        planted = text.with_keywords(acts, ordinary, self.script.filler[at], self.script.keywords[at])
        tables.append(Table.of(records_of(acts, planted) + list(map(encode, self._own(self.guests, seat)))))
        relays = [relay_name(relay) for relay in range(RELAYS)]
        return Holdings(
            tables,
            self._own(self.aliases, seat),
            [Heard(relay, float(start)) for start in self.starts for relay in relays],
            stamps=[
                Stamp(id_ >> MARK_BITS << MARK_BITS | MARK, relay, ts)
                for part in (*tables, *before)
                for id_, ts in zip(part.id[::ONE_STAMP_IN].tolist(), part.ts[::ONE_STAMP_IN].tolist(), strict=True)
                for relay in relays[id_ % SIGHTINGS :: RELAYS // SIGHTINGS]
            ],
            nearby=Nearby(QUESTION.start - PERIOD_S, QUESTION.end, before),
            windows=[CoveredWindow(seat, at, "sealed", "n0", ["n0", "n1", "n2"], 1, "0" * 32) for at in self.starts],
        )


def analysed(settings, direct_from, team, holdings):
    teams.DIRECT_FROM_KEYS = direct_from
    return examine(holdings, QUESTION, settings, team)


def checked(planted, answers):
    result = next(filter(None, answers))
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(sorted(group.members for group in result.groups)))
    marks = score(planted, [group.members for group in result.groups])
    largest = max(marks.matches, key=lambda match: len(match.planted.members))
    return (
        f"{result.cost.hops} hops; {result.messages:,} messages; {len(result.groups)} groups, {digest[:8]}; "
        f"F1 plain {marks.mean_f1('plain'):.3f}, hard {marks.mean_f1('hard'):.3f}, of the largest {largest.f1:.5f}; "
        f"{len(marks.false_groups)} false groups"
    )


def by_phase(runs):
    """The path is how far the phase moved the latest of the seats' clocks on. Each figure is the runs' median."""
    yield f"{'':12}{'path, ms':>9}{'hops':>6}{'CPU of the median seat':>24}{'of the busiest':>16}{'MB in all':>11}"
    rows = {}
    for run in runs:
        clock, hops = 0.0, 0
        for at, seats in enumerate(zip(*(cost.phases for cost in run), strict=True)):
            name, clocks, chains, cpu, received = zip(*seats, strict=True)
            row = max(clocks) - clock, max(chains) - hops, statistics.median(cpu), max(cpu), sum(received)
            rows.setdefault((at, name[0]), []).append(row)
            clock, hops = max(clocks), max(chains)
    for (_, name), each in rows.items():
        path, hops, median, most, received = np.median(each, axis=0)
        yield f"{name:12}{path * 1e3:9.0f}{hops:6.0f}{median * 1e3:24.0f}{most * 1e3:16.0f}{received / 1e6:11.1f}"


def report(shape, runs, planted):
    total, payloads = sum(cost.received for cost in runs[0]) / 1e6, sum(cost.payloads for cost in runs[0])
    cpu_s = statistics.median(sum(cost.cpu_s for cost in run) for run in runs)
    figures = describe(runs, functools.partial(checked, planted))
    print(f"{shape}: {total:.0f} MB in {payloads:,} payloads, {cpu_s:.0f} core-s; {figures}")
    print(*by_phase(runs), sep="\n", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seats", type=int, nargs="+", default=[25, 100])
    parser.add_argument("--users", type=int, default=USERS_A_NODE, help="for each seat")
    parser.add_argument("--chain", type=int, default=1, help="renames in a row, by one more user")
    parser.add_argument("--reducers", type=int, nargs="+", default=[0], help="among the seats; by default, all")
    parser.add_argument("--direct-from", type=int, nargs="+", default=[teams.DIRECT_FROM_KEYS], help="keys a payload")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--raiders", type=int, help="a live event fills the range, with a raid of so many accounts")
    flags = parser.parse_args()
    event = {"event": QUESTION.start, "raiders": flags.raiders} if flags.raiders else {}
    for seats in flags.seats:
        traffic = Traffic(Scenario(users=flags.users * seats, seed=flags.seed, **event), seats, flags.chain)
        jobs = {}
        for reducers, direct_from in itertools.product(flags.reducers, flags.direct_from):
            job = functools.partial(analysed, traffic.settings, direct_from)
            job.star = Star.around([""] * seats, range(min(reducers, seats))) if reducers else Star.of(seats)
            jobs[f"{seats} seats, {len(job.star.reducers)} reducers, direct from {direct_from} keys"] = job
        _, *runs = run_seats(seats, flags.cores, traffic.holdings, [job, *list(jobs.values()) * flags.repeats])
        for at, shape in enumerate(jobs):
            report(shape, runs[at :: len(jobs)], traffic.planted)


if __name__ == "__main__":
    main()
