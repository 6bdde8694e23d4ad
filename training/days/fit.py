"""Rebuilds the long judge's weights.

OPENBLAS_NUM_THREADS=1 python -m training.days.fit [--chat FILE CREDIT]...
"""

import argparse
from collections.abc import Sequence, Set
from concurrent.futures import Executor, ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

import msgspec

import shoal.detector.long
from shoal.detector.long.features import LONG_FEATURES
from shoal.detector.long.judge import LongWeights
from shoal.detector.long.members import ACTOR_SIGNS
from training.days.examples import Rows, examples
from training.days.scenes import scene
from training.fit import add_arguments
from training.trees import fitted

WEIGHTS = Path(shoal.detector.long.__file__).with_name("weights.json")
SCENES = 400
GROUP_TREES, MEMBER_TREES = 400, 200
GROUP_THRESHOLD, MEMBER_THRESHOLD = 0.7, 0.6
"""Above even odds, since accusing the innocent is worse than missing the doubtful (journal/long-detector.md)."""


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.set_defaults(scenes=SCENES)
    return parser


def gathered(pool: Executor, scenes: int, chats: Sequence[Path]) -> tuple[Rows, Rows]:
    groups, members = zip(*pool.map(_examples_of, range(scenes), repeat(chats)), strict=True)
    return Rows.joined(groups), Rows.joined(members)


def _examples_of(seed: int, chats: Sequence[Path]) -> tuple[Rows, Rows]:
    whole = scene(seed, chats)
    groups, members = zip(examples(whole), examples(whole.few_hours(seed)), strict=True)
    return Rows.joined(groups), Rows.joined(members)


def weights_from(groups: Rows, members: Rows, credit: list[str], left_out: Set[str] = frozenset()) -> LongWeights:
    signs = {feature.name: feature.sign for feature in LONG_FEATURES}
    return LongWeights(
        fitted(*groups.without(left_out), credit, signs, GROUP_TREES, GROUP_THRESHOLD),
        fitted(*members.without(left_out), credit, ACTOR_SIGNS, MEMBER_TREES, MEMBER_THRESHOLD),
    )


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--out", type=Path, default=WEIGHTS)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.workers) as pool:
        groups, members = gathered(pool, args.scenes, [Path(file) for file, _ in args.chat])
    weights = weights_from(groups, members, [credit for _, credit in args.chat])
    args.out.write_bytes(msgspec.json.encode(weights) + b"\n")
    print(f"Fitted on {len(groups.guilty):,} candidates, {groups.guilty.sum():,} of them campaigns. Wrote {args.out}.")


if __name__ == "__main__":
    main()
