"""Floods that drown the talk around them.

Every test in the detector asks whether something is unusual among the range's messages. Where floods are much of the
range, their own words and times look usual, ordinary words look rare, and ordinary times look like waves.

So a flood is judged by a sample of its accounts that makes it a small part of the range, and its other accounts are
then matched against what was learned. The floods are then set aside, and the rest is searched as a range of its own.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in, union
from shoal.collectives.team import Team
from shoal.detector.campaigns import Campaigns, Candidates, Judged, campaigns, judged, last_matching
from shoal.detector.confirm.bystanders import AddedWords
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.profile import MINORITY
from shoal.detector.confirm.verdict import Found
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import judge
from shoal.detector.screen.entries import Entries, screen
from shoal.detector.screen.scripts import FEWEST_ACCOUNTS, Script
from shoal.detector.tail import settled
from shoal.records.question import Question

THINNED_FROM, THINNED_TO = 0.25, 0.1
"""Scripts with the first share of all messages are thinned to the second, but keep FEWEST_ACCOUNTS between them."""
FEWEST_OF_A_SCRIPT = 30
_RESHUFFLE = 4093
"""Makes a new draw from a user's. Confirming samples by the old one, and must find it evenly spread."""
DROWNING = 0.4
"""The share of all messages from which scripts distort what is usual."""
DROWNING_IN_WORDS = 0.5
"""The same for groups' share of all words. Long texts do so in fewer messages."""
LIKE_THE_LARGEST = 0.1
"""A group with this share of the largest one's acts is set aside with it. Smaller ones must be found again."""
BEYOND_DOUBT = 0.99
"""Drowned talk can pass for a group, but not for a script that the judge is this sure of."""
LEFT_IN_DOUBT = 0.3
"""The most that the groups which must be found again for that reason may be of the rest. It is short of DROWNING."""
MOST_SEARCHES = 4
"""What is left may be drowned by smaller floods in its turn. Each search takes as many round trips as the first."""


def searched_once(index: Index, question: Question, team: Team) -> tuple[Candidates, list[Found]]:
    """A collective operation. It also gives the floods among the candidates, beside which the rest must be searched.

    A thinned search counts only if it finds some. A busy stream's few words also look like a script, and the lot
    would then leave out members of other groups.
    """
    with team.phase("screen", "counts"):
        screened = screen(index, team)
    if (is_left_out := _left_out(index, screened.scripts)) is not None:
        thinned = _searched_without(is_left_out, index, question, team)
        if floods := drowning(thinned.found + thinned.rejected) or drowning(thinned.found, THINNED_FROM / 2):
            return thinned, floods
    whole = settled(last_matching(index, judge(), team, screened), team)
    words = sum(part.share * part.length for one in whole.found for part in one.parts)
    is_drowned_in_words = words > DROWNING_IN_WORDS * index.totals.length
    return whole, drowning(whole.found + whole.rejected) or (drowning(whole.found, 0) if is_drowned_in_words else [])


def _left_out(index: Index, scripts: list[Script]) -> Array | None:
    """Whether each user is left out of the search, by lot. Only those who mostly send a script as it is can be."""
    share = sum(script.share for script in scripts)
    if share < THINNED_FROM:
        return None
    accounts = sum(script.accounts for script in scripts)
    rate = max(THINNED_TO / (1 - THINNED_TO) * (1 - share) / share, FEWEST_ACCOUNTS / accounts)
    rates = [min(max(rate, FEWEST_OF_A_SCRIPT / script.accounts), 1) for script in scripts]
    if sum(script.share * kept for script, kept in zip(scripts, rates, strict=True)) > share / 2:
        return None
    is_spare, draw = np.zeros(len(index.user), bool), index.draw * _RESHUFFLE % 1
    for script, kept in zip(scripts, rates, strict=True):
        plain = script.messages[script.are_plain]
        is_spare[plain[draw[index.user[plain]] >= kept]] = True
    spare = np.bincount(index.user[is_spare], minlength=len(index.activity))
    return np.asarray((spare > 0) & (2 * spare >= index.activity))


def _searched_without(is_left_out: Array, index: Index, question: Question, team: Team) -> Candidates:
    kept = np.flatnonzero(~is_left_out[index.user])
    with team.phase("index", "counts"):
        thinned = Index.of(index.table.take(index.row[kept]), question, team)
    sample = judged(replace(thinned, seeks_moments=index.seeks_moments), judge(), team)
    if not sample.verdicts:
        return Candidates([], [], sample.fit)
    with team.phase("confirm", "evidence"):
        whole = _with_everybody(sample, kept[thinned.row], _as_if(index, thinned), is_left_out, team)
        found, rejected, *_ = campaigns(
            index, whole, judge().threshold, team, index.totals.users - thinned.totals.users
        )
        every = _resized(found + rejected, index, team)
    return Candidates(every[: len(found)], every[len(found) :], whole.fit, whole.added.quotations)


def _as_if(index: Index, thinned: Index) -> Index:
    """All the messages, with the times and totals that are usual in the thinned range."""
    bins = thinned.bins
    numbers = (index.table.ts[index.row] - bins.start) // bins.length_s
    bin_ = np.searchsorted(bins.numbers, numbers).clip(max=len(bins) - 1).astype(np.uint8)
    return replace(index, bins=bins, bin=bin_, totals=thinned.totals)


def _with_everybody(sample: Judged, numbers: Array, whole: Index, is_left_out: Array, team: Team) -> Judged:
    """The sample's verdicts, with the acts of those who were left out. Its messages have these `numbers` in the whole.

    They meet the same signatures and the same rule for quoters, so each is a member on their own evidence.
    """
    everybody = Campaigns(whole, Entries.none(), np.zeros(len(whole.tokens), bool), judge(), sample.raids)
    posts = everybody.posts(everybody.match_words(sample.signatures), sample.signatures)
    more, _ = everybody.cleared(posts, sample.signatures, team)
    more = more.without(~is_left_out[whole.user[more.message]])
    searched = sample.matches._replace(message=numbers[sample.matches.message])
    columns = [np.append(ours, theirs) for ours, theirs in zip(searched[:4], more[:4], strict=True)]
    order = np.lexsort((columns[1], columns[0]))
    matches = MatchedMessages._make([*(column[order] for column in columns), *searched[4:]])
    (candidate, padded), more_padded = np.divmod(sample.added.padded, 1 << 32), everybody.added.padded
    added = AddedWords(
        union(numbers[sample.added.quotations], everybody.added.quotations),
        union(candidate << 32 | numbers[padded], more_padded[is_left_out[whole.user[more_padded % (1 << 32)]]]),
    )
    return sample._replace(matches=matches, added=added)


def _resized(groups: list[Found], index: Index, team: Team) -> list[Found]:
    """A collective operation. Their verdicts get the sizes and shares that they have in the whole range."""
    sums = team.sum(np.array([(len(one.acts), len(distinct(index.user[one.acts]))) for one in groups], np.int64))

    def resized(one: Found, acts: int, size: int) -> Found:
        parts = [part._replace(share=part.share / one.share * acts / index.totals.messages) for part in one.parts]
        return replace(one, verdict=one.verdict._replace(size=size), parts=parts)

    return [resized(one, *its) for one, its in zip(groups, sums.tolist(), strict=True)]


def drowning(candidates: Sequence[Found], least_share: float = DROWNING) -> list[Found]:
    """Those to set aside, if any. A script drowns talk just as well when the judge takes its senders for a crowd."""
    scripts = [one for one in candidates if one.verdict.scripted or not one.verdict.rejected]
    if sum(one.share for one in scripts) < least_share:
        return []
    least = LIKE_THE_LARGEST * max(one.share for one in scripts)
    surest = _less_the_doubtful([one for one in scripts if one.share >= least])
    large = {part.candidate for one in surest for part in one.parts}
    reported = [
        part.candidate for one in scripts for part in one.parts if part.candidate in large and not part.rejected
    ]
    return [one for one in scripts if one.verdict.candidate in large or _has_members_of(one, reported)]


def _less_the_doubtful(floods: list[Found]) -> list[Found]:
    """A group that is set aside is never judged again, so one that may be only drowned talk is left with the rest.

    The least likely go first, for as long as they would not drown the rest in their turn.
    """
    aside, left, kept = sum(one.share for one in floods), 0.0, []
    most = min(aside / 2, max(1 - aside, 0) * LEFT_IN_DOUBT / (1 - LEFT_IN_DOUBT))
    for one in sorted(floods, key=lambda one: (one.verdict.probability, one.share)):
        is_sure = one.verdict.rejected or (one.verdict.scripted and one.verdict.probability >= BEYOND_DOUBT)
        if is_sure or left + one.share > most:
            kept.append(one)
        else:
            left += one.share
    return kept


def _has_members_of(group: Found, candidates: list[int]) -> bool:
    """Such a group could not be found whole once those are gone."""
    common = sum(int(part.common[is_in(part.others, np.array(candidates, int))].sum()) for part in group.parts)
    return not group.verdict.rejected and common >= MINORITY * sum(part.size for part in group.parts)


def beside(index: Index, floods: Sequence[Found]) -> Array:
    """This seat's other messages. A group takes all that its members say with it, and a crowd only its acts."""
    is_left, is_member = np.ones(len(index.user), bool), np.zeros(len(index.activity), bool)
    for flood in floods:
        is_left[flood.acts] = False
        is_member[index.user[flood.acts]] |= not flood.verdict.rejected
    return np.flatnonzero(is_left & ~is_member[index.user])
