"""Two investigators search at once, each in a browser of her own and on another node. An analyst may not."""

from playwright.sync_api import expect

from tests.support.browser import browser_pages, cells, go, look_up, part
from tests.support.cluster import rig, shoal_json
from tests.support.crews import posting, publish
from tests.support.scripted import START, sighting
from tests.support.shift import HOSTILE_ROOM, HOSTILE_TEXT

SCAM = "claim free coins today https://coins.example/win"


def search(page, **fields):
    for label, text in fields.items():
        page.locator("main").get_by_label(label).fill(text)
    page.get_by_role("button", name="Search", exact=True).click()


def test_two_investigators_search_at_once(tmp_path):
    scam = posting(0, "scam", SCAM)
    odd = [
        sighting(f"o{n}", START + 5 * n, "eve", f"zork {n} {HOSTILE_TEXT}") | {"room": HOSTILE_ROOM} for n in range(130)
    ]
    renamed = [{"user": "mallory", "same_as": "scam00", "ts": START + 1, "relay": "r0"}]
    renamed.append(sighting("m", START + 2, "mallory", "try w1n.COINS.example/x") | {"nick": "<b>Mal</b>"})
    with rig(3, clock=float(START)) as cluster, browser_pages(3) as (ivy, ian, ana):
        ids = publish(cluster, 0, scam + odd + renamed)
        for page, name, node in (ivy, "ivy", "n0"), (ian, "ian", "n1"), (ana, "ana", "n2"):
            role = "analyst" if page is ana else "investigator"
            token = shoal_json("token", "add", name, "--role", role, "--cluster", cluster.directory)["token"]
            page.goto(f"{cluster.url(node)}/#token={token}")
            go(page, "Search", "Search")
        search(ivy, Words="coins.example")
        search(ian, Words="ZORK")
        links = len({(each["user"], each["id"]) for each in scam}) + 1
        expect(ivy.get_by_role("status")).to_have_text(f"{links} messages")
        expect(ivy.locator("main")).to_contain_text("First seen at 2026-01-01 00:00:02, from scam00")
        assert cells(part(ivy, "Busiest people").locator("tbody tr"))[0][0] == "scam00"
        ivy.screenshot(path=tmp_path / "search.png")

        expect(ian.get_by_role("status")).to_have_text("130 messages")
        expect(part(ian, "Messages").locator("tbody tr")).to_have_count(100)
        ian.get_by_role("link", name="Older").click()
        expect(part(ian, "Messages").locator("tbody tr")).to_have_count(30)
        part(ian, "Messages").get_by_role("link", name="2026-01-01 00:02:25").click()
        expect(ian.locator("tr[aria-current]")).to_contain_text("zork 29 ")
        expect(ian.locator("tr[aria-current]")).to_be_in_viewport()
        assert [row[2].split()[1] for row in cells(ian.locator("tbody tr"))] == list(map(str, range(4, 55)))
        expect(ian.locator("main :is(img, script, b)")).to_have_count(0)
        ian.screenshot(path=tmp_path / "conversation.png")

        look_up(ivy, "user", "mallory")
        go(ivy, "Open the account", "Account scam00")
        expect(ivy.locator("dl")).to_contain_text("Namesmallory, scam00Nicks<b>Mal</b>")
        ivy.screenshot(path=tmp_path / "account.png")
        go(ivy, ids["scam"], ids["scam"])
        part(ivy, "Sample messages").get_by_title("Open the conversation").last.click()
        expect(ivy.locator("tr[aria-current]")).to_contain_text(SCAM)

        go(ian, "Search", "Search")
        search(ian, Words="zork", To="2026-01-01T05:00")
        expect(ian.get_by_role("alert")).to_contain_text("The range is not sealed")
        expect(ian.get_by_label("Words")).to_have_value("zork")

        expect(ana.locator("main")).to_contain_text("needs a token of the investigator or admin role")
        go(ana, "Queue", "Queue")
        go(ana, ids["scam"], ids["scam"])
        expect(part(ana, "Sample messages")).to_contain_text("coins")
        expect(ana.get_by_title("Open the conversation")).to_have_count(0)
