"""From seeds to candidates: each learns its own keys from its acts, and its acts from those keys, in turns."""

import math
from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, matches
from shoal.collectives.team import Team
from shoal.detector.long.acts import LongActs, quantile_bins
from shoal.detector.long.columns import WHOLE, cheapest, least, looked_up, paired, surprise
from shoal.detector.long.keys import SCRIPTED, SPARE, KeyKind, kind_of
from shoal.detector.long.own_keys import HeldKeys, OwnKeys, shared_keys
from shoal.detector.long.parting import untied
from shoal.detector.long.screen import MANY, Watched, is_talk
from shoal.detector.long.sums import FEWEST_VOICES, OwnedKeys

WIDENINGS = 3
MOST_CANDIDATES = 1 << 14
FAINT_ACT = 80
"""In the units of `FULL_ACT`. A visit with less is no act at all."""
MODEST = 0.3
"""The share of a candidate's acts that weigh less than its modest one."""
LEAST_BUDGET = 500_000
"""Work is bounded by the team's number of visits, or by this if that is more, so each seat bears its own share."""
TALK_SHARE = 0.1
"""Of the budget, for the acts of candidates that are mostly said in conversation."""

_WEIGHTS = distinct(np.round(1.2 ** np.arange(20, 56)).astype(np.int64))
_MOST_COUNTED = 24


@dataclass(frozen=True)
class Grower:
    """Every method is a collective operation."""

    owned: OwnedKeys
    watched: Watched
    team: Team

    def grown(self, seeds: LongActs) -> LongActs:
        """Each seed gives a narrow candidate with its own script, and a wide one with all that its people share."""
        narrow = wide = self._settled(self._matched(self._matched(seeds)))
        for _ in range(WIDENINGS):
            wide = self._matched(wide.core.plus(self._other_scripts(wide.core)))
        return self._thinned(narrow.beside(self._settled(wide)), first_wide=narrow.count)

    def own_keys(self, acts: LongActs) -> OwnKeys:
        return OwnKeys.of(acts, self.owned, self.team)

    def _settled(self, acts: LongActs) -> LongActs:
        acts = self._thinned(acts.core)
        return self._thinned(self._matched(untied(HeldKeys.of(acts, self.own_keys(acts)), self.team)))

    def _thinned(self, acts: LongActs, first_wide: float = math.inf) -> LongActs:
        """Without the candidates that have too few people or the same core as another, or that exceed the budget.

        Over the budget, those that much overlap first give way to the largest of them. A large wide one is no
        loss, since each script of a large crew has a narrow candidate.
        """
        core, budget = acts.core, _budget(acts)
        lots = acts.history.lots[core.rows.visit]
        counts = [core.new_actor, core.ones, core.is_passing | core.is_lone, lots >> 38]
        people, size, odd, mark = self.team.sum(core.totals(counts))
        if size.sum() > budget:
            mark = np.full(acts.count, np.iinfo(np.int64).max)
            np.minimum.at(mark, core.rows.candidate, lots)
            mark = self.team.combine(mark, least)
        else:
            mark = mark + (size << 40)
        order, keep = np.lexsort((-size, mark)), np.zeros(acts.count, bool)
        keep[order[firsts(mark[order])]] = True
        keep, is_odd = keep & (people >= FEWEST_VOICES), 2 * odd >= size
        kept = cheapest(keep & is_odd, size, budget) | cheapest(keep & ~is_odd, size, TALK_SHARE * budget)
        kept &= np.cumsum(kept) <= MOST_CANDIDATES
        is_spare = (np.arange(acts.count) >= first_wide) & (people > MANY)
        self.team.skipped["candidates"] += int(np.count_nonzero(keep & ~kept & ~is_spare))
        return acts.only(kept)

    def _matched(self, before: LongActs) -> LongActs:
        """The visits that hold the candidates' own keys. Matching on any one key would let a candidate drift."""
        before = self._thinned(before.core)
        own, size = self.own_keys(before), self.team.sum(before.totals([before.ones]))[0]
        entry, at = before.history.entries_of(own.key)
        reach = WHOLE * own.uses // size[own.candidate]
        acts = LongActs.of(before.history, before.count, own.candidate[at], entry, own.weight[at], reach[at])
        bins = np.searchsorted(_WEIGHTS[1:], acts.rows.weight, "right")
        weights = acts.histogram(bins, len(_WEIGHTS), looked_up(before.ids, before.ones, acts.ids))
        modest = self.team.sum(weights, lambda whole: _WEIGHTS[quantile_bins(whole, MODEST)])
        acts = acts.changed(weight=WHOLE * acts.rows.weight // modest[acts.rows.candidate])
        acts = acts.take(acts.rows.weight >= FAINT_ACT)
        acts = acts.changed(is_core=acts.is_full & self._is_like(before, acts))
        full = acts.take(acts.is_full)
        counts = [full.new_actor & full.rows.is_core, full.new_actor, full.ones, full.is_passing, full.is_lone]
        sums = self.team.sum(full.totals([*counts, full.rows.kinds & SCRIPTED > 0]))
        return acts.take(~is_talk(*sums)[acts.rows.candidate])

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
        """The uses of watched keys that the members also share outside their acts, far beyond chance.

        Each script of a large crew is found by itself, so only small candidates are widened.
        """
        history, watched, team = acts.history, self.watched, self.team
        [visits] = team.sum(acts.totals([acts.new_actor * history.lives.visits[acts.user]]))
        theirs, at = self._said_elsewhere(acts)
        candidate, key, _, voices = shared_keys(history, theirs, watched.entry[at], team)
        users, share = looked_up(watched.keys, watched.users, key), visits[candidate] / history.in_all.visits
        is_theirs = (voices >= np.where(_is_one_word(key), 0.66, 0.33) * users) & (surprise(voices, users, share) > 10)
        cells = team.combine((key | candidate.astype(np.uint64))[is_theirs], np.concatenate, np.sort)
        is_known = looked_up(cells, cells > 0, watched.keys[watched.number[at]] | theirs.astype(np.uint64))
        odd = np.flatnonzero(watched.is_odd)
        more, cell = matches(watched.keys[watched.number[odd]], cells & ~SPARE)
        candidate = np.concatenate([theirs[is_known], (cells[cell] & SPARE).astype(np.int64)])
        return LongActs.of(history, acts.count, candidate, watched.entry[np.concatenate([at[is_known], odd[more]])])

    def _said_elsewhere(self, acts: LongActs) -> tuple[Array, Array]:
        """Pairs of a candidate and a watched entry of a member's, outside its acts. A word in talk is no script."""
        history, watched = acts.history, self.watched
        at = np.flatnonzero(watched.is_odd | ~_is_one_word(watched.keys)[watched.number])
        at = at[np.argsort(history.keys.visit[watched.entry[at]])]
        visit = history.keys.visit[watched.entry[at]]
        user = history.visits.user[visit]
        each = np.bincount(user, minlength=len(history.names))[acts.user]
        people, cost = self.team.sum(acts.totals([acts.new_actor, acts.new_actor * each]))
        actors = acts.take(acts.new_actor & cheapest(people <= MANY, cost, 2 * _budget(acts))[acts.rows.candidate])
        said, actor = matches(user, actors.user)
        candidate = actors.rows.candidate[actor]
        elsewhere = ~looked_up(acts.ids, acts.ones, paired(candidate, visit[said]))
        return candidate[elsewhere], at[said[elsewhere]]


def _is_one_word(keys: Array) -> Array:
    return np.isin(kind_of(keys), (KeyKind.NAME, KeyKind.WORD))


def _budget(acts: LongActs) -> int:
    return max(LEAST_BUDGET, acts.history.in_all.visits)
