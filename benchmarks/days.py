"""The long detector on generated days of chat.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.days {size,hour,delay,floor}

size   Accuracy and cost of the long pass, for networks of so many towns with one vocabulary.
hour   The cost of summarizing one hour of a town.
delay  The time from a campaign's fifth account to its first report, with a pass at the end of each hour.
floor  How few accounts and posts a campaign can have.
"""

import argparse
import copy
import multiprocessing
import random
import resource
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, product
from pathlib import Path
from statistics import fmean

import numpy as np

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.long.columns import at_owners, end_to_end
from shoal.detector.long.raw import summaries_of
from shoal.detector.long.search import long_pass
from shoal.detector.long.summary import HOUR_S, HourSummary, summarize
from shoal.detector.long.words import WordUsers, word_table
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.language import Tongue, invented_text
from shoal.traffic.days.pitches import PITCHES
from shoal.traffic.days.town import Saying, Town, TownPlan
from shoal.traffic.score import score
from tests.support.days import share_of, table_of
from training.days.validate import innocent_groups

CAMPAIGNS_A_TOWN, TOWNS_WITH_CAMPAIGNS, USERS_A_HABIT = 20, 4, 500
FLOOR_SIZES = 5, 6, 8, 12, 20, 40
FLOOR_ROWS = [
    *product(["one-link", "fixed-text", "one-name", "talking-points"], ["any room"], [1, 3, 10]),
    *product(["one-link", "one-name"], ["own rooms"], [3, 10]),
]


def town_of(args, number):
    """All towns of a seed speak one language."""
    rng, text = random.Random(f"town {args.seed} {number}"), invented_text(random.Random(args.seed), english=0.8)
    plan = TownPlan(args.users, args.days, args.pace, rooms=max(60, args.users // 25), sitting=args.pace**0.5)
    return Town(plan, rng, Tongue(rng, text))


def groups_in(summaries, start, end):
    return [group.members for group in long_pass(summaries, start, end, Team.solo(), lambda _: []).findings.groups]


def usual_words(args, towns):
    """The mean hour's table for so many towns, from one more. It spares holding an hour of every town at once."""
    table = table_of(DaysOfChat.of(town_of(args, -1)))
    counts = [WordUsers.of(table.take(table.ts // HOUR_S == hour)) for hour in np.unique(table.ts // HOUR_S)]
    words, users = at_owners(Team.solo(), *end_to_end([each[:2] for each in counts]))
    scaled = WordUsers(words[users > 2], users[users > 2] * towns // len(counts), len(table) * towns // len(counts))
    return word_table([scaled], Team.solo())


def save_town(args, words, folder, number):
    campaigns = min(CAMPAIGNS_A_TOWN, args.users // 20) * (number < TOWNS_WITH_CAMPAIGNS)
    chat = DaysOfChat.of(town_of(args, number), campaigns, -(-args.users // USERS_A_HABIT))
    pinned = dict.fromkeys(range(chat.start, chat.end, HOUR_S), words)
    for summary in summaries_of(table_of(chat), Team.solo(), pinned=pinned):
        (folder / f"{number}-{summary.visits.hour[0]}").write_bytes(summary.encode())
    return chat.truth()


def two_passes(folder, towns, truth, seats):
    """A first pass, and one an hour later: the latter's groups, each one's seconds and bytes, and the peak memory."""

    def sit(hours, kept, team):
        paths = [folder / f"{town}-{hour}" for town in range(towns) for hour in hours]
        summaries = (HourSummary.decode(path.read_bytes()) for path in paths if path.exists())
        own = (each.of_people(share_of(each.names, team)) if seats > 1 else each for each in summaries)
        return long_pass(own, truth.start, truth.end, team, lambda _: [], kept[team.seat]), sum(team.received.values())

    hours, kept, costs = range(truth.start // HOUR_S, truth.end // HOUR_S), [None] * seats, []
    for some in (hours[:-1], hours[1:]):
        began = time.process_time()
        found, received = zip(*run_team(seats, partial(sit, some, kept)), strict=True)
        kept = [each.kept for each in found]
        costs.append(f"{time.process_time() - began:.1f} s, {sum(received) / 1e6:.1f} MB sent")
    return [group.members for group in found[0].findings.groups], costs, peak_mb()


def peak_mb():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def size(args, pool):
    with tempfile.TemporaryDirectory() as name:
        folder, most = Path(name), max(args.towns)
        words = pool.submit(usual_words, args, most).result()
        truths = list(pool.map(partial(save_town, args, words, folder), range(most)))
        for towns in args.towns:
            truth = copy.copy(truths[0])
            truth.groups = [group for each in truths[:towns] for group in each.groups]
            truth.decoys = [decoy for each in truths[:towns] for decoy in each.decoys]
            groups, costs, peak = pool.submit(two_passes, folder, towns, truth, args.seats).result()
            f1 = defaultdict(list)
            for match in score(truth, groups).matches:
                for kind in ("all", *match.planted.kind.split("/")):
                    f1[kind].append(match.f1)
            users, messages = (sum(getattr(t, count) for t in truths[:towns]) for count in ("users", "unique_messages"))
            print(f"{users:,} users, {messages:,} messages: first pass {costs[0]}; next {costs[1]}; peak {peak} MB")
            print("  F1:", ", ".join(f"{kind} {fmean(f1[kind]):.2f}" for kind in sorted(f1)))
            print(f"  innocent groups, of {len(truth.decoys)} habits:", innocent_groups(truth, groups), flush=True)


def hour(args, pool):
    args.days = 1 / 24
    print(pool.submit(_timed_hour, pool.submit(_an_hour, args).result()).result())


def _an_hour(args):
    return table_of(DaysOfChat.of(town_of(args, 0)))


def _timed_hour(table):
    began = time.process_time()
    stored = summarize(table, word_table([WordUsers.of(table)], Team.solo())).encode()
    seconds = time.process_time() - began
    return f"{len(table):,} messages: {seconds:.2f} s, a summary of {len(stored):,} bytes, peak {peak_mb()} MB"


def delay(args, pool):
    delays, never, innocent = (
        list(chain(*each)) for each in zip(*pool.map(partial(_delays, args), range(args.runs)), strict=True)
    )
    median, most = np.quantile(delays or [np.nan], [0.5, 0.9]) / HOUR_S
    print(f"{len(delays)} campaigns reported after {median:.1f} h at the median, and 90% within {most:.1f} h")
    print(f"never reported: {never}\ninnocent groups in any pass of {args.runs * args.days} days: {innocent}")


def _delays(args, run):
    chat = DaysOfChat.of(town_of(args, run), CAMPAIGNS_A_TOWN, -(-args.users // USERS_A_HABIT))
    summaries, truth = list(summaries_of(table_of(chat), Team.solo())), chat.truth()
    waiting = [each for each in chat.storylines if each.is_campaign and len(each.members) >= 5]
    delays, innocent = [], set()
    for hours in range(1, len(summaries) + 1):
        end = (int(summaries[hours - 1].visits.hour[0]) + 1) * HOUR_S
        groups = groups_in(summaries[:hours], chat.start, end)
        innocent.update(innocent_groups(truth, groups))
        for found in [each for each in waiting if any(2 * len(each.members & set(g)) > len(g) for g in groups)]:
            first_posts = {user: at for at, user, _, _ in reversed(found.sayings)}
            delays.append(end - chat.start - sorted(first_posts.values())[4])
            waiting.remove(found)
    return delays, ["/".join(each.kinds) for each in waiting], sorted(innocent)


def floor(args, pool):
    found = np.sum(list(pool.map(partial(_found, args), range(args.runs))), 0)
    print("| Text | Rooms | Posts each |", " | ".join(map(str, FLOOR_SIZES)), "|")
    for row, counts in zip(FLOOR_ROWS, found.reshape(len(FLOOR_ROWS), -1), strict=True):
        print("|", " | ".join(map(str, (*row, *counts))), "|")


def _found(args, run):
    town, crews = town_of(args, run), []
    for (kind, where, posts), members in product(FLOOR_ROWS, FLOOR_SIZES):
        pitch, sayings = PITCHES[kind](town), []
        for person in [town.person(args.pace / 3) for _ in range(members)] * posts:
            at, room = town.at_home(person, 0)
            room = town.any_room() if where == "any room" else room
            sayings.append(Saying(at, person.name, room, pitch.text(person.name, at)))
        crews.append(town.write(True, (kind,), sayings).members)
    chat = DaysOfChat.of(town)
    groups = list(map(set, groups_in(summaries_of(table_of(chat), Team.solo()), chat.start, chat.end)))
    return [any(2 * len(crew & group) >= 0.8 * (len(crew) + len(group)) for group in groups) for crew in crews]


def main():
    modes = {mode.__name__: mode for mode in (size, hour, delay, floor)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--users", type=int, default=5000, help="in each town")
    parser.add_argument("--pace", type=float, default=60, help="a user's messages a day")
    parser.add_argument("--days", type=float, default=3)
    parser.add_argument("--towns", type=int, nargs="+", default=[4, 20, 60])
    parser.add_argument("--seats", type=int, default=1)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=3)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.workers, multiprocessing.get_context("forkserver"), max_tasks_per_child=1) as pool:
        modes[args.mode](args, pool)


if __name__ == "__main__":
    main()
