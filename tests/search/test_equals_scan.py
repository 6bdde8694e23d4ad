"""A search gives what a plain scan of the listed messages would, whatever the relays and the nodes have done."""

import random
import re
from collections import Counter
from itertools import pairwise
from urllib.parse import urlencode

import pytest

import shoal as library
from shoal.records.keywords import keyword_hash, keywords
from shoal.search.indexing import KIND
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting

PERIOD_S, WINDOW_S = 900, 150
WORDS = ["free", "FR3E", "nitro", "n1tr0", "nitrogen", "scam", "scamper", "gift", "card", "hello", "there", "friend"]
LINKS = [
    "https://evil.example/a/b",
    "http://x.evil.example/a",
    "evil.example/ab",
    "http://bank@evil.example",
    "devil.example/a",
]
TERMS = [*WORDS, "evil.example", "evil.example/a", "x.evil.example", '"free nitro"', '"gift card hello"', "absent"]
ROOMS, RELAYS = ["#a", "#b", "#c d"], ["r0", "r1", "r2", "r3", "r4"]


class Chat:
    """People take and free names, and relays cut, delay and misname what they say. One relay's clock is slow."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.names, self.free = [[f"user{n}"] for n in range(25)], [f"guest{n}" for n in range(8)]
        self.errors = {relay: rng.uniform(-0.7, 0.7) for relay in RELAYS} | {"slow": -rng.choice([40, 200])}

    def period(self, start):
        rng, records = self.rng, []
        edges = [start + WINDOW_S * rng.randrange(1, 6) + rng.uniform(-1, 1) for _ in range(40)]
        for number, ts in enumerate(sorted([*edges, *(start + rng.uniform(2, PERIOD_S - 2) for _ in range(260))])):
            names = rng.choice(self.names)
            if rng.random() < 0.08:
                records += self._renamed(names, ts)
            records += self._said(names, ts + rng.random(), f"{start}-{number}" if rng.random() < 0.9 else f"{start}")
        return records

    def _renamed(self, names, ts):
        old, new = names[-1], self.free.pop(0)
        names.append(new)
        frees = self.rng.random() < 0.6
        self.free.append(old if frees else f"other{ts:.0f}")
        aliases = [{"user": new, "same_as": old}, *[{"user": old, "same_as": old}] * frees]
        return [each | self._seen(relay, ts) for relay in self.rng.sample(RELAYS, 2) for each in aliases]

    def _said(self, names, ts, id):
        rng = self.rng
        text = " ".join([*rng.choices(WORDS, k=rng.randint(4, 7)), *rng.choices(LINKS, k=rng.random() < 0.3)])
        said = {"id": id, "user": names[-1], "room": rng.choice(ROOMS), "text": text, "nick": names[-1].title()}
        copies = [said | self._seen(relay, ts) for relay in [*rng.sample(RELAYS, 3), *["slow"] * (rng.random() < 0.3)]]
        if (chance := rng.random()) < 0.25:
            copies[0]["text"] = text[: rng.randrange(len(text) // 2, len(text))]
        if 0.15 <= chance < 0.4:
            copies[0]["user"] = rng.choice(names[-3:])
        if 0.4 <= chance < 0.45:
            copies += [each | {"text": f"edited {text}", "ts": each["ts"] + 20} for each in copies]
        return copies

    def _seen(self, relay, ts):
        return {"relay": relay, "ts": round(ts + self.errors[relay], 3)}


def is_found_by(term, keyword):
    host, _, path = keyword.rpartition("@")[2].partition("/")
    is_below = f".{host}".endswith(f".{term}") or f"{host}/{path}/".startswith(f"{term}/")
    return keyword_hash(term) == keyword_hash(keyword) or ("." in term and is_below)


def scan(listed, q="", user=None, room=None, **_):
    def has(words, phrase):
        starts = range(len(words) - len(phrase) + 1)
        return any(all(map(is_found_by, phrase, words[start:])) for start in starts)

    phrases = [keywords(each) for each in re.findall(r'"[^"]*"|\S+', q)]
    theirs = (each for each in listed if user in (None, each["user"]) and room in (None, each["room"]))
    return [each for each in theirs if all(has(keywords(each["text"]), phrase) for phrase in phrases)]


def ask(cluster, call, node="n0", **given):
    answer = cluster.when_sealed("GET", f"/v1/{call}?{urlencode(given)}", node=node)
    assert answer.status == 200, answer.body
    return answer.json()


def as_counts(messages):
    return Counter(tuple(sorted(each.items())) for each in messages)


def check_search(cluster, node, listed, given):
    expected, found = scan(listed, **given), ask(cluster, "search", node, **given)
    pages = [found]
    while pages[-1]["next"]:
        pages.append(ask(cluster, "search", node, **given, before=pages[-1]["next"]))
    messages, (start, bin_s, counts) = [each for page in pages for each in page["messages"]], found["timeline"].values()
    assert as_counts(messages) == as_counts(expected), given
    assert {page["total"] for page in pages} == {len(expected)}, given
    assert all(len(page["messages"]) == given["limit"] for page in pages[:-1])
    assert all(newer["ts"] >= older["ts"] for newer, older in pairwise(messages))
    assert found["first"] == (messages[-1] if messages else None)
    assert +Counter(dict(enumerate(counts))) == Counter((each["ts"] - start) // bin_s for each in expected)
    for busiest, field in ("people", "user"), ("rooms", "room"):
        ranked = sorted(Counter(each[field] for each in expected).items(), key=lambda each: (-each[1], each[0]))
        if found["busiest_capped"]:
            assert Counter(found[busiest]) <= Counter(dict(ranked)), given
        else:
            assert list(found[busiest].items()) == ranked[:20], given
    return len(expected)


def check_account(cluster, node, listed, person):
    theirs, found = scan(listed, user=person), ask(cluster, "account", node, name=person)
    times = sorted(each["ts"] for each in theirs)
    assert (found["messages"], found["first_seen"], found["last_seen"]) == (len(theirs), times[0], times[-1])
    assert found["rooms"] == Counter(each["room"] for each in theirs)
    assert set(found["nicks"]) <= {each["nick"] for each in theirs} and as_counts(found["recent"]) <= as_counts(theirs)
    assert [each["ts"] for each in found["recent"]] == times[::-1][:50]


def check_conversation(cluster, node, listed, example):
    def said(messages):
        return sorted((each["ts"], each["id"], each["text"]) for each in messages)

    room = said(scan(listed, room=example["room"]))
    found = ask(cluster, "conversation", node, **{field: example[field] for field in ("room", "ts", "id")}, around=5)
    place = room.index(*said([example]))
    assert said(found["messages"]) == room[max(place - 5, 0) : place + 6]


def check(cluster, rng, nodes):
    whole = ask(cluster, "search", q="absent")
    first, last = max(whole["from"], START), whole["to"]
    part = {"from": (start := rng.uniform(first, last - 400)), "to": rng.uniform(start + 300, last)}
    for span in {}, part:
        listed = cluster.messages(*(span.get(edge, whole[edge]) for edge in ("from", "to")))
        assert check_search(cluster, "n0", listed, span | {"limit": 1000}) == len(listed) > 20
        for number in range(12):
            example, given = rng.choice(listed), span | {"limit": rng.choice([150, 1000])}
            given |= {"q": " ".join(rng.sample(TERMS, rng.choice([1, 1, 2])))} if number % 4 else {}
            given |= {"user": example["user"], "limit": 15} if number % 3 == 0 else {}
            given |= {"room": example["room"]} if rng.random() < 0.3 else {}
            check_search(cluster, rng.choice(nodes), listed, given)
        if not span:
            for example in rng.sample(listed, 2):
                check_account(cluster, rng.choice(nodes), listed, example["user"])
                check_conversation(cluster, rng.choice(nodes), listed, example)


def wait_for_review(cluster, end):
    """The table of clocks then stays as it is between a listing and the searches that are compared with it."""
    wait_for(lambda: ask(cluster, "search", q="absent")["coverage"]["measured_to"] >= end, "the clocks to be measured")


def test_before_any_refresh_has_measured_the_clocks():
    with rig(2, clock=float(START), lanes=4) as cluster:
        cluster.save(Chat(4).period(START))
        cluster.close_through(START + PERIOD_S - WINDOW_S)
        check(cluster, random.Random(4), cluster.names)


def index_everything(folder, monkeypatch, more=""):
    """Nodes then index a few messages as they would many, and take a block's ready sums wherever they can."""
    (folder / "sitecustomize.py").write_text(
        "from shoal.search import index, indexed, indexing\n"
        f"indexing.LEAST_RECORDS = index.LEAST_SUMMED_ROWS = index.FREQUENT = indexed.MOST_ROWS = 2\n{more}"
    )
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")


def wait_for_index(cluster, end):
    """Until some lane has a block with the slot before this time. The others may be at any stage."""
    last = f"-{end // WINDOW_S - 1}-"
    wait_for(lambda: any(last in each.name for each in cluster.directory.rglob(f"{KIND}-*")), "the row index")


@pytest.mark.parametrize("summed_from", [2, 1 << 16])
def test_with_ids_that_others_use_again_far_apart(summed_from, tmp_path, monkeypatch):
    """Each hour's log numbers its lines anew. In the last, one line also has a copy under another name."""
    index_everything(tmp_path, monkeypatch, f"indexed.MOST_ROWS = {summed_from}")
    hours = range(START, START + 3 * 3600, 3600)
    said = [sighting(n, hour + 1 + 60 * n, f"user{hour}-{n}", "nitro") for hour in hours for n in range(59)]
    renamed = [{"user": f"away{n}", "same_as": said[-1]["user"], "ts": said[-1]["ts"] - 5} for n in range(3)]
    copies = [said[-1] | {"user": f"away{n}", "relay": f"other{n}"} for n in range(3)]
    with rig(1, clock=float(START), lanes=3) as cluster:
        for end in range(START + PERIOD_S, hours.stop + 1, PERIOD_S):
            cluster.save(each for each in (*said, *renamed, *copies) if end - PERIOD_S <= each["ts"] < end)
            cluster.close_through(end)
        wait_for_review(cluster, hours.stop)
        wait_for_index(cluster, hours.stop)
        listed = cluster.messages(START, hours.stop)
        for given in {"limit": 20}, {"limit": 1000}, {"limit": 20, "q": "nitro"}:
            assert check_search(cluster, "n0", listed, given) == len(said)


def test_a_node_makes_its_index_only_once_it_has_the_memory(tmp_path, monkeypatch):
    (is_short := tmp_path / "short").touch()
    small = f"""
import os, shoal.runtime.memory as memory
memory.free_bytes = lambda *_: (-1 if os.path.exists({str(is_short)!r}) else 1) << 30
indexing.NoMemory.__init__ = lambda _: open({str(tmp_path / "refused")!r}, "w").close()
indexing.LOOK_EVERY_S = 0.2
"""
    index_everything(tmp_path, monkeypatch, small)
    with rig(1, clock=float(START), lanes=1) as cluster:
        cluster.save(Chat(4).period(START))
        cluster.close_through(START + PERIOD_S)
        wait_for((tmp_path / "refused").exists, "the want of memory")
        check(cluster, random.Random(4), cluster.names)
        assert not list(cluster.directory.rglob(f"{KIND}-*"))
        is_short.unlink()
        wait_for_index(cluster, START + PERIOD_S)


@pytest.mark.parametrize(("seed", "is_indexed"), [(1, False), (2, True)])
def test_with_renames_late_records_an_erasure_a_dead_node_and_expiry(seed, is_indexed, tmp_path, monkeypatch):
    chat, rng, late = Chat(seed), random.Random(seed), []
    if is_indexed:
        index_everything(tmp_path, monkeypatch, "indexing.SIZES = 12, 4, 1")
    with rig(4, clock=float(START), lanes=5, retain_s=4 * PERIOD_S) as cluster:

        def next_period(start):
            records = chat.period(start)
            rng.shuffle(records)
            cluster.save([*late, *records[100:]])
            late[:] = records[:100]
            cluster.close_through(start + PERIOD_S)
            wait_for_review(cluster, start + PERIOD_S)
            if is_indexed:
                wait_for_index(cluster, start + PERIOD_S)

        for start in range(START, START + 3 * PERIOD_S, PERIOD_S):
            next_period(start)
        cluster.save(late)  # these wait in open windows
        check(cluster, rng, cluster.names)

        erased = next(names[-1] for names in chat.names if len(names) > 1)
        assert ask(cluster, "account", name=erased)["messages"]
        library.Client(cluster.directory).erase(erased, at=START + 3 * PERIOD_S - 1)
        cluster.kill("n3")
        check(cluster, rng, cluster.names[:3])

        for start in range(START + 3 * PERIOD_S, START + 7 * PERIOD_S, PERIOD_S):
            next_period(start)
        assert ask(cluster, "search")["from"] > START
        check(cluster, rng, cluster.names[:3])
