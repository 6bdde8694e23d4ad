"""A candidate's *core*: the actors who did something that a quoter does not, and what their posts have in common.

The core is known by its own number, and not by its share of the actors, so any number of quoters leaves it as it is.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives.keyed_sum import AllReduce, Ask, KeyedRequest
from shoal.collectives.team import Team, add
from shoal.detector.confirm.profile import FEWEST_MEMBERS, MINORITY, MOST
from shoal.detector.confirm.tally import FEW_LINES, keys_of
from shoal.detector.index.tokens import PASSING, is_address, message_of, word_of
from shoal.detector.pasting import Pasting

NEARLY_ALL = 0.9
FEWEST_BARE = 0.05
"""In a very large group that adds words of its own, this share may have added none by chance."""
CHANCE_SHARE = 0.05
"""Where very many add random words, this share of them may draw the same one."""
FEWEST_PADDERS = 3
"""With fewer, a post that others contain may be only the script's shortest version."""
MOST_COUNTED = 15
"""A core whose posts have so many unshared words has no script that anybody could add to."""


class ActorPosts(NamedTuple):
    """One seat's part in so many `candidates`. An actor is one user in one of them.

    The columns from `candidate` to `at_home` have an item for each actor, in order of candidate. They posted from
    `second` to `last_second`, and one `at_home` also chats where they post. The next four have an item for each post
    that was read, in order of actor. A post `is_marked` if it is laid out as a quotation with an answer. `tokens` are
    those posts' words. Only their other messages show whether each actor `has_one_room`, or `replays` other copied
    texts and goes to several other rooms.
    """

    candidates: int
    candidate: Array
    posts: Array
    other_talk: Array
    second: Array
    last_second: Array
    at_home: Array
    actor: Array
    room: Array
    is_copy: Array
    is_marked: Array
    tokens: Array
    replays: Array | bool = False
    has_one_room: Array | bool = False

    def of_actors(self, *columns: Array) -> Array:
        """Columns x candidates: the totals of values that each actor has."""
        return np.array([np.bincount(self.candidate, column, self.candidates) for column in columns], np.int64)

    def of_posts(self, *columns: Array) -> Array:
        """The same for values that each post has."""
        return self.of_actors(*(np.bincount(self.actor, column, len(self.candidate)) for column in columns))

    def has_any(self, posts: Array) -> Array:
        """Whether each actor has one of these posts."""
        return np.bincount(self.actor[posts], minlength=len(self.candidate)) > 0

    def has_only(self, posts: Array) -> Array:
        return np.asarray(self.has_any(posts) & ~self.has_any(~posts))

    def words(self, tokens: Array) -> Array:
        """How many of these tokens each post has."""
        return np.bincount(message_of(self.tokens[tokens]), minlength=len(self.actor))


class RaidText(NamedTuple):
    """Whether each candidate's text `is_fixed`, and which actors are its core. For each post: its words that are the
    core's script, those that the rest of the core never says, and those that it `echoed` from just one of them.
    Of its added words, so many are `shared` with other actors, or `chanted` by many who say nothing else, or are links
    that several have `pushed`. Most of the actors who are not at home have `brought` so many of its words, and few of
    them say those that are `native`. An actor who `pastes` only repeats another's padded post.
    """

    is_fixed: Array
    is_core: Array
    held: Array
    added: Array
    echoed: Array
    shared: Array
    chanted: Array
    pushed: Array
    brought: Array
    native: Array
    pastes: Array


class RaidCore(NamedTuple):
    """The team's counts for each candidate's core. `read` to `marked` are of the posts that were read, and `added` and
    `echoed` are histograms of those. `repeaters` counts, by their manner, all who post twice and thrice, and `visitors`
    all who are not at home. For each of this seat's posts, `in_room` counts the core's in its room, and `all_in_room`
    everybody's. `everybody` and `replayers` count all actors too.
    """

    actors: Array
    posts: Array
    seconds: Array
    at_home: Array
    talkers: Array
    visitors: Array
    visitors_seconds: Array
    everybody: Array
    replayers: Array
    read: Array
    held: Array
    marked: Array
    added: Array
    echoed: Array
    repeaters: Array
    first_second: Array
    last_second: Array
    in_room: Array
    all_in_room: Array

    @classmethod
    def of(cls, posts: ActorPosts, script: RaidText, team: Team) -> "RaidCore":
        is_core, in_core = script.is_core, script.is_core[posts.actor]
        of_post = posts.candidate[posts.actor[in_core]]
        manners = True, posts.other_talk == 0, posts.other_talk <= FEW_LINES, ~posts.at_home
        own = [
            *posts.of_actors(is_core, is_core * posts.posts, is_core * posts.second, is_core & posts.at_home),
            *posts.of_actors(is_core & (posts.other_talk > 0), ~posts.at_home, ~posts.at_home * posts.second),
            *posts.of_actors(everybody := np.ones_like(is_core), everybody & posts.replays),
            *posts.of_posts(in_core, in_core * script.held, in_core & posts.is_marked),
            *(_histogram(of_post, words[in_core], posts.candidates) for words in (script.added, script.echoed)),
            np.stack([posts.of_actors(*((posts.posts > most) & each for each in manners)) for most in (1, PASSING)], 1),
        ]
        edges = np.full((2, posts.candidates), -(1 << 62))
        for edge, seconds in zip(edges, (-posts.second, posts.last_second), strict=True):
            np.maximum.at(edge, posts.candidate[is_core], seconds[is_core])
        sums, whose = AllReduce([*own, edges], _sums_and_latest), np.column_stack([in_core, np.ones_like(in_core)])
        in_room, _ = team.ask(Ask.scrambled(keys_of(posts.candidate[posts.actor], posts.room), whose, _whole), sums)
        *totals, (minus_first, last) = sums.whole
        return cls._make([*totals, -minus_first, last.clip(0), *in_room.T])

    @property
    def is_varied(self) -> Array:
        """Whether any of its posts has a word that the rest of it never says."""
        return np.asarray(self.added[1:].any(0))


def script_of(posts: ActorPosts, team: Team, *riders: KeyedRequest) -> RaidText:
    """The core is those who post nothing but what nearly everybody's post holds. Failing five of them, it is those who
    post again and again, then those who say nothing else, and at last everybody.
    """
    word, actor = word_of(posts.tokens), posts.actor[message_of(posts.tokens)]
    of_token, everybody = posts.candidate[actor], posts.has_any(np.ones(len(posts.actor), bool))
    repeats, copies = everybody & (posts.posts > PASSING), posts.has_any(posts.is_copy)
    kinds = np.stack([everybody, copies, repeats, everybody & (posts.other_talk == 0), everybody & ~posts.at_home])
    sizes = AllReduce(posts.of_actors(*kinds), add)
    said = kinds.T[actor] & (firsts(word) | firsts(actor))[:, None]
    words, pasting = keys_of(of_token, word), Pasting(posts.tokens, posts.second[posts.actor])
    asks = Ask.scrambled(words, said, _whole), pasting.sources(words, said[:, 0])
    voices, sources, *_ = team.ask(*asks, sizes, *riders)
    by_all, by_copiers, by_repeaters, by_silent, by_visitors = voices.T
    actors, copiers, repeaters, silent, visitors = sizes.whole

    is_usual = (by_all >= MOST * actors[of_token]) | (by_copiers >= 2 * FEWEST_MEMBERS)  # five may agree by chance
    is_refrain = np.where(
        copiers[of_token] >= FEWEST_MEMBERS,
        (by_copiers >= NEARLY_ALL * copiers[of_token]) & is_usual,
        by_all >= NEARLY_ALL * actors[of_token],
    )
    is_bare = posts.has_any(posts.words(~is_refrain & ~is_address(word)) == 0)
    is_padded, is_pasted = pasting.traced(sources, is_refrain, 2 * by_all <= actors[of_token])
    pastes = posts.has_only(is_pasted & ~posts.is_copy) & ~repeats
    bare, bare_repeaters, padders = team.agree(
        posts.of_actors(is_bare, is_bare & repeats, posts.has_any(is_padded)), add
    )
    pastes &= padders[posts.candidate] >= FEWEST_PADDERS
    has_repeaters = repeaters >= FEWEST_MEMBERS
    is_no_accident = np.where(
        has_repeaters,
        (bare_repeaters >= MINORITY * repeaters) | (bare >= MINORITY * actors),
        bare >= FEWEST_BARE * actors,
    )
    has_bare = (bare >= FEWEST_MEMBERS) & is_no_accident
    ways = np.stack([has_bare, has_repeaters, silent >= FEWEST_MEMBERS])
    is_core = np.select(list(ways[:, posts.candidate]), [is_bare, *kinds[2:4]], everybody) & ~pastes
    beside_bare = by_repeaters * (by_repeaters >= FEWEST_MEMBERS)
    voices = np.select(list(ways[:, of_token]), [beside_bare, by_repeaters, by_silent], by_all) - is_core[actor]
    is_added, is_echo = ~is_refrain & (voices <= 0), ~is_refrain & (voices == 1)
    is_own, of_visitors = is_added & ~is_address(word), by_visitors / np.maximum(visitors, 1)[of_token]
    is_native = (of_visitors < MINORITY) & ~is_address(word)
    is_shared = is_own & (by_all > np.maximum(1, CHANCE_SHARE * has_bare * (actors - bare))[of_token])
    is_chanted = is_own & (by_silent >= np.maximum(2 * FEWEST_MEMBERS, NEARLY_ALL * by_all))
    is_pushed = is_added & is_address(word) & (by_all >= FEWEST_PADDERS) & has_bare[of_token]
    sorts = ~is_added, is_own, is_echo, is_shared, is_chanted, is_pushed, of_visitors >= MOST, is_native
    return RaidText._make([has_bare, is_core, *map(posts.words, sorts), pastes])


def _histogram(candidate: Array, words: Array, count: int) -> Array:
    """Numbers of words x candidates."""
    cells = np.minimum(words, MOST_COUNTED) * count + candidate
    return np.bincount(cells, minlength=(MOST_COUNTED + 1) * count).reshape(MOST_COUNTED + 1, count)


def _whole(_: Array, totals: Array) -> Array:
    return totals.astype(np.int32)


def _sums_and_latest(parts: list[list[Array]]) -> list[Array]:
    *counts, seconds = zip(*parts, strict=True)
    return [*(add(list(each)) for each in counts), np.max(seconds, 0)]
