"""From seeds to members, on the unscreened messages: learn each signature, match everyone against it, and repeat."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.analysis import tally
from shoal.analysis.index import Index
from shoal.analysis.learn import Profile, sample_of
from shoal.analysis.propose import Seed
from shoal.analysis.screen import Entries
from shoal.analysis.signature import Match, Signature, match
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array
from shoal.analysis.verdict import pattern, score

ROUNDS = 4
SHOWN_WORDS, SHOWN_ROOMS = 20, 10
SAME_GROUP = 0.7


class Verdict(NamedTuple):
    """A confirmed group, as every seat knows it. `words` and `rooms` are hashes, strongest first."""

    pattern: str
    score: float
    size: int
    words: Array
    rooms: Array


@dataclass(frozen=True)
class Found:
    """`acts` are this seat's."""

    verdict: Verdict
    acts: Array


def confirm(
    index: Index, entries: Entries, talk: Array, seeds: list[Seed], known: list[Found], team: Team
) -> tuple[list[Found], Array]:
    """The groups, and this seat's messages that the candidates accounted for, whether or not they were groups."""
    counter = tally.Counter(index, entries, [one.acts for one in known])
    matches, samples = [Match(seed.messages) for seed in seeds], [sample_of(seed.size) for seed in seeds]

    def learn(tallies: tally.Tallies) -> list[Signature]:
        profiles = (Profile.of(one, index) for one in tally.split(tallies, len(index.bins)))
        return [profile.signature() for profile in profiles if profile]

    def judge(tallies: tally.Tallies) -> list[Verdict | None]:
        each = tally.split(tallies, len(index.bins))
        return _distinct([_verdict(Profile.of(one, index)) for one in each], each, known)

    for _ in range(ROUNDS):
        if not matches:
            break
        signatures = [Signature(*one) for one in team.combine(counter.count(matches, samples), tally.merge, learn)]
        matches, samples = [match(index, talk, one) for one in signatures], [one.sample for one in signatures]
    verdicts = team.combine(counter.count(matches, samples), tally.merge, judge) if matches else []
    found = [Found(Verdict(*one), acts) for one, (acts, *_) in zip(verdicts, matches, strict=True) if one]
    return found, np.concatenate(
        [np.zeros(0, np.int64), *(one.messages for one in seeds), *(one.acts for one in matches)]
    )


def _distinct(verdicts: list[Verdict | None], tallies: list[tally.Tally], known: list[Found]) -> list[Verdict | None]:
    """Of candidates that came to the same group, keep the strongest, and none if the group is known."""
    kept = {len(verdicts) + at: one.verdict for at, one in enumerate(known)}
    for at, verdict in sorted(((at, one) for at, one in enumerate(verdicts) if one), key=lambda pair: -pair[1].score):
        if not any(_repeats(verdict, other, tallies[at].common[place]) for place, other in kept.items()):
            kept[at] = verdict
    return [kept.get(at) for at in range(len(verdicts))]


def _repeats(verdict: Verdict, other: Verdict, common: int) -> bool:
    """Much the same people, or some of them with the same keywords."""
    if 2 * common > SAME_GROUP * (verdict.size + other.size):
        return True
    return 2 * common > min(verdict.size, other.size) and bool(np.isin(verdict.words, other.words).any())


def _verdict(profile: Profile | None) -> Verdict | None:
    if profile is None or (kind := pattern(profile)) is None:
        return None
    rooms = profile.tally.rooms
    busiest = rooms.room[np.argsort(-rooms.acts, kind="stable")[:SHOWN_ROOMS]]
    return Verdict(kind, round(score(profile), 1), profile.tally.sums.members, profile.words[:SHOWN_WORDS], busiest)
