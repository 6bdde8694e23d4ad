"""Finds the people who all send one shortened quotation of a raid.

A summary keeps few of a text's keys, so such people may share none with the raid, and be a candidate of their own.
"""

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import ALIKE, FEWEST_MEMBERS, LONG_TEXT, MINORITY, MOST
from shoal.detector.confirm.tally import keys_of
from shoal.detector.index.tokens import PASSING, is_address, message_of, word_of
from shoal.detector.long.summary import HOUR_S
from shoal.detector.raid_core import ActorPosts


def retellers(posts: ActorPosts, has_page: Array, team: Team) -> Array:
    """A collective operation. Whether each actor is one of a candidate of regulars who add words to most of a script
    that outsiders have just posted. Nobody is whose post `has_page`, which would be a link of their own.
    """
    is_regular = posts.at_home & (posts.posts <= PASSING) & posts.has_only(~has_page)
    actors, regulars, at_home = team.sum(posts.of_actors(np.ones_like(is_regular), is_regular, posts.at_home))
    is_raid = (actors >= FEWEST_MEMBERS) & (at_home <= MINORITY * actors)
    is_crowd = (regulars >= FEWEST_MEMBERS) & (2 * regulars > actors)
    is_reteller = np.zeros_like(is_regular)
    if not (is_raid.any() and is_crowd.any()):
        return is_reteller
    candidate, word = _refrains(posts, np.where(is_raid | is_crowd, MOST * actors, np.inf), team)
    if not len(pairs := _retold(candidate, word, is_crowd, is_raid)):
        return is_reteller
    edges = np.full((2, posts.candidates), -np.inf)
    for edge, seconds in zip(edges, (-posts.second, posts.last_second), strict=True):
        np.maximum.at(edge, posts.candidate, seconds)
    minus_first, last = team.agree(edges, lambda parts: np.max(parts, 0))
    for crowd, raid in pairs.tolist():
        is_after = (posts.second > -minus_first[raid]) & (posts.second < last[raid] + HOUR_S)
        is_reteller |= is_regular & (posts.candidate == crowd) & is_after
    return is_reteller


def _refrains(posts: ActorPosts, fewest_sayers: Array, team: Team) -> tuple[Array, Array]:
    """Candidates, and the words that so many of their actors say."""
    word, actor = word_of(posts.tokens), posts.actor[message_of(posts.tokens)]
    candidate = posts.candidate[actor]
    sayers = team.keyed(keys_of(candidate, word), firsts(word) | firsts(actor), lambda _, totals: totals)
    own = np.unique(np.column_stack([candidate, word.astype(np.int64)])[sayers >= fewest_sayers[candidate]], axis=0)
    every = team.combine(own, lambda parts: np.unique(np.concatenate(parts), axis=0), np.asarray)
    return every[:, 0], every[:, 1].astype(np.uint64)


def _retold(candidate: Array, word: Array, is_crowd: Array, is_raid: Array) -> Array:
    """Pairs of a crowd and a raid, where the crowd's refrain has most of the raid's, and other words too."""
    is_plain = ~is_address(word)
    words, column = np.unique(word[is_plain], return_inverse=True)
    cells = np.ones(len(column), np.int64), (candidate[is_plain], column)
    has = scipy.sparse.csr_array(cells, shape=(len(is_crowd), len(words) + 1))
    common, length = (has @ has.T).tocoo(), np.bincount(candidate[is_plain], minlength=len(is_crowd))
    crowd, raid = common.coords
    is_retold = (common.data >= np.maximum(LONG_TEXT, ALIKE * length[raid])) & (common.data < length[crowd])
    return np.asarray(np.column_stack([crowd, raid])[is_retold & is_crowd[crowd] & is_raid[raid]])
