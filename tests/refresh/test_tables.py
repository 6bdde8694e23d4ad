import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from shoal.records.record import Message, encode
from shoal.refresh.work import tables
from shoal.windows.calendar import Page
from shoal.windows.seal.contents import Contents, pack
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.sources import Source, StoredObject, sources_of
from shoal.windows.settings import Settings, Window


async def test_a_query_is_refused_before_it_outgrows_the_memory(monkeypatch):
    async def loaded(seal):
        return SimpleNamespace(slot=seal.slot, nbytes=seal.records * (5000 if seal.slot == 9 else 300))

    def seal(slot):
        return Source(0, slot, slot, slot, 400, (StoredObject(str(slot), ("n0",)),))

    monkeypatch.setattr(tables, "MOST_QUERY_RECORDS", 1000)
    load = (memory := tables.QueryMemory()).bounding(loaded)
    assert [(await load(seal(slot))).slot for slot in (1, 2, 2)] == [1, 2, 2]  # a second try is not more data
    late = Contents(encode(Message("ann", "1", 1.0, "", "")) * 150, [], [], [])
    memory.add_open([late])
    with pytest.raises(tables.TooLarge, match="shorter range"):
        memory.add_open([late, late])
    with pytest.raises(tables.TooLarge):
        await load(seal(3))
    with pytest.raises(tables.TooLarge):
        await tables.QueryMemory().bounding(loaded)(seal(9))  # few messages, but long ones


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

    planner = SimpleNamespace(lanes_to_keep_ready=lambda: [0, 2], own_cores=lambda: 1)
    calendar = SimpleNamespace(page=msgspec.structs.replace(page, closed=closed), settings=settings)
    objects, known = SimpleNamespace(fetch=fetch), SimpleNamespace(known=seals)
    made = tables.Tables(calendar, objects, known, None, planner, SimpleNamespace(run=run))
    made._prepare_next()
    await asyncio.sleep(0.01)
    wanted = [seals[lane, slot] for slot in reversed([*without, *with_words]) for lane in (0, 2)]
    assert fetched == [seal.digest for seal in wanted]
    wanted = [sources_of([seal], range(18), settings)[0] for seal in wanted]
    assert [bool(made.if_ready(seal)) for seal in wanted] == [seal.slot in with_words for seal in wanted]
    names = [[name for each in (await made.stubs(seal)).stubs() for name in each.names] for seal in wanted * 2]
    assert names == [["ann"]] * 2 * len(fetched)
