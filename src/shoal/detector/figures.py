"""Measures each group again once its members are settled, so that what is said of it is true of just those people.

The judge saw each part by itself, with its bystanders, and only a sample of its messages.
"""

from collections.abc import Sequence
from typing import NamedTuple

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.learn import FEWEST_SAYERS, LEAST_SIGMAS
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.profile import Profile
from shoal.detector.confirm.rounds import NO_RIDER, added_up
from shoal.detector.confirm.signature import Signatures
from shoal.detector.confirm.tally import Tally
from shoal.detector.confirm.verdict import busiest_rooms
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.judge.features import measure
from shoal.detector.judge.model import judge
from shoal.detector.screen.entries import Entries


class Figures(NamedTuple):
    """A group's reasons, its busiest rooms, and the links that most of its acts have."""

    reasons: list[str]
    rooms: Array
    links: Array


def figures_of(index: Index, acts: Sequence[Array], team: Team) -> dict[int, Figures]:
    """A collective operation on this seat's acts in each group. One with next to nobody left has no figures."""
    if not acts:
        return {}

    def measured(tallies: list[Tally], *_: Array) -> list[tuple[int, Figures]]:
        return [(tally.candidate, _figures(index, tally)) for tally in tallies]

    unsampled, counter = Signatures.blank([0] * len(acts), len(index.bins)), Counter(index, Entries.none())
    tallies = counter.count(MatchedMessages.of(acts), unsampled, judging=True, every_act=True)
    shares = added_up(tallies, unsampled, NO_RIDER, team, measured)
    return {group: Figures(*figures) for share in shares for group, figures in share}


def _figures(index: Index, tally: Tally) -> Figures:
    features, words = measure(Profile.of(tally, index, FEWEST_SAYERS, LEAST_SIGMAS)), tally.words
    links = words.word[is_address(words.word) & (2 * words.messages > tally.sums.acts)]
    return Figures(judge().reasons(features, reported=True), busiest_rooms(tally), links)
