"""How often each attack of training/facts.py is a group or a surge, and how often each innocent crowd is.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.facts --first-seed 100 --seeds 20
    OPENBLAS_NUM_THREADS=1 python -m benchmarks.facts --without created tags kind via

Each scene has a third of the kinds. Its background is generated, or is a stretch of each `--chat` file in turn.
"""

import argparse
import random
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean

from shoal.central.run import central_result
from tests.support.chat import best_f1
from training.facts import ATTACKS, KINDS, Scene
from training.scenes import quarter_hour

FOUND, SCENES_A_SEED = 0.8, 3


def outcomes(arguments, number):
    """For each kind: its F1 as a group, and as a surge, and its people in any group. Then everybody else in a group."""
    seed, part = divmod(number, SCENES_A_SEED)
    chats = [None, *arguments.chat]
    scene = Scene(quarter_hour(random.Random(number), arguments.users, chats[seed % len(chats)]))
    for kind in random.Random(seed).sample(sorted(KINDS), len(KINDS))[part::SCENES_A_SEED]:
        scene.write(kind)
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as file:
        Path(file.name).write_bytes(scene.lines(tuple(arguments.without)))
        result = central_result([file.name], print, processes=1)
    reported = {name for group in result.groups for name in group.members}
    found = {
        kind: (best_f1(cast, result.groups), best_f1(cast, result.surges), len(cast & reported))
        for kind, cast in scene.casts.items()
    }
    return found, len(reported.difference(*scene.casts.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in {"first-seed": 0, "seeds": 10, "users": 3000, "processes": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--chat", type=Path, nargs="*", default=[])
    parser.add_argument("--without", nargs="*", default=[], help="fields to leave out")
    arguments, by_kind, bystanders = parser.parse_args(), defaultdict(list), 0
    numbers = range(SCENES_A_SEED * arguments.first_seed, SCENES_A_SEED * (arguments.first_seed + arguments.seeds))
    with ProcessPoolExecutor(arguments.processes) as pool:
        for found, others in pool.map(partial(outcomes, arguments), numbers):
            bystanders += others
            for kind, outcome in found.items():
                by_kind[kind].append(outcome)
    print(f"{'':26}mean F1  group  surge  runs with any in a group (of {arguments.seeds})")
    for kind in KINDS:
        groups, surges, reported = zip(*by_kind[kind], strict=True)
        counts = (sum(each >= FOUND for each in side) for side in (groups, surges))
        name = kind if kind in ATTACKS else f"({kind})"
        print(f"{name:26}{fmean(groups):7.2f}{next(counts):7}{next(counts):7}{sum(map(bool, reported)):7}")
    print(f"People of the background in a group: {bystanders}")


if __name__ == "__main__":
    main()
