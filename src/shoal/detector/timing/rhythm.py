"""Groups that share only their moments: members speak in the same few seconds again and again, in unrelated words.

With no keyword to go by, the tensor collapses to users x ticks, and its time factor comes straight from Gram
matrices between ticks. The candidates are then confirmed beside the others, with ticks for a signature's words.
"""

import math
from functools import cached_property

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in, ranges
from shoal.detector.chance import sigmas
from shoal.detector.confirm.counter import MOMENT_COUNTS
from shoal.detector.confirm.learn import FEWEST_SAYERS, key_of
from shoal.detector.confirm.match import MatchedMessages, fixed
from shoal.detector.confirm.profile import LEAST_SUPPORT, RAREST
from shoal.detector.confirm.rounds import LARGE_NETWORK, NO_RIDER, Rider
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.confirm.split import bits
from shoal.detector.confirm.tally import Rows, Tally, no_rows, rows_of
from shoal.detector.index.tokens import Index
from shoal.detector.timing.moments import (
    FEWEST_WAVES,
    MOST_TICKS,
    MOST_WAVES,
    SpokenTicks,
    between_ticks,
    shared_moments,
    waves_of,
)
from shoal.native import ticks as native

SHORTEST_TICK_S = 2.0
FEWEST_TICKS_PER_BIN = 4
MOST_SETS, FEWER_SETS = 20, 6
"""Noise gives up to about 20 sets of moments, and a faint group's may be any of them. Each costs about 5 ms and a pass
over the users, so in a large network, where time is short, only the strongest are tried."""
FIRST_GUESS = 100
"""The members that a seed is taken to have, which sets the evidence that each must show."""
LEAST_EVIDENCE = 4.0
TICK_SIGMAS = 3.0
EDGE_LIFT = 1.3
"""A moment spills into the next tick, where few members speak. Without it they would seem to have stayed away."""
SPELL_BINS = (1, 2, 5)
"""Spells of talk are short or long, so a user's pace is measured this far to each side of a wave."""
MOST_TURNOUT = 0.95
FEWEST_KEPT, LEAST_KEPT, KEPT_SIGMAS = 3, 0.4, 4.0
"""A member keeps at least so many moments, this share of what members do on average, and not far fewer than that."""
DIAL_S, IN_STEP = 120, 0.3
"""A wave's messages must point the same way, this much, on a dial that goes round in so many seconds. Those within
10 s give 0.98, within a minute 0.4, and within a few minutes 0."""
ROAMING_ROOMS = 4
"""People who merely keep the same hours go to their own rooms. Members who act in so many need only share minutes."""

_SLACK = 0.25
"""In nats: more than rounding every wave's evidence can add."""
_RADIUS = 16
_DIAL = np.round(_RADIUS * np.stack([turn(np.arange(DIAL_S) * math.tau / DIAL_S) for turn in (np.cos, np.sin)]))


class Rhythms:
    """One seat's messages by tick."""

    def __init__(self, index: Index) -> None:
        self._index = index
        self._per_bin = min(MOST_TICKS // len(index.bins), int(index.bins.length_s / SHORTEST_TICK_S))

    @cached_property
    def _spoken(self) -> SpokenTicks:
        return SpokenTicks.of(self._index, self._per_bin)

    def rider(self, explained: Array) -> Rider:
        """The search for moments, without the messages whose times a keyword has `explained`."""
        bins = len(self._index.bins)
        if self._per_bin < FEWEST_TICKS_PER_BIN or bins < 2 * FEWEST_WAVES:
            return NO_RIDER
        index, users = self._index, distinct(self._index.user[explained])
        masks = self._spoken.masks * ((index.activity >= FEWEST_WAVES) & (index.activity <= MOST_WAVES))[:, None]
        unexplained = np.setdiff1d(self._messages(users), explained, assume_unique=True)
        masks[users] &= SpokenTicks.of(index, self._per_bin, unexplained).masks[users]
        between = between_ticks(masks, bins, self._per_bin)

        def signatures(sums: Array) -> list[Signature]:
            volume, triangle = np.split(sums, [len(self._spoken.volume)])
            most = FEWER_SETS if self._index.totals.users >= LARGE_NETWORK else MOST_SETS
            sets = shared_moments(triangle, bins, self._per_bin, most)
            return [self._signature(at, extra, volume[at] / volume.sum(), FIRST_GUESS, 0) for at, extra in sets]

        return Rider(np.hstack([np.tile(self._spoken.volume.astype(np.int32), (len(between), 1)), between]), signatures)

    def signatures(self, tally: Tally, *, last: bool) -> list[Signature]:
        """The ticks in which the members speak far more than others do.

        In the `last` round, whoever misses more waves than members do needs more evidence than chance would give any
        one of all the users.
        """
        messages, members, volume = tally.moments.T[:3]
        size, said = tally.sums.members, int(messages.sum())
        inside, outside = messages / said, (volume - messages + 0.5) / (volume.sum() - said + 1)
        supported = members >= max(FEWEST_SAYERS, LEAST_SUPPORT * size)
        clear = (inside > 2 * outside) & (sigmas(messages, said, outside + RAREST) > TICK_SIGMAS)
        at = np.flatnonzero(supported & clear)
        if not len(at) or waves_of(at).max() + 1 < FEWEST_WAVES:
            return []
        extra = (inside - outside) * said / size
        beside = np.convolve(supported & clear, np.ones(3, bool))[1:-1]
        roams = tally.sums.visits >= ROAMING_ROOMS * size
        if not roams and not _in_same_seconds(tally.moments[beside], waves_of(np.flatnonzero(beside))):
            return []
        at = np.flatnonzero(beside & (inside > EDGE_LIFT * outside))
        signature = self._signature(at, extra[at], outside[at], size, tally.sums.fingerprint)
        return [signature._replace(least_alone=math.log(self._index.totals.users)) if last else signature]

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
        bars = zip(signatures.least_evidence.tolist(), signatures.least_alone.tolist(), strict=True)
        each = [
            self._match(signatures.words[at].astype(np.int64), signatures.weights[at].astype(float), *least, free)
            for at, least in zip(signatures.each_words(), bars, strict=True)
        ]
        return MatchedMessages.of([acts for acts, _ in each], [evidence for _, evidence in each])

    def _match(self, ticks: Array, weights: Array, least: float, if_absent: float, free: Array) -> tuple[Array, int]:
        """A member speaks once in a wave or stays away, so a missed wave counts against them and a tick does not."""
        index, wave, extra, shares = self._index, waves_of(ticks), weights[:, 0], np.exp(weights[:, 1])
        in_wave = np.bincount(wave, extra)
        turnout, of_tick = np.minimum(in_wave, MOST_TURNOUT), extra / in_wave[wave] / shares
        spread = math.sqrt(turnout @ (1 - turnout))
        fewest = max(FEWEST_KEPT, LEAST_KEPT * turnout.sum(), turnout.sum() - KEPT_SIGMAS * spread)
        ordinary = np.maximum(index.activity - turnout.sum() / 2, index.activity / 2)
        masks, width, may = self._spoken.masks, len(self._spoken.volume), free.copy()
        waves, gains = np.zeros(width, np.int64), np.zeros(width)
        waves[ticks], gains[ticks] = wave, of_tick * (turnout / (1 - turnout))[wave]
        # A user's own pace can only lessen their evidence, so it is measured for the few who have enough without it.
        native.narrow(masks, ordinary, waves, gains, fewest, math.exp(least - _SLACK) / (1 - turnout).prod(), may)
        users = np.flatnonzero(may)
        user, tick = np.nonzero(bits(masks[users], width)[:, ticks])
        odds = np.bincount(user * len(in_wave) + wave[tick], of_tick[tick], len(users) * len(in_wave))
        odds, ordinary = odds.reshape(len(users), len(in_wave)), ordinary[users, None] * self._pace(users, ticks)
        evidence = fixed(np.log1p(turnout * (odds / ordinary - 1))).sum(1)
        kept = np.count_nonzero(odds, axis=1)
        bar = np.where(kept >= turnout.sum() - 1, least, max(least, if_absent))
        member = (evidence > fixed(bar)) & (kept >= fewest)
        said = self._messages(users[member])
        return said[is_in(self._spoken.tick[said], ticks)], int(evidence[member].sum())

    def _pace(self, users: Array, ticks: Array) -> Array:
        """Users x waves: how many times their usual pace they talk at around each, and at least 1.

        Somebody in a spell of talk is likely to speak at any moment of it, so that is no evidence. The message in the
        wave is left out, and so is what chance would add to the usual number.
        """
        activity, wave = self._index.activity[users], waves_of(ticks)
        middle = np.bincount(wave, ticks).astype(np.int64) // np.bincount(wave)
        rows = np.arange(len(users)) * (MOST_TICKS + 1)
        said = np.sort(np.repeat(rows, activity) + self._spoken.tick[self._messages(users)])
        before = np.cumulative_sum(self._index.bins.shares.repeat(self._per_bin) / self._per_bin, include_initial=True)
        pace = np.ones((len(users), len(middle)))
        for reach in SPELL_BINS:
            edges = np.clip([middle - reach * self._per_bin, middle + reach * self._per_bin + 1], 0, len(before) - 1)
            first, end = np.searchsorted(said, rows[:, None] + edges[:, None])
            usual = activity[:, None] * np.diff(before[edges], axis=0)
            pace = np.maximum(pace, (end - first - 1 - np.sqrt(usual)) / usual)
        return pace

    def count(self, matches: MatchedMessages, candidates: Array) -> Rows:
        """For each of these candidates and each tick: the members' messages, the members, everyone's messages, and the
        sum of the members' messages as points on the dial.
        """
        if not len(candidates):
            return no_rows(MOMENT_COUNTS)
        ticks, counts = len(self._spoken.volume), []
        for candidate in candidates.tolist():
            said = self._messages(distinct(self._index.user[matches.acts_of(candidate)]))
            spoke = distinct(self._index.user[said].astype(np.int64) * ticks + self._spoken.tick[said]) % ticks
            on_dial = _DIAL[:, self._index.table.ts[self._index.row[said]].astype(np.int64) % DIAL_S]
            totals = (np.bincount(one, minlength=ticks) for one in (self._spoken.tick[said], spoke))
            counts.append(
                [*totals, self._spoken.volume, *(np.bincount(self._spoken.tick[said], one, ticks) for one in on_dial)]
            )
        return rows_of(
            np.repeat(candidates, ticks), np.tile(np.arange(ticks), len(candidates)), list(np.hstack(counts))
        )

    def _messages(self, users: Array) -> Array:
        index = self._index
        return ranges(np.searchsorted(index.user, users.astype(index.user.dtype)), index.activity[users])


def _in_same_seconds(moments: Array, wave: Array) -> bool:
    """A long range's ticks last minutes, and people who merely turn up at the same hours share those."""
    messages, across, up = (np.bincount(wave, moments[:, column]) for column in (0, 3, 4))
    in_step = ((across**2 + up**2) / _RADIUS**2 - messages).sum()
    return bool(in_step >= IN_STEP * (messages * (messages - 1)).sum())
