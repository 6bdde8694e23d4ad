from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from shoal.collectives.keyed_sum import AllReduce, Ask
from shoal.collectives.star import Star, reducers_for
from shoal.collectives.team import LaneError, Team
from shoal.collectives.threads import SeatEnded, run_team
from shoal.runtime.grid import Grid

SIZES = [1, 3, 8, 17, 24, 50]


def keyed_sum(team, keys, values):
    return team.keyed(keys, values, lambda _, totals: totals)


def joined(parts):
    return [item for part in parts for item in part]


def zipf_keys(seat):
    rng = np.random.default_rng(seat)
    count = 0 if seat % 5 == 1 else 500
    keys = rng.zipf(1.3, count).astype(np.uint64) * np.uint64(0xD6E8FEB86659FD93) & ~np.uint64(31)
    return keys | rng.integers(0, 30, count, np.uint64), rng.integers(-3, 300, count)


@pytest.mark.parametrize("size", SIZES)
def test_a_sum_reaches_every_seat_from_any_root(size):
    for root in {0, size // 2, size - 1}:
        answers = run_team(size, lambda team: team.sum(np.array([1, team.seat])), root=root)
        assert all(answer.tolist() == [size, sum(range(size))] for answer in answers)


@pytest.mark.parametrize("size", SIZES)
def test_a_seat_works_once_while_it_waits_and_never_afterwards(size):
    def work(team):
        done = []
        with team.meanwhile(lambda: done.append("inside")):
            sums = [team.agree(1, sum), team.agree(2, sum)]
        with team.meanwhile(lambda: done.append("with no wait")):
            pass
        return done, [*sums, team.agree(3, sum)]

    assert run_team(size, work) == [(["inside"] * (size > 1), [size, 2 * size, 3 * size])] * size


def test_only_the_root_finishes_and_collects():
    assert run_team(8, lambda team: team.sum(np.ones(1), lambda _: team.seat), root=5) == [5] * 8
    collected = run_team(8, lambda team: team.collect([team.seat], joined), root=5)
    assert sorted(collected.pop(5)) == list(range(8))
    assert collected == [None] * 7


def test_large_arrays_are_merged_a_few_at_a_time_in_the_same_order(monkeypatch):
    def merge(parts):
        counts.append(len(parts))
        return np.concatenate(parts)

    def gathered():
        counts.clear()
        return run_team(50, lambda team: team.collect(np.full(100, team.seat), merge))[0].tolist(), max(counts)

    counts = []
    whole, most = gathered()
    monkeypatch.setattr("shoal.collectives.team.MOST_UNMERGED_BYTES", 1000)
    assert most > 10
    assert gathered() == (whole, 3)


def test_parts_merge_in_the_same_order_every_time():
    orders = {tuple(run_team(24, lambda team: team.combine([team.seat], joined))[3]) for _ in range(5)}
    assert len(orders) == 1


@pytest.mark.parametrize("size", [*range(1, 40), 50, 399])
def test_the_tree_spans_the_team_on_the_links_of_the_grid(size):
    grid, star = Grid.of(size), Star.of(size)
    for root in {0, size // 2, size - 1}:
        reached = [root]
        for seat in reached:
            for child in star.branch(root, seat).children:
                assert star.branch(root, child).parent == seat
                assert child in grid.peers(seat) or max(seat, child) >= len(star.reducers)
                reached.append(child)
        assert sorted(reached) == list(range(size))


def test_a_seat_may_hold_several_lanes_or_none():
    answers = run_team(4, lambda team: (team.sum(np.ones(1))[0], team.seat_of(7)), lanes=[3, 3, 0, 1, 3])
    assert answers == [(4, 0)] * 4


@pytest.mark.parametrize(
    ("belief", "complaint"), [([0, 1, 1], r"Missing lanes: \[2\]"), ([0, 2, 2], r"Extra lanes: \[1\]")]
)
def test_the_root_refuses_a_sum_without_each_lane_once(belief, complaint):
    def work(team):
        if team.seat == 2:
            team = Team(team._wire._post, 2, belief, 3, 0)
        return team.sum(np.ones(1))

    with pytest.raises(LaneError, match=complaint):
        run_team(3, work)


@pytest.mark.parametrize("size", SIZES)
def test_keyed_sums_equal_pooled_counts(size):
    expected = Counter()
    for keys, values in map(zipf_keys, range(size)):
        for key, value in zip(keys.tolist(), values.tolist(), strict=True):
            expected[key] += value

    def work(team):
        keys, values = zipf_keys(team.seat)
        wanted = [expected[key] for key in keys.tolist()]
        assert keyed_sum(team, keys, values).tolist() == wanted
        assert keyed_sum(team, keys, np.c_[values, -values]).tolist() == [[total, -total] for total in wanted]

    run_team(size, work)


@pytest.mark.parametrize("size", SIZES)
def test_keys_that_share_their_high_bits_are_answered_together(size):
    pooled = np.unique(np.concatenate([zipf_keys(seat)[0] for seat in range(size)]))
    siblings = Counter((pooled >> 5).tolist())

    def answer(keys, _):
        assert (keys[1:] > keys[:-1]).all()
        _, family, sizes = np.unique(keys >> 5, return_inverse=True, return_counts=True)
        return sizes[family] / 2

    def work(team):
        keys, values = zipf_keys(team.seat)
        rows = team.keyed(keys, values, answer, route_shift=5)
        assert rows.tolist() == [siblings[key >> 5] / 2 for key in keys.tolist()]

    run_team(size, work)


def test_narrow_counts_do_not_overflow():
    totals = run_team(3, lambda team: keyed_sum(team, np.zeros(2, np.uint64), np.full(2, 200, np.uint8)))
    assert totals[0].tolist() == [1200, 1200]


def test_a_keyed_sum_refuses_keys_without_values():
    with pytest.raises(ValueError, match="for each"):
        keyed_sum(Team.solo(), np.zeros(2, np.uint64), np.ones(3, int))


@pytest.mark.parametrize("size", SIZES)
def test_an_exchange_delivers_in_the_order_of_the_senders(size):
    def work(team):
        return team.exchange({target: [(team.seat, target)] for target in range(size) if (team.seat + target) % 3})

    for seat, items in enumerate(run_team(size, work)):
        assert items == [(source, seat) for source in range(size) if (source + seat) % 3]


@pytest.mark.parametrize("size", [17, 24, 50])
def test_all_traffic_keeps_to_a_row_and_a_column(size):
    grid, star, links = Grid.of(size), Star.of(size), set()

    def work(team):
        send = team._wire.send
        team._wire.send = lambda target, *rest: (links.add((team.seat, target)), send(target, *rest))
        team.sum(np.ones(1))
        keyed_sum(team, *zipf_keys(team.seat))
        team.exchange({target: [0] for target in range(size)})

    for root in 0, size - 1:
        run_team(size, work, root=root)
    assert len(links) > size
    for source, target in links:
        assert target in star.peers(source) or size - 1 in (source, target)
    for seat in range(size):
        assert len({*star.peers(seat), *grid.peers(seat)}) <= 2 * len(grid.peers(seat))


def test_phases_count_seconds_and_bytes():
    def work(team):
        with team.phase("sweep", "factors"):
            team.sum(np.random.default_rng(0).random(1000))
        return team.seconds, team.received

    for seconds, received in run_team(2, work):
        assert list(seconds) == ["sweep"]
        assert list(received) == ["factors"]
        assert 8000 < received["factors"] < 8100


def test_a_seat_that_leaves_early_does_not_hang_the_others():
    with pytest.raises(SeatEnded):
        run_team(3, lambda team: team.seat == 1 or team.sum(np.ones(1)))


@pytest.mark.parametrize(("size", "each_way"), [(1, 0), (16, 1), (17, 2), (50, 2), (400, 2)])
def test_a_sum_takes_at_most_two_hops_each_way(size, each_way):
    def work(team):
        team.sum(np.ones(1))
        team.collect(np.ones(1), sum)
        return team.hops

    assert run_team(size, work, root=size - 1)[-1] == 3 * each_way


@pytest.mark.parametrize(("size", "most"), [(1, 0), (3, 1), (16, 1), (17, 3), (25, 3), (31, 3), (50, 3)])
def test_every_seat_agrees_on_each_part_once_in_at_most_three_hops(size, most):
    def work(team):
        alone, hops = team.agree([team.seat], joined), team.hops
        items, along = team.exchange_and_agree({0: [team.seat]}, [team.seat], joined)
        assert sorted(alone) == sorted(along) == list(range(size))
        assert items == list(range(size if team.seat == 0 else 0))
        assert hops <= most
        assert team.hops <= 2 * most

    run_team(size, work)


@pytest.mark.parametrize(("size", "width"), [(6, 1), (11, 2), (17, 3), (20, 6), (25, 9), (50, 6)])
def test_a_grid_of_any_width_gives_the_same_answers(size, width):
    for root in 0, size - 1:
        assert run_team(size, every_operation, root=root, star=Star.of(size, width)) == run_team(size, every_operation)


@pytest.mark.parametrize(("seats", "cores", "width"), [(1, 8, 0), (3, 2, 0), (4, 3, 0), (17, 2, 0), (7, 6, 2)])
def test_seats_of_several_processes_give_the_same_answers(seats, cores, width):
    size = seats * cores
    for root in 0, size - cores:
        answers = run_team(size, every_operation, root=root, star=Star.of(seats, width), cores=cores)
        assert answers == run_team(size, every_operation)


@pytest.mark.parametrize(
    ("zones", "reducers", "cores"),
    [("a" * 5, [3], 1), ("a" * 9, [8, 2, 4], 2), ("a" * 50, range(49, 29, -1), 1), ("abc" * 9 + "d", range(3, 22), 2)],
)
def test_a_few_chosen_reducers_give_the_same_answers(zones, reducers, cores):
    star, size = Star.around(zones, reducers), len(zones) * cores
    assert set(star.reducers) <= set(reducers) and len(star.reducers) >= 0.6 * len(reducers)
    for root in star.rows[0][0], 0:
        answers = run_team(size, every_operation, root=root * cores, star=star, cores=cores)
        assert answers == run_team(size, every_operation)


def test_a_row_keeps_to_one_zone_and_the_reducers_have_equal_shares_of_the_other_seats():
    zones = "abc" * 133
    star = Star.around(zones, range(reducers_for(len(zones))))
    assert all(zones[home] == zone for home, zone in zip(star.homes, zones, strict=True))
    assert all(len({zones[seat] for seat in row}) == 1 for row in star.rows)
    shares = Counter(star.homes).values()
    assert max(shares) - min(shares) <= 1


def test_a_key_leaves_a_machine_once_however_many_of_its_processes_hold_it():
    def work(team):
        keys = np.random.default_rng(0).integers(0, 2**64, 50_000, np.uint64)
        keyed_sum(team, keys, np.ones(len(keys), np.uint8))
        return team.received["counts"]

    assert sum(run_team(12, work, cores=4)) < 1.1 * sum(run_team(3, work))


def every_operation(team):
    def split(part, edges, shares):
        return [[item for item in part if first <= item % shares < last] for first, last in pairwise(edges)]

    items, notes = team.exchange_and_agree({target: [team.seat] for target in range(team.size)}, [team.seat], joined)
    everyone = AllReduce([team.seat], joined)
    delegated = team.delegate(range(team.helpers), lambda share: share + 1)
    assert delegated == list(range(1, team.helpers + 1)) * team.is_root
    return (
        team.sum(np.array([team.seat])).tolist(),
        keyed_sum(team, *zipf_keys(team.seat)).tolist(),
        team.ask(Ask.scrambled(*zipf_keys(team.seat), lambda _, totals: totals), everyone, in_all=1e12)[0].tolist(),
        sorted(everyone.whole),
        items,
        sorted(notes),
        sorted(team.agree([team.seat], joined)),
        sorted(joined(team.shared([team.seat], joined, split, list))),
    )
