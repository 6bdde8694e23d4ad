"""How well the long judge does on kinds of campaign and of habit that it was not fitted on.

OPENBLAS_NUM_THREADS=1 python -m training.days.validate [--chat FILE CREDIT]...

Each fit leaves out one conduct or pitch and one habit, and is tested on those in new scenes.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import zip_longest
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.long.judge import LongJudge
from shoal.detector.long.search import LongCandidates, candidates, ruled
from shoal.traffic.days.conducts import CONDUCTS
from shoal.traffic.days.habits import HABITS
from shoal.traffic.days.pitches import PITCHES
from shoal.traffic.days.town import DAY
from shoal.traffic.score import score
from shoal.traffic.truth import Truth
from training.days.fit import gathered, parser_for, weights_from
from training.days.scenes import scene

FIRST_TEST_SEED = 100_000
FOLDS = [frozenset(filter(None, kinds)) for kinds in zip_longest([*CONDUCTS, *PITCHES], HABITS)]


class Trial(NamedTuple):
    """For kinds in the fit, and for those left out: each campaign's kinds and F1, and innocent groups' kinds."""

    days: float
    f1: tuple[list[tuple[str, float]], list[tuple[str, float]]]
    innocent: tuple[list[str], list[str]]


def groups_of(found: LongCandidates, judge: LongJudge) -> list[set[str]]:
    acts, is_campaign, *_ = ruled(found, judge)
    users = (acts.user[acts.rows.candidate == at] for at in is_campaign.nonzero()[0])
    return [{acts.history.names[user] for user in some} for some in users]


def innocent_groups(truth: Truth, groups: Sequence[Collection[str]]) -> list[str]:
    """The kind of each group of which under half is in any campaign."""
    guilty, kinds = {name for each in truth.groups for name in each.members}, {d.name: d.kind for d in truth.decoys}
    return [
        kinds.get(each.resembles, "talk")
        for each in score(truth, groups).false_groups
        if 2 * len(guilty.intersection(groups[each.reported])) < each.size
    ]


def trial(judges: dict[frozenset[str], LongJudge], chats: Sequence[Path], seed: int) -> Trial:
    summaries, truth, _ = scene(seed, chats)
    found, present = (
        candidates(summaries, Team.solo()),
        {k for g in truth.groups + truth.decoys for k in g.kind.split("/")},
    )
    result = Trial((truth.end - truth.start) / DAY, ([], []), ([], []))
    for fold, judge in judges.items():
        if counted := fold & present if fold else present | {"talk"}:
            groups = groups_of(found, judge)
            for match in (each for each in score(truth, groups).matches if len(each.planted.members) >= FEWEST_MEMBERS):
                result.f1[bool(fold)].extend(
                    (kind, match.f1) for kind in match.planted.kind.split("/") if kind in counted
                )
            result.innocent[bool(fold)].extend(kind for kind in innocent_groups(truth, groups) if kind in counted)
    return result


def report(trials: Sequence[Trial]) -> None:
    days = sum(each.days for each in trials)
    for side, title in enumerate(("In the fit", "Left out")):
        f1, innocent = defaultdict(list), Counter(kind for each in trials for kind in each.innocent[side])
        for kind, value in (pair for each in trials for pair in each.f1[side]):
            f1[kind].append(value)
        mean = fmean(value for values in f1.values() for value in values)
        print(f"{title}: mean F1 {mean:.3f}, {innocent.total() / days:.2f} innocent groups a day")
        print("  " + ", ".join(f"{kind} {value:.2f}" for value, kind in sorted((fmean(f1[kind]), kind) for kind in f1)))
        print("  " + ", ".join(f"{kind} {count}" for kind, count in innocent.most_common()))


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--tests", type=int, default=60, help="how many scenes to test on")
    args = parser.parse_args()
    chats, folds = [Path(file) for file, _ in args.chat], [frozenset(), *FOLDS]
    with ProcessPoolExecutor(args.workers) as pool:
        weights = pool.map(partial(weights_from, *gathered(pool, args.scenes, chats), []), folds)
        judges = dict(zip(folds, map(LongJudge.of, weights), strict=True))
        report(list(pool.map(partial(trial, judges, chats), range(FIRST_TEST_SEED, FIRST_TEST_SEED + args.tests))))


if __name__ == "__main__":
    main()
