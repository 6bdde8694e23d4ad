"""Traffic that an ordinary network makes, and that must be neither dropped nor put down to the wrong person."""

import json
import time

import pytest
from playwright.sync_api import expect

from shoal import Client
from tests.support.browser import browser_page, cells, part
from tests.support.cluster import json_lines, rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.shift import alias, group_of, read

FORMER = "carol (until 2026-01-01T00:00:01Z)"


def newest(cluster, end, messages):
    def look():
        answers = (cluster.call("GET", f"/v1/results/{version}") for version in range(1, 8))
        results = [answer.json() for answer in answers if answer.status == 200 and answer.json()["to"] == end]
        return results and results[-1]["messages"] == messages and results[-1]

    return wait_for(look, f"{messages} messages in the range that ends at {end}")


def test_a_bot_cannot_hide_behind_an_allowlisted_name_that_it_has_freed():
    renames = [alias("bot0x0", START + 1, "carol"), alias("carol", START + 1, "carol")]
    spam = [each | {"nick": "Shiny" + each["user"][3:]} for each in bots(1)]
    with rig(3, clock=START) as cluster:
        cluster.request("PATCH", "/v1/allowlist", json={"add": ["carol"], "reason": "ours"})
        cluster.save([*renames, *spam, *chatter(300), sighting("real", START + 50, "Carol")])
        cluster.close_through(END)
        result = cluster.latest()
        assert member_lists(read(cluster, "/v1/report")) == [[*bot_names(0)[1:], FORMER]]
        assert result["users"] == 316
        assert (result["other_names"][FORMER], result["nicks"][FORMER]) == (["bot0x0", "shiny0x0"], ["Shiny0x0"])
        evidence = read(cluster, "/v1/evidence", version=1, group=group_of(result, FORMER)["id"])
        assert [member["messages"] for member in evidence["members"]] == [6] * 15
        assert {each["nick"] for each in evidence["samples"] if each["user"] == FORMER} == {"Shiny0x0"}
        assert FORMER in cluster.call("GET", "/v1/lookup?user=SHINY0x0").body.decode()
        assert {each.get("nick") for each in cluster.messages(START, END) if each["user"] == FORMER} == {"Shiny0x0"}
        shoal("verify", "--cluster", cluster.directory)


@pytest.mark.parametrize("error_s", [-600, 600])
def test_two_right_clocks_outvote_a_wrong_one(error_s, tmp_path):
    messages = [*chatter(300, END, END + 900), *bots(1, END)]
    records = [each | {"relay": relay} for each in messages for relay in ("east", "west")]
    records += [each | {"relay": "odd", "ts": each["ts"] + error_s} for each in messages[::2]]
    with rig(3, clock=START) as cluster:
        cluster.save([*records, sighting("first", START), sighting("last", END + 1799)])
        for end in END, END + 900, END + 1800:
            cluster.close_through(end)
            cluster.latest(lambda result, end=end: result["to"] == end)
        results = [newest(cluster, *each) for each in ((END, 1), (END + 900, len(messages)), (END + 1800, 1))]
        assert member_lists(results[1]) == [bot_names(0)]
        assert results[1]["coverage"]["wrong_clocks"] == {"odd": [error_s]}
        listed = cluster.messages(START + 1, END + 900)
        assert {each["id"]: each["ts"] for each in listed} == {each["id"]: each["ts"] for each in messages}
        evidence = read(cluster, "/v1/evidence", version=results[1]["version"], group=results[1]["groups"][0]["id"])
        assert evidence["messages"] == 90
        for result in results:
            shoal("verify", "--cluster", cluster.directory, "--version", result["version"])
    (path := tmp_path / "chat.jsonl").write_text(json_lines(records))
    central = shoal_json("analyze", path, "--central")
    assert (central["messages"], central["coverage"]["wrong_clocks"]) == (len(messages), {"odd": [error_s]})


def test_a_new_relay_name_on_every_line_swells_no_result_for_long(tmp_path):
    records = chatter(100) + [sighting(n, START + n / 50, "loud", relay=f"made-up-{n}") for n in range(30_000)]
    with rig(3, clock=START) as cluster:
        cluster.save(records)
        cluster.close_through(END)
        first = cluster.latest()
        cluster.save(chatter(100, END, END + 900))
        cluster.close_through(END + 900)
        second = cluster.latest(lambda result: result["to"] > END)["coverage"]
    (path := tmp_path / "chat.jsonl").write_text(json_lines(records))
    for result in first, shoal_json("analyze", path, "--central"):
        assert (result["messages"], result["coverage"]["relays_capped"]) == (len(records), True)
        for slot in result["coverage"]["relays"]:
            assert len(slot["heard"] + slot["silent"]) == 2048
            assert {"r0", "r1", "r2"} <= set(slot["heard"])
    assert not second["relays_capped"]
    assert {tuple(slot["heard"] + slot["silent"]) for slot in second["relays"]} == {("r0", "r1", "r2")}


@pytest.fixture(scope="module")
def live():
    with rig(1) as cluster:
        yield cluster


def test_an_array_is_taken_and_numbered_by_its_elements(live):
    elements = [sighting("a", time.time()), 7, sighting("b", time.time(), text="two\nlines")]
    receipt = live.call("POST", "/v1/records", json.dumps(elements, indent=2).encode()).json()
    assert (receipt["saved"], [each["line"] for each in receipt["rejected"]]) == (2, [2])


@pytest.mark.parametrize(
    ("body", "status"), [(b"", 200), (b"[]", 200), (b"\x92\x85", 422), (b"[{}]", 422), (b'[{"id": 1', 422)]
)
def test_a_body_of_which_nothing_can_be_saved_is_refused(live, body, status):
    answer = live.call("POST", "/v1/records", body)
    assert (answer.status, answer.json()["saved"], len(answer.json()["rejected"])) == (status, 0, status != 200)


def test_send_takes_an_array_among_lines_for_one_bad_line(live, tmp_path):
    (path := tmp_path / "chat.jsonl").write_text(json_lines([sighting("a", time.time()), [1, 2, 3]]))
    assert "chat.jsonl:2: " in shoal("send", path, "--cluster", live.directory, status=1).stderr


def test_lines_refused_for_their_time_fail_send_and_status_names_their_relay(live, tmp_path):
    records = [sighting("ahead", time.time() + 600, relay="hasty"), sighting("sound", time.time())]
    (path := tmp_path / "chat.jsonl").write_text(json_lines(records))
    sent = json.loads(shoal("send", path, "--json", "--cluster", live.directory, status=1).stdout)
    assert (sent["saved"], sent["rejected"], sent["untimely"]) == (1, 1, 1)
    status = live.status()
    assert (status["healthy"], status["nodes"][0]["untimely_relays"]) == (True, {"hasty": 1})
    assert "relay hasty" in status["summary"]

    path.write_text(json_lines(sighting(number, time.time() + 600, relay="hasty") for number in range(9)))
    shoal("send", path, "--cluster", live.directory, status=1)
    status = live.status()
    assert [trouble["cause"] for trouble in status["troubles"]] == ["relays_untimely"]
    assert status["summary"] == "10 lines are refused as too old or too far ahead (from relay hasty)."
    assert b'shoal_relay_untimely_lines{relay="hasty"} 10' in live.call("GET", "/metrics").body
    assert b'shoal_relay_silent_seconds{relay="hasty"}' in live.call("GET", "/metrics").body


def test_a_name_over_its_quota_is_refused_on_every_node_and_nobody_else_is(tmp_path):
    def paste(number):
        return sighting(f"p{number}", START + 1, "Loud") | {"text": "word " * 20_000}

    quiet = [sighting(f"q{number}", START + 1, f"quiet{number}") for number in range(60)]
    with rig(3, clock=START, window_s=10) as cluster:  # 4 MiB, which the 42nd paste passes
        for number in range(42):
            assert cluster.call("POST", "/v1/records", paste(number), node=f"n{number % 3}").json()["saved"] == 1
        for node in cluster.names:
            answer = cluster.call("POST", "/v1/records", paste(42), node=node)
            assert (answer.status, "limit of 4 MiB" in answer.json()["error"]) == (422, True)
        assert cluster.save([paste(0)])["saved"] == 1, "sending again is safe"
        again = cluster.save([paste(1), paste(43), paste(2) | {"ts": paste(2)["ts"] + 1}])
        assert [each["line"] for each in again["rejected"]] == [2], "saved lines and copies pass beside a new one"
        receipt = cluster.save([*quiet, paste(43), alias("loud", START + 9, "loud"), paste(44) | {"ts": START + 11}])
        assert (receipt["saved"], receipt["over_quota"], receipt["rejected"][0]["line"]) == (62, 1, 61)
        (path := tmp_path / "chat.jsonl").write_text(json_lines([paste(45), quiet[0]]))
        sent = json.loads(shoal("send", path, "--json", "--cluster", cluster.directory, status=1).stdout)
        assert sent == {"saved": 1, "late": 0, "rejected": 1, "over_quota": 1}
        cluster.close_through(END)
        assert cluster.latest()["messages"] == 42 + 60 + 1


def test_a_relay_whose_lines_were_rejected_for_want_of_room_is_not_complete():
    def paste(number, **relay):
        return sighting(f"p{number}", START + 1, "loud", "word " * 20_000) | relay

    with rig(3, clock=START, window_s=10) as cluster:
        cluster.save([*(paste(number, relay="full") for number in range(42)), sighting("1", START + 1, relay="quiet")])
        for number, node in enumerate(cluster.names, 42):
            assert cluster.call("POST", "/v1/records", paste(number, relay="full"), node=node).status == 422
        assert cluster.call("POST", "/v1/records", paste(50, relay=None)).json()["over_quota"] == 1
        marks = [{"relay": relay, "before": END} for relay in ("full", "quiet")]
        assert cluster.call("POST", "/v1/watermarks", {"watermarks": marks}).status == 200
        cluster.close_through(END)

        for coverage in cluster.latest()["coverage"], cluster.query(START, END)["coverage"]:
            rows = {each["relay"]: (each["state"], each["gaps"], each["over_quota"]) for each in coverage["delivery"]}
            assert rows == {"full": ("behind", [[START, START + 10]], 3), "quiet": ("complete", [], 0)}
            assert coverage["over_quota"] == 4
        assert cluster.query(START + 10, END)["coverage"]["over_quota"] == 0
        assert Client(cluster.directory).result().coverage.relays_that_are("behind")[0].over_quota == 3
        assert "4 lines REJECTED for want of room: full (3)" in shoal("groups", "--cluster", cluster.directory).stdout
        with browser_page() as page:
            page.goto(f"{cluster.url('n1')}/#/coverage?version=1&token={cluster.local.tokens['admin']}")
            expect(page.locator("main")).to_contain_text("4 lines rejected for want of room")
            relay, state, _, lines, _ = cells(part(page, "How far each relay had been delivered").locator("tbody tr"))[
                0
            ]
            assert (relay, state.lower(), lines) == ("full", "behind", "3")
