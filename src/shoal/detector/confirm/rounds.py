"""From seeds to members, on the unscreened messages: learn each signature, match everyone against it, and repeat.

A round is one trip through the team, in which each of several seats adds up and learns a share of the candidates.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Protocol, TypeVar

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.collectives.team import Team, add
from shoal.detector.confirm import tally
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.signature import READS_A_MESSAGE, Signature, Signatures
from shoal.detector.confirm.tally import Tallies, Tally
from shoal.detector.confirm.verdict import Verdict, as_columns, from_columns
from shoal.detector.index.tokens import Index
from shoal.detector.propose import Seed

ROUNDS, FEWER_ROUNDS, LARGE_NETWORK = 3, 2, 100_000
"""With so many users, each round waits for the slowest of many machines, and the third adds only 0.003 to member F1."""
FEWEST_FOLLOWED = 2
CANDIDATES_A_SHARE = 20
"""Fewer are learned sooner than every seat could send and open the payloads of further shares."""
SHARES_A_RIDER_ROW = 20
"""About a column of reducers, which then has that row's bytes to itself."""
FREE_ACTS = 1_000_000
"""A round counts so many sampled acts in the whole team, or READS_A_MESSAGE for each message if that is more."""

R = TypeVar("R")
Cleared = tuple[MatchedMessages, Signatures]
_Part = tuple[Tallies, Array, Array]


class Model(Protocol):
    """A kind of group. `match` and `count` run on every seat, and the rest where a candidate's tally is added up."""

    @property
    def index(self) -> Index: ...
    def match(self, signatures: Signatures) -> MatchedMessages: ...
    def count(self, matches: MatchedMessages, signatures: Signatures, *, judging: bool) -> Tallies: ...
    def signatures(self, counts: Tally, rounds_left: int) -> list[Signature]: ...
    def verdicts(self, tallies: list[Tally]) -> list[Verdict]: ...


class Rider(NamedTuple):
    """Counts that travel with the first round, and the further candidates that each row of their sum gives.

    All seats' `routes` meet at the first share, in any order, and give its `casts`.
    """

    counts: Array
    signatures: Callable[[Array], list[Signature]]
    routes: Array = np.zeros(0, np.uint32)
    casts: Callable[[Array], list[Signature]] = lambda _: []


NO_RIDER = Rider(np.zeros((0, 0), np.int32), lambda _: [])


def matched(model: Model, seeds: list[Seed], team: Team, rider: Rider = NO_RIDER) -> Cleared:
    """The last signatures, and this seat's acts in them. These are the rounds that read everybody's messages."""
    signatures = Signatures.blank([seed.size for seed in seeds], len(model.index.bins))
    matches = MatchedMessages.of([seed.messages for seed in seeds])
    for rounds_left in reversed(range(FEWER_ROUNDS if model.index.totals.users >= LARGE_NETWORK else ROUNDS)):
        signatures = _countable(model, _learned(model, matches, signatures, rounds_left, rider, team), team)
        matches, rider = model.match(signatures), NO_RIDER
        if not len(signatures.key):
            break
        if rounds_left and signatures.have_a_great_flood:  # the last matching's members are added up with the quoters
            signatures = signatures.resized(team.agree(matches.members(model.index), add))
    return matches, signatures


def verdicts_of(model: Model, matches: MatchedMessages, signatures: Signatures, team: Team) -> list[Verdict]:
    """A verdict on each candidate that lasted. Only its judge has a rejection's features."""
    own = dict[int, Verdict]()

    def judge(each: list[Tally], *_: Array) -> list[Any]:
        own.update((one.candidate, one) for one in model.verdicts(each))
        return as_columns([one.for_others() for one in own.values()])

    shares = added_up(model.count(matches, signatures, judging=True), signatures, NO_RIDER, team, judge)
    return [own.get(one.candidate, one) for share in shares for one in from_columns(share)]


def _learned(
    model: Model, matches: MatchedMessages, signatures: Signatures, rounds_left: int, rider: Rider, team: Team
) -> Signatures:
    bins = len(model.index.bins)

    def learn(each: list[Tally], ridden: Array, routes: Array) -> list[bytes]:
        learned = [signature for one in each for signature in model.signatures(one, rounds_left)]
        learned += rider.casts(routes) if len(routes) else []
        return Signatures.of(learned + [one for row in ridden for one in rider.signatures(row)], bins).as_bytes()

    tallies = model.count(matches, signatures, judging=False)
    learned = Signatures.joined(added_up(tallies, signatures, rider, team, learn), bins)
    affordable = learned.affordable(model.index.totals.messages)
    team.skipped["candidates"] += len(learned.key) - len(affordable.key)
    return affordable


def _countable(model: Model, signatures: Signatures, team: Team) -> Signatures:
    """Less those with the most sampled acts, if there are too many in all. Only dear signatures take a round for this.

    A sample goes by the members that a signature expects. One that has drifted to words which many crews share
    matches all of those, and thousands may drift alike. See journal/bugs/crews-with-one-word-list.md.
    """
    messages, shares = model.index.totals.messages, signatures.sampled_shares
    most, reads = max(FREE_ACTS, READS_A_MESSAGE * messages), signatures.cost.astype(np.float64) * messages
    if math.fsum(reads * shares) <= most:
        return signatures
    dear, own = np.flatnonzero(reads), np.zeros(len(reads), np.int64)
    for batch in np.split(dear, runs(np.cumsum(reads[dear]) // most)[0][1:]):
        own[batch] = np.bincount(model.match(signatures.take(batch)).candidate, minlength=len(batch))
    sampled = team.agree(own, add) * shares
    order = np.argsort(sampled, kind="stable")
    fits = np.cumsum(sampled[order]) <= most
    team.skipped["candidates"] += int(np.count_nonzero(~fits))
    return signatures.take(np.sort(order[fits]))


def added_up(
    tallies: Tallies, signatures: Signatures, rider: Rider, team: Team, finish: Callable[[list[Tally], Array, Array], R]
) -> list[R]:
    """`finish` of each share of the candidates. Each row of the rider has a share to itself, if there are enough.

    Those shares lie far apart, so that the rows pass through different reducers.
    """

    def merge(parts: list[_Part]) -> _Part:
        each, counts, routes = zip(*parts, strict=True)
        return Tallies.merged(each), add(list(counts)), np.concatenate(routes)

    def split(part: _Part, edges: Sequence[int], shares: int) -> list[_Part]:
        rows = len(rider.counts)
        rows_before = np.searchsorted((np.arange(1, rows + 1) * shares - 1) // max(rows, 1), edges)
        free, free_before = (shares - rows, edges - rows_before) if shares > rows else (shares, np.array(edges))
        bounds = free_before * len(signatures.key) // free
        ridden = np.split(part[1], rows_before[1:-1] - rows_before[0])
        routes = [part[2] if edge == 0 else part[2][:0] for edge in edges[:-1]]
        return list(zip(part[0].split(bounds), ridden, routes, strict=True))

    def finished(part: _Part) -> R:
        return finish(tally.each(part[0], signatures, FEWEST_FOLLOWED), *part[1:])

    most = len(signatures.key) // CANDIDATES_A_SHARE + len(rider.counts) * SHARES_A_RIDER_ROW
    return team.shared((tallies, rider.counts, rider.routes), merge, split, finished, most)
