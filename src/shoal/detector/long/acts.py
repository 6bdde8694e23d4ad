"""The acts of all candidates on one seat. An act is a visit that holds some of a candidate's keys."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts, runs
from shoal.detector.long.columns import LOW_HALF, WHOLE, end_to_end, looked_up, paired, run_totals, totals_by
from shoal.detector.long.history import LongHistory
from shoal.detector.long.keys import kind_of
from shoal.detector.long.summary import HOUR_S

FULL_ACT = 400
"""An act is full if its keys weigh this many thousandths of what a modest act of the candidate's has."""


class ActRows(NamedTuple):
    """`times`, `second` and `is_apart` are as in the entries that make the act. It has `keys` of them, of the `kinds`
    whose bits are set, which together have this `weight`. The commonest is in `reach` thousandths of all its acts.

    An act `is_core` if it is full and its sender acts as the candidate's members do. Only those are learned from.
    """

    candidate: Array
    visit: Array
    times: Array
    second: Array
    is_apart: Array
    keys: Array
    kinds: Array
    weight: Array
    reach: Array
    is_core: Array


@dataclass(frozen=True, eq=False)
class LongActs:
    """Rows are in order of candidate, user, room and hour. All seats number the `count` candidates alike.

    An actor is one user in one candidate.
    """

    history: LongHistory
    count: int
    rows: ActRows

    @classmethod
    def of(
        cls,
        history: LongHistory,
        count: int,
        candidate: Array,
        entry: Array,
        weight: Array | int = WHOLE,
        reach: Array | int = 0,
    ) -> "LongActs":
        """From entries that belong to candidates. All acts are core."""
        order, ordered = in_order(paired(candidate, history.keys.visit[entry]).view(np.uint64))
        starts, sizes = runs(ordered)
        entry, ids, keys = entry[order], ordered[starts].view(np.int64), history.keys
        rows = ActRows(
            ids >> 32,
            ids & LOW_HALF,
            np.maximum.reduceat(keys.times[entry], starts).astype(np.int64),
            np.minimum.reduceat(keys.second[entry], starts),
            np.logical_or.reduceat(keys.is_apart[entry], starts),
            sizes,
            np.bitwise_or.reduceat(1 << kind_of(keys.key[entry]), starts),
            np.add.reduceat(np.broadcast_to(weight, len(order))[order], starts),
            np.maximum.reduceat(np.broadcast_to(reach, len(order))[order], starts),
            np.ones(len(starts), bool),
        )
        return cls(history, count, rows)

    def take(self, at: Array) -> "LongActs":
        return replace(self, rows=ActRows(*(column[at] for column in self.rows)))

    def changed(self, **columns: Array) -> "LongActs":
        return replace(self, rows=self.rows._replace(**columns))

    def moved(self, candidate: Array, count: int) -> "LongActs":
        """Each act goes to that one of `count` new candidates, or is dropped for -1. Acts that meet become one."""
        at = np.flatnonzero(candidate >= 0)
        order, ordered = in_order(paired(candidate[at], self.rows.visit[at]).view(np.uint64))
        at, starts, rows = at[order], runs(ordered)[0], self.rows._replace(candidate=candidate)
        merged = ActRows(*(np.maximum.reduceat(column[at], starts) for column in rows))
        return LongActs(self.history, count, merged._replace(kinds=np.bitwise_or.reduceat(rows.kinds[at], starts)))

    def only(self, keep: Array) -> "LongActs":
        """The candidates for which `keep` is true, numbered afresh."""
        kept = self.take(keep[self.rows.candidate])
        return replace(kept.changed(candidate=(np.cumsum(keep) - 1)[kept.rows.candidate]), count=int(keep.sum()))

    def plus(self, more: "LongActs") -> "LongActs":
        both = replace(self, rows=ActRows(*end_to_end([self.rows, more.rows])))
        return both.moved(both.rows.candidate, self.count)

    def beside(self, others: "LongActs") -> "LongActs":
        """These candidates, and then the others."""
        later = others.changed(candidate=others.rows.candidate + self.count)
        return LongActs(self.history, self.count + others.count, ActRows(*end_to_end([self.rows, later.rows])))

    def holding(self, candidate: Array, keys: Array) -> tuple[Array, Array, Array]:
        """Wherever one of the `keys` is in an act of its `candidate`: which act, which key, and the entry."""
        entry, key = self.history.entries_of(keys)
        act = looked_up(self.ids, np.cumsum(self.ones), paired(candidate[key], self.history.keys.visit[entry])) - 1
        return act[act >= 0], key[act >= 0], entry[act >= 0]

    def totals(self, columns: Sequence[Array]) -> Array:
        """Columns x candidates: this seat's totals of values that each act has."""
        return np.stack([totals_by(self.rows.candidate, column, self.count) for column in columns])

    def histogram(self, bin_: Array, bins: int, values: Array) -> Array:
        """Candidates x bins: this seat's totals of the acts' values."""
        return totals_by(self.rows.candidate * bins + bin_, values, self.count * bins).reshape(self.count, bins)

    def of_actor(self, values: Array) -> Array:
        """For each act, the total over all its actor's."""
        return run_totals(self.new_actor, values)

    @cached_property
    def core(self) -> "LongActs":
        return self.take(self.rows.is_core)

    @cached_property
    def ids(self) -> Array:
        return paired(self.rows.candidate, self.rows.visit)

    @cached_property
    def ones(self) -> Array:
        return np.ones(len(self.rows.visit), bool)

    @cached_property
    def is_full(self) -> Array:
        return np.asarray(self.rows.weight >= FULL_ACT)

    @cached_property
    def user(self) -> Array:
        return np.asarray(self.history.visits.user[self.rows.visit])

    @cached_property
    def room(self) -> Array:
        return np.asarray(self.history.visits.room[self.rows.visit])

    @cached_property
    def stay(self) -> Array:
        return np.asarray(self.history.stay[self.rows.visit])

    @cached_property
    def ts(self) -> Array:
        return np.asarray(self.history.visits.hour[self.rows.visit].astype(np.int64) * HOUR_S + self.rows.second)

    @cached_property
    def new_actor(self) -> Array:
        return firsts(paired(self.rows.candidate, self.user))

    @cached_property
    def new_stay(self) -> Array:
        return firsts(paired(self.rows.candidate, self.stay))

    @cached_property
    def is_strange(self) -> Array:
        """Whether the sender says next to nothing else in that room."""
        return self.history.is_stranger(self.stay, run_totals(self.new_stay, self.rows.times))

    @cached_property
    def is_passing(self) -> Array:
        """Whether the sender comes to that room only to act, perhaps with a few other lines."""
        messages, visits = run_totals(self.new_stay, self.rows.times), run_totals(self.new_stay, self.ones)
        return np.asarray(self.is_strange | self.history.is_passing(self.stay, messages, visits))

    @cached_property
    def is_lone(self) -> Array:
        """Whether the act stands outside any talk of its sender's."""
        return np.asarray(self.rows.is_apart | (self.rows.times >= self.history.visits.said[self.rows.visit]))


def quantile_bins(histogram: Array, share: float) -> Array:
    """For each row of a histogram, the bin in which that share of its total is reached."""
    running = np.cumsum(histogram, 1)
    return np.asarray((running < share * running[:, -1:]).sum(1))
