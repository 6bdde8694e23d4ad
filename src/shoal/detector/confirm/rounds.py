"""From seeds to members, on the unscreened messages: learn each signature, match everyone against it, and repeat."""

from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm import tally
from shoal.detector.confirm.profile import Profile
from shoal.detector.confirm.signature import Match
from shoal.detector.index.tokens import Index
from shoal.detector.propose import Seed
from shoal.detector.screen.entries import Entries

ROUNDS = 4
SAMPLED_MEMBERS = 150
SHOWN_WORDS, SHOWN_ROOMS = 20, 10
SAME_GROUP = 0.7


class Model(Protocol):
    """A kind of group. `match` runs on every seat, and the rest on the root."""

    index: Index

    def profile(self, counts: tally.Tally) -> Profile | None: ...
    def signatures(self, profile: Profile) -> list[tuple[Any, ...]]: ...
    def match(self, signature: tuple[Any, ...]) -> Match: ...
    def pattern(self, profile: Profile) -> str | None: ...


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
    model: Model, entries: Entries, seeds: list[Seed], known: list[Found], team: Team, rounds: int = ROUNDS
) -> tuple[list[Found], list[Array]]:
    """The new groups, and this seat's acts of every candidate, whether or not it was a group."""
    counter = tally.Counter(model.index, entries, [one.acts for one in known])
    matches, sizes = [Match(seed.messages, entries.word[:0]) for seed in seeds], [seed.size for seed in seeds]

    def profiles(tallies: tally.Tallies) -> list[Profile | None]:
        return _different([model.profile(one) for one in tally.each(tallies, matches, len(model.index.bins))])

    def learn(tallies: tally.Tallies) -> list[tuple[int, tuple[Any, ...]]]:
        return [(one.size, signature) for one in profiles(tallies) if one for signature in model.signatures(one)]

    def judge(tallies: tally.Tallies) -> list[Verdict | None]:
        each = profiles(tallies)
        return _new(model, [_verdict(model, profile) if profile else None for profile in each], each, known)

    def count() -> tally.Tallies:
        return counter.count(matches, [_sample_of(size) for size in sizes])

    for _ in range(rounds):
        learned = team.combine(count(), tally.merge, learn) if matches else []
        matches, sizes = [model.match(signature) for _, signature in learned], [size for size, _ in learned]
    verdicts = team.combine(count(), tally.merge, judge) if matches else []
    found = [Found(Verdict(*verdict), one.acts) for verdict, one in zip(verdicts, matches, strict=True) if verdict]
    return found, [one.acts for one in matches]


def _sample_of(size: float) -> float:
    """A power of two, so that a member more or less does not change who is sampled."""
    return float(2.0 ** -np.floor(np.log2(max(1, size / SAMPLED_MEMBERS))))


def _different(profiles: list[Profile | None]) -> list[Profile | None]:
    """Candidates that have come to the same members and words need be followed only once."""
    kept: dict[int, Profile] = {}
    for at, profile in enumerate(profiles):
        if profile and not any(
            profile.tally.common[place] == profile.size == other.size and np.array_equal(profile.words, other.words)
            for place, other in kept.items()
        ):
            kept[at] = profile
    return [kept.get(at) for at in range(len(profiles))]


def _verdict(model: Model, profile: Profile) -> Verdict | None:
    if (pattern := model.pattern(profile)) is None:
        return None
    rooms = profile.tally.rooms
    busiest = rooms.room[np.argsort(-rooms.acts, kind="stable")[:SHOWN_ROOMS]]
    return Verdict(pattern, round(profile.score, 1), profile.size, profile.words, busiest)


def _new(
    model: Model, verdicts: list[Verdict | None], profiles: list[Profile | None], known: list[Found]
) -> list[Verdict | None]:
    """Of candidates that came to much the same group, keep the strongest, and none if the group is known.

    One that would still come apart in two gives way to its parts.
    """
    kept = {len(verdicts) + at: one.verdict for at, one in enumerate(known)}
    groups = [(at, one, of) for at, (one, of) in enumerate(zip(verdicts, profiles, strict=True)) if one and of]

    def order(group: tuple[int, Verdict, Profile]) -> tuple[bool, float, int]:
        """Not by score, which a candidate that has only just grown earned under its old signature."""
        _, verdict, profile = group
        return (
            len(model.signatures(profile)) > 1,
            -profile.tally.sums.acts * profile.information.sum(),
            verdict.words[0],
        )

    for at, verdict, profile in sorted(groups, key=order):
        if not _repeats(verdict, [(other, profile.tally.common[place]) for place, other in kept.items()]):
            kept[at] = verdict
    return [kept.get(at) for at in range(len(verdicts))]


def _repeats(verdict: Verdict, others: list[tuple[Verdict, int]]) -> bool:
    """Whether it has much the same people as one other group, or mostly people who are in groups with its keywords.

    Each other group comes with the number of members in common.
    """
    overlapping = [(other, common) for other, common in others if common]
    if any(2 * common > SAME_GROUP * (verdict.size + other.size) for other, common in overlapping):
        return True
    words = verdict.words[:SHOWN_WORDS]
    alike = [(other, common) for other, common in overlapping if np.isin(words, other.words[:SHOWN_WORDS]).any()]
    return sum(common / min(verdict.size, other.size) for other, common in alike) > SAME_GROUP
