"""The console's pages for benign rules, watches and webhooks."""

import re

from playwright.sync_api import expect

from shoal.access.table import sha256_of
from tests.casework.test_lasting_verdicts import publish, start_of
from tests.casework.test_rules import LINK, crowd
from tests.node.test_console_mishaps import press
from tests.support.browser import browser_page, cells, go, part
from tests.support.cluster import rig
from tests.support.events import subscribed
from tests.support.scripted import START, sighting

MARKUP = "<img src=x onerror=alert(1)>"


def test_each_role_manages_its_own_alerts_and_an_events_link_opens_its_page():
    def sign_in(token, place="alerts"):
        page.goto(f"{cluster.url('n0')}/#/{place}?token={token}")

    def heading(text):
        expect(page.locator("h1")).to_have_text(text)

    with rig(1, clock=float(START)) as cluster, subscribed(cluster) as alerts, browser_page() as page:
        first = crowd(cluster, 0)
        sign_in(cluster.local.tokens["analyst"], "watches")
        expect(page.get_by_text("This page needs a token of the investigator or admin role.")).to_be_visible()
        page.goto(alerts.distinct(1)[0]["url"])
        heading(first)
        go(page, "Make a benign rule for crowds like this", "Benign rules")
        page.get_by_label("Reason").fill(MARKUP)
        page.get_by_label("Links, one on each line").fill("no link")
        press(page, "Add the rule")
        expect(page.get_by_role("alert")).to_contain_text("is not one link")
        page.get_by_label("Links, one on each line").fill("")
        press(page, "Add the rule")
        expect(page.locator("dl")).to_contain_text(LINK)
        rule, second = page.locator("h1").inner_text(), crowd(cluster, 1)
        go(page, "Groups", "Version 2: 1 group")
        go(page, "by rule", rule)
        assert cells(part(page, "What it hid").locator("tbody tr"))[0][:2] == [second, "15"]
        for button in ("Remove", "Yes"):
            press(page, button)
        expect(page.get_by_text(f"{MARKUP} · by analyst · removed")).to_be_visible()

        sign_in(cluster.local.tokens["admin"])
        go(page, "Webhooks", "Webhooks")
        press(page, "Change")
        page.get_by_label("watch.matched").check()
        press(page, "Save the webhook")
        expect(page.get_by_role("status")).to_contain_text(alerts.secret)
        assert alerts.url not in page.evaluate("JSON.stringify([sessionStorage, localStorage, history.state])")

        cluster.call("PUT", "/v1/tokens/ivy", {"role": "investigator", "sha256": sha256_of("ivy's")})
        sign_in("ivy's", "watches")
        page.get_by_label("A word, a link or a site").fill("evil.example")
        page.get_by_label("Reason").fill("reported")
        press(page, "Add the watch")
        heading(re.compile("Watch w-"))
        go(page, "Alerts", "Benign rules")
        publish(cluster, 2, [sighting("s", start_of(2) + 5, "mule", text := f"{MARKUP} https://evil.example/x")])
        page.goto(alerts.distinct(2)[1]["url"])
        heading(re.compile("Watch w-"))
        assert cells(page.locator("tbody tr")) == [["2026-01-01 00:30:05", "#docks", "mule", text]]
        for button in ("Remove", "Yes"):
            press(page, button)
        expect(page.get_by_text("There is no watch.")).to_be_visible()
