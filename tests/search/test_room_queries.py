"""A query of ordinary rooms is answered on one node, as the whole team would answer it, and waits its turn."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

import msgspec

from shoal.refresh.progress import WATCHER
from shoal.refresh.queries import Queries
from shoal.refresh.result import Result
from shoal.search.room_queries import RelaysHeard
from tests.search.test_equals_scan import ROOMS, Chat, wait_for_review
from tests.support.cluster import rig
from tests.support.crews import posting
from tests.support.scripted import END, START


def test_one_node_answers_as_the_team_does(tmp_path, monkeypatch):
    """The node n1 takes no records for itself, so its queries go to the team."""
    (tmp_path / "sitecustomize.py").write_text(
        "import sys, shoal.search.room_queries as r\n"
        "usual = r.RoomQueries.answer\n"
        "async def answer(self, job): return job if self._name == 'n1' else await usual(self, job)\n"
        "r.RoomQueries.answer = answer"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    chat, crew = Chat(7), posting(0, "crew")
    random.Random(7).shuffle(records := [*chat.period(START), *chat.period(END), *crew])
    with rig(3, clock=float(START), lanes=4) as cluster:
        cluster.save(records[200:])
        cluster.close_through(END + 900)
        wait_for_review(cluster, END + 900)
        cluster.save(records[:200])
        for start, rooms in (START, [crew[0]["room"], ROOMS[0]]), (END, ROOMS[1:2]), (START + 400, ROOMS):
            body = {"from": start, "to": start + 900, "rooms": rooms}
            alone, team = (cluster.when_sealed("POST", "/v1/queries", body, node=each).json() for each in ("n0", "n1"))
            assert alone["cost"]["hops"] == 0 < team["cost"]["hops"]
            listed = [each for each in cluster.messages(start, start + 900) if each["room"] in rooms]
            assert (alone["messages"], alone["users"]) == (len(listed), len({each["user"] for each in listed}))
            for field in "rooms", "other_names", "nicks", "held_since", "read_through":
                assert alone[field] == team[field], field
            assert [each["members"] for each in alone["groups"]] == [each["members"] for each in team["groups"]]
            assert alone["groups"] or start > START
            for field in "windows", "open_windows", "relays", "clock_findings", "copies_from":
                assert alone["coverage"][field] == team["coverage"][field], field


async def test_equal_queries_share_an_answer_only_until_it_has_begun_to_read(monkeypatch):
    turn, reading, may_end, read, told = asyncio.Semaphore(0), asyncio.Event(), asyncio.Event(), [], asyncio.Event()

    @contextlib.asynccontextmanager
    async def in_turn(_):
        await turn.acquire()
        yield

    async def answer(question, *_):
        read.append(question.rooms)
        number = len(read)
        reading.set()
        await may_end.wait()
        return number

    def ask(room):
        return asyncio.create_task(queries.answer(0, 900, (room,), allow_missing=False))

    decode = msgspec.msgpack.decode
    monkeypatch.setattr(
        msgspec.msgpack, "decode", lambda data, type: decode(data, type=int if type is Result else type)
    )
    queries = Queries(*[SimpleNamespace()] * 8, in_turn)
    monkeypatch.setattr(queries, "_answer", answer)
    WATCHER.set(lambda progress: progress.waiting == 2 and told.set())
    first, second, third, other = map(ask, "aaab")
    await told.wait()
    first.cancel()
    other.cancel()
    await asyncio.wait([first, other])
    turn.release()
    await reading.wait()
    later = ask("a")
    turn.release()
    may_end.set()
    assert await asyncio.gather(second, third, later) == [1, 1, 2] and read == [("a",), ("a",)]


def test_the_relays_that_lanes_have_heard_add_up_exactly():
    rng, relays = random.Random(0), [f"r{number}" for number in range(40)]
    lanes = [
        {float(ts): set(rng.sample(relays, rng.choice([1, 20, 39]))) for ts in rng.sample(range(9), 5)} for _ in "abc"
    ]
    sent = (msgspec.msgpack.decode(msgspec.msgpack.encode(RelaysHeard.of([e])), type=RelaysHeard) for e in lanes)
    whole = RelaysHeard.of(each.by_slot() for each in sent)
    expected = {(ts, relay) for lane in lanes for ts, some in lane.items() for relay in some}
    assert {(ts, relay) for ts, some in whole.by_slot().items() for relay in some} == expected
    assert whole.lacks and whole.having
