"""The console when things go wrong: slips of the hand, a colleague's ruling, news, and a node that hangs."""

import json
import re

import pytest
from playwright.sync_api import expect

from shoal.access.table import sha256_of
from tests.support.browser import browser_page, cells, go, look_up, part
from tests.support.cluster import rig
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.shift import alias, group_of, read

SMALL_GROUPS = 22
HORDE = [f"horde{number:02}" for number in range(40)]
IN_THE_DEN, BOT = HORDE[:11], bot_names(1)[0]
LINK = "example.org/" + "a-very-long-path-" * 4 + "end"


def traffic():
    """Small groups, and a horde of which 11 post in #den. The horde posts once in #new, which is no busy room."""
    records = chatter(600) + bots(SMALL_GROUPS)
    for beat in range(6):
        for place, name in enumerate(HORDE):
            room = "#den" if name in IN_THE_DEN else "#new" if (beat, place) == (0, 39) else f"#hall{place % 14}"
            text = f"grab shiny tokens https://{LINK} word{beat * 40 + place}"
            said = sighting(f"h{beat}{name}", START + 20 + 140 * beat + place / 10, name, text, room)
            records.append(said | {"nick": f"Guest{place}"})
    return records


@pytest.fixture(scope="module")
def cluster():
    with rig(4, clock=float(START)) as cluster:
        cluster.save(traffic())
        cluster.close_through(END)
        result = cluster.latest()
        cluster.horde, cluster.bots = (group_of(result, name)["id"] for name in (HORDE[0], BOT))
        yield cluster


@pytest.fixture
def page(cluster):
    for each in read(cluster, "/v1/verdicts"):
        cluster.call("DELETE", f"/v1/verdicts/{each['group']}")
    listed = [user for entry in read(cluster, "/v1/allowlist")["entries"] for user in entry["users"]]
    cluster.call("PATCH", "/v1/allowlist", {"remove": listed})
    with browser_page(width=1024) as page:
        page.goto(f"{cluster.url('n0')}/#/groups?version=1&token={cluster.local.tokens['analyst']}")
        expect(page.locator("h1")).to_have_text(f"Version 1: {SMALL_GROUPS + 1} groups")
        yield page


def rule(cluster, group, verdict, reason):
    assert cluster.call("PUT", f"/v1/verdicts/{group}", {"verdict": verdict, "reason": reason}).status == 200


def standing(cluster):
    return {id: each["verdict"] for id, each in read(cluster, "/v1/report", version=1).get("verdicts", {}).items()}


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def narrow(page, label, text):
    page.get_by_label(label, exact=True).fill(text)
    page.keyboard.press("Enter")


def query(page, start, end, rooms=""):
    go(page, "Query", "Query")
    for label, value in (("From (UTC)", f"2026-01-01T{start}"), ("To (UTC)", f"2026-01-01T{end}"), ("Rooms", rooms)):
        page.get_by_label(label).fill(value)
    press(page, "Run the query")


def give_verdict(page, verdict, reason):
    page.locator(".verdict").get_by_role("combobox").select_option(verdict)
    page.locator(".verdict").get_by_label("Reason").fill(reason)
    expect(page.locator(".verdict [aria-busy=true]")).to_have_count(0)
    page.keyboard.press("Enter")


def fits(page):
    return page.evaluate("[...document.querySelectorAll('html, .table')].every(e => e.scrollWidth <= e.clientWidth)")


def test_a_ruling_never_lands_on_one_that_the_analyst_has_not_seen(cluster, page):
    go(page, cluster.bots, cluster.bots)
    panel = page.locator(".verdict")
    rule(cluster, cluster.bots, "watch", "his first")
    panel.get_by_role("combobox").select_option("benign")
    panel.get_by_label("Reason").fill("hers")
    press(page, "Save the verdict")
    expect(panel.get_by_role("alert")).to_contain_text("admin ruled it watch")
    expect(page.locator(".standing")).to_contain_text("his first")
    press(page, "Save the verdict")
    expect(page.locator(".standing")).to_contain_text("benign hersanalyst, ")

    page.reload()
    panel.get_by_label("Reason").fill("hers, corrected")
    press(page, "Save the verdict")
    expect(page.locator(".standing")).to_contain_text("benign hers, corrected")

    rule(cluster, cluster.bots, "coordinated", "his second")
    press(page, "Undo")
    expect(panel.get_by_role("alert")).to_contain_text("Nothing was changed")
    assert standing(cluster)[cluster.bots] == "coordinated"
    press(page, "Undo the verdict of admin")
    expect(page.locator(".standing")).to_contain_text("benign hers, corrected")
    assert standing(cluster)[cluster.bots] == "benign"
    press(page, "Withdraw all")
    expect(panel).to_contain_text("No verdict")


def test_a_double_click_takes_one_row_and_names_that_hide_nobody_say_so(cluster, page):
    ids = [group["id"] for group in read(cluster, "/v1/results/1")["groups"][:3]]
    for id in ids:
        rule(cluster, id, "watch", "odd")
    go(page, "Decisions", "Decisions")
    page.get_by_label("Names").fill(f"{BOT}\n{HORDE[0]}\nstranger")
    page.get_by_label("Reason").fill("ours")
    press(page, "Add to the allowlist")
    expect(page.get_by_role("alert").last).to_have_text(re.compile("^stranger is in no group"))

    for name, outcome in (("Undo", "Undone"), ("Remove", "Taken off")):
        button = page.get_by_role("button", name=name).first
        button.click()
        expect(page.locator("td", has_text=outcome)).to_have_count(1)
        page.mouse.down(click_count=2)
        page.mouse.up(click_count=2)
    expect(part(page, "Taken off")).to_contain_text(BOT)
    assert len(standing(cluster).keys() & set(ids)) == 2
    assert read(cluster, "/v1/allowlist")["entries"][0]["users"] == [HORDE[0], "stranger"]
    look_up(page, "user", BOT)
    expect(page.locator("main")).to_contain_text("Taken off the allowlist")


def test_filters_are_exact_and_going_back_keeps_them_and_the_place(cluster, page):
    rows, horde = page.locator("tbody tr"), group_of(read(cluster, "/v1/results/1"), HORDE[0])
    assert "#new" not in horde["rooms"] and fits(page)
    for room, count in (("#new", 1), ("#hall", 0), ("#den", 1), ("", SMALL_GROUPS + 1)):
        narrow(page, "Room", room)
        expect(rows).to_have_count(count)
    for label, value, count in (("History", "continuing", 0), ("History", "new", SMALL_GROUPS + 1)):
        page.get_by_label(label).select_option(value)
        expect(rows).to_have_count(count)
    for label in ("Least size", "Least growth"):
        narrow(page, label, "16")
        expect(rows).to_have_count(1)
        narrow(page, label, "")
        expect(rows).to_have_count(SMALL_GROUPS + 1)
    rule(cluster, cluster.bots, "benign", "ours")
    page.get_by_label("Sort by").select_option("size")
    page.get_by_label("Verdict").select_option("none")
    expect(rows).to_have_count(SMALL_GROUPS)
    assert [row[2] for row in cells(rows)[:2]] == ["40", "15"]
    cluster.call("DELETE", f"/v1/verdicts/{cluster.bots}")
    page.get_by_label("Verdict").select_option("")
    expect(rows).to_have_count(SMALL_GROUPS + 1)

    page.get_by_label("Sort by").focus()
    for key in ["Tab"] * 10 + ["ArrowDown"] * 10:
        page.keyboard.press(key)
    twentieth = rows.nth(19).get_by_role("link").first
    expect(twentieth).to_be_focused()
    id, top = twentieth.inner_text(), page.evaluate("scrollY")
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_have_text(id)
    with page.expect_download() as download:
        press(page, "Case file")
    case = json.loads(download.value.path().read_text())
    assert (case["group"], len(case["messages"])) == (id, 90)
    assert case["origin"]["filter"] == {"status": "new", "sort": "size"}
    page.go_back()
    expect(twentieth).to_be_focused()
    expect(page.get_by_label("History")).to_have_value("new")
    assert page.evaluate("scrollY") == top > 0


def test_a_group_marks_its_keywords_and_explains_its_terms(cluster, page):
    go(page, cluster.horde, cluster.horde)
    marks = part(page, "Sample messages").locator("tbody tr").first.locator("mark")
    expect(marks).to_have_text(["grab", "shiny", "tokens", f"https://{LINK}"])
    page.get_by_text("What the terms mean").click()
    expect(page.get_by_text("This is not an accusation.")).to_be_visible()
    assert fits(page)
    expect(part(page, "Sample messages").locator("tbody td").nth(1)).to_contain_text("as Guest")
    look_up(page, "user", "GUEST7")
    assert cells(page.locator("tbody tr"))[0][2:4] == [cluster.horde, HORDE[7]]


def test_whatever_makes_a_result_less_than_whole_is_shown(cluster, page):
    report = read(cluster, "/v1/report", version=1)
    report["coverage"] |= {"outages": [{"from": START, "to": START + 150}], "wrong_clocks": {"r2": [-600]}}
    report["coverage"]["windows"][0]["state"] = "down"
    report |= {"failure": "<b>out of memory</b>", "capped": {"users": 1, "left_out": 9, "loudest": [{"user": "loud"}]}}
    report["coverage"]["over_quota"], report["skipped"] = 1200, [{"reason": "A bound left some rooms out."}]
    report["groups"][0] |= {"probability": 0.97, "reasons": ["They send one text."]}
    page.route("**/v1/report*", lambda route: route.fulfill(json=report))
    page.reload()
    for words in (
        "could not be analysed: <b>out of memory</b>. This is what its last version found.",
        "The cluster was down from 2026-01-01 00:00:00 to 00:02:30 UTC",
        "71 of 72 windows sealed",
        "r2 (-600 s)",
        "1,200 lines rejected for want of room.",
        "A bound left some rooms out.",
        "9 messages left out, but counted. The loudest: loud.",
    ):
        expect(page.locator("main")).to_contain_text(words)
    go(page, report["groups"][0]["id"], report["groups"][0]["id"])
    expect(page.locator("main")).to_contain_text("with a likelihood of 97%:They send one text.")


def test_a_query_says_what_is_wrong_and_its_part_of_a_group_has_a_verdict_of_its_own(cluster, page):
    query(page, "00:15", "00:05")
    expect(page.get_by_role("alert")).to_contain_text(
        "2026-01-01T00:15:00Z to 2026-01-01T00:05:00Z is empty or backward"
    )
    query(page, "00:00", "02:00")
    expect(page.get_by_role("alert")).to_contain_text(
        "closes at 2026-01-01T02:00:02Z; ask again then, or end the range"
    )
    query(page, "00:00", "00:15", "LAIR")
    expect(page.locator("main")).to_contain_text("No such room in this range: LAIR")
    query(page, "00:00", "00:15", "DEN")
    expect(page.locator("h1")).to_contain_text("Query: 1 group")
    expect(page.locator("main")).to_contain_text("in #den ·")
    rule(cluster, cluster.horde, "coordinated", "all forty")
    (group,) = read(cluster, "/v1/report", room="#den", **{"from": START, "to": END})["groups"]
    assert group["members"] == IN_THE_DEN and group["id"] != cluster.horde
    go(page, group["id"], group["id"])
    expect(part(page, "Decide")).to_contain_text("No verdict")
    assert cluster.call("PUT", f"/v1/verdicts/{group['id']}", {"verdict": "benign", "reason": "11"}).status == 404
    give_verdict(page, "benign", "only these")
    expect(page.locator(".standing")).to_contain_text("benign only these")
    look_up(page, "user", IN_THE_DEN[0])
    go(page, f"Case of {group['id']}", group["id"])
    expect(page.locator("main")).to_contain_text("This is the case that was kept")
    expect(page.locator("main")).to_contain_text("The members wrote 66 messages")
    assert standing(cluster)[cluster.horde] == "coordinated"


def test_a_second_enter_does_not_overrule_a_colleague(cluster, page):
    go(page, cluster.bots, cluster.bots)
    rule(cluster, cluster.bots, "coordinated", "hers")
    give_verdict(page, "benign", "his")
    warning, calls = page.locator(".verdict").get_by_role("alert"), []
    expect(warning).to_contain_text("admin ruled it coordinated")
    page.on("request", lambda request: request.method == "PUT" and calls.append(request))
    page.keyboard.press("Enter")
    page.locator(".verdict").get_by_label("Reason").press("Enter")
    look_up(page, "group", cluster.bots)
    assert calls == [] and standing(cluster)[cluster.bots] == "coordinated"


def test_a_lockstep_group_that_has_a_room_to_itself_is_not_called_steady(cluster, page):
    query(page, "00:00", "00:15", "#den")
    expect(page.locator("tbody tr td").first).to_contain_text("lockstep")
    page.locator("tbody tr a").first.click()
    expect(page.locator("main")).to_contain_text("at the same moments, time after time")


def test_back_finds_the_same_place_and_typed_text(cluster, page):
    query(page, "00:00", "00:15", "#den, #new")
    expect(page.locator("main")).to_contain_text("in #den, #new ·")
    expect(page.locator("main")).not_to_contain_text("No such room")
    page.go_back()
    expect(page.get_by_label("Rooms")).to_have_value("#den, #new")
    expect(page.get_by_label("To (UTC)")).to_have_value("2026-01-01T00:15")

    page.go_back()
    go(page, cluster.horde, cluster.horde)
    page.locator(".verdict").get_by_label("Reason").fill("half a thought")
    part(page, "Why each member is in it").get_by_role("button", name="Show more").click()
    member = part(page, "Why each member is in it").locator("tbody tr").nth(35).get_by_role("link")
    member.focus()
    top = page.evaluate("scrollY")
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_contain_text("User horde")
    page.go_back()
    expect(member).to_be_focused()
    expect(page.locator(".verdict").get_by_label("Reason")).to_have_value("half a thought")
    assert page.evaluate("scrollY") == top > 900


def test_back_after_ruling_on_a_row_finds_the_next_row(cluster, page):
    page.get_by_label("Verdict").select_option("none")
    page.wait_for_url("**verdict=none*")
    expect(page.locator(".ranking")).to_have_attribute("aria-busy", "false")
    links = page.locator("tbody td.id a")
    ruled, following = links.all_inner_texts()[15:17]
    go(page, ruled, ruled)
    give_verdict(page, "watch", "odd")
    expect(page.locator(".standing")).to_contain_text("watch")
    page.go_back()
    expect(page.get_by_role("link", name=following)).to_be_focused()
    assert page.evaluate("scrollY") > 0 and links.count() == SMALL_GROUPS


def test_escape_clears_a_filter_and_slips_get_plain_sentences(cluster, page):
    rows = page.locator("tbody tr")
    for label, text in (("Keyword", "shiny"), ("Least size", "16")):
        narrow(page, label, text)
        expect(rows).to_have_count(1)
        page.keyboard.press("Escape")
        expect(rows).to_have_count(SMALL_GROUPS + 1)
    narrow(page, "Least size", "2.5")
    expect(page.get_by_role("alert")).to_have_text("Least size must be a whole number.")
    page.keyboard.press("Escape")
    go(page, cluster.bots, cluster.bots)
    give_verdict(page, "watch", "  ")
    expect(page.get_by_role("alert")).to_have_text("Give a reason, so that the next analyst knows why.")


def test_a_revoked_token_is_told_so(cluster, page):
    secret = "a secret for one test"
    cluster.call("PUT", "/v1/tokens/leaver", {"role": "analyst", "sha256": sha256_of(secret)})
    cluster.call("DELETE", "/v1/tokens/leaver")
    press(page, "Sign out")
    for token, words in ((secret, "This token has been revoked."), ("mistyped", "does not know that token")):
        narrow(page, "Token", token)
        expect(page.get_by_role("alert")).to_contain_text(words)


def test_remove_all_asks_and_takes_only_the_names_shown(cluster, page):
    def listed():
        return [user for entry in read(cluster, "/v1/allowlist")["entries"] for user in entry["users"]]

    cluster.call("PATCH", "/v1/allowlist", {"add": ["quiz1", "quiz2", "weather"], "reason": "ours"})
    go(page, "Decisions", "Decisions")
    page.get_by_label("Find a name", exact=True).fill("quiz")
    page.get_by_role("button", name="Remove all 2").first.click()
    expect(page.get_by_role("alertdialog")).to_contain_text("Take 2 names off the allowlist?")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alertdialog")).to_have_count(0)
    assert listed() == ["quiz1", "quiz2", "weather"]
    page.get_by_role("button", name="Remove all 2").first.click()
    press(page, "Yes")
    expect(part(page, "Allowlist")).to_contain_text("Nothing matches")
    assert listed() == ["weather"]


def test_signing_out_leaves_no_signature_and_no_token_on_any_node(cluster, page):
    go(page, cluster.bots, cluster.bots)
    page.locator(".verdict").get_by_label("Signed").fill("Ana")
    page.route(f"{cluster.url('n0')}/v1/**", lambda route: route.abort())
    page.locator("aside").get_by_role("link", name="n2").click()
    page.locator(".verdict").get_by_label("Signed").fill("Ana")
    press(page, "Sign out")
    assert [origin for origin in page.context.storage_state()["origins"] if origin["localStorage"]] == []
    narrow(page, "Token", cluster.local.tokens["admin"])
    expect(page.locator(".verdict").get_by_label("Signed")).to_have_value("")


def test_news_reaches_every_page_and_a_newer_name_finds_its_history(cluster, page):
    go(page, "Groups", f"Version 1: {SMALL_GROUPS + 1} groups")
    go(page, "Versions", "Versions")
    go(page, "Version 1", f"Version 1: {SMALL_GROUPS + 1} groups")
    go(page, cluster.bots, cluster.bots)
    notices = page.locator("aside")
    cluster.save([alias("newer", END + 1, BOT), alias("Newest", END + 2, "newer"), sighting("late", START + 1)])
    cluster.close_through(END + 900)
    expect(notices).to_contain_text("The latest result is version 2.")
    expect(notices).to_contain_text("Version 1 was reissued as version 3.")
    page.evaluate("history.go(-3)")
    expect(page.locator("h1")).to_have_text(f"Version 1: {SMALL_GROUPS + 1} groups")
    expect(notices).to_contain_text("The latest result is version 2.")
    narrow(page, "Member", "Newest")
    expect(page.locator("tbody td.id a")).to_have_text([cluster.bots])
    go(page, "Decisions", "Decisions")
    expect(notices).to_contain_text("Version 3 reissues an earlier result")
    press(page, "Dismiss")
    expect(notices).to_have_text("")

    look_up(page, "user", "newest")
    assert [(row[0], row[3]) for row in cells(page.locator("tbody").first.locator("tr"))] == [("3", BOT), ("1", BOT)]
    go(page, "Decisions", "Decisions")
    page.get_by_label("Names").fill("newest")
    page.get_by_label("Reason").fill("ours")
    press(page, "Add to the allowlist")
    expect(page.get_by_role("alert")).to_contain_text(f"add the name that results show: {BOT}")


def test_a_hung_node_gives_a_warning_and_another_node(cluster, page):
    expect(page.locator(".health")).to_have_text("Healthy")
    cluster.pause("n0")
    try:
        expect(page.locator("aside")).to_contain_text("This node does not answer. This page may be out of date")
        expect(page.locator(".health")).to_have_text("No status")
        expect(page.locator("main")).to_contain_text("age unknown")
        page.locator("aside").get_by_role("link", name="n2").click()
        page.wait_for_url(f"{cluster.url('n2')}/#/groups?version=1")
        expect(page.locator("tbody tr")).to_have_count(SMALL_GROUPS + 1)
        go(page, "Not healthy", re.compile(": coverage$"))
        expect(page.get_by_role("listitem").first).to_contain_text("nodes is down (n0)")
    finally:
        cluster.resume("n0")


def test_a_look_up_that_cannot_search_everything_says_unknown():
    with browser_page() as page, rig(4, clock=float(START)) as cluster:
        cluster.save(chatter(50))
        cluster.close_through(END)
        cluster.latest()
        bare = next(name for name in cluster.names if not list((cluster.directory / name).glob("objects/result-*")))
        for name in set(cluster.names) - {bare}:
            cluster.kill(name)
        page.goto(f"{cluster.url(bare)}/#/lookup?user=user1&token={cluster.local.tokens['analyst']}")
        expect(page.locator(".empty")).to_contain_text("Unknown")


def test_a_raid_is_called_a_flood_and_a_benign_group_that_changed_asks_for_a_new_verdict():
    raid = [
        sighting(f"r{n}-{turn}", END + 300 + n + 7 * turn, f"raider{n}", f"get rekt losers {n * turn} raid", "#room3")
        for n in range(30)
        for turn in range(4)
    ]
    phishing = [each | {"text": "verify your password at login.phish.example/v"} for each in bots(1, END)]
    with browser_page() as page, rig(3, clock=float(START)) as cluster:
        cluster.save(chatter(200) + bots(1))
        cluster.close_through(END)
        id = group_of(cluster.latest(), bot_names(0)[0])["id"]
        rule(cluster, id, "benign", "quiz bots")
        cluster.save(chatter(200, END, END + 900) + raid + phishing)
        cluster.close_through(END + 900)
        raiders = group_of(cluster.latest(lambda result: result["to"] > END), "raider0")["id"]

        page.goto(f"{cluster.url('n0')}/#/groups?token={cluster.local.tokens['analyst']}")
        expect(page.locator("tbody tr", has_text=id)).to_contain_text("changedwas benign")
        go(page, raiders, raiders)
        expect(page.locator("main > p", has_text="in one short stretch")).to_be_visible()
        page.go_back()
        go(page, id, id)
        warning = page.get_by_text("This group now says something else or has doubled, and needs a new verdict.")
        expect(warning).to_be_visible()
        expect(page.locator(".verdict").get_by_label("Reason")).to_have_value("")
        give_verdict(page, "coordinated", "taken over")
        expect(warning).to_have_count(0)
