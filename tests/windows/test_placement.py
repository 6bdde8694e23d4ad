from collections import Counter

import pytest
from hypothesis import assume, given
from hypothesis import strategies as st
from msgspec.structs import replace

from shoal.windows.placement import Placement, Roster, too_few_zones
from shoal.windows.settings import Member, Window


def roster_of(nodes, lanes=12, zones=1):
    return Roster.founded([Member(f"n{n}", f"url{n}", f"z{n * zones // nodes}") for n in range(nodes)], lanes)


@given(st.integers(3, 20), st.data())
def test_a_crew_is_three_staying_nodes_and_avoids_as_many_absent_ones_as_it_can(nodes, data):
    roster = roster_of(nodes)
    names = st.sampled_from([member.name for member in roster.members])
    draining, away = data.draw(st.sets(names, max_size=nodes - 3)), data.draw(st.sets(names))
    for name in sorted(draining):
        roster = roster.drained_of(name)
    present = nodes - len(away | draining)
    for crew in Placement(roster, sorted(away)).crews:
        assert len(set(crew) - draining) == len(crew) == 3
        assert len(set(crew) - away) == min(present, 3)


def test_each_crew_spans_three_equal_zones():
    roster = roster_of(12, zones=3)
    zone = {member.name: member.zone for member in roster.members}
    assert all(len({zone[name] for name in crew}) == 3 for crew in Placement(roster, ()).crews)


@given(st.lists(st.sampled_from(["a", "b", "c", "d", ""]), min_size=4, max_size=12), st.data())
def test_a_crew_spans_as_many_zones_as_the_present_nodes_do_after_any_change(zones, data):
    members = [Member(f"n{n}", f"url{n}", zone) for n, zone in enumerate(zones)]
    zone_of, names = {each.name: each.zone or each.name for each in members}, [each.name for each in members]
    founders = data.draw(st.integers(3, len(members)))
    roster = Roster.founded(members[:founders], 12).spanning_zones()
    for member in members[founders:]:
        roster = roster.joined_by(member).spanning_zones()
    roster = roster.drained_of(drained := data.draw(st.sampled_from(names)))
    roster = roster.left_by(drained) if data.draw(st.booleans()) else roster
    away = data.draw(st.sets(st.sampled_from(names)))
    present = {zone_of[name] for name in names if name != drained and name not in away}
    assume(len(present & set(zones)) != 2 or present <= set(zones))
    for crew in Placement(roster, sorted(away)).crews:
        assert len(set(crew) - {drained}) == 3
        assert len({zone_of[name] for name in crew if name not in away}) == min(len(present), 3)


def test_the_smaller_of_two_named_zones_takes_up_to_four_times_its_share():
    members = [Member(f"n{n}", f"url{n}", zone) for n, zone in enumerate("aaaaaab")]
    assert all("n6" in crew for crew in Placement(Roster.founded(members, 12).spanning_zones(), ()).crews)
    as_stored_before = Placement(replace(Roster.founded(members, 12), spans_zones=True), ())
    assert not all("n6" in crew for crew in as_stored_before.crews)


@pytest.mark.parametrize("zones", [[*"ababab", ""], [*"ab" * 50, "c"], [*"a" * 50, "b", "c"]])
def test_a_stray_node_is_not_given_a_copy_of_everything(zones):
    members = [Member(f"n{n}", f"url{n}", zone) for n, zone in enumerate(zones)]
    crews = Placement(Roster.founded(members, len(members)).spanning_zones(), ()).crews
    assert max(Counter(name for crew in crews for name in crew).values()) <= 4
    assert "nearly all" in too_few_zones(members)


@pytest.mark.parametrize(("zones", "is_too_few"), [("aab", True), ("aaa", True), ("aabc", False), ([""] * 3, False)])
def test_too_few_zones_are_pointed_out(zones, is_too_few):
    assert bool(too_few_zones([Member(f"n{n}", "", zone) for n, zone in enumerate(zones)])) == is_too_few


def test_a_crew_owns_its_windows_in_turn():
    layout = Placement(roster_of(5), ())
    assert [layout.owners(Window(0, slot))[0] for slot in range(4)] == ["n0", "n1", "n2", "n0"]


def test_a_new_node_takes_its_share_and_moves_no_other_lane():
    before = roster_of(3)
    after = before.joined_by(Member("new", "url"))
    assert set(Counter(after.homes).values()) == {3}
    assert all(now in (was, "new") for was, now in zip(before.homes, after.homes, strict=True))


def test_a_name_that_moves_away_and_back_is_told_from_one_that_stayed():
    before = roster_of(3)
    assert before.joined_by(before.members[0]) == before
    after = before.joined_by(Member("n0", "elsewhere")).joined_by(before.members[0])
    assert (after.members, after.arrivals) == (before.members, ("n0", "n0"))


def test_the_last_three_nodes_cannot_be_drained():
    with pytest.raises(ValueError, match="add one first"):
        roster_of(4).drained_of("n0").drained_of("n1")


def test_nodes_beyond_the_number_of_lanes_each_bring_one_and_crew_an_even_share():
    roster = roster_of(8)
    for number in range(8, 50):
        roster = roster.joined_by(Member(f"n{number}", f"url{number}"))
    assert sorted(roster.homes) == sorted(member.name for member in roster.members)
    assert set(Counter(name for crew in Placement(roster, ()).crews for name in crew).values()) == {3}


@given(st.permutations(range(12)))
def test_crews_still_span_the_zones_in_whatever_order_nodes_are_added(order):
    roster = roster_of(12, zones=3)
    for number in order:
        roster = roster.joined_by(Member(f"new{number}", f"url-new{number}", f"z{number % 3}"))
    zone = {member.name: member.zone for member in roster.members}
    assert all(len({zone[name] for name in crew}) == 3 for crew in Placement(roster, ()).crews)
