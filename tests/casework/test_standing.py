"""What the rules decide about a group is kept in its record, in whatever order it is filed."""

import itertools
from functools import reduce

import msgspec

from shoal.casework.rules.judgment import HiddenRow, Judgment, rule_of_row
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups.record import GroupRecord, GroupSummary
from shoal.refresh.groups.standing import merged
from shoal.refresh.result import FIRST_LONG
from tests.casework.test_rules import WORDS, rule_for

RULES = {"r-1": rule_for(WORDS)}


def standing(version, end, **judged):
    ((_, own),) = Judgment(end, **{"groups": {}} | judged).standings(version)
    return own


def hidden(version, end):
    return standing(version, end, groups={"g": HiddenRow("r-1", 20)})


def escaped(version, end, *links):
    return standing(version, end, escaped=frozenset("g"), added_links={"g": list(links)})


def rule_with(*standings, version=3, end=2700):
    return rule_of_row(GroupSummary("g", last_seen=end, version=version, standing=reduce(merged, standings)), RULES)


def test_judgments_come_to_the_same_in_any_order_and_twice():
    every = hidden(1, 900), escaped(2, 1800, "a.example"), escaped(4, 3600, "a.example", "b.example"), hidden(3, 2700)
    (only,) = {reduce(merged, (*order, order[0])) for order in itertools.permutations(every)}
    assert only.added_links == ["b.example", "a.example"]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(only), type=type(only)) == only


def test_a_row_is_hidden_only_if_its_own_range_was_and_the_group_has_not_escaped():
    assert rule_with(hidden(3, 2700)) == "r-1"
    assert rule_with(hidden(2, 1800)) is rule_with(hidden(4, 900)) is rule_with(hidden(FIRST_LONG, 3600)) is None
    assert rule_with(hidden(3, 2700), escaped(4, 900)) is None


def test_only_an_added_link_in_a_long_result_opens_the_row_of_a_period():
    assert rule_with(hidden(3, 2700), escaped(FIRST_LONG, 3600)) == "r-1"
    assert rule_with(hidden(3, 2700), escaped(FIRST_LONG, 3600, "a.example")) is None


def test_a_record_keeps_it_beside_a_campaign_and_when_ids_are_joined():
    def record(id, version):
        return GroupRecord.of(Known(id, 900, ["a"], [Appearance(900, version)], {"ann": 1}))

    own, long = record("g", 1).with_standing(kept := escaped(1, 900, "a.example")), record("g", FIRST_LONG)
    both = long.beside(own)
    assert [each.summary.standing for each in (both, *both.sides, record("h", 2).joined_by(own))] == [kept] * 4
