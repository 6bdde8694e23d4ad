"""A search for a tag finds the messages of which any copy has it, with or without the row index."""

import random

import pytest

import shoal as api
from shoal.search.indexing import KIND
from tests.search.test_equals_scan import ask, index_everything, wait_for_index
from tests.support.cluster import call, rig, shoal, wait_for
from tests.support.scripted import END, START, chatter, sighting

TAGS = "net:quincunx", "image:Xylograph", "image:xylograph"


@pytest.mark.parametrize("is_indexed", [False, True])
def test_whichever_copy_has_the_tag_and_however_late_it_comes(is_indexed, tmp_path, monkeypatch):
    rng, said = random.Random(0), [each | {"relay": "r0"} for each in chatter(240)]
    said = [each | {"text": f"{each['text']} {rng.choice(['odd', 'even'])}"} for each in said]
    tags = {each["id"]: sorted(rng.sample(TAGS, rng.choice([0, 0, 1, 2]))) for each in said}
    copies = [each | {"relay": f"r{1 + TAGS.index(tag)}", "tags": [tag]} for each in said for tag in tags[each["id"]]]
    rng.shuffle(copies)
    join = {"ts": START + 5, "room": "#room0", "user": "lurker", "kind": "join", "tags": list(TAGS)}
    rename = {"ts": START + 400, "user": "user3", "same_as": "user4"}
    if is_indexed:
        index_everything(tmp_path, monkeypatch, "indexing.SIZES = 12, 4, 1")

    def check():
        for tag, more in [*((tag, {}) for tag in TAGS), (TAGS[0], {"q": "odd"}), (TAGS[1], {"room": "#room3"})]:
            expected = [e for e in said if tag in tags[e["id"]] and more.get("room") in (None, e["room"])]
            expected = sorted((e for e in expected if e["text"].endswith(more.get("q", ""))), key=lambda e: -e["ts"])
            found = ask(cluster, "search", tag=tag, limit=10, **more)
            assert found["total"] == len(expected) > 5, (tag, more)
            assert [(e["ts"], e["tags"]) for e in found["messages"]] == [
                (e["ts"], tags[e["id"]]) for e in expected[:10]
            ]
        assert ask(cluster, "search", tag="net:")["total"] == 0
        assert ask(cluster, "search")["total"] == len(said)

    with rig(1, clock=float(START), lanes=1) as cluster:
        cluster.save([*said, *copies[40:], join, rename])
        cluster.close_through(END)
        if is_indexed:
            wait_for_index(cluster, END)
        cluster.save(copies[:40])
        check()
        cluster.close_through(END + 150)
        check()

        where, (newest,) = (
            ("--cluster", cluster.directory),
            api.Client(cluster.directory).search(tag=TAGS[0], limit=1).messages,
        )
        around = ask(cluster, "conversation", room=newest.room, ts=newest.ts, id=newest.id)
        assert around["messages"][around["anchor"]]["tags"] == tags[newest.id]
        assert all(e.get("tags", []) == tags[e["id"]] for e in ask(cluster, "account", name="user7")["recent"])
        assert TAGS[0] in shoal("search", "--tag", TAGS[0], *where).stdout
        refused = call(cluster.url("n0"), "GET", f"/v1/search?tag={TAGS[0]}", token=cluster.local.tokens["analyst"])
        audit = shoal("audit", "--json", *where).stdout
        assert refused.status == 403 and "/v1/search?" in audit and "quincunx" not in audit


@pytest.mark.parametrize("summed_from", [2, 1 << 16])
def test_the_tagged_copy_is_in_a_block_and_the_counted_one_in_a_slot_with_none(summed_from, tmp_path, monkeypatch):
    index_everything(tmp_path, monkeypatch, f"indexing.LEAST_RECORDS = 100\nindexed.MOST_ROWS = {summed_from}")
    said = [sighting(f"p{n}", END - 0.3, f"raider{n}", relay="r1") for n in range(12)]
    tagged = [each | {"relay": "r2", "ts": END + 0.2, "tags": [TAGS[0]]} for each in said]
    later = [each | {"tags": [TAGS[0]]} for each in chatter(120, END + 10, END + 900)]
    later += (sighting(f"p{n}", END + 500, f"other{n}") | {"tags": [TAGS[0]]} for n in range(6))  # ids used again
    with rig(1, clock=float(START), lanes=1) as cluster:
        cluster.save(said)
        cluster.close_through(END)
        cluster.save([*tagged, *later])
        cluster.close_through(END + 1800)
        wait_for(lambda: any(cluster.directory.rglob(f"{KIND}-*")), "the row index")
        assert ask(cluster, "search", tag=TAGS[0], limit=1)["total"] == len(said) + len(later)
