"""An analyst's work stays hers and stays with its groups, and pages say what a result or an action lacks."""

import csv
import json

import pytest
from playwright.sync_api import expect

from shoal import Client
from tests.node.test_console_mishaps import give_verdict, narrow, press, rule
from tests.node.test_console_queue import review
from tests.node.test_console_truth import held, reason, release
from tests.search.test_equals_scan import wait_for_review
from tests.support.browser import browser_page, go
from tests.support.cluster import call, rig, wait_for
from tests.support.crews import names_of, posting, publish
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import END, START, bot_names, bots, sighting
from tests.support.shift import group_of, read

SMALL_GROUPS = 27


@pytest.fixture(scope="module")
def cluster():
    """The relay r0 is behind. The second version has only one crew, which is smaller and says something else."""
    with rig(1, clock=float(START)) as cluster:
        cluster.close_through(START)
        cluster.request("POST", "/v1/watermarks", json={"watermarks": [{"relay": "r0", "before": START}]})
        cluster.crew = publish(cluster, 0, bots(SMALL_GROUPS), posting(0, "crew", size=15))["crew"]
        cluster.ids = [group_of(cluster.latest(), bot_names(n)[0])["id"] for n in range(SMALL_GROUPS)]
        publish(cluster, 1, posting(1, "crew", "verify your password at login.phish.example/v"))
        publish(cluster, 2)
        yield cluster


@pytest.fixture
def page(cluster):
    for each in read(cluster, "/v1/verdicts"):
        cluster.call("DELETE", f"/v1/verdicts/{each['group']}")
    with browser_page() as page:
        page.visit = lambda place: page.goto(f"{cluster.url('n0')}/#/{place}")
        page.visit(f"queue?token={cluster.local.tokens['analyst']}")
        expect(page.locator("h1")).to_have_text("Queue")
        yield page


def downloaded(page, button):
    with page.expect_download() as download:
        press(page, button)
    return download.value.path().read_text()


@pytest.mark.parametrize(("crew", "added"), [(0, ""), (1, " and more")])
def test_a_draft_brings_no_erased_name_back(cluster, page, crew, added):
    id, (name, other, *_) = cluster.ids[crew], bot_names(crew)
    rule(cluster, id, "watch", f"led by {name}")
    page.visit(f"group?version=1&group={id}")
    page.locator(".verdict").get_by_role("combobox").select_option("coordinated")
    reason(page).press("End")
    page.keyboard.type(added)
    for each in name, other:
        page.get_by_label(f"Leave out {each}", exact=True).check()
    assert name not in page.evaluate("JSON.stringify(sessionStorage)")
    Client(cluster.directory).erase(name)
    page.reload()
    expect(page.get_by_label(f"Leave out {other}", exact=True)).to_be_checked()
    expect(reason(page)).to_have_value(f"led by [erased]{added}")
    assert name not in page.locator("main").inner_text()
    give_verdict(page, "coordinated", f"still {name}")
    expect(page.locator(".standing")).to_contain_text("coordinated still [erased]")


def test_a_form_goes_with_the_person_whom_it_names(cluster, page):
    page.visit(place := f"group?version=1&group={cluster.crew}")
    expect(page.locator(".verdict")).to_contain_text("under the name analyst")
    routes = held(page, "report")
    page.visit(f"{place}&token={cluster.local.tokens['admin']}")
    expect(page.locator(".me")).to_have_text("admin")
    assert page.locator(".verdict").count() == 0
    release(page, "report", routes)
    expect(page.locator(".verdict")).to_contain_text("under the name admin")


def test_a_groups_page_and_its_exports_say_that_a_relay_is_behind(cluster, page):
    page.visit(f"group?version=1&group={cluster.crew}")
    expect(page.locator("main")).to_contain_text("No window is missing")
    expect(page.locator("main")).to_contain_text("1 relay behind")
    expect(page.locator("main .callout.good")).to_have_count(0)
    rows = csv.DictReader(downloaded(page, "CSV").splitlines())
    assert {(row["relays_behind"], row["interim"]) for row in rows} == {("1", "no")}
    assert '<data key="graph_relays_behind">1<' in downloaded(page, "GraphML")


def test_a_smaller_appearance_says_whom_a_verdict_keeps_and_releases(cluster, page):
    cluster.call("PUT", f"/v1/verdicts/{cluster.crew}?version=1", {"verdict": "coordinated", "reason": "all"})
    page.visit(f"group?version=2&group={cluster.crew}")
    expect(page.locator(".verdict")).to_contain_text("It also covers 3 not shown here")
    give_verdict(page, "coordinated", "mended")
    expect(page.locator(".standing")).to_contain_text("mended")
    assert read(cluster, "/v1/report", version=1)["covers"][cluster.crew]["ruled"] == names_of("crew", 15)
    expect(page.get_by_role("button", name="Save the verdict")).to_be_enabled()
    give_verdict(page, "watch", "perhaps")
    expect(page.locator(".released")).to_contain_text(", ".join(names_of("crew", 15)))


def test_a_lapsed_verdict_stays_marked_when_the_latest_result_lacks_its_group(cluster, page):
    cluster.call("PUT", f"/v1/verdicts/{cluster.crew}?version=1", {"verdict": "benign", "reason": "ours"})
    go(page, "Decisions", "Decisions")
    expect(page.locator(".standing")).to_contain_text("changed benign")


def test_a_verdict_on_many_says_which_part_stands(page):
    calls = []

    def only_the_first(route):
        route.abort() if calls else route.continue_()
        calls.append(route)

    page.route("**/v1/verdicts", only_the_first)
    page.get_by_label("Choose all").check()
    review(page, "coordinated", "a raid").get_by_role("button", name="Rule on").click()
    expect(page.get_by_role("status")).to_have_text("Ruled 4 groups coordinated.")
    expect(page.get_by_role("alert")).to_contain_text(["are not known to be saved", "with 20 groups not ruled on"])
    expect(page.locator(".bulk")).to_contain_text("24 groups chosen")
    expect(page.get_by_label("Reason")).to_have_value("a raid")


def test_the_queues_draft_stays_with_its_groups(cluster, page):
    first, second = (page.get_by_label(f"Choose {id}") for id in cluster.ids[2:4])
    words = page.get_by_label("Reason")
    first.check()
    words.fill("about the first")
    page.reload()
    expect(first).to_be_checked()
    narrow(page, "Keyword or site", "pitch3a")
    expect(page.locator(".bulk")).to_contain_text("1 group chosen, 1 not in this list")
    expect(page.locator(".pager")).to_have_text("1 to 1 of 1")
    go(page, "Versions", "Versions")
    go(page, "Queue", "Queue")
    expect(words).to_have_value("about the first")
    first.uncheck()
    second.check()
    expect(words).to_have_value("")
    second.uncheck()
    first.check()
    expect(words).to_have_value("about the first")
    review(page, "watch", "about the first").get_by_role("button", name="Rule on").click()
    expect(first).to_have_count(0)
    page.reload()
    second.check()
    expect(words).to_have_value("")


def test_the_queues_export_has_what_its_page_shows_or_is_refused(cluster, page):
    rule(cluster, cluster.crew, "watch", "his")
    assert next(csv.DictReader(downloaded(page, "Counts by day").splitlines()))["watch"] == "0"
    press(page, "Groups")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was exported")
    press(page, "Show them as they are now")
    expect(page.locator(".ranking tbody tr")).to_have_count(SMALL_GROUPS)
    assert len(downloaded(page, "Groups").splitlines()) == 1 + SMALL_GROUPS


def test_a_querys_export_is_refused_once_its_counts_have_changed(cluster, page):
    page.visit(f"groups?from={END}&to={END + 900}")
    expect(page.locator("h1")).to_have_text("Query: 1 group")
    counted = json.loads(downloaded(page, "JSON"))["messages"]
    cluster.save([sighting("late", END + 1)])
    press(page, "JSON")
    press(page, "Show them as they are now")
    expect(page.locator("main")).to_contain_text(f"{counted + 1:,} messages")


def test_signing_out_asks_before_it_drops_another_tabs_draft(cluster, page):
    with page.expect_popup() as opened:
        page.evaluate("open('', '_blank', 'noopener')")
    other = opened.value
    other.goto(f"{cluster.url('n0')}/#/group?version=1&group={cluster.crew}&token={cluster.local.tokens['admin']}")
    reason(other).fill("half a thought")
    wait_for(lambda: "drafting" in page.evaluate("JSON.stringify(localStorage)"), "this tab to hear of it")
    press(page, "Sign out")
    expect(page.get_by_role("alertdialog")).to_contain_text("unsaved verdict of admin")
    expect(reason(other)).to_have_value("half a thought")
    press(page, "Yes")
    expect(other.locator("h1")).to_have_text("Sign in")


def test_a_verdict_ends_a_colleagues_claim_only_after_a_warning(cluster, page):
    page.visit(f"group?version=1&group={cluster.crew}")
    cluster.call("POST", "/v1/claims", {"groups": [cluster.crew]})
    give_verdict(page, "watch", "hers")
    expect(page.locator(".verdict").get_by_role("alert")).to_contain_text("admin has claimed this group")
    assert cluster.crew in read(cluster, "/v1/claims")
    press(page, "Save the verdict")
    expect(page.locator(".standing")).to_contain_text("watch hers")


def test_a_repeated_call_undoes_no_colleagues_claim_or_webhook(cluster):
    def repeated(method, path, body, meanwhile):
        headers, token = {"Idempotency-Key": method + path}, cluster.local.tokens["admin"]
        assert call(cluster.url("n0"), method, path, token=token, body=body, headers=headers).status == 200
        assert meanwhile().status == 200
        assert call(cluster.url("n0"), method, path, token=token, body=body, headers=headers).status == 200

    taking, hook = {"groups": [id := cluster.ids[5]], "take_over": True}, {"url": f"{cluster.url('n0')}/hook"}
    for request in ("POST", "/v1/claims", taking), ("PUT", f"/v1/verdicts/{id}", {"verdict": "watch", "reason": "odd"}):
        repeated(*request, lambda: cluster.call("POST", "/v1/claims", taking, role="analyst"))
        assert read(cluster, "/v1/claims")[id]["by"] == "analyst"
    cluster.call("DELETE", f"/v1/claims?group={id}", role="analyst")

    def to_discord():
        return cluster.call("POST", "/v1/webhooks", hook | {"format": "discord"})

    repeated("POST", "/v1/webhooks", hook | {"format": "slack"}, to_discord)
    (added,) = read(cluster, "/v1/webhooks", role="admin")
    repeated("DELETE", f"/v1/webhooks/{added['id']}", None, to_discord)
    assert [each["format"] for each in (added, *read(cluster, "/v1/webhooks", role="admin"))] == ["discord"] * 2
    cluster.call("DELETE", f"/v1/webhooks/{added['id']}")


def test_a_webhook_with_a_new_url_is_one_and_keeps_what_it_is_owed(cluster, page):
    with subscribed(cluster, *VERDICTS) as tool:
        tool.answer_with(500)
        rule(cluster, cluster.crew, "watch", "owed")
        page.visit(f"webhooks?token={cluster.local.tokens['admin']}")
        press(page, "Change")
        page.get_by_label("URL", exact=True).fill(moved := f"{tool.url}/moved")
        press(page, "Save the webhook")
        expect(page.get_by_role("status")).to_contain_text("is saved")
        assert [each["url"] for each in read(cluster, "/v1/webhooks", role="admin")] == [moved]
        tool.answer_with(200)
        assert tool.distinct(1)[0]["reason"] == "owed"
        both = cluster.call("POST", "/v1/webhooks", {"url": tool.url}).json()
        assert sorted(each["url"] for each in both) == [tool.url, moved]
        for each in both:
            cluster.call("DELETE", f"/v1/webhooks/{each['id']}")


def test_slips_get_plain_sentences_and_export_nothing(page):
    alerts = page.get_by_role("alert")
    for size, sentence in (
        ("1.5", "Least size must be a whole number."),
        ("-1", "Least size must be a whole number, from 0 up."),
    ):
        narrow(page, "Least size", size)
        expect(alerts).to_have_text(sentence)
    page.keyboard.press("Escape")
    page.get_by_label("New or changed since").press_sequentially("0101")
    expect(alerts).to_contain_text("must be a date and a time of day")
    page.visit("groups?version=1")
    expect(page.locator("h1")).to_contain_text("Version 1")
    narrow(page, "Least size", "1.5")
    press(page, "CSV")
    expect(alerts).to_have_text(["Least size must be a whole number."] * 2)
    go(page, "Query", "Query")
    narrow(page, "From (UTC)", "1969-01-01T00:00")
    expect(alerts).to_contain_text("from 1970 on")
    narrow(page, "Name, keyword or id", "  ")
    expect(alerts).to_contain_text("Type a name")
    for place, sentence in ("campaigns?version=2", "is not a long result"), ("queue?sort=x", 'The value for "sort"'):
        page.visit(place)
        expect(alerts).to_contain_text(sentence)
    go(page, "Versions", "Versions")
    expect(page.locator("tr", has_text="latest")).to_contain_text("Version 3")


def test_news_leaves_a_queue_that_has_it(cluster, page):
    expect(page.locator(".health a")).to_be_visible()
    publish(cluster, 3)
    wait_for_review(cluster, END + 2700)
    expect(page.locator("aside")).to_contain_text("Update the queue")
    go(page, "Queue", "Queue")
    expect(page.locator("aside")).to_have_text("")
