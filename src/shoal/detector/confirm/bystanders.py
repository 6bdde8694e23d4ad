"""Takes out of a group the people who have its words or moments without being part of it.

A campaign may copy somebody's line, and people quote a campaign to answer it. Words cannot tell either from a member,
so each is compared with the group as it was judged. That needs no further round.
"""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.confirm.manner import is_quotation
from shoal.detector.confirm.profile import ALIKE, MINORITY
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.index.tokens import PASSING, Index, is_address, message_of, word_of
from shoal.detector.judge.features import NAMES

FAIR_SHARE = 0.5
"""A talker among accounts that say little else must do this share of what a member does, and act at least twice."""
_QUOTING, _LENGTH = NAMES.index("quote"), NAMES.index("length")


def without_bystanders(index: Index, verdict: Verdict, acts: Array) -> Array:
    """Of this seat's acts in a group, which are in order, those whose senders belong to it."""
    if not len(acts):
        return acts
    starts, counts = runs(index.user[acts])
    other_talk = index.activity[index.user[acts[starts]]] - counts
    is_talker = other_talk > verdict.most_talk
    if verdict.pattern == "timing":  # ordinary talk falls in a few of the moments by chance
        return np.asarray(acts[np.repeat(~is_talker | (counts > other_talk), counts)])
    is_own = ~_are_remarks(index, verdict, acts)
    if len(doubted := np.flatnonzero(is_own & np.repeat(is_talker, counts))):
        is_own[doubted] = _hold_the_script(index, verdict, acts[doubted])
    if verdict.features[_QUOTING] <= MINORITY:
        read = np.flatnonzero(is_own & np.repeat(counts <= PASSING, counts) & ~index.copied[acts])
        is_own[read] = [not is_quotation(index.table.message(row).text) for row in index.row[acts[read]].tolist()]
    needed = np.where(is_talker, max(2, FAIR_SHARE * verdict.repeats), 1)
    return np.asarray(acts[np.repeat(np.add.reduceat(is_own, starts, dtype=np.int64) >= needed, counts)])


def _are_remarks(index: Index, verdict: Verdict, acts: Array) -> Array:
    """Whether each act only talks about the group's text: it is mostly other words, where members post little else."""
    are_remarks, usual_share = np.zeros(len(acts), bool), verdict.said[0].sum() / verdict.features[_LENGTH]
    if usual_share > ALIKE and len(read := np.flatnonzero(~index.copied[acts])):
        tokens = index.tokens_in(acts[read])
        is_keyword = np.isin(word_of(tokens), verdict.words)
        keywords, words = (np.bincount(message_of(tokens), weights, len(read)) for weights in (is_keyword, None))
        are_remarks[read] = keywords < FAIR_SHARE * usual_share * words
    return are_remarks


def _hold_the_script(index: Index, verdict: Verdict, acts: Array) -> Array:
    """Whether each act has about as much of the group's keywords as a usual one, and not just one word in passing.

    That word may be the name of somebody whom the group harasses, and whose friends talk to them too.
    """
    tokens, inside = index.tokens_in(acts), verdict.said[0].astype(np.float64)
    token, keyword = np.nonzero(word_of(tokens)[:, None] == verdict.words)
    held, hits, links = (
        np.bincount(message_of(tokens[token]), weights, len(acts))
        for weights in (inside[keyword], None, is_address(verdict.words)[keyword])
    )
    in_passing = (hits == 1) & (links == 0) & (np.bincount(message_of(tokens), minlength=len(acts)) > 1)
    return np.asarray((held >= ALIKE * np.square(inside).sum()) & ~in_passing)
