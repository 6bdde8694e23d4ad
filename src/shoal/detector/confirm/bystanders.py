"""Takes out of a group the people who have its words or moments without being part of it.

People quote a campaign to answer it, and they are taken out before it is judged. A campaign may also copy somebody's
line, or name them. Those are compared with the group as it was judged, which needs no further round.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, is_in, runs, union
from shoal.collectives.keyed_sum import KeyedRequest
from shoal.collectives.team import Team
from shoal.detector.confirm.manner import are_quotations
from shoal.detector.confirm.match import MatchedMessages, Matcher, id_of
from shoal.detector.confirm.profile import ALIKE, PHRASE
from shoal.detector.confirm.signature import Signatures
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.index.tokens import PASSING, Index, is_address, message_of, word_of
from shoal.detector.judge.features import NAMES
from shoal.detector.quoters import FAIR_SHARE, quoters
from shoal.detector.raid_core import ActorPosts

OTHER_ROOMS = 3
_LENGTH = NAMES.index("length")


class AddedWords(NamedTuple):
    """This seat's messages that quote a raid while it goes on, and its `padded` acts, each below its candidate."""

    quotations: Array = np.zeros(0, np.int64)
    padded: Array = np.zeros(0, np.int64)
    originals: Array = np.zeros(0, np.int64)
    """The messages that a candidate's members replay."""

    def with_padded(self, candidate: int, acts: Array) -> Array:
        """Those join a group that was judged without them, since they would make it look more like a crowd."""
        first, end = np.searchsorted(self.padded, [candidate << 32, candidate + 1 << 32])
        return union(acts, self.padded[first:end] % (1 << 32)) if end > first else acts


def without_quoters(
    index: Index, matches: MatchedMessages, signatures: Signatures, near: Array, team: Team, *riders: KeyedRequest
) -> tuple[MatchedMessages, AddedWords]:
    """A collective operation, on the candidates that have a link or a script for anybody to quote.

    It also reads the `near_acts`.
    A quotation is no act in any candidate. Otherwise people who answer in the same words would be a group of their own.
    """
    has_link = np.logical_or.reduceat(is_address(signatures.words), signatures.starts)
    is_quotable = ~signatures.by_ticks & (has_link | (signatures.fewest_words > 1) | (signatures.text > 0))
    acts = matches.candidate << 32 | matches.message
    read = np.sort(np.append(acts[is_quotable[matches.candidate]], near))
    candidate, message = np.divmod(read, 1 << 32)
    found = quoters(posts := _posts(index, len(is_quotable), candidate, message), team, *riders)
    is_quotation = is_in(matches.message, message[found.is_quotation[posts.actor]])
    [outsiders] = posts.of_actors(found.is_out & ~found.is_quotation & posts.has_any(is_in(read, acts)))
    matches = matches._replace(others=matches.others + outsiders)
    is_out = is_quotation | is_in(acts, read[found.is_out[posts.actor]])
    is_prompt, is_padded, is_original = (
        one[posts.actor] for one in (found.is_prompt, found.is_padder, found.is_author)
    )
    added = AddedWords(message[is_prompt], read[is_padded], message[is_original])
    return matches.without(is_out), added


def near_acts(index: Index, matches: MatchedMessages, signatures: Signatures, matcher: Matcher) -> Array:
    """Candidates, above other candidates' acts that hold their scripts, but too seldom or too late to make members."""
    scripts = np.flatnonzero(~signatures.by_ticks & ((signatures.fewest_words > PHRASE + 1) | (signatures.text > 0)))
    near = matcher.match(signatures.take(scripts).for_anybody(index.bins.shares))
    candidate = scripts[near.candidate]
    actor = candidate << 32 | index.user[near.message]
    times = runs(actor)[1]
    is_new = ~is_in(actor, matches.candidate << 32 | index.user[matches.message]) & (times.repeat(times) <= PASSING)
    return np.asarray((candidate << 32 | near.message)[is_new & is_in(near.message, matches.message)])


def _posts(index: Index, count: int, candidate: Array, message: Array) -> ActorPosts:
    starts, posts = runs(candidate << 32 | index.user[message])
    actor = np.repeat(np.arange(len(starts)), posts)
    visits, in_visit = runs(np.cumsum(firsts(actor) | firsts(index.room[message])))
    user = index.user[message[starts]]
    rooms, copies = (np.bincount(index.user[at], minlength=len(index.activity)) for at in (index.visits, index.copied))
    has_other_copies = copies[user] > np.bincount(actor[index.copied[message]], minlength=len(user))
    return ActorPosts(
        candidates=count,
        candidate=candidate[starts],
        posts=posts,
        other_talk=index.activity[user] - posts,
        second=np.minimum.reduceat(index.table.ts[index.row[message]], starts).astype(np.int64),
        last_second=np.maximum.reduceat(index.table.ts[index.row[message]], starts).astype(np.int64),
        at_home=np.bincount(actor[visits], index.in_room[message[visits]] > in_visit, len(starts)) > 0,
        replays=has_other_copies & (rooms[user] >= posts + OTHER_ROOMS),
        has_one_room=rooms[user] == 1,
        actor=actor,
        room=id_of(index.room[message]),
        is_copy=index.copied[message],
        is_marked=are_quotations(index, message),
        tokens=index.tokens_in(message),
    )


def without_bystanders(index: Index, verdict: Verdict, acts: Array) -> Array:
    """Of this seat's acts in a group, which are in order, those whose senders belong to it."""
    if not len(acts):
        return acts
    starts, counts = runs(index.user[acts])
    other_talk = index.activity[index.user[acts[starts]]] - counts
    is_talker = other_talk > verdict.most_talk
    if verdict.pattern == "timing":  # ordinary talk falls in a few of the moments by chance
        return np.asarray(acts[np.repeat(~is_talker | (counts > other_talk), counts)])
    is_own = np.ones(len(acts), bool) if verdict.is_raid else _are_own(index, verdict, acts, is_talker.repeat(counts))
    needed = np.where(is_talker, max(2, FAIR_SHARE * verdict.repeats), 1)
    return np.asarray(acts[np.repeat(np.add.reduceat(is_own, starts, dtype=np.int64) >= needed, counts)])


def _are_own(index: Index, verdict: Verdict, acts: Array, by_talker: Array) -> Array:
    """Whether each act goes with the group's keywords. A raid has too many for that, and its lines have been asked."""
    is_own = ~_are_remarks(index, verdict, acts)
    if len(doubted := np.flatnonzero(is_own & by_talker)):
        is_own[doubted] = _hold_the_script(index, verdict, acts[doubted])
    return is_own


def _are_remarks(index: Index, verdict: Verdict, acts: Array) -> Array:
    """Whether each act only talks about the group's text: it is mostly other words, where members post little else."""
    are_remarks, usual_share = np.zeros(len(acts), bool), verdict.said[0].sum() / verdict.features[_LENGTH]
    if usual_share > ALIKE and len(read := np.flatnonzero(~index.copied[acts])):
        tokens = index.tokens_in(acts[read])
        is_keyword = is_in(word_of(tokens), verdict.words)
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
