"""Every kind of answer, against one drawn truth, holder by holder."""

import random
from collections import defaultdict
from typing import NamedTuple

import pytest

from tests.identity.test_far_clocks import NOON
from tests.search.test_equals_scan import wait_for_review
from tests.search.test_holders import get
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import sighting

PEOPLE, END = 30, NOON + 3 * 3600
ERRORS = {"a": 0, "b": 0, "c": 0, "slow": -60}


class Said(NamedTuple):
    id: str
    ts: int
    person: int
    name: str
    text: str

    def by(self, relay, ts):
        return sighting(self.id, ts, self.name, self.text, relay=relay)


def drawn(seed):
    """People speak and rename. Another often takes the name that one leaves, in the same second or later."""
    rng, names, free = random.Random(seed), [f"first{n}" for n in range(PEOPLE)], []
    said, aliases, changed = [], [], [0] * PEOPLE

    def say(ts, person):
        said.append(Said(f"m{len(said)}", ts, person, names[person], f"w{len(said)} {rng.choice(['prize', *'abcd'])}"))

    def rename(ts, person, new):
        aliases.extend({"ts": ts, "user": name, "same_as": names[person]} for name in (new, names[person]))
        free.append(names[person])
        names[person], changed[person] = new, ts

    for ts in range(NOON + 100, END - 100, 15):
        one, other = rng.sample(range(PEOPLE), 2)
        say(ts, one)
        if rng.random() < 0.1 and ts - max(changed[one], changed[other]) > 200:
            rename(ts + 5, one, f"name{ts}")
            rename(ts + rng.choice([5, 10]), other, free.pop())
    return said, aliases


def holders(messages):
    """The ids of each person's messages."""
    ids = defaultdict(set)
    for each in messages:
        person, id_ = (each.person, each.id) if isinstance(each, Said) else (each["user"], each["id"])
        ids[person].add(id_)
    return set(map(frozenset, ids.values()))


def play(cluster, said, aliases):
    """A node is added, a backlog comes with new stamps while a node is paused, and the horizon changes."""
    for period, start in enumerate(range(NOON, END, 900)):
        for relay, error in ERRORS.items():
            cluster.save(each.by(relay, each.ts + error) for each in said if start <= each.ts < start + 900)
            cluster.save(e | {"relay": relay, "ts": e["ts"] + error} for e in aliases if start <= e["ts"] < start + 900)
        if period == 1:
            cluster.join("n3")
        if period == 3:
            cluster.save(each | {"relay": "held"} for each in aliases if each["ts"] < NOON + 900)
        if period in (5, 8):
            backlog = (each for each in said if start - 3600 <= each.ts < start - 1800)
            cluster.save(each.by("held", start + 5 + n / 100) for n, each in enumerate(backlog))
        if period == 5:
            cluster.pause("n2")
        if period == 8:
            cluster.close_through(start + 150)
            shoal("settings", "--cluster", cluster.directory, "--horizon", 3600)
        cluster.close_through(start + 900)
        wait_for_review(cluster, start + 900)
        cluster.resume("n2")


@pytest.mark.parametrize("seed", [1])
def test_every_answer_has_the_true_messages_and_people(seed):
    said, aliases = drawn(seed)
    prizes = [each for each in said if "prize" in each.text]

    def is_true(result):
        own = [each for each in said if result["from"] <= each.ts < result["to"]]
        return (result["messages"], result["users"]) == (len(own), len(holders(own)))

    def newest_versions():
        numbers = {e["to"]: e["version"] for e in get(cluster, "results", limit=1000)["versions"][::-1]}
        return [get(cluster, f"results/{number}") for number in numbers.values()]

    with rig(3, clock=float(NOON), lanes=3) as cluster:
        cluster.call("POST", "/v1/watches", {"text": "prize", "reason": "A test"})
        play(cluster, said, aliases)
        wait_for(lambda: all(map(is_true, newest_versions())), "the newest versions to be true")
        assert is_true(cluster.query(NOON, END))
        assert holders(cluster.messages(NOON, END)) == holders(said)
        long_result(cluster, lambda result: result["to"] == END and is_true(result))
        assert shoal_json("verify", "--long", "--cluster", cluster.directory)["ok"]
        assert holders(get(cluster, "search", q="prize", limit=1000)["messages"]) == holders(prizes)
        for each in get(cluster, "conversation", room="#docks", ts=NOON + 1000, around=4)["messages"]:
            (theirs,) = (ids for ids in holders(said) if each["id"] in ids)
            assert holders(get(cluster, "account", name=each["user"])["recent"]) == {theirs}
        wait_for(
            lambda: (it := get(cluster, "watches"))["searched_through"] > said[-1].ts and not it["unsearched"],
            "the watch",
        )
        (watch,) = get(cluster, "watches")["watches"]
        assert watch["total"] == len(prizes)
        matches = get(cluster, f"watches/{watch['id']}")["matches"]
        shown = {(each["id"], each["user"]) for match in matches for each in match["messages"]}
        assert shown and shown <= {(each["id"], each["user"]) for each in cluster.messages(NOON, END)}
