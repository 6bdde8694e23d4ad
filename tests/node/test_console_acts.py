"""The console acts on what it shows, as the person whom it names."""

import csv
import itertools

import pytest
from playwright.sync_api import expect

from shoal.access.table import sha256_of
from tests.casework.test_lasting_verdicts import BOTS, acting, late_line, publish
from tests.node.test_console_mishaps import give_verdict, press, rule
from tests.node.test_console_truth import reason
from tests.support.browser import browser_page, go, part
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.shift import group_of, read

FIRST, LATER = BOTS[:11], BOTS[11:]
DEN = f"from={START}&to={END}&room=%23den"


@pytest.fixture
def cluster():
    """Eleven bots in #den. The other four have yet to be heard of."""
    with rig(2, clock=float(START)) as cluster:
        for name in ("alice", "carol"):
            cluster.call("PUT", f"/v1/tokens/{name}", {"role": "analyst", "sha256": sha256_of(f"{name}'s")})
        talk = [each | {"room": "#den", "id": f"den-{each['id']}"} for each in chatter(100, seed=1)]
        cluster.id = group_of(publish(cluster, 0, acting(0, FIRST, room="#den"), talk), BOTS[0])["id"]
        yield cluster


@pytest.fixture
def page(cluster):
    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#/groups?version=1&token=alice's")
        expect(page.locator("h1")).to_have_text("Version 1: 1 group")
        yield page


def come_late(cluster, names=LATER):
    cluster.save(each for each in acting(0, BOTS, room="#den") if each["user"] in names)


def exported(page):
    with page.expect_download() as download:
        press(page, "CSV")
    return {row["member"]: row["verdict"] for row in csv.DictReader(download.value.path().read_text().splitlines())}


def open_in_query(cluster, page):
    page.goto(f"{cluster.url('n0')}/#/groups?{DEN}")
    expect(page.locator("h1")).to_have_text("Query: 1 group")
    go(page, id := page.locator("td.id a").inner_text(), id)
    return id


def test_a_new_tab_is_the_persons_who_opened_it_and_asks_if_it_cannot_tell(cluster, page):
    def new_tab(address):
        with page.expect_popup() as opened:
            page.evaluate("open('', '_blank', 'noopener')")
        opened.value.goto(f"{cluster.url('n0')}/#/{address}")
        return opened.value

    expect(new_tab("groups").locator(".me")).to_have_text("alice")
    carols = new_tab("groups?version=1&token=carol's")
    for tab, name, button in ((page, "alice", {"modifiers": ["Control"]}), (carols, "carol", {"button": "middle"})):
        expect(tab.locator(".me")).to_have_text(name)
        with page.context.expect_page() as opened:
            tab.get_by_role("link", name=cluster.id).click(**button)
        expect(opened.value.locator(".verdict")).to_contain_text(f"recorded under the name {name}")
        give_verdict(opened.value, "watch", name)
        expect(opened.value.locator(".standing")).to_contain_text(f"watch {name}")
        assert read(cluster, f"/v1/verdicts/{cluster.id}")["rulings"][-1]["by"] == name

    typed = new_tab("decisions")
    expect(typed.get_by_role("button", name="Continue as")).to_have_text(["Continue as alice", "Continue as carol"])
    press(typed, "Continue as alice")
    expect(typed.locator("h1")).to_have_text("Decisions")
    expect(typed.locator(".me")).to_have_text("alice")

    waiting = new_tab("decisions")
    expect(waiting.get_by_role("button", name="Continue as")).to_have_count(2)
    press(typed, "Sign out")
    expect(typed.locator("h1")).to_have_text("Sign in")
    wait_for(lambda: waiting.evaluate("localStorage.length") == 0, "the other tab to hear of it")
    press(waiting, "Continue as carol")
    for tab in (typed, waiting):
        expect(tab.get_by_role("button", name="Continue as")).to_have_count(0)
        expect(tab.locator("h1")).to_have_text("Sign in")


@pytest.mark.parametrize("change", ["late records", "the allowlist", "a colleague's verdict"])
def test_an_export_has_what_the_page_shows_or_is_refused(cluster, page, change):
    page.goto(f"{cluster.url('n0')}/#/groups?{DEN}")
    expect(page.locator("h1")).to_have_text("Query: 1 group")
    assert exported(page) == dict.fromkeys(FIRST, "")
    if change == "late records":
        come_late(cluster)
    elif change == "the allowlist":
        cluster.call("PATCH", "/v1/allowlist", {"add": FIRST[:1], "reason": "ours"})
    else:
        rule(cluster, cluster.id, "watch", "odd")
    press(page, "CSV")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was exported")
    press(page, "Show them as they are now")
    expect(page.get_by_role("alert")).to_have_count(0)
    now = {"late records": BOTS, "the allowlist": FIRST[1:]}.get(change, FIRST)
    expect(page.locator("td.number").nth(1)).to_have_text(str(len(now)))
    assert exported(page) == dict.fromkeys(now, "watch" if change == "a colleague's verdict" else "")
    page.get_by_label("Least size").fill("99")
    assert exported(page) == {"": ""}


def test_a_verdict_is_on_the_members_on_screen_less_those_who_are_ticked(cluster, page):
    cluster.call("PATCH", "/v1/allowlist", {"add": FIRST[:1], "reason": "ours"})
    go(page, cluster.id, cluster.id)
    for name in FIRST[1:3]:
        page.get_by_label(f"Leave out {name}", exact=True).check()
    page.get_by_title("Do not leave them out").last.click()
    expect(page.locator(".verdict")).to_contain_text(f"It will cover 9 members, and leave out {FIRST[1]}")
    give_verdict(page, "coordinated", "spam")
    expect(page.locator("main")).to_contain_text(f"The verdict covers 9 of 10 members. Left out of it (1): {FIRST[1]}.")
    assert exported(page) == dict.fromkeys(FIRST[2:], "coordinated") | {FIRST[1]: ""}

    cluster.call("PATCH", "/v1/allowlist", {"remove": FIRST[:1]})
    give_verdict(page, "watch", "on second thoughts")
    expect(page.locator("main")).to_contain_text(f"9 of 11 members. Not shown when it was given (1): {FIRST[0]}.")
    expect(page.get_by_label(f"Leave out {FIRST[1]}", exact=True)).to_be_checked()
    go(page, "Version 1", "Version 1: 1 group")
    page.get_by_label("Verdict").select_option("partial")
    expect(page.locator("tbody tr").first).to_contain_text("watch9 of 11")


def test_the_form_names_an_exception_whom_the_newest_version_lacks(cluster, page):
    assert group_of(publish(cluster, 1, acting(1, FIRST[:9], room="#den")), BOTS[0])["id"] == cluster.id
    path = f"/v1/verdicts/{cluster.id}"
    cluster.call("PUT", f"{path}?version=1", {"verdict": "coordinated", "reason": "spam", "except": FIRST[-1:]})
    cluster.call("DELETE", path)
    for source in ("version=1", f"from={START}&to={END}"):
        page.goto(f"{cluster.url('n0')}/#/group?group={cluster.id}&{source}")
        page.reload()  # so that the last page's form cannot pass for this one's
        expect(page.locator(".verdict")).to_contain_text(f"It will cover 10 members, and leave out {FIRST[-1]}")
    give_verdict(page, "coordinated", "again")
    expect(page.locator("main")).to_contain_text(f"covers 10 of 11 members. Left out of it (1): {FIRST[-1]}.")


def test_the_open_page_rules_on_a_room_querys_group_that_late_records_have_changed(cluster, page):
    id = open_in_query(cluster, page)
    come_late(cluster)
    give_verdict(page, "coordinated", "spam")
    expect(page.locator("main")).to_contain_text(f"Late records have changed the group {id}")
    expect(page.locator("main")).to_contain_text("The verdict covers 11 of 15 members.")
    expect(page.locator("main")).not_to_contain_text("has not been saved")
    assert exported(page) == dict.fromkeys(FIRST, "coordinated") | dict.fromkeys(LATER, "")


def test_a_draft_goes_with_its_group_to_a_new_id_and_overrules_nobody_there(cluster, page):
    open_in_query(cluster, page)
    reason(page).fill("half a thought")
    for names in (LATER[:2], LATER[2:]):
        come_late(cluster, names)
        (group,) = cluster.call("GET", f"/v1/report?{DEN}").json()["groups"]
        if names == LATER[:2]:
            page.reload()
        else:
            cluster.call("PUT", f"/v1/verdicts/{group['id']}?{DEN}", {"verdict": "benign", "reason": "his"})
            give_verdict(page, "watch", "half a thought")
        expect(page.locator("h1")).to_have_text(group["id"])
        expect(page.locator("main")).to_contain_text("Your verdict has not been saved")
        expect(reason(page)).to_have_value("half a thought")
    expect(page.locator(".standing")).to_contain_text("benign his")


def test_a_draft_outlasts_a_reload_a_reissue_and_a_move_to_another_node_but_not_its_saving(cluster, page):
    def show_reissue():
        publish(cluster, 1, [late_line(0)])
        page.locator("aside p", has_text="was reissued").get_by_role("link", name="Show it").click()
        expect(page.locator("main > p.note").first).not_to_contain_text("Version 1")

    def move():
        page.route(f"{cluster.url('n0')}/v1/**", lambda route: route.abort())
        page.locator("aside").get_by_role("link", name="n1").click()
        page.wait_for_url(lambda url: url.startswith(cluster.url("n1")) and "drafts" not in url)

    go(page, cluster.id, cluster.id)
    page.locator(".verdict").get_by_role("combobox").select_option("watch")
    reason(page).fill(draft := "half & a #thought")
    page.get_by_label(f"Leave out {FIRST[0]}", exact=True).check()
    for mishap in (page.reload, show_reissue, move):
        mishap()
        expect(reason(page)).to_have_value(draft)
        expect(page.locator(".verdict").get_by_role("combobox")).to_have_value("watch")
        expect(page.get_by_label(f"Leave out {FIRST[0]}", exact=True)).to_be_checked()
    press(page, "Save the verdict")
    expect(page.locator("main")).to_contain_text("The verdict covers 10 of 11 members.")
    rule(cluster, cluster.id, "coordinated", "his")
    page.reload()
    expect(reason(page)).to_have_value("his")


def test_the_page_shows_the_weakest_members_beside_the_plainest_spam(cluster, page):
    fainter = itertools.islice(acting(1, BOTS[:1], text="pitch0a pitch0b pitch0c pitch0d and so on"), 5)
    spam = [each for each in acting(1, BOTS) if each["user"] != BOTS[0]]
    publish(cluster, 1, fainter, spam, [sighting("other", END + 1, BOTS[0], "good morning")])
    page.goto(f"{cluster.url('n0')}/#/group?version=2&group={cluster.id}")
    expect(part(page, "The weakest members").locator("tbody tr")).to_contain_text([f"{BOTS[0]}"])
    expect(part(page, "The weakest members")).to_contain_text("and so on")
    part(page, "The weakest members").get_by_role("checkbox").first.check()
    expect(page.locator(".verdict")).to_contain_text(f"and leave out {BOTS[0]}")
