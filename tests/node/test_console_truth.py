"""The console shows each result's gaps, asks again when the analyst does, keeps her text and takes names as shown."""

import pytest
from playwright.sync_api import expect

from tests.casework.test_lasting_verdicts import BOTS, acting, publish
from tests.node.test_console_mishaps import give_verdict, press, query, rule
from tests.support.browser import browser_page, go, look_up, part
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, bot_names, bots, sighting
from tests.support.shift import group_of, read

ODD = ["smith, john", "Straße", "right\u200fleft", "two  spaces"]
UNTYPABLE = {" padded ": r"\x20padded\x20", r"dos\tom\x01": r"dos\tom\x5cx01"}
BROKEN = "tab\tand\nline"
ROOM = '"VIP" lounge'


@pytest.fixture(scope="module")
def cluster():
    """Two groups. In the second version the one with odd names says something else."""
    with rig(3, clock=float(START), retain_s=7200) as cluster:
        crew = [*ODD, *UNTYPABLE, BROKEN, *BOTS[len(ODD) + len(UNTYPABLE) + 1 :]]
        crew[crew.index(" padded ")] = "\u2003padded\u2003"  # these spaces are not trimmed, and fold to plain ones
        first = publish(cluster, 0, acting(0, crew), bots(2)[90:], [sighting("vip", START + 9, room=ROOM)])
        publish(cluster, 1, acting(1, crew, text="verify your password at login.phish.example/v"))
        cluster.odd, cluster.plain = (group_of(first, name)["id"] for name in (BOTS[-1], bot_names(1)[0]))
        yield cluster


@pytest.fixture
def page(cluster):
    for each in read(cluster, "/v1/verdicts"):
        cluster.call("DELETE", f"/v1/verdicts/{each['group']}")
    cluster.call("PATCH", "/v1/allowlist", {"remove": allowlisted(cluster)})
    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#/groups?version=1&token={cluster.local.tokens['analyst']}")
        expect(page.locator("h1")).to_have_text("Version 1: 2 groups")
        yield page


def allowlisted(cluster):
    return [user for entry in read(cluster, "/v1/allowlist")["entries"] for user in entry["users"]]


def reason(page):
    return page.locator(".verdict").get_by_label("Reason")


def held(page, path):
    """The page's calls to this path wait in the list, until the test lets each go on."""
    routes = []
    page.route(f"**/v1/{path}?*", lambda route: routes.append(route))
    return routes


def release(page, path, routes):
    wait_for(lambda: page.wait_for_timeout(20) or routes, "the call")
    with page.expect_response(f"**/v1/{path}?*"):
        routes[0].continue_()
    page.unroute(f"**/v1/{path}?*")


@pytest.mark.parametrize("gap", ["outage", "missing window whose messages have expired"])
def test_a_groups_page_shows_its_results_gaps(cluster, page, gap):
    def with_gap(route):
        report = route.fetch().json()
        report["coverage"]["windows"][0]["state"] = "down" if gap == "outage" else "missing"
        report["coverage"]["outages"] = [{"from": START, "to": START + 150}] * (gap == "outage")
        route.fulfill(json=report)

    page.route("**/v1/report?*", with_gap)
    if gap != "outage":
        page.route("**/v1/evidence?*", lambda route: route.fulfill(status=410, json={"error": "no longer retained"}))
    go(page, cluster.plain, cluster.plain)
    text = page.locator("main").inner_text()
    assert ("The cluster was down" if gap == "outage" else "windows missing") in text
    assert "No window is missing" not in text


def test_a_draft_that_comes_back_overrules_nobody_unseen(cluster, page):
    go(page, cluster.plain, cluster.plain)
    page.locator(".verdict").get_by_role("combobox").select_option("benign")
    reason(page).fill("hers")
    go(page, "Versions", "Versions")
    rule(cluster, cluster.plain, "coordinated", "his")
    for _ in ("before she is warned", "after"):
        page.go_back()
        expect(reason(page)).to_have_value("hers")
        with page.expect_response(lambda response: response.request.method == "PUT") as answer:
            reason(page).press("Enter")
        assert answer.value.status == 409
        expect(page.locator(".verdict").get_by_role("alert")).to_contain_text("admin ruled it coordinated")
        go(page, "Versions", "Versions")


def test_undoing_brings_back_the_warning_that_a_benign_group_has_changed(cluster, page):
    body = {"verdict": "benign", "reason": "quiz bots"}
    assert cluster.call("PUT", f"/v1/verdicts/{cluster.odd}?version=1", body).status == 200
    page.goto(f"{cluster.url('n0')}/#/group?version=2&group={cluster.odd}")
    warning = page.get_by_text("This group now says something else")
    expect(warning).to_be_visible()
    give_verdict(page, "coordinated", "taken over")
    expect(warning).to_have_count(0)
    press(page, "Undo")
    expect(warning).to_be_visible()
    go(page, "Decisions", "Decisions")
    expect(page.locator(".standing")).to_contain_text("changed benign")


def test_two_tabs_keep_their_own_tokens_until_one_signs_out(cluster, page):
    go(page, cluster.plain, cluster.plain)
    reason(page).fill("half a thought")
    with page.expect_popup() as opened:
        page.evaluate("open('', '_blank')")
    other = opened.value
    other.goto(f"{cluster.url('n0')}/#/group?version=1&group={cluster.odd}&token={cluster.local.tokens['admin']}")
    give_verdict(other, "watch", "his")
    expect(other.locator(".standing")).to_contain_text("hisadmin")
    expect(reason(page)).to_have_value("half a thought")
    give_verdict(page, "watch", "hers")
    expect(page.locator(".standing")).to_contain_text("hersanalyst")
    press(other, "Sign out")
    expect(page.locator("h1")).to_have_text("Sign in")
    assert cluster.local.tokens["analyst"] not in page.evaluate("JSON.stringify([localStorage, sessionStorage])")


def test_allowlisting_a_group_says_why_a_member_stays(cluster, page):
    go(page, cluster.plain, cluster.plain)
    page.route("**/v1/allowlist", lambda route: route.fulfill(json={"notes": {bot_names(1)[0]: "was freed"}}))
    page.get_by_text("Allowlist every member").click()
    page.locator("details").get_by_label("Reason").fill("ours")
    press(page, "Add to the allowlist")
    expect(page.locator("details[open]")).to_contain_text(f'1 member stayed. "{bot_names(1)[0]}" was freed.')


@pytest.mark.parametrize("mishap", ["a failed load", "allowlisting", "a slow answer"])
def test_a_draft_outlasts(cluster, page, mishap):
    go(page, cluster.plain, cluster.plain)
    reason(page).fill(draft := "half a thought")
    if mishap == "allowlisting":
        page.route("**/v1/allowlist", lambda route: route.fulfill(json={}))  # so the group stays on the page
        page.get_by_text("Allowlist every member").click()
        page.locator("details").get_by_label("Reason").fill("ours")
        press(page, "Add to the allowlist")
        expect(page.locator("details[open]")).to_have_count(0)
    else:
        go(page, "Versions", "Versions")
        routes = held(page, path := "report" if mishap == "a failed load" else "evidence")
        page.go_back()
    if mishap == "a failed load":
        wait_for(lambda: page.wait_for_timeout(20) or routes, "the call")[0].abort()
        page.unroute("**/v1/report?*")
        press(page, "Try again")
    elif mishap == "a slow answer":
        expect(reason(page)).to_have_value(draft)
        reason(page).fill(draft := "a better one")
        release(page, path, routes)
    expect(reason(page)).to_be_visible()
    expect(page.locator(".loading")).to_have_count(0)
    expect(reason(page)).to_have_value(draft)


def test_a_slow_query_leaves_her_where_she_has_gone(page):
    routes = held(page, "report")
    query(page, "00:00", "00:15")
    go(page, "Versions", "Versions")
    release(page, "report", routes)
    page.evaluate("fetch('healthz').then(() => fetch('healthz'))")
    assert page.evaluate("location.hash") == "#/versions"


def test_a_look_up_is_asked_again_and_its_name_filters_nothing(cluster, page):
    look_up(page, "user", BOTS[-1])
    expect(page.locator("main")).to_contain_text("retained versions searched")
    version = publish(cluster, 2)["version"]
    look_up(page, "user", BOTS[-1])
    expect(page.locator("main")).to_contain_text(f"in the {version} retained versions")
    expect(page.locator("aside").get_by_role("link", name="Show it")).to_have_attribute(
        "href", f"#/groups?version={version}"
    )


def test_a_kept_case_leads_back_to_its_list(cluster, page):
    rule(cluster, cluster.plain, "watch", "odd")
    page.goto(f"{cluster.url('n0')}/#/group?version=1&kept=true&group={cluster.plain}")
    expect(page.locator("h1")).to_have_text(cluster.plain)
    go(page, "Version 1", "Version 1: 2 groups")


def test_names_and_rooms_are_taken_as_they_are_shown(cluster, page):
    go(page, cluster.odd, cluster.odd)
    members = part(page, "Why each member is in it")
    for typed, shown in zip(
        [*ODD[:2], r"right\u200fleft", ODD[3]], [ODD[0], "strasse", r"right\u200fleft", ODD[3]], strict=True
    ):
        members.get_by_label("Find a member").fill(typed)
        assert members.locator("tbody td:first-child a").all_inner_texts() == [shown]
    query(page, "00:00", "00:15", f'{ROOM}, "#a, b"')
    expect(page.locator("main")).to_contain_text(f"in {ROOM}, #a, b ·")
    expect(page.locator(".callout.warn", has_text="No such room")).not_to_contain_text("VIP")
    go(page, "Decisions", "Decisions")
    page.get_by_label("Names").fill("smith, john\n" + r"right\u200fleft")
    page.get_by_label("Reason").fill("ours")
    press(page, "Add to the allowlist")
    assert wait_for(lambda: allowlisted(cluster), "the names") == [ODD[2], ODD[0]]


@pytest.mark.parametrize(("name", "shown"), UNTYPABLE.items())
def test_a_name_that_no_field_takes_is_shown_in_a_form_that_one_does(cluster, page, name, shown):
    go(page, cluster.odd, cluster.odd)
    assert shown in part(page, "Why each member is in it").locator("tbody td:first-child a").all_inner_texts()
    look_up(page, "user", shown)
    expect(page.locator("main")).to_contain_text(f"1 group in the {cluster.latest()['version']} retained versions")
    go(page, "Decisions", "Decisions")
    page.get_by_label("Names").fill(shown)
    page.get_by_label("Reason").fill("ours")
    press(page, "Add to the allowlist")
    assert wait_for(lambda: allowlisted(cluster), "the name") == [name]


def test_a_look_up_offers_the_other_reading_of_a_backslash(cluster, page):
    look_up(page, "user", r"tab\tand\nline")
    page.get_by_role("link", name="Read it as a tab or a line break").click()
    expect(page.locator("main")).to_contain_text(f"1 group in the {cluster.latest()['version']} retained versions")


def test_a_click_after_typing_in_a_filter_is_not_lost(cluster, page):
    page.get_by_label("Least size").fill("2")
    page.get_by_role("link", name=cluster.plain).hover()
    with page.expect_response("**/v1/report?*min_size*"):
        page.mouse.down()
    page.evaluate("fetch('healthz').then(() => fetch('healthz'))")
    page.mouse.up()
    expect(page.locator("h1")).to_have_text(cluster.plain)


def test_a_long_reason_is_refused_and_not_cut(cluster, page):
    go(page, cluster.plain, cluster.plain)
    page.locator(".verdict").get_by_role("combobox").select_option("watch")
    reason(page).focus()
    page.keyboard.insert_text("x" * 1001)
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_have_text("A reason takes 1,000 characters, and this one has 1,001.")


def test_a_year_of_five_digits_is_refused(page):
    go(page, "Query", "Query")
    for label in ("From (UTC)", "To (UTC)"):
        page.get_by_label(label).fill("20260-01-01T00:00")
    press(page, "Run the query")
    expect(page.get_by_role("alert")).to_contain_text("year of four digits")


def test_remove_all_counts_the_names_that_are_left(cluster, page):
    cluster.call("PATCH", "/v1/allowlist", {"add": ["quiz1", "quiz2", "quiz3"], "reason": "ours"})
    go(page, "Decisions", "Decisions")
    page.get_by_role("button", name="Remove", exact=True).first.click()
    expect(page.get_by_role("button", name="Remove all").first).to_have_text("Remove all 2")


def test_a_group_whose_messages_have_expired_has_one_count():
    with rig(3, clock=float(START), retain_s=3600) as cluster, browser_page() as page:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        rule(cluster, id, "watch", "odd")
        cluster.call("PATCH", "/v1/allowlist", {"add": BOTS[:2], "reason": "ours"})
        publish(cluster, 8)
        wait_for(lambda: len(read(cluster, "/v1/evidence", version=1, group=id)["members"]) == 15, "the kept case")
        page.goto(f"{cluster.url('n0')}/#/group?version=1&group={id}&token={cluster.local.tokens['analyst']}")
        expect(page.locator("main")).to_contain_text("15 members · ")
        expect(part(page, "Why each member is in it").locator("tbody tr")).to_have_count(15)
