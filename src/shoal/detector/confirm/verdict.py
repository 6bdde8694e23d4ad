"""What every seat learns of a candidate once it is judged."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.detector.confirm.profile import ALONE, Profile
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import is_address

SHOWN_WORDS, SHOWN_ROOMS = 20, 10
REJECTED_WORDS, REJECTED_ROOMS, NEAR = 8, 3, 0.2
LIKENESS_POWER, DEVOTION_POWER, COVER_POWER = 0.3, 0.6, 0.5
CONFINED = 0.9
AMPLE = 16.0
"""Beyond so many nats in an act, a longer script is no better."""
FEWEST_ON_ROUTE, MOST_ON_ROUTE, ROUTE_SHARE = 6, 100, 0.5
"""A group tours if it has several stops, and at least this many for each act."""
SHORTEST_TOUR_S = 60
"""A group that is done sooner hit its rooms at once, and nobody can be said to follow it."""


class Verdict(NamedTuple):
    """`words` and `rooms` are hashes, strongest first. `said` has each word's share of the acts, and the acts' share
    of its uses. `common` counts the members that it shares with each of the `others`, and `borrowed` is the
    share of its acts that each has too. Where it is `confined`, those members have next to no act but the other's.

    `site` stands for where its links lead, or is 0, and `route` has some of its stops, if it tours.
    `strength` ranks versions of one group. Its `anchor` may be a whole text. Its acts are a `share` of all messages,
    and are `scripted` if they have most of their words in common. An act's room has `room_share` of them.
    One is `linked` if most acts hold one rare link. One that is `divisible` would still come apart in two.
    One `at_edge` acts in the range's first or last bin. `most_talk` is its profile's. One that `is_raid` unites several
    lines, and `is_one_crew` if its accounts mix them. A brief one's `burst` is its first and last bin.
    An act of an accepted one has about `length` words.
    """

    candidate: int
    pattern: str
    probability: float
    features: Array
    score: float
    size: int
    strength: float
    repeats: float
    anchor: float
    divisible: bool
    at_edge: bool
    words: Array
    said: Array
    site: int
    rooms: Array
    route: Array
    others: Array
    common: Array
    borrowed: Array = np.zeros(0, np.float16)
    confined: Array = np.zeros(0, bool)
    share: float = 0.0
    room_share: float = 0.0
    scripted: bool = False
    linked: bool = True
    most_talk: int = 0
    is_raid: bool = False
    is_one_crew: bool = False
    rejected: bool = False
    burst: tuple[int, ...] = ()
    length: int = 0

    @classmethod
    def of(cls, profile: Profile, pattern: str, probability: float, features: Array, *, divisible: bool) -> "Verdict":
        """The strength is not the score, which a candidate that has only just grown earned under its old signature."""
        tally, shown = profile.tally, _shown_words(profile)
        return cls(
            candidate=tally.candidate,
            pattern=pattern,
            probability=probability,
            features=features,
            score=round(profile.score, 1),
            size=profile.size,
            strength=tally.evidence if tally.by_ticks else _rounded(_strength(profile)),
            repeats=tally.sums.acts / profile.size,
            anchor=max(profile.anchor, tally.copies / max(tally.sums.sampled_acts, 1)),
            divisible=divisible,
            at_edge=bool(tally.acts_by_bin[[0, -1]].any()),
            words=profile.words[shown],
            said=np.stack([profile.inside[shown], profile.ours[shown]]).astype(np.float32),
            site=tally.site,
            rooms=busiest_rooms(tally),
            route=_route(profile),
            others=tally.overlaps.other.astype(np.int32),
            common=tally.overlaps.members.astype(np.int32),
            borrowed=(tally.overlaps.acts / tally.sums.acts).astype(np.float16),
            confined=tally.overlaps.acts >= CONFINED * tally.overlaps.their_acts,
            share=tally.sums.acts / profile.index.totals.messages,
            room_share=_room_share(profile),
            scripted=not tally.by_ticks and (profile.shared_words >= max(ALONE, profile.length / 2) or profile.copied),
            is_raid=tally.is_raid,
        )

    @property
    def is_pushed(self) -> Array:
        """For each word of an accepted candidate, whether it is a link that most acts have."""
        return np.asarray(is_address(self.words) & (self.said[0] > 0.5))

    def accepted(self, profile: Profile) -> "Verdict":
        """With what only a group needs, to be joined with others and to be cleared of bystanders."""
        burst, length = profile.span if profile.brief else (), round(profile.length)
        return self._replace(linked=profile.has_one_link, most_talk=profile.most_talk, burst=burst, length=length)

    def abridged(self) -> "Verdict":
        """What a rejection needs. Most verdicts are rejections, and every seat receives them all."""
        near = self.common >= NEAR * self.size
        return self._replace(
            words=self.words[:REJECTED_WORDS],
            said=self.said[:, :0],
            rooms=self.rooms[:REJECTED_ROOMS],
            route=self.route[:0],
            others=self.others[near],
            common=self.common[near],
            borrowed=self.borrowed[:0],
            confined=self.confined[:0],
            rejected=True,
        )

    def as_conversation(self) -> "Verdict":
        return self._replace(pattern="conversation", features=self.features[:0], rejected=False)

    def for_others(self) -> "Verdict":
        """If a rejection is shown, the seat that judged it gives the reasons."""
        if not self.rejected:
            return self
        return self._replace(features=self.features[:0], strength=0.0, repeats=0.0, anchor=0.0, site=0, room_share=0.0)


_ARRAYS = [at for at, kind in enumerate(Verdict.__annotations__.values()) if kind is Array]


def as_columns(verdicts: Sequence[Verdict]) -> list[Any]:
    """For the journey to every seat. Each array costs more to open than to carry, so they are laid end to end."""
    columns: list[Any] = list(map(list, zip(*verdicts, strict=True)))
    for at in _ARRAYS if verdicts else ():
        columns[at] = [np.concatenate(columns[at], axis=-1), [one.shape[-1] for one in columns[at]]]
    return columns


def from_columns(columns: list[Any]) -> list[Verdict]:
    for at in _ARRAYS if columns else ():
        whole, lengths = columns[at]
        columns[at] = [whole[..., start:end] for start, end in pairwise(accumulate(lengths, initial=0))]
    return list(map(Verdict._make, zip(*columns, strict=True)))


def busiest_rooms(tally: Tally) -> Array:
    return np.asarray(tally.rooms.room[np.argsort(-tally.rooms.acts, kind="stable")[:SHOWN_ROOMS]])


def _shown_words(profile: Profile) -> Array:
    """The places of the strongest, in order. A link that most acts have is among them, however many others post it."""
    is_pushed = is_address(profile.words) & (profile.inside > 0.5)
    return np.sort(np.argsort(~is_pushed, kind="stable")[: 0 if profile.tally.by_ticks else SHOWN_WORDS])


def _route(profile: Profile) -> Array:
    stops = profile.tally.stops
    tours = len(stops) >= max(FEWEST_ON_ROUTE, ROUTE_SHARE * profile.tally.sums.sampled_acts)
    bins = profile.index.bins
    lasts_s = np.ptp(bins.numbers[profile.tally.acts_by_bin > 0]) * bins.length_s
    return np.asarray(stops[: MOST_ON_ROUTE * (tours and lasts_s >= SHORTEST_TOUR_S)], np.uint32)


def _room_share(profile: Profile) -> float:
    rooms = profile.tally.rooms
    return float(rooms.acts @ rooms.size / max(rooms.acts.sum(), 1) / profile.index.totals.messages)


def _rounded(value: float) -> float:
    """Less the last bits of logarithms, in which processors differ."""
    return float(np.float32(value))


def _strength(profile: Profile) -> float:
    """A version with more acts is better, unless they are less alike, or are stray remarks of people who talk a lot.
    One that leaves out people who act is worse, up to a point: beyond it, they are a crowd that the group hides in.
    """
    likeness, tally = min(float(profile.information.sum()), AMPLE), profile.tally
    cover = profile.size / (profile.size + min(tally.sums.others, profile.size))
    return float(tally.sums.acts * likeness**LIKENESS_POWER * tally.devotion**DEVOTION_POWER * cover**COVER_POWER)


@dataclass(frozen=True)
class Found:
    """The `verdict` stands for all its `parts`. `acts` are this seat's.

    A campaign has its `reasons`. A rejection has them if its features are on no seat.
    """

    verdict: Verdict
    parts: Sequence[Verdict]
    acts: Array
    reasons: Sequence[str] = ()

    @property
    def share(self) -> float:
        return sum(part.share for part in self.parts)
