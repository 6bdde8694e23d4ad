"""Derived files only save time: no answer depends on them, and they keep nothing that has expired or been erased."""

import contextlib
import random
import shutil

import pytest

from shoal.records.keywords import keyword_hash
from shoal.windows.derived import read_sections
from shoal.windows.segments.postings import postings_of
from shoal.windows.segments.terms import Terms
from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting

HOUR = 3600
NOW = START + 2 * HOUR + 900
NICKS = {"ann": ["acct-a"], "guest": ["acct-b", "acct-c", "acct-d"], "old": ["acct-e"], "acct-f": ["acct-a"], "x": []}


def segments(cluster):
    return sorted(cluster.directory.glob("n*/derived/segment*[0-9a-f]"))


def nodes_indexing(cluster, terms):
    sections = ((path, read_sections(path, None)) for path in segments(cluster))
    return {path.parts[-3] for path, found in sections if found and postings_of(terms.fingerprints(), found[1:])}


def word(text):
    return Terms(words=[keyword_hash(text)])


def until_indexed(cluster):
    for text in "firstword", "lateword", "secondword", "thirdword", "lastword":
        wait_for(lambda text=text: len(nodes_indexing(cluster, word(text))) == 3, f"every node to index {text}")


@pytest.fixture
def cluster():
    def said(user, nick, ts, text):
        return sighting(text, ts, user, text=text) | {"nick": nick}

    with rig(3, lanes=2, clock=START, retain_s=4 * HOUR) as cluster:
        renamed = {"ts": START + 5, "user": "acct-f", "same_as": "acct-a"}
        cluster.close_through(START + 750)
        cluster.save([*chatter(600), *bots(1), renamed, said("acct-b", "Guest", START + 800, "firstword")])
        for ts, user, nick, text in (
            (START + 3000, "acct-a", "Ann", "secondword"),
            (START + HOUR + 1, "acct-c", "GUEST", "thirdword"),
            (NOW - 100, "acct-d", "guest", "lastword"),
        ):
            cluster.close_through(ts // 150 * 150)
            cluster.save([said(user, nick, ts, text), said("acct-a", "ann", ts, f"again{ts}")])
        assert cluster.save([said("acct-e", "Old", START + 1000, "lateword")])["late"] == 1
        cluster.close_through(NOW)
        cluster.latest(lambda result: result["to"] == NOW)
        until_indexed(cluster)
        yield cluster


def assert_right_answers(cluster, node):
    for nick, people in NICKS.items():
        assert cluster.when_sealed("GET", f"/v1/lookup?user={nick}", node=node).json()["people"] == people
    result = cluster.query(START, END, node)
    assert (result["messages"], member_lists(result)) == (3001 + len(bots(1)), [bot_names(0)])
    case = cluster.when_sealed("GET", f"/v1/case?version=1&group={result['groups'][0]['id']}", node=node).json()
    assert sorted(each["id"] for each in case["messages"]) == sorted(each["id"] for each in bots(1))


def test_deleting_or_damaging_every_derived_file_changes_no_answer(cluster):
    assert_right_answers(cluster, "n0")
    another, noise = segments(cluster)[0].read_bytes(), random.Random(0).randbytes(40)
    for turn, damage in enumerate([lambda whole: whole[:-40] + noise, lambda whole: whole[:60], lambda _: another]):
        for path in cluster.directory.glob("n*/derived/*"):
            with contextlib.suppress(FileNotFoundError):
                path.write_bytes(damage(path.read_bytes()))
        assert_right_answers(cluster, f"n{turn}")
        for folder in cluster.directory.glob("n*/derived"):
            shutil.rmtree(folder, ignore_errors=True)
        assert_right_answers(cluster, f"n{turn}")
        cluster.save([sighting(f"turn{turn}", NOW + 150 * turn + 5)])
        cluster.close_through(NOW + 150 * (turn + 1))
        until_indexed(cluster)
    assert shoal_json("verify", "--cluster", cluster.directory, "--version", 1)["ok"]
    cluster.kill("n0")
    assert_right_answers(cluster, "n1")


def test_segments_lose_what_is_erased_and_what_expires(cluster):
    theirs = Terms(["acct-a"], ["ann"], words=[keyword_hash("secondword")])
    assert cluster.when_sealed("POST", "/v1/erasures", {"name": "ann"}).json()["messages"] == 4
    assert not nodes_indexing(cluster, theirs)

    for text in "firstword", "lateword":
        wait_for(lambda text=text: len(nodes_indexing(cluster, word(text))) == 3, "the others to be indexed again")
    cluster.close_through(later := START + 4 * HOUR + 2700)
    cluster.save([sighting("next", later + 1)])
    cluster.close_through(later + 900)
    for text in "firstword", "lateword":
        wait_for(lambda text=text: not nodes_indexing(cluster, word(text)), f"{text} to expire")
    wait_for(lambda: len(nodes_indexing(cluster, word("lastword"))) == 3, "the rest to stay")
    assert cluster.when_sealed("GET", "/v1/lookup?user=guest").json()["people"] == ["acct-c", "acct-d"]
