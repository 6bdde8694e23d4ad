"""The console keeps to the person and the room that were meant, and forgets whoever has been erased."""

import os

import pytest
from playwright.sync_api import expect

from shoal import Client
from tests.node.test_console_mishaps import fits, give_verdict, narrow, press, query
from tests.node.test_console_truth import reason
from tests.support.browser import browser_page, cells, go, part
from tests.support.cluster import rig, wait_for
from tests.support.crews import names_of, posting, publish
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import END, START, sighting
from tests.support.shift import read

LONG_NAME, BLANK_NAMES = "w" * 60, {"\u2800": r"\u2800", "\u200d": r"\u200d"}
LINK = "https://coins.example/thelongestpaththathasnowhereatwhichtobreak"


@pytest.fixture(scope="module")
def cluster():
    """Each test that changes people has a crew of its own."""
    said = [
        sighting("plan", START + 300, "pat00", "the plan is on"),
        sighting("long", START + 301, LONG_NAME, "what a name"),
        {"ts": START + 302, "user": "v" * 60, "same_as": LONG_NAME},
        sighting("renamed", START + 303, "v" * 60, "and another"),
        *(sighting(f"blank{n}", START + 310, name, "nameless") for n, name in enumerate(BLANK_NAMES)),
        sighting("ops", START + 320, "opal", "deploying now", "#DevOps"),
        *(sighting(f"in{n}", START + 330, "odd", "oddity", room) for n, room in enumerate(["#Twin", "#twin", "a, b"])),
    ]
    fans = [each | {"room": "#FanClub"} for each in posting(0, "fans", f"claim free coins today {LINK}")]
    with rig(1, clock=float(START)) as cluster:
        cluster.ids = publish(cluster, 0, said, fans, *(posting(0, crew) for crew in ("pat", "typed", "open")))
        yield cluster


@pytest.fixture
def page(cluster):
    with browser_page() as page:
        page.visit = lambda place: page.goto(f"{cluster.url('n0')}/#/{place}")
        page.visit(f"versions?token={cluster.local.tokens['admin']}")
        expect(page.locator("h1")).to_have_text("Versions")
        yield page


def test_an_open_account_keeps_to_its_person_when_the_name_passes_on(cluster, page):
    page.visit("account?name=pat00")
    expect(page.locator("h1")).to_have_text("Account pat00")
    links = [page.locator("dl"), part(page, "Rooms"), part(page, "Groups").locator("p"), part(page, "Latest messages")]
    messages, room, history, own = (it.locator("a:not([title])").first.get_attribute("href") for it in links)
    passing = [{"ts": END + 5, "user": name, "same_as": "pat00"} for name in ("patricia", "pat00")]
    passing[1]["ts"] += 1
    publish(cluster, 1, passing, [sighting("new", END + 600, "pat00", "hello all")])

    for place in page.url.partition("#")[2], messages[1:], room[1:], own[1:]:
        page.visit(place[1:])
        page.reload()
        expect(page.locator("h1, [role=status]").last).to_contain_text("pat00 (until")
        expect(page.locator("main")).not_to_contain_text("hello all")
    page.visit(history[2:])
    expect(page.locator("h1")).to_contain_text("User pat00 (until")
    expect(page.locator("main")).to_contain_text(cluster.ids["pat"])
    page.visit("account?name=pat00")
    expect(page.locator("main")).to_contain_text("hello all")
    go(page, "Every version, kept cases and the allowlist", "User pat00")
    expect(page.locator("main")).to_contain_text("0 groups")

    page.visit("search?q=plan&user=pat00")
    expect(page.locator("main")).to_contain_text("That name has had another holder")
    page.get_by_role("link", name="pat00 (until").click()
    expect(part(page, "Messages")).to_contain_text("the plan is on")


def test_a_room_is_found_whatever_its_capitals(cluster, page):
    page.visit("search?room=devops")
    expect(page.get_by_role("status")).to_have_text("1 message")
    expect(page.locator("main")).to_contain_text('"devops" was read as "#DevOps".')
    query(page, "00:00", "00:15", "fanclub")
    expect(page.locator("main")).to_contain_text("in #FanClub ·")
    for place in "groups?version=1&in_room=FANCLUB", "queue?verdict=any&room=fanclub":
        page.visit(place)
        expect(page.locator("td.id > a")).to_have_text([cluster.ids["fans"]])
    for room in "#Twin", "#twin":
        assert read(cluster, "/v1/search", role="admin", room=room)["rooms"] == {room: 1}


def add_rule(page, rooms):
    page.get_by_label("Links, one on each line").fill(LINK)
    page.get_by_label("Rooms, one").fill(rooms)
    page.get_by_label("Reason").fill("ours")
    press(page, "Add the rule")
    return page.locator("dd").last.locator("bdi")


def test_a_rules_rooms_are_read_as_a_search_reads_them(page):
    page.visit("rules")
    expect(add_rule(page, "a, b\ndevops, #new")).to_have_text(["#DevOps", "#new", "a, b"])
    expect(page.locator("main")).to_contain_text("A rule starts with the next version")


def test_a_rules_list_of_rooms_is_split_even_if_there_is_no_time_to_look_for_them(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.search.typed as typed; typed.ROOMS_PATIENCE_S = 0")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster, browser_page() as page:
        publish(cluster, 0)
        page.goto(f"{cluster.url('n0')}/#/rules?token={cluster.local.tokens['analyst']}")
        expect(add_rule(page, "#bingo, #bingo2")).to_have_text(["#bingo", "#bingo2"])
        expect(page.locator("main")).to_contain_text("There was no time to look for the rooms")


def test_an_erased_name_comes_back_from_nothing_that_was_typed(cluster, page):
    id, name = cluster.ids["typed"], names_of("typed")[0]
    page.visit("queue")
    page.get_by_label(f"Choose {id}").check()
    page.get_by_label("Reason").fill(f"shelved for {name}")
    page.get_by_label(f"Choose {id}").uncheck()
    page.visit(f"group?version=1&group={id}")
    reason(page).fill(f"led by {name.upper()}, I think")
    page.get_by_label("Find a member").fill(name)
    page.goto("about:blank")
    Client(cluster.directory).erase(name)
    page.go_back()
    expect(reason(page)).to_have_value("led by [erased], I think")
    expect(page.get_by_label("Find a member")).to_have_value("[erased]")
    assert name not in page.evaluate("JSON.stringify(sessionStorage)").lower()
    page.visit("queue")
    page.get_by_label(f"Choose {id}").check()
    expect(page.get_by_label("Reason")).to_have_value("shelved for [erased]")
    assert name not in str(read(cluster, "/v1/audit", role="admin")).lower()


def test_an_open_page_loses_an_erased_member_and_can_still_be_saved(cluster, page):
    id, (name, other, *rest) = cluster.ids["open"], names_of("open")
    page.visit(f"group?version=1&group={id}")
    for each in name, other:
        part(page, "Why each member is in it").get_by_label(f"Leave out {each}").check()
    Client(cluster.directory).erase(name)
    expect(page.locator("main")).to_contain_text("11 members · ")
    expect(page.locator(".loading")).to_have_count(0)
    assert name not in page.locator("main").inner_text()
    give_verdict(page, "watch", "odd")
    expect(page.locator(".standing")).to_contain_text("watch odd")
    assert read(cluster, "/v1/report", version=1)["covers"][id]["ruled"] == rest


def test_saving_a_webhooks_url_again_keeps_its_options_and_its_trouble_appears_by_itself(cluster, page):
    with subscribed(cluster, *VERDICTS, flags=("--format", "discord")) as chat:
        page.visit("webhooks")
        page.get_by_label("URL", exact=True).fill(chat.url)
        expect(page.get_by_label("Format")).to_have_value("discord")
        press(page, "Save the webhook")
        expect(page.get_by_role("status")).to_contain_text(chat.secret)
        assert (chat.state()["format"], chat.state()["events"]) == ("discord", list(VERDICTS))

        chat.answer_with(404)
        for crew in "fans", "pat":
            cluster.call("PUT", f"/v1/verdicts/{cluster.ids[crew]}?version=1", {"verdict": "watch", "reason": "odd"})
        expect(page.locator("tbody")).to_contain_text("answered 404, so it is not called")
        expect(page.locator("td.number")).to_have_text("2")
        assert len(chat.tries) == 1
        chat.answer_with(200)
        chat.add()
        wait_for(lambda: len(chat.taken) == 2, "the events that it was owed")
        cluster.call("DELETE", f"/v1/webhooks/{chat.state()['id']}")


def test_a_draft_outlasts_any_number_of_other_pages(cluster, page):
    page.visit(place := f"group?version=1&group={cluster.ids['fans']}")
    reason(page).fill("half a thought")
    for number in range(51):
        page.visit(f"query?turn={number}")
        expect(page.get_by_label("Rooms")).to_have_value("")
        page.get_by_label("Rooms").fill("#den")
    page.visit(place)
    expect(reason(page)).to_have_value("half a thought")


@pytest.mark.parametrize("width", [375, 1280])
def test_a_long_name_covers_no_text(page, width):
    page.set_viewport_size({"width": width, "height": 700})
    page.visit(f"conversation?room=%23docks&ts={START + 301}&id=long")
    expect(page.locator("tr[aria-current]")).to_be_visible()
    assert fits(page)
    assert page.evaluate("[...document.querySelectorAll('td bdi')].every(e => e.scrollWidth <= e.clientWidth + 1)")


def test_the_header_and_a_groups_tables_fit_a_laptop(cluster, page):
    page.visit(f"group?version=1&group={cluster.ids['fans']}")
    expect(part(page, "Keywords")).to_contain_text(LINK.removeprefix("https://"))
    page.locator(".me").evaluate("me => me.textContent = 'a long name of a token'")
    assert fits(page) and page.locator("nav").bounding_box()["height"] < 60


def test_a_blank_name_is_shown_in_a_form_that_can_be_typed(page):
    page.visit("search?q=nameless")
    assert {row[2] for row in cells(part(page, "Messages").locator("tbody tr"))} == set(BLANK_NAMES.values())
    narrow(page, "User", r"\u2800")
    expect(page.get_by_role("status")).to_contain_text("1 message by")
