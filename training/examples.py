"""The detector's candidates in a scene, each labelled by who its members really are."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from shoal.collectives.team import Team
from shoal.detector.campaigns import judged
from shoal.detector.confirm.bystanders import without_bystanders
from shoal.detector.confirm.choose import accepted_among, campaigns_of
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import Judge
from shoal.records.question import Question
from shoal.records.table import Table
from training.scenes import scene
from training.stage import Cast

GUILTY, INNOCENT = 0.7, 0.5
"""A candidate is a campaign with this share of its members in one, and innocent with less than the second."""
BACKGROUND = ("background",)
UNTRAINED = Judge(0.5, np.zeros((1, 1), int), np.zeros((1, 1)), np.zeros((1, 3), int))


class Example(NamedTuple):
    """`guilty` is None where it is neither. `cast` is the one that most members belong to, if any."""

    verdict: Verdict
    members: frozenset[str]
    guilty: bool | None
    cast: int | None


class Examined(NamedTuple):
    examples: list[Example]
    casts: list[Cast]

    def kinds(self, example: Example) -> tuple[str, ...]:
        return BACKGROUND if example.cast is None else self.casts[example.cast].kinds

    def reported(self, probabilities: Sequence[float], threshold: float) -> list[frozenset[str]]:
        """The groups' members, had the judge given the examples these probabilities."""
        verdicts = [one.verdict._replace(probability=p) for one, p in zip(self.examples, probabilities, strict=True)]
        members = {one.verdict.candidate: one.members for one in self.examples}
        groups = campaigns_of(accepted_among(verdicts, threshold))
        people = (frozenset[str]().union(*(members[one.candidate] for one in parts)) for parts in groups)
        return [each for each in people if len(each) >= FEWEST_MEMBERS]


def examine(table: Table, question: Question, casts: list[Cast]) -> Examined:
    index = Index.of(table, question, Team.solo())
    verdicts, matches, _, added, *_ = judged(index, UNTRAINED, Team.solo())
    acts = ((one.candidate, without_bystanders(index, one, matches.acts_of(one.candidate))) for one in verdicts)
    users = (index.user[added.with_padded(*each)].tolist() for each in acts)
    return labelled(verdicts, [frozenset(index.table.names[user] for user in each) for each in users], casts)


def labelled(verdicts: Sequence[Verdict], people: Sequence[frozenset[str]], casts: list[Cast]) -> Examined:
    """A tie between two casts goes to the first, so that every run gives the same weights."""
    casts_of: dict[str, list[int]] = {}
    for number, cast in enumerate(casts):
        for member in cast.members:
            casts_of.setdefault(member, []).append(number)
    examples = []
    for verdict, members in zip(verdicts, people, strict=True):
        shares = Counter(sorted(number for member in members for number in casts_of.get(member, ()))).most_common()
        guilt = [(number, count / len(members)) for number, count in shares if casts[number].guilty]
        if guilt and guilt[0][1] >= GUILTY:
            examples.append(Example(verdict, members, True, guilt[0][0]))
        else:
            most = shares[0][0] if shares and shares[0][1] >= INNOCENT * len(members) else None
            examples.append(Example(verdict, members, None if sum(s for _, s in guilt) >= INNOCENT else False, most))
    return Examined(examples, casts)


def examine_scene(seed: int, chats: Sequence[Path]) -> Examined:
    stage = scene(seed, chats)
    return examine(stage.table(), stage.question, stage.casts)
