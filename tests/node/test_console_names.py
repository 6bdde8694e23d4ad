"""Names, rooms and links lead to what was meant by them, in the console, over HTTP and on the command line."""

import pytest
from playwright.sync_api import expect

from tests.node.test_console_mishaps import narrow
from tests.search.test_holders import get
from tests.support.browser import browser_page, go, part
from tests.support.cluster import rig, shoal
from tests.support.crews import posting, publish
from tests.support.scripted import END, START, sighting

LINK, BROKEN = "https://coins.example/win", "https[:]//coins[.]example/win"
LONG_ROOM = "#" + "long" * 75


@pytest.fixture(scope="module")
def cluster():
    """The name crew00 passes to a newcomer after the first period. In the second, two crews post one link."""
    said = [
        sighting("old", START + 300, "crew00", "the plan is on"),
        {"ts": START + 310, "user": "guest", "same_as": "dora"},
        sighting("reply", START + 320, "guest", "fine by me"),
        sighting("broken", START + 325, "spammer", "see spam[.]example/free"),
        sighting("whole", START + 326, "mod", "do not open spam.example/free"),
        sighting("at", START + 330, "@crew02", "no relation"),
        *(sighting(f"in{n}", START + 340, "odd", "oddity", room) for n, room in enumerate(["", "a\tb", LONG_ROOM])),
        *(sighting(f"fast{n}", START + 100 + 10 * n, "fast", f"word{n}", "#fast") for n in range(61)),
    ]
    later = [{"ts": END + 5, "user": "crew00", "same_as": "crew00"}, sighting("new", END + 600, "crew00", "hello all")]
    with rig(1, clock=float(START)) as cluster:
        cluster.ids = publish(cluster, 0, said, posting(0, "crew", f"claim free coins today {LINK}"))
        crews = (posting(1, crew, f"{crew}zork {crew}quux {crew}frob {LINK}") for crew in ("left", "right"))
        cluster.ids |= publish(cluster, 1, later, *crews)
        yield cluster


@pytest.fixture
def page(cluster):
    with browser_page() as page:
        page.visit = lambda place: page.goto(f"{cluster.url('n0')}/#/{place}&token={cluster.local.tokens['admin']}")
        yield page


def test_a_name_from_an_earlier_range_opens_its_holder_of_that_time(cluster, page):
    def is_the_speakers():
        expect(page.locator("h1")).to_contain_text("Account crew00 (until")
        expect(page.locator("main")).to_contain_text("the plan is on")

    page.visit(f"search?q=plan&from={START}&to={END}")
    part(page, "Messages").get_by_role("link", name="crew00", exact=True).click()
    is_the_speakers()
    page.visit(f"group?version=1&group={cluster.ids['crew']}")
    part(page, "Why each member is in it").get_by_role("link", name="crew00").click()
    page.get_by_role("link", name="Open the account").click()
    is_the_speakers()
    page.visit(f"conversation?room=%23docks&ts={START + 300}&id=old")
    expect(page.locator("tr", has_text="fine by me")).to_contain_text("doraas guest")
    expect(page.locator("tr[aria-current]")).to_contain_text("as crew00")
    page.locator("tr[aria-current]").get_by_role("link", name="crew00").click()
    is_the_speakers()
    assert get(cluster, "account", name="crew00", at=END + 900)["recent"][0]["id"] == "new"


def test_those_who_joined_or_left_a_group_are_not_taken_for_the_next_holders_of_their_names():
    def but(name, period):
        return [each for each in posting(period, "crew") if each["user"] != name]

    def passed_on(name, ts):
        return [{"ts": ts, "user": name, "same_as": name}, sighting("new", ts + 60, name, "hello all")]

    with rig(1, clock=float(START)) as cluster, browser_page() as page:
        id = publish(cluster, 0, but("crew01", 0))["crew"]
        publish(cluster, 1, but("crew00", 1), passed_on("crew00", END + 5))
        version = cluster.latest()["version"]
        publish(cluster, 2, passed_on("crew01", END + 905))
        for name in "crew00", "crew01":
            page.goto(f"{cluster.url('n0')}/#/group?version={version}&group={id}&token={cluster.local.tokens['admin']}")
            page.locator("p", has_text="1 left").get_by_role("link", name=name).click()
            page.get_by_role("link", name="Open the account").click()
            expect(page.locator("h1")).to_contain_text(f"Account {name} (until")


def test_names_rooms_and_links_are_read_as_people_type_them(cluster):
    for field, typed, meant in ("user", "@crew01", "crew01"), ("room", "Docks", "#docks"), ("q", BROKEN, LINK):
        assert (
            get(cluster, "search", **{field: typed})["total"] == get(cluster, "search", **{field: meant})["total"] > 0
        )
    assert get(cluster, "account", name="@crew01")["notes"] == ['"@crew01" was read as "crew01".']
    assert get(cluster, "conversation", room="docks", ts=START + 300)["room"] == "#docks"
    assert get(cluster, "lookup", user="@crew01")["matches"][0]["group"] == cluster.ids["crew"]
    assert len(get(cluster, "lookup", keyword=BROKEN)["matches"]) == get(cluster, "queue", keyword=BROKEN)["total"] == 3
    assert len(get(cluster, "lookup", keyword="coins.example")["matches"]) == 3
    room = get(cluster, "report", version=1)["groups"][0]["rooms"][0].removeprefix("#")
    assert get(cluster, "report", version=1, user="@crew01", keyword=BROKEN, in_room=room)["groups"]
    assert get(cluster, "queue", room=room)["total"]


def test_an_exact_name_goes_first_and_a_defanged_link_is_found_beside_the_whole_one(cluster):
    found = get(cluster, "search", q=(typed := "spam[.]example/free"))
    assert found["total"] == 2 and "broken" in {each["id"] for each in found["messages"]}
    assert cluster.call("POST", "/v1/watches", {"text": typed, "reason": "spam"}).json()["text"] == typed
    assert [each["id"] for each in get(cluster, "search", user="@crew02")["messages"]] == ["at"]
    assert get(cluster, "search", user="@crew02", q="coins")["total"] == 0
    assert get(cluster, "lookup", user="@crew02")["matches"] == []


def test_an_answer_says_if_there_is_no_such_thing(cluster, page):
    def printed(*arguments):
        done = shoal(*arguments, "--cluster", cluster.directory)
        return done.stdout + done.stderr

    assert 'Nobody called "@nobody"' in printed("search", "--user", "@nobody")
    assert "No retained version or kept case has that user." in printed("lookup", "--user", "nobody")
    said = printed("rule", "add", "--link", "fair[.]example", "--rooms", "docks, #nowhere", "--reason", "ours")
    for words in "Rooms: #docks #nowhere", 'is in a room "#nowhere"', '"fair.example" vouches only for that very link':
        assert words in said
    page.visit("search?room=%23docks,%23fast")
    expect(page.locator("main")).to_contain_text('No sealed message is in a room "#docks,#fast". Give one room')
    narrow(page, "Name, keyword or id", "@crew01")
    expect(page.locator("h1")).to_have_text("User crew01")


def test_two_crews_that_post_one_link_at_once_are_both_found_by_it(cluster):
    rows = {row["id"]: row for row in get(cluster, "queue", keyword="coins.example")["groups"]}
    assert rows.keys() == set(cluster.ids.values())
    for crew in "left", "right":
        assert rows[cluster.ids[crew]]["related"][0]["links"] == ["coins.example/win"]


def test_an_accounts_figures_are_true(cluster, page):
    assert get(cluster, "account", name="fast")["pace"] == 61 * 6
    member = get(cluster, "account", name="crew09")
    assert [member["groups"][0][end] for end in ("first_seen", "last_seen")] == [
        member["first_seen"],
        member["last_seen"],
    ]
    page.visit("search?all=true")
    expect(part(page, "Busiest people")).to_contain_text("These are the 20 busiest. The others have")


@pytest.mark.parametrize("room", ["(no room)", r"a\x09b"])
def test_an_odd_room_works_as_others_do(page, room):
    page.visit("search?q=oddity")
    part(page, "Busiest rooms").get_by_role("link", name=room).click()
    expect(page.get_by_role("status")).to_have_text("1 message")
    narrow(page, "User", "odd")
    expect(page.get_by_role("status")).to_have_text("1 message by odd")
    go(page, "2026-01-01 00:05:40", f"Conversation in {room}")
    expect(page.locator("tr[aria-current]")).to_contain_text("oddity")


@pytest.mark.parametrize(("times", "offer"), [(f"to={END + 9000}", "Search up to"), ("from=86400", "Search from")])
def test_a_refused_search_offers_the_range_that_can_be_searched(page, times, offer):
    page.visit(f"search?q=plan&{times}")
    page.get_by_role("alert").get_by_role("link", name=offer).click()
    expect(page.get_by_role("status")).to_have_text("1 message")


def test_a_conversation_fits_a_phone(page):
    page.set_viewport_size({"width": 375, "height": 700})
    page.visit(f"conversation?room=%23{LONG_ROOM[1:]}&ts={START + 340}")
    assert page.locator(".text").bounding_box()["width"] > 150
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_a_query_understands_a_room_without_its_mark(cluster):
    span = {"from": START, "to": END}
    typed, meant = (get(cluster, "report", room=room, **span)["messages"] for room in ("fast", "#fast"))
    assert typed == meant > 0
    assert cluster.call("POST", "/v1/queries", span | {"rooms": ["fast"]}).json()["rooms"] == {"#fast": meant}
