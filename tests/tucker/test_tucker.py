import dataclasses

import numpy as np
import pytest
from tensorly.decomposition import tucker

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.tucker import blocks
from shoal.tucker import decompose as decomposing
from shoal.tucker.summary import compressed, stacked, uncompressed
from shoal.tucker.tensor import Sparse
from tests.support.tensors import best_f1, groups_of, model_of, planted, rows_of, scripted, split, user_factor

TENSOR, PLANTED = planted(users=1500, keywords=800, groups=20, noise_per_user=6)


def dense(tensor):
    array = np.zeros(tensor.shape)
    np.add.at(array, (tensor.subject, tensor.variable, tensor.bin), tensor.value)
    return array


def rebuilt(model, tensor):
    array = np.zeros(tensor.shape)
    for block in model.blocks:
        array[:, block.variables] += np.tensordot(block.subject_factor(tensor), block.loadings(), 1)
    return array


def assert_same(model, reference, tensor):
    assert model.fit == pytest.approx(reference.fit, rel=1e-12)
    np.testing.assert_allclose(user_factor(model, tensor), user_factor(reference, tensor), atol=1e-9)


def found(groups, tensor, model):
    return best_f1(groups, groups_of(user_factor(model, tensor))).min()


def summary_of(tensor):
    return uncompressed(tensor, np.ones(len(tensor.value)))


@pytest.fixture(scope="module")
def reference():
    return model_of(TENSOR)


def test_each_planted_group_is_a_component(reference):
    assert found(PLANTED, TENSOR, reference) >= 0.95


def test_the_model_is_the_same_when_the_fast_svd_does_not_converge(reference, monkeypatch):
    """Which matrices it fails on depends on the processor."""

    def fail(*_, **__):
        raise np.linalg.LinAlgError("SVD did not converge")

    monkeypatch.setattr(np.linalg, "svd", fail)
    assert_same(model_of(TENSOR), reference, TENSOR)


def test_groups_are_found_in_a_sea_of_noise():
    tensor, groups = planted(users=60_000, keywords=4000, groups=8, noise_per_user=4)
    assert found(groups, tensor, model_of(tensor)) >= 0.9


def test_the_factors_are_orthonormal_and_give_the_stated_fit():
    tensor, _ = planted(users=200, keywords=80, groups=4, noise_per_user=4)
    model, array = model_of(tensor, split(tensor, 3), least_energy=0.0503), dense(tensor)
    for block in model.blocks:
        for factor in block.subject_factor(tensor), block.variable_factor, block.time_factor:
            np.testing.assert_allclose(factor.T @ factor, np.eye(factor.shape[1]), atol=1e-5)
    residual = array - rebuilt(model, tensor)
    assert 0.1 < model.fit == pytest.approx(1 - np.square(residual).sum() / np.square(array).sum(), rel=1e-5)


def test_each_block_fits_as_well_as_tensorly_at_its_ranks():
    tensor, groups = planted(users=400, keywords=250, groups=10, noise_per_user=5)
    blocks, array = model_of(tensor, split(tensor, 8)).blocks, dense(tensor)
    assert sum(len(block.core) for block in blocks) >= len(groups)
    for block in blocks:
        core, _ = tucker(array[:, block.variables], block.core.shape, n_iter_max=200, tol=1e-7)
        assert np.square(block.core).sum() == pytest.approx(np.square(core).sum(), rel=0.01)


def test_merged_summaries_are_exact_and_smaller_than_the_rows():
    tensor = scripted(6, lambda group: (group, 9), members=200, words=2)
    noise = np.random.default_rng(0).random(len(tensor.value))
    tensor = dataclasses.replace(tensor, value=np.where(tensor.subject < 600, noise, 0.5))
    leaves = [compressed(summary_of(rows_of(tensor, share))) for share in split(tensor, 5)]
    merged, pooled = compressed(stacked(leaves)), summary_of(tensor)
    assert len(merged.lengths) == 3 * 4 + 3 * 1
    np.testing.assert_allclose((merged.core.T @ merged.core).toarray(), (pooled.core.T @ pooled.core).toarray())
    np.testing.assert_allclose(merged.totals, pooled.totals)


def test_the_central_run_makes_no_summary(monkeypatch, reference):
    monkeypatch.delattr(decomposing, "compressed")
    assert_same(model_of(TENSOR), reference, TENSOR)
    with pytest.raises(NameError):
        model_of(TENSOR, split(TENSOR, 3))


@pytest.mark.parametrize("size", [3, 8, 17, 24, 50])
def test_summaries_give_the_central_model(size, reference):
    assert_same(model_of(TENSOR, split(TENSOR, size)), reference, TENSOR)


@pytest.mark.parametrize("times", [0, 2])
def test_the_fit_shows_a_lane_that_is_not_counted_once(times, reference):
    lanes = split(TENSOR, 24)
    assert abs(model_of(TENSOR, lanes[1:] + lanes[:1] * times).fit - reference.fit) > 1e-4 * reference.fit


def test_the_model_takes_four_hops():
    shares = split(TENSOR, 50)

    def work(team):
        decomposing.decompose(rows_of(TENSOR, shares[team.seat]), 0.2, team, lambda block: None)
        return team.hops

    assert run_team(50, work)[0] == 4


@pytest.mark.parametrize(
    ("groups", "bins_of", "same_words"),
    [
        (3, lambda group: (1, 5, 9), False),
        (500, lambda group: (1, 5, 9), False),
        (25, lambda group: (group,), True),
        (30, lambda group: (group, (group + 7) % 30, (group + 11) % 30), False),
    ],
    ids=["a few", "hundreds", "one block", "shifted bins"],
)
def test_identical_groups_are_all_found_in_the_same_way_on_every_split(groups, bins_of, same_words):
    tensor = scripted(groups, bins_of, words=8)
    if same_words:
        tensor = dataclasses.replace(tensor, variable=tensor.variable % 8)
    expected = model_of(tensor)
    assert (
        sorted(map(list, groups_of(user_factor(expected, tensor)))) == np.arange(groups * 10).reshape(-1, 10).tolist()
    )
    for size in 3, 17:
        assert_same(model_of(tensor, split(tensor, size)), expected, tensor)


def test_faint_groups_are_told_apart_beside_many_loud_ones():
    tensor = scripted(40, lambda group: range(30), members=5, words=12)
    tensor = dataclasses.replace(tensor, value=tensor.value * np.where(tensor.subject < 50, 0.1, 1))
    assert found(np.arange(200).reshape(40, 5), tensor, model_of(tensor, split(tensor, 3), 0.1)) == 1


def test_a_sample_gives_the_model_of_the_whole():
    tensor = scripted(2, lambda group: (group, 9), members=100)
    stands_for = np.where(tensor.subject % 4, 0, 4.0)
    sampled = decomposing.decompose(tensor, 0.2, Team.solo(), lambda block: block, stands_for)
    assert_same(sampled, model_of(tensor), tensor)
    np.testing.assert_allclose(sampled.blocks[0].totals, 10)


def test_the_order_of_entries_does_not_matter(reference):
    order = np.random.default_rng(1).permutation(len(TENSOR.value))
    tensor = Sparse(TENSOR.subject[order], TENSOR.variable[order], TENSOR.bin[order], TENSOR.value[order], TENSOR.shape)
    assert_same(model_of(tensor), reference, TENSOR)


@pytest.mark.parametrize("size", [1, 17])
@pytest.mark.parametrize("shape", [(0, 0, 0), (0, 5, 30), (5, 0, 30), (5, 5, 30), (5, 5, 1)])
def test_an_empty_tensor_has_no_components(shape, size):
    nothing = np.zeros(0, int)
    tensor = Sparse(nothing, nothing, nothing, np.zeros(0), shape)
    assert model_of(tensor, split(tensor, size)) == ([], 0)


@pytest.mark.parametrize("bins", [1, 2, 200])
def test_a_tensor_of_low_rank_is_fitted_exactly_with_most_seats_empty(bins):
    tensor = scripted(2, lambda group: {0, group * (bins - 1)}, members=3, words=2, bins=bins)
    model = model_of(tensor, split(tensor, 24), least_energy=0.01)
    np.testing.assert_allclose(rebuilt(model, tensor), dense(tensor), atol=1e-7)
    assert [block.core.shape for block in model.blocks] == [(1, 1, 1)] * 2


@pytest.mark.parametrize("change", [{"shape": (1, 1, 1)}, {"bin": TENSOR.bin[1:]}, {"value": TENSOR.value * np.inf}])
def test_a_bad_tensor_is_refused(change):
    with pytest.raises(ValueError, match="value"):
        dataclasses.replace(TENSOR, **change)


@pytest.mark.parametrize("seed", range(6))
def test_later_rounds_ask_only_about_variables_that_were_close_to_some_and_give_the_same_blocks(monkeypatch, seed):
    tensor, _ = planted(users=1500, keywords=800, groups=20, noise_per_user=6, seed=seed)
    summary, close_pairs, spared = uncompressed(tensor, np.ones(len(tensor.value))), blocks._close_pairs, []
    found = blocks.blocks_of(summary, tensor.shape[2])

    def of_all(columns, asked):
        spared.append(columns.shape[1] - len(asked))
        return close_pairs(columns, np.arange(columns.shape[1]))

    monkeypatch.setattr(blocks, "_close_pairs", of_all)
    assert (blocks.blocks_of(summary, tensor.shape[2]) == found).all()
    assert spared[0] == 0 < spared[1]
