from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.collectives.star import Star
from shoal.refresh.work.handover import Seating
from shoal.refresh.work.plan import best_mate, links_to_open
from shoal.refresh.work.prepared import draws_of
from tests.refresh.test_region import JOB, keeper_of, plan_for

HASHES = np.random.default_rng(0).integers(0, 2**64, 1_000_000, np.uint64)


def plan_without(nodes, absent):
    keeper = keeper_of("n0", zones=1, nodes=nodes)
    return plan_for("attempt", JOB, keeper, {f"n{n}" for n in absent}), keeper.calendar


@pytest.mark.parametrize(
    ("nodes", "absent"), [(3, [1]), (12, [5]), (24, [23]), (24, [3, 4, 5]), (100, [50]), (99, range(1, 99, 3))]
)
def test_an_absent_nodes_seat_goes_to_its_crew_and_no_node_runs_three(nodes, absent):
    plan, calendar = plan_without(nodes, absent)
    hosts, crews = [plan.hosts[seat] for seat in plan.lanes], calendar.placement().crews
    assert not {f"n{n}" for n in absent} & {*plan.hosts, *plan.partners.values()}
    assert max(Counter(hosts).values()) == 2
    assert sum(host not in crew for host, crew in zip(hosts, crews, strict=True)) <= 2 * (absent == [3, 4, 5])


@pytest.mark.parametrize("cores", [2, 4])
def test_a_seats_processes_share_its_users_as_their_shards_do(cores):
    plan, calendar = plan_without(24, [7])
    members = Seating(replace(plan, cores=cores), calendar.settings).members_of(HASHES)
    assert (members % cores == draws_of(HASHES) % 4 % cores).all()
    assert np.bincount(members).max() < 1.05 * len(HASHES) / 24 / cores


@pytest.mark.parametrize(("width", "root"), [(None, None), (18, 276), (18, 398)])
def test_no_node_of_a_large_team_is_dialled_by_most_others(width, root):
    plan, _ = plan_without(400, [])
    plan = replace(plan, star=Star.of(400, width), root=root) if width else plan
    peers = [plan.peers_of(seat) for seat in range(400)]
    assert max(Counter(host for some in peers for host in some).values()) < 70
    for seat in set(range(400)) - {plan.root}:
        parent = plan.star.branch(plan.root, seat).parent
        assert plan.hosts[parent] in peers[seat] and plan.hosts[seat] in peers[parent]


def test_a_mate_that_is_called_in_has_its_links_already_and_no_node_needs_many():
    plan, calendar = plan_without(100, [])
    plan, layout = replace(plan, star=Star.of(100, calendar.placement().grid.width)), calendar.placement()
    links = {name: links_to_open(plan, layout, name) for name in layout.names}
    for seat, host in enumerate(plan.hosts):
        mate = best_mate(layout, host, plan.lanes_of(seat), set(plan.hosts) - {host}, Counter(plan.hosts))
        assert all(peer in links[mate] and mate in links[peer] for peer in plan.peers_of(seat))
    assert max(map(len, links.values())) < 3 * len(layout.peers_of("n0"))
