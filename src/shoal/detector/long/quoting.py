"""Takes those who quote a campaign out of the long pass's candidates, by the rule that periods use.

A summary does not show whether a post has words of its sender's own, so some posts of each script are read again.
"""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts
from shoal.collectives.team import Team
from shoal.detector.confirm.manner import is_quotation
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.index.packed import tokens_of
from shoal.detector.index.tokens import FEWEST_COPIERS, PASSING, SHORTEST_COPY
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, cheapest, places
from shoal.detector.long.describe import Reader
from shoal.detector.long.grow import Grower
from shoal.detector.long.own_keys import OwnKeys
from shoal.detector.long.retelling import retellers
from shoal.detector.long.survey import LongSurvey
from shoal.detector.quoters import quoters
from shoal.detector.raid_core import ActorPosts
from shoal.records.keywords import keywords
from shoal.records.record import Message, encode, mixed, stable_hash, stable_hashes
from shoal.records.table import Table

DOUBTED_READ, OTHERS_READ = 512, 64
"""Of one candidate, the posts of about so many talkers who seldom posted are read, and of so many other actors.
If a quoter is among them, then all such talkers are read."""
LEAST_READS, VISITS_A_READ = 4096, 4096
"""So many actors are read for likely candidates, or one for so many visits if that is more. Others get half as many."""


class _RuledActs(NamedTuple):
    is_out: Array
    is_quotation: Array


def without_quoters(survey: LongSurvey, is_likely: Array, grower: Grower, read: Reader) -> tuple[LongActs, Grower]:
    """A collective operation. A quotation is no act in any candidate, and makes no key less of a candidate's own."""
    team, acts = grower.team, survey.acts.take(survey.acts.is_full)
    is_read, is_doubted = _are_read(survey, acts, is_likely, team)
    sample = acts.take(is_read)
    ruled = _ruled(sample, survey.own, read, team)
    found, unread = team.sum(np.concatenate([sample.totals([ruled.is_out]), acts.totals([is_doubted & ~is_read])]))
    if (has_more := (found > 0) & (unread > 0)).any():
        sample = acts.take(is_read | is_doubted & has_more[acts.rows.candidate])
        ruled = _ruled(sample, survey.own, read, team)
    quotations = distinct(sample.rows.visit[ruled.is_quotation])
    is_out = np.isin(survey.acts.rows.visit, quotations) | np.isin(survey.acts.ids, sample.ids[ruled.is_out])
    quoted = acts.history.keys.key[acts.history.entries_in(quotations)[0]]
    return survey.acts.take(~is_out), replace(grower, owned=grower.owned.less(quoted, team))


def _ruled(acts: LongActs, own: OwnKeys, read: Reader, team: Team) -> _RuledActs:
    first, actor, posts = acts.new_actor, np.cumsum(acts.new_actor) - 1, acts.of_actor(acts.rows.times)
    some = np.flatnonzero(places(actor) < PASSING)
    found, messages = _messages(_at_best_key(acts.take(some), own), read)
    table, poster, rows = Table.of(list(map(encode, messages))), actor[some[found]], np.arange(len(found))
    texts = mixed(table.text) + acts.rows.candidate[first][poster].astype(np.uint64)
    copiers = team.keyed(texts, firsts(poster) | firsts(texts), lambda _, totals: totals)
    posted = ActorPosts(
        candidates=acts.count,
        candidate=acts.rows.candidate[first],
        posts=posts[first],
        other_talk=np.maximum(acts.history.lives.said[acts.user] - posts, 0)[first],
        second=np.minimum.reduceat(acts.ts, np.flatnonzero(first)),
        last_second=np.maximum.reduceat(acts.ts, np.flatnonzero(first)),
        at_home=acts.of_actor(~acts.is_strange)[first] > 0,
        actor=poster,
        room=acts.room[some[found]].astype(np.uint64),
        is_copy=(copiers >= FEWEST_COPIERS) & (np.diff(table.word_starts) >= SHORTEST_COPY),
        is_marked=np.array([is_quotation(message.text) for message in messages], bool),
        tokens=tokens_of(table, rows, rows),
    )
    ruled = quoters(posted, team)
    has_page = np.array(["/" in "".join(keywords(message.text)) for message in messages], bool)
    quotes = ruled.is_quotation | retellers(posted, has_page, team)
    return _RuledActs((ruled.is_out | quotes)[actor], quotes[actor])


def _are_read(survey: LongSurvey, acts: LongActs, is_likely: Array, team: Team) -> tuple[Array, Array]:
    """Whether each act's sender is in the sample, which goes by their name, and whether they may be a quoter."""
    sums, history, of, posts = survey.sums, acts.history, acts.rows.candidate, acts.of_actor(acts.rows.times)
    is_doubted = (posts <= PASSING) & (history.lives.said[acts.user] > posts)
    doubted, others = team.sum(acts.totals([acts.new_actor & is_doubted, acts.new_actor & ~is_doubted]))
    cost = np.minimum(doubted, DOUBTED_READ) + np.minimum(others, OTHERS_READ)
    is_script = (2 * np.maximum(sums["linked"], sums["phrased"]) >= sums["acts"]) & (cost > FEWEST_MEMBERS)
    budget = max(LEAST_READS, history.in_all.visits // VISITS_A_READ)
    is_read = (cheapest(is_script & is_likely, cost, budget) | cheapest(is_script & ~is_likely, cost, budget / 2))[of]
    draw = mixed(stable_hashes(history.names[user] for user in acts.user[is_read].tolist())) / 2.0**64
    share = np.where(is_doubted, DOUBTED_READ / doubted.clip(1)[of], OTHERS_READ / others.clip(1)[of])
    is_read[is_read] = draw < share[is_read]
    return is_read, is_doubted


def _at_best_key(acts: LongActs, own: OwnKeys) -> LongActs:
    """With the second of each act's most telling key. A lesser one may be from another line of the visit."""
    act, key, entry = acts.holding(own.candidate, own.key)
    order, second = np.lexsort((key, act)), acts.rows.second.copy()
    best = order[firsts(act[order])]
    second[act[best]] = acts.history.keys.second[entry[best]]
    return acts.changed(second=second)


def _messages(acts: LongActs, read: Reader) -> tuple[Array, list[Message]]:
    """The acts whose messages are still there, and for each, the longest in its room and second."""
    wanted = [(acts.history.names[user], ts) for user, ts in zip(acts.user.tolist(), acts.ts.tolist(), strict=True)]
    said = defaultdict(list)
    for message in read(sorted(set(wanted))):
        said[message.user, int(message.ts), stable_hash(message.room) & LOW_HALF].append(message)
    each = [said[*pair, room] for pair, room in zip(wanted, acts.room.tolist(), strict=True)]
    texts = (max((len(message.text), message.text) for message in some)[1] for some in each if some)
    return np.flatnonzero(list(map(len, each))), [Message(str(at), "", 0.0, "", text) for at, text in enumerate(texts)]
