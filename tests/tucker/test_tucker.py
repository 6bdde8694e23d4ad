import dataclasses

import numpy as np
import pytest
from tensorly.decomposition import tucker

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.tucker.decompose import Model, Sparse, decompose, rotate
from tests.support.tensors import best_f1, groups_of, model_of, planted, rows_of, scripted, split

RANKS = (50, 50, 20)
SIZES = [1, 3, 8, 17, 24, 50]
TENSOR, PLANTED = planted(users=1500, keywords=800, groups=20, noise_per_user=6)


def central(tensor, ranks=RANKS):
    team = Team.solo()
    return rotate(decompose(tensor, ranks, team), team)


def dense(tensor):
    array = np.zeros(tensor.shape)
    np.add.at(array, (tensor.user, tensor.keyword, tensor.bin), tensor.value)
    return array


def agree(model, reference):
    """The tolerance between a cluster and the central run."""
    ours, theirs = groups_of(model), groups_of(reference)
    paired = len(ours) == len(theirs) and min(*best_f1(ours, theirs), *best_f1(theirs, ours)) >= 0.99
    return paired and abs(model.fit - reference.fit) <= 1e-4 * reference.fit


@pytest.fixture(scope="module")
def reference():
    return central(TENSOR)


def test_each_planted_group_is_a_component(reference):
    assert best_f1(PLANTED, groups_of(reference)).min() >= 0.95


def test_groups_are_found_in_a_sea_of_noise():
    tensor, groups = planted(users=60_000, keywords=4000, groups=8, noise_per_user=4)
    assert best_f1(groups, groups_of(central(tensor, (12, 12, 20)))).min() >= 0.9


@pytest.mark.parametrize("merge", ["rounds", "once"])
def test_the_factors_are_orthonormal_and_give_the_stated_fit(merge):
    tensor, _ = planted(users=200, keywords=80, groups=4, noise_per_user=4)
    model, array = model_of(tensor, (8, 9, 10), split(tensor, 3), merge), dense(tensor)
    assert model.core.shape == (8, 9, 10)
    for factor in model.users, model.keywords, model.time:
        np.testing.assert_allclose(factor.T @ factor, np.eye(factor.shape[1]), atol=1e-5)
    residual = array - np.tensordot(model.users, model.loadings(), (1, 2))
    assert 1 - np.square(residual).sum() / np.square(array).sum() == pytest.approx(model.fit, rel=1e-5)


def test_the_model_matches_tensorly():
    tensor, groups = planted(users=400, keywords=250, groups=10, noise_per_user=5)
    ranks, array = (14, 14, 20), dense(tensor)
    core, factors = tucker(array, ranks, init="random", random_state=0, n_iter_max=200, tol=1e-7)
    theirs = rotate(Model(*factors, core, np.square(core).sum() / np.square(array).sum()), Team.solo())
    ours = model_of(tensor, ranks, split(tensor, 8))
    assert 0.97 * theirs.fit <= ours.fit <= 1.03 * theirs.fit
    assert best_f1(groups_of(theirs)[: len(groups)], groups_of(ours)).mean() >= 0.95


@pytest.mark.parametrize("size", SIZES)
def test_rounds_agree_with_the_central_run(size, reference):
    assert agree(model_of(TENSOR, RANKS, split(TENSOR, size)), reference)


@pytest.mark.parametrize("times", [0, 2])
def test_the_comparison_fails_when_a_lane_is_not_counted_once(times, reference):
    lanes = split(TENSOR, 24)
    model = model_of(TENSOR, RANKS, lanes[1:] + lanes[:1] * times)
    assert not agree(model, reference)
    assert abs(model.fit - reference.fit) > 1e-4 * reference.fit


@pytest.mark.parametrize("merge", ["rounds", "once"])
def test_every_seat_holds_the_same_shared_factors(merge):
    shares = split(TENSOR, 17)

    def work(team):
        model = rotate(decompose(rows_of(TENSOR, shares[team.seat]), RANKS, team, merge), team)
        return model.keywords.tobytes(), model.time.tobytes(), model.core.tobytes(), model.fit

    assert len(set(run_team(17, work))) == 1


def test_merging_once_finds_groups_that_each_seat_can_see(reference):
    model = model_of(TENSOR, RANKS, split(TENSOR, 3), "once")
    assert model.fit > 0.9 * reference.fit
    assert best_f1(PLANTED, groups_of(model)).mean() >= 0.95


@pytest.mark.parametrize(
    ("groups", "bins_of"),
    [
        (3, lambda group: (1, 5, 9)),
        (50, lambda group: (1, 5, 9)),
        (60, lambda group: (1, 5, 9)),
        (25, lambda group: (group,)),
        (30, lambda group: (group, (group + 7) % 30, (group + 11) % 30)),
    ],
    ids=["a few", "as many as the rank", "more than the rank", "equal bins", "shifted bins"],
)
def test_identical_groups_give_the_same_answer_on_every_split(groups, bins_of):
    tensor = scripted(groups, bins_of)
    expected = central(tensor)
    assert len(expected.core) == min(groups, RANKS[0])
    for size in 3, 8, 17:
        model = model_of(tensor, RANKS, split(tensor, size))
        np.testing.assert_allclose(model.users, expected.users, atol=1e-3)
        assert agree(model, expected)


def test_faint_groups_are_told_apart_beside_many_loud_ones():
    tensor = scripted(40, lambda group: range(30), members=5, words=12)
    tensor = dataclasses.replace(tensor, value=tensor.value * np.where(tensor.user < 50, 0.1, 1))
    groups = np.arange(200).reshape(40, 5)
    assert best_f1(groups, groups_of(model_of(tensor, RANKS, split(tensor, 3)))).min() == 1


def test_the_order_of_users_and_entries_does_not_matter(reference):
    order = np.random.default_rng(1).permutation(len(TENSOR.value))
    user = TENSOR.shape[0] - 1 - TENSOR.user[order]
    model = central(Sparse(user, TENSOR.keyword[order], TENSOR.bin[order], TENSOR.value[order], TENSOR.shape))
    assert agree(dataclasses.replace(model, users=model.users[::-1]), reference)


@pytest.mark.parametrize("merge", ["rounds", "once"])
@pytest.mark.parametrize("size", [1, 17])
@pytest.mark.parametrize("shape", [(0, 0, 0), (0, 5, 30), (5, 0, 30), (5, 5, 30), (5, 5, 1)])
def test_an_empty_tensor_has_no_components(shape, size, merge):
    nothing = np.zeros(0, int)
    tensor = Sparse(nothing, nothing, nothing, np.zeros(0), shape)
    model = model_of(tensor, RANKS, split(tensor, size), merge)
    assert (model.fit, model.users.shape, model.loadings().shape) == (0, (shape[0], 0), (*shape[1:], 0))


@pytest.mark.parametrize("merge", ["rounds", "once"])
@pytest.mark.parametrize("bins", [1, 2, 200])
def test_modes_smaller_than_the_ranks_are_fitted_exactly_with_most_seats_empty(bins, merge):
    tensor = scripted(2, lambda group: {0, group * (bins - 1)}, members=3, words=2, bins=bins)
    model = model_of(tensor, RANKS, split(tensor, 24), merge)
    np.testing.assert_allclose(np.tensordot(model.users, model.loadings(), (1, 2)), dense(tensor), atol=1e-5)
    assert sorted(map(list, groups_of(model))) == [[0, 1, 2], [3, 4, 5]]


@pytest.mark.parametrize("change", [{"shape": (1, 1, 1)}, {"bin": TENSOR.bin[1:]}, {"value": TENSOR.value * np.inf}])
def test_a_bad_tensor_is_refused(change):
    with pytest.raises(ValueError, match="value"):
        dataclasses.replace(TENSOR, **change)
