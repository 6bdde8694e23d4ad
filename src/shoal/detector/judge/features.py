"""What the judge looks at: things that a moderator would notice about a set of accounts, each as one number."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.confirm.profile import MOST, Profile
from shoal.detector.confirm.signature import TICKS_PER_BIN
from shoal.detector.confirm.split import bits

IN_MOMENT = 0.4
"""The share of the members that makes two neighbouring ticks a moment."""
COMMONEST_WORDS = 5
FEWEST_FOR_SLOPE = 12
USUAL_SPEAKERS, USUAL_MESSAGES = 30, 120
"""Added to a room's counts, since a few speakers do not show what is usual in it."""


class Sign(IntEnum):
    """Which way a larger value may move the judge, all else being equal."""

    CROWD = -1
    EITHER = 0
    CAMPAIGN = 1


@dataclass(frozen=True)
class Case:
    """A candidate, with the steps that several features share."""

    profile: Profile

    def of_members(self, count: float) -> float:
        return count / self.profile.size

    def of_sample(self, count: float) -> float:
        return count / self.profile.tally.sums.sampled_members

    @cached_property
    def ticks(self) -> Array:
        """Sampled members x ticks."""
        return bits(self.profile.tally.traits[:, 1:], len(self.profile.index.bins) * TICKS_PER_BIN)

    @cached_property
    def room_weights(self) -> Array:
        acts = self.profile.tally.rooms.acts
        return np.asarray(acts / acts.sum())

    @property
    def scale(self) -> float:
        return self.profile.tally.sums.acts / self.profile.tally.sums.sampled_acts

    @cached_property
    def room_habit(self) -> float:
        """The messages that each of the other speakers sends in the members' rooms."""
        rooms = self.profile.tally.rooms
        speakers = np.maximum(rooms.speakers - rooms.members * self.scale, 0)
        messages = np.maximum(rooms.size - (rooms.acts + rooms.chat) * self.scale, speakers)
        return float(self.room_weights @ ((messages + USUAL_MESSAGES) / (speakers + USUAL_SPEAKERS)))


def _unevenness(case: Case) -> float:
    """Without the busiest member, who may be the bot or the regular whose line the others copy.

    With no keywords, whatever a talkative member says at a moment is an act, so their bins are counted instead.
    """
    tally = case.profile.tally
    bins = case.ticks.reshape(len(case.ticks), -1, TICKS_PER_BIN).any(2).sum(1) if tally.by_ticks else None
    by_acts = tally.by_acts.copy() if bins is None or len(bins) < 2 else np.bincount(bins)
    by_acts[np.flatnonzero(by_acts)[-1]] -= 1
    acts = np.arange(len(by_acts))
    mean = np.average(acts, weights=by_acts)
    return float(np.average(np.square(acts - mean), weights=by_acts) / mean)


def _loudest(case: Case) -> float:
    """The last count of `by_acts` stands for that many or more."""
    tally = case.profile.tally
    most = int(np.flatnonzero(tally.by_acts)[-1])
    beyond = tally.sums.acts - int(tally.by_acts @ np.arange(len(tally.by_acts)))
    return (most + beyond / int(tally.by_acts[most])) / tally.sums.acts


def _outsiders(case: Case) -> float:
    sums = case.profile.tally.sums
    return sums.others / (sums.others + sums.members)


def _strangers(case: Case) -> float:
    """Where people send m messages each, about one in m of them says nothing after their first."""
    sums = case.profile.tally.sums
    return float(sigmas(sums.members - sums.at_home, sums.members, 1 / case.room_habit))


def _other_scripts(case: Case) -> float:
    history = case.profile.tally.history
    return history.scripted / max(history.others, case.profile.tally.sums.sampled_members)


def _twins(case: Case) -> float:
    members = case.profile.tally.texts.members
    return float(members[members > 1].sum() / members.sum())


def _room_talk(case: Case) -> float:
    rooms = case.profile.tally.rooms
    others = np.maximum(rooms.size - rooms.acts * case.scale, 1)
    return float(case.room_weights @ np.minimum(rooms.chat * case.scale / others, 1))


def _takeover(case: Case) -> float:
    rooms = case.profile.tally.rooms
    return float(case.room_weights @ np.minimum(rooms.acts * case.scale / rooms.size, 1))


def _room_pace(case: Case) -> float:
    rooms = case.profile.tally.rooms
    return float(case.room_weights @ np.maximum(rooms.size - rooms.acts * case.scale, 0))


def _slope(case: Case) -> float:
    inside = case.profile.inside
    return float(np.sort(inside)[-COMMONEST_WORDS] / np.median(inside)) if len(inside) >= FEWEST_FOR_SLOPE else 1.0


def _length_spread(case: Case) -> float:
    sums = case.profile.tally.sums
    return math.sqrt(max(sums.sampled_squares * sums.sampled_acts / max(sums.sampled_words, 1) ** 2 - 1, 0))


def _turnout(case: Case) -> float:
    profile = case.profile
    if profile.waves < 2:
        return 0.0
    starts = runs(profile.busy)[0]
    acted = np.logical_or.reduceat(case.ticks & np.repeat(profile.busy, TICKS_PER_BIN), starts * TICKS_PER_BIN, axis=1)
    return float(np.sort(acted.mean(0))[-profile.waves :].mean())


def _moments(case: Case) -> float:
    together = (case.ticks[:, 1:] | case.ticks[:, :-1]).mean(0) >= IN_MOMENT
    return float(together[runs(together)[0]].sum())


def _same_seconds(case: Case) -> float:
    by_tick, shares = case.ticks.sum(0), np.repeat(case.profile.index.bins.shares, TICKS_PER_BIN) / TICKS_PER_BIN
    acts = int(by_tick.sum())
    return float((by_tick * (by_tick - 1) / np.maximum(shares, 0.1 / len(shares))).sum() / max(acts * (acts - 1), 1))


def _arrival(case: Case) -> float:
    first = case.profile.tally.arrivals
    half = len(first) // 2
    return float((first[half:] - first[: len(first) - half]).min() / 1000)


def _duration(case: Case) -> float:
    acts = np.cumsum(case.profile.tally.acts_by_bin)
    first, last = np.searchsorted(acts, acts[-1] * np.array([1 - MOST, 1 + MOST]) / 2)
    return float(last - first + 1) / len(acts)


class Feature(NamedTuple):
    """`says` puts the value into a sentence, which reads as well for a group as against one."""

    name: str
    sign: Sign
    measure: Callable[[Case], float]
    says: str


FEATURES = (
    # Who takes part
    Feature("members", Sign.EITHER, lambda c: c.profile.size, "{:,.0f} accounts take part."),
    Feature(
        "repeats",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.tally.sums.acts),
        "Each member sends {:.1f} such messages, on average.",
    ),
    Feature(
        "once",
        Sign.CROWD,
        lambda c: c.of_members(c.profile.tally.by_acts[1]),
        "{:.0%} of the members take part only once.",
    ),
    Feature(
        "unevenness",
        Sign.CROWD,
        _unevenness,
        "The members' numbers of such messages vary {:.1f} times as much as chance would make them.",
    ),
    Feature("loudest", Sign.CROWD, _loudest, "The busiest member sends {:.0%} of the messages."),
    Feature(
        "outsiders", Sign.CROWD, _outsiders, "{:.0%} of those who say such things do it too little to count as members."
    ),
    Feature(
        "devotion",
        Sign.CAMPAIGN,
        lambda c: c.profile.tally.devotion,
        "These messages are {:.0%} of all that a member says.",
    ),
    Feature(
        "small_talk",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.history.others - c.profile.tally.history.scripted),
        "Each member sends {:.1f} ordinary messages as well, on average.",
    ),
    Feature("other_scripts", Sign.CAMPAIGN, _other_scripts, "{:.0%} of the members' other messages look scripted too."),
    Feature(
        "before",
        Sign.EITHER,
        lambda c: c.of_sample(c.profile.tally.history.before),
        "{:.0%} of the members had spoken before they began.",
    ),
    Feature(
        "after",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.history.after),
        "{:.0%} of the members go on talking afterwards.",
    ),
    # Where
    Feature(
        "at_home",
        Sign.CROWD,
        lambda c: c.of_members(c.profile.tally.sums.at_home),
        "{:.0%} of the members also chat in a room where they post this.",
    ),
    Feature("room_talk", Sign.CROWD, _room_talk, "The members write {:.0%} of the other talk in those rooms."),
    Feature(
        "room_habit", Sign.CAMPAIGN, lambda c: c.room_habit, "Other people in those rooms send {:.1f} messages each."
    ),
    Feature(
        "strangers",
        Sign.CAMPAIGN,
        _strangers,
        "Members who say nothing else in those rooms are {:.1f} standard deviations more than is usual there.",
    ),
    Feature("takeover", Sign.EITHER, _takeover, "These messages are {:.0%} of all in their rooms."),
    Feature("busy_room", Sign.EITHER, _room_pace, "Their rooms have {:,.0f} other messages each."),
    Feature("one_room", Sign.CROWD, lambda c: c.room_weights.max(), "{:.0%} of the messages are in one room."),
    Feature(
        "roaming",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.tally.sums.visits),
        "Each member posts this in {:.1f} rooms, on average.",
    ),
    # What
    Feature(
        "script",
        Sign.CAMPAIGN,
        lambda c: c.profile.own_words / c.profile.length,
        "{:.0%} of a message's words come from the group's script.",
    ),
    Feature(
        "shared_words",
        Sign.CAMPAIGN,
        lambda c: c.profile.shared_words,
        "Two of the messages have {:.1f} of the group's words in common, on average.",
    ),
    Feature(
        "twins", Sign.EITHER, _twins, "{:.0%} of a member's texts are also sent by another member, letter for letter."
    ),
    Feature(
        "same_again",
        Sign.EITHER,
        lambda c: c.profile.tally.sums.sampled_acts / c.profile.tally.texts.members.sum(),
        "A member sends the same text {:.1f} times, on average.",
    ),
    Feature("vocabulary", Sign.EITHER, lambda c: len(c.profile.words), "The group has {:.0f} words of its own."),
    Feature(
        "language",
        Sign.CROWD,
        _slope,
        "Its commonest words are used {:.1f} times as often as the rest, as in a language of its own.",
    ),
    Feature(
        "exclusive",
        Sign.CAMPAIGN,
        lambda c: c.profile.exclusive,
        "These messages make {:.0%} of all uses of the group's words.",
    ),
    Feature(
        "anchor",
        Sign.CAMPAIGN,
        lambda c: c.profile.anchor,
        "One word or link marks out {:.0%} of these messages from all others.",
    ),
    Feature("length", Sign.CAMPAIGN, lambda c: c.profile.length, "A message has {:.0f} different words, on average."),
    Feature("length_spread", Sign.CROWD, _length_spread, "The messages' lengths differ by {:.0%}."),
    Feature(
        "one_offs",
        Sign.CAMPAIGN,
        lambda c: c.profile.tally.sums.sampled_one_offs / c.profile.tally.sums.sampled_acts,
        "A message has {:.1f} strings that appear nowhere else, on average.",
    ),
    Feature(
        "link",
        Sign.CAMPAIGN,
        lambda c: c.of_sample(c.profile.tally.manner.link),
        "{:.0%} of the messages carry a link.",
    ),
    Feature(
        "own_name",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.own_name),
        "{:.0%} of the messages name their own sender, as a platform's notices do.",
    ),
    Feature(
        "command",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.command),
        "{:.0%} of the messages are written as commands to a bot.",
    ),
    Feature(
        "address",
        Sign.EITHER,
        lambda c: c.of_sample(c.profile.tally.manner.address),
        "{:.0%} of the messages are addressed to someone.",
    ),
    Feature(
        "tag",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.tag),
        "{:.0%} of the messages start with a platform's tag for a user.",
    ),
    Feature(
        "quote",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.quote),
        "{:.0%} of the messages quote someone in order to reply.",
    ),
    Feature(
        "event",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.event),
        "{:.0%} of the messages report what a user did, as a platform's notices do.",
    ),
    Feature(
        "pitch",
        Sign.CAMPAIGN,
        lambda c: c.of_sample(c.profile.tally.manner.pitch),
        "{:.0%} of the messages use the words of selling or recruiting.",
    ),
    Feature(
        "disguise",
        Sign.CAMPAIGN,
        lambda c: c.of_sample(c.profile.tally.manner.disguise),
        "{:.0%} of the messages disguise their letters.",
    ),
    # When
    Feature("waves", Sign.CAMPAIGN, lambda c: c.profile.waves, "Waves in which much of the group posts: {:.0f}."),
    Feature("turnout", Sign.CAMPAIGN, _turnout, "{:.0%} of the members join each repeated wave."),
    Feature("moments", Sign.CAMPAIGN, _moments, "Moments at which much of the group posts at once: {:.0f}."),
    Feature(
        "same_seconds",
        Sign.CAMPAIGN,
        _same_seconds,
        "Members post at the same moment {:.1f} times as often as other people do.",
    ),
    Feature(
        "bunched",
        Sign.EITHER,
        lambda c: c.profile.tally.sums.sampled_acts / c.ticks.sum(),
        "A member sends {:.1f} such messages at a time.",
    ),
    Feature("arrival", Sign.EITHER, _arrival, "Half of the members start within {:,.0f} s of each other."),
    Feature("duration", Sign.EITHER, _duration, "Most of the messages fall within {:.0%} of the range."),
    # How far beyond chance
    Feature(
        "evidence",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.score),
        "The evidence against chance is {:.1f} powers of ten for each member.",
    ),
)
NAMES = [feature.name for feature in FEATURES]


def measure(profile: Profile) -> Array:
    """A value for each of FEATURES."""
    case = Case(profile)
    return np.array([feature.measure(case) for feature in FEATURES], np.float32)
