"""Tells the people who report, quote or mock a raid from those who carry it out.

Both have its words, so each actor is compared with the candidate's *core*: actors who did something that a quoter does
not. The core is known by its own number, and not by its share of the actors, so any number of quoters leaves it as it
is. Periods, queries and long results all ask here. See journal/quoters.md.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives.keyed_sum import AllReduce, Ask
from shoal.collectives.team import Team, add
from shoal.detector.confirm.profile import ALIKE, FEWEST_MEMBERS, LONG_TEXT, MINORITY, MOST
from shoal.detector.confirm.tally import FEW_LINES, keys_of
from shoal.detector.index.tokens import PASSING, is_address, message_of, word_of

NEARLY_ALL = 0.9
FAIR_SHARE = 0.5
"""Whoever posts less than this share of what the core's members do has posted seldom."""
FEWEST_BARE = 0.05
"""In a very large group that adds words of its own, this share may have added none by chance."""
REACTION_S = 3
"""Nobody reads a post and answers it in so few seconds."""
BURST_S = 60
MOST_COUNTED = 15
"""A core whose posts have so many unshared words has no script that anybody could add to."""


class ActorPosts(NamedTuple):
    """One seat's part in so many `candidates`. An actor is one user in one of them.

    The columns from `candidate` to `at_home` have an item for each actor, in order of candidate. `second` is when they
    began, and one `at_home` also chats where they post. The next four have an item for each post that was read, in
    order of actor. A post `is_marked` if it is laid out as a quotation with an answer. `tokens` are those posts' words.
    """

    candidates: int
    candidate: Array
    posts: Array
    other_talk: Array
    second: Array
    at_home: Array
    actor: Array
    room: Array
    is_copy: Array
    is_marked: Array
    tokens: Array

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


class Quoters(NamedTuple):
    """For each actor: whether they are out, and whether that is because each post `is_quotation` of the script."""

    is_out: Array
    is_quotation: Array


class _Script(NamedTuple):
    """Whether each candidate's text `is_fixed`, and which actors are its core. For each post: its words that are the
    core's script, those that the rest of the core never says, and those that it `echoed` from just one of them.
    """

    is_fixed: Array
    is_core: Array
    held: Array
    added: Array
    echoed: Array


class _Core(NamedTuple):
    """The team's counts for each candidate's core. `read` to `marked` are of the posts that were read, and `added` and
    `echoed` are histograms of those. `repeaters` is for `_is_unlike_repeaters`. For each of this seat's posts,
    `in_room` counts the core's in its room.
    """

    actors: Array
    posts: Array
    seconds: Array
    at_home: Array
    read: Array
    held: Array
    marked: Array
    added: Array
    echoed: Array
    repeaters: Array
    in_room: Array

    @classmethod
    def of(cls, posts: ActorPosts, script: _Script, team: Team) -> "_Core":
        is_core, in_core = script.is_core, script.is_core[posts.actor]
        of_post = posts.candidate[posts.actor[in_core]]
        manners = True, posts.other_talk == 0, posts.other_talk <= FEW_LINES, ~posts.at_home
        own = [
            *posts.of_actors(is_core, is_core * posts.posts, is_core * posts.second, is_core & posts.at_home),
            *posts.of_posts(in_core, in_core * script.held, in_core & posts.is_marked),
            *(_histogram(of_post, words[in_core], posts.candidates) for words in (script.added, script.echoed)),
            np.stack([posts.of_actors(*((posts.posts > most) & each for each in manners)) for most in (1, PASSING)], 1),
        ]
        sums = AllReduce(own, lambda parts: [add(list(each)) for each in zip(*parts, strict=True)])
        in_room, _ = team.ask(Ask.scrambled(keys_of(posts.candidate[posts.actor], posts.room), in_core, _whole), sums)
        return cls._make([*sums.whole, in_room])

    @property
    def is_varied(self) -> Array:
        """Whether any of its posts has a word that the rest of it never says."""
        return np.asarray(self.added[1:].any(0))


def quoters(posts: ActorPosts, team: Team) -> Quoters:
    """A collective operation. Whoever posted seldom is out if their words or talk set them apart from the core."""
    script, of_actor, of_post = _script(posts, team), posts.candidate, posts.candidate[posts.actor]
    core, is_silent = _Core.of(posts, script, team), posts.other_talk == 0
    has_script = script.held >= np.maximum(LONG_TEXT, ALIKE * core.held / np.maximum(core.read, 1))[of_post]
    adds = script.added > (_most_words(core.added) + core.is_varied)[of_post]
    adds |= (script.echoed > 1 + _most_words(core.echoed)[of_post]) & ~posts.is_copy
    adds &= has_script | ~(posts.is_copy | is_silent[posts.actor])  # or else it is another of the campaign's lines
    is_marked = posts.is_marked & (core.marked <= MINORITY * core.read)[of_post] & (script.added > 0)

    # Where the core's own texts differ, a member may have new words by chance, so a second sign is needed.
    is_regular = posts.at_home & (core.at_home <= MINORITY * core.actors)[of_actor]
    can_tell = script.is_fixed[of_actor] | is_regular | ~(is_silent | script.is_core | core.is_varied[of_actor])
    is_seldom = (posts.posts <= PASSING) | (posts.posts * core.actors[of_actor] < FAIR_SHARE * core.posts[of_actor])
    usual = np.round(core.posts / np.maximum(core.actors, 1))[of_actor]
    is_seldom &= ~(is_silent & (usual > 1) & (posts.posts >= usual))  # they come only to do all that the core does
    is_plain = posts.has_only(is_marked) & is_seldom
    answers = posts.has_only(adds | is_marked) & is_seldom & can_tell & ~is_plain
    answers = is_plain | answers & ~_is_second_crew(posts, answers, core, team)
    is_script = (posts.is_copy | script.is_fixed[of_post]) & (script.added == 0)
    is_talker = _is_unlike_repeaters(posts, ~posts.has_any(is_script), core.repeaters)
    return Quoters(answers | is_talker, answers & posts.has_only(has_script))


def _script(posts: ActorPosts, team: Team) -> _Script:
    """The core is those who post nothing but what nearly everybody's post holds. Failing five of them, it is those who
    post again and again, then those who say nothing else, and at last everybody.
    """
    word, actor = word_of(posts.tokens), posts.actor[message_of(posts.tokens)]
    of_token, everybody = posts.candidate[actor], posts.has_any(np.ones(len(posts.actor), bool))
    repeats, copies = everybody & (posts.posts > PASSING), posts.has_any(posts.is_copy)
    kinds = np.stack([everybody, copies, repeats, everybody & (posts.other_talk == 0)])
    sizes = AllReduce(posts.of_actors(*kinds), add)
    said = kinds.T[actor] & (firsts(word) | firsts(actor))[:, None]
    voices, _ = team.ask(Ask.scrambled(keys_of(of_token, word), said, _whole), sizes)
    by_all, by_copiers, by_repeaters, by_silent = voices.T
    actors, copiers, repeaters, silent = sizes.whole

    is_usual = (by_all >= MOST * actors[of_token]) | (by_copiers >= 2 * FEWEST_MEMBERS)  # five may agree by chance
    is_refrain = np.where(
        copiers[of_token] >= FEWEST_MEMBERS,
        (by_copiers >= NEARLY_ALL * copiers[of_token]) & is_usual,
        by_all >= NEARLY_ALL * actors[of_token],
    )
    is_bare = posts.has_any(posts.words(~is_refrain & ~is_address(word)) == 0)
    bare, bare_repeaters = team.agree(posts.of_actors(is_bare, is_bare & repeats), add)
    has_repeaters = repeaters >= FEWEST_MEMBERS
    is_no_accident = np.where(
        has_repeaters,
        (bare_repeaters >= MINORITY * repeaters) | (bare >= MINORITY * actors),
        bare >= FEWEST_BARE * actors,
    )
    has_bare = (bare >= FEWEST_MEMBERS) & is_no_accident
    ways = np.stack([has_bare, has_repeaters, silent >= FEWEST_MEMBERS])
    is_core = np.select(list(ways[:, posts.candidate]), [is_bare, *kinds[2:]], everybody)
    beside_bare = by_repeaters * (by_repeaters >= FEWEST_MEMBERS)
    voices = np.select(list(ways[:, of_token]), [beside_bare, by_repeaters, by_silent], by_all) - is_core[actor]
    is_added, is_echo = ~is_refrain & (voices <= 0), ~is_refrain & (voices == 1)
    return _Script(has_bare, is_core, *map(posts.words, (~is_added, is_added & ~is_address(word), is_echo)))


def _is_unlike_repeaters(posts: ActorPosts, has_own_text: Array, repeaters: Array) -> Array:
    """Whether each actor posted once and chats, in a way that nearly none do of those who post twice, or thrice."""
    everybody, *by_manner = repeaters
    nearly_all = np.maximum(FEWEST_MEMBERS, NEARLY_ALL * everybody)
    are_silent, are_reticent, are_away = ((each >= nearly_all).any(0)[posts.candidate] for each in by_manner)
    is_talker = are_silent & (posts.other_talk > 0) | are_reticent & (posts.other_talk > 2 * FEW_LINES)
    return np.asarray((posts.posts == 1) & (is_talker | are_away & posts.at_home & has_own_text))


def _is_second_crew(posts: ActorPosts, answers: Array, core: _Core, team: Team) -> Array:
    """Whether each actor is one of several who add words, and are not merely answering.

    Any accounts are such a crew if they begin in one burst with the core. Strangers to their rooms are also one if they
    begin as early, go to rooms of their own or do nothing but post twice, or if they say nothing else and dwarf it.
    """
    is_stranger = answers & (~posts.at_home | (posts.other_talk <= FEW_LINES))  # a greeting makes no regular
    is_silent = answers & (posts.other_talk == 0)
    lag = posts.second - (core.seconds // np.maximum(core.actors, 1))[posts.candidate]
    is_early, is_close = answers & (lag <= REACTION_S), answers & (np.abs(lag) <= BURST_S / 2)
    is_elsewhere = posts.has_any(core.in_room == 0)  # where a talker may have gone to find the moderators
    is_unprompted = is_stranger & np.where(is_elsewhere, posts.other_talk <= FEW_LINES, is_early)
    is_unprompted |= is_silent & (posts.posts > 1)
    own = posts.of_actors(answers, is_stranger, is_silent, is_unprompted, is_early, is_close)
    everybody, strangers, silent, unprompted, early, close = team.agree(own, add)
    is_burst = (early > MINORITY * everybody) & (close >= np.maximum(FEWEST_MEMBERS, MOST * everybody))
    is_crew = (unprompted > MINORITY * strangers) & (strangers >= MOST * everybody)
    is_crew |= (core.actors <= MINORITY * silent) & (silent > NEARLY_ALL * everybody)
    is_crew &= strangers >= FEWEST_MEMBERS
    of = posts.candidate
    return np.asarray(is_close & is_burst[of] | is_stranger & is_crew[of])


def _histogram(candidate: Array, words: Array, count: int) -> Array:
    """Numbers of words x candidates."""
    cells = np.minimum(words, MOST_COUNTED) * count + candidate
    return np.bincount(cells, minlength=(MOST_COUNTED + 1) * count).reshape(MOST_COUNTED + 1, count)


def _most_words(histogram: Array) -> Array:
    """Twice as many as nearly all of the core's posts have."""
    usual = (np.cumsum(histogram, 0) < NEARLY_ALL * histogram.sum(0)).sum(0)
    return np.where(usual < MOST_COUNTED, 2 * usual, np.inf)


def _whole(_: Array, totals: Array) -> Array:
    return totals.astype(np.int32)
