"""Brings cohorts to the root as surges. This climbs the tree right behind the groups.

Each person is in one at most, and those whom the search by words has put in a group are in none.
"""

from collections import Counter
from itertools import chain
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, is_in, ranges
from shoal.collectives.team import Team, add
from shoal.detector.cohorts.bursts import TICKS
from shoal.detector.cohorts.membership import (
    BURST_ODDS,
    FEWEST_MEMBERS,
    MEMBER_ODDS,
    PARTS_OF_A_NAT,
    Signature,
    by_number,
    holdings,
    members_of,
)
from shoal.detector.cohorts.reasons import reasons
from shoal.detector.cohorts.search import VOTERS, Cohorts
from shoal.detector.cohorts.traits import ARRIVALS, BATCHES, BRIEF, Family
from shoal.detector.confirm.verdict import SHOWN_ROOMS, SHOWN_WORDS
from shoal.detector.findings import Surge
from shoal.detector.index.spelling import Spellings, merged_spellings, shown_spellings, spellings
from shoal.detector.index.tokens import word_of

MOST_BURSTS, BURSTS_FOLLOWED = 10, 40
"""Of the cohorts that are in no screened cell. Many of those that are followed turn out to be groups."""
PLAIN_BURST = 20
"""Ordinary chat has many smaller bursts of people who have nothing else in common."""
NAMED_IN_A_BURST = 2000
LEAST_REMAINDER = 1 / 3
"""If the groups leave less of a cohort, that may be only its bystanders. A mere burst needs half."""

_ROOMS_EACH = 8


class _Part(NamedTuple):
    """What some seats know of those of one cohort who are in no group."""

    members: list[str]
    words: Spellings
    rooms: dict[str, int]
    totals: Array
    """Its members, and their log odds."""
    timeline: Array
    """Their acts in each tick."""
    holders: Array
    """For each family, the members with its first trait, and those with any."""


def surges_of(cohorts: Cohorts, taken: Array, team: Team, named: set[str]) -> list[Surge]:
    """A collective operation. On the root, the surges: all that are in a screened cell, and then the clearest bursts.

    This seat's people who are `taken` are in groups. Its members of the surges are added to those `named`.
    """
    in_cells, bursts = ([one for one in cohorts.signatures if one.has_cell == side] for side in (True, False))
    in_cells.sort(key=lambda one: (-one.size, one.key.tolist(), one.base))
    if not (signatures := in_cells + sorted(filter(_is_worth_showing, bursts), key=_rank)[:BURSTS_FOLLOWED]):
        return []
    cohort, person, odds = members_of(signatures, cohorts.traits)
    best = np.sort(np.unique(person, return_index=True)[1])
    best = best[~is_in(person[best], taken)]
    own, each = dict[int, _Part](), zip(signatures, by_number(cohort[best], len(signatures)), strict=True)
    for number, (one, at) in enumerate(each):
        if len(free := best[at]):
            own[number] = _part(cohorts, one, person[free], odds[free])
            named.update(own[number].members)
    parts = team.collect(own, _merged_by_key) or {}
    shown = [(signatures[at], part) for at, part in sorted(parts.items()) if _is_enough(signatures[at], part)]
    return [_surge(cohorts, *each) for each in shown[: sum(one.has_cell for one, _ in shown) + MOST_BURSTS]]


def _is_worth_showing(surge: Signature) -> bool:
    return surge.size >= PLAIN_BURST or bool((surge.share[~np.isin(surge.family, ARRIVALS)] > 0.5).any())


def _rank(surge: Signature) -> tuple[bool, bool, int, list[int]]:
    """First come those that only a reader can judge: all say one word, such as a name, in sentences of their own.

    Then come those whose accounts have something else in common, and then the largest.
    """
    is_name, is_source = surge.family == Family.WORD, np.isin(surge.family, [*BATCHES, Family.ORIGIN])
    has_name, has_source = (bool((surge.share[each] > 0.5).any()) for each in (is_name, is_source))
    return not (surge.is_varied and has_name), not has_source, -surge.size, surge.key.tolist()


def _is_enough(signature: Signature, part: _Part) -> bool:
    least = signature.size * (LEAST_REMAINDER if signature.has_cell else 0.5)
    return bool(part.totals[0] >= max(least, FEWEST_MEMBERS))


def _part(cohorts: Cohorts, signature: Signature, members: Array, odds: Array) -> _Part:
    people, index, words = cohorts.people, cohorts.people.index, _shown_words(signature)
    acts, joins = _acts(cohorts, signature, members)
    ticks = cohorts.clock.ticks(np.append(people.ts[acts], people.presences.ts[joins]))
    shown = members if signature.has_cell else members[people.draw[members] * signature.size < NAMED_IN_A_BURST]
    odds = odds + round(PARTS_OF_A_NAT * np.log(MEMBER_ODDS if signature.has_cell else BURST_ODDS))
    return _Part(
        members=people.names(shown),
        words=spellings(index, acts, words),
        rooms=_rooms(cohorts, acts, joins, signature.size),
        totals=np.array([len(members), odds.sum()], np.int64),
        timeline=np.bincount(ticks, minlength=TICKS),
        holders=_holders(cohorts, signature, members),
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


def _surge(cohorts: Cohorts, signature: Signature, part: _Part) -> Surge:
    size, clock, is_burst = int(part.totals[0]), cohorts.clock, np.isin(signature.family, ARRIVALS)
    arrived = not signature.has_cell or signature.share[is_burst].sum() > 0.5
    if arrived:
        times = [time for burst in signature.key[is_burst].tolist() for time in clock.span(burst)]
    else:
        ticks = np.flatnonzero(part.timeline).tolist() or [0, TICKS - 1]
        times = [clock.start + tick * clock.tick_s for tick in (ticks[0], ticks[-1] + 1)]
    return Surge(
        kind="arrivals" if arrived else "cohort",
        rooms=_busiest_rooms(part),
        start=min(times),
        end=max(times),
        members=sorted(part.members),
        size=size,
        score=_score(part),
        keywords=list(shown_spellings(part.words).values()),
        reasons=reasons(signature, part.holders / size, clock),
    )
