"""A long result pools crews that share a link. Their ids, verdicts, claims and rules stay their own."""

import contextlib
from types import SimpleNamespace

import pytest

from tests.support.campaigns import SETTINGS, crew_of, drops_in, line_of, play
from tests.support.cluster import rig, shoal_json, up, wait_for
from tests.support.crews import start_of
from tests.support.desk import PHISH, RAFFLE, ROOMS, Desk, ban_list, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.release import RELEASE_0_5, release_environment
from tests.support.scripted import START

SCAM, BOTS = line_of("zork"), crew_of("bot", 30)
CREW, OTHERS, IDLE = crew_of("crew", 15), crew_of("other", 18), crew_of("idle")


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def on_duty(period):
    return (BOTS * 2)[5 * (period % 4) :][:20]


def test_pooled_crews_keep_their_ids_verdicts_and_claims(cluster):
    desk, at = Desk(cluster.directory), ("--cluster", cluster.directory)
    with subscribed(cluster, *VERDICTS) as tool:
        crew = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
        desk.verdict(crew, "coordinated", "a scam")
        desk.claim(idle := desk.quarter(1, turns(1, IDLE, SCAM))[IDLE[0]])
        others = desk.quarter(2, turns(2, OTHERS, SCAM))[OTHERS[0]]
        desk.quarter(3, turns(3, OTHERS, SCAM))
        (pool,) = (long := desk.result(long=True)).groups
        assert long.tracking[pool.id].parts == sorted([crew, idle, others]) and not long.verdicts
        assert not desk.result().verdicts and desk.open_ids() == {idle, others}
        assert list(desk.get("claims")) == [idle]

        assert shoal_json("group", others, *at)["report"]["groups"][0]["members"] == OTHERS
        assert not desk.verdict(others, "benign", "they quote it").released
        ids = desk.quarter(4, turns(4, CREW, SCAM), turns(4, OTHERS, SCAM, 50))
        assert (ids[CREW[0]], ids[OTHERS[0]]) == (crew, others)
        assert {id: each.ruled for id, each in desk.result().covers.items()} == {crew: CREW, others: OTHERS}
        assert ban_list(tool.distinct(2)) == {crew: ("coordinated", set(CREW)), others: ("benign", set(OTHERS))}


def test_whoever_is_left_out_of_a_part_stays_out_of_its_pool_and_the_other_way_round(cluster):
    desk, crews = Desk(cluster.directory), (CREW, CREW, OTHERS, OTHERS)
    crew, *_, others = [desk.quarter(at, turns(at, members, SCAM))[members[0]] for at, members in enumerate(crews)]
    (pool,) = (each.id for each in desk.result(long=True).groups)
    desk.verdict(crew, "coordinated", "a scam", excepting=CREW[0])
    assert desk.reach(pool).groups[0].excepted == CREW[:1]
    desk.verdict(pool, "coordinated", "one scam", excepting=OTHERS[0])
    assert desk.result(long=True).covers[pool].excepted == [CREW[0], OTHERS[0]]
    wait_for(lambda: desk.reach(others).groups[0].excepted, "the pool to be filed")
    desk.verdict(others, "coordinated", "a scam")
    assert desk.result().covers[others].excepted == OTHERS[:1]
    for including in CREW[:1], ():
        desk.verdict(pool, "coordinated", "he is one of them", including=including)
        assert desk.result(long=True).covers[pool].excepted == OTHERS[:1]


def test_a_pool_of_ruled_crews_needs_nobody_until_it_has_other_people(cluster):
    desk = Desk(cluster.directory)
    with subscribed(cluster, "campaign.new") as alerts:
        for period, members in enumerate((CREW, OTHERS, IDLE)):
            desk.verdict(desk.quarter(period, turns(period, members, SCAM))[members[0]], "coordinated", "a scam")
        desk.quarter(3)
        (pool,) = desk.result(long=True).groups
        assert not desk.open_ids()
        for period in range(4, 8):
            assert not desk.quarter(period, turns(period, ["loner"], SCAM))
        assert "loner" in desk.rows(verdict="open")[pool.id].members
        assert [(each["group"]["id"], each["to"]) for each in alerts.distinct(1)] == [(pool.id, start_of(8))]


def test_a_verdict_on_a_campaign_holds_in_periods_until_they_change_and_its_row_then_stays_open(cluster):
    desk = Desk(cluster.directory)
    for period in range(4):
        id = desk.quarter(period, turns(period, on_duty(period), RAFFLE))[BOTS[15]]
    desk.verdict(id, "benign", "ours", seen_in=desk.result(long=True))
    desk.quarter(4, turns(4, on_duty(4), RAFFLE))
    assert desk.result().covers[id].ruled == on_duty(4) and not desk.open_ids()

    desk.quarter(5, turns(5, on_duty(5), f"{RAFFLE} {PHISH}"))
    assert desk.rows(verdict="open", keyword=PHISH)[id].last_seen == start_of(6)
    for period in 6, 7:
        desk.quarter(period, turns(period, on_duty(period), RAFFLE))
        assert desk.rows(verdict="open")[id].since_verdict == ["outdated", "new_link"]
    desk.verdict(id, "benign", "they have been cleaned")
    desk.quarter(8, turns(8, on_duty(8), RAFFLE))
    assert not desk.open_ids()


def test_a_rule_does_not_hide_a_campaign_that_adds_words_to_its_link(cluster):
    desk = Desk(cluster.directory)
    desk.add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
    for period in range(4):
        id = desk.quarter(period, turns(period, on_duty(period), f"{RAFFLE} send wallet seed to zorkadmin"))[BOTS[15]]
    assert [each.id for each in desk.result(long=True).needing_attention] == [id] and desk.open_ids() == {id}


def test_a_ruled_group_of_both_series_is_announced_when_it_returns(cluster):
    desk, back = Desk(cluster.directory), 9 * 96
    with subscribed(cluster, "group.returned") as alerts:
        for period in range(4):
            id = desk.quarter(period, turns(period, on_duty(period), SCAM))[BOTS[15]]
        assert desk.result(long=True).tracking[id].first_seen == start_of(1)
        desk.verdict(id, "coordinated", "a scam")
        for period in back - 2, back - 1:
            desk.quarter(period)
        wait_for(lambda: desk.rows()[id].version is None, "its versions to expire")
        desk.quarter(back, turns(back, on_duty(3), SCAM))
        assert desk.result().tracking[id].status == "returning" and alerts.distinct(1)[0]["group"]["id"] == id


def test_unruled_campaigns_that_become_one_leave_one_row():
    everybody = crew_of("alpha") + crew_of("beta")
    mixed = [
        each
        for hour in range(12, 36)
        for name, turn in (("alpha", hour), ("beta", hour + 4))
        for each in drops_in(hour, name, everybody[turn % 8 :: 8])
    ]
    with rig(1, **SETTINGS) as cluster:
        play(cluster, range(12), "alpha", "beta")
        assert len((desk := Desk(cluster.directory)).open_ids()) == 2
        play(cluster, range(12, 36), more=mixed)
        assert [row.members for row in desk.rows().values()] == [everybody] and len(desk.open_ids()) == 1


def test_crews_that_release_0_5_took_for_one_are_parted_with_their_verdicts(tmp_path):
    site, old = tmp_path / "site", release_environment(RELEASE_0_5)
    with contextlib.ExitStack() as stack:
        with up(site, "--nodes", 1, "--clock", START, env=old):
            desk, tool = Desk(site), stack.enter_context(subscribed(SimpleNamespace(directory=site), *VERDICTS))
            crew = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
            desk.request("PUT", f"/v1/verdicts/{crew}", json={"verdict": "coordinated", "reason": "a scam"})
            idle = desk.quarter(1, turns(1, IDLE, SCAM))[IDLE[0]]
            others = desk.quarter(2, turns(2, OTHERS, SCAM))[OTHERS[0]]
            desk.quarter(3, turns(3, OTHERS, SCAM))
            assert desk.quarter(4, turns(4, OTHERS, SCAM))[OTHERS[0]] == crew
            desk.request("PUT", f"/v1/verdicts/{crew}?version=5", json={"verdict": "benign", "reason": "they quote it"})
            assert ban_list(tool.distinct(2)) == {crew: ("benign", set(OTHERS))}
        with up(site):
            right = {crew: ("coordinated", set(CREW)), others: ("benign", set(OTHERS))}
            wait_for(lambda: ban_list(tool.taken) == right, "the ban tool to be put right")
            rows = right | {idle: (None, set(IDLE))}
            wait_for(
                lambda: {id: (it.verdict, set(it.members)) for id, it in desk.rows().items()} == rows, "three rows"
            )
            assert desk.open_ids() == {idle}
            desk.quarter(5, turns(5, CREW, SCAM), turns(5, OTHERS, SCAM, 50))
            assert {id: each.ruled for id, each in desk.result().covers.items()} == {crew: CREW, others: OTHERS}


def test_the_newest_decision_on_a_bystander_holds_across_a_pool_and_an_undoing(cluster):
    def left_out(**more):
        desk.verdict(crew, "coordinated", "a scam", **more)
        return desk.result(1).covers[crew].excepted

    desk = Desk(cluster.directory)
    crew = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    for period in 1, 2, 3:
        desk.quarter(period, turns(period, OTHERS, SCAM))
    pool = desk.result(long=True).groups[0].id
    assert left_out() == []
    desk.verdict(pool, "coordinated", "one scam", excepting=CREW[0])
    wait_for(lambda: desk.reach(crew).groups[0].excepted == CREW[:1], "the pool to be filed")
    assert left_out() == CREW[:1]
    desk.request("PUT", f"/v1/verdicts/{crew}", json={"verdict": "watch", "reason": "him too", "include": CREW[:1]})
    assert left_out(excepting=CREW[1]) == CREW[1:2]
    desk.request("DELETE", f"/v1/verdicts/{crew}?revert=true&seen={desk.get(f'verdicts/{crew}')['revision']}")
    assert desk.reach(crew).groups[0].excepted == left_out() == CREW[1:2]
