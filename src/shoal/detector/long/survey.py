"""What the team adds up about each candidate, for the judge. Every sum is an integer, and none names a user."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.collectives.keyed_sum import Ask
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import WHOLE, paired, totals_by
from shoal.detector.long.grow import Grower
from shoal.detector.long.history import WARM_UP
from shoal.detector.long.keys import LINKED, ONE_WORD, KeyKind, is_plain_word
from shoal.detector.long.own_keys import HeldKeys, OwnKeys
from shoal.detector.long.summary import HOUR_S
from shoal.detector.long.sums import Chances
from shoal.records.record import mixed

MOMENT_S, INSTANT_S = 600, 60


@dataclass(frozen=True)
class LongSurvey:
    """`sums` have an item for each candidate. Those named `all_...` are of its full acts, and the rest of its core.

    `in_company` says of each of this seat's acts whether another actor has a core act in that room and hour, and
    `is_tied` whether it has a distinctive key.
    """

    acts: LongActs
    own: OwnKeys
    sums: dict[str, Array]
    in_company: Array
    is_tied: Array
    chances: Chances

    @classmethod
    def of(cls, acts: LongActs, grower: Grower) -> "LongSurvey":
        """A collective operation."""
        places, in_company = _places(acts, grower)
        held, full = HeldKeys.of(acts, grower.own_keys(acts.core)), acts.take(acts.is_full)
        is_tied = held.in_acts(held.own.is_distinctive) > 0
        is_plain = (acts.rows.kinds | ONE_WORD == ONE_WORD) & (held.in_acts(~is_plain_word(held.own.key)) == 0)
        wording = {"tied": is_tied[acts.rows.is_core], "plain": is_plain[acts.rows.is_core]}
        of_core = _manners(acts.core) | _lives(acts.core) | places | wording
        of_all = {f"all_{name}": values for name, values in _manners(full).items()}
        sums = grower.team.sum(np.vstack([acts.core.totals([*of_core.values()]), full.totals([*of_all.values()])]))
        named = dict(zip([*of_core, *of_all], sums, strict=True))
        return cls(acts, held.own, named, in_company, is_tied, grower.owned.chances)

    def per(self, part: str, whole: str) -> Array:
        return np.asarray(self.sums[part] / np.maximum(self.sums[whole], 1))

    def typical(self, logs: str, whole: str = "people") -> Array:
        """The geometric mean of what was summed as `_log`."""
        return np.exp(self.per(logs, whole) / WHOLE)

    def over_keys(self, values: Array) -> Array:
        """The total of a value that each own key has, for each act of the candidate."""
        return np.asarray(totals_by(self.own.candidate, values, self.acts.count) / np.maximum(self.sums["acts"], 1))


def _log(values: Array) -> Array:
    return np.asarray(np.round(WHOLE * np.log(values)))


def _manners(acts: LongActs) -> dict[str, Array]:
    return {
        "people": acts.new_actor,
        "acts": acts.ones,
        "stays": acts.new_stay,
        "strange": acts.new_stay & acts.is_strange,
        "passing": acts.new_stay & acts.is_passing,
        "lone": acts.is_lone,
    }


def _lives(acts: LongActs) -> dict[str, Array]:
    """How the acts stand in the rest of their senders' days."""
    history, rows, first = acts.history, acts.rows, acts.new_actor
    said, visits, one_liners, rooms, first_hour, _ = (column[acts.user] for column in history.lives)
    each, messages, stays = map(acts.of_actor, (acts.ones, rows.times, acts.new_stay))
    other_rooms = rooms - acts.of_actor(acts.new_stay & acts.is_passing)
    popularity = history.stays.room_users[acts.stay] / history.in_all.stays
    in_visit = history.visits.said[rows.visit]
    return {
        "other_rooms": first * other_rooms,
        "regular_by_chance": acts.new_stay * np.minimum(WHOLE * other_rooms * popularity, WHOLE).astype(np.int64),
        "messages": rows.times,
        "log_acts": first * _log(each),
        "log_stays": first * _log(stays),
        "log_others": first * _log(1 + np.maximum(said - messages, 0)),
        "log_in_visit": _log(np.maximum(in_visit / rows.times, 1)),
        "acts_squared": each,
        "repeaters": first & (each > 1),
        "roamers": first & (stays > 1),
        "strangers": first & (acts.of_actor(acts.is_strange) > 0),
        "devotion": first * (WHOLE * each // visits),
        "residents": first & (rooms == 1) & (visits > 2),
        "other_visits": first * (visits - each),
        "other_one_liners": first * one_liners - (in_visit == 1),
        "at_once": first & (acts.of_actor(history.visits.hour[rows.visit] == first_hour) > 0),
        "linked": rows.kinds & LINKED > 0,
        "reach": rows.reach,
        "phrased": rows.kinds >> KeyKind.PHRASE & 1,
        "length": history.visits.length[rows.visit],
    }


def _places(acts: LongActs, grower: Grower) -> tuple[dict[str, Array], Array]:
    """For each core act, what the whole team has in its room and at its time; and `in_company` for every act."""
    candidate, is_core, stays = acts.rows.candidate, acts.rows.is_core, acts.history.stays
    arrives = acts.new_stay & (acts.of_actor(is_core) > 0)
    own = np.stack([is_core, is_core * acts.rows.times, arrives, arrives & ~acts.is_passing], 1)
    where, when = paired(candidate, acts.room), paired(candidate, acts.ts // HOUR_S)
    keys = [where, when, paired(candidate, acts.ts // MOMENT_S), mixed(where.view(np.uint64)).view(np.int64) ^ when]
    lives, user = acts.history.lives, acts.user
    has_home = acts.new_actor & arrives & (lives.said[user] > (WARM_UP + 1) * acts.of_actor(acts.rows.times))
    keys += [paired(candidate, lives.home[user]), paired(candidate, acts.ts // INSTANT_S)]
    by_room, in_hour, in_moment, beside, at_home, in_instant = grower.team.ask(
        *(
            Ask.scrambled(key.view(np.uint64), values, lambda _, totals: totals)
            for key, values in zip(keys, [own, is_core, is_core, is_core, has_home, is_core], strict=True)
        )
    )
    (in_room, messages, members, regulars), stay = by_room[is_core].T, acts.core.stay
    others = np.maximum(stays.room_users[stay] - members, 0)
    passers = np.clip(stays.room_passers[stay] - members + regulars, 0, others)
    return {
        "in_room": in_room,
        "of_room": WHOLE * messages // np.maximum(stays.room_said[stay], messages),
        "of_regulars": WHOLE * np.maximum(regulars - 1, 0) // (others - passers + regulars + 1),
        "fellows": np.maximum(regulars - 1, 0),
        "passers": WHOLE * passers // (others + 2),
        "housemates": acts.of_actor(has_home * (at_home - 1))[is_core] * acts.core.new_actor,
        "in_hour": in_hour[is_core],
        "in_moment": in_moment[is_core],
        "in_instant": in_instant[is_core],
        "in_company": beside[is_core] > 1,
    }, beside > is_core
