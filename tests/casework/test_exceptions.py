"""Somebody who was left out by name stays out, however the next verdict comes to them."""

from itertools import count

import pytest
from playwright.sync_api import expect

from tests.support.browser import browser_page
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, wait_for
from tests.support.crews import start_of
from tests.support.desk import LongDesk, turns
from tests.support.scripted import START

SCAM = line_of("zork")
SHIFTS = [["bystander", *crew_of("early", 11)], crew_of("middle"), crew_of("late")]


@pytest.fixture
def cluster():
    with rig(1, clock=float(START), long_horizon_s=7200) as cluster:
        yield cluster


def left_out(desk, id):
    (standing,) = desk.get("member-lists", group=id)
    return [each["labels"][0]["name"] for each in standing["people"] if each.get("is_excepted")]


def three_shifts(desk):
    return [desk.quarter(period, turns(period, shift, SCAM))[shift[1]] for period, shift in enumerate(SHIFTS)]


def test_a_member_whom_the_allowlist_hides_can_be_left_out(cluster):
    id = (desk := LongDesk(cluster.directory)).quarter(0, turns(0, SHIFTS[0], SCAM))["bystander"]
    desk.request("PATCH", "/v1/allowlist", json={"add": ["bystander"], "reason": "ours"})
    desk.verdict(id, "coordinated", "a scam", excepting="bystander")
    desk.request("PATCH", "/v1/allowlist", json={"remove": ["bystander"]})
    desk.verdict_on_all(desk.reach(id), "coordinated", "again")
    assert left_out(desk, id) == ["bystander"]


def test_an_exception_outlasts_the_groups_cases(cluster):
    id = (desk := LongDesk(cluster.directory)).quarter(0, turns(0, SHIFTS[0], SCAM))["bystander"]
    desk.verdict(id, "coordinated", "a scam", excepting="bystander")
    desk.withdraw_verdict(id)
    assert desk.request("DELETE", f"/v1/cases/{id}") == []
    desk.verdict(id, "coordinated", "a scam after all")
    assert left_out(desk, id) == ["bystander"] and desk.result().covers[id].ruled == SHIFTS[0][1:]


def test_a_pools_exception_holds_for_a_part_that_has_left_the_long_horizon(cluster):
    part, *_ = three_shifts(desk := LongDesk(cluster.directory))
    desk.quarter(3)
    desk.verdict(pool := desk.result(long=True).groups[0].id, "coordinated", "one scam", excepting="bystander")
    for period in range(4, 12):
        desk.quarter(period, turns(period, SHIFTS[1 + period % 2], SCAM))
    wait_for(lambda: part not in desk.rows()[pool].parts, "the part to leave the pool")
    desk.quarter(12)
    desk.verdict_on_all(desk.reach(part), "coordinated", "the same scam")
    assert left_out(desk, part) == ["bystander"]


def test_a_querys_pool_has_its_own_id_and_its_parts_exceptions(cluster):
    parts = three_shifts(desk := LongDesk(cluster.directory))
    for id, excepting in zip(parts, ("bystander", (), ()), strict=True):
        desk.verdict(id, "coordinated", "a scam", excepting=excepting)
    query = desk.query(start_of(0), start_of(3))
    (pool,) = (each for each in query.groups if "bystander" in each.members)
    assert len(pool.members) == 36 and pool.id not in parts and not query.verdicts
    assert not desk.verdict(pool.id, "watch", "all shifts", seen_in=query).released
    assert left_out(desk, pool.id) == ["bystander"]
    assert pool.id in [each.id for each in desk.query(start_of(0), start_of(3)).groups]
    for period, (id, shift) in enumerate(zip(parts, SHIFTS, strict=True), 3):
        assert desk.quarter(period, turns(period, shift[1:], SCAM))[shift[1]] == id
    assert {id: row.verdict for id, row in desk.rows().items()} == {pool.id: "watch"} | dict.fromkeys(
        parts, "coordinated"
    )


def crew_and_splinter(desk):
    """The crew is ruled on with the bystander, who then goes off with six others. In version 3 all are back."""
    stayers, leavers = crew_of("stay", 11), ["bystander", *crew_of("leave", 6)]
    crew = desk.quarter(0, turns(0, stayers + leavers, SCAM))["bystander"]
    desk.verdict(crew, "coordinated", "a scam")
    splinter = desk.quarter(1, turns(1, stayers, SCAM), turns(1, leavers, line_of("quux"), 52))["bystander"]
    assert desk.quarter(2, turns(2, stayers + leavers, SCAM))["bystander"] == crew != splinter
    return crew, splinter


def test_a_verdict_that_only_goes_on_covering_somebody_takes_back_no_exception(cluster):
    crew, splinter = crew_and_splinter(desk := LongDesk(cluster.directory))
    assert desk.verdict(splinter, "coordinated", "a scam", excepting="bystander").released == ["bystander"]
    desk.verdict(crew, "coordinated", "those who stayed", seen_in=desk.result(2))
    assert not desk.verdict(crew, "coordinated", "all of them").outcome.banned and left_out(desk, crew) == ["bystander"]


def test_a_withdrawal_takes_back_no_exception_of_the_same_second(cluster):
    crew, splinter = crew_and_splinter(desk := LongDesk(cluster.directory))
    apart, tries = desk.result(2), count()

    def rule_on_both():
        first = desk.verdict(crew, "coordinated", reason := f"try {next(tries)}", seen_in=apart)
        return first.standing.at == desk.verdict(splinter, "coordinated", reason, excepting="bystander").standing.at

    any(rule_on_both() for _ in range(5))  # a busy machine may never fit them in one, and the rest holds even so
    desk.withdraw_verdict(crew)
    desk.verdict_on_all(desk.reach(crew), "coordinated", "after all")
    assert left_out(desk, crew) == ["bystander"]


def test_an_inclusion_lasts_until_somebody_is_left_out_anew(cluster):
    crew, splinter = crew_and_splinter(desk := LongDesk(cluster.directory))
    desk.verdict(splinter, "coordinated", "a scam", excepting="bystander")
    given = desk.verdict(crew, "watch", "one of them", including="bystander")
    assert desk.verdict(crew, "watch", "one of them", including="bystander").revision == given.revision
    desk.verdict(splinter, "coordinated", "still a scam")
    desk.verdict_on_all(desk.reach(crew), "coordinated", "from the queue")
    desk.verdict(crew, "coordinated", "those who stayed", seen_in=desk.result(2))
    desk.withdraw_verdict(splinter)
    assert not desk.verdict(crew, "coordinated", "all of them").released and not left_out(desk, crew)

    desk.verdict(splinter, "coordinated", "a scam", including="bystander")
    assert desk.verdict(splinter, "coordinated", "a scam", excepting="bystander").released == ["bystander"]
    desk.verdict(crew, "coordinated", "once more")
    assert left_out(desk, crew) == ["bystander"]


def visit(page, cluster, id, version):
    page.goto(f"{cluster.url('n0')}/#/group?group={id}&version={version}&token={cluster.local.tokens['analyst']}")


def test_a_tick_goes_with_its_draft_to_a_version_that_lacks_that_member(cluster):
    desk = LongDesk(cluster.directory)
    for period in 0, 1:
        id = desk.quarter(period, turns(period, SHIFTS[0][period:], SCAM))[SHIFTS[0][1]]
    with browser_page() as page:
        panel, box = page.locator(".verdict"), page.get_by_label("Leave out bystander")
        visit(page, cluster, id, 1)
        box.check()
        panel.locator("select").select_option("coordinated")
        panel.get_by_label("Reason").fill("mine")
        visit(page, cluster, id, 2)
        expect(panel).to_contain_text("You ticked 1 name")
        (save := panel.get_by_role("button", name="Save the verdict")).click()
        expect(panel).to_contain_text("Nothing was saved")

        desk.verdict(id, "coordinated", "hers", seen_in=desk.result(1))
        page.reload()
        expect(panel).to_contain_text("and leave out bystander")
        save.click()
        expect(panel).to_contain_text("since you read it")
        save.click()
        wait_for(lambda: left_out(desk, id) == ["bystander"], "the exception to be saved")


def test_a_draft_takes_nothing_from_a_colleagues_later_verdict(cluster):
    id = (desk := LongDesk(cluster.directory)).quarter(0, turns(0, SHIFTS[0], SCAM))["bystander"]
    desk.verdict(id, "watch", "unsure")
    with browser_page() as page:
        visit(page, cluster, id, 1)
        expect((panel := page.locator(".verdict")).locator("select")).to_have_value("watch")
        page.get_by_label("Leave out bystander").check()
        desk.verdict(id, "coordinated", "a scam")
        page.reload()
        expect(panel).to_contain_text("and leave out bystander")
        expect(panel.locator("select")).to_have_value("watch")
        expect(panel.get_by_label("Reason")).to_have_value("unsure")
