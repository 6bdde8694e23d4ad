"""Groups that share only their moments: members speak in the same few seconds again and again, in unrelated words.

With no keyword to go by, the tensor collapses to users x ticks, and its time factor comes straight from Gram
matrices between ticks. The candidates are then confirmed beside the others, with ticks for a signature's words.
"""

import math
from functools import cached_property

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, ranges
from shoal.detector.chance import sigmas
from shoal.detector.confirm.counter import MOMENT_COUNTS
from shoal.detector.confirm.learn import FEWEST_SAYERS, key_of
from shoal.detector.confirm.match import MatchedMessages, fixed
from shoal.detector.confirm.profile import LEAST_SUPPORT, RAREST
from shoal.detector.confirm.rounds import NO_RIDER, Rider
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.confirm.tally import Rows, Tally, no_rows, rows_of
from shoal.detector.index.tokens import Index
from shoal.detector.timing.moments import FEWEST_WAVES, MOST_TICKS, between_ticks, shared_moments, waves_of

SHORTEST_TICK_S = 2.0
FEWEST_TICKS_PER_BIN = 4
MOST_SETS, FEWER_SETS, LARGE_NETWORK = 20, 6, 100_000
"""Noise gives up to about 20 sets of moments, and a faint group's may be any of them. Each costs about 5 ms and a pass
over its ticks' messages, so with this many users, where time is short, only the strongest are tried."""
FIRST_GUESS = 100
"""The members that a seed is taken to have, which sets the evidence that each must show."""
LEAST_EVIDENCE = 4.0
TICK_SIGMAS = 3.0
EDGE_LIFT = 1.3
"""A moment spills into the next tick, where few members speak. Without it they would seem to have stayed away."""
MOST_TURNOUT = 0.95
FEWEST_KEPT, LEAST_KEPT, KEPT_SIGMAS = 3, 0.4, 4.0
"""A member keeps at least so many moments, this share of what members do on average, and not far fewer than that."""


class Rhythms:
    """One seat's messages by tick."""

    def __init__(self, index: Index) -> None:
        self._index = index
        self._per_bin = min(MOST_TICKS // len(index.bins), int(index.bins.length_s / SHORTEST_TICK_S))

    @cached_property
    def _tick(self) -> Array:
        return self._index.ticks(self._per_bin).astype(np.uint16)

    @cached_property
    def _volume(self) -> Array:
        return np.bincount(self._tick, minlength=self._per_bin * len(self._index.bins))

    @cached_property
    def _by_tick(self) -> Array:
        """The users of all messages, in order of tick and user."""
        return np.asarray(self._index.user[np.argsort(self._tick, kind="stable")])

    def rider(self, explained: Array) -> Rider:
        """The search for moments, among the messages whose times no keyword has `explained`."""
        bins = len(self._index.bins)
        if self._per_bin < FEWEST_TICKS_PER_BIN or bins < 2 * FEWEST_WAVES:
            return NO_RIDER
        between = between_ticks(self._index, self._tick, self._per_bin, ~explained)

        def signatures(sums: Array) -> list[Signature]:
            volume, triangle = np.split(sums, [len(self._volume)])
            most = FEWER_SETS if self._index.totals.users >= LARGE_NETWORK else MOST_SETS
            sets = shared_moments(triangle, bins, self._per_bin, most)
            return [self._signature(at, extra, volume[at] / volume.sum(), FIRST_GUESS, 0) for at, extra in sets]

        return Rider(np.hstack([np.tile(self._volume.astype(np.int32), (len(between), 1)), between]), signatures)

    def signatures(self, tally: Tally) -> list[Signature]:
        """The ticks in which the members speak far more than others do."""
        messages, members, volume = tally.moments.T
        size, said = tally.sums.members, int(messages.sum())
        inside, outside = messages / said, (volume - messages + 0.5) / (volume.sum() - said + 1)
        supported = members >= max(FEWEST_SAYERS, LEAST_SUPPORT * size)
        clear = (inside > 2 * outside) & (sigmas(messages, said, outside + RAREST) > TICK_SIGMAS)
        at = np.flatnonzero(supported & clear)
        if not len(at) or waves_of(at).max() + 1 < FEWEST_WAVES:
            return []
        extra = (inside - outside) * said / size
        beside = np.convolve(supported & clear, np.ones(3, bool))[1:-1]
        at = np.flatnonzero(beside & (inside > EDGE_LIFT * outside))
        return [self._signature(at, extra[at], outside[at], size, tally.sums.fingerprint)]

    def _signature(self, ticks: Array, extra: Array, shares: Array, size: int, fingerprint: int) -> Signature:
        """A tick's weights are the extra messages that a member sends in it, and its log share of other talk."""
        bins = len(self._index.bins)
        return Signature(
            words=ticks.astype(np.uint64),
            weights=np.stack([extra, np.log(np.maximum(shares, 1 / self._index.totals.messages))], 1),
            rates=np.zeros(bins),
            leaning=no_leaning(bins),
            key=key_of(ticks, fingerprint),
            size=size,
            least_evidence=max(LEAST_EVIDENCE, math.log(self._index.totals.users / size)),
            by_ticks=True,
        )

    def match(self, signatures: Signatures, free: Array) -> MatchedMessages:
        """Only `free` users can be members."""
        each = [
            self._match(signatures.words[at].astype(np.int64), signatures.weights[at].astype(float), least, free)
            for at, least in zip(signatures.each_words(), signatures.least_evidence.tolist(), strict=True)
        ]
        return MatchedMessages.of([acts for acts, _ in each], [evidence for _, evidence in each])

    def _match(self, ticks: Array, weights: Array, least: float, free: Array) -> tuple[Array, int]:
        """A member speaks once in a wave or stays away, so a missed wave counts against them and a tick does not."""
        index, wave, extra, shares = self._index, waves_of(ticks), weights[:, 0], np.exp(weights[:, 1])
        in_wave = np.bincount(wave, extra)
        turnout, lengths = np.minimum(in_wave, MOST_TURNOUT), self._volume[ticks]
        tick = np.repeat(np.arange(len(ticks)), lengths)
        user = self._by_tick[ranges(np.cumsum(self._volume)[ticks] - lengths, lengths)]
        spread = math.sqrt(turnout @ (1 - turnout))
        fewest = max(FEWEST_KEPT, LEAST_KEPT * turnout.sum(), turnout.sum() - KEPT_SIGMAS * spread)
        often = free & (np.bincount(user, minlength=len(free)) >= fewest)
        once = np.flatnonzero(often[user] & (firsts(tick) | firsts(user)))
        users, tick = np.flatnonzero(often), tick[once]
        cell = np.searchsorted(users, user[once]) * len(in_wave) + wave[tick]
        odds = np.bincount(cell, (extra / in_wave[wave] / shares)[tick], len(users) * len(in_wave))
        odds, activity = odds.reshape(len(users), len(in_wave)), index.activity[users]
        ordinary = np.maximum(activity - turnout.sum() / 2, activity / 2)
        evidence = fixed(np.log1p(turnout * (odds / ordinary[:, None] - 1))).sum(1)
        member = (evidence > fixed(np.array(least))) & (np.count_nonzero(odds, axis=1) >= fewest)
        said = self._messages(users[member])
        return said[np.isin(self._tick[said], ticks)], int(evidence[member].sum())

    def count(self, matches: MatchedMessages, candidates: Array) -> Rows:
        """For each of these candidates and each tick: the members' messages, the members, and everyone's messages."""
        if not len(candidates):
            return no_rows(MOMENT_COUNTS)
        ticks, counts = len(self._volume), []
        for candidate in candidates.tolist():
            said = self._messages(distinct(self._index.user[matches.acts_of(candidate)]))
            spoke = distinct(self._index.user[said].astype(np.int64) * ticks + self._tick[said]) % ticks
            counts.append([*(np.bincount(one, minlength=ticks) for one in (self._tick[said], spoke)), self._volume])
        return rows_of(
            np.repeat(candidates, ticks), np.tile(np.arange(ticks), len(candidates)), list(np.hstack(counts))
        )

    def _messages(self, users: Array) -> Array:
        index = self._index
        return ranges(np.searchsorted(index.user, users.astype(index.user.dtype)), index.activity[users])
