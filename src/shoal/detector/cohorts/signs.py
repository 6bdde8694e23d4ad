"""The screen of the search by facts. It keeps pairs of traits that people share far beyond chance, and that are worth
an analyst's look. None proves an attack, since each has an innocent twin.

A common cause, such as an announcement, explains a shared room, time and subject. It also explains new accounts, and
one network. It less often explains old accounts that were made together, or a manner of posting like a program's.
"""

from collections.abc import Callable
from enum import IntFlag, auto
from functools import partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, matches, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.chance import sigmas
from shoal.detector.cohorts.traits import ARRIVALS, BATCHES, BY_PROGRAM, MANNERS, Family, People, Traits
from shoal.records.record import mixed

FEWEST_IN_A_CELL, LEAST_RATIO = 5, 4.0
MARGIN = 7.0
"""The nats by which a cell must beat the best that chance gives, in as many cells as the range has people."""

_OTHER_BITS, _SIGN_BITS = 22, 5
_IN_PASSING = Family.JOINED, Family.PASSED


class Excuse(IntFlag):
    """What may turn out to be true of a cell's people, and makes them as likely to be a class or an office."""

    ONE_NETWORK = auto()
    """Most of them have one origin."""
    ONE_ROOM = auto()
    """Nearly all of them posted in one room, which may be their own."""
    NO_TARGET = auto()
    """They do not say one word, such as a name, in sentences of their own."""


class Sign(NamedTuple):
    """Of the people with one trait of the `anchors`, at least the `share` have a trait of the `others`."""

    anchors: tuple[Family, ...]
    others: tuple[Family, ...]
    share: float
    fewest: int
    extent: float = 0
    """The least that the anchor must have."""
    pool: int = 0
    """If not 0, at least so many different traits must hold that share between them."""
    waited_s: float = 0
    """The least age of an account at its first record. People who follow an invitation sign up on their way in."""
    counts_for: Callable[[People], Array] | None = None
    """Whether it counts for each person, unless it does for all."""
    sudden: bool = False
    """Whether the anchor must be a sudden burst."""
    excused_by: int = 0
    """The `Excuse`s, any of which makes it count for nothing."""


SIGNS = (
    # One picture, or links of one shape, carried from room to room. People forward a picture to a few at once.
    Sign((Family.CONTENT,), (Family.SWEEPS,), 0.5, 5, extent=4),
    Sign((Family.SHAPE,), (Family.SWEEPS,), 0.5, 5, extent=3),
    Sign((Family.CONTENT,), (Family.TOURS,), 0.5, 8, extent=3),
    Sign((Family.SHAPE,), (Family.DROPS_LINKS,), 2 / 3, 8, extent=2),
    # Accounts of one source, which behave alike. New accounts do so of themselves, and so may a gateway's users.
    Sign((Family.OLD_BATCH,), BY_PROGRAM, 0, 8),
    Sign((Family.OLD_BATCH,), (Family.ROAMS,), 0, 8, excused_by=Excuse.ONE_NETWORK | Excuse.ONE_ROOM),
    Sign((Family.NEW_BATCH,), BY_PROGRAM, 0.5, 8),
    Sign((Family.ORIGIN,), BY_PROGRAM, 0.8, 8),
    Sign((Family.ORIGIN,), (Family.ROAMS,), 0.8, 8, excused_by=Excuse.ONE_ROOM),
    Sign(
        (Family.CONTENT, Family.SHAPE),
        (Family.OLD_BATCH,),
        0.5,
        10,
        pool=1,
        counts_for=attrgetter("is_quiet"),
        excused_by=Excuse.ONE_NETWORK,
    ),
    # A burst of arrivals. A class or a hall has one network, and a class or an audience takes a while to come.
    # Those whom a few gateways bring back after an outage return to all their rooms.
    # A backlog that a relay stamps as it delivers it is a burst of sweeps.
    Sign(ARRIVALS, (Family.NOISE,), 0.5, 8),
    Sign(ARRIVALS, (Family.TOURS, Family.DROPS_LINKS), 0.5, 10, counts_for=attrgetter("is_quiet")),
    Sign(_IN_PASSING, (Family.OLD_BATCH,), 0.5, 10, extent=1, pool=1, sudden=True, excused_by=Excuse.ONE_NETWORK),
    Sign((Family.PASSED,), (Family.OLD_BATCH,), 0.5, 10, pool=1, excused_by=Excuse.ONE_NETWORK | Excuse.NO_TARGET),
    Sign(_IN_PASSING, (Family.NEW_BATCH,), 0.9, 40, extent=2, waited_s=180),
    Sign(_IN_PASSING, (Family.ORIGIN,), 0.9, 20, pool=3, counts_for=attrgetter("moves_once"), sudden=True),
)
_SHARE, _FEWEST, _POOL, _EXCUSED_BY = (
    np.array([getattr(sign, name) for sign in SIGNS]) for name in ("share", "fewest", "pool", "excused_by")
)
_OVERLAP = np.array([2 if sign.others[0] in BATCHES else 1 for sign in SIGNS])
"""How many of the other traits each person has."""


class Population(NamedTuple):
    """The team's people: all of them, and those of whom a batch or an origin could be known."""

    everybody: int
    dated: int
    located: int

    def rates(self, family: Array, holders: Array, apart: Array, unseen: float = 0.5) -> Array:
        """How common traits are that so many `holders` have, beside so many people who are set `apart`.

        Where few are left to compare with, any hour is still taken to be rare, and any tag to be common.
        """
        is_batch, is_origin = np.isin(family, BATCHES), family == Family.ORIGIN
        known = np.where(is_batch, self.dated, np.where(is_origin, self.located, self.everybody))
        trials = np.where(is_batch, 200, np.where(is_origin, 2, 20))
        return np.asarray(((holders + unseen) / (np.maximum(known - apart, holders) + trials)).clip(max=0.99))

    @property
    def nats_of_chance(self) -> float:
        return float(np.log(self.everybody + 100))


class Pairs:
    """A seat's. Its `ask` travels with others, and `cells` reads the result."""

    def __init__(self, traits: Traits, people: People, population: Population) -> None:
        traits = traits.take(traits.total >= FEWEST_IN_A_CELL)
        traits = traits.take(np.lexsort((traits.key, traits.total, traits.person)))
        is_origin = traits.family == Family.ORIGIN
        is_telling = ~is_origin & ~(traits.are(*MANNERS) & (LEAST_RATIO * traits.total > 2 * population.everybody))
        is_telling[np.flatnonzero(is_origin)[firsts(traits.person[is_origin])]] = True  # so one hall is not several
        found = []
        for number, sign in enumerate(SIGNS):
            is_anchor = traits.are(*sign.anchors) & (traits.total >= sign.fewest) & (traits.extent >= sign.extent)
            is_anchor &= traits.is_sudden | (not sign.sudden)
            anchors = np.flatnonzero(
                is_anchor & sign.counts_for(people)[traits.person] if sign.counts_for else is_anchor
            )
            some = np.flatnonzero(traits.are(*sign.others) & is_telling & (traits.extent >= sign.waited_s))
            other, anchor = matches(traits.person[some], traits.person[anchors])
            found.append((anchors[anchor], some[other], np.full(len(other), number)))
        anchor, other, self._sign = map(np.concatenate, zip(*found, strict=True))
        self._anchors, others = traits.take(anchor), traits.take(other)
        self._cell = mixed(self._anchors.key) << np.uint64(_SIGN_BITS) | self._sign.astype(np.uint64)
        keys = self._cell << np.uint64(_OTHER_BITS) | others.key >> np.uint64(64 - _OTHER_BITS)
        sums = np.ones(len(keys)), self._anchors.total, self._anchors.usual.round(), others.total, others.family
        self.ask = Ask.of(keys, np.column_stack(sums).astype(np.int64), partial(_kept, population), _OTHER_BITS)

    def cells(self, answer: Array) -> Traits:
        """A trait for each person in a kept cell, once or more. Its `total` is about how many are in it."""
        at = np.flatnonzero(answer)
        return Traits.of(
            self._anchors.person[at], mixed(self._cell[at]), Family.CELL, answer[at], _EXCUSED_BY[self._sign[at]]
        )


def _kept(population: Population, keys: Array, sums: Array) -> Array:
    """For each pair of traits that is kept, about how many people its anchor has in such pairs. Otherwise 0."""
    answer, at = np.zeros(len(keys), np.int32), np.flatnonzero(sums[:, 0] >= FEWEST_IN_A_CELL)
    both, (size, usual, holders, family) = sums[at, 0], (sums[at, 1:] // sums[at, :1]).T
    rate = population.rates(family, np.maximum(holders - both, 0), size)
    nats = (np.square(sigmas(both, size, rate)) / 2).round(4)
    is_clear = (both >= LEAST_RATIO * rate * size) & (nats >= population.nats_of_chance + MARGIN)
    if not len(at := at[is_clear]):
        return answer
    both, (starts, lengths) = both[is_clear], runs(keys[at] >> np.uint64(_OTHER_BITS))
    sign = (keys[at[starts]] >> np.uint64(_OTHER_BITS)).astype(np.intp) % (1 << _SIGN_BITS)
    pooled = np.add.reduceat(both, starts) // _OVERLAP[sign] * (_POOL[sign] > 0)
    people, unusual = np.maximum(np.maximum.reduceat(both, starts), pooled), (size - usual)[is_clear][starts]
    is_kept = (people >= np.maximum(_FEWEST[sign], _SHARE[sign] * unusual)) & (lengths >= _POOL[sign])
    answer[at] = (people * is_kept).repeat(lengths)
    return answer
