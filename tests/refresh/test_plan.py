import numpy as np
import pytest
from msgspec.structs import replace

from shoal.records.question import Question
from shoal.refresh.work.handover import Seating
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.prepared import draws_of
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings

HASHES = np.random.default_rng(0).integers(0, 2**64, 1_000_000, np.uint64)


def plan_without(nodes, absent):
    roster = Roster.founded([Member(f"n{n}", f"url{n}") for n in range(nodes)], max(nodes, 12))
    plan = Plan.made("attempt", Job(Question(0, 900), 900), Placement(roster, ()), "n0", {f"n{n}" for n in absent})
    return plan, Settings(lanes=len(roster.homes))


def test_nothing_is_split_while_every_node_is_present():
    assert plan_without(24, [])[0].split == {}


@pytest.mark.parametrize(
    ("nodes", "absent"), [(3, [1]), (12, [5]), (24, [23]), (24, [3, 4]), (100, [50]), (99, range(1, 99, 3))]
)
def test_no_stand_in_has_a_quarter_more_than_an_even_share(nodes, absent):
    plan, settings = plan_without(nodes, absent)
    hosts = np.array([int(host[1:]) for host in plan.hosts])[Seating(plan, settings).members_of(HASHES)]
    users = np.bincount(hosts, minlength=nodes)
    assert not users[list(absent)].any()
    assert users.max() < 1.25 * len(HASHES) / (nodes - len(absent))


@pytest.mark.parametrize("cores", [2, 4])
def test_a_seats_processes_share_its_users_as_their_shards_do(cores):
    plan, settings = plan_without(24, [7])
    members = Seating(replace(plan, cores=cores), settings).members_of(HASHES)
    assert (members % cores == draws_of(HASHES) % 4 % cores).all()
    users = np.bincount(members, minlength=24 * cores).reshape(24, cores)
    assert not users[7].any() and users.max() < 1.25 * len(HASHES) / 23 / cores
