"""The screen: of all shared keys, the few that are not said as ordinary talk says things.

Rarity alone would not do, since a large network shares millions of rare words. What counts is how a key is said.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives.team import Team
from shoal.detector.long.columns import LOW_HALF, end_to_end, paired, places, surprise
from shoal.detector.long.history import LongHistory
from shoal.detector.long.keys import SCRIPTED, KeyKind, kind_of
from shoal.detector.long.sums import FEWEST_VOICES, Manners, OwnedKeys

MOST_WATCHED, MOST_STRONG = 1 << 14, 1 << 11
"""Of each kind of key. They bound what the root and every seat must hold, in a network of any size."""
WATCHED, STRONG, SURE = 4, 9, 31
"""In nats of surprise. A key that is watched but not strong is proposed only if it keeps company with another."""
LEAST_ROOMS = 2.5
MANY = 300
MOST_OFFERED = 24
"""The keys of one user that are tried for company."""
_LOT_BITS = 6


class Watched(NamedTuple):
    """The keys that passed, in order, with their users in the whole team, and whether each `is_strong`.

    The rest is about this seat's entries of them: the `number` of the key, and whether it was said outside ordinary
    talk (`is_odd`) or as a habit.
    """

    keys: Array
    users: Array
    is_strong: Array
    entry: Array
    number: Array
    is_odd: Array
    is_habit: Array


def screened(history: LongHistory, owned: OwnedKeys, team: Team) -> Watched:
    """A collective operation. If too many keys of one kind pass, the weakest are left out."""
    strength, kind = _strengths(owned), kind_of(owned.keys).astype(np.int64)
    rank, ranks = (
        strength << _LOT_BITS | (owned.keys >> np.uint64(64 - _LOT_BITS)).astype(np.int64),
        SURE + 1 << _LOT_BITS,
    )
    counts = team.sum(np.bincount(kind * ranks + rank, minlength=len(KeyKind) * ranks)).reshape(-1, ranks)
    least = np.maximum(WATCHED << _LOT_BITS, (np.cumsum(counts[:, ::-1], 1) > MOST_WATCHED).sum(1))
    own = [column[rank >= least[kind]] for column in (owned.keys, owned.totals.users, strength)]
    columns = team.combine(own, end_to_end)
    keys, users, strength = (column[np.argsort(columns[0])] for column in columns)
    entry, number = history.entries_of(keys)
    how = Manners.of(history, entry)
    watched = Watched(keys, users, strength >= STRONG, entry, number, how.is_passing | how.is_lone, how.is_habit)
    strength = np.maximum(strength, STRONG * _in_company(history, watched, team))
    order = np.lexsort((users, -strength, kind_of(keys)))
    beyond = order[places(kind_of(keys)[order]) >= MOST_STRONG]
    unwatched = (np.arange(ranks) >= STRONG << _LOT_BITS) & (np.arange(ranks) < least[:, None])
    team.skipped["keys"] += int(counts[unwatched].sum() + np.count_nonzero(strength[beyond] >= STRONG))
    strength[beyond] = 0
    return watched._replace(is_strong=strength >= STRONG)


def is_talk(core: Array, users: Array, uses: Array, passing: Array, lone: Array, scripted: Array) -> Array:
    """Whether very many people say something in the way that they say anything. It would grow to take in everybody."""
    is_pushed = (uses >= 2 * users) & ((lone >= 0.8 * uses) | (scripted >= 0.5 * uses)) | (lone >= 0.9 * uses)
    return np.asarray((core > MANY) & (passing < 0.6 * uses) & ~is_pushed)


def _unusual(hits: Array, tries: Array, chance: Array, least_share: float) -> Array:
    """The surprise of a share that is also large, and well above chance. Otherwise every common word would pass."""
    return np.asarray(surprise(hits, tries, chance) * (hits >= np.maximum(least_share, chance + 0.15) * tries))


def _strengths(owned: OwnedKeys) -> Array:
    of, kind, is_spread = owned.totals, kind_of(owned.keys), owned.rooms >= LEAST_ROOMS
    strange, passing, lone = (chance[kind] for chance in owned.chances)
    reach = np.log(owned.rooms)
    tests = [
        _unusual(of.strange, of.stays, strange, 0.4),
        _unusual(of.passing, of.stays, passing, 0.7),
        _unusual(of.lone, of.uses, lone, 0.7) * (is_spread | (of.uses >= 2.5 * of.users)),
        of.repeaters * (1 + reach) * (of.repeaters > FEWEST_VOICES) * (of.repeated >= 0.5 * of.uses) * is_spread,
        (WATCHED + (kind == KeyKind.LINK)) * (kind <= KeyKind.NAME) * (of.users <= MANY) * is_spread,
    ]
    roaming = of.roamers * (1 + reach) * (of.roamers >= np.maximum(FEWEST_VOICES, 0.1 * of.passing))
    scripted = of.uses * (1 << kind & SCRIPTED > 0)
    talk = is_talk(of.users, of.users, of.uses, of.uses * (of.passing / of.stays), of.lone, scripted)
    strength = np.maximum(np.maximum.reduce(tests) * ~talk, roaming * (~talk | (of.roamers <= MANY)))
    return np.asarray(np.minimum(strength, SURE).round(3).astype(np.int64))


def _in_company(history: LongHistory, watched: Watched, team: Team) -> Array:
    """Whether a good part of each key's users also say one other key, in another room, as a ring shares links."""
    stay = history.stay[history.keys.visit[watched.entry]]
    user = history.stays.user[stay]
    at = np.flatnonzero(firsts(paired(watched.number, user)))
    at = at[np.argsort(paired(user[at], kind_of(watched.keys)[watched.number[at]]), kind="stable")]
    at = at[places(user[at]) < MOST_OFFERED]
    user, stay, number = user[at], stay[at], watched.number[at]
    pairs = np.concatenate(
        [
            paired(number[:-step], number[step:])[(user[:-step] == user[step:]) & (stay[:-step] != stay[step:])]
            for step in range(1, MOST_OFFERED)
        ]
    )

    def is_close(keys: Array, together: Array) -> Array:
        users = np.maximum(watched.users[keys >> np.uint64(32)], watched.users[keys & np.uint64(LOW_HALF)])
        return np.asarray(together >= np.maximum(FEWEST_VOICES, users / 4))

    close = pairs[team.keyed(pairs.view(np.uint64), np.ones(len(pairs), bool), is_close)]
    is_in = np.zeros(len(watched.keys), bool)
    is_in[close >> 32] = is_in[close & LOW_HALF] = True
    return np.asarray(team.combine(is_in, np.logical_or.reduce))
