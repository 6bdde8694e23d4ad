"""The search by facts: screen, propose and confirm, as for words. It rides in the rounds of the search by words.

A *cohort* is a set of people who share traits: they are in a screened cell (signs.py), or in a burst of arrivals.
Innocent crowds can share any of those traits, so a cohort is only ever a surge, and never a group.
See journal/facts-accuse-nobody.md.
"""

from collections.abc import Generator, Sequence
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in, ranges, runs
from shoal.collectives.keyed_sum import AllReduce, Ask
from shoal.collectives.passenger import Asks, Ride, Shared
from shoal.collectives.team import add
from shoal.detector.cohorts.bursts import Arrivals, Clock
from shoal.detector.cohorts.membership import Signature, by_number, learned
from shoal.detector.cohorts.signs import Pairs, Population
from shoal.detector.cohorts.traits import BRIEF, Family, People, Posts, Traits, keys_of, once_each
from shoal.detector.index.tokens import Index, key_of, message_of, word_of
from shoal.detector.propose import FactRows, Seed
from shoal.identity.counted_facts import CountedFacts
from shoal.records.question import Question

VOTERS = 256
"""About so many of a seed's people, drawn by lot, say what its traits are."""
MESSAGES_READ = 4
"""Of each person, for their words."""
EVERYWHERE = 0.8


class Cohorts(NamedTuple):
    """The same `signatures` on every seat, and what this seat needs to find and describe their members."""

    signatures: list[Signature]
    people: People
    traits: Traits
    """All those of the people who are in a screened cell or a burst."""
    posts: Posts
    arrivals: Arrivals
    bursts: Traits
    arrival: Array
    """Which of the `arrivals` each of the `bursts` is."""
    clock: Clock


def cohorts(index: Index, facts: CountedFacts, question: Question) -> Generator[Ride, Any, Cohorts | None]:
    """The steps of a `Passenger`. The answer is None on every seat if there is no cohort."""
    people, clock = People(index, facts, sees_every_room=question.rooms is None), Clock.of(question)
    batches, tags, (shapes, links) = people.batches(question.start), people.tags(), people.shapes()
    manners = people.manners(shapes, links)
    own, arrivals = Traits.joined(batches, shapes, manners), Arrivals(people, clock, manners)
    tagged = tags.traits.person[tags.uses[:, 0]], tags.traits.person, tags.posts.message
    sums = AllReduce(np.array([len(people), len(batches.key) // 2, *(len(distinct(each)) for each in tagged)]), add)
    of_own = Ask.of(own.key, np.ones(len(own.key), np.uint8), _as_counts)
    of_tags = Ask.of(tags.traits.key, np.column_stack([np.ones(len(tags.uses), bool), tags.uses]), _as_counts)
    holders, uses, came, _ = yield Asks([of_own, of_tags, arrivals.ask, sums])

    everybody, dated, with_origin, with_tag, tagged_messages = sums.whole.tolist()
    if not everybody:
        return None
    are_everywhere = tagged_messages > EVERYWHERE * index.totals.messages
    population = Population(everybody, dated, with_tag if are_everywhere else with_origin)
    bursts, arrival = arrivals.bursts(came)
    traits = Traits.joined(own._replace(total=holders), tags.told_apart(uses, are_everywhere), bursts).commonest()
    pairs = Pairs(traits, people, population)
    [kept] = yield Asks([pairs.ask])

    cells = pairs.cells(kept)
    cells = cells.take(once_each(cells.person, cells.key)[0])
    passed = traits.take(traits.are(Family.JOINED, Family.PASSED))
    screened = Traits.joined(cells, passed.take(~is_in(passed.person, cells.person)))
    seeds = yield FactRows(screened.person, screened.key, screened.total, people.draw)
    if not seeds:
        return None

    is_screened = people.counted(screened.person) > 0
    visits = arrivals.visit[arrival[is_screened[bursts.person]]]
    traits = traits.take(is_screened[traits.person])
    rooms = people.rooms(people.counted(traits.person[traits.are(Family.ROAMS)]) > 0)
    traits = Traits.joined(traits, cells, rooms, _words(people, is_screened, visits))
    shares = yield _learning(seeds, traits, people, population)
    signatures = [Signature(*each) for share in shares for each in share]
    posts = Posts(*map(np.append, tags.posts, links))
    return Cohorts(signatures, people, traits, posts, arrivals, bursts, arrival, clock) if signatures else None


def _as_counts(_: Array, totals: Array) -> Array:
    return totals.astype(np.int32)


def _words(people: People, is_screened: Array, burst_visits: Array) -> Traits:
    """Of their first messages in a burst, or of those in rooms that they passed through, and one of those texts."""
    index, in_burst = people.index, distinct(burst_visits[burst_visits >= 0])
    has_burst = people.counted(people.visit_person[in_burst]) > 0
    is_read = (is_screened & ~has_burst)[people.visit_person] & (people.visit_messages <= BRIEF)
    is_read[in_burst] = True
    messages = ranges(index.visits[is_read], np.minimum(people.visit_messages[is_read], MESSAGES_READ))
    starts, lengths = runs(index.user[messages])
    first, messages = messages[starts], messages[ranges(starts, np.minimum(lengths, MESSAGES_READ))]
    tokens = index.tokens_in(messages)
    tokens = tokens[once_each(index.user[messages[message_of(tokens)]], key_of(tokens))[0]]
    uses = index.uses_of(word_of(tokens))
    words = Traits.of(index.user[messages[message_of(tokens)]], key_of(tokens), Family.WORD, uses).take(uses > 2)
    first = first[index.length[first] > 0]
    texts = Traits.of(index.user[first], keys_of(index.table.text[index.row[first]], Family.TEXT), Family.TEXT)
    return Traits.joined(words, texts)


def _learning(seeds: list[Seed], traits: Traits, people: People, population: Population) -> Shared:
    """The round in which each of several seats learns the signatures of a share of the seeds.

    A part has each seed's size, and then the votes: their seeds, and their traits with a hash for each person.
    """
    traits = traits.take(np.argsort(traits.person, kind="stable"))
    voters = [seed.messages[people.draw[seed.messages] * seed.size < VOTERS] for seed in seeds]
    starts, ends = (traits.person.searchsorted(np.concatenate(voters), side) for side in ("left", "right"))
    votes = traits.take(ranges(starts, ends - starts))
    of_seed = np.arange(len(seeds), dtype=np.int32).repeat(list(map(len, voters))).repeat(ends - starts)
    own = [np.array([len(seed.messages) for seed in seeds]), of_seed, people.hashes[votes.person], *votes[1:]]

    def merge(parts: list[list[Array]]) -> list[Array]:
        sizes, *columns = zip(*parts, strict=True)
        return [add(list(sizes)), *map(np.concatenate, columns)]

    def split(part: list[Array], edges: Sequence[int], shares: int) -> list[list[Array]]:
        piece = np.searchsorted(edges, shares - 1 - part[1] % shares, "right") - 1
        return [[part[0], *(column[piece == at] for column in part[1:])] for at in range(len(edges) - 1)]

    def finish(part: list[Array]) -> list[Signature]:
        order = np.argsort(part[1], kind="stable")
        every, each = Traits(*part[2:]), zip(by_number(part[1][order], len(seeds)), part[0].tolist(), strict=True)
        found = (learned(every.take(order[at]), size, population) for at, size in each if at.stop > at.start)
        return [one for one in found if one]

    return Shared(own, merge, split, finish)
