"""What a row says before it is opened, rules for all rooms, and their dry runs."""

import csv
import io

import pytest
from playwright.sync_api import expect

from shoal import Refused
from tests.access.test_private_text import ROOMS as FAMILY_ROOMS
from tests.access.test_private_text import family
from tests.support.browser import browser_page, cells, go
from tests.support.campaigns import crew_of
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.desk import PHISH, ROOMS, Desk, turns
from tests.support.scripted import START

GREETING = "otter parade arrives bringing joyful splashes https://otters.example/raid"
SCAM = "claim <b>free</b> coins today https://coins.example/win"


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def visiting(period, crew, text=GREETING, after_s=0):
    """In rooms of their own."""
    return [each | {"room": f"{each['room']}{crew}"} for each in turns(period, crew_of(crew, 14), text, after_s)]


def test_a_row_has_its_probability_and_a_line_for_those_who_may_read_it(cluster, tmp_path):
    desk, at = Desk(cluster.directory), ("--cluster", cluster.directory)
    ids = desk.quarter(0, visiting(0, "fan"), visiting(0, "bot", SCAM, 52), family())
    fans, bots = (ids[crew_of(crew, 14)[0]] for crew in ("fan", "bot"))
    query = desk.query(START, START + 900, rooms=FAMILY_ROOMS)
    talk = next(each.id for each in query.groups if "relative0" in each.members)
    desk.verdict(talk, "watch", "odd", seen_in=query)
    wait_for(lambda: talk in desk.rows(), "its row")

    likely = {each.id: each.probability for each in desk.result().groups}
    rows = desk.queue(sort="probability").groups
    assert {each.id: each.probability for each in rows} == likely | {talk: None} and rows[-1].id == talk
    assert [each.probability for each in rows[:2]] == sorted(likely.values(), reverse=True)
    least = min(likely.values())
    assert set(desk.rows(min_probability=least)) == set(desk.rows(max_probability=1)) == {fans, bots}
    assert not shoal_json("queue", "--max-probability", least - 0.001, *at)["groups"]
    assert "probability" in shoal("queue", "--min-probability", 90, *at, status=1).stderr
    exported = csv.DictReader(io.StringIO(shoal("queue", "--csv", *at).stdout))
    assert {row["id"]: float(row["probability"]) for row in exported if row["probability"]} == likely

    def samples(role):
        rows = wait_for(lambda: cluster.call("GET", "/v1/queue?samples=true", role=role).json().get("groups"), "rows")
        return {each["id"]: each["sample"] for each in rows if "sample" in each}

    assert {id: each["text"] for id, each in samples("analyst").items()} == {fans: GREETING, bots: SCAM}
    assert samples("admin") == samples("analyst") and SCAM in shoal("queue", *at).stdout
    speaker = desk.rows(samples=True)[bots].sample.user
    desk.request("PATCH", "/v1/allowlist", json={"add": [speaker], "reason": "ours"})
    other = samples("analyst")[bots]["user"]
    assert other != speaker
    desk.erase(other)
    assert samples("analyst")[bots]["user"] not in (speaker, other)

    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        expect(page.locator(f".sample[data-group={bots}]")).to_have_text(SCAM)
        page.get_by_label("Sort by").select_option("probability")
        assert all(row[3].endswith("%") for row in cells(page.locator(".ranking tbody tr")))
        page.screenshot(path=tmp_path / "queue.png")
        page.get_by_label("Most likelihood").fill("1")
        page.keyboard.press("Enter")
        expect(page.locator(".ranking")).to_contain_text("Nothing matches")

    desk.quarter(200)
    wait_for(lambda: not samples("admin"), "the lines to expire with their messages")


def test_a_rule_for_all_rooms_is_tried_on_the_past_and_then_hides_a_raid_anywhere(cluster, tmp_path):
    desk, at = Desk(cluster.directory), ("--cluster", cluster.directory)

    def phishing(period, crew):
        posts = visiting(period, crew, after_s=52)
        return [each | {"text": f"{GREETING} {PHISH}"} if each["user"] in crew_of(crew, 3) else each for each in posts]

    def only_group(period, *records):
        (id,) = set(desk.quarter(period, *records).values())
        return id

    first, banned = only_group(0, visiting(0, "ann")), only_group(1, visiting(1, "bob"))
    phishers, _ = only_group(2, phishing(2, "cat")), only_group(3, visiting(3, "dan", SCAM))
    assert [each.id for each in desk.try_rule(like=first, rooms=[f"{it}ann" for it in ROOMS]).hidden] == [first]
    tried = desk.try_rule(like=first, all_rooms=True)
    assert [(each.id, each.is_read) for each in tried.hidden] == [(banned, True), (first, True)]
    assert [each.id for each in tried.escaping] == [phishers] and not tried.warnings and not desk.rules()

    desk.verdict(banned, "coordinated", "bots")
    told = shoal("rule", "add", "--script", GREETING, "--all-rooms", "--dry-run", *at)
    assert first in told.stdout and f"1 group ruled coordinated: {banned}" in told.stderr
    with pytest.raises(Refused, match="not both"):
        desk.add_rule("friendly", like=first, rooms="#den", all_rooms=True)
    assert "--reason" in shoal("rule", "add", "--like", first, *at, status=1).stderr

    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        go(page, first, first)
        go(page, "Make a benign rule for crowds like this", "Benign rules")
        page.get_by_label("It holds everywhere").check()
        page.get_by_role("button", name="Try it").click()
        expect(page.get_by_role("alert")).to_contain_text(f"ruled coordinated: {banned}")
        page.screenshot(path=tmp_path / "rule.png", full_page=True)
        page.get_by_label("Reason").fill("Friendly raids")
        page.get_by_role("button", name="Add the rule").click()
        expect(page.locator("main")).to_contain_text("It holds in all rooms.")

    (rule,), friendly, later = desk.rules(), only_group(4, visiting(4, "eve")), only_group(5, phishing(5, "fay"))
    wait_for(lambda: desk.rows()[friendly].rule == rule.id, "the rule to hide the raid")
    wait_for(lambda: desk.rows()[later].added_links == ["phish.example/login"], "the phishers to be shown")
    assert later in desk.open_ids() and "(all)" in shoal("rule", "list", *at).stdout

    desk.quarter(200)
    wait_for(lambda: not any(it.is_read for it in desk.try_rule(scripts=GREETING, all_rooms=True).hidden), "expiry")
    assert banned in desk.try_rule(scripts=GREETING, all_rooms=True).warnings[0]
