"""An analyst's shift, in a real browser on a running cluster."""

import csv
import json
import re

import networkx
from playwright.sync_api import expect

from tests.support.browser import browser_page, cells, go, look_up, part
from tests.support.cluster import rig
from tests.support.scripted import END, START, bot_names, chatter, sighting
from tests.support.shift import CREW, JOINER, LEAVER, group_of, read, recount, run_two_periods

BOT = bot_names(1)[5]


def test_a_shift():
    with browser_page() as page, rig(4, clock=float(START)) as cluster:
        sign_in(page, cluster)
        saved = run_two_periods(cluster)
        result = cluster.latest()
        ids = group_of(result, BOT)["id"], group_of(result, CREW[0])["id"]
        people = recount(saved, END, END + 900)
        see_whether_the_picture_is_whole(page, cluster, people)
        triage(page, *ids)
        check_one_group(page, ids[1], people)
        look_back(page, ids[0])
        decide(page, *ids)
        hand_over(page, result)
        carry_on_without_a_node(page, cluster, ids[0])
        tell_no_groups_from_no_data(page, cluster)


def sign_in(page, cluster):
    page.goto(cluster.url("n0"))
    for role in ("relay", "analyst"):
        expect(page.locator("nav")).to_be_hidden()
        page.get_by_label("Token").fill(cluster.local.tokens[role])
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("main")).to_contain_text("not an analyst's" if role == "relay" else "No result yet")


def see_whether_the_picture_is_whole(page, cluster, people):
    cluster.save([sighting("only", START + 1, relay="r9")])
    go(page, "Coverage", "Version 2: coverage")
    main = page.locator("main")
    expect(main).to_contain_text(f"{sum(map(len, people.values())):,} messages from {len(people)} users")
    expect(main).to_contain_text("ended 2 s ago · next refresh at 00:45:00, in 15 min")
    expect(main).to_contain_text("All 72 windows sealed. 1 relay silent for a time: r9.")
    for state, count in (("sealed", 72), ("silent", 6), ("open", 12), ("missing", 0)):
        expect(page.locator(f".cells .{state}")).to_have_count(count)
    delivered = cells(part(page, "How far each relay had been delivered").locator("tbody tr"))
    assert [each[1] for each in delivered] == ["unknown"] * len(delivered) and delivered[-1][0] == "r9"
    late, rejected = cells(part(page, "Late and rejected records").locator("tbody tr"))
    assert (late[:2], rejected[:2]) == (["late", "1"], ["rejected", "1"]) and '"ts" is missing' in rejected[2]


def triage(page, bots, crew):
    go(page, "Groups", "Version 2: 2 groups")
    rows = cells(page.locator("tbody tr"))
    scores = [int(row[1].replace(",", "")) for row in rows]
    assert scores == sorted(scores, reverse=True)
    assert {row[0].split()[0]: (row[2], " ".join(row[3].split())) for row in rows} == {
        bots: ("15", "continuing 1 joined, 1 left"),
        crew: ("15", "continuing"),
    }
    for text, count in (("Pitch1a", 1), ("", 2)):
        page.get_by_label("Keyword", exact=True).fill(text)
        page.keyboard.press("Enter")
        expect(page.locator("tbody tr")).to_have_count(count)


def check_one_group(page, crew, people):
    go(page, crew, crew)
    assert page.locator(".plot canvas").evaluate(
        "c => c.getContext('2d').getImageData(0, 0, c.width, c.height).data.filter((v, i) => i % 4 == 3 && v).length"
    ) == sum(len({message["ts"] // 5 for message in people[name]}) for name in CREW)
    assert cells(part(page, "Keywords").locator("tbody tr"))[0][1:] == ["100%", "0%", "90", "15"]
    for time, _, room, relays, text in cells(part(page, "Sample messages").locator("tbody tr")):
        assert re.fullmatch(r"2026-01-01 00:\d\d:\d\d", time) and relays == "r0, r1"
        assert room.startswith(r"@<b>room</b>\x0a") and text.endswith(r"<img src=x onerror=alert(1)> =cmd|\n\x07")
    members = part(page, "Why each member is in it").locator("tbody tr")
    shown = {row[0]: row[2:4] for row in cells(members)}
    assert len(shown) == 15
    for name in ("<script>alert(1)</script>", "=1+1", r"two\x0alines", r"bell\x07\x00\x1b[2j", "__proto__"):
        assert shown[name] == ["6", "6"]
    members.filter(has_text="<script>").get_by_role("button", name="Samples").click()
    expect(part(page, "Sample messages").locator("tbody tr td:nth-child(2)")).to_have_text([CREW[0]] * 6)
    expect(page.locator("main img, main script, main b")).to_have_count(0)
    go(page, r"two\x0alines", r"User two\x0alines")
    expect(page.locator("main")).to_contain_text("1 group in the 2 retained versions")


def look_back(page, bots):
    look_up(page, "keyword", "PITCH1A")
    assert [row[0] for row in cells(page.locator("tbody tr"))] == ["2", "1"]
    look_up(page, "user", LEAVER)
    go(page, bots, bots)
    page.reload()
    expect(page.locator("main")).to_contain_text("Version 1 · 2026-01-01 00:00:00 to 00:15:00 UTC")
    go(page, "Versions", "Versions")
    go(page, "Version 1", "Version 1: 2 groups")
    expect(page.locator("aside")).to_contain_text("The latest result is version 2.")

    go(page, "Query", "Query")
    page.get_by_label("To (UTC)").fill("2026-01-01T01:00")
    page.get_by_role("button", name="Run the query").click()
    expect(page.get_by_role("alert")).to_contain_text("not sealed")
    page.get_by_label("To (UTC)").fill("2026-01-01T00:30")
    page.get_by_label("Rooms").fill("\n".join(f"#room{number}" for number in range(20)))
    page.get_by_role("button", name="Run the query").click()
    expect(page.locator("h1")).to_have_text("Query: 1 group")
    go(page, bots, bots)
    expect(page.locator("main")).to_contain_text("The members wrote 90 messages")


def decide(page, bots, crew):
    go(page, "Groups", "Version 2: 2 groups")
    go(page, bots, bots)
    expect(page.locator("main")).to_contain_text(f"1 joined: {JOINER}. 1 left: {LEAVER}.")
    verdict = page.locator(".verdict")
    for finding in ("benign", "coordinated"):
        verdict.get_by_role("combobox").select_option(finding)
        verdict.get_by_label("Reason").fill("<i>same</i> text")
        verdict.get_by_role("button", name="Save the verdict").click()
        expect(page.locator(".standing")).to_contain_text(f"{finding} <i>same</i> text")
        if finding == "benign":
            verdict.get_by_role("button", name="Undo").click()
            expect(verdict).to_contain_text("No verdict")

    go(page, "Groups", "Version 2: 2 groups")
    go(page, crew, crew)
    page.get_by_text("Allowlist every member").click()
    page.locator("details").get_by_label("Reason").fill("our own bots")
    page.get_by_role("button", name="Add to the allowlist").click()
    expect(part(page, "Hidden by the allowlist")).to_contain_text("the whole group")
    go(page, "Groups", "Version 2: 1 group")
    expect(page.locator("tbody tr").first).to_contain_text("coordinated")
    expect(part(page, "Hidden by the allowlist")).to_contain_text(crew)
    go(page, "Decisions", "Decisions")
    page.get_by_role("button", name="Remove all 15").first.click()
    page.get_by_role("button", name="Yes").click()
    expect(part(page, "Allowlist").locator("tbody tr")).to_have_count(0)
    expect(part(page, "Taken off").locator("tbody tr")).to_have_count(15)


def hand_over(page, result):
    go(page, "Groups", "Version 2: 2 groups")
    files = {}
    for kind in ("JSON", "CSV", "GraphML"):
        with page.expect_download() as download:
            page.get_by_role("button", name=kind).click()
        assert download.value.suggested_filename == f"shoal-v2.{kind.lower()}"
        files[kind] = download.value.path()
    assert json.loads(files["JSON"].read_text())["groups"] == result["groups"]
    rows = list(csv.DictReader(files["CSV"].read_text().splitlines()))
    assert sorted(row["verdict"] for row in rows) == [""] * 15 + ["coordinated"] * 15
    assert networkx.read_graphml(files["GraphML"]).number_of_edges() == 30


def carry_on_without_a_node(page, cluster, bots):
    cluster.kill("n0")
    go(page, bots, "This page cannot be shown")
    go(page, "n1", bots)
    assert "token" not in page.url
    expect(page.locator(".standing")).to_contain_text("coordinated")
    expect(part(page, "Sample messages").locator("tbody tr")).to_have_count(10)
    go(page, "Not healthy", "Version 2: coverage")
    expect(part(page, "Nodes")).to_contain_text("1 of 4 nodes is down (n0)")


def tell_no_groups_from_no_data(page, cluster):
    for end, records, words in (
        (END + 1800, chatter(20, END + 900, END + 1800), "No groups"),
        (END + 2700, [], "No data"),
    ):
        cluster.save(records)
        cluster.close_through(end)
        version = cluster.latest(lambda result, end=end: result["to"] == end, "n1")["version"]
        assert read(cluster, "/v1/report", "n1", version=version)["groups"] == []
        page.goto(f"{cluster.url('n1')}/#/groups?version={version}")
        expect(page.locator(".empty h2")).to_have_text(words)
