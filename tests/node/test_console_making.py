"""From one reported message to a ban tool, through the console alone."""

from playwright.sync_api import expect

from tests.casework.test_made_groups import CREW, SECRET, holders, lures
from tests.support.browser import browser_pages, cells, go, part
from tests.support.cluster import rig, shoal_json
from tests.support.crews import publish
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START


def make(page, reason):
    page.get_by_label("Reason").fill(reason)
    page.get_by_role("button", name="Make the group").click()
    expect(page.locator("h1")).to_contain_text("m-")


def test_a_crew_that_the_detector_missed_reaches_a_ban_tool():
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as tool, browser_pages(2) as (ivy, ana):
        assert publish(cluster, 0, lures(), holders()) == {}
        token = shoal_json("token", "add", "ivy", "--role", "investigator", "--cluster", cluster.directory)["token"]
        ivy.goto(f"{cluster.url('n0')}/#/search?token={token}")
        ivy.get_by_label("Words, links or sites").fill('"prize 1"')
        ivy.get_by_role("button", name="Search", exact=True).click()
        go(ivy, "mule1", "Account mule1")
        ivy.get_by_text("Watch this account").click()
        ivy.get_by_label("Reason").fill("reported")
        ivy.get_by_role("button", name="Add the watch").click()
        expect(ivy.get_by_text("It matches the messages of mule1")).to_be_visible()
        ivy.go_back()
        ivy.get_by_role("button", name="Find others").click()
        assert cells(part(ivy, "Who posted the same").locator("tbody tr"))[0][:3] == ["link", "lure.example/go", "3"]
        part(ivy, "Who posted the same").get_by_role("link", name="lure.example").click()
        go(ivy, "Make a group of these people", "Make a group")
        ivy.locator("tr", has_text="do not open").get_by_role("checkbox").check()
        go(ivy, "warden", "User warden")
        ivy.go_back()
        expect(ivy.get_by_label("Leave out warden")).to_be_checked()
        expect(ivy.locator(".intent")).to_contain_text("It will have 3 members, and not warden.")
        make(ivy, "One link")
        expect(ivy.get_by_text("from a search for lure.example/go: One link")).to_be_visible()
        expect(part(ivy, "Sample messages")).to_contain_text("prize 2")
        ivy.get_by_label("Verdict").select_option("coordinated")
        part(ivy, "Decide").locator(".verdict").get_by_label("Reason").fill("A scam")
        expect(ivy.get_by_text("They will be put on the ban list (3)")).to_be_visible()
        ivy.get_by_role("button", name="Save the verdict").click()
        (event,) = tool.distinct(1)
        assert event["banned_ids"] == CREW

        ana.goto(f"{cluster.url('n0')}/#/queue?verdict=any&token={cluster.local.tokens['analyst']}")
        expect(ana.locator(".ranking tbody tr")).to_contain_text("made by ivy")
        go(ana, event["group"]["id"], event["group"]["id"])
        expect(ana.get_by_text("messages need a token of the investigator")).to_be_visible()
        assert SECRET not in ana.content() and "prize" not in ana.content()
        go(ana, "Queue", "Queue")
        go(ana, "Make a group", "Make a group")
        ana.get_by_label("Names or ids").fill("Kimmy\npat\n<b>nobody</b>")
        ana.get_by_role("button", name="Show the people").click()
        ana.get_by_role("button", name="Drop <b>nobody</b>").click()
        expect(ana.locator(".callout li")).to_have_count(1)
        expect(ana.get_by_role("button", name="Make the group")).to_have_count(0)
        ana.get_by_role("button", name="Take pat (until").click()
        expect(ana.locator("tbody tr")).to_have_count(2)
        assert [row[1] for row in cells(ana.locator("tbody tr"))] == ["Kim, Kimmy", "Guest7, Pat"]
        make(ana, "A complaint")
        expect(ana.get_by_text("from a list of names: A complaint")).to_be_visible()
