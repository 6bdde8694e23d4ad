"""The queue, a search and a look-up in the console miss nothing that was asked for."""

import itertools

import pytest
from playwright.sync_api import expect

from tests.node.test_console_queue import row
from tests.support.browser import browser_page, go, look_up, part
from tests.support.cluster import rig, wait_for
from tests.support.crews import posting, publish, start_of
from tests.support.scripted import START, sighting
from tests.support.shift import read

RAFFLE, ADDED = "join the weekly raffle https://raffle.example/enter", "phish.example/claim"
ROOMS = [f"#room{number}" for number in range(20)]


@pytest.fixture(scope="module")
def cluster():
    said = [
        sighting("innocent", START + 300, "ann", "gg everyone, see you on discord"),
        sighting("invite", START + 301, "mule", "join https://discord.gg/xYz12"),
    ]
    with rig(1, clock=float(START)) as cluster:
        cluster.ids = publish(cluster, 0, said, posting(0, "drop", "claim free coins today https://airdrop.example/go"))
        cluster.periods = itertools.count(1, 2)  # two for each test that publishes
        yield cluster


@pytest.fixture
def page(cluster):
    with browser_page() as page:
        page.visit = lambda place: page.goto(f"{cluster.url('n0')}/#/{place}")
        page.visit(f"search?token={cluster.local.tokens['admin']}")
        yield page


@pytest.mark.parametrize("typed", ["discord[.]gg", "discord(.)gg", "discord[dot]gg"])
def test_a_search_for_a_broken_link_finds_its_poster(page, typed):
    page.get_by_label("Words, links or sites").fill(typed)
    page.keyboard.press("Enter")
    expect(part(page, "Messages")).to_contain_text("mule")


def test_a_look_up_of_a_site_finds_the_groups_that_link_to_it(cluster, page):
    look_up(page, "keyword", "airdrop.example")
    expect(page.locator("main")).to_contain_text(cluster.ids["drop"])


def crowd(period, adding=0):
    """Thirty who post the raffle, of whom the first few add a link."""
    said = [each for half in ("fans", "fens") for each in posting(period, half, RAFFLE, 15)]
    adders = {f"fans{number:02}" for number in range(adding)}
    return [each | {"text": f"{RAFFLE} https://{ADDED}"} if each["user"] in adders else each for each in said]


def test_the_queue_lists_a_hidden_crowd_since_a_few_added_a_link(cluster, page):
    rule = {"links": ["raffle.example/enter"], "scripts": [RAFFLE], "rooms": ROOMS, "reason": "ours"}
    cluster.request("POST", "/v1/rules", json=rule)
    id = publish(cluster, first := next(cluster.periods), crowd(first))["fans"]
    assert publish(cluster, first + 1, crowd(first + 1, adding=4))["fans"] == id
    page.visit(f"queue?verdict=any&since={start_of(first + 1)}")
    expect(row(page, id)).to_contain_text("escaped a rule")
    expect(row(page, id)).to_contain_text(f"added {ADDED}")
    go(page, id, id)
    expect(page.locator("main")).to_contain_text(f"several members added {ADDED}")


def test_the_queue_lists_a_crowd_since_its_late_records_came(cluster, page):
    publish(cluster, period := next(cluster.periods))
    cluster.request("POST", "/v1/clock", json={"now": (sent := start_of(period + 1) + 420)})
    cluster.save(posting(period, "late"))
    cluster.close_through(start_of(period + 2))
    page.visit(f"queue?verdict=any&since={sent - 1}")
    wait_for(lambda: read(cluster, "/v1/queue", keyword="lateworda")["groups"], "the reissue")
    page.reload()
    expect(page.locator(".ranking tbody")).to_contain_text("lateword")
