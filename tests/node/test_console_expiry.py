"""A link leads to its page, or to a sentence that says why that is gone."""

import csv

from playwright.sync_api import expect

from tests.casework.test_interim_versions import EVERY_S, live
from tests.support.browser import browser_page, part
from tests.support.campaigns import HOUR, SETTINGS, at, play
from tests.support.cluster import rig, wait_for
from tests.support.crews import posting, start_of
from tests.support.scripted import START
from tests.support.shift import read


def test_a_campaign_opens_with_every_member_after_part_of_it_has_expired():
    with rig(1, **SETTINGS | {"retain_s": 12 * HOUR}) as cluster, browser_page() as page:
        result = play(cluster, range(10), "alpha")
        version, (group,) = result["version"], result["groups"]
        for hours in range(10, 11), range(11, 20):
            play(cluster, hours, "alpha")
        source = {"version": version, "group": group["id"]}
        wait_for(lambda: read(cluster, "/v1/evidence", **source)["from"] >= at(7), "its first hours to expire")
        page.goto(
            f"{cluster.url('n0')}/#/group?version={version}&group={group['id']}&token={cluster.local.tokens['analyst']}"
        )
        for _ in "without a verdict", "with one on a later result":
            expect(page.locator("main")).to_contain_text("have expired, so the evidence below is only from the rest")
            expect(part(page, "Why each member is in it").locator("tbody tr")).to_have_count(len(group["members"]))
            page.wait_for_load_state("networkidle")
            expect(page.locator("main > p.note").first).to_contain_text(f"Long result {version}")
            expect(page.locator("nav [aria-current]")).to_have_text("Campaigns")
            assert "kept" not in page.url
            assert part(page, "Keywords").locator(".table").evaluate("it => it.scrollWidth <= it.clientWidth")
            cluster.call("PUT", f"/v1/verdicts/{group['id']}", {"verdict": "watch", "reason": "a drip"})
            page.reload()


def test_an_interim_version_says_so_and_is_then_gone_even_where_it_was_cached():
    with rig(1, clock=float(START), window_s=EVERY_S, every_s=EVERY_S) as cluster, browser_page() as page:
        version = live(cluster, 0, posting(0, "crew"))["version"] - 1
        id = read(cluster, "/v1/report", version=version)["groups"][0]["id"]
        page.goto(f"{cluster.url('n0')}/#/group?version={version}&group={id}&token={cluster.local.tokens['analyst']}")
        expect(page.locator("main")).to_contain_text("This is an interim version")
        exported = cluster.call("GET", f"/v1/report?version={version}&format=csv").body.decode()
        assert {row["interim"] for row in csv.DictReader(exported.splitlines())} == {"yes"}
        cluster.close_through(start_of(7))

        def only_tiles():
            cluster.call("GET", f"/v1/results/{version}")  # which keeps it in the cache
            versions = read(cluster, "/v1/results")["versions"]
            return versions[0]["to"] == start_of(7) and [it["to"] <= start_of(1) for it in versions].count(True) == 1

        wait_for(only_tiles, "the dropping")
        ruling = cluster.call("PUT", f"/v1/verdicts/{id}?version={version}", {"verdict": "watch", "reason": "odd"})
        assert ruling.status == 404
        wait_for(
            lambda: read(cluster, "/v1/lookup", group=id)["searched"] == len(read(cluster, "/v1/results")["versions"]),
            "a look-up to count the rest",
        )
        page.reload()
        expect(page.get_by_role("alert")).to_contain_text("it was an interim version")
        page.get_by_role("link", name="Look this group up").click()
        expect(page.locator("h1")).to_have_text(f"Group {id}")
