"""Searches on a live cluster whose refresh does not end. Whole nodes are simulated, so the times are exact."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from shoal.reading import steps
from shoal.reading.snapshots import SETTLING_S
from shoal.reading.steps import MOST_IN_THREAD, MOST_UNHELD, StepRunner, Steps
from shoal.refresh.twin_keys import TwinKeys
from shoal.refresh.work.precedence import LONGEST_WAIT_S
from shoal.search import indexing
from shoal.search.lane_search import LaneSearch
from shoal.windows.settings import Settings
from tests.simulation.loop import VirtualLoop
from tests.simulation.test_overload import starved
from tests.simulation.weather import Storm, in_force
from tests.simulation.whole.checker import label
from tests.simulation.whole.world import World

SETTINGS = Settings(lanes=3, window_s=20, every_s=20, horizon_s=40, grace_s=0.5)
READS = "search?q=okapi", "search?room=zoo", "search?user=ann", "account?name=ann", "account/leads?name=ann"


def perform(script):
    async def play(world):
        await asyncio.sleep(60 + 5 - world.wall() % SETTINGS.every_s)
        await script(world)

    World(0, SETTINGS, 3, reducers=3).run(play)


async def say(world, count=1, ago_s=0):
    ts, ids = round(world.wall()) - ago_s, [label("msg", len(world.promises.sent) + number) for number in range(count)]
    said = [{"id": id, "ts": ts, "relay": "r0", "room": "zoo", "user": "ann", "text": "an okapi"} for id in ids]
    world.promises.sent.update(zip(ids, said, strict=True))
    assert (await world.insist("POST", "records", b"\n".join(map(msgspec.json.encode, said)))).status == 200
    return ts


async def until(condition, within_s=120):
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(0.1)


async def until_searched(world, ts):
    """Until the default range has this time."""
    await until(lambda: world.wall() > SETTINGS.end_after(ts) + SETTINGS.grace_s + SETTLING_S)


def loads(world):
    return [node.keeper.load for node in world.ready()]


@pytest.fixture
def hold(monkeypatch):
    """While it `is_on`, no keys are read for the search for twins, as when a refresh leaves that no core."""
    hold, keys_of = SimpleNamespace(is_on=False), TwinKeys.of

    async def held(self, source):
        await until(lambda: not hold.is_on, None)
        return await keys_of(self, source)

    monkeypatch.setattr(TwinKeys, "of", held)
    return hold


def freeze(world, is_on=True):
    for machine in world.machines.values():
        machine.frozen_children = int(is_on)


@pytest.mark.parametrize("is_starved", [False, True])
def test_a_message_that_was_just_sealed_is_found_and_the_answer_says_what_it_lacks(hold, is_starved):
    async def script(world):
        ts = await say(world)
        freeze(world)
        hold.is_on = True
        with starved(world) if is_starved else contextlib.nullcontext():
            await until_searched(world, ts)
            await until(lambda: all(each.is_refreshing and each.is_shedding == is_starved for each in loads(world)))
            for path in *READS, f"conversation?room=zoo&ts={ts}":
                answer = await world.call("GET", path, patience_s=10)
                assert answer and answer.status == 200, path
                assert answer.json()["coverage"]["clocks_capped"], path
                assert b"an okapi" in answer.body or "leads" in path
            assert not await world.call("POST", "made-groups/preview", {"q": "okapi"}, patience_s=10)
            assert all(each.is_refreshing for each in loads(world))
        freeze(world, False)
        hold.is_on = False
        await until(lambda: world.promises.history.head.reviewed > ts and not any(e.is_swamped for e in loads(world)))
        found = (await world.insist("GET", READS[0])).json()
        assert (found["total"], found["coverage"]["clocks_capped"]) == (1, False)

    perform(script)


def test_a_search_beside_a_refresh_has_the_findings_that_come_in_time():
    async def script(world):
        ts = await say(world)
        freeze(world)
        await until_searched(world, ts)
        assert all(each.is_refreshing for each in loads(world))
        found = (await world.call("GET", READS[0])).json()
        assert (found["total"], found["coverage"]["clocks_capped"]) == (1, False)

    perform(script)


@pytest.mark.parametrize("state", ["is_refreshing", "is_shedding"])
def test_the_row_index_gives_way_but_not_for_good(state, monkeypatch):
    """A node that sheds work makes it only once somebody searches."""
    monkeypatch.setattr(indexing, "LEAST_RECORDS", 2)

    async def script(world):
        def is_indexed():
            return any(node.keeper.derived.held(indexing.KIND) for node in world.ready())

        await say(world, 3)
        monkeypatch.setattr(type(loads(world)[0]), state, property(lambda _: True, lambda *_: None))
        await asyncio.sleep(LONGEST_WAIT_S - 5)
        assert not is_indexed()
        if state == "is_shedding":
            await asyncio.sleep(3 * LONGEST_WAIT_S)
            assert not is_indexed()
            await world.call("GET", READS[0])
        await until(is_indexed, LONGEST_WAIT_S)

    perform(script)


@pytest.fixture
def blocks(monkeypatch):
    """The start of each block that has been made."""
    monkeypatch.setattr(indexing, "LEAST_RECORDS", 2)
    monkeypatch.setattr(indexing, "INDEXING_MEMBERS", 1)
    made, sections = [], indexing.RowIndex._sections

    async def noted(self, scan, sources, own, scope):
        block = await sections(self, scan, sources, own, scope)
        made.append(scope.start)
        return block

    monkeypatch.setattr(indexing.RowIndex, "_sections", noted)
    return made


@pytest.mark.parametrize("is_searched", [False, True])
def test_a_block_waits_for_its_late_records_unless_the_node_is_searched(blocks, is_searched):
    async def script(world):
        ts = await say(world, 3)
        for _ in range(2):
            if is_searched:
                await world.call("GET", READS[0])
            await asyncio.sleep(SETTINGS.window_s)
            await say(world, ago_s=round(world.wall()) - ts)
        await asyncio.sleep(2 * SETTINGS.window_s + 5)
        assert blocks == [ts - ts % SETTINGS.window_s] * (3 if is_searched else 1)

    perform(script)


def test_a_block_that_is_under_way_stands_still_in_a_refresh(blocks, monkeypatch):
    async def script(world):
        async def begin_slowly(*arguments):
            freeze(world)
            has_begun.set()
            return await sections(*arguments)

        has_begun, sections = asyncio.Event(), indexing.RowIndex._sections
        monkeypatch.setattr(indexing.RowIndex, "_sections", begin_slowly)
        await say(world, 3)
        await asyncio.wait_for(has_begun.wait(), 120)
        with monkeypatch.context() as patch:
            patch.setattr(type(loads(world)[0]), "is_refreshing", property(lambda _: True, lambda *_: None))
            await asyncio.sleep(1)
            freeze(world, False)
            await asyncio.sleep(5)
            assert not blocks
        await until(lambda: blocks, 5)

    perform(script)


def test_searches_share_a_round_of_asking_for_late_records_but_only_one_that_began_after_them():
    async def script(world):
        await say(world, ago_s=10)
        with in_force(world.weather.replies, Storm(None, ("Peek",), shortest_s=0.9, longest_s=0.9)):
            first = asyncio.create_task(world.call("GET", READS[0]))
            await asyncio.sleep(0.3)
            await say(world, ago_s=10)
            assert not first.done()
            answers = await asyncio.gather(*(world.call("GET", READS[0], patience_s=3) for _ in range(8)))
            assert [each and each.json()["total"] for each in (await first, *answers)] == [1] + [2] * 8

    perform(script)


async def test_a_long_read_that_stands_still_keeps_no_other_from_its_core():
    async def step(work):
        async with Steps(runner).turn(work):
            done.append(work)

    runner, done = StepRunner(load := SimpleNamespace(is_refreshing=True), None, cores=1), []
    long = asyncio.create_task(step(MOST_UNHELD + 1))
    await asyncio.create_task(step(MOST_IN_THREAD + 1))
    load.is_refreshing = False
    await long
    assert done == [MOST_IN_THREAD + 1, MOST_UNHELD + 1]


@pytest.mark.parametrize("is_refreshing", [False, True])
def test_however_many_read_they_have_only_a_share_of_a_core_during_a_refresh(is_refreshing, monkeypatch):
    loop, step_s, spent = VirtualLoop(pytest.fail), 0.02, [0.0]
    monkeypatch.setattr(steps, "thread_time", lambda: spent[0])
    runner = StepRunner(SimpleNamespace(is_refreshing=is_refreshing), None, cores=1)

    def step():
        spent[0] += step_s
        loop.now += step_s

    async def read():
        for _ in range(10):
            await Steps(runner).run_in_turn(step)

    reads = [loop.outside.start(read()) for _ in range(25)]
    loop.run(lambda: all(each.done() for each in reads))
    assert spent[0] == pytest.approx(250 * step_s)
    at_first_s = steps.BURST_S + len(reads) * step_s
    least_s = (spent[0] - at_first_s) / steps.SHARE_IN_REFRESH if is_refreshing else spent[0]
    assert least_s <= loop.now < 1.3 * least_s


@pytest.mark.parametrize("slow_s", [2, 15])
def test_a_slow_nodes_mate_with_more_late_records_does_not_fail_a_search(slow_s, monkeypatch):
    """Copies under two names take further rounds, which must go by the late records that each lane first had."""
    tally, done = LaneSearch.tally, Counter()

    async def tallied(self, most):
        self.has_tallied = True
        done["tally"] += 1
        return await tally(self, most)

    def slowed(usual):
        async def slow(self, keys):
            done[usual.__name__] += 1
            await asyncio.sleep(slow_s * hasattr(self, "has_tallied"))
            return await usual(self, keys)

        return slow

    monkeypatch.setattr(LaneSearch, "tally", tallied)
    monkeypatch.setattr(LaneSearch, "names_under", slowed(LaneSearch.names_under))
    monkeypatch.setattr(LaneSearch, "recount", slowed(LaneSearch.recount))

    async def script(world):
        async def send(*records):
            world.promises.sent.update((each["id"], each) for each in records if "id" in each)
            body = b"\n".join(map(msgspec.json.encode, records))
            assert (await world.insist("POST", "records", body)).status == 200

        def line(user, ts, text):
            id = label("msg", len(world.promises.sent))
            return {"id": id, "ts": ts, "relay": "r0", "room": "zoo", "user": user, "text": text}

        async def trickle():
            while True:
                await send(line("ann", ts, "late"))
                await asyncio.sleep(0.1)

        said = line("ann", ts := round(world.wall()), "a tapir")
        await send({"user": "bob", "same_as": "ann", "ts": ts - 3, "relay": "r0"}, said | {"user": "bob"}, said)
        await until_searched(world, ts)
        await send(line("ann", ts, "late"))
        late = asyncio.create_task(trickle())
        answer = await world.call("GET", "search?q=tapir", patience_s=90)
        late.cancel()
        assert (answer.status, answer.json().get("total")) == (200, 1), answer.body
        assert done["recount"] and done["tally"] == SETTINGS.lanes

    perform(script)
