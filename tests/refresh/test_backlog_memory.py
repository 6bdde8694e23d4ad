"""Queries over a backlog must not swell the node's own process, or every later one gives way for want of memory."""

import asyncio
import platform
import subprocess
import sys
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shoal.refresh import twin_search
from shoal.refresh.twin_search import FindTwins, TwinSearch
from shoal.windows.seal import sources
from shoal.windows.seal.sources import Source, StoredObject

FREES_ALL_BUT_A_LITTLE = """
import psutil
from shoal.runtime import memory

held = lambda: psutil.Process().memory_info().rss
memory.keep_freed_memory()
memory.memory_limit = lambda limit=held() + (256 << 20): limit
pieces = [b"x" * (1 << 20) for _ in range(256)]
del pieces[:-1]
print(memory.free_bytes(held(), 1) >> 20, memory.free_bytes_at_best(held, 1) >> 20)
"""


async def everybody_has_had_turns():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.fixture
async def merges(monkeypatch):
    """Each stays in its thread until `may_end` is set."""
    loop, fetched, began, may_end = asyncio.get_running_loop(), [], asyncio.Event(), threading.Event()

    async def fetch(digest, *_):
        fetched.append(digest)
        return b""

    def add(*_):
        loop.call_soon_threadsafe(began.set)
        may_end.wait()

    def start(name, *niceness):
        source = Source(0, 5, 0, 0, 10**6, (StoredObject(name, ()),) * 2)
        return asyncio.create_task(source.fetch(objects, *niceness))

    objects = Mock(fetch=fetch)
    monkeypatch.setattr(sources, "MERGES_AT_ONCE", 1, raising=False)
    monkeypatch.setattr(Source, "_add", add)
    yield SimpleNamespace(start=start, fetched=fetched, began=began, may_end=may_end)
    may_end.set()


async def test_large_late_records_are_merged_in_turns_but_a_refresh_does_not_wait_for_queries(merges):
    readers = [*map(merges.start, "abc"), merges.start("refresh", 0)]
    await everybody_has_had_turns()
    assert merges.fetched == ["a", "refresh"]
    merges.may_end.set()
    await asyncio.gather(*readers)
    assert [name for name in merges.fetched if name != "refresh"] == list("aabbcc")


async def test_an_evicted_query_keeps_its_turn_until_its_thread_has_ended(merges):
    evicted, retried = map(merges.start, "ab")
    await merges.began.wait()
    evicted.cancel()
    await everybody_has_had_turns()
    assert merges.fetched == ["a"]
    merges.may_end.set()
    await retried
    assert evicted.cancelled()
    assert merges.fetched == list("abb")


async def test_many_queries_searches_for_twins_run_one_at_a_time_and_none_is_begun_again(monkeypatch):
    slots, begun, may_end = range(3 * twin_search.SEARCHES_KEPT), [], asyncio.Event()

    async def run(lane, new, *_):
        begun.append(new[0].slot)
        await may_end.wait()
        return twin_search._Found(lane, "done")

    async def sources(*_):
        return [SimpleNamespace(slot=slot, key=slot) for slot in slots], []

    async def states():
        asks = (search._of_lane(0, FindTwins(None, [slot], True, [], [])) for slot in slots)
        return {each.state for (each,) in await asyncio.gather(*asks)}

    monkeypatch.setattr(twin_search, "_LaneSearch", lambda *_: SimpleNamespace(run=run))
    monkeypatch.setattr(twin_search, "least_apart_s", lambda _: 900)
    monkeypatch.setattr(twin_search, "UNWANTED_AFTER_S", 600)
    monkeypatch.setattr(search := TwinSearch("n0", SimpleNamespace(page=None), *[None] * 5), "_sources", sources)
    monkeypatch.setattr(twin_search, "PATIENCE_S", 0.01)
    assert await states() == await states() == {"at work"}
    assert begun == [0]
    may_end.set()
    monkeypatch.setattr(twin_search, "PATIENCE_S", 600)
    assert await states() == {"done"}
    assert begun == list(slots)


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="other C libraries are not told to keep freed memory")
def test_memory_that_a_node_has_freed_is_room_for_its_jobs():
    kept, given_back = map(int, subprocess.check_output([sys.executable, "-c", FREES_ALL_BUT_A_LITTLE]).split())
    assert kept < 0
    assert given_back > 150
