"""The search for coordinated groups: screen, propose, confirm and judge."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.keyed_sum import AllReduce
from shoal.collectives.team import Team, add
from shoal.detector.confirm.bystanders import AddedWords, near_acts, without_bystanders, without_quoters
from shoal.detector.confirm.choose import accepted_among, campaigns_of, distinct_groups, found
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.learn import signatures_of
from shoal.detector.confirm.marks import with_marks_only
from shoal.detector.confirm.match import MatchedMessages, Matcher
from shoal.detector.confirm.raids import LinePosts, Lines, Raid
from shoal.detector.confirm.rounds import NO_RIDER, Cleared, Rider, matched, verdicts_of
from shoal.detector.confirm.scripts import with_further_scripts
from shoal.detector.confirm.signature import Signature, Signatures
from shoal.detector.confirm.tally import Tallies, Tally
from shoal.detector.confirm.verdict import Found, Verdict
from shoal.detector.cover import covered, displaced
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import Judge
from shoal.detector.judge.verdicts import profile_of, verdicts_on
from shoal.detector.propose import Seed, propose
from shoal.detector.screen.entries import Entries, Screened, screen
from shoal.detector.timing.moments import FEWEST_WAVES
from shoal.detector.timing.rhythm import Rhythms
from shoal.detector.timing.tours import Tours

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
    signatures: Signatures
    """Those that the candidates were last matched by."""
    raids: list[Raid]
    """The further candidates that those are the lines of."""
    further_scripts: Sequence[Verdict] = ()
    """The verdicts on the signatures that are no groups of their own. They are not among the others."""


class Candidates(NamedTuple):
    """The groups, the rejections to show, the model's fit, and the messages that quote a raid."""

    found: list[Found]
    rejected: list[Found]
    fit: float
    quotations: Array = np.zeros(0, np.int64)


class Posts(NamedTuple):
    """This seat's messages that may yet be acts. Once they are known, nobody matters but their senders."""

    marked: MatchedMessages
    near: Array
    """As `near_acts` gives them. Each is an act in some candidate."""
    of_lines: LinePosts


class Campaigns:
    """Candidates that are known by their words, and beside them those that are known by their moments or stops."""

    def __init__(
        self, index: Index, entries: Entries, talk: Array, model: Judge, raids: list[Raid] | None = None
    ) -> None:
        """Unless the `raids` are given, they are sought among the last signatures."""
        self.index, self.entries, self.rhythms, self._talk = index, entries, Rhythms(index), talk
        self._counter, self._judge = Counter(index, entries), model
        self.added, self.final = AddedWords(), Signatures.of([], len(index.bins))
        self.raids = raids

    @cached_property
    def _matcher(self) -> Matcher:
        return Matcher(self.index, self._talk)

    @cached_property
    def _tours(self) -> Tours:
        return Tours(self.index)

    def rider(self) -> Rider:
        if not self.index.seeks_moments:
            return NO_RIDER
        moments = self.rhythms.rider(explained=_in_waves(self.index, self.entries))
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

    def match_words(self, signatures: Signatures) -> MatchedMessages:
        """The same, but nobody matches a candidate that has no words."""
        by_words, others = np.flatnonzero(~signatures.by_ticks), np.flatnonzero(signatures.by_ticks)
        nobody = MatchedMessages.of([others[:0]] * len(others))
        return MatchedMessages.joined([(by_words, self._matcher.match(signatures.take(by_words))), (others, nobody)])

    def posts(self, matches: MatchedMessages, signatures: Signatures) -> Posts:
        marked = with_marks_only(self.index, matches, signatures)
        near = near_acts(self.index, marked, signatures, self._matcher)
        return Posts(marked, near, LinePosts.of(self.index, signatures, self._matcher))

    def cleared(self, posts: Posts, signatures: Signatures, team: Team) -> Cleared:
        """The candidates to judge: these without their bystanders, and after them the raids that they are lines of."""
        lines, members = Lines(self.index, signatures, posts.of_lines), AllReduce(posts.marked.members(self.index), add)
        sums = lines.sums, members
        matches, self.added = without_quoters(self.index, posts.marked, signatures, posts.near, team, *sums)
        self.final, self.raids = signatures, lines.raids() if self.raids is None else self.raids
        count, raiders = len(signatures.key), lines.acts_of(self.raids, matches, self.added.originals)
        every = MatchedMessages.joined([(np.arange(count), matches), (count + np.arange(len(self.raids)), raiders)])
        return every, signatures.resized(members.whole).with_raids([raid.size for raid in self.raids])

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
        has_words = rounds_left or not counts.by_ticks
        by_words = signatures_of(profile_of(counts, self.index, learning=True), rounds_left) if has_words else []
        return by_words + (self.rhythms.signatures(counts, last=not rounds_left) if counts.by_ticks else [])

    def verdicts(self, tallies: list[Tally]) -> list[Verdict]:
        raids = dict(enumerate(self.raids or (), len(self.final.key)))
        worth_judging = [one for one in tallies if not one.is_raid or raids[one.candidate].is_more_than_a_line(one)]
        verdicts = verdicts_on(worth_judging, self.index, self._judge)
        return [one._replace(is_one_crew=one.is_raid and raids[one.candidate].is_one_crew) for one in verdicts]


class LastMatching(NamedTuple):
    """The candidates before they are judged, and the fit of the model that proposed them."""

    candidates: Campaigns
    posts: Posts
    signatures: Signatures
    fit: float

    def judged(self, team: Team) -> Judged:
        candidates, verdicts, further, matches = self.candidates, list[Verdict](), list[Verdict](), self.posts.marked
        if len(self.signatures.key):
            with team.phase("confirm", "evidence"):
                matches, signatures = candidates.cleared(self.posts, self.signatures, team)
                for one in verdicts_of(candidates, matches, signatures, team):
                    (further if signatures.is_further[one.candidate] else verdicts).append(one)
        return Judged(verdicts, matches, self.fit, candidates.added, candidates.final, candidates.raids or [], further)


def last_matching(index: Index, model: Judge, team: Team, screened: Screened | None = None) -> LastMatching:
    with team.phase("screen", "counts"):
        entries, talk, scripts = screened or screen(index, team)
    seeds, fit = propose(index, entries, team)
    seeds += [Seed(script.messages, script.accounts) for script in scripts]
    with team.phase("confirm", "evidence"):
        candidates = Campaigns(index, entries, talk, model)
        matches, signatures = matched(candidates, seeds, team, candidates.rider())
        return LastMatching(candidates, candidates.posts(matches, signatures), signatures, fit)


def judged(index: Index, model: Judge, team: Team) -> Judged:
    return last_matching(index, model, team).judged(team)


def _in_waves(index: Index, entries: Entries) -> Array:
    """The messages in bursts of words, from users who join such bursts again and again."""
    in_burst = distinct(entries.message[entries.timed])
    times = runs(index.user[in_burst])[1]
    return in_burst.compress(times.repeat(times) >= 3)


def _nearness(verdict: Verdict) -> tuple[float, float]:
    return max(verdict.probability, NEGLIGIBLE), verdict.score / verdict.size


def campaigns(index: Index, judged: Judged, threshold: float, team: Team, left_out: int = 0) -> Candidates:
    """A collective operation. The groups with their figures, and the rejected candidates that are `worth_showing`.

    A thinned search has `left_out` so many users, whom the matches have and the verdicts' sizes lack.
    """
    verdicts, matches, added = judged.verdicts, judged.matches, judged.added

    def acts_of(verdict: Verdict) -> Array:
        acts = matches.acts_of(verdict.candidate)
        return added.with_padded(verdict.candidate, without_bystanders(index, verdict, acts))

    accepted = accepted_among(verdicts, threshold)
    chosen = [found(parts, list(map(acts_of, parts))) for parts in campaigns_of(accepted)]
    scripts = [*accepted, *(one for one in judged.further_scripts if one.probability >= threshold)]
    sizes = np.array([one.verdict.size for one in chosen], np.int64)
    sizes += sizes * left_out // max(sizes.sum(), 1)
    with team.phase("describe", "evidence"):
        wholes = [(one, acts_of(one)) for one in displaced(accepted, chosen)]
        groups = covered(index, with_further_scripts(index, chosen, scripts, acts_of), sizes, wholes, matches, team)
    doubted = (one for one in verdicts if one.probability < threshold and not one.is_raid)
    rejected = distinct_groups(
        sorted(doubted, key=_nearness, reverse=True), before=[part for group in groups for part in group.parts]
    )
    shown = [found([rejected[at]], [matches.acts_of(rejected[at].candidate)]) for at in worth_showing(rejected)]
    return Candidates(groups, shown, judged.fit, added.quotations)


def worth_showing(rejected: list[Verdict]) -> list[int]:
    """The places of those that someone is likeliest to ask about."""
    nearest = sorted(range(len(rejected)), key=lambda at: _nearness(rejected[at]), reverse=True)
    conspicuous = sorted(nearest[SHOWN_REJECTIONS:], key=lambda at: -rejected[at].score)
    return nearest[:SHOWN_REJECTIONS] + conspicuous[:SHOWN_REJECTIONS]
