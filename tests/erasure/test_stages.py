"""Erases people of a random history at each stage of expiry, and restores the cluster between the erasures."""

import contextlib
import random
from functools import partial

import pytest

from tests.cluster.test_backup import restored
from tests.erasure.test_finding import publish
from tests.erasure.test_histories import END, GUESTS, PERIOD_S, PERIODS, RETAIN_S, erase, history, play, without
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import START, sighting
from tests.support.traces import files_with

STAGES = {"fresh": 0, "aliases": RETAIN_S + PERIOD_S, "results": 3 * RETAIN_S, "cases": 8 * RETAIN_S}
"""What is left of the history, so long after its end."""
LISTS = "queue", "member-lists", "verdicts", "cases", "audit?limit=100000", "results/latest", "results/latest?long=true"


def seen(cluster):
    """The members of the versions that are left, and each retained or kept message."""
    answers = (cluster.when_sealed("GET", f"/v1/results/{version}") for version in range(1, PERIODS + 1))
    members = {
        (result["version"], name, *result["other_names"].get(name, ()))
        for result in (each.json() for each in answers if each.status == 200)
        for group in result["groups"]
        for name in group["members"]
    }
    is_retained = cluster.when_sealed("GET", f"/v1/messages?from={END - RETAIN_S}&to={END}").status == 200
    messages = {(0, it["id"], it["user"]) for it in (cluster.messages(END - RETAIN_S, END) if is_retained else ())}
    for kept in cluster.when_sealed("GET", "/v1/cases").json():
        case = cluster.when_sealed("GET", f"/v1/case?group={kept['group']}&version={kept['version']}&kept=true").json()
        messages |= {(kept["version"], each["id"], each["user"]) for each in case["messages"]}
    return members, messages


def has_reached(cluster, stage):
    members, messages = seen(cluster)
    return (bool(members), any(each[0] == 0 for each in messages)) == (stage != "cases", stage == "fresh")


def erase_whole(cluster, person, rng):
    """By their last own name. If that leaves a doubt, or others have had a name, each is given with a time."""
    wanted = without(person, *(before := seen(cluster)))
    assert wanted != before
    names = [name for name in person.names if name not in GUESTS]
    if names and erase(cluster, names[-1]) and names == person.names:
        assert seen(cluster) == wanted
    for period in rng.sample(range(PERIODS), PERIODS):
        now = seen(cluster)
        assert [kept - left for kept, left in zip(wanted, now, strict=True)] == [set(), set()]
        if now == wanted:
            break
        if any(each[0] == period + 1 for each in (now[0] - wanted[0]) | (now[1] - wanted[1])):
            assert erase(cluster, person.names[period], START + period * PERIOD_S + 450)
    assert seen(cluster) == wanted
    return wanted


@pytest.mark.parametrize(("seed", "like_irc"), [(2, True)])
def test_at_each_stage_they_go_whole_and_nobody_else_loses_anything(tmp_path, seed, like_irc):
    (people, periods), rng = history(seed, like_irc), random.Random(seed)
    by_last_rename = sorted(people, key=lambda each: each.names.index(each.names[-1]))
    chosen, marks, now = iter([*rng.sample(by_last_rename[:-2], 2 * len(STAGES) - 2), *by_last_rename[-2:]]), [], END
    with contextlib.ExitStack() as running:
        play(cluster := running.enter_context(rig(1, clock=START, lanes=3, retain_s=RETAIN_S)), people, periods, rng)
        for stage, age_s in STAGES.items():
            while now < END + age_s:
                cluster.close_through(now := max(now, END + age_s - 2 * PERIOD_S))
                publish(cluster, now, [sighting(f"quiet{now}", now + 800)])
                now += PERIOD_S
            wait_for(partial(has_reached, cluster, stage), "expiry")
            shoal("backup", "--messages", "--out", tmp_path / stage, "--cluster", cluster.directory)
            for is_restored in (False, True):
                wanted = erase_whole(cluster, person := next(chosen), rng)
                marks += [person.mark + "id", person.mark + "n"]
                answers = {path: cluster.when_sealed("GET", f"/v1/{path}").body.lower() for path in LISTS}
                assert not [(path, it) for path in LISTS for it in marks if it.encode() in answers[path]], stage
                assert not files_with(cluster.directory / "n0", *marks), stage
                if not is_restored:
                    shoal("backup", "--out", tmp_path / f"{stage}-later", "--cluster", cluster.directory)
                    running.close()
                    cluster = running.enter_context(restored(tmp_path / stage, tmp_path / f"{stage}-restored"))
                    assert [a ^ b for a, b in zip(seen(cluster), wanted, strict=True)] == [set(), set()], stage
