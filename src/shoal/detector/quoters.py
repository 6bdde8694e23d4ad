"""Tells the people who report, quote or mock a raid from those who carry it out.

Both have its words, so each actor is compared with the candidate's core. Periods, queries and long results all ask
here. See journal/quoters.md.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.keyed_sum import KeyedRequest
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import ALIKE, FEWEST_MEMBERS, LONG_TEXT, MINORITY
from shoal.detector.confirm.tally import FEW_LINES
from shoal.detector.index.tokens import PASSING
from shoal.detector.raid_core import MOST_COUNTED, NEARLY_ALL, ActorPosts, RaidCore, script_of
from shoal.detector.raid_sides import RaidSides

FAIR_SHARE = 0.5
"""Whoever posts less than this share of what the core's members do has posted seldom."""
PROMPT_S = 300


class Quoters(NamedTuple):
    """For each actor: whether they are out, and whether that is because each post `is_quotation` of the script.

    One who `is_prompt` is a regular, and quoted it during the raid, or soon after. One who `is_padder` is shown to
    be a raider by the words that they add to its fixed text, however they differ from the core otherwise.
    """

    is_out: Array
    is_quotation: Array
    is_prompt: Array
    is_padder: Array
    is_author: Array
    """Whether they wrote the line that the others replay."""


def quoters(posts: ActorPosts, team: Team, *riders: KeyedRequest) -> Quoters:
    """A collective operation. Whoever posted seldom is out if their words or talk set them apart from the core.

    The `riders` are other sums, which travel with its first.
    """
    script, of_actor, of_post = script_of(posts, team, *riders), posts.candidate, posts.candidate[posts.actor]
    core, is_silent = RaidCore.of(posts, script, team), posts.other_talk == 0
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
    is_pasted = script.pastes & is_seldom
    is_plain = posts.has_only(is_marked) & is_seldom & ~is_pasted
    answers = posts.has_only(adds | is_marked) & is_seldom & can_tell & ~(is_plain | is_pasted)
    is_crew, is_padder, is_late = RaidSides(posts, script, core, answers, is_plain, is_seldom).settled(team)
    answers = is_pasted | (is_plain | answers) & ~is_crew
    is_script = (posts.is_copy | script.is_fixed[of_post]) & (script.added == 0)
    is_talker = _is_unlike_repeaters(posts, ~posts.has_any(is_script), core.repeaters)
    is_quotation = answers & posts.has_only(has_script) | is_late & posts.has_only(script.brought >= LONG_TEXT)
    is_padder &= script.is_fixed[of_actor] & posts.has_only(has_script)
    is_prompt = posts.at_home & (posts.last_second <= core.last_second[of_actor] + PROMPT_S)
    is_author = (2 * core.replayers > core.everybody)[of_actor] & (posts.posts == 1) & posts.has_one_room
    is_out = answers | is_talker & ~is_padder | is_late | is_author
    return Quoters(is_out, is_quotation, is_quotation & is_prompt, is_padder, is_author)


def _is_unlike_repeaters(posts: ActorPosts, has_own_text: Array, repeaters: Array) -> Array:
    """Whether each actor posted once and chats, in a way that nearly none do of those who post twice, or thrice."""
    everybody, *by_manner = repeaters
    nearly_all = np.maximum(FEWEST_MEMBERS, NEARLY_ALL * everybody)
    are_silent, are_reticent, are_away = ((each >= nearly_all).any(0)[posts.candidate] for each in by_manner)
    is_talker = are_silent & (posts.other_talk > 0) | are_reticent & (posts.other_talk > 2 * FEW_LINES)
    return np.asarray((posts.posts == 1) & (is_talker | are_away & posts.at_home & has_own_text))


def _most_words(histogram: Array) -> Array:
    """Twice as many as nearly all of the core's posts have."""
    usual = (np.cumsum(histogram, 0) < NEARLY_ALL * histogram.sum(0)).sum(0)
    return np.where(usual < MOST_COUNTED, 2 * usual, np.inf)
