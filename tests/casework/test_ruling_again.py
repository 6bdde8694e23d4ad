"""A further verdict releases nobody by accident, and covers nobody who was left out."""

import json

import pytest
from playwright.sync_api import expect

from shoal.client.cluster import Cluster
from shoal.ledger.sqlite.database import entries_at_rest
from tests.support.browser import browser_page
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.desk import PHISH, Desk, ban_list, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START

CREW, SCAM = crew_of("crew", 20), line_of("zork")


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def test_earlier_members_stay_covered_and_an_absent_bystander_stays_out(cluster):
    desk, at = Desk(cluster.directory), ("--cluster", cluster.directory)
    with subscribed(cluster, *VERDICTS) as tool:
        id = desk.quarter(0, turns(0, [*CREW[:12], "bystander"], SCAM))[CREW[0]]
        desk.verdict(id, "coordinated", "a scam", excepting="bystander")
        for period, members in (1, CREW[4:16]), (2, [*CREW[8:], "bystander"]):
            desk.quarter(period, turns(period, members, SCAM))
            assert desk.reach(id).groups[0].others == CREW[: 4 * period]
            desk.verdict_on_all(desk.reach(id), "coordinated", "more accounts")
        assert ban_list(tool.distinct(3)) == {id: ("coordinated", set(CREW))}

        said = shoal("verdict", id, "coordinated", "--reason", "an appeal", "--except", CREW[0], *at).stdout
        assert f"No longer ruled coordinated: {CREW[0]}." in said
        assert desk.verdict(id, "watch", "in doubt", including="bystander").released == CREW[1:]
        assert ban_list(tool.distinct(5)) == {id: ("watch", {*CREW[8:], "bystander"})}

        desk.erase("bystander")
        assert ban_list(tool.distinct(6)) == {id: ("watch", set(CREW[8:]))}


def test_a_call_whose_answer_was_lost_does_not_overrule_a_colleague(cluster, monkeypatch):
    id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    ask, meanwhile = Cluster._ask, []

    async def losing_an_answer(self, node, method, *rest):
        answer = await ask(self, node, method, *rest)
        if meanwhile and method != "GET":
            assert meanwhile.pop()(json.loads(answer)).status == 200
            raise ConnectionResetError
        return answer

    monkeypatch.setattr(Cluster, "_ask", losing_an_answer)
    for call in (lambda: desk.verdict(id, "coordinated", "a scam"), lambda: desk.withdraw_verdict(id)):
        meanwhile.append(lambda _: cluster.call("PUT", f"/v1/verdicts/{id}", {"verdict": "benign", "reason": "ours"}))
        assert call().standing.verdict == "benign"
    meanwhile.append(lambda _: cluster.call("PATCH", "/v1/allowlist", {"remove": ["bot"]}))
    assert not desk.request("PATCH", "/v1/allowlist", json={"add": ["bot"], "reason": "ours"})["entries"]
    meanwhile.append(lambda rule: cluster.call("DELETE", f"/v1/rules/{rule['id']}"))
    assert desk.add_rule("ours", like=id).is_removed
    meanwhile.append(lambda watch: cluster.call("DELETE", f"/v1/watches/{watch['id']}"))
    desk.request("POST", "/v1/watches", json={"text": "zorkcoin", "reason": "odd"})
    assert not desk.get("watches")["watches"]


def test_a_row_whose_versions_have_expired_shows_what_has_changed_and_a_verdict_closes_it(cluster):
    id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW[:15], SCAM))[CREW[0]]
    desk.verdict(id, "coordinated", "a scam")
    desk.quarter(1, turns(1, CREW, f"{SCAM} {PHISH}"))
    for period in 900, 901:
        desk.quarter(period)
    wait_for(lambda: desk.rows(verdict="open")[id].version is None, "its versions to expire")
    wait_for(lambda: desk.reach(id).groups[0].members == CREW, "its record to have the changes")
    assert shoal_json("group", id, "--cluster", cluster.directory)["report"]["groups"][0]["members"] == CREW
    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        page.get_by_role("link", name=id).click()
        expect(page.locator("main")).to_contain_text("The verdict covers 15 of 20 members")
        page.get_by_role("button", name="Save the verdict").click()
        wait_for(lambda: not desk.open_ids(), "the row to close")


def test_the_console_keeps_out_those_whom_a_colleague_has_just_left_out(cluster):
    id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        page.get_by_role("link", name=id).click()
        panel, box = page.locator(".verdict"), page.get_by_label(f"Leave out {CREW[3]}")
        panel.locator("select").select_option("coordinated")
        panel.get_by_label("Reason").fill("mine")
        desk.verdict(id, "coordinated", "hers", excepting=CREW[3])
        (save := panel.get_by_role("button", name="Save the verdict")).click()
        expect(page.locator("main")).to_contain_text(f"Left out of it (1): {CREW[3]}")
        expect(box).to_be_checked()
        save.click()
        expect(panel.locator(".standing")).to_contain_text("mine")
        assert desk.result().covers[id].excepted == [CREW[3]]
        box.uncheck()
        save.click()
        wait_for(lambda: desk.result().covers[id].ruled == CREW, "the exception to be taken back")


def test_a_name_that_leaves_the_allowlist_opens_the_row(cluster):
    id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    desk.request("PATCH", "/v1/allowlist", json={"add": CREW[:1], "reason": "ours"})
    desk.verdict(id, "coordinated", "a scam")
    wait_for(lambda: not entries_at_rest(cluster.directory / "ledger.db", ["unfiled/"]), "the verdict to be filed")
    desk.request("PATCH", "/v1/allowlist", json={"remove": CREW[:1]})
    assert desk.rows(verdict="open")[id].unseen == 1
