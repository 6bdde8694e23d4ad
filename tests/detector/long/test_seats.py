"""The long pass gives one answer, however people are split and whatever the seats have kept."""

import msgspec
import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.agreement import compare
from shoal.detector.long import grow, own_keys, propose, screen, sums
from shoal.detector.long.history import LongHistory
from shoal.detector.long.raw import summaries_of
from shoal.detector.long.search import long_pass
from shoal.detector.long.sums import KeptSums, summed
from shoal.traffic.days.chat import DaysOfChat
from tests.support.days import crews_in, dripping, long_findings, share_of, small_town, table_of


@pytest.fixture(scope="module")
def chat():
    return DaysOfChat.of(small_town(users=800), campaigns=12, habits=12)


@pytest.fixture(scope="module")
def central(chat):
    return long_findings(chat)


@pytest.fixture(scope="module")
def hours(chat):
    return list(summaries_of(table_of(chat), Team.solo()))


@pytest.mark.parametrize("seats", [2, 7, 24])
def test_any_team_finds_the_groups_of_a_central_run(chat, central, seats):
    found = long_findings(chat, seats)
    assert len(central.groups) >= 8
    assert msgspec.to_builtins([found.groups, found.rejected]) == msgspec.to_builtins(
        [central.groups, central.rejected]
    )
    assert compare(found.groups, found.fit, central.groups, central.fit).agrees


def totals(hours, kept, seats=3):
    """The team's totals, what each seat keeps, and the bytes that travelled."""

    def sit(team):
        history = LongHistory.of((hour.of_people(share_of(hour.names, team)) for hour in hours), team)
        before = sum(team.received.values())
        owned, keeps = summed(history, team, kept[team.seat])
        table = [column.tolist() for column in (owned.keys, *owned.totals, owned.rooms, *owned.chances)]
        return table, KeptSums.decode(keeps.encode()), sum(team.received.values()) - before

    tables, keeps, sent = zip(*run_team(seats, sit), strict=True)
    return tables, list(keeps), sum(sent)


def test_only_changes_travel(hours):
    kept = totals(hours[:-1], [None] * 3)[1]
    erased = [hour.of_people(np.array([not name.startswith("ba") for name in hour.names])) for hour in hours[1:]]
    fresh, _, all_bytes = totals(erased, [None] * 3)
    changed, _, few_bytes = totals(erased, kept)
    assert changed == fresh
    assert few_bytes < 0.2 * all_bytes


def test_sums_of_another_pass_or_seat_are_not_used(hours, monkeypatch):
    monkeypatch.setattr(sums, "ENTRIES_AT_ONCE", 2000)
    old, new = (totals(hours[:last], [None] * 3)[1] for last in (20, 21))
    fresh = totals(hours[:22], [None] * 3)[0]
    for kept in (new, [old[0], *new[1:]], [None, *new[1:]], new[::-1]):
        assert totals(hours[:22], kept)[0] == fresh
    assert totals(hours[:22], new, seats=2)[0] == totals(hours[:22], [None] * 2, seats=2)[0]


def test_summaries_of_quarter_hours_show_the_same_campaigns(chat, central):
    quarters = summaries_of(table_of(chat), Team.solo(), every_s=900)
    found = long_pass(list(quarters), chat.start, chat.end, Team.solo(), lambda wanted: []).findings
    pairs = compare(found.groups, 1, central.groups, 1).pairs
    assert sum(pair.f1 for pair in pairs) >= 0.85 * len(central.groups)


def test_summaries_of_quarter_hours_add_up():
    town = small_town()
    crew = dripping(town, "the best rates are at https://rates.example".strip, posts=150)
    chat = DaysOfChat.of(town)
    quarters = list(summaries_of(table_of(chat), Team.solo(), every_s=900))
    [group] = long_pass(quarters, chat.start, chat.end, Team.solo(), lambda wanted: []).findings.groups
    assert group.members == sorted(crew)
    assert 0.98 * 12 * 150 <= group.messages <= 12 * 150


def test_a_renamed_person_is_one_member(chat, central, hours):
    masked = [hour.renamed([f"{name}_{at}" for name in hour.names]) for at, hour in enumerate(hours)]
    restored = [hour.renamed([name.rpartition("_")[0] for name in hour.names]) for hour in reversed(masked)]
    found = long_pass(restored, chat.start, chat.end, Team.solo(), lambda wanted: []).findings
    assert crews_in(found) == crews_in(central)


@pytest.mark.parametrize("count", [0, 1])
def test_seats_with_nothing(chat, hours, count):
    found = run_team(4, lambda team: long_pass(hours[:count] * (team.seat == 2), 0, 3600, team, lambda wanted: []))
    guilty = {name for each in chat.storylines if each.is_campaign for name in each.members}
    assert crews_in(found[0].findings) == crews_in(
        long_pass(hours[:count], 0, 3600, Team.solo(), lambda _: []).findings
    )
    assert found[2].members <= guilty


def test_tight_bounds_cut_the_same_things_on_any_team(chat, monkeypatch):
    for module, bounds in (
        (screen, {"MOST_WATCHED": 200, "MOST_STRONG": 10}),
        (propose, {"FULL_TENSOR": 1000, "FULL_USER": 4}),
        (own_keys, {"MOST_IN_ALL": 300}),
        (grow, {"LEAST_BUDGET": 1}),
    ):
        for name, bound in bounds.items():
            monkeypatch.setattr(module, name, bound)
    assert crews_in(long_findings(chat, 3)) == crews_in(long_findings(chat)) != []


def test_a_pass_counts_the_keys_that_it_had_no_place_for(hours, monkeypatch):
    def skipped():
        long_pass(hours, 0, 3600 * len(hours), team := Team.solo(), lambda _: [])
        return list(+team.skipped)

    assert skipped() == []
    monkeypatch.setattr(screen, "MOST_STRONG", 10)
    assert skipped() == ["keys"]


def test_each_seat_owns_its_share_of_the_sums_although_busy_talkers_keep_their_lowest_keys():
    hours = list(summaries_of(table_of(DaysOfChat.of(small_town(users=200, pace=3000, days=0.1))), Team.solo()))
    owned = [sum(map(len, each.owned)) for each in totals(hours, [None] * 16, seats=16)[1]]
    assert max(owned) < 1.5 * np.mean(owned)
