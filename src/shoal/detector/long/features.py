"""What the long judge looks at: things that a moderator would notice about some accounts' days, each as one number."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.special import entr

from shoal.arrays import Array
from shoal.detector.judge.features import Sign
from shoal.detector.long.columns import WHOLE, surprise
from shoal.detector.long.keys import KeyKind
from shoal.detector.long.survey import LongSurvey


class LongFeature(NamedTuple):
    """`wording` makes a sentence of the value. A feature without one is in `SAID_AS`.

    Where the value is smoothed, or counts visits for posts, the sentence has the plain `figure` in its place.
    """

    name: str
    sign: Sign
    value: Callable[[LongSurvey], Array]
    wording: str = ""
    figure: Callable[[LongSurvey], Array] | None = None


def _evidence(survey: LongSurvey, manner: str) -> Array:
    """The powers of ten against so many acts having that manner by chance, less those of the ways to pick the keys.

    It counts everybody who says the keys, since the core was chosen for its manners.
    """
    sums, chances = survey.sums, getattr(survey.chances, manner)
    chance = np.where(2 * sums["linked"] > sums["acts"], chances[KeyKind.LINK], chances[KeyKind.PHRASE])
    nats = surprise(sums[f"all_{manner}"], sums["all_acts" if manner == "lone" else "all_stays"], chance)
    return np.asarray((nats - np.log(survey.acts.history.in_all.visits)) / np.log(10))


def _out_of_place(survey: LongSurvey) -> Array:
    """The same for strangers, against other visits as brief. A common word may be kept from no longer ones."""
    sums, in_all = survey.sums, survey.acts.history.in_all
    chances = {"strange": _unknown(survey), "passing": np.asarray(in_all.passing_visits / in_all.brief_visits)}
    nats = [surprise(sums[f"all_{manner}"], sums["all_stays"], chance + 0.1) for manner, chance in chances.items()]
    return np.asarray((np.maximum(*nats) - np.log(in_all.visits)) / np.log(10))


def _unknown(survey: LongSurvey) -> Array:
    """How often anybody who says one line seems a stranger. It is high in a range too short to show usual rooms."""
    in_all = survey.acts.history.in_all
    return np.full(survey.acts.count, in_all.strange_one_liners / in_all.one_liners)


def _concentration(survey: LongSurvey) -> Array:
    """The same against the members doing so much of the saying, less the ways to pick them and their scripts."""
    sums, in_all = survey.sums, survey.acts.history.in_all
    nats = surprise(sums["acts"], sums["all_acts"], (sums["acts"] + sums["other_visits"]) / in_all.visits)
    share = sums["people"] / in_all.users
    own = survey.own
    scripts = sums["acts"] * survey.over_keys(own.weight) / np.maximum(survey.over_keys(own.weight * own.uses), 1)
    choices = in_all.users * (entr(share) + entr(1 - share)) + np.maximum(scripts, 1) * np.log(in_all.visits)
    return np.asarray((nats - choices) / np.log(10))


def _purity(survey: LongSurvey) -> Array:
    """Keys count by the square of their uses, so that those which a few acts share by chance count for little."""
    own = survey.own
    weight = own.uses * (WHOLE * own.uses // np.maximum(survey.sums["acts"][own.candidate], 1))
    return np.asarray(survey.over_keys(weight * own.uses // own.in_all) / np.maximum(survey.over_keys(weight), 1e-9))


def _belonging(survey: LongSurvey, whole: str) -> Array:
    """The rooms where a member both posts and is a regular, beyond those that large rooms would give by chance."""
    sums = survey.sums
    return np.asarray((sums["stays"] - sums["passing"] - sums["regular_by_chance"] / WHOLE) / (sums[whole] + 2))


def _spread(survey: LongSurvey, sharing: str) -> Array:
    """Over how many equal rooms, hours or people the acts would lie as thinly as they do."""
    return np.asarray(survey.sums["acts"] / np.maximum(survey.per(sharing, "acts"), 1))


def _of_pairs(survey: LongSurvey, pairs: Array, among: str) -> Array:
    return np.asarray(pairs / np.maximum(survey.sums[among] * (survey.sums[among] - 1), 1))


_VISITS = "the visits in which this is posted"
"""Those are the acts. A visit is somebody's messages in one room and hour."""
_FOR, _EITHER, _AGAINST = Sign.CAMPAIGN, Sign.EITHER, Sign.CROWD
# fmt: off
LONG_FEATURES = [LongFeature(*each) for each in (
    # How do the members take part?
    ("members", _EITHER, lambda s: s.sums["people"], "{:,.0f} accounts take part."),
    ("repeats", _FOR, lambda s: s.typical("log_acts"), "A typical member posts this in {:.1f} separate visit{s}."),
    ("repeaters", _FOR, lambda s: s.per("repeaters", "people"),
     "{:.0%} of the members post this in more than one room or hour."),
    ("concentration", _FOR, _concentration),
    ("evenness", _FOR, lambda s: _spread(s, "acts_squared") / np.maximum(s.sums["people"], 1),
     f"It is as if {{:.0%}} of the members made all {_VISITS}."),
    ("outsiders", _AGAINST, lambda s: 1 - s.per("people", "all_people"),
     "{:.0%} of the people who post this behave unlike the members."),
    ("bunched", _EITHER, lambda s: s.per("messages", "acts"),
     "A member who posts this in a room does so {:.1f} time{s} in that hour, on average."),
    # What else do they say?
    ("devotion", _FOR, lambda s: s.per("devotion", "people") / WHOLE,
     "A member posts this in {:.0%} of their visits to any room, on average."),
    ("other_talk", _EITHER, lambda s: s.typical("log_others") - 1, "A typical member sends {:,.0f} other message{s}."),
    ("at_once", _EITHER, lambda s: s.per("at_once", "people"),
     "{:.0%} of the members post this in the first hour in which they are seen."),
    ("lone", _FOR, lambda s: s.per("lone", "acts"),
     f"In {{:.0%}} of {_VISITS}, it stands outside any talk of its sender's."),
    ("lone_evidence", _FOR, lambda s: _evidence(s, "lone")),
    ("out_of_character", _FOR, lambda s: s.per("lone", "acts") - s.per("other_one_liners", "other_visits")),
    ("talk_around", _AGAINST, lambda s: s.typical("log_in_visit", "acts") - 1,
     "A typical post comes with {:.1f} other message{s} from its sender in that room and hour."),
    # Where do they post?
    ("strange", _FOR, lambda s: s.per("strange", "stays"),
     "A member who posts this in a room says next to nothing else there in {:.0%} of cases."),
    ("strangers", _FOR, lambda s: s.per("strangers", "all_people"),
     "{:.0%} of the members bring this to a room where they say next to nothing else.",
     lambda s: s.per("strangers", "people")),
    ("strange_evidence", _FOR, lambda s: _evidence(s, "strange")),
    ("passing", _FOR, lambda s: s.per("all_passing", "all_stays"),
     "A member who posts this in a room comes only to do so in {:.0%} of cases.", lambda s: s.per("passing", "stays")),
    ("passing_evidence", _FOR, lambda s: _evidence(s, "passing")),
    ("out_of_place", _FOR, _out_of_place),
    ("unknown", _AGAINST, _unknown),
    ("rooms", _FOR, lambda s: _spread(s, "in_room"), "Their visits are spread as if evenly over {:,.1f} room{s}."),
    ("of_network", _FOR, lambda s: _spread(s, "in_room") / min(s.acts.history.in_all.rooms, 20)),
    ("rooms_each", _FOR, lambda s: s.typical("log_stays"), "A typical member posts this in {:.1f} room{s}."),
    ("roamers", _FOR, lambda s: s.per("roamers", "people"), "{:.0%} of the members post this in more than one room."),
    ("fresh_rooms", _FOR, lambda s: s.per("stays", "acts"),
     "{:.0%} of the posts are in a room where their sender had not posted it before.",
     lambda s: s.per("stays", "messages")),
    ("residents", _AGAINST, lambda s: s.per("residents", "people"),
     "{:.0%} of the members stay for hours in one room, and speak in no other."),
    ("of_room", _AGAINST, lambda s: s.per("of_room", "acts") / WHOLE,
     "The posts are {:.1%} of the messages in the room of an average visit."),
    ("of_regulars", _AGAINST, lambda s: s.per("of_regulars", "acts") / WHOLE,
     "Fellow members are about {:.0%} of the regulars of the rooms where this is posted."),
    ("fellows", _AGAINST, lambda s: s.per("fellows", "acts") / np.maximum(s.sums["people"], 1),
     "An average visit is to a room where about {:.0%} of the other members post this and are regulars."),
    ("belonging", _AGAINST, lambda s: _belonging(s, "stays")),
    ("own_rooms", _AGAINST, lambda s: _belonging(s, "other_rooms")),
    ("housemates", _AGAINST, lambda s: s.per("housemates", "people") / (s.sums["people"] + 5),
     "{:.0%} of the pairs of members chat, and do so most in the same room.",
     lambda s: _of_pairs(s, s.sums["housemates"], "people")),
    ("passers", _AGAINST, lambda s: s.per("passers", "acts") / WHOLE,
     "{:.0%} of the other people in those rooms only pass through."),
    # What do they write?
    ("purity", _FOR, _purity, "The members account for {:.0%} of all noted uses of these words and links."),
    ("script", _FOR, lambda s: s.over_keys(s.own.uses * s.own.weight) / WHOLE,
     "An average visit has about {:.1f} noted word{s}, phrase{s} or link{s} that hardly anybody else uses."),
    ("alike", _FOR, lambda s: s.over_keys(s.own.uses**2) / np.maximum(s.sums["acts"], 1),
     f"Two of {_VISITS} share about {{:.1f}} noted word{{s}}, phrase{{s}} or link{{s}}, on average."),
    ("linked", _FOR, lambda s: s.per("linked", "acts"),
     f"{{:.0%}} of {_VISITS} have a link or site that members share."),
    ("phrased", _FOR, lambda s: s.per("phrased", "acts"),
     f"{{:.0%}} of {_VISITS} have a noted phrase that members share."),
    # When do they post?
    ("hours", _EITHER, lambda s: _spread(s, "in_hour"), "Their visits are spread as if evenly over {:.1f} hour{s}."),
    ("at_one_time", _EITHER, lambda s: 1 / np.maximum(_spread(s, "in_moment"), 1),
     "In {:.0%} of the pairs of visits, this is first posted in the same ten minutes.",
     lambda s: _of_pairs(s, s.sums["in_moment"] - s.sums["acts"], "acts")),
    ("in_step", _FOR, lambda s: (s.per("in_instant", "acts") - 1) / (s.per("in_hour", "acts") + 1),
     "In {:.0%} of the pairs of visits that share an hour, this is first posted in the same minute.",
     lambda s: (s.sums["in_instant"] - s.sums["acts"]) / np.maximum(s.sums["in_hour"] - s.sums["acts"], 1)),
    ("in_company", _EITHER, lambda s: s.per("in_company", "acts"),
     f"{{:.0%}} of {_VISITS} share their room and hour with another."),
)]
# fmt: on
LONG_NAMES = [feature.name for feature in LONG_FEATURES]
SAID_AS = {"strange_evidence": "strange", "of_network": "rooms", "concentration": "repeats"}
"""What these features count for is put down to a plainer one."""
SAID_AS |= dict.fromkeys(["lone_evidence", "out_of_character"], "lone")
SAID_AS |= dict.fromkeys(["passing_evidence", "belonging", "own_rooms", "out_of_place", "unknown"], "passing")


def features_of(survey: LongSurvey) -> Array:
    """Candidates x features, rounded so that every processor gives the same."""
    return np.stack([feature.value(survey) for feature in LONG_FEATURES], 1).round(5)


def figures_of(survey: LongSurvey) -> Array:
    """The same for what the features' sentences say."""
    return np.stack([(feature.figure or feature.value)(survey) for feature in LONG_FEATURES], 1).round(5)


def scores(features: Array) -> Array:
    """The best evidence against chance that each candidate has, in powers of ten."""
    names = "strange_evidence", "passing_evidence", "lone_evidence", "concentration"
    return np.asarray(features[..., list(map(LONG_NAMES.index, names))].max(-1, initial=0).round(1))


def is_beyond_chance(features: Array) -> Array:
    """Whether each candidate shares more than what independent people might happen to say.

    Until the range shows people's usual rooms, one post from each member says nothing, unless it has a link.
    """
    value = dict(zip(LONG_NAMES, features.T, strict=True))
    is_scripted = (np.maximum(value["linked"], value["phrased"]) >= 0.5) & (value["script"] >= 1.2)
    can_tell = (value["unknown"] < 0.5) | (value["repeats"] * value["bunched"] >= 1.8) | (value["linked"] >= 0.5)
    return np.asarray((value["concentration"] > 0) | can_tell & (is_scripted | (value["out_of_place"] > 0)))
