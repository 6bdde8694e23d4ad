"""What a candidate's members did, as counts that add up over seats. The counts name no user and hold no text."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts
from shoal.collectives.keyed_sum import merge_runs
from shoal.detector.confirm.manner import Manner
from shoal.detector.confirm.match import FIXED_POINT, ID_BITS, MOST_CANDIDATES
from shoal.detector.confirm.signature import Signatures

MOST_ACTS = 64
TRAIT_WORDS = 64
FEW_LINES = 3
_ID_MASK = np.uint64((1 << ID_BITS) - 1)

Rows = tuple[Array, Array, Array]
"""Keys in order, with the candidate in the top bits; counts, which add up; and facts, which seats agree on."""


class Sums(NamedTuple):
    """`silent` members say nothing else, `reticent` ones at most FEW_LINES, and those `at_home` also talk in a room
    where they act. `visits` counts each member's rooms. `fingerprint` stands for the set of members. Of the `lone`
    acts, those `in_passing` are from users with a message or two in all. The `sampled_` acts' words are counted with
    repeats, squared, once a message, and if nobody else says them. So many acts were `read` for their manner.
    """

    members: int
    acts: int
    messages: int
    others: int
    fringe: int
    singles: int
    evidence: int
    devotion: int
    silent: int
    reticent: int
    at_home: int
    visits: int
    fingerprint: int
    lone: int
    lone_in_passing: int
    sampled_members: int
    sampled_acts: int
    sampled_lone: int
    sampled_words: int
    sampled_squares: int
    sampled_tokens: int
    sampled_one_offs: int
    read: int


class Surroundings(NamedTuple):
    """What the sampled members said beside their acts: how many spoke `before` their first and `after` their last,
    their `others` messages, and how many of those are `scripted`: copies, or mostly words that the screen kept.
    """

    before: int
    after: int
    others: int
    scripted: int


class Words(NamedTuple):
    """For each word: the sampled members' messages with it, the members among them, and all messages with it."""

    word: Array
    messages: Array
    members: Array
    uses: Array


class Rooms(NamedTuple):
    """For each room of the sampled acts: the acts, the members who acted, their other messages there, and all of its
    messages and speakers.
    """

    room: Array
    acts: Array
    members: Array
    chat: Array
    size: Array
    speakers: Array


class Texts(NamedTuple):
    """For each text of the sampled acts: the acts, the members who sent it, and the acts that are `copies`."""

    text: Array
    acts: Array
    members: Array
    copies: Array


class Overlaps(NamedTuple):
    """The other candidates that have some of the members, how many, and how many of the acts. Those members have
    `their_acts` in all.
    """

    other: Array
    members: Array
    acts: Array
    their_acts: Array


class Tallies(NamedTuple):
    """A range of candidates, as they travel. A seat sends rows only for those that it has people of."""

    numbers: Rows
    words: Rows
    lone: Rows
    leads: Rows
    rooms: Rows
    stops: Rows
    moments: Rows
    overlaps: Rows
    sites: Rows
    texts: Rows
    traits: Array

    @classmethod
    def merged(cls, parts: Sequence["Tallies"]) -> "Tallies":
        *counted, traits = zip(*parts, strict=True)
        rows = np.concatenate(traits)
        return cls._make([*map(_merged, counted), rows[np.argsort(rows[:, 0], kind="stable")]])

    def split(self, bounds: Array) -> list["Tallies"]:
        """The candidates between each bound and the next."""

        def cut(keys: Array) -> list[slice]:
            return [slice(*ends) for ends in pairwise(np.searchsorted(keys, keys_of(bounds, np.uint64(0))).tolist())]

        counted = [[(keys[at], counts[at], facts[at]) for at in cut(keys)] for keys, counts, facts in self[:-1]]
        return list(map(Tallies._make, zip(*counted, [self.traits[at] for at in cut(self.traits[:, 0])], strict=True)))


@dataclass(frozen=True)
class Tally:
    """One candidate, over the whole team. `by_acts[k]` members acted k times, and `by_bin[t]` acted in bin t.

    `words` counts the acts, `lone` the lone acts with each of those, and `leads` whatever the screen kept of the
    members. `stops` are the places of the sampled acts: part of a room's hash above a bin. `moments` counts all their
    messages by tick, if they matched `by_ticks`.
    `manner` counts the acts that were read. Most of those link to `site`, or begin with the name of `addressee`.
    Until the candidate is judged, `texts` has only copied ones.
    For each sampled member, in order of value, `arrivals` has the millisecond of their
    first act, and `traits` has bit masks: one for which of `trait_words` they said, and the rest for their acts' ticks.
    `leaning` is that of the signature that they matched.
    """

    candidate: int
    sums: Sums
    manner: Manner
    history: Surroundings
    by_acts: Array
    by_bin: Array
    acts_by_bin: Array
    words: Words
    lone: Array
    leads: Words
    rooms: Rooms
    stops: Array
    moments: Array
    overlaps: Overlaps
    site: int
    addressee: int
    texts: Texts
    arrivals: Array
    traits: Array
    trait_words: Array
    leaning: Array
    by_ticks: bool
    on_tour: bool
    is_raid: bool

    @property
    def copies(self) -> int:
        """The sampled acts that are the commonest copied text."""
        return int(self.texts.copies.max(initial=0))

    @property
    def text(self) -> int:
        """The copied text that most sampled acts are, or 0."""
        return _commonest(self.texts.text, self.texts.copies, self.sums.sampled_acts)

    @property
    def evidence(self) -> float:
        return self.sums.evidence / FIXED_POINT

    @property
    def devotion(self) -> float:
        """The share of a member's messages that are acts, on average."""
        return self.sums.devotion / FIXED_POINT / self.sums.members

    @property
    def typical_acts(self) -> int:
        return int(np.searchsorted(np.cumsum(self.by_acts), self.sums.members / 2))


def each(tallies: Tallies, signatures: Signatures, fewest_members: int) -> list[Tally]:
    """The candidates with enough members."""
    keys, numbers, _ = tallies.numbers
    enough = np.flatnonzero(numbers[:, 0] >= fewest_members)
    candidates = (keys[enough] >> np.uint64(ID_BITS)).astype(np.int64)
    if not len(candidates):
        return []
    bounds = keys_of(np.column_stack([candidates, candidates + 1]), np.uint64(0))

    def cut(keys: Array, *columns: Array) -> list[list[Array]]:
        return [[column[start:end] for column in columns] for start, end in keys.searchsorted(bounds).tolist()]

    def columns_of(rows: Rows, most: int, *further: Array) -> list[list[Array]]:
        return cut(rows[0], *_columns(rows)[:most], *further)

    traits = tallies.traits[np.lexsort(tallies.traits.T[::-1])]
    widths = len(Sums._fields), len(Manner._fields), len(Surroundings._fields), MOST_ACTS, signatures.rates.shape[1]
    sums, manner, history, by_acts, by_bin, acts_by_bin = np.split(numbers[enough], np.cumsum(widths), axis=1)
    words, leads = columns_of(tallies.words, 4, _beside(tallies.words, tallies.lone)), columns_of(tallies.leads, 4)
    rooms, stops, sites = columns_of(tallies.rooms, 6), columns_of(tallies.stops, 1), columns_of(tallies.sites, 2)
    overlaps, texts, moments = columns_of(tallies.overlaps, 4), columns_of(tallies.texts, 4), cut(*tallies.moments[:2])
    sampled, own_words = cut(traits[:, 0], traits[:, 1].astype(np.int64), traits[:, 2:]), signatures.each_words()
    return [
        Tally(
            candidate=candidate,
            sums=(own := Sums(*sums[at].tolist())),
            manner=Manner(*manner[at].tolist()),
            history=Surroundings(*history[at].tolist()),
            by_acts=by_acts[at],
            by_bin=by_bin[at],
            acts_by_bin=acts_by_bin[at],
            words=Words(*words[at][:-1]),
            lone=words[at][-1],
            leads=Words(*leads[at]),
            rooms=Rooms(*rooms[at]),
            stops=stops[at][0],
            moments=moments[at][0],
            overlaps=Overlaps(*overlaps[at]),
            site=_commonest(sites[at][0], sites[at][1] * (sites[at][0] & 1 > 0), own.sampled_members),
            addressee=_commonest(sites[at][0], sites[at][1] * (sites[at][0] & 1 == 0), own.sampled_members),
            texts=Texts(*texts[at]),
            arrivals=sampled[at][0],
            traits=sampled[at][1],
            trait_words=np.sort(signatures.words[own_words[candidate]][:TRAIT_WORDS]),
            leaning=signatures.leaning[candidate],
            by_ticks=bool(signatures.by_ticks[candidate]),
            on_tour=bool(signatures.on_tour[candidate]),
            is_raid=bool(signatures.is_raid[candidate]),
        )
        for at, candidate in enumerate(candidates.tolist())
    ]


def keys_of(candidate: Array, ids: Array | np.uint64) -> Array:
    if candidate.max(initial=0) > MOST_CANDIDATES:
        raise ValueError(f"An analysis can follow {MOST_CANDIDATES:,} candidates at once. Ask for a shorter range.")
    return np.asarray(candidate.astype(np.uint64) << np.uint64(ID_BITS) | ids)


def rows_of(candidate: Array, ids: Array, counts: Sequence[Array], facts: Array | None = None) -> Rows:
    order, keys = in_order(keys_of(candidate, ids.astype(np.uint64)))
    starts = np.flatnonzero(firsts(keys))
    totals = np.empty((len(starts), len(counts)), np.int32)
    for column, each in zip(totals.T, counts, strict=True):
        np.add.reduceat(each.astype(np.int32).take(order), starts, out=column)
    return keys.take(starts), totals, np.zeros(len(starts), np.uint8) if facts is None else facts[order.take(starts)]


@functools.cache
def no_rows(columns: int, facts: int = 1) -> Rows:
    nothing = np.zeros(0, np.int32)
    return rows_of(nothing, nothing, [nothing] * columns, np.zeros((0, facts), np.uint8))


def _merged(parts: Sequence[Rows]) -> Rows:
    if len(some := [part for part in parts if len(part[0])]) <= 1:
        return (some or parts)[0]
    keys, counts, facts = zip(*some, strict=True)
    merged, totals, place = merge_runs(np.concatenate(keys), np.cumsum(list(map(len, keys))), np.concatenate(counts))
    all_facts = np.concatenate(facts)
    known = np.empty((len(merged), *all_facts.shape[1:]), all_facts.dtype)
    known[place] = all_facts
    return merged, totals.astype(counts[0].dtype), known


def _beside(rows: Rows, some: Rows) -> Array:
    """The first count of `some` of the rows, for all of them."""
    counts = np.zeros(len(rows[0]), np.int64)
    counts[np.searchsorted(rows[0], some[0])] = some[1][:, 0]
    return counts


def _commonest(ids: Array, counts: Array, total: int) -> int:
    """The id that has most of the total, or 0."""
    return int(ids[2 * counts > total].max(initial=0)) if len(ids) else 0


def _columns(rows: Rows) -> tuple[Array, ...]:
    keys, counts, facts = rows
    return keys & _ID_MASK, *counts.T.astype(np.int64), *np.atleast_2d(facts.T)
