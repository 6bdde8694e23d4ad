"""Which nodes go on, given what each has heard."""

from itertools import product
from random import Random

import pytest

from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member
from shoal.windows.sides import Sides

SIZES = [5, 12, 17, 24, 48, 50, 400]


def layout_of(size, zones=0):
    members = [Member(f"n{n}", f"http://n{n}", f"z{n % zones}" if zones else "") for n in range(size)]
    return Placement(Roster.founded(members, size).spanning_zones(), ())


def across(one, other):
    return {*product(one, other), *product(other, one)}


def chosen(layout, barred=(), dead=(), away=(), unfit=(), late=()):
    """`barred` has the pairs of caller and callee that fail. The `late` are heard, but have not answered."""
    peers = {name: layout.peers_of(name) for name in layout.names}
    silent = {
        name: [peer for peer in peers[name] if peer in dead or (name, peer) in barred]
        for name in layout.names
        if name not in dead and name not in late
    }
    return Sides(peers, silent).chosen(set(layout.names) - set(away), set(unfit), may_keep_bad_links=True)


def thirds(layout):
    """Neighbours in the ring, every third node, and any."""
    names, third = layout.names, len(layout.names) // 3
    return [set(names[1 : third + 1]), set(names[::3][:third]), set(Random(0).sample(names, third))]


@pytest.mark.parametrize("zones", [0, 3])
@pytest.mark.parametrize("size", SIZES)
def test_the_larger_side_goes_on_whichever_way_calls_fail(size, zones):
    layout = layout_of(size, zones)
    for few in thirds(layout):
        many = set(layout.names) - few
        assert chosen(layout, dead=few) == many
        for barred in (across(few, many), set(product(few, many)), set(product(many, few))):
            assert chosen(layout, barred) == many
            assert chosen(layout, barred, away=few) == many, "the smaller side cannot come back"
            assert chosen(layout, barred, away=many) == many, "nor stay, once the larger is heard"


@pytest.mark.parametrize("zones", [0, 3])
@pytest.mark.parametrize("size", SIZES[1:])
def test_a_node_or_a_link_that_reaches_both_sides_does_not_join_them(size, zones):
    layout = layout_of(size, zones)
    for few in thirds(layout):
        many = set(layout.names) - few
        inner, outer = min((one, other) for one in few for other in many.intersection(layout.peers_of(one)))
        assert chosen(layout, across(few, many - {outer})) == many
        assert chosen(layout, across(few, many) - across([inner], [outer])) == many


@pytest.mark.parametrize("size", [6, 12, 48, 399])
def test_one_of_two_zones_that_reach_only_the_third_goes_on_whole(size):
    layout = layout_of(size, zones=3)
    first, second, third = ({each.name for each in layout.roster.members if each.zone == f"z{n}"} for n in range(3))
    assert chosen(layout, across(first, second)) == first | third
    assert chosen(layout, across(first, second), away=first) == second | third


@pytest.mark.parametrize("size", [4, 12, 48])
def test_an_even_split_is_settled_once_and_for_all(size):
    layout = layout_of(size)
    first, second = set(layout.names[: size // 2]), set(layout.names[size // 2 :])
    assert chosen(layout, across(first, second)) == first
    assert chosen(layout, across(first, second), away=first) == second


def test_the_few_go_on_if_the_many_have_died_but_one_node_alone_judges_nobody():
    layout = layout_of(9)
    assert chosen(layout, dead=layout.names[2:], away=layout.names[:2]) == {"n0", "n1"}
    assert chosen(layout, dead=layout.names[1:]) is None


def test_one_bad_link_costs_a_node_only_once_a_crew_may_depend_on_it():
    layout, link = layout_of(6), across(["n1"], ["n2"])
    assert chosen(layout, link) == set(layout.names)
    assert chosen(layout, link, dead=["n3"]) == {"n0", "n1", "n4", "n5"}


def test_nodes_whose_links_are_still_coming_back_displace_nobody():
    layout = layout_of(6)
    assert chosen(layout, across(["n0", "n1"], ["n2"]), away=["n0", "n1"]) == {"n2", "n3", "n4", "n5"}


def test_a_node_that_is_heard_keeps_its_standing_until_it_answers():
    layout = layout_of(6)
    assert chosen(layout, dead=["n0"], away=["n1"], late=["n1", "n2"]) == {"n2", "n3", "n4", "n5"}


def test_unfit_nodes_are_left_out_unless_they_are_most():
    layout = layout_of(5)
    assert chosen(layout, unfit=["n0", "n1"]) == {"n2", "n3", "n4"}
    assert chosen(layout, unfit=["n0", "n1", "n2"]) == set(layout.names)
