"""The search for coordinated groups: screen, propose, confirm and judge."""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.team import Team
from shoal.detector.chance import sigmas
from shoal.detector.confirm.bystanders import AddedWords, without_bystanders, without_quoters
from shoal.detector.confirm.choose import accepted_among, campaigns_of, distinct_groups, found
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.learn import FEWEST_SAYERS, LEAST_SIGMAS, signatures_of
from shoal.detector.confirm.match import MatchedMessages, Matcher
from shoal.detector.confirm.profile import ALONE, FEWEST_MEMBERS, Profile
from shoal.detector.confirm.rounds import NO_RIDER, Rider, confirm
from shoal.detector.confirm.signature import Signature, Signatures
from shoal.detector.confirm.split import parts_of
from shoal.detector.confirm.tally import Tallies, Tally
from shoal.detector.confirm.verdict import Found, Verdict
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.judge.features import FEATURES, measure
from shoal.detector.judge.model import Judge
from shoal.detector.propose import propose
from shoal.detector.screen.entries import Entries, screen
from shoal.detector.timing.moments import FEWEST_WAVES
from shoal.detector.timing.rhythm import Rhythms
from shoal.detector.timing.tours import Tours

LEAST_TIMING_SCORE = 20.0
"""Moments are chosen to fit their people, and the score does not pay for that."""
SHOWN_REJECTIONS = 20
"""So many of the likeliest rejected candidates are kept, and so many of the most conspicuous."""
NEGLIGIBLE = 0.01
"""Below this probability, the version of a crowd that is shown is the one with the clearest members."""


class Judged(NamedTuple):
    """A verdict on every candidate, this seat's acts in them, and the fit of the model that proposed them."""

    verdicts: list[Verdict]
    matches: MatchedMessages
    fit: float
    added: AddedWords


class Campaigns:
    """Candidates that are known by their words, and beside them those that are known by their moments or stops."""

    def __init__(self, index: Index, entries: Entries, talk: Array, model: Judge) -> None:
        self.index, self.rhythms, self._tours = index, Rhythms(index), Tours(index)
        self._matcher, self._counter, self._judge = Matcher(index, talk), Counter(index, entries), model
        self.added = AddedWords()

    def rider(self, entries: Entries) -> Rider:
        if not self.index.seeks_moments:
            return NO_RIDER
        moments = self.rhythms.rider(explained=_in_waves(self.index, entries))
        return moments._replace(routes=self._tours.routes(), casts=self._tours.casts)

    def match(self, signatures: Signatures) -> MatchedMessages:
        kinds = ~signatures.by_ticks, signatures.by_ticks & ~signatures.on_tour, signatures.on_tour
        by_words, by_ticks, by_stops = map(np.flatnonzero, kinds)
        worded = self._matcher.match(signatures.take(by_words))
        timed = self.rhythms.match(
            signatures.take(by_ticks), self._free(worded, (signatures.timed & (signatures.fewest_acts > 1))[by_words])
        )
        toured = self._tours.match(signatures.take(by_stops))
        return MatchedMessages.joined([(by_words, worded), (by_ticks, timed), (by_stops, toured)])

    def cleared(self, matches: MatchedMessages, signatures: Signatures, team: Team) -> MatchedMessages:
        matches, self.added = without_quoters(self.index, matches, signatures, self._matcher, team)
        return matches

    def _free(self, worded: MatchedMessages, keeps_time: Array) -> Array:
        """The users whose moments no script explains."""
        user = self.index.user[worded.message]
        starts, acts = runs(worded.candidate << 32 | user)
        free = np.ones(len(self.index.activity), bool)
        free[user[starts[(acts >= FEWEST_WAVES - 1) & keeps_time[worded.candidate[starts]]]]] = False
        return free

    def count(self, matches: MatchedMessages, signatures: Signatures, *, judging: bool) -> Tallies:
        tallies = self._counter.count(matches, signatures, judging=judging)
        if judging:
            return tallies
        by_ticks = np.flatnonzero(signatures.by_ticks & ~signatures.on_tour)
        return tallies._replace(moments=self.rhythms.count(matches, by_ticks))

    def signatures(self, counts: Tally, rounds_left: int) -> list[Signature]:
        """People who were found by their moments may turn out to have words of their own."""
        if counts.on_tour:
            return [self._tours.signature(counts.trait_words, counts.sums.members)]
        by_words = signatures_of(self._profile(counts), rounds_left) if rounds_left or not counts.by_ticks else []
        return by_words + (self.rhythms.signatures(counts, last=not rounds_left) if counts.by_ticks else [])

    def verdicts(self, tallies: list[Tally]) -> list[Verdict]:
        large = (one for one in tallies if one.sums.members >= FEWEST_MEMBERS and one.sums.sampled_members)
        profiles = [one for one in map(self._profile, large) if _beats_chance(one)]
        features = np.array([measure(one) for one in profiles], np.float32).reshape(len(profiles), len(FEATURES))
        probabilities = self._judge.probabilities(features).tolist()
        return list(map(self._verdict, profiles, probabilities, features))

    def _verdict(self, profile: Profile, probability: float, features: Array) -> Verdict:
        if probability < self._judge.threshold:
            return Verdict.of(profile, _pattern(profile), probability, features, divisible=False).abridged()
        divisible = not profile.tally.by_ticks and len(parts_of(profile)) > 1
        return Verdict.of(profile, _pattern(profile), probability, features, divisible=divisible).accepted(profile)

    def _profile(self, counts: Tally) -> Profile:
        return Profile.of(counts, self.index, FEWEST_SAYERS, LEAST_SIGMAS)


def _beats_chance(profile: Profile) -> bool:
    if profile.tally.on_tour and len(profile.tally.texts.text) < FEWEST_MEMBERS:  # notices, or a crowd's greetings
        return False
    if profile.tally.by_ticks:
        return profile.score >= LEAST_TIMING_SCORE
    return bool(len(profile.words) and profile.score > 0) and not _repeat_by_chance(profile)


def _repeat_by_chance(profile: Profile) -> bool:
    """Whether the members are only those of a crowd who happen to have said its one plain word again.

    If all its uses fell on users at random, a known number of pairs of them would fall on the same user.
    """
    sums = profile.tally.sums
    if profile.own_words >= ALONE or is_address(profile.words).any() or sums.others < sums.acts:
        return False
    pairs = sums.acts * (sums.acts / sums.members - 1) / 2
    by_chance = sigmas(pairs, (sums.acts + sums.others) ** 2 / 2, 1 / profile.index.totals.users) < LEAST_SIGMAS
    return bool(profile.tally.typical_acts >= 2 and by_chance)


def _pattern(profile: Profile) -> str:
    if profile.tally.by_ticks:
        return "timing"
    if profile.copied and (profile.brief or profile.tally.typical_acts < 2):
        return "flood"
    return "lockstep" if profile.recurs else "steady"


def judged(index: Index, model: Judge, team: Team) -> Judged:
    with team.phase("screen", "counts"):
        entries, talk = screen(index, team)
    seeds, fit = propose(index, entries, team)
    with team.phase("confirm", "evidence"):
        candidates = Campaigns(index, entries, talk, model)
        verdicts, matches = confirm(candidates, seeds, team, candidates.rider(entries))
        return Judged(verdicts, matches, fit, candidates.added)


def _in_waves(index: Index, entries: Entries) -> Array:
    """The messages in bursts of words, from users who join such bursts again and again."""
    in_burst = distinct(entries.message[entries.timed])
    times = runs(index.user[in_burst])[1]
    return in_burst.compress(times.repeat(times) >= 3)


def _nearness(verdict: Verdict) -> tuple[float, float]:
    return max(verdict.probability, NEGLIGIBLE), verdict.score / verdict.size


def campaigns(
    index: Index, verdicts: list[Verdict], matches: MatchedMessages, added: AddedWords, threshold: float
) -> tuple[list[Found], list[Found]]:
    """The groups, and the rejected candidates that are `worth_showing`."""
    accepted = campaigns_of(accepted_among(verdicts, threshold))
    doubted = sorted((one for one in verdicts if one.probability < threshold), key=_nearness, reverse=True)
    rejected = distinct_groups(doubted, before=[part for parts in accepted for part in parts])

    def acts_of(verdict: Verdict) -> Array:
        acts = matches.acts_of(verdict.candidate)
        for other in verdict.without:
            acts = acts[~np.isin(index.user[acts], index.user[matches.acts_of(other)])]
        if verdict.rejected:
            return acts
        return added.with_padded(verdict.candidate, without_bystanders(index, verdict, acts))

    groups = accepted + [[rejected[at]] for at in worth_showing(rejected)]
    each = [found(parts, list(map(acts_of, parts))) for parts in groups]
    return each[: len(accepted)], each[len(accepted) :]


def worth_showing(rejected: list[Verdict]) -> list[int]:
    """The places of those that someone is likeliest to ask about."""
    nearest = sorted(range(len(rejected)), key=lambda at: _nearness(rejected[at]), reverse=True)
    conspicuous = sorted(nearest[SHOWN_REJECTIONS:], key=lambda at: -rejected[at].score)
    return nearest[:SHOWN_REJECTIONS] + conspicuous[:SHOWN_REJECTIONS]
