"""The team's sums for each key, which stay with the key's owner from pass to pass, so that only changes travel.

Each pass counts a seat's part afresh, and sends how it differs from the part that the seat kept. So nothing here
needs to know why it differs: a new hour, an expired one, a late record and an erasure are all the same.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import xxhash

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives import codec
from shoal.collectives.keyed_sum import merge_runs, narrowed
from shoal.collectives.team import Team
from shoal.detector.long.columns import at_owners, end_to_end, looked_up, run_totals, totals_by
from shoal.detector.long.history import LongHistory
from shoal.detector.long.keys import SCRIPTED, SPARE, SPARE_BITS, KeyKind, kind_of

FEWEST_VOICES = 3
"""A key of fewer users links nobody."""
HABIT_IN_MESSAGES = 40
"""Everybody has pet words. Repeating a word in talk counts only if it is in one of this many of the user's messages."""
ENTRIES_AT_ONCE = 1 << 18
_LOSS = np.uint64(0x100)
_ROOM = np.uint32(0xFE00)
"""Sums are kept apart by these bits of the room's hash, from which the owner tells how far a key has spread."""


class Manners(NamedTuple):
    """How some entries' keys were said: by a stranger to the room, in passing, outside any talk, or as a habit."""

    is_strange: Array
    is_passing: Array
    is_lone: Array
    is_habit: Array

    @classmethod
    def of(cls, history: LongHistory, entries: Array) -> "Manners":
        """`entries` ascend, and are all those of their keys."""
        key, visit, times = (column[entries] for column in (history.keys.key, history.keys.visit, history.keys.times))
        stay, user, ones = history.stay[visit], history.visits.user[visit], np.ones(len(entries), bool)
        new_user, new_stay = firsts(key) | firsts(user), firsts(key) | firsts(stay)
        in_stay, uses = run_totals(new_stay, times), run_totals(new_user, ones)
        is_strange = history.is_stranger(stay, in_stay)
        is_passing = is_strange | history.is_passing(stay, in_stay, run_totals(new_stay, ones))
        is_lone = history.keys.is_apart[entries] | (times >= history.visits.said[visit])
        is_marked = 1 << kind_of(key) & SCRIPTED > 0
        is_marked |= (HABIT_IN_MESSAGES * uses >= history.lives.said[user]) | (2 * run_totals(new_user, is_lone) > uses)
        return cls(is_strange, is_passing, is_lone, is_marked & (uses + run_totals(new_user, new_stay) >= 4))


class KeyTotals(NamedTuple):
    """For each key: its users, stays and visits (`uses`), and how many of those had each manner.

    `roamers` took it to two rooms in passing. `repeaters` have it as a habit, and `repeated` counts their uses.
    """

    users: Array
    roamers: Array
    repeaters: Array
    stays: Array
    strange: Array
    passing: Array
    uses: Array
    lone: Array
    repeated: Array


class Chances(NamedTuple):
    """How often ordinary talk has each manner, for each kind of key. It is measured on the keys that nobody shares."""

    strange: Array
    passing: Array
    lone: Array


class OwnedKeys(NamedTuple):
    """The shared keys that this seat owns, in order. `rooms` is the effective number of rooms that each is said in."""

    keys: Array
    totals: KeyTotals
    rooms: Array
    chances: Chances

    def less(self, uses: Array, team: Team) -> "OwnedKeys":
        """A collective operation, which takes one use off the total for each of this seat's keys in `uses`."""
        keys, times = at_owners(team, uses, np.ones(len(uses), np.int64), SPARE_BITS)
        return self._replace(totals=self.totals._replace(uses=self.totals.uses - looked_up(keys, times, self.keys)))


@dataclass(frozen=True)
class KeptSums:
    """What a seat added to the sums in one pass, and the totals that it owned, encoded in slices of the keys.

    All seats of a pass have one `stamp`, which is a hash of what each of them added.
    """

    stamp: int
    ownership: tuple[int, ...]
    added: list[bytes]
    owned: list[bytes]

    def encode(self) -> bytes:
        return codec.encode([self.stamp, self.ownership, self.added, self.owned])

    @classmethod
    def decode(cls, data: bytes) -> "KeptSums":
        return cls(*codec.decode(data))


def summed(history: LongHistory, team: Team, kept: KeptSums | None) -> tuple[OwnedKeys, KeptSums]:
    """A collective operation. Its answer is the same with or without what the seats have `kept`."""
    slices, kept = _agreed(len(history.keys.key), kept, team)
    slice_of = (history.keys.key >> np.uint64(SPARE_BITS + 3)).astype(np.uint16) & slices - 1
    added, owned, shared = [], [], []
    unshared = np.zeros((len(KeyTotals._fields), len(KeyKind)), np.int64)
    for at in range(slices):
        own = _part(history, np.flatnonzero(slice_of == at))
        if kept:
            totals = _plus(_sent(_plus(own, kept.added[at], -1), team), kept.owned[at], 1)
        else:
            totals = at_owners(team, own[0], own[1], SPARE_BITS)
        added.append(codec.encode([own[0], narrowed(own[1])]))
        owned.append(codec.encode([totals[0], narrowed(totals[1])]))
        shared.append(_by_key(totals[0], totals[1], unshared))
    digest = xxhash.xxh3_64_intdigest(b"".join(map(xxhash.xxh3_64_digest, added)), seed=team.seat)
    sums = team.sum(np.append(unshared, digest >> 16))
    keys, values, rooms = end_to_end(shared)
    order, chances = np.argsort(keys), _chances(KeyTotals(*sums[:-1].reshape(unshared.shape)))
    kept = KeptSums(int(sums[-1]), team.ownership, added, owned)
    return OwnedKeys(keys[order], KeyTotals(*values[order].T), rooms[order], chances), kept


def _agreed(entries: int, kept: KeptSums | None, team: Team) -> tuple[int, KeptSums | None]:
    """The number of slices, and the kept sums if every seat has its own from one pass."""
    stamp = kept.stamp if kept and kept.ownership == team.ownership else -1
    most, highest, lowest = team.agree(np.array([entries, stamp, -stamp]), np.maximum.reduce).tolist()
    slices = 1 << (most // ENTRIES_AT_ONCE).bit_length()
    if kept and highest == -lowest >= 0 and slices <= 2 * len(kept.added):
        return len(kept.added), kept
    return slices, None


def _part(history: LongHistory, entries: Array) -> list[Array]:
    """This seat's sums for these entries, by key and room."""
    key, visit, how = history.keys.key[entries], history.keys.visit[entries], Manners.of(history, entries)
    new_user, new_stay = firsts(key) | firsts(history.visits.user[visit]), firsts(key) | firsts(history.stay[visit])
    own = KeyTotals(
        users=new_user,
        roamers=new_user & (run_totals(new_user, new_stay & how.is_passing) >= 2),
        repeaters=new_user & how.is_habit,
        stays=new_stay,
        strange=new_stay & how.is_strange,
        passing=new_stay & how.is_passing,
        uses=np.ones(len(key), bool),
        lone=how.is_lone,
        repeated=how.is_habit,
    )
    return at_owners(Team.solo(), key | history.visits.room[visit] & _ROOM, np.stack(own, 1), SPARE_BITS)


def _sent(changes: list[Array], team: Team) -> list[Array]:
    """The team's changes to the sums that we own. Losses travel apart from gains, since negative numbers pack badly."""
    keys, values = end_to_end([changes, [changes[0] | _LOSS, -changes[1]]])
    some = (values > 0).any(1)
    keys, values = at_owners(team, keys[some], values[some].clip(0), SPARE_BITS)
    return [keys & ~_LOSS, np.where((keys & _LOSS)[:, None], -values, values)]


def _plus(sums: list[Array], encoded: bytes, sign: int) -> list[Array]:
    """The sums with those of an earlier pass added or taken away, less the keys that come to nothing."""
    keys, values = codec.decode(encoded)
    ends = np.cumsum([len(sums[0]), len(keys)])
    keys, values = end_to_end([sums, [keys, sign * values.astype(np.int64)]])
    keys, values, _ = merge_runs(keys, ends, values)
    left = values.any(1)
    return [keys[left], values[left]]


def _by_key(cells: Array, values: Array, unshared: Array) -> list[Array]:
    """The shared keys, with their totals and rooms. The other keys' totals are added to `unshared`, by kind."""
    keys, totals, key = merge_runs(cells & ~SPARE, np.array([len(cells)]), values)
    is_shared = KeyTotals(*totals.T).users >= FEWEST_VOICES
    kind = np.where(is_shared, len(KeyKind), kind_of(keys))
    unshared += [totals_by(kind, column, len(KeyKind) + 1)[:-1] for column in totals.T]
    squares = totals_by(key, KeyTotals(*values.T).uses ** 2, len(keys))[is_shared]
    totals = totals[is_shared]
    return [keys[is_shared], totals.astype(np.int32), KeyTotals(*totals.T).uses ** 2 / squares]


def _chances(unshared: KeyTotals) -> Chances:
    def share(hits: Array, tries: Array) -> Array:
        overall = (hits.sum() + 2) / (tries.sum() + 20)
        return np.asarray(np.clip((hits + 100 * overall) / (tries + 100), 0.02, 0.98))

    stays = unshared.stays
    return Chances(share(unshared.strange, stays), share(unshared.passing, stays), share(unshared.lone, unshared.uses))
