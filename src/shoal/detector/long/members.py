"""What is known of each actor's own part in a candidate, from which the judge decides who is a member."""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.detector.judge.features import Sign
from shoal.detector.long.columns import WHOLE
from shoal.detector.long.features import LONG_NAMES
from shoal.detector.long.keys import LINKED, KeyKind
from shoal.detector.long.survey import LongSurvey

_OF_GROUP = ["repeats", "repeaters", "outsiders", "strange", "lone", "purity", "script", "linked", "at_one_time"]
_OWN = [
    "acts",
    "faint_acts",
    "pace",
    "weight",
    "reach",
    "rooms",
    "strange",
    "passing",
    "lone",
    "devotion",
    "bunched",
    "tied",
]
ACTOR_SIGNS = (
    dict.fromkeys(_OWN, Sign.CAMPAIGN)
    | dict.fromkeys(["other_talk", "answers", "odd_length"], Sign.CROWD)
    | {f"group_{name}": Sign.EITHER for name in _OF_GROUP}
)


class Actors(NamedTuple):
    """A row for each of this seat's actors. Without `has_evidence` of their own, nobody is a member."""

    candidate: Array
    user: Array
    features: Array
    has_evidence: Array


def actors_of(survey: LongSurvey, group_features: Array) -> Actors:
    acts = survey.acts
    rows, starts, is_full = acts.rows, np.flatnonzero(acts.new_actor), acts.is_full
    candidate, user, lives = rows.candidate[starts], acts.user[starts], acts.history.lives
    group = dict(zip(LONG_NAMES, group_features[candidate].T, strict=True))

    def total(values: Array) -> Array:
        return np.add.reduceat(values, starts, dtype=np.int64)

    def mean(values: Array) -> Array:
        return np.asarray(total(values * is_full) / np.maximum(full, 1))

    full, length = total(is_full), survey.per("length", "acts")[candidate]
    values = {
        "acts": full,
        "faint_acts": total(~is_full),
        "pace": full / group["repeats"],
        "weight": np.maximum.reduceat(rows.weight, starts) / WHOLE,
        "reach": mean(rows.reach) / np.maximum(survey.per("reach", "acts")[candidate], 1),
        "rooms": total(acts.new_stay & is_full) / group["rooms_each"],
        "strange": mean(acts.is_strange) - group["strange"],
        "passing": mean(acts.is_passing) - group["passing"],
        "lone": mean(acts.is_lone) - group["lone"],
        "devotion": full / lives.visits[user] / np.maximum(group["devotion"], 0.001),
        "bunched": mean(rows.times) / np.maximum(group["bunched"], 1),
        "tied": mean(survey.is_tied) - survey.per("tied", "acts")[candidate],
        "other_talk": (2 + np.maximum(lives.said[user] - total(rows.times), 0)) / (2 + group["other_talk"]),
        "answers": mean(survey.in_company) - group["in_company"],
        "odd_length": np.abs(np.log((2 + mean(acts.history.visits.length[rows.visit])) / (2 + length))),
    } | {f"group_{name}": group[name] for name in _OF_GROUP}
    features = np.stack([values[name] for name in ACTOR_SIGNS], 1).round(5)
    return Actors(candidate, user, features, total(is_full * _sixths_of_evidence(survey)) >= 6)


def _sixths_of_evidence(survey: LongSurvey) -> Array:
    """Everyday words take three acts, and so do any acts that lack a distinctive key where the group's have one.

    So does talk about a post that was dropped in the same room and hour. Otherwise two acts do, or one that has a link,
    has several keys, or is from somebody who came only to say it.
    """
    rows = survey.acts.rows
    is_loose = ~survey.is_tied & (survey.per("tied", "acts") >= 0.8)[rows.candidate]
    is_answer = survey.in_company & ~survey.acts.is_lone & (survey.per("lone", "acts") >= 0.7)[rows.candidate]
    is_enough = (rows.kinds & LINKED > 0) | (rows.keys > 1) | survey.acts.is_passing
    return np.select([is_loose | is_answer | (rows.kinds == 1 << KeyKind.WORD), is_enough], [2, 6], 3)
