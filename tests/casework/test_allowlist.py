"""The allowlist hides the people who were listed, and not whoever has their names."""

import pytest

from shoal.identity.names import former_holder
from tests.erasure.test_finding import BOT, acting, much_later, publish, rename, rule, until_noted
from tests.support.cluster import rig, shoal_json
from tests.support.scripted import END, START, bot_names, bots, chatter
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


def allow(cluster, name):
    return cluster.call("PATCH", "/v1/allowlist", {"add": [name], "reason": "ours"}).json()


def hidden_in(cluster, *versions):
    reports = (read(cluster, "/v1/report", version=version) for version in versions)
    return [[name for each in report.get("hidden", ()) for name in each["members"]] for report in reports]


def three_holders(cluster):
    """Each is in the group for one period."""
    publish(cluster, START, acting(START))
    for start, name in ((END, "first"), (END + 900, "second")):
        publish(cluster, start, rename(start, BOT, name) + acting(start))


def test_a_rename_that_arrives_after_the_listing_does_not_give_the_entry_to_the_next_holder():
    with rig(1, clock=START) as cluster:
        publish(cluster, START, acting(START))
        mate = next(name for name in read(cluster, "/v1/report")["groups"][0]["members"] if name != BOT)
        cluster.call("PATCH", "/v1/allowlist", {"add": [BOT, mate], "reason": "ours"})
        assert BOT in publish(cluster, END, rename(END - 1, BOT, "renamed") + acting(END))["groups"][0]["members"]
        newest = read(cluster, "/v1/report", **{"from": END, "to": END + 900})
        assert [each["members"] for each in newest["hidden"]] == [[mate]]
        left = cluster.call("PATCH", "/v1/allowlist", {"remove": [mate]}).json()["entries"]
        assert [list(each["spoke_at"]) for each in left] == [[BOT]]


def test_a_names_earlier_holders_are_shown_unless_they_are_listed_themselves():
    with rig(1, clock=START) as cluster:
        three_holders(cluster)
        listed = allow(cluster, BOT)
        assert (hidden_in(cluster, 1, 2, 3), listed["notes"]) == ([[], [], [BOT]], {})
        assert allow(cluster, BOT) == listed
        assert not read(cluster, "/v1/report", **{"from": START, "to": END}).get("hidden")
        assert not shoal_json("groups", "--version", 1, "--cluster", cluster.directory).get("hidden")
        allow(cluster, second := former_holder(BOT, END + 900))
        assert hidden_in(cluster, 1, 2, 3) == [[], [BOT], [BOT]]
        group = read(cluster, "/v1/report")["groups"][0]["id"]
        case = cluster.when_sealed("GET", f"/v1/case?group={group}").json()
        assert [each["users"] for each in case["allowlisted"]] == [[BOT]]
        shoal_json("erase", second, "--cluster", cluster.directory)
        publish(cluster, END + 1800, acting(END + 1800))
        assert hidden_in(cluster, 1, 3, cluster.latest()["version"]) == [[], [BOT], [BOT]]


def test_listing_a_name_that_was_freed_after_the_latest_result_says_whom_it_means():
    with rig(1, clock=START) as cluster:
        publish(cluster, START, acting(START))
        cluster.save(rename(END + 1, BOT, "renamed"))
        cluster.close_through(END + 150)
        former = former_holder(BOT, END + 1)
        assert former in allow(cluster, BOT)["notes"][BOT]
        assert hidden_in(cluster, 1) == [[]]
        allow(cluster, former)
        assert hidden_in(cluster, 1) == [[BOT]]


@pytest.mark.parametrize("listed_in", [2, 3])
def test_one_who_takes_a_name_back_is_not_taken_for_its_holder_in_between(listed_in):
    with rig(1, clock=START) as cluster:
        back = rename(END + 900, BOT, "second") + rename(END + 905, "first", BOT)
        for version, renames in enumerate(([], rename(END, BOT, "first"), back), 1):
            publish(cluster, start := START + 900 * (version - 1), renames + acting(start))
            if version == listed_in:
                allow(cluster, BOT)
        assert hidden_in(cluster, 1, 2, 3) == ([[], [BOT], []] if listed_in == 2 else [[BOT], [], [BOT]])
        assert allow(cluster, BOT) == allow(cluster, BOT) and hidden_in(cluster, 3) == [[BOT]]


def test_the_holder_meant_is_told_from_an_earlier_one_after_the_freeing_has_expired():
    with rig(1, clock=START, retain_s=1800) as cluster:
        publish(cluster, START, acting(START))
        publish(cluster, END, rename(END, BOT, "first") + acting(END))
        until_noted(cluster, BOT)
        much_later(cluster, START + 7200)
        allow(cluster, BOT)
        later = START + 9000
        newest = publish(cluster, later, rename(later, BOT, "away") + rename(later + 5, "away", BOT) + acting(later))
        assert hidden_in(cluster, 1, 2, newest["version"]) == [[], [BOT], [BOT]]


def test_a_look_up_by_another_name_finds_one_who_took_a_name_back_and_not_its_holder_in_between():
    def found():
        return [each["result"]["version"] for each in read(cluster, "/v1/lookup", user="first")["matches"]]

    with rig(1, clock=START) as cluster:
        back = rename(END + 900, BOT, "second") + rename(END + 905, "first", BOT)
        for period, renames in enumerate(([], rename(END, BOT, "first"), back)):
            publish(cluster, start := START + 900 * period, renames + acting(start))
        assert found() == [3, 1]
        cluster.save(rename(END + 1801, BOT, "gone"))
        cluster.close_through(END + 1950)
        assert found() == [3, 1]


def test_a_benign_group_has_doubled_whoever_of_it_is_listed():
    def period(start, size):
        acts = [each for each in bots(1, start) if each["user"] in names[:size]]
        return publish(cluster, start, [*chatter(100, start, start + 900), *acts])["groups"][0]

    with rig(1, clock=START) as cluster:
        names = bot_names(0)
        group = period(START, 7)
        cluster.request("PATCH", "/v1/allowlist", json={"add": names[:4], "reason": "ours"})
        cluster.request("PUT", f"/v1/verdicts/{group['id']}", json={"verdict": "benign", "reason": "ours"})
        assert list(read(cluster, "/v1/report")["verdicts"]) == [group["id"]]
        assert (len(group["members"]), len(period(END, 15)["members"])) == (7, 15)
        assert list(read(cluster, "/v1/report").get("outdated", ())) == [group["id"]]
