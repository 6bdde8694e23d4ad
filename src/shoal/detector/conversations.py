"""The drill-down: sets of people with their own keywords, whether or not they are coordinated.

Here all that a member says counts, so a user belongs where their words fit the members' rates better than the rest's.
"""

import math
from dataclasses import replace

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, ranges
from shoal.collectives.team import Team
from shoal.detector.confirm.choose import best_first, distinct_groups, found
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.learn import key_of
from shoal.detector.confirm.match import MatchedMessages, fixed
from shoal.detector.confirm.profile import COSTLY_WORDS, RAREST, WORD_COST, Profile
from shoal.detector.confirm.rounds import matched, verdicts_of
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.confirm.tally import Tally
from shoal.detector.confirm.verdict import Found, Verdict
from shoal.detector.index.bins import FINEST_S
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.detector.propose import Seed, propose
from shoal.detector.scale import FAINT
from shoal.detector.screen.entries import FULL_WEIGHT, Entries
from shoal.detector.screen.strongest import is_among_heaviest
from shoal.records.question import Question
from shoal.records.record import mixed

FEWEST_TALKERS = 3
FEWEST_SAYERS, LEAST_SIGMAS = 2, 2.0
LEAST_SCORE = 6.0
SUBJECT_WORD_COST = 6.0
"""The nats that each word must earn. In random talk a dozen users always share some of a few hundred words, and the
score alone, which charges a campaign half as much and for few words, would call them a conversation."""
LEAST_EVIDENCE = 2.0
OWN_RATIO = 6
"""Those who say only what everyone says also differ from the rest, but their words are not this much their own."""
WORDS_IN_A_LONG_RANGE = 64
"""Of each user, that propose conversations. A day's talk has thousands, and Tucker3's memory goes by their square."""
MOST_UNSAMPLED, SAMPLED_OF_A_USER = 100_000, 100
"""In a long range of more messages, each user is judged by about so many. Every candidate holds all of its members'."""


class _Conversations:
    def __init__(self, index: Index, entries: Entries) -> None:
        self.index, self.count = index, Counter(index, entries).count

    def signatures(self, counts: Tally, rounds_left: int) -> list[Signature]:
        """The base is what each of a user's messages costs: how many more of the words a member says in one."""
        profile, bins = self._profile(counts), len(self.index.bins)
        outside = profile.outside + RAREST
        signature = Signature(
            words=profile.words,
            weights=np.log(profile.inside / outside)[:, None].repeat(2, 1),
            rates=np.zeros(bins),
            leaning=no_leaning(bins),
            key=key_of(profile.words, counts.sums.fingerprint),
            size=profile.size,
            least_evidence=max(LEAST_EVIDENCE, math.log(self.index.totals.users / profile.size)),
            base=float((outside - profile.inside).sum()),
        )
        return [signature] if len(profile.words) else []

    def match(self, signatures: Signatures) -> MatchedMessages:
        each = [
            self._match(signatures.words[at], signatures.weights[at, 0], base, least)
            for at, base, least in zip(signatures.each_words(), signatures.base, signatures.least_evidence, strict=True)
        ]
        return MatchedMessages.of([acts for acts, _ in each], [evidence for _, evidence in each])

    def _match(self, words: Array, weights: Array, base: float, least: float) -> tuple[Array, int]:
        index, users = self.index, len(self.index.activity)
        at, lengths = index.find(words)
        user = index.user[message_of(index.tokens[at])]
        evidence = np.bincount(user, np.repeat(weights, lengths), users) + base * index.activity
        member = (evidence > least) & (np.bincount(user, minlength=users) >= 2)
        return _messages_of(index, np.flatnonzero(member)), int(fixed(evidence[member]).sum())

    def verdicts(self, tallies: list[Tally]) -> list[Verdict]:
        return [
            Verdict.of(profile, "conversation", 1.0, np.zeros(0), divisible=False)._replace(strength=profile.score)
            for profile in map(self._profile, tallies)
            if profile.inside.sum() > OWN_RATIO * profile.outside.sum()
            and profile.size >= FEWEST_TALKERS
            and _score_beyond_chance(profile) >= LEAST_SCORE
        ]

    def _profile(self, counts: Tally) -> Profile:
        return Profile.of(counts, self.index, FEWEST_SAYERS, LEAST_SIGMAS)


def _score_beyond_chance(profile: Profile) -> float:
    words = len(profile.words)
    return profile.score - (SUBJECT_WORD_COST * words - WORD_COST * min(words, COSTLY_WORDS)) / math.log(10)


def conversations(index: Index, question: Question, team: Team) -> tuple[list[Found], float]:
    """The subgroups, and the model's fit."""
    if index.bins.length_s <= FINEST_S or index.totals.messages <= MOST_UNSAMPLED:
        return _subgroups(index, team)
    draw = mixed(index.table.id[index.row] + index.table.text[index.row]) % index.activity[index.user].astype(np.uint64)
    with team.phase("index", "counts"):
        sample = Index.of(index.table.take(index.row[kept := np.flatnonzero(draw < SAMPLED_OF_A_USER)]), question, team)
    team.skipped["conversation_messages"] += index.totals.messages - sample.totals.messages
    subgroups, fit = _subgroups(sample, team)
    members = (distinct(index.user[kept[sample.row[one.acts]]]) for one in subgroups)
    return [replace(one, acts=_messages_of(index, users)) for one, users in zip(subgroups, members, strict=True)], fit


def _subgroups(index: Index, team: Team) -> tuple[list[Found], float]:
    entries = _distinctive(index)
    seeds, fit = propose(index, entries, team, FAINT)
    with team.phase("confirm", "evidence"):
        matches, signatures = matched(model := _Conversations(index, entries), [_whole(index, e) for e in seeds], team)
        verdicts = verdicts_of(model, matches, signatures, team) if len(signatures.key) else []
    return [found([one], [matches.acts_of(one.candidate)]) for one in distinct_groups(best_first(verdicts))], fit


def _distinctive(index: Index) -> Entries:
    """Tokens of words that their user says more than their share of, weighted by the excess."""
    word, message = word_of(index.tokens), message_of(index.tokens)
    user = index.user[message]
    starts = np.flatnonzero(firsts(word) | firsts(user))
    times = np.diff(starts, append=len(word))
    expected = index.volume[user[starts]] * index.uses_of(word[starts]) / index.totals.messages
    weight = np.repeat(np.clip(FULL_WEIGHT * (1 - expected / times), 0, FULL_WEIGHT).astype(np.uint8), times)
    if index.bins.length_s > FINEST_S:
        surprise = (times * np.log(times / expected) - times + expected) * (times > expected)
        weight *= np.repeat(is_among_heaviest(user[starts], fixed(surprise), WORDS_IN_A_LONG_RANGE), times)
    never = np.zeros(len(word), bool)
    return Entries(word, message, weight, timed=never, phrased=never).take(weight > 0)


def _whole(index: Index, seed: Seed) -> Seed:
    """All the messages of the seed's users."""
    return Seed(_messages_of(index, distinct(index.user[seed.messages])), seed.size)


def _messages_of(index: Index, users: Array) -> Array:
    """The users must ascend. A busy room has thousands of candidates, so this must not go over all messages."""
    return ranges(index.user.searchsorted(users.astype(index.user.dtype)), index.activity[users])
