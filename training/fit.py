"""Rebuilds the judge's weights.

OPENBLAS_NUM_THREADS=1 python -m training.fit [--chat FILE CREDIT]...
"""

import argparse
import itertools
from collections import Counter
from collections.abc import Sequence, Set
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

import shoal.detector.judge
from shoal.arrays import Array
from shoal.detector.judge.features import NAMES
from training.examples import Examined, Example, examine_scene
from training.trees import fitted

WEIGHTS = Path(shoal.detector.judge.__file__).with_name("weights.json")
SCENES = 3200
SMALL_SHARE = 7 / 16
NOTICE_REPEATS, NOTICE_WORDS, NOTICE_WEIGHT = 8, 16, 0.3
FLOOD = {
    "repeats": (2.5, np.inf),
    "unevenness": (0, 0.4),
    "outsiders": (0, 0.45),
    "shared_words": (4, np.inf),
    "duration": (0, 0.15),
    "small_talk": (0, 0.4),
}
"""The features of accounts that all post one text again and again, at once."""
COVERED_WEIGHT = 20
TIMING_WEIGHT = 4
"""Candidates with no keywords are few, and are judged by other features than the rest."""


def _weight(example: Example, versions: int) -> float:
    return float(max(1, versions) ** -0.5 * (TIMING_WEIGHT if example.verdict.pattern == "timing" else 1))


class Labelled(NamedTuple):
    """A row for each candidate. The versions of one campaign or crowd share their weight."""

    features: Array
    guilty: Array
    weight: Array
    kinds: list[tuple[str, ...]]

    @classmethod
    def of(cls, scenes: Sequence[Examined]) -> "Labelled":
        rows = []
        for scene in scenes:
            versions = Counter((one.cast, one.guilty) for one in scene.examples if one.cast is not None)
            rows += [
                (one.verdict.features, one.guilty, _weight(one, versions[one.cast, one.guilty]), scene.kinds(one))
                for one in scene.examples
                if one.guilty is not None
            ]
        features, guilty, weight, kinds = zip(*rows, strict=True)
        return cls(np.array(features), np.array(guilty), np.array(weight), list(kinds))

    def widened(self) -> "Labelled":
        """With the examples that the scenes have too few of."""
        return self._with_notices()._with_small_talk()

    def _with_notices(self) -> "Labelled":
        """Adds each short campaign with no link and no rhythm again, as a notice that names its own sender.

        A platform's notices can take any such shape, and the few that are drawn do not teach that the name decides.
        """
        value = dict(zip(NAMES, self.features.T, strict=True))
        plain = (value["link"] == 0) & (value["waves"] < 2) & (value["repeats"] <= NOTICE_REPEATS)
        at = np.flatnonzero(self.guilty & plain & (value["length"] <= NOTICE_WORDS) & (value["own_name"] == 0))
        named = self.features[at]
        named[:, NAMES.index("own_name")] = 1
        return self._plus(named, np.zeros(len(at), bool), self.weight[at] * NOTICE_WEIGHT, [("notices",)] * len(at))

    def _with_small_talk(self) -> "Labelled":
        """Adds each flood again, from accounts that also say a few ordinary lines in its rooms. That is no excuse."""
        bounds = np.array([FLOOD.get(name, (-np.inf, np.inf)) for name in NAMES]).T
        at = np.flatnonzero(self.guilty & ((bounds[0] <= self.features) & (self.features <= bounds[1])).all(1))
        covered, random = self.features[at], np.random.default_rng(0)
        ranges = {"at_home": (0.9, 1.1), "devotion": (0.35, 0.8), "room_talk": (0.02, 0.5)}
        ranges |= {"small_talk": (1, 5), "before": (0.5, 1.2), "after": (0.2, 1.2), "strangers": (0, 0)}
        for name, (low, high) in ranges.items():
            covered[:, NAMES.index(name)] = random.uniform(low, high, len(at)).clip(max=1)
        kinds = [(*self.kinds[row], "covered") for row in at]
        return self._plus(covered, self.guilty[at], self.weight[at] * COVERED_WEIGHT, kinds)

    def _plus(self, features: Array, guilty: Array, weight: Array, kinds: list[tuple[str, ...]]) -> "Labelled":
        features, guilty, weight = map(np.concatenate, zip(self[:3], (features, guilty, weight), strict=True))
        return Labelled(features, guilty, weight, self.kinds + kinds)

    def without(self, left_out: Set[str]) -> tuple[Array, Array, Array]:
        kept = np.array([left_out.isdisjoint(kinds) for kinds in self.kinds])
        return self.features[kept], self.guilty[kept], self.weight[kept]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--chat",
        nargs=2,
        action="append",
        default=[],
        metavar=("FILE", "CREDIT"),
        help="real chat to use as background, in JSON Lines, and who is to be thanked for it",
    )
    parser.add_argument("--scenes", type=int, default=SCENES, help="how many scenes to fit on")
    parser.add_argument("--workers", type=int, default=4)


def fitting_seeds(scenes: int) -> range:
    small = int(SMALL_SHARE * scenes)
    return range(-small, scenes - small)


def examined(pool: ProcessPoolExecutor, seeds: range, chats: Sequence[Sequence[str]]) -> list[Examined]:
    return list(pool.map(examine_scene, seeds, itertools.repeat([Path(file) for file, _ in chats])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.add_argument("--out", type=Path, default=WEIGHTS)
    args = parser.parse_args()
    if missing := [file for file, _ in args.chat if not Path(file).is_file()]:
        parser.error(f"no such file: {missing[0]}")
    with ProcessPoolExecutor(args.workers) as pool:
        rows = Labelled.of(examined(pool, fitting_seeds(args.scenes), args.chat)).widened()
    weights = fitted(rows.features, rows.guilty, rows.weight, [credit for _, credit in args.chat])
    args.out.write_bytes(msgspec.json.encode(weights) + b"\n")
    print(f"Fitted on {len(rows.guilty):,} candidates, {rows.guilty.sum():,} of them campaigns. Wrote {args.out}.")


if __name__ == "__main__":
    main()
