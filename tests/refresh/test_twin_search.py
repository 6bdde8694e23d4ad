"""Searches for far copies go on only while somebody waits for them."""

import asyncio
from types import SimpleNamespace

from shoal.refresh import twin_search
from shoal.refresh.twin_search import FindTwins, TwinSearch


async def test_a_search_that_nobody_has_asked_for_lately_gives_way_to_a_new_one(monkeypatch):
    running = {}

    async def run(_, new, *__):
        running[new[0].slot] = asyncio.current_task()
        await asyncio.Future()

    async def sources(*_):
        return [SimpleNamespace(slot=slot, key=slot) for slot in range(3)], []

    monkeypatch.setattr(twin_search, "_LaneSearch", lambda *_: SimpleNamespace(run=run))
    monkeypatch.setattr(twin_search, "least_apart_s", lambda _: 900)
    monkeypatch.setattr(twin_search, "PATIENCE_S", 0.01)
    monkeypatch.setattr(search := TwinSearch("n0", SimpleNamespace(page=None), *[None] * 5), "_sources", sources)

    async def ask(slot, unwanted_after_s):
        monkeypatch.setattr(twin_search, "UNWANTED_AFTER_S", unwanted_after_s)
        assert [each.state for each in await search._of_lane(0, FindTwins(None, [slot], False, [], []))] == ["at work"]
        return [each for each, task in running.items() if not task.done()]

    assert [await ask(0, 600), await ask(1, 600), await ask(2, 0), await ask(0, 600)] == [[0], [0, 1], [2], [0, 2]]
