"""Erases random people from random histories of renames, shared names, nicks, verdicts and expiry.

The history knows who said what. The members of one group are its people, so every version and case names them all.
"""

import random
from dataclasses import dataclass, field

import pytest

from tests.cluster.test_backup import restored
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import START, bot_names, bots, chatter
from tests.support.traces import files_with

PERIODS, PERIOD_S, RETAIN_S = 8, 900, 1800
END = START + PERIODS * PERIOD_S
GUESTS = [f"guest{letter}" for letter in "abcd"]


@dataclass
class Person:
    """Every word that is theirs alone begins with `mark`. `names` has the one that they had in each period."""

    mark: str
    names: list[str] = field(default_factory=list)
    has_nick: bool = False


def history(seed, like_irc=False):
    """The people, and each period's records. A rename is at a period's start, and frees the old name.

    If it is `like_irc`, each message has its name as its nick too.
    """
    rng, periods = random.Random(seed), []
    people = {bot: Person(f"qz{number:02}", has_nick=rng.random() < 0.5) for number, bot in enumerate(bot_names(0))}
    for period, start in enumerate(range(START, END, PERIOD_S)):
        taken = {name for each in people.values() for name in each.names[-2:]}
        records = chatter(100, start, start + PERIOD_S)
        for person in people.values():
            old, free = person.names[-1] if period else None, sorted(set(GUESTS) - taken)
            new = rng.choice(free) if free and rng.random() < 0.3 else f"{person.mark}name{period}"
            person.names.append(name := new if old is None or rng.random() < 0.25 else old)
            taken.add(name)
            if old not in (None, name):
                records += [{"ts": start, "user": name, "same_as": old}, {"ts": start, "user": old, "same_as": old}]
        for record in bots(1, start, seed=period):
            person = people[record["user"]]
            nick = {"nick": f"{person.mark.upper()}Nick{period // 3}"} if person.has_nick else {}
            nick = {"nick": person.names[-1]} if like_irc else nick
            records.append(record | nick | {"user": person.names[-1], "id": f"{person.mark}id{record['ts']}"})
        periods.append(records)
    return list(people.values()), periods


def play(cluster, people, periods, rng):
    for start, records in zip(range(START, END, PERIOD_S), periods, strict=True):
        assert not cluster.save(records)["rejected"]
        cluster.close_through(start + PERIOD_S)
        result = cluster.latest(lambda result, end=start + PERIOD_S: result["to"] == end)
        (group,) = result["groups"]
        assert len(group["members"]) == len(people)
        person, period = rng.choice(people), (start - START) // PERIOD_S
        if person.names[period] not in GUESTS:
            cluster.request("GET", f"/v1/lookup?user={person.names[period]}")
        if rng.random() < 0.6:
            ruling = {"verdict": rng.choice(["watch", "coordinated"]), "reason": f"period {period}"}
            cluster.request("PUT", f"/v1/verdicts/{group['id']}?version={result['version']}", json=ruling)
    wait_for(lambda: cluster.call("GET", f"/v1/messages?from={START}&to={START + 9}").status == 410, "expiry")


def seen(cluster):
    """Each version's members with their other names and nicks, and each retained or kept message."""
    results = [cluster.when_sealed("GET", f"/v1/results/{version}").json() for version in range(1, PERIODS + 1)]
    members = {
        (result["version"], name, *result["other_names"].get(name, ()))
        for result in results
        for group in result["groups"]
        for name in group["members"]
    }
    messages = {("retained", each["id"], each["user"]) for each in cluster.messages(END - RETAIN_S, END)}
    for kept in cluster.when_sealed("GET", "/v1/cases").json():
        case = cluster.when_sealed("GET", f"/v1/case?group={kept['group']}&version={kept['version']}&kept=true").json()
        messages |= {(kept["version"], each["id"], each["user"]) for each in case["messages"]}
    return members, messages


def without(person, members, messages):
    def is_they(version, label, *others):
        name = person.names[version - 1]
        return name in others or (label == name and not set(others) - {each for each in others if "nick" in each})

    return (
        {each for each in members if not is_they(*each)},
        {each for each in messages if not each[1].startswith(person.mark)},
    )


def erase(cluster, name, at=None):
    answer = wait_for(
        lambda: (a := cluster.call("POST", "/v1/erasures", {"name": name, "at": at})).status != 503 and a, ""
    )
    assert answer.status == 200 or (answer.status == 409 and b"nothing was erased" in answer.body), answer.body
    return answer.json() if answer.status == 200 else None


@pytest.mark.parametrize(("seed", "like_irc"), [(2, False), (7, False), (19, False), (5, True), (6, True), (18, False)])
def test_an_erasure_takes_all_of_one_person_and_nothing_of_anybody_else(seed, like_irc):
    """Once aliases have lapsed, the cluster may say that it is in doubt. A time for each name then settles it."""
    (people, periods), rng = history(seed, like_irc), random.Random(seed)
    with rig(3, clock=START, lanes=3, retain_s=RETAIN_S) as cluster:
        play(cluster, people, periods, rng)
        for person in rng.sample(people, 3):
            before, period = seen(cluster), rng.randrange(PERIODS)
            wanted = without(person, *before)
            assert len(before[0] - wanted[0]) == PERIODS
            words = [name for name in person.names if name not in GUESTS]
            words += [f"{person.mark}nick{period // 3}"] * (person.has_nick and not like_irc)
            erased = erase(cluster, rng.choice(words)) if words else None
            now = seen(cluster)
            if not erased:
                assert now == before
            elif not erased["shared_names"]:
                assert now == wanted
            for period in rng.sample(range(PERIODS), PERIODS):
                assert all(kept <= left for kept, left in zip(wanted, now, strict=True))
                if any(each[0] == period + 1 for each in now[0] - wanted[0]):
                    assert erase(cluster, person.names[period], START + period * PERIOD_S + 450)
                    now = seen(cluster)
            assert now == wanted
            assert files_with(cluster.directory, person.mark + "id", person.mark + "n") == []


def test_a_restore_from_before_the_erasures_takes_the_same_people_and_nobody_else(tmp_path):
    (people, periods), rng = history(5, like_irc=True), random.Random(5)
    with rig(1, clock=START, lanes=3, retain_s=RETAIN_S) as old:
        play(old, people, periods, rng)
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        wanted, chosen = seen(old), rng.sample(people, 2)
        for person in chosen:
            wanted = without(person, *wanted)
            while left := seen(old)[0] - wanted[0]:
                period = max(left)[0] - 1
                assert erase(old, person.names[period], START + period * PERIOD_S + 450)
                assert max(left) not in seen(old)[0]
        assert seen(old) == wanted
        shoal("backup", "--out", tmp_path / "later", "--cluster", old.directory)  # which records them in the first
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1) as new:
        assert [(now - kept, kept - now) for now, kept in zip(seen(new), wanted, strict=True)] == [(set(), set())] * 2
        assert files_with(new.directory / "n0", *(each.mark + end for each in chosen for end in ("id", "n"))) == []
