"""How right the detector is: on the generator's presets, or on groups made ever smaller, briefer and better hidden.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.accuracy presets
OPENBLAS_NUM_THREADS=1 python -m benchmarks.accuracy floor
OPENBLAS_NUM_THREADS=1 python -m benchmarks.accuracy styles

Kinds that the judge never saw are in `training.validate`.
"""

import argparse
import itertools
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from statistics import fmean

from shoal.records.question import Question
from shoal.records.table import Table
from shoal.traffic.scenario import PRESETS, Scenario
from shoal.traffic.score import score
from tests.support.chat import START, Chat, best_f1, central, generated, spread
from training.scenes import plain_style

NAMES = ("default", "no-groups", "many-groups", "one-room", "slow-campaign", "bots-only")
SIZES = (4, 5, 6, 8, 12, 20, 40)
FOUND_F1 = 0.8
MOST_PLANTED = 0.8
FEWEST_USERS = 100
STYLES_A_RUN, PLAIN_SIZES = 12, (24, 10, 50, 16, 12)


def run_preset(name: str, seed: int, seats: int) -> tuple[float, float, int, int, int, bool]:
    preset = PRESETS[name]
    records, truth = generated(replace(preset.scenario, seed=seed), preset.seconds)
    table = Table.of(records)
    question = Question(START, START + preset.seconds, (table.message(0).room,) if name == "one-room" else None)
    groups = central(table, question).groups
    outcome = score(truth, [group.members for group in groups])
    found = sum(match.f1 >= FOUND_F1 for match in outcome.matches)
    same = spread(table, seats, question)[0].groups == groups
    return outcome.mean_f1("plain"), outcome.mean_f1("hard"), found, len(truth.groups), len(outcome.false_groups), same


def presets(pool: ProcessPoolExecutor, seeds: range, seats: int) -> None:
    print(f"| Preset | Plain F1 | Hard F1 | Found, worst run | False groups, worst run | Same on {seats} seats |")
    print("|---" * 6 + "|")
    for name in NAMES:
        runs = pool.map(run_preset, itertools.repeat(name), seeds, itertools.repeat(seats))
        plain, hard, found, planted, false, same = zip(*runs, strict=True)
        cells = f"{fmean(plain):.3f}", f"{fmean(hard):.3f}", f"{min(found)} of {max(planted)}", max(false)
        print(f"| {name} | {' | '.join(map(str, cells))} | {sum(same)} of {len(same)} |", flush=True)


def in_turns(turns: int, share: float = 0.0, says: int = 4, pool: int = 8, rotates: bool = False):
    """With a `share`, the keywords are ordinary words that about that share of all messages hold."""

    def plant(chat: Chat, people: list[str], words: dict[str, float]) -> None:
        def draw() -> list[str]:
            if not share:
                return chat.rare(pool)
            return chat.pick([word for word, uses in words.items() if share / 1.6 < uses < share * 1.6], pool)

        keywords = draw()
        for turn in chat.turns(turns):
            chat.lockstep(people, draw() if rotates else keywords, [turn], says=says)

    return plant


def at_any_time(messages: int):
    def plant(chat: Chat, people: list[str], _: dict[str, float]) -> None:
        keywords = chat.rare(8)
        for person in people * messages:
            chat.say(person, chat.any_time(), chat.pick(keywords, 4) + chat.filler(4))

    return plant


def flood(copies: int):
    def plant(chat: Chat, people: list[str], _: dict[str, float]) -> None:
        chat.lockstep(people, chat.rare(6), [chat.turns(1)[0]] * copies, says=6, filler=0, room=chat.any_room())

    return plant


def moments(turns: int):
    def plant(chat: Chat, people: list[str], _: dict[str, float]) -> None:
        for turn, person in itertools.product(chat.turns(turns), people):
            chat.say(person, turn + chat.random.uniform(0, 3), chat.filler())

    return plant


CASES = {
    "6 turns, rare words": in_turns(6),
    "3 turns, rare words": in_turns(3),
    "2 turns, rare words": in_turns(2),
    "1 turn, rare words": in_turns(1),
    "6 turns, new rare words in each": in_turns(6, pool=6, rotates=True),
    "6 turns, one rare word": in_turns(6, says=1, pool=1),
    "6 turns, words in 0.1% of all messages": in_turns(6, 0.001),
    "6 turns, words in 1% of all messages": in_turns(6, 0.01),
    "6 turns, words in 5% of all messages": in_turns(6, 0.05),
    "6 turns, one word in 0.1% of all messages": in_turns(6, 0.001, says=1, pool=1),
    "8 messages at any time, rare words": at_any_time(8),
    "3 messages at any time, rare words": at_any_time(3),
    "a flood: one text, 3 times in 10 s": flood(3),
    "a flood: one text, once": flood(1),
    "14 moments of 3 s, no keyword": moments(14),
    "7 moments of 3 s, no keyword": moments(7),
}


def run_floor(size: int, seed: int, users: int) -> tuple[list[str], int]:
    """One group of each case, all at once. Returns the cases found, and the groups that match none."""
    chat = Chat(users, seed)
    words, planted = chat.ordinary_words(), {case: chat.chatters(size) for case in CASES}
    for case, people in planted.items():
        CASES[case](chat, people, words)
    groups = central(chat.table()).groups
    false = sum(all(best_f1(people, [group]) < 0.5 for people in planted.values()) for group in groups)
    return [case for case, people in planted.items() if best_f1(people, groups) >= FOUND_F1], false


def floor(pool: ProcessPoolExecutor, seeds: range, users: int) -> None:
    """Leaves out the sizes whose groups would not fit among the users who speak."""
    sizes = [size for size in SIZES if size * len(CASES) <= MOST_PLANTED * users]
    runs = {size: list(pool.map(run_floor, itertools.repeat(size), seeds, itertools.repeat(users))) for size in sizes}
    found = Counter((case, size) for size in sizes for cases, _ in runs[size] for case in cases)
    print(f"| Found in {len(seeds)} runs, by members | {' | '.join(map(str, sizes))} |")
    print("|---" * (len(sizes) + 1) + "|")
    for case in CASES:
        print(f"| {case} | {' | '.join(str(found[case, size]) for size in sizes)} |")
    print(f"False groups in all runs: {sum(false for size in sizes for _, false in runs[size])}")


def run_styles(seed: int, users: int) -> tuple[int, int]:
    """The groups found, and the false ones."""
    rng = random.Random(seed)
    kinds = tuple(plain_style(rng) for _ in range(STYLES_A_RUN))
    records, truth = generated(Scenario(users=users, seed=seed, groups=len(kinds), kinds=kinds, sizes=PLAIN_SIZES))
    outcome = score(truth, [group.members for group in central(Table.of(records)).groups])
    return sum(match.f1 >= FOUND_F1 for match in outcome.matches), len(outcome.false_groups)


def styles(pool: ProcessPoolExecutor, seeds: range, users: int) -> None:
    found, false = map(sum, zip(*pool.map(run_styles, seeds, itertools.repeat(users)), strict=True))
    print(f"Found {found} of {STYLES_A_RUN * len(seeds)} groups in plain styles drawn at random; {false} false groups.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", choices=("presets", "floor", "styles"))
    parser.add_argument("--first-seed", type=int, default=200)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--seats", type=int, default=7, help="the team that must agree with the central run")
    parser.add_argument("--users", type=int, default=10_000, help="the network's size, for the floor and the styles")
    parser.add_argument("--workers", type=int, default=4)
    args = parser.parse_args()
    if args.users < FEWEST_USERS:
        parser.error(f"--users must be at least {FEWEST_USERS}")
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(args.workers) as pool:
        if args.suite == "presets":
            presets(pool, seeds, args.seats)
        else:
            {"floor": floor, "styles": styles}[args.suite](pool, seeds, args.users)


if __name__ == "__main__":
    main()
