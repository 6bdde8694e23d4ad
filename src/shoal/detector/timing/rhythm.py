"""Groups that share only their moments: members speak in the same few seconds again and again, in unrelated words.

With no keyword to go by, the tensor collapses to users x ticks, and its time factor comes straight from Gram
matrices between ticks. Candidates are then confirmed like any other, with each message's tick as its only word.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, ranges
from shoal.collectives.team import Team, add
from shoal.detector.confirm.learn import LIKELIEST
from shoal.detector.confirm.profile import Profile
from shoal.detector.confirm.rounds import Found, confirm
from shoal.detector.confirm.signature import Match, exact
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import MESSAGE_BITS, Index, message_of
from shoal.detector.judge.rules import setting_of
from shoal.detector.propose import Seed
from shoal.detector.screen.entries import Entries
from shoal.detector.timing.moments import FEWEST_WAVES, MOST_TICKS, between_ticks, shared_moments, waves_of

SHORTEST_TICK_S = 2.0
FEWEST_MEMBERS = 8
LEAST_SCORE = 20.0
ROUNDS = 2
"""A seed's ticks are nearly right already, and more rounds find no more members."""
FIRST_GUESS = 100
"""The members that a seed is taken to have, which sets the evidence that each must show."""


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
        """A member speaks once in a wave or stays away, so a missed wave counts against them and a tick does not."""
        ticks, extra, shares, least = signature
        index, wave = self.index, waves_of(ticks)
        in_wave = np.bincount(wave, extra)
        turnout = np.minimum(in_wave, LIKELIEST)
        at, lengths = index.find(ticks)
        tick, user = np.repeat(np.arange(len(ticks)), lengths), index.user[message_of(index.tokens[at])]
        fewest = max(3, 0.4 * turnout.sum())
        often = self.free & (np.bincount(user, minlength=len(self.free)) >= fewest)
        once = np.flatnonzero(often[user] & (firsts(tick) | firsts(user)))
        users, tick = np.flatnonzero(often), tick[once]
        cell = np.searchsorted(users, user[once]) * len(in_wave) + wave[tick]
        odds = np.bincount(cell, (extra / in_wave[wave] / shares)[tick], len(users) * len(in_wave))
        odds, activity = odds.reshape(len(users), len(in_wave)), index.activity[users]
        ordinary = np.maximum(activity - turnout.sum() / 2, activity / 2)
        evidence = exact(np.log1p(turnout * (odds / ordinary[:, None] - 1))).sum(1)
        member = (evidence > least) & (np.count_nonzero(odds, axis=1) >= fewest)
        first = np.searchsorted(index.user, users[member].astype(index.user.dtype))
        return Match(ranges(first, activity[member]), ticks, evidence[member].sum())

    def pattern(self, profile: Profile) -> str | None:
        """A room's crowd reacts to the room, and a relay that holds messages back gives a user several at once."""
        words = profile.tally.words
        own = np.isin(words.word, profile.words)
        waves = waves_of(profile.words).max() + 1
        enough = profile.size >= FEWEST_MEMBERS and waves >= FEWEST_WAVES and profile.score >= LEAST_SCORE
        turnout = words.members[own].sum() / profile.tally.sums.sampled_members / waves
        one_at_a_time = words.messages[own].sum() <= 1.25 * words.members[own].sum()
        return "timing" if enough and turnout >= 0.5 and one_at_a_time and not setting_of(profile).regulars else None


def rhythms(index: Index, known: list[Found], team: Team) -> list[Found]:
    bins = index.bins
    per_bin = min(MOST_TICKS // len(bins), int(bins.length_s / SHORTEST_TICK_S))
    if per_bin < 4 or len(bins) < 2 * FEWEST_WAVES:
        return []
    tick, ticks = index.ticks(per_bin), per_bin * len(bins)
    free = np.ones(len(index.activity), bool)
    for one in known:
        free[index.user[one.acts]] = False
    part = [between_ticks(index, tick, per_bin, free), np.bincount(tick, minlength=ticks)]

    def leading(sums: list[Array]) -> tuple[list[tuple[Array, Array]], Array]:
        return shared_moments(sums[0], len(bins), per_bin), sums[1]

    candidates, volume = team.combine(
        part, lambda parts: [add(list(each)) for each in zip(*parts, strict=True)], leading
    )
    if not candidates:
        return []
    model = _Rhythm(_by_tick(index, tick, volume), free)
    least = max(4.0, float(np.log(index.totals.users / FIRST_GUESS)))
    starts = [(at.astype(np.uint64), extra, volume[at] / volume.sum(), least) for at, extra in candidates]
    seeds = [Seed(model.match(start).acts, size=1) for start in starts]
    found, _ = confirm(model, Entries.none(), seeds, known, team, ROUNDS)
    return [
        Found(one.verdict._replace(words=one.verdict.words[:0]), one.acts[np.isin(tick[one.acts], one.verdict.words)])
        for one in found
    ]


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
