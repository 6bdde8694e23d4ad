"""From seeds to candidates: each learns its own keys from its acts, and its acts from those keys, in turns."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, matches, runs
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs, quantile_bins
from shoal.detector.long.columns import WHOLE, at_owners, end_to_end, least, looked_up, paired, places, surprise
from shoal.detector.long.keys import SPARE, SPARE_BITS
from shoal.detector.long.screen import Watched
from shoal.detector.long.sums import FEWEST_VOICES, OwnedKeys

ROUNDS = 5
LEAST_PURITY = 0.2
"""A key is a candidate's own if its acts have this share of all the key's uses."""
MOST_OWN_KEYS = 1024
FAINT_ACT = 80
"""In the units of `FULL_ACT`. A visit with less is no act at all."""
MODEST = 0.3
"""The share of a candidate's acts that weigh less than its modest one."""
SPARE_ACTS = 200_000
"""With this many more acts than the team has visits, candidates that much overlap give way to the largest."""

_WEIGHTS = distinct(np.round(1.2 ** np.arange(20, 56)).astype(np.int64))
_MOST_COUNTED = 24


class OwnKeys(NamedTuple):
    """Each candidate's own keys, the most telling first: their uses and users among its acts, and their uses in all."""

    candidate: Array
    key: Array
    uses: Array
    voices: Array
    in_all: Array

    @property
    def weight(self) -> Array:
        """The square of the acts' share of the key's uses, in thousandths."""
        return np.asarray((WHOLE * self.uses // (self.in_all + 1)) ** 2 // WHOLE)

    def take(self, at: Array) -> "OwnKeys":
        return OwnKeys(*(column[at] for column in self))


@dataclass(frozen=True)
class Grower:
    """Every method is a collective operation. `visits` counts the whole team's."""

    owned: OwnedKeys
    watched: Watched
    visits: int
    team: Team

    def grown(self, acts: LongActs) -> LongActs:
        for rounds_left in reversed(range(ROUNDS)):
            acts = self._matched(self._thinned(acts.core))
            if rounds_left:
                acts = acts.core.plus(self._other_scripts(acts.core))
        return self._thinned(acts)

    def own_keys(self, acts: LongActs) -> OwnKeys:
        """Each key's owner knows its uses in all, and so can say which candidates it belongs to."""
        entry, act = acts.history.entries_in(acts.rows.visit)
        candidate, key, uses, voices = self._counted(acts.rows.candidate[act], entry, acts)
        in_all = looked_up(self.owned.keys, self.owned.totals.uses, key)
        is_own = (voices >= FEWEST_VOICES) & (uses >= LEAST_PURITY * in_all)

        def strongest(columns: list[Array]) -> list[Array]:
            own = OwnKeys(*columns)
            own = own.take(np.lexsort((own.key, -own.uses * own.weight, own.candidate)))
            return list(own.take(places(own.candidate) < MOST_OWN_KEYS))

        own = OwnKeys(candidate, key, uses, voices, in_all).take(is_own)
        return OwnKeys(*self.team.combine(list(own), end_to_end, strongest))

    def _counted(self, candidate: Array, entry: Array, acts: LongActs) -> list[Array]:
        """For the pairs of a candidate and a key that this seat owns: those two, and the team's entries and users."""
        history = acts.history
        order, cells = in_order(np.bitwise_or(history.keys.key[entry], candidate.astype(np.uint64)), SPARE_BITS)
        starts, uses = runs(cells)
        voices = distinct(paired(np.cumsum(firsts(cells)), history.visits.user[history.keys.visit[entry[order]]]))
        cells, totals = at_owners(self.team, cells[starts], np.stack([uses, runs(voices >> 32)[1]], 1), SPARE_BITS)
        shared = totals[:, 1] > 1
        return [(cells[shared] & SPARE).astype(np.int64), cells[shared] & ~SPARE, *totals[shared].T]

    def _thinned(self, acts: LongActs) -> LongActs:
        """Without the candidates that have too few people, or the same core as another."""
        core = acts.core
        lots = acts.history.lots[core.rows.visit]
        people, size, mark = self.team.sum(core.totals([core.new_actor, core.ones, lots >> 38]))
        if size.sum() > self.visits + SPARE_ACTS:
            mark = np.full(acts.count, np.iinfo(np.int64).max)
            np.minimum.at(mark, core.rows.candidate, lots)
            mark = self.team.combine(mark, least)
        else:
            mark = mark + (size << 40)
        order, keep = np.lexsort((-size, mark)), np.zeros(acts.count, bool)
        keep[order[firsts(mark[order])]] = True
        return acts.only(keep & (people >= FEWEST_VOICES))

    def _matched(self, before: LongActs) -> LongActs:
        """The visits that hold the candidates' own keys. Matching on any one key would let a candidate drift."""
        own, size = self.own_keys(before), self.team.sum(before.totals([before.ones]))[0]
        entry, at = before.history.entries_of(own.key)
        reach = WHOLE * own.uses // size[own.candidate]
        acts = LongActs.of(before.history, before.count, own.candidate[at], entry, own.weight[at], reach[at])
        bins = np.searchsorted(_WEIGHTS[1:], acts.rows.weight, "right")
        weights = acts.histogram(bins, len(_WEIGHTS), looked_up(before.ids, before.ones, acts.ids))
        modest = self.team.sum(weights, lambda whole: _WEIGHTS[quantile_bins(whole, MODEST)])
        acts = acts.changed(weight=WHOLE * acts.rows.weight // modest[acts.rows.candidate])
        acts = acts.take(acts.rows.weight >= FAINT_ACT)
        return acts.changed(is_core=acts.is_full & self._is_like(before, acts))

    def _is_like(self, before: LongActs, acts: LongActs) -> Array:
        """Whether each act's sender behaves as the members so far do: as often, and as much out of place."""
        each = np.minimum(before.of_actor(before.ones), _MOST_COUNTED)
        manners = before.totals([before.ones, before.is_passing, before.is_lone]).T
        sums = self.team.sum(np.hstack([manners, before.histogram(each, _MOST_COUNTED + 1, before.ones)]))
        (size, passing, lone), at = sums[:, :3].T, acts.rows.candidate
        usual, roams, drops = quantile_bins(sums[:, 3:], 0.5)[at], (passing >= 0.4 * size)[at], (lone >= 0.7 * size)[at]
        own = acts.of_actor(acts.is_full)
        is_often = own >= np.maximum(2, usual / 4)
        is_odd = roams & (acts.of_actor(acts.is_full & acts.is_passing) > 0)
        is_odd |= drops & (acts.of_actor(acts.is_full & acts.is_lone) > roams)
        is_odd &= is_often | (usual < 5) | (acts.history.lives.said[acts.user] <= 10 * own)
        return np.where(roams | drops, is_odd | (own >= np.maximum(3, usual / 2)), is_often | (usual < 3))

    def _other_scripts(self, acts: LongActs) -> LongActs:
        """The uses of watched keys that the members also share outside their acts, far beyond chance."""
        history, watched = acts.history, self.watched
        visit = history.keys.visit[watched.entry]
        order = np.argsort(visit)
        at, actor = matches(history.visits.user[visit[order]], acts.user[acts.new_actor])
        at, candidate = order[at], acts.rows.candidate[acts.new_actor][actor]
        elsewhere = ~looked_up(acts.ids, acts.ones, paired(candidate, visit[at]))
        at, theirs = at[elsewhere], candidate[elsewhere]
        share = self.team.sum(acts.totals([acts.new_actor * history.lives.visits[acts.user]]))[0] / max(self.visits, 1)
        candidate, key, _, voices = self._counted(theirs, watched.entry[at], acts)
        users = looked_up(watched.keys, watched.users, key)
        is_theirs = (3 * voices >= users) & (surprise(voices, users, share[candidate]) > 10)
        cells = self.team.combine((key | candidate.astype(np.uint64))[is_theirs], np.concatenate, np.sort)
        is_known = np.isin(watched.keys[watched.number[at]] | theirs.astype(np.uint64), cells)
        odd = np.flatnonzero(watched.is_odd)
        more, cell = matches(watched.keys[watched.number[odd]], cells & ~SPARE)
        candidate = np.concatenate([theirs[is_known], (cells[cell] & SPARE).astype(np.int64)])
        return LongActs.of(history, acts.count, candidate, watched.entry[np.concatenate([at[is_known], odd[more]])])
