"""Measures each group again once its members are settled, so that what is said of it is true of just those people.

The judge saw each part by itself, with its bystanders, and only a sample of its messages.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.rounds import NO_RIDER, added_up
from shoal.detector.confirm.signature import Signatures
from shoal.detector.confirm.tally import Tally
from shoal.detector.confirm.verdict import Verdict, as_columns, busiest_rooms, from_columns
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.judge.features import measure
from shoal.detector.judge.model import judge
from shoal.detector.judge.verdicts import profile_of, verdicts_on
from shoal.detector.screen.entries import Entries

LIKELIER_THAN_NOT = 0.5
MOST_READ = 2_000
"""The texts of about so many members show a group's manner to within 2%. Reading a great raid's would take seconds."""


class Figures(NamedTuple):
    """A group's reasons, its busiest rooms, and the links that most of its acts have."""

    reasons: list[str]
    rooms: Array
    links: Array


def figures_of(index: Index, acts: Sequence[Array], team: Team) -> dict[int, Figures]:
    """A collective operation on this seat's acts in each group. One with next to nobody left has no figures."""
    return recounted(index, MatchedMessages.of(acts), [0] * len(acts), [], team)[0]


def recounted(
    index: Index, matches: MatchedMessages, sizes: Sequence[int], raids: Sequence[int], team: Team
) -> tuple[dict[int, Figures], list[Verdict]]:
    """The same for groups of about these `sizes`. The candidates after them are judged, and the likely ones are given.

    `raids` are the numbers of those that unite several lines.
    """
    if not len(matches.evidence):
        return {}, []
    settled, read_shares = len(sizes), np.ones(len(matches.evidence))
    read_shares[:settled] = MOST_READ / np.maximum(sizes, MOST_READ)

    def measured(tallies: list[Tally], *_: Array) -> tuple[list[tuple[int, Figures]], list[Any]]:
        doubted = [replace(one, is_raid=one.candidate in raids) for one in tallies if one.candidate >= settled]
        verdicts = verdicts_on(doubted, index, replace(judge(), threshold=LIKELIER_THAN_NOT))
        passed = {one.candidate: one for one in verdicts if not one.rejected}
        groups = [one for one in tallies if one.candidate < settled or one.candidate in passed]
        return [(one.candidate, _figures(index, one)) for one in groups], as_columns(list(passed.values()))

    unsampled, counter = Signatures.blank([0] * len(matches.evidence), len(index.bins)), Counter(index, Entries.none())
    tallies = counter.count(matches, unsampled, judging=True, read_shares=read_shares)
    shares = added_up(tallies, unsampled, NO_RIDER, team, measured)
    figures = {group: Figures(*its) for share, _ in shares for group, its in share}
    return figures, [one for _, columns in shares for one in from_columns(columns)]


def _figures(index: Index, tally: Tally) -> Figures:
    features, words = measure(profile_of(tally, index)), tally.words
    links = words.word[is_address(words.word) & (2 * words.messages > tally.sums.acts)]
    return Figures(judge().reasons(features, reported=True), busiest_rooms(tally), links)
