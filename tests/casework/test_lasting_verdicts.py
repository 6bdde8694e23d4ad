"""A verdict stays with the people who were ruled on, and keeps all that was seen. Each test runs a real cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

from shoal.ledger.sqlite.database import entries_at_rest
from tests.casework.test_kept_cases import MONTH, case_files
from tests.casework.test_webhooks import receiver
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.shift import alias, group_of, read

BOTS = bot_names(0)


def start_of(period):
    return START + 900 * period


def acting(period, names, **more):
    """Up to 15 people, in the waves of one campaign."""
    places = dict(zip(BOTS, names, strict=False))
    acts = (each for each in bots(1, start_of(period)) if each["user"] in places)
    return [each | {"user": places[each["user"]]} | more for each in acts]


def publish(cluster, period, *records):
    start = start_of(period)
    cluster.close_through(start)
    cluster.save([*chatter(100, start, start + 900), *(record for some in records for record in some)])
    cluster.close_through(start + 900)
    return cluster.latest(lambda result: result["to"] == start + 900)


def rule(cluster, id, verdict, *source):
    ruled = shoal_json("verdict", id, verdict, "--reason", verdict, *source, "--cluster", cluster.directory)
    return ruled["rulings"][-1]


def verdict_on(cluster, member, **source):
    report = read(cluster, "/v1/report", **source)
    return report.get("verdicts", {}).get(group_of(report, member)["id"], {}).get("verdict")


def late_line(period):
    return sighting(f"late{period}", start_of(period) + 5, "passerby")


def test_a_verdict_follows_renamed_people_and_not_their_old_names():
    with rig(3, clock=float(START)) as cluster:
        rule(cluster, group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"], "coordinated")
        renames = [alias(new, END + 1, name) for name in BOTS for new in (f"new-{name}", name)]
        second = publish(cluster, 1, renames, acting(1, [f"new-{name}" for name in BOTS]))
        assert verdict_on(cluster, second["groups"][0]["members"][0]) == "coordinated"
        assert [(each["joined"], each["left"]) for each in second["tracking"].values()] == [([], [])]
        third = publish(cluster, 2, acting(2, BOTS))
        assert verdict_on(cluster, BOTS[0]) is None and third["held_since"] == dict.fromkeys(BOTS, END + 1)


def test_a_verdict_inside_a_room_does_not_pass_to_a_larger_group():
    def in_two_rooms(period, names):
        return [each | {"room": "#den" if each["user"] in BOTS[:8] else "#hall"} for each in acting(period, names)]

    with rig(3, clock=float(START)) as cluster:
        ours = [each | {"room": "#den"} for each in chatter(100, seed=1)]
        publish(cluster, 0, in_two_rooms(0, BOTS), [each | {"id": f"den-{each['id']}"} for each in ours])
        source = "--from", START, "--to", END, "--rooms", "#den"
        part = group_of(shoal_json("query", *source, "--cluster", cluster.directory), BOTS[0])
        assert part["members"] == BOTS[:8]
        rule(cluster, part["id"], "coordinated", *source)
        publish(
            cluster, 1, acting(1, [*BOTS[:8], *(f"stranger{n}" for n in range(7))], text="zork quux frob nitz blat")
        )
        assert verdict_on(cluster, "stranger0") is None


def test_a_ruled_group_keeps_its_id_in_old_ranges_and_is_known_by_its_last_members():
    def crew(period):
        return [f"crew{number:02}" for number in range(period, period + 15)]

    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, crew(0))), "crew00")["id"]
        rule(cluster, id, "coordinated")
        for period in range(1, 46):
            publish(cluster, period, acting(period, crew(period)))
        assert verdict_on(cluster, "crew03", **{"from": start_of(3), "to": start_of(4)}) == "coordinated"

        cluster.save(map(late_line, range(21)))
        newest = publish(cluster, 46, acting(46, crew(46)))["version"]
        wait_for(lambda: len(read(cluster, "/v1/results")["versions"]) == 47 + 21, "the reissues")
        for version in range(newest + 1, newest + 22):
            reissue = read(cluster, f"/v1/results/{version}")
            period, track = (reissue["from"] - START) // 900, reissue["tracking"].get(id)
            assert track and track["joined"] == (crew(period)[-1:] if period else [])
        assert rule(cluster, id, "watch")["basis"]["version"] == newest

        for period in range(47, 51):
            publish(cluster, period, acting(period, crew(46 + 4 * (period - 46))))
        for period in (MONTH // 900, MONTH // 900 + 1):
            publish(cluster, period)
        publish(cluster, period + 1, acting(period + 1, crew(62)))
        assert verdict_on(cluster, "crew62") == "watch"


def test_a_kept_case_stands_in_for_the_expired_messages_of_a_reissue():
    def newest():
        return max(each["version"] for each in read(cluster, "/v1/results")["versions"] if each["from"] == START)

    with rig(3, clock=float(START), retain_s=3600) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        rule(cluster, id, "watch")
        wait_for(lambda: read(cluster, "/v1/cases"), "the case")
        publish(cluster, 1, [late_line(0)])
        wait_for(lambda: newest() > 1, "the reissue")
        publish(cluster, 8)
        wait_for(lambda: cluster.call("GET", f"/v1/messages?from={START}&to={END}").status == 410, "expiry")
        for _ in ("before", "after a verdict on the reissue"):
            for source in ({"version": newest()}, {"version": newest(), "kept": "true"}, {}):
                assert len(read(cluster, "/v1/case", group=id, **source)["messages"]) == len(acting(0, BOTS))
            assert len(read(cluster, "/v1/evidence", group=id, version=newest())["members"]) == len(BOTS)
            rule(cluster, id, "coordinated", "--version", newest())


def test_a_benign_group_is_announced_once_for_each_change_of_its_words():
    own, second, third = ("pitch0a pitch0b pitch0c pitch0d", "wallet seed phrase verify", "casino jackpot spins bonus")
    with rig(3, clock=float(START)) as cluster, receiver() as server:
        rule(cluster, group_of(publish(cluster, 0, acting(0, BOTS, text=own)), BOTS[0])["id"], "benign")
        shoal("webhook", "add", server.url, "--cluster", cluster.directory)
        for period, text in enumerate((second, f"{second} quickly", own, third, second), 1):
            version = publish(cluster, period, acting(period, BOTS, text=text))["version"]
        wait_for(lambda: cluster.call("GET", "/v1/webhooks").json()[0]["through"] == version, "the calls")
        calls = [(call["event"], set(call["group"]["keywords"]) - {"quickly"}) for call in server.calls]
        assert calls == [("group.changed", set(text.split())) for text in (second, third)]


def test_verdicts_that_are_given_at_once_keep_one_case():
    def rule_at(node, verdict):
        return cluster.call("PUT", f"/v1/verdicts/{id}", {"verdict": verdict, "reason": node}, node=node).status

    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        with ThreadPoolExecutor(3) as threads:
            assert set(threads.map(rule_at, ("n0", "n1", "n2"), ("watch", "coordinated", "benign"))) == {200}
        wait_for(lambda: len(read(cluster, "/v1/lookup", user=BOTS[0])["cases"]) == 1, "one case to be left")
        assert len(read(cluster, "/v1/case", group=id, version=1, kept="true")["messages"]) == len(acting(0, BOTS))


def test_each_verdict_keeps_what_was_seen_and_a_look_up_finds_every_case_of_a_person():
    def cases_of(user):
        return sorted((each["version"], each["size"]) for each in read(cluster, "/v1/lookup", user=user)["cases"])

    with rig(3, clock=float(START), retain_s=3600) as cluster:
        at = "--cluster", cluster.directory
        nicked = [each | {"nick": f"Nick-{each['user']}"} for each in acting(0, BOTS)]
        id = group_of(publish(cluster, 0, nicked), BOTS[0])["id"]
        shoal("allow", *BOTS[:3], "--reason", "ours", *at)
        rule(cluster, id, "watch")
        shoal("allow", *BOTS[:3], "--remove", *at)
        for verdict in ("coordinated", "watch"):
            rule(cluster, id, verdict)
        publish(cluster, 1, acting(1, BOTS[1:]))
        rule(cluster, id, "coordinated")
        publish(cluster, MONTH // 900)
        wait_for(lambda: cluster.call("GET", "/v1/results/2").status == 404, "the versions to expire")

        assert len(read(cluster, "/v1/case", group=id, version=1)["messages"]) == len(nicked)
        assert cases_of(BOTS[0]) == cases_of(f"Nick-{BOTS[5]}") == [(1, 12), (1, 15)] and cases_of("user1") == []
        assert "15 members" in shoal("group", id, "--from", START, "--to", END, *at).stdout

        for name in case_files(cluster):
            cluster.kill(name)
            for copy in (cluster.directory / name).glob("objects/case-*"):
                copy.unlink()
        for name in cluster.names:
            cluster.local.start(name)
        assert "kept cases could not be searched" in shoal("lookup", "--user", BOTS[0], *at, status=1).stderr


def test_a_query_that_is_asked_again_has_the_records_acknowledged_since():
    def ask():
        return read(cluster, "/v1/report", **{"from": START, "to": END})

    def is_reviewed():
        """Until then a query votes on the clocks itself, so the review would have it analysed anew."""
        return json.loads(entries_at_rest(cluster.directory / "ledger.db", ["head"])["head"])["reviewed"] >= END

    with rig(3, clock=float(START)) as cluster:
        before = publish(cluster, 0)["messages"]
        cluster.save([sighting("live", END + 3)])
        wait_for(is_reviewed, "the lead's review")
        first, again = ask(), ask()
        assert first == again and first["messages"] == before
        cluster.save(late := acting(0, BOTS))
        assert ask()["messages"] == before + len(late)


def test_a_filter_by_user_is_refused_while_aliases_cannot_be_searched():
    with rig(3, clock=float(START)) as cluster:
        publish(cluster, 0, acting(0, BOTS))
        cluster.save([alias("zed", END + 10, BOTS[3])])
        assert len(read(cluster, "/v1/report", version=1, user="zed")["groups"]) == 1
        for name in ("n1", "n2"):
            cluster.kill(name)
        assert cluster.call("GET", "/v1/report?version=1&user=zed", node="n0").status == 503


def test_a_version_that_cannot_be_read_is_reported_and_holds_up_no_later_call():
    def webhook():
        return cluster.call("GET", "/v1/webhooks").json()[0]

    with rig(3, clock=float(START)) as cluster, receiver() as server:
        shoal("webhook", "add", server.url, "--cluster", cluster.directory)
        server.status = 500
        publish(cluster, 0, bots(1))
        wait_for(lambda: webhook()["trouble"], "a call to fail")
        publish(cluster, 1, bots(2, END)[90:])
        wait_for(lambda: len(list(cluster.directory.glob("*/objects/result-*"))) == 6, "every copy")
        for name in cluster.names:
            cluster.kill(name)
        for copy in cluster.directory.glob("*/objects/result-*-1-*"):
            copy.unlink()
        server.status = 200
        for name in cluster.names:
            cluster.local.start(name)
        assert wait_for(lambda: server.calls, "the later call")[0]["group"]["members"] == bot_names(1)
        wait_for(lambda: webhook()["trouble"] == "version 1 cannot be read", "the trouble")


def test_a_call_that_has_failed_is_not_repeated_ahead_of_versions_that_wait():
    with rig(3, clock=float(START)) as cluster, receiver() as server:
        shoal("webhook", "add", server.url, "--cluster", cluster.directory)
        server.refused.append(BOTS)
        server.open.clear()
        publish(cluster, 0, bots(1))
        for period in range(1, 7):
            publish(cluster, period, bots(2, start_of(period))[90:] if period == 6 else [])
        before = len(server.tries)
        server.open.set()
        wait_for(lambda: server.calls, "the later group")
        assert bot_names(1) in server.tries[: before + 2]


def test_a_look_up_knows_when_a_name_was_whose():
    def found(user):
        matches = read(cluster, "/v1/lookup", user=user)
        return sorted(each["result"]["version"] for each in matches["matches"]), len(matches["cases"])

    with rig(3, clock=float(START)) as cluster:
        hers = [sighting("hers", START + 1, BOTS[1]) | {"nick": "Alice"}, alias(BOTS[1], START + 2, BOTS[1])]
        rule(cluster, group_of(publish(cluster, 0, hers, acting(0, BOTS)), BOTS[0])["id"], "coordinated")
        renames = [alias(name, END + 1, BOTS[0]) for name in ("fresh", BOTS[0])]
        next_holder = [sighting("his", END + 5, BOTS[0]) | {"nick": "Bob"}]
        second = publish(cluster, 1, renames, next_holder, acting(1, ["fresh", *BOTS[1:]]))
        (former,) = set(second["groups"][0]["members"]) - set(BOTS)
        assert found("Alice") == found("Bob") == ([], 0)
        assert found(former) == found("fresh") == ([1, 2], 1)
        assert [len(read(cluster, "/v1/report", version=1, user=each)["groups"]) for each in (former, "Alice")] == [
            1,
            0,
        ]


def test_a_group_keeps_its_first_case_and_its_newest_whatever_their_ranges():
    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        ends = [END - 30, END - 32, *range(END - 28, END - 8), END - 31]
        for end in ends:
            body = {"verdict": "watch", "reason": str(end)}
            assert cluster.call("PUT", f"/v1/verdicts/{id}?from={START}&to={end}", body).status == 200
        kept = {ends[0], *ends[-19:]}
        wait_for(lambda: {each["to"] for each in read(cluster, "/v1/cases")} == kept, "the first and the 19 newest")


def test_a_look_up_finds_a_person_in_the_ranges_that_they_spent_under_a_guest_name():
    with rig(3, clock=float(START)) as cluster:
        publish(cluster, 0, acting(0, BOTS))
        away = [alias(name, END + 1, BOTS[0]) for name in ("guest", BOTS[0])]
        second = publish(cluster, 1, away, acting(1, ["guest", *BOTS[1:]]))
        rule(cluster, group_of(second, BOTS[1])["id"], "watch")
        publish(cluster, 2, [alias(name, start_of(2) + 1, "guest") for name in (BOTS[0], "guest")], acting(2, BOTS))
        (former,) = set(group_of(second, BOTS[1])["members"]) - set(BOTS)
        for name in (BOTS[0], former):
            found = read(cluster, "/v1/lookup", user=name)
            assert ([each["result"]["version"] for each in found["matches"]], len(found["cases"])) == ([3, 2, 1], 1)


def test_a_benign_verdict_on_a_query_covers_no_link_that_the_query_did_not_show():
    with rig(1, clock=float(START)) as cluster:
        talk = acting(0, BOTS, text="chess rook pawn", room="#club")
        links = [each | {"id": f"+{each['id']}"} for each in acting(0, BOTS, text="coins at evil.example/win")]
        id = group_of(publish(cluster, 0, talk, links), BOTS[0])["id"]
        rule(cluster, id, "benign", "--from", START, "--to", END, "--rooms", "#club")
        assert verdict_on(cluster, BOTS[0], **{"from": START, "to": END, "room": "#club"}) == "benign"
        assert list(read(cluster, "/v1/report").get("outdated", ())) == [id]
