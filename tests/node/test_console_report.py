"""An analyst gets a week's report from the console."""

import csv

from playwright.sync_api import expect

from tests.support.browser import browser_pages, part
from tests.support.cluster import rig, shoal
from tests.support.crews import names_of, posting, publish
from tests.support.scripted import START


def test_the_report_has_the_chosen_days():
    def saved(label):
        with page.expect_download() as download:
            report.get_by_role("button", name=label).click()
        return list(csv.DictReader(download.value.path().read_text().splitlines()))

    with rig(1, clock=float(START)) as cluster, browser_pages(1) as (page,):
        ids = publish(cluster, 0, posting(0, "scam"))
        shoal("verdict", ids["scam"], "coordinated", "--reason", "A scam", "--cluster", cluster.directory)
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        page.get_by_role("link", name="Decisions").click()
        report = part(page, "Report")
        assert [(row["name"], row["ban"]) for row in saved("Each person's decisions")] == [
            (name, "banned") for name in names_of("scam")
        ]
        report.get_by_label("First day").fill("2026-01-01")
        report.get_by_label("Last day").fill("2026-01-01")
        report.get_by_role("button", name="Count", exact=True).click()
        expect(report.locator("tbody td")).to_have_text(["2026-01-01", "1", "12", "", "", "0", "0", "0"])
        assert [row["accounts"] for row in saved("Daily counts")] == ["12"] and saved("Each person's decisions") == []
