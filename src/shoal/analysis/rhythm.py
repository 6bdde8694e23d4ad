"""Groups that share only their moments: members speak in the same few seconds again and again, in unrelated words.

With no keyword to go by, the tensor collapses to users x ticks, and its time factor comes straight from the Gram
matrix between ticks. Candidates are then confirmed like any other, with each message's tick as its only word.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import scipy.sparse

from shoal.analysis.confirm import Found, confirm
from shoal.analysis.index import MESSAGE_BITS, Index, message_of
from shoal.analysis.profile import Profile
from shoal.analysis.propose import Seed
from shoal.analysis.runs import distinct, firsts, runs
from shoal.analysis.screen import Entries
from shoal.analysis.signature import Match, exact
from shoal.analysis.tally import Tally
from shoal.analysis.team import Team, add
from shoal.analysis.tensor import Array
from shoal.analysis.verdict import setting_of

MOST_TICKS = 480
SHORTEST_TICK_S = 2.0
FEWEST_WAVES, MOST_WAVES = 5, 64
FEWEST_MEMBERS = 8
LEAST_SCORE = 20.0
MOST_CANDIDATES = 6
ABOVE_NOISE = 1.03
"""Noise alone gives a symmetric matrix a largest eigenvalue of twice the root of its rows' mean energy."""


@dataclass
class _Rhythm:
    """`free` marks the users who are in no known group, which would explain their times."""

    index: Index
    free: Array

    def profile(self, counts: Tally) -> Profile | None:
        return Profile.of(counts, self.index, fewest_sayers=3, least_sigmas=3)

    def signatures(self, profile: Profile) -> list[tuple[Any, ...]]:
        """Ticks, the extra messages that a member sends in each, its share of other talk, and the least evidence."""
        if profile.tally.evidence and profile.score < 0:
            return []
        extra = (profile.inside - profile.outside) * profile.tally.sums.acts / profile.size
        return [(profile.words, extra, profile.outside, float(np.log(self.index.totals.users / profile.size)))]

    def match(self, signature: tuple[Any, ...]) -> Match:
        ticks, extra, shares, least = signature
        index = self.index
        at, lengths = index.find(ticks)
        tick, user = np.repeat(np.arange(len(ticks)), lengths), index.user[message_of(index.tokens[at])]
        once = firsts(tick) | firsts(user)
        tick, user = tick[once], user[once]
        ordinary = np.maximum(index.activity[user] - extra.sum(), index.activity[user] / 4) * shares[tick]
        evidence = np.bincount(user, exact(np.log1p(extra[tick] / ordinary)), len(index.activity)) - extra.sum()
        member = (
            self.free & (evidence > least) & (np.bincount(user, minlength=len(evidence)) >= max(3, 0.4 * extra.sum()))
        )
        return Match(np.flatnonzero(member[index.user]), ticks, exact(evidence[member]).sum())

    def pattern(self, profile: Profile) -> str | None:
        """A room's crowd reacts to the room, and a relay that holds messages back gives a user several at once."""
        words = profile.tally.words
        own = np.isin(words.word, profile.words)
        waves = 1 + (np.diff(np.sort(profile.words)) > 4).sum()
        enough = profile.size >= FEWEST_MEMBERS and waves >= FEWEST_WAVES and profile.score >= LEAST_SCORE
        turnout = words.members[own].sum() / profile.tally.sums.sampled_members / waves
        one_at_a_time = words.messages[own].sum() <= 1.25 * words.members[own].sum()
        return "timing" if enough and turnout >= 0.5 and one_at_a_time and not setting_of(profile).regulars else None


def rhythms(index: Index, known: list[Found], team: Team) -> list[Found]:
    bins = index.bins
    per_bin = min(MOST_TICKS // len(bins), int(bins.length_s / SHORTEST_TICK_S))
    if per_bin < 4 or len(bins) < 2 * FEWEST_WAVES:
        return []
    within = (index.table.ts[index.row] - bins.start) / bins.length_s
    tick = index.bin.astype(np.int32) * per_bin + ((within - np.floor(within)) * per_bin).astype(np.int32)
    ticks = per_bin * len(bins)
    free = np.ones(len(index.activity), bool)
    for one in known:
        free[index.user[one.acts]] = False
    part = [_between_ticks(index, tick, ticks, free), np.bincount(tick, minlength=ticks)]

    def leading(sums: list[Array]) -> tuple[list[Array], Array]:
        return _leading(sums[0], sums[1].reshape(-1, per_bin)), sums[1]

    candidates, volume = team.combine(
        part, lambda parts: [add(list(each)) for each in zip(*parts, strict=True)], leading
    )
    if not candidates:
        return []
    model = _Rhythm(_by_tick(index, tick, volume), free)
    starts = [(at.astype(np.uint64), np.full(len(at), 0.4), volume[at] / volume.sum(), 4.0) for at in candidates]
    seeds = [Seed(model.match(start).acts, size=1) for start in starts]
    found, _ = confirm(model, Entries.none(), seeds, known, team)
    return [
        Found(one.verdict._replace(words=one.verdict.words[:0]), one.acts[np.isin(tick[one.acts], one.verdict.words)])
        for one in found
    ]


def _between_ticks(index: Index, tick: Array, ticks: int, free: Array) -> Array:
    """Users who spoke in both of two ticks, the talkative counting for less."""
    wanted = (free & (index.activity >= FEWEST_WAVES) & (index.activity <= MOST_WAVES))[index.user]
    user, tick = np.divmod(distinct(index.user[wanted].astype(np.int64) * ticks + tick[wanted]), ticks)
    starts, lengths = runs(user)
    pointers, shape = np.append(starts, len(user)), (len(starts), ticks)
    spoke = scipy.sparse.csr_array((np.ones(len(user), np.int32), tick, pointers), shape=shape)
    weighed = scipy.sparse.csr_array((np.repeat(256 // (lengths + 8), lengths), tick, pointers), shape=shape)
    return np.asarray((spoke.T @ weighed).toarray())


def _leading(between: Array, volume: Array) -> list[Array]:
    """The ticks of each eigenvector that stands above noise. `volume` is bins x ticks.

    Ticks are compared with their own bin, and only across distant bins, because people talk in spells.
    """
    bins, per_bin = volume.shape
    alone = np.diag(between).reshape(bins, per_bin)
    shares = alone / np.maximum(alone.sum(1, keepdims=True), 1)
    blocks = between.reshape(bins, per_bin, bins, per_bin)
    blocks = blocks - blocks.sum(3, keepdims=True) * shares
    blocks = blocks - blocks.sum(1, keepdims=True) * shares[:, :, None, None]
    distant = np.abs(np.arange(bins)[:, None] - np.arange(bins)) > 1
    scale = 1 / np.sqrt(np.maximum(alone.ravel(), alone.mean() / 4 + 1))
    matrix = (blocks * distant[:, None, :, None]).reshape(between.shape) * scale * scale[:, None]
    values, vectors = np.linalg.eigh(matrix)
    noise = 2 * np.sqrt(np.median(np.square(matrix).sum(1)))
    strong = vectors[:, values > ABOVE_NOISE * noise][:, -MOST_CANDIDATES:].T
    sides = [side * vector for vector in strong for side in (1, -1)]
    ticks = [np.flatnonzero(side > 1.8 / np.sqrt(len(side))) for side in sides]
    return sorted((at for at in ticks if len(at) >= FEWEST_WAVES), key=lambda at: at.tolist())


def _by_tick(index: Index, tick: Array, volume: Array) -> Index:
    """The same messages, each with its tick for its only word."""
    hashes = tick.astype(np.uint64) << np.uint64(MESSAGE_BITS)
    by_row = np.empty_like(hashes)
    by_row[index.row] = hashes
    return replace(
        index,
        table=replace(index.table, words=by_row, word_starts=np.arange(len(tick) + 1)),
        totals=replace(index.totals, length=1.0),
        length=np.ones(len(tick), np.int32),
        tokens=np.sort(hashes | np.arange(len(tick), dtype=np.uint64)),
        words=np.arange(len(volume), dtype=np.uint64),
        uses=volume,
    )
