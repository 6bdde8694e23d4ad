"""The console says whom a decision touches before it is saved, and saves nothing else."""

import csv
import json
import re

import pytest
from playwright.sync_api import expect

from tests.node.test_console_mishaps import give_verdict, press, query
from tests.node.test_console_queue import review, row
from tests.node.test_console_truth import reason
from tests.node.test_console_work import downloaded
from tests.support.browser import browser_page, go, look_up, part
from tests.support.campaigns import line_of
from tests.support.cluster import rig, shoal, up, wait_for
from tests.support.crews import names_of, posting, publish
from tests.support.desk import Desk, turns
from tests.support.release import RELEASE_0_6, release_environment
from tests.support.scripted import END, START, bot_names, bots
from tests.support.shift import group_of, read

CREWS = (
    "parted",
    "joined",
    "listed",
    "undone",
    "shrunk",
    "roomed",
    "erased",
    "claimed",
    "lost",
    "appeal",
    "followed",
    "watched",
)
FILTERED = "kept", "dropped"
MANY = 12


def in_rooms(crew):
    """The first seven keep to a room of their own."""
    own = names_of(crew, 7)
    return [each | {"room": f"#{crew}" if each["user"] in own else each["room"]} for each in posting(0, crew)]


@pytest.fixture(scope="module")
def cluster():
    """Each test rules on a crew of its own, since a person who is left out stays so."""
    with rig(1, clock=float(START)) as cluster:
        cluster.ids = publish(cluster, 0, *map(in_rooms, CREWS + FILTERED), bots(MANY))
        cluster.many = [group_of(cluster.latest(), bot_names(n)[0])["id"] for n in range(MANY)]
        publish(cluster, 1, posting(1, "shrunk", size=10))
        yield cluster


@pytest.fixture
def page(cluster):
    with browser_page() as page:
        page.visit = lambda place: page.goto(f"{cluster.url('n0')}/#/{place}")
        page.visit(f"queue?token={cluster.local.tokens['analyst']}")
        expect(page.locator("h1")).to_have_text("Queue")
        yield page


def rule(cluster, crew, verdict="coordinated", **more):
    """As a colleague, on the first version."""
    answer = cluster.call(
        "PUT", f"/v1/verdicts/{cluster.ids[crew]}?version=1", {"verdict": verdict, "reason": "his", **more}
    )
    assert answer.status == 200, answer.body


def ruled(cluster, id, source="version=1"):
    return cluster.call("GET", f"/v1/report?{source}").json().get("covers", {}).get(id, {}).get("ruled")


def room_query(cluster, crew):
    source = f"from={START}&to={END}&room=%23{crew}"
    return source, cluster.call("GET", f"/v1/report?{source}").json()["groups"][0]["id"]


def fill_in(page, verdict):
    page.locator(".verdict").get_by_role("combobox").select_option(verdict)
    reason(page).fill("hers")
    expect(page.locator(".verdict [aria-busy=true]")).to_have_count(0)


@pytest.mark.parametrize("crew", ["parted", "joined"])
def test_a_save_is_refused_once_a_ruling_on_a_related_group_has_changed_whom_it_covers(cluster, page, crew):
    (name, *rest), (source, id) = names_of(crew, 7), room_query(cluster, crew)
    before, meanwhile = ({"except": [name]}, {"include": [name]})[:: 1 if crew == "parted" else -1]
    rule(cluster, crew, **before)
    page.visit(f"group?group={id}&{source}")
    fill_in(page, "coordinated")
    panel, promises = page.locator(".verdict"), [f"6 members, and leave out {name}", "the 7 members shown"]
    expect(panel).to_contain_text(promises[crew == "joined"])
    rule(cluster, crew, **meanwhile)
    press(page, "Save the verdict")
    expect(panel.get_by_role("alert")).to_contain_text("Nothing was changed")
    expect(panel).to_contain_text(promises[crew == "parted"])
    assert ruled(cluster, id, source) is None
    press(page, "Save the verdict")
    expect(page.locator(".standing")).to_contain_text("coordinated hers")
    assert ruled(cluster, id, source) == ([name, *rest] if crew == "parted" else rest)


def test_a_verdict_on_many_passes_over_a_group_that_has_been_allowlisted_since_its_review(cluster, page):
    page.get_by_label(f"Choose {(id := cluster.ids['listed'])}").check()
    give = review(page, "coordinated", "a raid").get_by_role("button", name="Rule on 12 people")
    expect(give).to_be_visible()
    cluster.call("PATCH", "/v1/allowlist", {"add": names_of("listed"), "reason": "ours"})
    give.click()
    expect(page.get_by_role("alert")).to_contain_text(f"{id} was not ruled on")
    assert read(cluster, f"/v1/verdicts/{id}")["rulings"] == []
    expect(page.locator(".bulk")).to_contain_text("1 not in this list")
    press(page, "Untick those not in this list")
    expect(page.locator(".bulk")).to_be_hidden()


def test_a_review_counts_somebody_whom_a_watch_left_out_only_for_another_verdict(cluster, page):
    rule(cluster, "watched", "watch", **{"except": ["watched00"]})
    page.visit("queue?verdict=any")
    page.get_by_label(f"Choose {cluster.ids['watched']}").check()
    expect(review(page, "watch", "again")).to_contain_text(re.compile("covers 11 people.*Still left out: watched00"))
    press(page, "Cancel")
    expect(review(page, "coordinated", "worse")).to_contain_text("covers 12 people")


def test_after_an_undo_the_page_and_its_export_agree_and_one_tick_includes(cluster, page):
    def is_left_out(is_so):
        expect(page.locator("main tr", has_text=name).last).to_contain_text("left out" if is_so else "yes")
        rows = csv.DictReader(downloaded(page, "CSV").splitlines())
        assert {each["member"]: each["verdict"] for each in rows}[name] == ("" if is_so else "coordinated")

    name = names_of("undone")[0]
    rule(cluster, "undone")
    page.visit(f"group?version=1&group={cluster.ids['undone']}")
    part(page, "Why each member is in it").get_by_label(f"Leave out {name}").check()
    give_verdict(page, "coordinated", "but for one")
    expect(page.locator(".standing")).to_contain_text("but for one")
    press(page, "Undo")
    expect(page.locator(".standing")).to_contain_text("coordinated his")
    is_left_out(True)
    expect(page.locator(".passed")).to_contain_text(f"{name}left out of {cluster.ids['undone']} by analyst on ")
    expect(page.locator(".passed")).to_contain_text("but for one")
    page.get_by_label(f"Include {name}").check()
    expect(page.locator(".effects")).to_contain_text(f"They will be put on the ban list (1): {name}.")
    press(page, "Save the verdict")
    is_left_out(False)


def test_those_who_have_left_are_named_before_they_lose_a_verdict(cluster, page):
    rule(cluster, "shrunk")
    page.visit(f"group?version=2&group={cluster.ids['shrunk']}")
    fill_in(page, "benign")
    everybody = ", ".join(names_of("shrunk"))
    expect(page.locator(".verdict")).to_contain_text("It also covers 2 not shown here: shrunk10, shrunk11.")
    expect(page.locator(".effects")).to_contain_text(f"They will no longer be ruled coordinated (12): {everybody}.")
    page.get_by_role("button", name="Undo").click()
    expect(page.get_by_role("alertdialog")).to_contain_text(f"{everybody}.12 people will leave the ban list.")
    press(page, "Cancel")
    assert ruled(cluster, cluster.ids["shrunk"]) == names_of("shrunk")


def test_a_room_querys_group_points_to_the_published_one_and_its_verdict_shows_on_an_account(cluster, page):
    page.visit(f"versions?token={cluster.local.tokens['admin']}")
    query(page, "00:00", "00:15", "#roomed")
    expect(page.locator(".ranking td.id")).to_contain_text(f"7 in {cluster.ids['roomed']}")
    go(page, id := room_query(cluster, "roomed")[1], id)
    expect(page.locator("main")).to_contain_text(f"members are in published groups: 7 in {cluster.ids['roomed']}.")
    give_verdict(page, "coordinated", "in one room")
    expect(page.locator(".standing")).to_contain_text("in one room")
    page.visit("account?name=roomed00")
    expect(part(page, "Groups").locator("tbody")).to_contain_text(f"coordinatedas one of {id}")
    expect(part(page, "Decisions about them")).to_contain_text("roomed00 is on the ban list")


def test_the_counts_are_true_after_an_erasure(cluster, page):
    rule(cluster, "erased")
    cluster.request("POST", "/v1/erasures", json={"name": "erased00"})
    page.visit(f"group?version=1&group={cluster.ids['erased']}")
    expect(page.locator(".verdict")).to_contain_text("It will cover the 11 members")
    page.wait_for_load_state("networkidle")
    expect(page.locator(".verdict [aria-busy=true]")).to_have_count(0)
    assert "not shown here" not in page.locator("main").inner_text()


def test_a_row_shows_a_colleagues_verdict_and_cannot_be_claimed_unseen(cluster, page):
    for crew, is_cut_off in ("claimed", True), ("followed", False):
        own = row(page, cluster.ids[crew])
        expect(own.get_by_role("button", name="Claim")).to_be_visible()
        page.route("**/v1/status", lambda route: route.abort()) if is_cut_off else page.unroute("**/v1/status")
        cluster.call("POST", "/v1/claims", {"groups": [cluster.ids[crew]]})
        rule(cluster, crew, "watch")
        if is_cut_off:
            own.get_by_role("button", name="Claim").click()
            expect(own.get_by_role("alert")).to_contain_text("admin has ruled")
            assert cluster.ids[crew] not in read(cluster, "/v1/claims")
        expect(own).to_contain_text("watchby admin")


def test_a_save_whose_answer_is_lost_is_found_to_be_saved(cluster, page):
    def lose_the_answer(route):
        if route.request.method == "PUT":
            route.fetch()
        route.abort()

    page.visit(f"group?version=1&group={(id := cluster.ids['lost'])}")
    fill_in(page, "watch")
    page.route(lambda url: url.partition("?")[0].endswith(f"/v1/verdicts/{id}"), lose_the_answer)
    press(page, "Save the verdict")
    expect(page.locator(".verdict")).to_contain_text("it is not known whether that was saved")
    expect(page.locator(".verdict")).not_to_contain_text("No verdict")
    page.unroute_all()
    expect(page.locator(".standing")).to_contain_text("watch hers")


@pytest.mark.parametrize(("role", "name"), [("admin", "appeal00"), ("analyst", "appeal01")])
def test_one_person_is_released_with_a_reason_and_their_evidence_is_exported(cluster, page, role, name):
    rule(cluster, "appeal")
    before = ruled(cluster, cluster.ids["appeal"])
    if role == "admin":
        page.visit(f"account?name={name}&token={cluster.local.tokens['admin']}")
    else:
        look_up(page, "user", name)
    (case,) = json.loads(downloaded(page, "Export their evidence"))["cases"]
    assert {each["user"] for each in case["messages"]} == {name}
    page.get_by_text("Release them").click()
    page.get_by_label("Reason").locator("visible=true").fill("a hijacked account")
    press(page, "Release")
    expect(part(page, "Decisions about them")).to_contain_text(f"{name} is not on the ban list")
    expect(part(page, "Decisions about them")).to_contain_text(f"released by {role}")
    assert ruled(cluster, cluster.ids["appeal"]) == [each for each in before if each != name]
    go(page, "Decisions", "Decisions")
    assert name not in (listed := downloaded(page, "Export the ban list")) and "appeal11" in listed


@pytest.mark.parametrize("mishap", ["Cancel", "Update", "reload"])
def test_a_verdict_on_many_shows_its_progress_and_says_which_were_saved(cluster, page, mishap):
    def saved():
        return [id for id in cluster.many if ruled(cluster, id)]

    def next_call():
        return wait_for(lambda: page.wait_for_timeout(20) or calls, "a call").pop()

    for id in saved():
        cluster.call("DELETE", f"/v1/verdicts/{id}")
    page.reload()
    calls = []
    page.route("**/v1/verdicts", lambda route: calls.append(route))
    for id in cluster.many:
        page.get_by_label(f"Choose {id}").check()
    review(page, "watch", "a raid").get_by_role("button", name="Rule on").click()
    next_call().continue_()
    expect(page.locator(".outcome")).to_contain_text("4 of 12 groups saved as watch")
    second = next_call()
    if mishap == "reload":
        second.fetch()
        page.reload()
    else:
        if mishap == "Update":
            go(page, "Queue", "Queue")
            expect(page.locator("main")).to_have_attribute("aria-busy", "false")
        press(page, "Cancel")
        second.continue_()
    expect(page.get_by_role("status")).to_have_text("Ruled 8 groups watch.")
    expect(page.locator(".outcome").get_by_role("link")).to_have_text(cluster.many[:8])
    expect(page.get_by_role("alert")).to_contain_text("stopped with 4 groups not ruled on")
    expect(page.locator(".bulk")).to_contain_text("4 groups chosen")
    assert saved() == cluster.many[:8] and not calls


def test_a_group_that_is_gone_holds_up_no_batch_and_hundreds_can_be_claimed(cluster, page):
    def choose(ids):
        page.locator(".bulk [name=groups]").evaluate(
            "(field, value) => Object.assign(field, { value }).dispatchEvent(new Event('input', { bubbles: true }))",
            json.dumps(ids),
        )

    choose([cluster.many[-1], "g-0"])
    expect(review(page, "watch", "odd")).to_contain_text("covers 15 people in 1 group. g-0 is left out")
    choose([cluster.many[-1]] * 200 + [cluster.many[-2]])
    press(page, "Claim these")
    wait_for(lambda: page.wait_for_timeout(20) or set(cluster.many[-2:]) <= set(read(cluster, "/v1/claims")), "claims")
    press(page, "Release these")
    expect(page.get_by_text("Yours")).to_have_count(0)


def test_a_filtered_export_has_only_its_own_groups_verdicts(cluster, page):
    for crew in FILTERED:
        rule(cluster, crew, "watch")
    page.visit("groups?version=1&keyword=keptworda")
    expect(page.locator(".ranking td.id")).to_have_count(1)
    report = json.loads(downloaded(page, "JSON"))
    assert [*report["verdicts"], *report["covers"], *report["tracking"]] == [cluster.ids["kept"]] * 3


def test_those_whom_an_upgrade_left_undecided_are_kept_or_released(tmp_path):
    desk, (stayers, leavers) = Desk(site := tmp_path / "site"), (names_of("stay", 11), names_of("leave", 7))
    with up(site, "--nodes", 1, "--clock", START, env=release_environment(RELEASE_0_6)):
        whole = desk.quarter(0, turns(0, stayers + leavers, line_of("zork")))[leavers[0]]
        apart = desk.quarter(1, turns(1, stayers, line_of("zork")), turns(1, leavers, line_of("quux"), 52))[leavers[0]]
        for id, version, names in (whole, 1, []), (apart, 2, leavers[:2]):
            verdict = {"verdict": "coordinated", "reason": "why", "except": names}
            desk.request("PUT", f"/v1/verdicts/{id}?version={version}", json=verdict)
    with up(site) as (_, manifest), browser_page() as page:
        shoal("upgrade", "--finish", "--cluster", site)
        page.goto(f"{manifest['nodes'][0]['url']}/#/decisions?token={manifest['token']}")
        expect(part(page, "Ban list")).to_contain_text("2 people undecided.")
        for name, (title, button) in zip(leavers, [("Keep them", "Keep"), ("Release them", "Release")], strict=False):
            (own := part(page, "Ban list").locator("tr", has_text=name)).get_by_role("button", name="Decide").click()
            own.get_by_text(title).click()
            own.locator("details[open]").get_by_label("Reason").fill("looked again")
            own.get_by_role("button", name=button).click()
            expect(own.get_by_role("status")).to_be_visible()
        assert desk.status().undecided_people == 0
        assert {each.name for each in desk.bans().people} == {*stayers, *leavers} - {leavers[1]}
