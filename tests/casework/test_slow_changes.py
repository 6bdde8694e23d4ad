"""What only a long result or an interim version has shown keeps a row open, as a period's change does."""

import pytest

from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, wait_for
from tests.support.crews import start_of
from tests.support.desk import PHISH, RAFFLE, ROOMS, LongDesk, slowly, turns
from tests.support.events import subscribed
from tests.support.scripted import START, sighting

BOTS, SCAM = crew_of("bot"), line_of("zork")


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def an_hour_of_raffles(desk):
    return [desk.quarter(period, turns(period, BOTS, RAFFLE)) for period in range(4)][-1][BOTS[0]]


@pytest.mark.parametrize("is_in_every_period", [False, True])
def test_a_link_that_only_long_results_show_opens_a_row_until_the_next_verdict(cluster, is_in_every_period):
    id = an_hour_of_raffles(desk := LongDesk(cluster.directory))
    desk.verdict(id, "benign", "ours")
    for period in range(4, 16):
        desk.quarter(period, slowly(period, BOTS, SCAM), turns(period, BOTS * is_in_every_period, RAFFLE)[:36])
    assert desk.open_ids() == {id}
    desk.quarter(16, turns(16, BOTS, RAFFLE))
    row = desk.rows(verdict="open")[id]
    assert {"outdated", "new_link"} <= set(row.since_verdict) and row.long_version == desk.result(long=True).version
    desk.verdict(id, "benign", "they have been cleaned")
    for period in range(17, 21):
        desk.quarter(period, turns(period, BOTS, RAFFLE))
        assert not desk.open_ids()


def test_slow_newcomers_open_the_row_of_a_group_that_is_in_every_period(cluster):
    desk, slow = LongDesk(cluster.directory), crew_of("slow", 4)
    for period in range(12):
        drops = slowly(period, slow * (period > 3), SCAM)
        id = desk.quarter(period, turns(period, BOTS, SCAM), drops)[BOTS[0]]
        if period == 3:
            desk.verdict(id, "coordinated", "a scam")
    row, long = desk.rows(verdict="open")[id], desk.result(long=True)
    assert (row.members, row.since_verdict, long.covers[id].unruled) == (BOTS, ["grown"], slow)
    assert row.long_members == desk.reach(id).groups[0].long_members == slow
    assert f"shoal group {id} --version {long.version}" in shoal("queue", "--cluster", cluster.directory).stderr
    desk.verdict(id, "coordinated", "these too", seen_in=long)
    assert not desk.open_ids()


@pytest.mark.parametrize("raffles", [0, 4])
def test_a_crowd_that_departs_from_a_rule_in_a_long_result_is_not_hidden_by_its_next_period(cluster, raffles):
    (desk := LongDesk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
    for period in range(16):
        desk.quarter(period, turns(period, BOTS, RAFFLE) if period < raffles else slowly(period, BOTS, SCAM))
    (id,) = desk.open_ids()
    assert desk.quarter(16, turns(16, BOTS, RAFFLE))[BOTS[0]] == id
    assert desk.open_ids() == {id} and not desk.result().by_rule


def test_a_crowd_that_departs_in_every_period_is_not_hidden_in_a_long_result(cluster):
    (desk := LongDesk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
    thieves, crowd = crew_of("thief", 3), crew_of("fan", 62)
    for period in range(4):
        on_duty = turns(period, [*thieves, *crowd[4 * period :][:50]], RAFFLE)
        id = desk.quarter(period, on_duty, turns(period, thieves, f"{RAFFLE} {PHISH}", 20)[:3])[thieves[0]]
    long = desk.result(long=True)
    assert [(each.id, len(each.members)) for each in long.needing_attention] == [(id, 65)]


def test_a_link_that_one_member_adds_in_each_period_brings_the_crowd_back_with_the_long_result(cluster):
    with subscribed(cluster) as alerts:
        id = (desk := LongDesk(cluster.directory)).quarter(0, turns(0, BOTS, RAFFLE))[BOTS[0]]
        desk.add_rule("ours", like=id, rooms=ROOMS)
        for period in range(1, 8):
            adders = BOTS[period : period + 1] * (4 <= period < 7)
            desk.quarter(period, turns(period, BOTS, RAFFLE), turns(period, adders, f"{RAFFLE} {PHISH}", 9)[:1])
            assert period == 7 or wait_for(lambda: not desk.open_ids(), "the crowd to be hidden")
        assert wait_for(lambda: desk.rows(verdict="open"), "the escape")[id].added_links == ["phish.example/login"]
        desk.quarter(8, turns(8, BOTS, RAFFLE))
        assert alerts.distinct(2)[1]["added_links"] == ["phish.example/login"]


def test_a_link_that_only_an_interim_version_shows_keeps_the_row_open():
    edge = start_of(2)
    links = [
        sighting(f"x{at}", edge + (-20, 20)[at % 2] + at / 2, name, f"{RAFFLE} {PHISH}", ROOMS[at])
        for at, name in enumerate(BOTS[:4])
    ]
    with rig(1, clock=float(START), every_s=450) as cluster:
        desk = LongDesk(cluster.directory)
        desk.verdict(id := desk.quarter(0, turns(0, BOTS, RAFFLE), steps=2)[BOTS[0]], "benign", "ours")
        for period in 1, 2:
            desk.quarter(period, turns(period, BOTS, RAFFLE), links[period - 1 :: 2], steps=2)
            assert not desk.result().outdated
        assert desk.rows(verdict="open")[id].since_verdict == ["outdated", "new_link"]
