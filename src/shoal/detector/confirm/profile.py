"""What a candidate's tally says about it: its own words, and how alike its members' acts are in text and time."""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy.special import xlogy

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.confirm.signature import ANY_TALK
from shoal.detector.confirm.tally import FEW_LINES, Tally
from shoal.detector.everyday import is_everyday
from shoal.detector.index.bins import FINEST_S
from shoal.detector.index.tokens import Index, is_address

FEWEST_MEMBERS = 5
MOST_WORDS = 256
WORD_COST, COSTLY_WORDS = 3.0, 20
"""The nats that choosing a word takes from the score. Further words cost nothing, since they add nothing to it."""
RAREST = 3e-4
"""No word counts as rarer than this in ordinary talk: any word may be someone's own subject."""
LEAST_SUPPORT = 0.1
"""The share of the members who must say a word for it to be the group's."""
STOP_WORD = 0.03
"""Words in this share of all messages are matched only when a signature has too little else."""
LOUDER = 1.1
"""Under five members dominate a candidate with a quarter of its acts, if that is this much more than their due."""
TIMED_SYNCHRONY, TIMED_NATS = 1.4, 8.0
"""A group keeps time when both its `synchrony` and its `timing` reach these."""
IN_WAVE = 0.3
"""The share of the members that makes a stretch of busy bins a wave."""
RECURRING = 1.5
"""The bins in which a member must act, on average, for waves to be the same people's and not shifts."""
MOST, MINORITY = 0.8, 0.25
ALIKE, LONG_TEXT = 0.7, 5
"""Near copies have this share of their words in common. So many words in common are no accident."""
ALONE, PHRASE, SENTENCE = 1.5, 2.5, 5.0
"""With so many own words in an act, it is one word; or a message needs two of them, or three."""
SAME_SCRIPT = 0.75
"""Crews run one script if they have this share of its words in common. Fewer plain words never join them, since no
count in the range can tell a coined name from a common word of a language that nobody else speaks."""
RARE = 1e-3
"""A word that is in a greater share of ordinary messages is nobody's name."""

STOCK_WORDS = 6.5
"""Several people seldom think of the same longer sentence."""
FIRST_SECONDS = 15
"""A crowd takes longer than this to react, so more of its wave shows that it is no flood."""
STILL_GOING_S = 5
MOST_ASKERS = 50
"""More would get no answer from one person."""
TYPED_LINES = 3
"""People who write their own sentences do not keep up more than so many in half a minute."""

_COMMONEST = 0.95
_NEARLY_ALL = 0.9
_PASSING_SIGMAS = 4.0
_PRIOR_TALK = 50
"""Stands in for ordinary messages, where a range has none."""


@dataclass(frozen=True)
class Profile:
    """A candidate's own words, strongest first: their share of its acts and of all other messages, and the share of
    each one's uses that is `ours`. The `uneven` words would be its own too, but only some of the members say them.
    """

    index: Index
    tally: Tally
    words: Array
    inside: Array
    outside: Array
    ours: Array
    uneven: Array

    @classmethod
    def of(
        cls, tally: Tally, index: Index, fewest_sayers: int, least_sigmas: float, *, learning: bool = False
    ) -> "Profile":
        """An own word has several sayers, spread over the group, and twice its usual rate for messages this long.

        Each line of a raid may have only a few of its members. In `learning`, words that dominate the acts are own too,
        if the members would otherwise share only a word or two.
        """
        sums, sampled_acts = tally.sums, max(tally.sums.sampled_acts, 1)
        support = 0 if tally.is_raid else LEAST_SUPPORT * sums.sampled_members
        is_said, is_loud = tally.words.members >= max(fewest_sayers, support), _dominate(tally) & learning
        [supported] = (is_said | is_loud).nonzero()
        word, acts, members, uses = (column[supported] for column in tally.words)
        inside = acts / sampled_acts
        outside = (np.maximum(uses - inside * sums.acts, 0) + 0.5) / (index.totals.messages - sums.acts + _PRIOR_TALK)
        longer = max(1, sums.sampled_words / sampled_acts / index.totals.length)
        by_chance = 1 - (1 - np.minimum(outside, 1)) ** longer
        surprise = sigmas(acts, sampled_acts, by_chance + RAREST)
        own = np.flatnonzero((inside > 2 * by_chance) & (surprise > least_sigmas))
        uneven = own[:0]
        if len(own) and not tally.is_raid:
            is_own = _even(tally, inside[own], members[own]) & is_said[supported[own]]
            if inside[own[is_own & (outside[own] < STOP_WORD)]].sum() < PHRASE:
                is_own |= is_loud[supported[own]]
            own, uneven = own[is_own], own[~is_own]
        own = own[np.argsort(-surprise[own], kind="stable")[:MOST_WORDS]]
        ours = np.minimum(inside[own] * sums.acts / uses[own], 1)
        return cls(index, tally, word[own], inside[own], outside[own], ours, word[uneven])

    def with_words(self, kept: Array) -> "Profile":
        words, inside, outside, ours = (one[kept] for one in (self.words, self.inside, self.outside, self.ours))
        return Profile(self.index, self.tally, words, inside, outside, ours, self.uneven)

    def sceptical(self) -> "Profile":
        """With the lone acts counted as ordinary talk. Otherwise a candidate that has taken in everybody who says a
        word would make that word look rare, and so prove them all members.
        """
        sums, sampled = self.tally.sums, self.tally.lone[np.searchsorted(self.tally.words.word, self.words)]
        lone = sampled + (sums.lone - sums.sampled_lone) * (sampled + 1) / (sums.sampled_lone + 1)
        doubted = 1 - sums.lone_in_passing / sums.lone if self.comes_to_say_it else 1
        outside = (self.outside * self._other_talk + doubted * lone) / (self._other_talk + doubted * sums.lone)
        return replace(self, outside=np.minimum(outside, _COMMONEST))

    @cached_property
    def shares(self) -> Array:
        """The share of all messages that hold each word."""
        words = self.tally.words
        return np.asarray(words.uses[words.word.searchsorted(self.words)] / self.index.totals.messages)

    @property
    def comes_to_say_it(self) -> bool:
        """Whether the lone acts are from accounts that say little else. Ordinary words are mostly said by talkers."""
        sums = self.tally.sums
        surprise = sigmas(sums.lone_in_passing, sums.lone, self.index.totals.passing)
        return bool(2 * sums.lone_in_passing > sums.lone and surprise > _PASSING_SIGMAS)

    @cached_property
    def rare(self) -> Array:
        """Whether each word could be a name or link of the group's own."""
        return np.asarray((self.outside <= RARE + 1 / self._other_talk) & ~is_everyday(self.words))

    @property
    def is_a_visit(self) -> bool:
        """Whether strangers each post once in one room, and share no more than well-wishers or askers would.

        That is one short line of everyday words, or in a burst, a name in sentences of their own.
        """
        sums, acts = self.tally.sums, self.tally.rooms.acts
        are_passing = sums.silent >= _NEARLY_ALL * self.size and _NEARLY_ALL * sums.acts <= self.size
        if not are_passing or acts.max(initial=0) < _NEARLY_ALL * acts.sum() or is_address(self.words).any():
            return False
        is_stock_phrase = self.length < STOCK_WORDS and is_everyday(self.words).all()
        return bool(is_stock_phrase or (self.brief and self.own_words < min(PHRASE, self.length / 2)))

    @property
    def has_just_begun(self) -> bool:
        """Whether people have each said a name once, in sentences of their own, and only in the range's last seconds.

        They seem to start together just because the range has no more of them. The first seconds of news look so.
        """
        tally = self.tally
        if not tally.acts_by_bin[-1] or np.ptp(tally.arrivals) > FIRST_SECONDS * 1000:
            return False
        bins = self.index.bins
        filled = min((bins.messages[-1] - tally.acts_by_bin[-1]) / np.median(bins.messages), 1)  # a file may end sooner
        is_cut_short = tally.arrivals.max() / 1000 >= (bins.numbers[-1] + filled) * bins.length_s - STILL_GOING_S
        is_once = _NEARLY_ALL * tally.sums.acts <= self.size
        is_a_name = self.own_words < min(PHRASE, self.length / 2) and not is_address(self.words).any()
        return bool(is_cut_short and is_once and is_a_name)

    @property
    def is_talk_with_one(self) -> bool:
        """Whether the members share only the name of somebody whom they address, as people do who ask one helper.

        They are few and keep to one room, and write new sentences of ordinary words at a person's pace, in no waves.
        """
        tally, sums, others = self.tally, self.tally.sums, np.sort(self.inside)[:-1]
        if not tally.addressee or others.max(initial=0) >= 0.5 or others.sum() >= ALONE or self.has_script:
            return False
        is_spread = tally.rooms.acts.max() < _NEARLY_ALL * tally.rooms.acts.sum()
        if self.size > MOST_ASKERS or is_spread or is_address(self.words).any():
            return False
        are_own = len(tally.texts.text) >= MOST * sums.sampled_acts and 2 * sums.sampled_one_offs < sums.sampled_tokens
        is_typed = sums.acts <= TYPED_LINES * tally.by_bin.sum() * max(self.index.bins.length_s / FINEST_S, 1)
        return bool(are_own and is_typed and not self.recurs)

    @property
    def most_talk(self) -> int:
        """The other messages beyond which a member is unlike the rest, if nearly all of those say little else."""
        sums, nearly_all = self.tally.sums, max(FEWEST_MEMBERS, min(_NEARLY_ALL * self.size, self.size - 1))
        return 0 if sums.silent >= nearly_all else 2 * FEW_LINES if sums.reticent >= nearly_all else ANY_TALK

    @property
    def _other_talk(self) -> int:
        return self.index.totals.messages - self.tally.sums.acts + _PRIOR_TALK

    @property
    def size(self) -> int:
        return self.tally.sums.members

    @property
    def score(self) -> float:
        """Powers of ten in favour of the group, after paying for the choice of its members and words."""
        users = self.index.totals.users
        members = math.lgamma(users + 1) - math.lgamma(self.size + 1) - math.lgamma(users - self.size + 1)
        return float(self.tally.evidence - members - WORD_COST * min(len(self.words), COSTLY_WORDS)) / math.log(10)

    @property
    def length(self) -> float:
        """Distinct words in an act."""
        return max(self.tally.sums.sampled_tokens / self.tally.sums.sampled_acts, 1)

    @cached_property
    def own_words(self) -> float:
        """Own words in an act."""
        return float(self.inside.sum())

    @cached_property
    def shared_words(self) -> float:
        """Own words that two acts have in common."""
        return float(np.square(self.inside).sum())

    @property
    def has_script(self) -> bool:
        """Whether the acts are a script: they are mostly own words, or have a phrase in common."""
        return 2 * self.own_words >= self.length or self.shared_words >= PHRASE

    @cached_property
    def information(self) -> Array:
        """The nats that each own word adds to an act, on average."""
        return np.asarray(self.inside * np.log(self.inside / (self.outside + RAREST)))

    @cached_property
    def anchor(self) -> float:
        """How well the best single word marks the acts out: the share of them that hold it, times their share of it."""
        return float((self.inside * self.ours).max(initial=0))

    @property
    def exclusive(self) -> float:
        """The acts' share of all uses of the own words, each counted by its information."""
        return float(self.information @ self.ours / self.information.sum()) if len(self.words) else 0.0

    @property
    def has_one_name(self) -> bool:
        """Whether most acts hold one word that hardly anyone else says."""
        return bool(((self.inside >= MOST) & (self.ours >= MOST) & self.rare).any())

    @property
    def has_one_link(self) -> bool:
        """Whether most acts hold one link that hardly anyone else posts."""
        links = (self.inside >= MOST) & is_address(self.words)
        return bool(links.any() and self.rare[links].any())

    @property
    def occasions(self) -> float:
        """The bins in which a member acts."""
        return float(self.tally.by_bin.sum()) / self.size

    @cached_property
    def _expected_by_bin(self) -> Array:
        others = self.index.bins.messages - self.tally.acts_by_bin + 1
        return np.asarray(self.tally.by_bin.sum() * others / others.sum())

    @cached_property
    def synchrony(self) -> float:
        """How many times more often two members act in one bin than two other messages fall in one."""
        by_bin, expected = self.tally.by_bin, self._expected_by_bin
        return 1 + float((np.square(by_bin - expected) / expected).sum() - len(by_bin) + 1) / float(by_bin.sum())

    @cached_property
    def timing(self) -> float:
        """The evidence, in nats, that the members keep their own times."""
        by_bin = self.tally.by_bin
        return float(xlogy(by_bin, by_bin / self._expected_by_bin).sum()) - (len(by_bin) - 1) / 2

    @property
    def timed(self) -> bool:
        return self.synchrony >= TIMED_SYNCHRONY and self.timing > TIMED_NATS

    @property
    def busy(self) -> Array:
        """The bins with more than their share of the members."""
        return np.asarray(self.tally.by_bin > self._expected_by_bin)

    @cached_property
    def waves(self) -> int:
        """Separate stretches of time in which much of the group acts."""
        high = self.busy
        return int((np.add.reduceat(self.tally.by_bin * high, runs(high)[0]) >= IN_WAVE * self.size).sum())

    @cached_property
    def recurs(self) -> bool:
        """Whether the same people act in several waves."""
        return self.timed and self.waves >= 2 and self.occasions >= RECURRING

    @cached_property
    def brief(self) -> bool:
        """Whether most acts fall in one stretch of a sixth of the bins."""
        acts = self.tally.acts_by_bin
        return bool(np.convolve(acts, np.ones(max(2, len(acts) // 6), int)).max() >= MOST * acts.sum())

    @property
    def span(self) -> tuple[int, int]:
        """The first and the last bin of the middle four fifths of the acts."""
        acts = np.cumsum(self.tally.acts_by_bin)
        first, last = np.searchsorted(acts, acts[-1] * np.array([1 - MOST, 1 + MOST]) / 2)
        return int(first), int(last)

    @cached_property
    def copied(self) -> bool:
        """Whether the acts are near copies of one text, which is either long or sent in one stretch."""
        alike = np.square(self.tally.words.messages / self.tally.sums.sampled_acts).sum() >= ALIKE * self.length
        return bool(alike and (self.brief or self.shared_words >= LONG_TEXT))


def _even(tally: Tally, inside: Array, members: Array) -> Array:
    """Whether each word is spread over the members. Another group's words are said only by those who are in both."""
    acts = np.flatnonzero(tally.by_acts)
    says = 1 - (1 - inside[:, None]) ** acts
    sampled = tally.by_acts[acts] * tally.sums.sampled_members / tally.sums.members
    expected, variance = says @ sampled, (says * (1 - says)) @ sampled
    expected *= min(1, (members / expected)[members.argmax()])
    return np.asarray(expected - members <= np.maximum(0.2 * expected, 2 * np.sqrt(variance)))


def _dominate(tally: Tally) -> Array:
    """Whether each word is in so many acts that the judge would go by them, whoever lacks it.

    Without such words, four accounts' lure would shrink to the one word that six other people say too.
    """
    inside, members = tally.words.messages / max(tally.sums.sampled_acts, 1), tally.words.members
    are_few = (members < FEWEST_MEMBERS) & (inside * tally.sums.sampled_members >= LOUDER * members)
    return np.asarray((members > 1) & (inside >= np.where(are_few, MINORITY, MOST)))
