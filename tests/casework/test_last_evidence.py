"""Neither the cap on a group's cases nor a later case takes away somebody's evidence."""

import json

from tests.casework.test_lasting_verdicts import BOTS, acting, publish
from tests.support.cluster import rig, shoal, wait_for
from tests.support.crews import posting
from tests.support.scripted import END, START
from tests.support.shift import group_of, read


def rule(cluster, id, source, **more):
    cluster.request("PUT", f"/v1/verdicts/{id}?{source}", json={"verdict": "coordinated", "reason": source, **more})


def test_the_only_case_of_a_member_outlasts_the_cap_and_the_others_make_way():
    with rig(1, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS[:12])), BOTS[0])["id"]
        publish(cluster, 1, acting(1, [*BOTS[:12], "visitor"]))
        first, visited = (START, END), (END, END + 900)
        ranges = [first, visited, *((START, end) for end in range(END - 21, END))]
        for count, (start, end) in enumerate(ranges):
            rule(cluster, id, f"from={start}&to={end}")
            wait_for(lambda at=count: ranges[at][1] in {it["to"] for it in read(cluster, "/v1/cases")}, "its case")
        kept = {first, visited, *ranges[-19:]}
        wait_for(lambda: {(each["from"], each["to"]) for each in read(cluster, "/v1/cases")} == kept, "the cap")
        (own,) = read(cluster, "/v1/people/evidence", name="visitor")["cases"]
        assert len(own["messages"]) == 6


def test_an_appeal_after_the_messages_have_expired_hides_no_evidence():
    with rig(1, clock=float(START), retain_s=3600) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        rule(cluster, id, "version=1")
        wait_for(lambda: read(cluster, "/v1/cases"), "the case")
        publish(cluster, 1, acting(1, BOTS))
        publish(cluster, 9)
        wait_for(lambda: cluster.call("GET", f"/v1/evidence?group={id}&version=2").status == 410, "expiry")
        rule(cluster, id, "version=2", **{"except": [BOTS[0]]})
        wait_for(lambda: [each["messages"] for each in read(cluster, "/v1/cases")] == [None, 90], "the empty case")

        at = "--cluster", cluster.directory
        exported = shoal("export", "--group", id, "--case", *at)
        assert len(json.loads(exported.stdout)["messages"]) == 90 and "1 other case" in exported.stderr
        assert "The members wrote 90 messages" in shoal("group", id, "--kept", *at).stdout
        assert "--kept" in shoal("group", id, *at).stdout
        assert read(cluster, "/v1/case", group=id, kept="true", version=2)["messages"] is None


def test_a_later_case_hides_no_earlier_member():
    with rig(1, clock=float(START)) as cluster:
        for period, crew in enumerate([[*BOTS[:12], "leaver"], BOTS[:12]]):
            id = group_of(publish(cluster, period, acting(period, crew)), BOTS[0])["id"]
            rule(cluster, id, f"version={period + 1}")
        wait_for(lambda: len(read(cluster, "/v1/cases")) == 2, "the cases")
        shown = shoal("group", id, "--kept", "--member", "leaver", "--json", "--cluster", cluster.directory)
        report, evidence = map(json.loads(shown.stdout).get, ("report", "evidence"))
        assert (report["version"], [each["user"] for each in evidence["samples"]]) == (1, ["leaver"] * 6)
        assert cluster.call("GET", f"/v1/evidence?group={id}&kept=true&member=nobody").status == 404


def test_the_cases_of_another_verdicts_newcomers_cannot_be_forgotten():
    with rig(1, clock=float(START)) as cluster:
        text = "free coins at https://lure.example/claim"
        id = group_of(publish(cluster, 0, posting(0, "first", text)), "first00")["id"]
        rule(cluster, id, "version=1", newcomers={"most": 100, "minutes": 60})
        wave = group_of(publish(cluster, 1, posting(1, "wave", text)), "wave00")["id"]
        wait_for(lambda: wave in {each["group"] for each in read(cluster, "/v1/cases")}, "the newcomers' case")
        at = "--cluster", cluster.directory
        assert wave != id and id in shoal("cases", "--forget", wave, *at, status=1).stderr
        shoal("verdict", id, "--undo-newcomers", *at)
        shoal("cases", "--forget", wave, *at)
