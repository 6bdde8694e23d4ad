"""Who belongs to a cohort: one likelihood ratio, between having its traits as a member does and as anybody does.

Each account has one vote in what the cohort's traits are. A trait that is missing counts against, and each kind of
trait counts once, since an account's two networks, or its roaming and its sweeping, tell the same thing.
"""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, matches, runs
from shoal.detector.chance import sigmas
from shoal.detector.cohorts.signs import LEAST_RATIO, Excuse, Population
from shoal.detector.cohorts.traits import ARRIVALS, BATCHES, MANNERS, Family, Traits

MEMBER_ODDS, BURST_ODDS = 100, 3
"""The second is for a mere burst, which may have only four times the usual arrivals."""
UNSEEN = 0.2
"""The strangers allowed for among a trait's holders, where none is seen. More would rule out every small cohort."""
FEWEST_MEMBERS = 5
FEWEST_HOLDERS, LEAST_NATS = 3, 8.0
"""What it takes for a trait to be the cohort's."""
CELL_SHARE = 0.25
NEARLY_ALL = 0.8
MOST_TRAITS = 64
PARTS_OF_A_NAT = 64

_KIND = np.arange(len(Family))
for _alike in ARRIVALS, BATCHES, MANNERS, (Family.CONTENT, Family.SHAPE):
    _KIND[list(_alike)] = _alike[0]
_IS_WEIGHED = ~np.isin(_KIND, [Family.CELL, Family.TEXT, Family.ROOM])


class Signature(NamedTuple):
    """What a cohort's members have. The first five have an item for each trait, the commonest among them first."""

    key: Array
    family: Array
    gain: Array
    """What having it adds to the log odds, in PARTS_OF_A_NAT."""
    share: Array
    """Of the members."""
    usual: Array
    base: int
    """The log odds of somebody with none of them, less those that a member needs."""
    size: int
    """About how many members there are."""
    has_cell: bool
    """Whether they are in a screened cell. Otherwise it is a mere burst."""
    is_varied: bool
    """Whether most of them wrote a text of their own."""

    def keys_of(self, *families: Family) -> Array:
        return np.asarray(self.key[np.isin(self.family, families)])


def learned(votes: Traits, seed_size: int, population: Population) -> Signature | None:
    """From all the traits of a sample of a seed's people. It is learned again without those who do not fit it."""
    stands_for = seed_size / len(distinct(votes.person))
    if (first := _learned(votes, stands_for, population)) is None:
        return None
    _, members, _ = members_of([first], votes)
    if len(members) * stands_for < max(FEWEST_MEMBERS, seed_size / 2):
        return None
    return _learned(votes.take(np.isin(votes.person, members)), stands_for, population)


def _learned(votes: Traits, stands_for: float, population: Population) -> Signature | None:
    voters = len(distinct(votes.person))
    size = voters * stands_for
    _, first, trait, holders = np.unique(votes.key, return_index=True, return_inverse=True, return_counts=True)
    traits, share = votes.take(first), holders / voters
    others = np.maximum(traits.total - holders * stands_for, traits.usual)
    rate = population.rates(traits.family, others, np.array(size), UNSEEN)
    nats = (np.square(sigmas(holders, voters, rate)) / 2).round(4)
    is_clear = (holders >= FEWEST_HOLDERS) & (share >= LEAST_RATIO * rate) & (nats >= LEAST_NATS)
    is_cell, is_burst = traits.family == Family.CELL, traits.are(*ARRIVALS)
    is_clear &= _IS_WEIGHED[traits.family] & ~is_burst & ((traits.family != Family.WORD) | (share >= CELL_SHARE))
    is_clear[_too_broad(votes.person, trait, traits, is_clear)] = False
    is_varied = bool(2 * np.count_nonzero(holders[traits.family == Family.TEXT] == 1) > voters)
    is_cell &= (traits.extent.astype(np.int64) & _excuses(traits, share, is_clear & is_varied)) == 0
    chosen = np.flatnonzero(is_clear | (is_cell | is_burst) & (share >= CELL_SHARE))
    chosen = chosen[np.lexsort((-holders[chosen], ~(is_cell | is_burst)[chosen]))[:MOST_TRAITS]]
    chosen = chosen[np.argsort(-holders[chosen], kind="stable")]
    if not (is_cell | is_burst)[chosen].any():
        return None
    has_cell, kind = bool(is_cell[chosen].any()), _KIND[traits.family[chosen]]
    base = math.log(size / (max(population.everybody - size, 0) + 20) / (MEMBER_ODDS if has_cell else BURST_ODDS))
    gain = np.zeros(len(chosen))
    for each in distinct(kind[_IS_WEIGHED[kind]]).tolist():
        its = chosen[kind == each]
        lacking = (voters - len(distinct(votes.person[np.isin(trait, its)])) + 0.5) / (voters + 1)
        missing = min(math.log(lacking / (1 - min(rate[its].sum(), 0.9))), 0)
        gain[kind == each], base = np.maximum(np.log(share[its] / rate[its]) - missing, 0), base + missing
    return Signature(
        key=traits.key[chosen],
        family=traits.family[chosen],
        gain=np.round(gain * PARTS_OF_A_NAT + 0.0123).astype(np.int32),
        share=share[chosen].astype(np.float32),
        usual=traits.usual[chosen],
        base=round(base * PARTS_OF_A_NAT + 0.0123),
        size=round(size),
        has_cell=has_cell,
        is_varied=is_varied,
    )


def _excuses(traits: Traits, share: Array, may_be_target: Array) -> int:
    """Those of a cohort of which that `share` has each trait. Its network and its room may be common ones."""
    holds = {
        Excuse.ONE_NETWORK: (traits.are(Family.ORIGIN) & (share > 0.5)).any(),
        Excuse.ONE_ROOM: (traits.are(Family.ROOM) & (share >= NEARLY_ALL)).any(),
        Excuse.NO_TARGET: not (traits.are(Family.WORD) & may_be_target & (share > 0.5)).any(),
    }
    return sum(excuse for excuse in Excuse if holds[excuse])


def _too_broad(voter: Array, trait: Array, traits: Traits, is_clear: Array) -> list[int]:
    """The clear `traits` that would let in strangers. `voter` and `trait` have an item for each vote.

    One is roaming, where nearly all who roam have a rarer manner. The other is a shape on any site, where nearly all
    have it on one site. A kind counts once, so somebody with only the broader trait would seem to lack nothing.
    """
    found = []
    for broad, narrow in (Family.ROAMS, MANNERS), (Family.SHAPE, (Family.SHAPE,)):
        may_replace = is_clear & traits.are(*narrow)
        for at in np.flatnonzero(is_clear & (traits.family == broad)).tolist():
            both = np.bincount(trait[np.isin(voter, voter[trait == at])], minlength=len(is_clear))
            if (may_replace & (traits.total < traits.total[at]) & (both >= NEARLY_ALL * both[at])).any():
                found.append(at)
    return found


def members_of(signatures: list[Signature], traits: Traits) -> tuple[Array, Array, Array]:
    """Each pair of a cohort and a member, in that order, and the member's log odds beyond what is needed.

    Whatever the odds, a member must be in one of the cohort's cells, or if it has none, in one of its bursts.
    """
    cohort, trait, holder = holdings(signatures, traits)
    family, gain = (np.concatenate([getattr(one, name) for one in signatures])[trait] for name in ("family", "gain"))
    has_cell = np.array([one.has_cell for one in signatures])[cohort]
    is_needed = np.where(has_cell, family == Family.CELL, np.isin(family, ARRIVALS))
    people, person = np.unique(traits.person[holder], return_inverse=True)
    order = np.argsort(keys := (cohort * len(people) + person) * len(Family) + _KIND[family])
    kinds = runs(keys[order])[0]
    starts = runs(pairs := keys[order[kinds]] // len(Family))[0]
    if not len(starts):
        return cohort, traits.person[holder], gain
    cohort, person = np.divmod(pairs[starts], len(people))
    odds = np.add.reduceat(np.maximum.reduceat(gain[order], kinds), starts)
    odds = odds + np.array([one.base for one in signatures])[cohort]
    is_member = (odds >= 0) & np.logical_or.reduceat(is_needed[order], kinds[starts])
    return cohort[is_member], people[person[is_member]], odds[is_member]


def holdings(signatures: list[Signature], traits: Traits) -> tuple[Array, Array, Array]:
    """For each time that somebody has a signature's trait: its cohort, its place among all theirs, and the row."""
    keys = np.concatenate([one.key for one in signatures])
    place, row = matches(keys[order := np.argsort(keys, kind="stable")], traits.key)
    cohort = np.arange(len(signatures)).repeat([len(one.key) for one in signatures])
    return cohort[order[place]], order[place], row


def by_number(numbers: Array, count: int) -> list[slice]:
    """Where the sorted numbers are 0, 1, and so on."""
    return [slice(*ends) for ends in pairwise(numbers.searchsorted(np.arange(count + 1)).tolist())]
