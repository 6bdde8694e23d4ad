"""A candidate's own keys: those of which its acts have a good share of all the uses."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, runs
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import WHOLE, at_owners, end_to_end, looked_up, paired, places, totals_by
from shoal.detector.long.history import LongHistory
from shoal.detector.long.keys import SPARE, SPARE_BITS, KeyKind, kind_of
from shoal.detector.long.sums import FEWEST_VOICES, OwnedKeys

LEAST_PURITY, PURE = 0.2, 0.7
"""The shares of a key's uses that make it a candidate's own, and that show ordinary talk to all but lack it."""
MOST_OWN_KEYS, MOST_IN_ALL = 1024, 1 << 19


class OwnKeys(NamedTuple):
    """Each candidate's, the most telling first: their uses and users among its acts, and their uses in all."""

    candidate: Array
    key: Array
    uses: Array
    voices: Array
    in_all: Array

    @classmethod
    def of(cls, acts: LongActs, owned: OwnedKeys, team: Team, sizes: Array | None = None) -> "OwnKeys":
        """A collective operation. Each key's owner knows its uses in all, and so can say whose own it is.

        Given the candidates' `sizes` in acts, a link that most acts have is theirs however many others post it.
        """
        entry, act = acts.history.entries_in(acts.rows.visit)
        candidate, key, uses, voices = shared_keys(acts.history, acts.rows.candidate[act], entry, team)
        every = cls(candidate, key, uses, voices, looked_up(owned.keys, owned.totals.uses, key))

        def strongest(parts: list[list[Array]]) -> list[Array]:
            own = cls(*end_to_end(parts))
            own = own.take(np.lexsort((own.key, -own.uses * own.weight, own.candidate)))
            return list(own.take(places(own.candidate) < min(MOST_OWN_KEYS, MOST_IN_ALL // max(acts.count, 1))))

        is_own = (uses >= LEAST_PURITY * every.in_all) | (sizes is not None and every.is_pushed(sizes))
        own = every.take((voices >= FEWEST_VOICES) & is_own)
        return cls(*team.combine(list(own), strongest))

    @property
    def weight(self) -> Array:
        """The square of the acts' share of the key's uses, in thousandths."""
        return np.asarray((WHOLE * self.uses // (self.in_all + 1)) ** 2 // WHOLE)

    @property
    def is_distinctive(self) -> Array:
        """Whether each is more than an everyday word, and hardly anybody else uses it."""
        return np.asarray((self.uses >= PURE * self.in_all) & (kind_of(self.key) != KeyKind.WORD))

    @property
    def binds(self) -> Array:
        """Whether each makes one crew of those who use it. What looks like a name may be common in another language."""
        return np.asarray(self.is_distinctive & (kind_of(self.key) != KeyKind.NAME))

    def is_pushed(self, sizes: Array) -> Array:
        """Whether each is a link that most of its candidate's acts have."""
        return np.asarray((kind_of(self.key) == KeyKind.LINK) & (2 * self.uses > sizes[self.candidate]))

    def take(self, at: Array) -> "OwnKeys":
        return OwnKeys(*(column[at] for column in self))


def shared_keys(history: LongHistory, candidate: Array, entry: Array, team: Team) -> list[Array]:
    """Counts entries by candidate and key. Gives those two, the entries and the users, for the keys that we own."""
    order, cells = in_order(np.bitwise_or(history.keys.key[entry], candidate.astype(np.uint64)), SPARE_BITS)
    starts, uses = runs(cells)
    voices = distinct(paired(np.cumsum(firsts(cells)), history.visits.user[history.keys.visit[entry[order]]]))
    cells, totals = at_owners(team, cells[starts], np.stack([uses, runs(voices >> 32)[1]], 1), SPARE_BITS)
    shared = totals[:, 1] > 1
    return [(cells[shared] & SPARE).astype(np.int64), cells[shared] & ~SPARE, *totals[shared].T]


@dataclass(frozen=True, eq=False)
class HeldKeys:
    """Which of the candidates' `own` keys the acts hold, as pairs of an `act` and a `key`."""

    acts: LongActs
    own: OwnKeys
    act: Array
    key: Array

    @classmethod
    def of(cls, acts: LongActs, own: OwnKeys) -> "HeldKeys":
        return cls(acts, own, *acts.holding(own.candidate, own.key)[:2])

    def in_acts(self, values: Array) -> Array:
        """Each act's total of a value that each key has."""
        return totals_by(self.act, values[self.key], len(self.acts.ones))
