"""Whose messages an erasure takes from a kept case, once the windows no longer tell."""

import pytest

from tests.erasure.test_finding import much_later, publish, rename, rule
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import START, bot_names, bots, chatter, sighting
from tests.support.shift import read
from tests.support.traces import files_with


def period(cluster, number, names, *aliases):
    """The crew speaks under these names, and shows each as its nick too."""
    start = START + 900 * number
    said = (each | dict.fromkeys(("user", "nick"), names.get(each["user"], each["user"])) for each in bots(1, start))
    return publish(cluster, start, [*chatter(100, start, start + 900), *said, *aliases])


def quiet(cluster, *numbers):
    for start in (START + 900 * number for number in numbers):
        cluster.close_through(start)
        publish(cluster, start, [sighting(f"quiet{start}", start + 9)])


def authors_in_case(cluster):
    """Each message's id has its author's first name."""
    case = read(cluster, "/v1/case", group=read(cluster, "/v1/cases")[0]["group"], kept="true")
    return sorted({each["id"].split("-")[1] for each in case["messages"]})


def test_the_member_who_had_a_name_before_the_erased_person_keeps_their_messages():
    with rig(1, clock=START, retain_s=3600) as cluster:
        period(cluster, 0, {})
        period(cluster, 1, {"bot0x0": "guest"}, *rename(START + 900, "bot0x0", "guest"))
        names = {"bot0x0": "guest", "bot0x9": "bot0x0"}
        period(cluster, 2, names, *rename(START + 1800, "bot0x9", "bot0x0"))
        rule(cluster, result := period(cluster, 3, names))
        quiet(cluster, *range(4, 9))
        wait_for(lambda: cluster.call("GET", f"/v1/messages?from={result['from']}&to={result['to']}").status == 410, "")

        shoal("erase", "bot0x9", "--cluster", cluster.directory)

        assert authors_in_case(cluster) == [name for name in bot_names(0) if name != "bot0x9"]
        others = [name for name in result["groups"][0]["members"] if not name.startswith("bot0x9")]
        assert read(cluster, f"/v1/results/{result['version']}")["groups"][0]["members"] == others


@pytest.mark.parametrize("typed", ["bot0x9", "zebulon"])
def test_a_rename_that_only_the_member_list_remembers_leads_to_the_case(typed):
    with rig(1, clock=START, retain_s=1800) as cluster:
        rule(cluster, period(cluster, 0, {}))
        period(cluster, 1, {"bot0x9": "zebulon"}, *rename(START + 900, "bot0x9", "zebulon"))
        for number in range(2, 6):  # they are silent for as long as an alias lasts
            (group,) = period(cluster, number, {"bot0x9": "zebulon" if number == 5 else "substitute"})["groups"]
        assert "zebulon" in group["members"]
        wait_for(lambda: b'"name":"zebulon"' in cluster.request("GET", f"/v1/member-lists?group={group['id']}"), "")
        quiet(cluster, 24, 25)
        wait_for(lambda: cluster.call("GET", "/v1/results/6").status == 404, "the versions to expire")

        shoal("erase", typed, "--cluster", cluster.directory)

        assert authors_in_case(cluster) == [name for name in bot_names(0) if name != "bot0x9"]
        wait_for(lambda: not files_with(cluster.directory, "bot0x9", "zebulon"), "both names to leave every file")


def test_an_old_time_spares_whoever_has_the_name_now_and_spaces_around_a_name_do_not_hide_it():
    with rig(1, clock=START, retain_s=1800) as cluster:
        where = "--cluster", cluster.directory
        period(cluster, 0, {})
        publish(cluster, START + 900, rename(START + 1000, "zed", "bot0x3"))
        speakers = much_later(cluster, START + 7200, "bot0x3", " Ann ")
        assert speakers() == {"bot0x3", "ann"}
        shoal("erase", "bot0x3", "--at", START + 450, *where)
        shoal("erase", " Ann ", *where)
        assert speakers() == {"bot0x3"}
