"""The allowlist hides the people who were listed, and not whoever has their names."""

from tests.erasure.test_finding import BOT, acting, much_later, publish, rename, rule, until_noted
from tests.support.cluster import rig, shoal_json
from tests.support.scripted import END, START
from tests.support.shift import read


def test_whoever_takes_a_listed_bots_name_is_shown_until_it_is_listed_again():
    def hidden(version):
        report = read(cluster, "/v1/report", version=version)
        assert report.get("hidden") == shoal_json("groups", "--version", version, *where).get("hidden")
        return [name for each in report.get("hidden", ()) for name in each["members"]]

    def allow():
        return cluster.call("PATCH", "/v1/allowlist", {"add": [BOT], "reason": "ours"}).json()["entries"]

    with rig(1, clock=START) as cluster:
        where, first = ("--cluster", cluster.directory), allow()
        result = publish(cluster, START, acting(START))
        assert hidden(1) == [BOT]
        case = cluster.when_sealed("GET", f"/v1/case?group={result['groups'][0]['id']}").json()
        assert case["allowlisted"] == first
        assert BOT in publish(cluster, END, rename(END, BOT, "renamed") + acting(END))["groups"][0]["members"]
        assert hidden(2) == []
        assert (second := allow()) != first and hidden(2) == [BOT]
        assert hidden(1) == [BOT]
        cluster.close_through(END + 1050)
        assert allow() == second


def test_those_who_take_freed_names_long_afterwards_are_neither_hidden_nor_ruled_on():
    """One bot renames and comes back, so its name has not changed hands."""
    with rig(1, clock=START, retain_s=1800) as cluster:
        rule(cluster, first := publish(cluster, START, acting(START)))
        freed = [name for name in first["groups"][0]["members"] if name != BOT]
        cluster.request("PATCH", "/v1/allowlist", json={"add": [BOT, freed[0]], "reason": "ours"})
        there_and_back = rename(END + 9, BOT, "away") + rename(END + 50, "away", BOT)
        publish(cluster, END, there_and_back + [{"ts": END + 9, "user": name, "same_as": name} for name in freed])
        until_noted(cluster, *freed)
        much_later(cluster, START + 7200)
        publish(cluster, later := START + 9000, acting(later))
        for report in (read(cluster, "/v1/report"), read(cluster, "/v1/report", **{"from": later, "to": later + 900})):
            assert (report["groups"][0]["members"], report.get("verdicts")) == (freed, None)
        cluster.request("PATCH", "/v1/allowlist", json={"add": [freed[0]], "reason": "ours too"})
        assert read(cluster, "/v1/report")["groups"][0]["members"] == freed[1:]
