"""A rename that arrives after a decision does not move it to the name's other holder."""

import pytest

from tests.casework.test_lasting_verdicts import BOTS, acting, publish, start_of
from tests.support.cluster import rig, wait_for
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
