"""Nobody is a member on plain words alone.

A short range may well lack "wallet", so that the few people who say it look like a crew with a name of its own. An act
must therefore bear a mark of its group that nobody leaves by accident. See journal/marks.md.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, is_in, runs
from shoal.detector.confirm.learn import FEWEST_PLAIN
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.profile import STOP_WORD
from shoal.detector.confirm.signature import Signatures
from shoal.detector.confirm.tally import keys_of
from shoal.detector.everyday import is_plain
from shoal.detector.index.tokens import Index, is_address, message_of, word_of

ACTS_AT_ONCE = 1 << 17
"""Candidates are read in batches of about this many acts, which bounds the temporary arrays."""


class Wording(NamedTuple):
    """Counts of each act's words."""

    held: Array
    """Those that its signature has."""
    names: Array
    """Of those, the ones that are not plain."""
    links: Array
    """Of the names, the links."""
    added: Array
    """Those that its signature lacks, but for stop words."""
    variety: Array
    """The signature's different words in all of its sender's acts, but for stop words."""

    @classmethod
    def of(cls, index: Index, signatures: Signatures, candidate: Array, message: Array) -> "Wording":
        tokens = index.tokens_in(message)
        word, act = word_of(tokens), message_of(tokens)
        owner = np.repeat(np.arange(len(signatures.key)), signatures.lengths)
        is_held = is_in(keys_of(candidate[act], word), keys_of(owner, signatures.words)[~signatures.by_ticks[owner]])
        is_stop, is_name = index.uses_of(word) >= STOP_WORD * index.totals.messages, is_held & ~is_plain(word)
        kinds = is_held, is_name, is_name & is_address(word), ~is_held & ~is_stop
        sender = np.cumsum(firsts(candidate) | firsts(index.user[message])) - 1
        said = sender[act[telling := is_held & ~is_stop]]
        variety = np.bincount(said[firsts(word[telling]) | firsts(said)], minlength=len(message))[sender]
        return cls._make([*(np.bincount(act[kind], minlength=len(message)) for kind in kinds), variety])

    @property
    def is_bare(self) -> Array:
        """Whether each act is little else than the signature's words."""
        return np.asarray(self.held >= self.added)


def with_marks_only(index: Index, matches: MatchedMessages, signatures: Signatures) -> MatchedMessages:
    """Less the people most of whose acts bear no mark. A copy of a long text is one."""
    is_marked = (signatures.marks[:, 0] == 0)[matches.candidate] | index.copied[matches.message]
    doubted = np.flatnonzero(~is_marked)
    of = matches.candidate[doubted]
    for some in np.split(doubted, distinct(of.searchsorted(of[ACTS_AT_ONCE::ACTS_AT_ONCE]))):
        is_marked[some] = _have_marks(index, signatures, matches.candidate[some], matches.message[some])
    starts, acts = runs(matches.candidate << 32 | index.user[matches.message])
    is_out = 2 * np.add.reduceat(is_marked, starts, dtype=np.int64) < acts
    others = matches.others + np.bincount(matches.candidate[starts[is_out]], minlength=len(matches.others))
    return matches._replace(others=others).without(is_out.repeat(acts))


def _have_marks(index: Index, signatures: Signatures, candidate: Array, message: Array) -> Array:
    """A mark is the group's link, or enough of its words. Several over a sender's acts are as good as a name."""
    words = Wording.of(index, signatures, candidate, message)
    in_sentence, bare, with_name = words.held >= signatures.marks[candidate].T
    has_name = (words.names > 0) | (words.variety >= FEWEST_PLAIN)
    return np.asarray((words.links > 0) | in_sentence | bare & words.is_bare | with_name & has_name)
