"""Two analysts work through the queue at once, each in a browser of her own and on another node."""

import csv

from playwright.sync_api import expect

from tests.support.browser import browser_pages, go, part
from tests.support.cluster import rig, shoal_json
from tests.support.crews import names_of, posting, publish
from tests.support.scripted import START
from tests.support.shift import HOSTILE_ROOM, HOSTILE_TEXT, read

SCAM = "claim free coins today https://coins.example/win"
NEXT_DAY = 96


def row(page, id):
    return page.locator(".ranking tbody tr", has=page.get_by_label(f"Choose {id}"))


def review(page, verdict, reason):
    page.locator(".bulk").get_by_label("Verdict").select_option(verdict)
    page.get_by_label("Reason").fill(reason)
    page.get_by_role("button", name="Review").click()
    return page.get_by_role("alertdialog", name="Whom the verdict covers")


def test_two_analysts_share_the_queue(tmp_path):
    with rig(3, clock=float(START)) as cluster, browser_pages(2) as (ana, ben):
        odd = [each | {"room": HOSTILE_ROOM} for each in posting(0, "odd", f"zork quux frob {HOSTILE_TEXT}")]
        ids = publish(cluster, 0, posting(0, "scam", SCAM), posting(0, "fans"), posting(0, "bots"), odd)
        publish(cluster, 1)
        for page, name, node in ((ana, "ana", "n0"), (ben, "ben", "n1")):
            token = shoal_json("token", "add", name, "--role", "analyst", "--cluster", cluster.directory)["token"]
            page.goto(f"{cluster.url(node)}/#token={token}")
            expect(page.locator("main")).to_contain_text("4 open of 4 groups")

        ben.route("**/v1/claims", lambda route: route.abort() if route.request.method == "GET" else route.continue_())
        row(ana, ids["fans"]).get_by_role("button", name="Claim").click()
        expect(row(ana, ids["fans"])).to_contain_text("Yours")
        row(ben, ids["fans"]).get_by_role("button", name="Claim").click()
        expect(row(ben, ids["fans"]).get_by_role("alert")).to_contain_text("ana has claimed")
        ben.unroute("**/v1/claims")
        expect(row(ben, ids["fans"]).get_by_role("button", name="Take over")).to_be_visible()

        ben.get_by_label("Choose all").check()
        expect(review(ben, "coordinated", "One scam")).to_contain_text("covers 36 people in 3 groups")
        ben.keyboard.press("Enter")  # Cancel has the focus
        expect(ben.get_by_role("alertdialog")).to_have_count(0)
        expect(review(ben, "coordinated", "One scam")).to_contain_text("scam00")
        ben.screenshot(path=tmp_path / "review.png")

        go(ana, ids["bots"], ids["bots"])
        part(ana, "Decide").get_by_label("Verdict").select_option("benign")
        part(ana, "Decide").get_by_label("Reason").first.fill("Ours")
        ana.get_by_role("button", name="Save").click()
        expect(part(ana, "Decide").locator(".standing")).to_contain_text("Ours")
        publish(cluster, 2, posting(2, "scam", SCAM, size=15))
        ben.get_by_role("button", name="Rule on 36 people").click()
        expect(ben.get_by_role("status")).to_have_text("Ruled 2 groups coordinated.")
        expect(ben.locator("main")).to_contain_text(f"{ids['bots']} was not ruled on: since you read it, ana ruled it")
        expect(row(ben, ids["scam"])).to_contain_text("3 not shown")
        assert read(cluster, "/v1/report")["covers"][ids["scam"]]["ruled"] == names_of("scam")

        ids |= publish(cluster, NEXT_DAY, posting(NEXT_DAY, "anew", SCAM))
        go(ana, "Queue", "Queue")
        expect(row(ana, ids["anew"])).to_contain_text(
            f"{ids['scam']} coordinatedsame script and link coins.example/win"
        )
        expect(ana.locator(".stacks > div:has(i)")).to_have_count(2)
        ana.get_by_label("Show").select_option("any")
        expect(ana.locator(".ranking tbody tr")).to_have_count(5)
        ana.screenshot(path=tmp_path / "queue.png")
        ana.get_by_label("New or changed since").fill("2026-01-01T00:30")
        expect(ana.locator(".ranking tbody tr")).to_have_count(2)
        with ana.expect_download() as saved:
            ana.get_by_role("button", name="Counts by day").click()
        days = csv.DictReader(saved.value.path().read_text().splitlines())
        assert [(each["none"], each["coordinated"], each["benign"]) for each in days] == [
            ("1", "2", "1"),
            ("1", "0", "0"),
        ]
        go(ana, ids["anew"], ids["anew"])
        expect(part(ana, "In the queue")).to_contain_text("Their verdicts do not cover it")
        expect(part(ana, "Decide")).to_contain_text("No verdict")
        ana.screenshot(path=tmp_path / "group.png", full_page=True)
        ana.go_back()
        expect(ana.locator(".ranking tbody tr")).to_have_count(2)
