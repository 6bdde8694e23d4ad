"""From seeds to members, on the unscreened messages: learn each signature, match everyone against it, and repeat."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from shoal.analysis import tally
from shoal.analysis.index import Index
from shoal.analysis.learn import Profile, sample_of
from shoal.analysis.propose import Seed
from shoal.analysis.signature import Match, Signature, match
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array
from shoal.analysis.verdict import pattern, score

ROUNDS = 4
SHOWN_WORDS, SHOWN_ROOMS = 20, 10


class Verdict(NamedTuple):
    """A confirmed group, as every seat knows it. `words` and `rooms` are hashes, strongest first."""

    pattern: str
    score: float
    words: Array
    rooms: Array


@dataclass(frozen=True)
class Found:
    """`acts` are this seat's."""

    verdict: Verdict
    acts: Array


def confirm(index: Index, seeds: list[Seed], team: Team) -> tuple[list[Found], Array]:
    """The groups, and this seat's messages that any candidate accounted for, whether or not it was a group."""
    matches, samples = [Match(seed.messages) for seed in seeds], [sample_of(seed.size) for seed in seeds]
    examined = [np.zeros(0, np.int64), *(seed.messages for seed in seeds)]

    def learn(tallies: tally.Tallies) -> list[Signature]:
        profiles = (Profile.of(one, index) for one in tally.split(tallies))
        return [profile.signature(index) for profile in profiles if profile]

    def judge(tallies: tally.Tallies) -> list[Any]:
        return [_verdict(Profile.of(one, index), index) for one in tally.split(tallies)]

    for _ in range(ROUNDS):
        if not matches:
            break
        signatures = [Signature(*one) for one in team.combine(tally.count(index, matches, samples), tally.merge, learn)]
        matches, samples = [match(index, one) for one in signatures], [one.sample for one in signatures]
    verdicts = team.combine(tally.count(index, matches, samples), tally.merge, judge) if matches else []
    found = [Found(Verdict(*one), acts) for one, (acts, *_) in zip(verdicts, matches, strict=True) if one]
    return found, np.concatenate([*examined, *(one.acts for one in matches)])


def _verdict(profile: Profile | None, index: Index) -> Verdict | None:
    if profile is None or (kind := pattern(profile, index)) is None:
        return None
    rooms = profile.tally.rooms
    busiest = rooms.room[np.argsort(-rooms.acts, kind="stable")[:SHOWN_ROOMS]]
    return Verdict(kind, round(score(profile, index), 1), profile.words[:SHOWN_WORDS], busiest)
