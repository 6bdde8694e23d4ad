"""Whose side those are on who add words to a raid's text. One post seldom tells, but several people's posts do.

Each rule gives this seat's counts, and what follows from the team's. So all the rules share one sum.
"""

from collections.abc import Callable

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team, add
from shoal.detector.confirm.profile import FEWEST_MEMBERS, MINORITY, MOST, PHRASE
from shoal.detector.confirm.tally import FEW_LINES
from shoal.detector.pasting import REACTION_S
from shoal.detector.raid_core import MOST_COUNTED, NEARLY_ALL, ActorPosts, RaidCore, RaidText

BURST_S = 60
FIRST_REPORT_S = 12
"""Few people report a raid within so many seconds of its first post."""
FEWEST_ALIKE = 3
"""So many people seldom all write answers of one length."""
FEWEST_UNRELATED = 8
"""So many people seldom answer one thing with no word in common."""

_Rule = tuple[Array, Callable[[Array], Array]]
"""Counts x candidates; and whom the rule names, given counts x actors."""


class RaidSides:
    """An actor `answers` if they add words to the core's text, unless that `is_plain` from the layout."""

    def __init__(
        self, posts: ActorPosts, script: RaidText, core: RaidCore, answers: Array, is_plain: Array, is_seldom: Array
    ) -> None:
        self._posts, self._script, self._core = posts, script, core
        self._answers, self._is_plain, self._is_seldom = answers, is_plain, is_seldom
        self._in_core = core.actors[posts.candidate]
        self._lag = posts.second - core.seconds[posts.candidate] // np.maximum(self._in_core, 1)
        self._is_early, self._is_close = self._lag <= REACTION_S, np.abs(self._lag) <= BURST_S / 2
        self._is_elsewhere = posts.has_any(core.in_room == 0)  # where a talker may have gone to find the moderators
        greets, talks = (2 * each[posts.candidate] > self._in_core for each in (core.at_home, core.talkers))
        self._is_like_core = (posts.other_talk <= greets * FEW_LINES) | talks & ~posts.at_home & ~self._is_elsewhere
        is_gathered = posts.has_only(core.all_in_room >= FEWEST_MEMBERS)
        self._seeks_help = self._is_elsewhere & ~posts.at_home & (posts.other_talk > 0) & (is_gathered | ~talks)
        self._is_noise = answers & posts.has_only((script.shared == 0) & (script.added > 0))
        self._added = np.zeros(len(answers), np.int64)
        np.maximum.at(self._added, posts.actor, script.added)

    def settled(self, team: Team) -> tuple[Array, Array, Array]:
        """A collective operation. Who is a raider after all, whose words alone show that, and who else only answers."""
        by_manner = self._second_crew(), self._few_in_step(), self._later_wave(), self._spreaders(), self._padders()
        by_words = self._padding_regulars(), self._second_script()
        counts, outcomes = zip(*by_manner, *by_words, self._late_regulars(), strict=True)
        totals = np.split(team.agree(np.concatenate(counts), add), np.cumsum(list(map(len, counts)))[:-1])
        *crews, is_late = (named(its[:, self._posts.candidate]) for named, its in zip(outcomes, totals, strict=True))
        is_crew = np.asarray(np.any(crews, 0))
        return is_crew, np.asarray(np.any(crews[len(by_manner) :], 0)), is_late & ~is_crew

    def _second_crew(self) -> _Rule:
        """Any five accounts that begin in one burst with the core. Strangers to their rooms need only begin as early,
        go to rooms of their own or do nothing but post twice, or say nothing else and dwarf it.

        Regulars who follow such a crew are its reporters, unless many regulars lead it too.
        """
        posts, answers = self._posts, self._answers
        is_stranger = answers & (~posts.at_home | (posts.other_talk <= FEW_LINES))  # a greeting makes no regular
        is_silent, is_close = answers & (posts.other_talk == 0), answers & self._is_close
        is_unprompted = is_stranger & np.where(self._is_elsewhere, posts.other_talk <= FEW_LINES, self._is_early)
        is_unprompted &= ~self._seeks_help
        is_unprompted |= is_silent & (posts.posts > 1)
        is_regular = answers & posts.at_home & (self._core.at_home[posts.candidate] <= MINORITY * self._in_core)
        is_first = self._is_early & (posts.second <= self._core.first_second[posts.candidate] + FIRST_REPORT_S)
        is_leading = is_regular & np.where(self._is_elsewhere, self._is_early | is_unprompted, is_first)

        def named(totals: Array) -> Array:
            everybody, strangers, silent, unprompted, early, close, leading, regulars = totals
            is_burst = (early > MINORITY * everybody) & (close >= np.maximum(FEWEST_MEMBERS, MOST * everybody))
            is_crew = (unprompted > MINORITY * strangers) & (strangers >= MOST * everybody)
            is_crew |= (self._in_core <= MINORITY * silent) & (silent > NEARLY_ALL * everybody)
            is_in = is_close & is_burst | is_stranger & is_crew & (strangers >= FEWEST_MEMBERS)
            return np.asarray(is_in & (~is_regular | is_leading | (leading > MINORITY * regulars)))

        in_burst = answers & self._is_early, is_close, is_leading, is_regular
        return posts.of_actors(answers, is_stranger, is_silent, is_unprompted, *in_burst), named

    def _few_in_step(self) -> _Rule:
        """Any number of accounts like the core's, if the core is one burst and they are no later in it."""
        is_alike, is_core = self._answers & self._is_like_core, self._script.is_core
        is_close = is_alike & self._is_close

        def named(totals: Array) -> Array:
            alike, close, lags, core_close, core_lags = totals
            error = (close >= FEWEST_ALIKE) * np.sqrt(1 / np.maximum(close, 1) + 1 / np.maximum(core_close, 1))
            is_in_step = lags <= close * np.maximum(REACTION_S, core_lags / np.maximum(core_close, 1)) * (1 + error)
            return np.asarray(is_close & is_in_step & (close >= MOST * alike) & (core_close >= MOST * self._in_core))

        in_burst = is_core & self._is_close
        columns = is_alike, is_close, is_close * self._lag, in_burst, in_burst * np.abs(self._lag)
        return self._posts.of_actors(*columns), named

    def _later_wave(self) -> _Rule:
        """Accounts like the core's that come in a burst of their own, when there is nothing new to answer."""
        posts, is_alike = self._posts, (self._answers | self._is_plain) & self._is_like_core
        wait = posts.second - self._core.last_second[posts.candidate]
        is_late = is_alike & (wait > BURST_S)

        def named(totals: Array) -> Array:
            alike, late = totals[:2]
            mean, square = totals[2:] / np.maximum(late, 1)
            is_burst = square - mean**2 <= (BURST_S / 3) ** 2
            return np.asarray(is_late & is_burst & (late >= np.maximum(FEWEST_MEMBERS, MOST * alike)))

        return posts.of_actors(is_alike, is_late, is_late * wait, is_late * wait**2), named

    def _padders(self) -> _Rule:
        """People who answer one thing have words in common, in any language, and random padding has none.

        Regulars must also outnumber the core, and post while it does.
        """
        posts, answers, is_noise, added = self._posts, self._answers, self._is_noise, self._added
        is_alike = answers & self._is_like_core
        pads, is_meanwhile = is_alike & is_noise, answers & (posts.second <= self._core.last_second[posts.candidate])

        def named(totals: Array) -> Array:
            alike, padders, words, squares, everybody, noisy, meanwhile = totals
            fewest = np.where(padders * squares == words**2, FEWEST_ALIKE, FEWEST_MEMBERS)
            are_all = noisy >= np.maximum(2 * np.maximum(FEWEST_MEMBERS, self._in_core), MOST * everybody)
            are_all &= meanwhile > MINORITY * everybody
            return np.asarray(is_alike & (padders >= np.maximum(fewest, MOST * alike)) | answers & are_all)

        columns = is_alike, pads, pads * added, pads * added**2, answers, is_noise, is_meanwhile
        return posts.of_actors(*columns), named

    def _padding_regulars(self) -> _Rule:
        """Anybody at any time, if the words that they add are nobody else's, and several others do likewise.

        Eight must add a phrase each, or the same number of words. Five do if that is several, and few others answer.
        """
        is_noise, added = self._is_noise, np.minimum(self._added, MOST_COUNTED)
        is_wordy = self._answers & (added > PHRASE)

        def named(totals: Array) -> Array:
            (everybody, wordy), by_length = totals[:2], totals[2:]
            alike, noisy = by_length[added, np.arange(len(added))], by_length[int(PHRASE) + 1 :].sum(0)
            fewest = np.where((added > 1) & (alike >= MOST * everybody), FEWEST_MEMBERS, FEWEST_UNRELATED)
            are_alike = alike >= np.maximum(fewest, MOST * np.where(added > 1, by_length[2:].sum(0), everybody))
            are_many = noisy >= np.maximum(FEWEST_UNRELATED, MOST * wordy)
            return np.asarray(is_noise & (are_alike | is_wordy & are_many))

        by_length = (is_noise & (added == words) for words in range(MOST_COUNTED + 1))
        return self._posts.of_actors(self._answers, is_wordy, *by_length), named

    def _second_script(self) -> _Rule:
        """Accounts that all add one link, or that say nothing else and all add the same words, have a script too."""
        posts, script, answers = self._posts, self._script, self._answers
        is_silent = answers & (posts.other_talk == 0)
        copies = is_silent & posts.has_only(posts.is_copy)
        chants = copies & posts.has_only((script.chanted == script.added) & (script.added > 0))
        of_post = posts.candidate[posts.actor]
        is_uncut = script.held * self._core.read[of_post] >= self._core.held[of_post]  # a cut link is another link
        is_scripted = is_silent[posts.actor] | (script.shared == script.added)
        pushes = answers & posts.has_only((script.pushed > 0) & is_uncut & is_scripted)

        def named(totals: Array) -> Array:
            everybody, silent = totals
            return np.asarray(chants | pushes | copies & (silent > NEARLY_ALL * everybody))

        return posts.of_actors(answers, is_silent), named

    def _spreaders(self) -> _Rule:
        """Regulars who outnumber the core, begin as early, and bring its text to many rooms where it has not been."""
        posts, answers = self._posts, self._answers
        brings = answers & posts.has_only((self._core.in_room == 0) & (self._core.all_in_room < FEWEST_MEMBERS))

        def named(totals: Array) -> Array:
            everybody, bringers, early = totals
            return np.asarray(answers & (bringers >= 2 * self._in_core) & (early > MINORITY * everybody))

        return posts.of_actors(answers, brings, answers & self._is_early), named

    def _late_regulars(self) -> _Rule:
        """Regulars with words of their own, who as a whole come after a burst of visitors has ended.

        This needs no fixed text, so it also holds where every raider adds words. If some regulars are in the burst's
        first half, the raid has regulars' accounts too, and only those who come after its end are named.
        """
        posts, visitors = self._posts, self._core.visitors[self._posts.candidate]
        lag = posts.second - self._core.visitors_seconds[posts.candidate] // np.maximum(visitors, 1)
        is_regular = posts.at_home & self._is_seldom & posts.has_only(self._script.native > 0)

        def named(totals: Array) -> Array:
            regulars, ahead, lags, distances = totals
            to_end = 2 * distances / np.maximum(visitors, 1)
            is_burst = (visitors >= FEWEST_MEMBERS) & (to_end <= BURST_S)
            is_after = lag > REACTION_S + np.where(ahead > (1 - NEARLY_ALL) * regulars, to_end, -to_end)
            return np.asarray(is_regular & is_burst & (lags > regulars * (to_end + REACTION_S)) & is_after)

        columns = is_regular, is_regular & (lag <= 0), is_regular * lag, ~posts.at_home * np.abs(lag)
        return posts.of_actors(*columns), named
