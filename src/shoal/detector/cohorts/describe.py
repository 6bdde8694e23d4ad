"""Brings cohorts to the root, as groups and surges. This climbs the tree right behind the other groups.

Each person is in one at most. Those whom the search by words has put in a group stay there, unless it is only a slice.
"""

from collections import Counter
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, is_in, ranges
from shoal.collectives.team import Team, add
from shoal.detector.cohorts.bursts import TICKS
from shoal.detector.cohorts.membership import (
    FEWEST_MEMBERS,
    MEMBER_ODDS,
    PARTS_OF_A_NAT,
    SURGE_ODDS,
    Signature,
    by_number,
    holdings,
    members_of,
)
from shoal.detector.cohorts.reasons import reasons
from shoal.detector.cohorts.search import VOTERS, Cohorts
from shoal.detector.cohorts.traits import ARRIVALS, BATCHES, BRIEF, Family
from shoal.detector.confirm.signature import FLOOD
from shoal.detector.confirm.verdict import SHOWN_ROOMS, SHOWN_WORDS
from shoal.detector.describe import keyword_counts, rates_of
from shoal.detector.findings import Group, Surge, Timeline
from shoal.detector.index.spelling import Spellings, merged_spellings, shown_spellings, spellings, usual_run_ons
from shoal.detector.index.tokens import word_of
from shoal.records.keywords import ADDRESS, keyword_hash

MOST_SURGES, SURGES_FOLLOWED = 10, 40
"""Many of those that are followed turn out to be groups of the search by words."""
PLAIN_SURGE = 20
"""Ordinary chat has many smaller bursts of people who have nothing else in common."""
NAMED_IN_A_SURGE = 2000
LEAST_REMAINDER = 1 / 3
"""If other groups leave less of a cohort, that may be only its bystanders. A surge needs half."""
TICKS_A_BIN = 2

_ROOMS_EACH = 8


class _Part(NamedTuple):
    """What some seats know of one cohort. Under its number are those in no group, and under its inverse the others."""

    members: list[str]
    words: Spellings
    rooms: dict[str, int]
    totals: Array
    """Its members, their log odds and their messages."""
    timeline: Array
    holders: Array
    """For each family, the members with its first trait, and those with any."""
    said: Array


def with_cohorts(
    groups: list[Group], cohorts: Cohorts, taken: Array, team: Team, named: set[str]
) -> tuple[list[Group], list[Surge]]:
    """A collective operation. On the root, the `groups` of the search by words with those by facts, and the surges.

    This seat's people who are `taken` are in the former. Its members of the others are added to those `named`.
    """
    campaigns, surges = ([one for one in cohorts.signatures if one.is_campaign == side] for side in (True, False))
    campaigns.sort(key=lambda one: (-one.size, one.key.tolist(), one.base))
    if not (signatures := campaigns + sorted(filter(_is_worth_showing, surges), key=_rank)[:SURGES_FOLLOWED]):
        return groups, []
    cohort, person, odds = members_of(signatures, cohorts.traits)
    best, is_taken = np.sort(np.unique(person, return_index=True)[1]), is_in(person, taken)
    own, each = dict[int, _Part](), zip(signatures, by_number(cohort[best], len(signatures)), strict=True)
    for number, (one, at) in enumerate(each):
        free, others = best[at][~is_taken[best[at]]], best[at][is_taken[best[at]]]
        for key, some in (number, free), (~number, others[: len(others) * (one.is_campaign and one.size < FLOOD)]):
            if len(some):
                own[key] = _part(cohorts, one, person[some], odds[some])
                named.update(own[key].members)
    parts, found, shown = team.collect(own, _merged_by_key) or {}, list[Group](), list[Surge]()
    for number, one in enumerate(signatures):
        part, held = parts.get(number), parts.get(~number)
        if part and held and _is_enough(one, whole := _merged([part, held])) and (slices := _slices(groups, whole)):
            groups, part = [each for each in groups if each not in slices], whole
        if part and _is_enough(one, part) and one.is_campaign:
            found.append(_group(cohorts, one, part))
        elif part and _is_enough(one, part):
            shown.append(_surge(cohorts, one, part))
    return sorted(groups + found, key=lambda group: (-group.score, group.members)), shown[:MOST_SURGES]


def _slices(groups: list[Group], whole: _Part) -> list[Group]:
    """The groups that have any of a cohort's members, if all are small parts of it that happen to share some words."""
    members = set(whole.members)
    pieces = [one for one in groups if one.pattern != "conversation" and not members.isdisjoint(one.members)]

    def is_slice(one: Group) -> bool:
        has_link = any(keyword_hash(word) & ADDRESS for word in one.keywords)
        return not has_link and 2 * len(one.members) <= len(members) and members.issuperset(one.members)

    return pieces if all(map(is_slice, pieces)) else []


def _is_worth_showing(surge: Signature) -> bool:
    return surge.size >= PLAIN_SURGE or bool((surge.share[~np.isin(surge.family, ARRIVALS)] > 0.5).any())


def _rank(surge: Signature) -> tuple[bool, bool, int, list[int]]:
    """First come those that only a reader can judge: all say one word, such as a name, in sentences of their own.

    Then come those whose accounts have something else in common, and then the largest.
    """
    is_name, is_source = surge.family == Family.WORD, np.isin(surge.family, [*BATCHES, Family.ORIGIN])
    has_name, has_source = (bool((surge.share[each] > 0.5).any()) for each in (is_name, is_source))
    return not (surge.is_varied and has_name), not has_source, -surge.size, surge.key.tolist()


def _is_enough(signature: Signature, part: _Part) -> bool:
    least = signature.size * (LEAST_REMAINDER if signature.is_campaign else 0.5)
    return bool(part.totals[0] >= max(least, FEWEST_MEMBERS))


def _part(cohorts: Cohorts, signature: Signature, members: Array, odds: Array) -> _Part:
    people, index, words = cohorts.people, cohorts.people.index, _shown_words(signature)
    acts, joins = _acts(cohorts, signature, members)
    ticks = cohorts.clock.ticks(np.append(people.ts[acts], people.presences.ts[joins]))
    shown = members if signature.is_campaign else members[people.draw[members] * signature.size < NAMED_IN_A_SURGE]
    odds = odds + round(PARTS_OF_A_NAT * np.log(MEMBER_ODDS if signature.is_campaign else SURGE_ODDS))
    return _Part(
        members=people.names(shown),
        words=spellings(index, acts, words),
        rooms=_rooms(cohorts, acts, joins, signature.size),
        totals=np.array([len(members), odds.sum(), len(acts)], np.int64),
        timeline=np.bincount(ticks // TICKS_A_BIN, minlength=TICKS // TICKS_A_BIN),
        holders=_holders(cohorts, signature, members),
        said=keyword_counts(index, words, members[members < len(index.activity)]),
    )


def _shown_words(signature: Signature) -> Array:
    return word_of(signature.key[(signature.family == Family.WORD) & (signature.share >= 0.5)][:SHOWN_WORDS])


def _acts(cohorts: Cohorts, signature: Signature, members: Array) -> tuple[Array, Array]:
    """Their messages in its bursts and with its tags or links, or else all in rooms that they passed through.

    It also gives their joins in its bursts.
    """
    people, index, (posted, key) = cohorts.people, cohorts.people.index, cohorts.posts
    bursts, content = signature.keys_of(*ARRIVALS), signature.keys_of(Family.CONTENT, Family.SHAPE)
    came = cohorts.arrival[is_in(cohorts.bursts.key, bursts) & is_in(cohorts.bursts.person, members)]
    visits, joins = (distinct(each[each >= 0]) for each in (cohorts.arrivals.visit[came], cohorts.arrivals.move[came]))
    if not (len(bursts) or len(content)):
        is_brief = (people.visit_messages <= BRIEF) | (Family.NOISE in signature.family)
        visits = np.flatnonzero(is_in(people.visit_person, members) & is_brief)
    posts = posted[is_in(key, content)]
    posts = posts[is_in(index.user[posts], members)]
    return distinct(np.append(posts, ranges(index.visits[visits], people.visit_messages[visits]))), joins


def _rooms(cohorts: Cohorts, acts: Array, joins: Array, size: int) -> dict[str, int]:
    """How many of a sample of the members were in each."""
    people, index, moves = cohorts.people, cohorts.people.index, cohorts.people.presences
    person, room = np.append(index.user[acts], people.mover[joins]), np.append(index.room[acts], moves.room[joins])
    at = np.flatnonzero(people.draw[person] * size < VOTERS)
    at = at[np.lexsort((room[at], person[at]))]
    at = at[firsts(person[at]) | firsts(room[at])]
    at = at[np.arange(len(at)) - person[at].searchsorted(person[at]) < _ROOMS_EACH]
    _, first, counts = np.unique(room[at], return_index=True, return_counts=True)

    def name(place: int) -> str:
        if place < len(acts):
            return index.table.message(int(index.row[acts[place]])).room
        return next(moves.decoded(joins[[place - len(acts)]])).room

    return dict(zip(map(name, at[first].tolist()), counts.tolist(), strict=True))


def _holders(cohorts: Cohorts, signature: Signature, members: Array) -> Array:
    theirs = cohorts.traits.take(is_in(cohorts.traits.person, members))
    _, trait, row = holdings([signature], theirs)
    family, first = signature.family[trait].astype(np.int64), np.unique(signature.family, return_index=True)[1]
    counted = family[is_in(trait, first)], distinct(family << 32 | theirs.person[row]) >> 32
    return np.column_stack([np.bincount(each, minlength=len(Family)) for each in counted])


def _merged_by_key(seats: list[dict[int, _Part]]) -> dict[int, _Part]:
    return {key: _merged([each[key] for each in seats if key in each]) for key in sorted(set[int]().union(*seats))}


def _merged(parts: list[_Part]) -> _Part:
    members, words, rooms, *sums = zip(*parts, strict=True)
    in_rooms = dict(sum(map(Counter, rooms), Counter[str]()))
    return _Part(list(chain(*members)), merged_spellings(words), in_rooms, *(add(list(each)) for each in sums))


def _busiest_rooms(part: _Part) -> list[str]:
    return sorted(part.rooms, key=lambda room: (-part.rooms[room], room))[:SHOWN_ROOMS]


def _score(part: _Part) -> float:
    return round(float(part.totals[1] / PARTS_OF_A_NAT / np.log(10)), 1)


def _group(cohorts: Cohorts, signature: Signature, part: _Part) -> Group:
    rates, clock = rates_of(part.said, shown_spellings(part.words)), cohorts.clock
    return Group(
        members=sorted(part.members),
        keywords=[rate.keyword for rate in rates],
        rooms=_busiest_rooms(part),
        score=_score(part),
        pattern="cohort",
        messages=int(part.totals[2]),
        rates=rates,
        timeline=Timeline(clock.start, clock.tick_s * TICKS_A_BIN, part.timeline.tolist()),
        reasons=reasons(signature, part.holders / part.totals[0], clock),
        run_on_links=usual_run_ons(part.words) or UNSET,
    )


def _surge(cohorts: Cohorts, signature: Signature, part: _Part) -> Surge:
    size, (starts, ends) = (
        int(part.totals[0]),
        zip(*map(cohorts.clock.span, signature.keys_of(*ARRIVALS).tolist()), strict=True),
    )
    return Surge(
        rooms=_busiest_rooms(part),
        start=min(starts),
        end=max(ends),
        members=sorted(part.members),
        size=size,
        score=_score(part),
        keywords=list(shown_spellings(part.words).values()),
        reasons=reasons(signature, part.holders / size, cohorts.clock),
    )
