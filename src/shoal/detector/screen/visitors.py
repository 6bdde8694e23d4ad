"""Words that are said almost only by people who are passing through. They expose a name in ever new sentences."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.chance import sigmas
from shoal.detector.index.tokens import FEWEST_COPIERS, Index, is_address, key_of, message_of, word_of

PASSING_THROUGH = 3
"""Whoever has at most this many messages in a room is not in a conversation there."""
VISITORS_SHARE, VISITORS_SIGMAS = 0.7, 4.0
MOST_USES = 2000
"""A campaign that says a word more often than this shows in other ways, and common words would be costly to count."""


class Visitors:
    """Its `asks` travel with others, and `tokens` reads their results. `links` are their tokens of shared links."""

    def __init__(self, index: Index) -> None:
        messages = np.flatnonzero(index.in_room <= PASSING_THROUGH)
        tokens = index.tokens_in(messages)
        tokens = key_of(tokens) | messages.view(np.uint64).take(message_of(tokens))
        starts, lengths = runs(key_of(tokens))
        uses = np.repeat(index.uses_of(word_of(tokens[starts])), lengths)
        self.links = tokens[is_address(word_of(tokens)) & (uses >= FEWEST_COPIERS)]
        wanted = (uses >= FEWEST_COPIERS) & (uses <= MOST_USES)
        self._tokens, self._uses = tokens[wanted], uses[wanted]
        new_user = firsts(key_of(self._tokens)) | firsts(index.user[message_of(self._tokens)])
        said = np.array([[index.length[messages].sum(), index.length.sum()]])
        self.asks = (
            Ask.of(key_of(self._tokens), np.stack([np.ones_like(new_user), new_user], 1), _as_they_are),
            Ask.of(np.zeros(1, np.uint64), said, _as_they_are),
        )

    def tokens(self, by_word: Array, in_all: Array) -> Array:
        """The visitors' tokens of such words, sorted. A user who repeats a word counts as one draw."""
        share, users, usual = by_word[:, 0] / self._uses, by_word[:, 1], in_all[0, 0] / max(in_all[0, 1], 1)
        at = np.flatnonzero((share >= VISITORS_SHARE) & (users >= FEWEST_COPIERS))
        return distinct(self._tokens[at[sigmas(users[at], users[at] / share[at], usual) > VISITORS_SIGMAS]])


def _as_they_are(_: Array, totals: Array) -> Array:
    return totals
