"""A decision stays with its person when a rename arrives late, or a name is taken back or held in turn."""

import pytest

from tests.casework.test_lasting_verdicts import BOTS, acting, publish, start_of
from tests.support.cluster import rig, wait_for
from tests.support.crews import posting
from tests.support.scripted import END, START, sighting
from tests.support.shift import alias, group_of, read

RULED, SPARED, *OTHERS = BOTS[:12]


def renames(at):
    return [alias(name, at, old) for old in (RULED, SPARED) for name in (f"new-{old}", old)]


def rule_on(cluster, result, **more):
    id = group_of(result, OTHERS[0])["id"]
    body = {"verdict": "coordinated", "reason": "one script", **more}
    cluster.request("PUT", f"/v1/verdicts/{id}?version={result['version']}", json=body)
    wait_for(lambda: any(each["version"] == result["version"] for each in read(cluster, "/v1/cases")), "the case")
    return id


@pytest.mark.parametrize("is_before_the_posts", [False, True])
def test_a_decision_stays_with_whoever_sent_the_ruled_posts(is_before_the_posts):
    """The names' other holders only say hello in the ruled range, and join the crew in the next."""
    posts = [each for each in acting(0, BOTS[:12]) if START + 20 < each["ts"] < END - 20]
    renamed_at, greeted_at = (START + 10, START + 1) if is_before_the_posts else (END - 10, END - 9)
    hellos = [sighting(f"hello{n}", greeted_at + n, name, f"hello{n}") for n in range(8) for name in (RULED, SPARED)]
    with rig(1, clock=float(START)) as cluster:
        id = rule_on(cluster, publish(cluster, 0, posts, hellos), **{"except": [SPARED]})
        publish(cluster, 1, renames(renamed_at), acting(1, [*BOTS[:12], f"new-{RULED}", f"new-{SPARED}"]))
        report = read(cluster, "/v1/report", **{"from": END, "to": start_of(2)})
        former = sorted(set(group_of(report, RULED)["members"]) - set(BOTS))
        shown, strangers = ([RULED, SPARED], former) if is_before_the_posts else (former, [RULED, SPARED])
        cover = report["covers"][id]
        assert (cover["ruled"], cover["excepted"]) == (sorted([shown[0], *OTHERS]), shown[1:])
        assert set(strangers) <= set(cover["unruled"])

        rule_on(cluster, cluster.latest(lambda result: result["to"] == start_of(2)))
        banned = {id for each in read(cluster, "/v1/bans")["people"] for id in each["ids"]}
        spared_id = SPARED if is_before_the_posts else f"new-{SPARED}"
        assert banned == {*BOTS[:12], f"new-{RULED}", f"new-{SPARED}"} - {spared_id}


def rename(at, old, new):
    return [alias(name, at, old) for name in (new, old)]


@pytest.mark.parametrize("is_back_when_ruled", [True, False])
def test_somebody_who_took_their_name_back_is_still_spared_when_they_leave_it_again(is_back_when_ruled):
    crew = [*OTHERS, "away"] if not is_back_when_ruled else [*OTHERS, SPARED]
    back = rename(START + 2 if is_back_when_ruled else END + 1, "away", SPARED)
    with rig(1, clock=float(START)) as cluster:
        first = publish(cluster, 0, rename(START + 1, SPARED, "away"), back * is_back_when_ruled, acting(0, crew))
        rule_on(cluster, first, **{"except": crew[-1:]})
        second = publish(cluster, 1, back * (not is_back_when_ruled), acting(1, [*OTHERS, SPARED]))
        rule_on(cluster, second)
        rule_on(cluster, publish(cluster, 2, rename(start_of(2) + 1, SPARED, "afk"), acting(2, [*OTHERS, "afk"])))
        assert sorted(each["name"] for each in read(cluster, "/v1/bans")["people"]) == sorted(OTHERS)


def test_two_who_had_one_name_in_turn_in_one_range_are_two_people():
    theirs, ours = posting(0, "ann"), posting(0, "bob")
    ours += [ours[0] | {"id": "as a guest", "user": "ann00", "ts": START + 1.5}]
    passing = [*rename(START + 1, "bob00", "ann00"), *rename(START + 2, "ann00", "bob00")]
    with rig(1, clock=float(START)) as cluster:
        result = publish(cluster, 0, passing, theirs, ours)
        assert result["other_names"] == {"bob00": ["ann00"]}
        for member in ("ann00", "bob00"):
            body = {"verdict": "coordinated", "reason": "one script"}
            cluster.request("PUT", f"/v1/verdicts/{group_of(result, member)['id']}", json=body)
        assert len({each["person"] for each in read(cluster, "/v1/bans")["people"]}) == 24


def test_people_stay_spared_after_a_chain_of_renames_or_a_return_to_their_name_has_expired():
    def labels_of(name):
        (listed,) = read(cluster, "/v1/member-lists", group=id)
        return next(each["labels"] for each in listed["people"] if each["labels"][0]["name"] == name)

    with rig(1, clock=float(START), retain_s=3600) as cluster:
        id = rule_on(cluster, publish(cluster, 0, acting(0, [*OTHERS, "ann", "gil"])), **{"except": ["ann", "gil"]})
        chain = (
            rename(END + 1, "ann", "guest1"),
            rename(END + 9, "guest1", "guest2"),
            rename(END + 19, "guest2", "ann_"),
        )
        publish(cluster, 1, *chain, rename(END + 1, "gil", "gil_"))
        wait_for(lambda: "gil_" in str(labels_of("gil")), "the renames to be followed")
        assert "ann_" in str(labels_of("ann"))
        publish(cluster, 2, rename(start_of(2) + 1, "gil_", "gil"))
        wait_for(lambda: labels_of("gil")[-1]["name"] == "gil", "the return to be followed")
        for period in 3, 4, 20:
            publish(cluster, period)
        last = publish(cluster, 21, acting(21, [*OTHERS, "ann_", "gil"]))
        assert {"ann_", "gil"} <= set(group_of(last, OTHERS[0])["members"])
        rule_on(cluster, last)
        assert sorted(each["name"] for each in read(cluster, "/v1/bans")["people"]) == sorted(OTHERS)
