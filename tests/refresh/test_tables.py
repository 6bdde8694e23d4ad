import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from shoal.records.record import Message, encode
from shoal.refresh.work import tables
from shoal.refresh.work.stretch_loader import QueryMemory
from shoal.runtime import memory
from shoal.runtime.tasks import Signal
from shoal.windows.calendar import Page
from shoal.windows.seal.contents import pack, records_in
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.sources import Source, StoredObject, sources_of
from shoal.windows.settings import Settings, Window


def test_a_query_is_refused_before_it_outgrows_the_memory(monkeypatch):
    monkeypatch.setattr(tables, "MOST_QUERY_RECORDS", 1000)
    held = QueryMemory()
    for records in 400, 400, 150:
        held.hold(records, 300 * records)
    with pytest.raises(tables.TooLarge, match="shorter range"):
        held.hold(150, 3000)
    with pytest.raises(tables.TooLarge):
        QueryMemory().hold(400, 400 * 5000)  # few messages, but long ones


@pytest.mark.parametrize(
    ("closed", "with_words", "without"),
    [(11, range(6, 12), []), (12, [12], range(6, 12)), (16, range(12, 17), range(6, 12))],
)
async def test_the_next_refreshs_tables_and_stubs_are_made_once_for_own_lanes(closed, with_words, without):
    settings, fetched = Settings(lanes=3), []
    page = Page(settings=settings, first=0, closed=-1, floor=0, clock=None).opening(range(18))
    seals = {
        Window(lane, slot): Seal(lane=lane, slot=slot, owner="a", holders=(), records=1, digest=f"{lane} {slot}")
        for lane in range(3)
        for slot in range(closed + 1)
    }

    async def fetch(digest, holders, lane):
        fetched.append(digest)
        return pack(Window(lane, 0), [encode(Message("ann", digest, 1.0, "", ""))], settings).main

    async def run(work, niceness):
        return work()

    planner = SimpleNamespace(
        lanes_to_keep_ready=lambda: [0, 2], own_cores=lambda: 1, lanes_a_node=lambda: 1, lanes_of_a_mate=list
    )
    calendar = SimpleNamespace(page=msgspec.structs.replace(page, closed=closed), settings=settings)
    objects, known = SimpleNamespace(fetch=fetch), SimpleNamespace(known=seals)
    made = tables.Tables(calendar, objects, known, None, planner, SimpleNamespace(run=run))
    await asyncio.gather(*made._next_tables())
    await asyncio.sleep(0.01)
    wanted = [seals[lane, slot] for slot in reversed([*without, *with_words]) for lane in (0, 2)]
    assert fetched == [seal.digest for seal in wanted]
    wanted = [sources_of([seal], range(18), settings)[0] for seal in wanted]
    assert [bool(made.if_ready(seal)) for seal in wanted] == [seal.slot in with_words for seal in wanted]
    names = [[name for each in (await made.stubs(seal)).stubs() for name in each.names] for seal in wanted * 2]
    assert names == [["ann"]] * 2 * len(fetched)


async def test_a_refresh_waits_for_only_one_of_the_tables_that_are_made_ahead():
    settings, fetched, may_answer = Settings(lanes=1), [], asyncio.Event()
    page = Page(settings=settings, first=0, closed=-1, floor=0, clock=None).opening(range(12))
    seals = [Seal(lane=0, slot=slot, owner="a", holders=(), records=9999, digest=str(slot)) for slot in range(11)]

    async def fetch(digest, holders, lane):
        fetched.append(int(digest))
        await may_answer.wait()
        return pack(Window(lane, 0), [encode(Message("ann", digest, 1.0, "", ""))], settings).main

    async def run(work, niceness):
        return work()

    planner = SimpleNamespace(
        lanes_to_keep_ready=lambda: [0], own_cores=lambda: 1, lanes_a_node=lambda: 1, lanes_of_a_mate=list
    )
    calendar = SimpleNamespace(page=msgspec.structs.replace(page, closed=10), settings=settings)
    known, sealer = SimpleNamespace(known={seal.window: seal for seal in seals}), SimpleNamespace(sealed=Signal())
    made = tables.Tables(calendar, SimpleNamespace(fetch=fetch), known, sealer, planner, SimpleNamespace(run=run))
    ahead = asyncio.create_task(made.keep_ready())
    await asyncio.sleep(0.01)
    needed = asyncio.create_task(made.load(sources_of([seals[6]], range(12), settings)[0]))
    await asyncio.sleep(0.01)
    may_answer.set()
    await needed
    async with asyncio.timeout(30):
        while len(fetched) < len(seals):
            await asyncio.sleep(0.01)
    ahead.cancel()
    assert fetched == [10, 6, 9, 8, 7, 5, 4, 3, 2, 1, 0]


@pytest.mark.parametrize(("records", "at_once"), [(2, 3), (9999, 1)])
async def test_only_a_small_sources_objects_are_fetched_at_once(records, at_once):
    said, under_way, most = {name: encode(Message(name, "1", 1.0, "", "")) for name in "abc"}, set(), []

    async def fetch(digest, holders, lane):
        under_way.add(digest)
        await asyncio.sleep(0.01)
        most.append(len(under_way))
        under_way.remove(digest)
        return pack(Window(0, 0), [said[digest], said["a"]], Settings(lanes=1)).main

    source = Source(0, 5, 0, 0, records, tuple(StoredObject(name, ()) for name in "cba"))
    assert records_in(await source.fetch(Mock(fetch=fetch))) == b"".join(sorted(said.values()))
    assert max(most) == at_once


@pytest.mark.parametrize(("nodes_here", "is_kept"), [(1, True), (24, False)])
async def test_the_nodes_of_one_machine_share_its_memory_for_their_tables(monkeypatch, nodes_here, is_kept):
    settings = Settings(lanes=1)
    page = Page(settings=settings, first=0, closed=0, floor=0, clock=None)
    sealed = pack(Window(0, 0), [encode(Message("ann", "1", 1.0, "", ""))], settings).main
    objects = SimpleNamespace(fetch=lambda *_: asyncio.sleep(0, sealed))
    planner = SimpleNamespace(own_cores=lambda: 1, lanes_a_node=lambda: 1, lanes_of_a_mate=list)
    calendar, source = SimpleNamespace(page=page, settings=settings), Source(0, 0, 0, 0, 1, (StoredObject("0", ()),))
    made = tables.Tables(calendar, objects, None, None, planner, None, lambda: nodes_here)
    monkeypatch.setattr(memory, "_machine_bytes", lambda: 10 * len(sealed))
    await made.load(source)
    assert bool(made.if_ready(source)) == is_kept
