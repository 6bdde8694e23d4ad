"""The hour's table of words, by which every seat tells a message's rare words from its common ones alike."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives import codec
from shoal.collectives.team import Team
from shoal.detector.long.columns import at_owners, end_to_end, looked_up
from shoal.records.table import Table

MOST_WORDS = 1 << 16
LEAST_COMMON_LEVEL = 5
COMMON_IN_MESSAGES = 200
"""A word is common if it has a user for about this many messages of the hour, and at least 32 users."""

_WORD = np.uint64((1 << 40) - 1 << 24)
_POWERS = 1 << np.arange(1, 32)


class WordUsers(NamedTuple):
    """How many users said each word in some users' hour, and how many messages they sent."""

    words: Array
    users: Array
    messages: int

    @classmethod
    def of(cls, table: Table) -> "WordUsers":
        said = table.words & _WORD
        said |= np.repeat(table.user.astype(np.uint32), np.diff(table.word_starts))
        said = distinct(said) & _WORD
        starts, users = runs(said)
        return cls(said[starts], users, len(table))


@dataclass(frozen=True, eq=False)
class WordTable:
    """The hashes of the commonest words that two users or more said. A word's level is the log2 of its users."""

    words: Array
    levels: Array
    common_level: int

    def levels_of(self, hashes: Array) -> Array:
        """It is 0 for a word that the table lacks."""
        return looked_up(self.words, self.levels, hashes & _WORD)

    def encode(self) -> bytes:
        return codec.encode([self.words, self.levels, self.common_level])

    @classmethod
    def decode(cls, data: bytes) -> "WordTable":
        return cls(*codec.decode(data))


def word_table(counts: Sequence[WordUsers], team: Team) -> WordTable:
    """A collective operation, which gives every seat the same table. No user may be in two of the `counts`."""
    with team.phase("words", "counts"):
        own_words, own_users = end_to_end([(np.zeros(0, np.uint64), np.zeros(0, int)), *(each[:2] for each in counts)])
        words, users = at_owners(team, own_words, own_users)
        levels = np.searchsorted(_POWERS, users, "right").astype(np.uint8)
        sums = team.sum(np.append(np.bincount(levels, minlength=32), sum(each.messages for each in counts)))
        too_many = np.cumsum(sums[-2::-1]) > MOST_WORDS
        kept = levels >= max(1, too_many.sum())
        words, levels = team.combine([words[kept], levels[kept]], end_to_end)
    order, common_level = np.argsort(words), (int(sums[-1]) // COMMON_IN_MESSAGES).bit_length() - 1
    return WordTable(words[order], levels[order], max(LEAST_COMMON_LEVEL, common_level))
