"""Valid chat at sizes that a sender chooses, and ties that rounding would break."""

import itertools
import time

import numpy as np
import pytest
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from shoal.collectives.team import Team
from shoal.detector.agreement import compare
from shoal.detector.confirm import split, tally
from shoal.detector.confirm.choose import SAME_HABITS, campaigns_of
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.findings import Group
from shoal.detector.judge.features import NAMES
from shoal.detector.timing import moments
from shoal.tucker.decompose import decompose
from shoal.tucker.tensor import Sparse
from tests.support.chat import Chat, best_f1, central, spread

HABITS = [NAMES.index(name) for name in ("repeats", "roaming", "devotion")]


def test_the_rows_of_many_candidates_stay_their_own():
    candidates = np.array([3, 65_536 + 3, 5_000_000])
    rows = tally.rows_of(candidates, np.full(3, 7), [np.array([1, 2, 3])])
    tallies = tally.Tallies(*[rows] * 10, traits=np.zeros((0, 3), np.uint64))
    parts = tallies.split(np.append(candidates, candidates[-1] + 1))
    assert [part.words[1].tolist() for part in parts] == [[[1]], [[2]], [[3]]]
    with pytest.raises(ValueError, match="candidates at once"):
        tally.rows_of(np.array([1 << 24]), np.array([7]), [np.array([1])])


def test_a_chain_of_words_is_solved_in_pieces():
    words, each = 2400, 12
    first = np.repeat(np.arange(words - each), 3)
    subject, variable = np.repeat(np.arange(len(first)), each), (first[:, None] + np.arange(each)).ravel()
    tensor = Sparse(subject, variable, np.zeros_like(subject), np.ones(len(subject)), (len(first), words, 1))
    model = decompose(tensor, 100.0, Team.solo(), lambda block: len(block.cells))
    assert max(model.blocks) <= 1000 and sum(model.blocks) == len(set(variable)) and model.fit > 0.7


def test_mass_mentions_hide_no_group_on_any_seats():
    chat = Chat(500, 1)
    crew, names = chat.chatters(20), chat.rare(2200)
    chat.lockstep(crew, chat.rare(8), chat.turns(5))
    for person in chat.newcomers(1800) * 4:
        at = chat.random.integers(len(names) - 11)
        chat.say(person, chat.any_time(), names[at : at + 12], chat.any_room())
    alone = central(chat.table())
    assert best_f1(crew, alone.groups) == 1
    shared = spread(chat.table(), 3)[0]
    assert compare(shared.groups, shared.fit, alone.groups, alone.fit).agrees


def floods(habits, patterns):
    nothing, verdicts = np.zeros(0, int), []
    for number, (own, pattern) in enumerate(zip(habits, patterns, strict=True)):
        features = np.zeros(len(NAMES), np.float32)
        features[HABITS] = own
        fields = dict.fromkeys(("rooms", "route", "others", "common"), nothing)
        fields |= dict.fromkeys(("probability", "score", "strength", "repeats", "anchor"), 1.0)
        fields |= {"candidate": number, "pattern": pattern, "features": features, "size": 5, "site": 77}
        fields |= {"words": np.array([number], np.uint64), "said": np.ones((2, 1))}
        verdicts.append(Verdict(**fields, divisible=False, at_edge=False))
    return verdicts


@pytest.mark.parametrize("seed", range(5))
def test_floods_at_one_site_join_as_if_every_pair_were_compared(seed):
    random = np.random.default_rng(seed)
    habits = np.float32(random.choice([0, 1, 1.25, 1.5, 2, 3, 5, 7], (150, 3)))
    is_loose = random.random(len(habits)) < 0.7
    pairs = np.stack(np.broadcast_arrays(habits[:, None], habits[None]))
    alike = (pairs.max(0) <= SAME_HABITS * pairs.min(0)).all(2) & np.triu(np.tile(is_loose, (len(habits), 1)))
    count, labels = connected_components(scipy.sparse.csr_array(alike), directed=False)
    campaigns = campaigns_of(floods(habits, np.where(is_loose, "flood", "lockstep")))
    expected = [np.flatnonzero(labels == label).tolist() for label in range(count)]
    assert sorted(sorted(part.candidate for part in parts) for parts in campaigns) == expected


def cpu_s(work):
    began = time.process_time()
    work()
    return time.process_time() - began


def test_many_floods_at_one_site_are_not_compared_in_pairs():
    """Their 4.5 million pairs took over half a minute."""
    many = floods(np.random.default_rng(0).uniform(1, 1.2, (3000, 3)), ["flood"] * 3000)
    assert cpu_s(lambda: campaigns_of(many)) < 10 and len(campaigns_of(many)) == 1


def test_many_groups_are_not_compared_in_pairs_with_a_central_runs():
    groups = [Group(members=[f"{at}-{n}" for n in range(5)], keywords=[], rooms=[], score=1) for at in range(12_000)]
    assert cpu_s(lambda: compare(groups, 1, groups[::-1], 1)) < 10 and compare(groups, 1, groups[::-1], 1).agrees


@pytest.mark.parametrize(("crews", "seed"), list(itertools.product([2, 3, 5], range(3))))
def test_equal_crews_are_parted_the_same_way_whichever_axes_the_solver_gives(crews, seed, monkeypatch):
    def turned(matrix):
        """As right an answer as the solver's own."""
        strengths, axes = eigh(matrix)
        tied = np.flatnonzero(np.isclose(strengths, strengths[-1]))
        axes[:, tied] = axes[:, tied] @ np.linalg.qr(np.random.default_rng(seed).normal(size=(len(tied),) * 2))[0] * -1
        return strengths, axes

    eigh, acted = np.linalg.eigh, np.kron(np.eye(crews), np.ones((8, 4))).astype(bool)
    usual = split._poles(acted)
    monkeypatch.setattr(np.linalg, "eigh", turned)
    assert np.array_equal(split._poles(acted), usual) and usual[0].any() and usual[1].any()


@pytest.mark.parametrize("seed", range(3))
def test_the_moments_of_equal_crews_are_found_in_one_order_whatever_the_rounding(seed):
    crews, ticks = 6, 480
    matrix = np.zeros((ticks, ticks))
    for crew in range(crews):
        own = np.arange(8) * 60 + 10 * crew + 3
        matrix[np.ix_(own, own)] = 1 - np.eye(8)
    noise = np.random.default_rng(seed).normal(scale=1e-14, size=matrix.shape)
    usual, other = (moments._sets(each, 3) for each in (matrix.copy(), matrix * (1 + noise + noise.T)))
    assert len(usual) == 3 and [at.tolist() for at, _ in usual] == [at.tolist() for at, _ in other]
