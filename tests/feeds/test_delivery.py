"""The order in which a spool is emptied."""

import asyncio
import contextlib
import json
import time

import pytest

from shoal.client.feeds import delivery
from shoal.client.feeds.delivery import Delivery
from shoal.client.feeds.spool import Spool
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import Receipt
from tests.support.cluster import json_lines
from tests.support.scripted import sighting


class Sink:
    """Stands in for a cluster that may be slow to take a backlog."""

    def __init__(self):
        self.ids, self.takes_backlog = [], asyncio.Event()

    async def request(self, method, path, json, **_):
        self.watermarks = json.watermarks
        return b'{"window_s": 150}'

    async def save(self, body, patience_s, is_backlog):
        if is_backlog:
            await self.takes_backlog.wait()
        self.ids += (ids := [json.loads(line)["id"] for line in body.splitlines()])
        return Receipt(len(ids), 0, [])

    async def until_it_has(self, id):
        async with asyncio.timeout(120):
            while id not in self.ids:
                await asyncio.sleep(0.01)


def chunk(record):
    return Chunk("chat.jsonl", json_lines([record]).encode(), [1])


def aged(id, age_s):
    return chunk(sighting(id, time.time() - age_s))


@pytest.fixture
def spool(tmp_path):
    with Spool.open(tmp_path) as spool:
        yield spool


@contextlib.asynccontextmanager
async def delivering(spool, monkeypatch):
    """Each round has room for one chunk. At the end the spool must empty."""
    sink, feed = Sink(), Delivery(spool, None)
    monkeypatch.setattr(delivery, "ROUND_BYTES", 1)
    monkeypatch.setattr(delivery.Cluster, "open", lambda _: contextlib.nullcontext(sink))
    running = asyncio.create_task(feed.run())
    try:
        yield sink, feed
        sink.takes_backlog.set()
        await asyncio.wait_for(feed.emptied(), 120)
        assert [each.relay for each in sink.watermarks] == ["r0"]
    finally:
        running.cancel()


@pytest.mark.parametrize(("bytes_a_second", "shares"), [(1000, 1), (800_000, 2), (10_000_000, 3)])
def test_a_busy_relays_rounds_hold_as_much_chat_as_the_others_do(bytes_a_second, shares, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 1_800_000_000.0)

    def second(age_s):
        return Chunk("chat.jsonl", aged("id", age_s).body.rjust(bytes_a_second, b"\n"), [1])

    chunks = {1: second(9000), 7: second(102), 8: second(101), 9: second(100)}
    assert delivery._next_round_bytes(chunks) == shares * delivery.ROUND_BYTES


async def test_live_records_and_aliases_pass_a_backlog_that_waits(spool, monkeypatch):
    alias = {"id": "alias", "ts": time.time() - 4000, "user": "alice_", "same_as": "alice"}
    spool.add([aged("old", 5000), chunk(alias), aged("recent", 60)])
    async with delivering(spool, monkeypatch) as (sink, feed):
        await sink.until_it_has("alias")
        spool.add([aged("live", 0)])
        await sink.until_it_has("live")
        assert sink.ids == ["alias", "live"]
    assert set(sink.ids) == {"old", "alias", "recent", "live"} and feed.sent.saved == 4


async def test_each_round_of_a_backlog_has_the_newest_and_the_oldest(spool, monkeypatch):
    spool.add([aged(str(age_s), age_s) for age_s in (5000, 4000, 3000, 2000, 200, 100)])
    async with delivering(spool, monkeypatch) as (sink, _):
        pass
    assert sink.ids == ["5000", "100", "4000", "200", "3000", "2000"]


async def test_a_live_record_before_an_old_one_does_not_wait_to_grow_old(spool, monkeypatch):
    spool.add([aged("live", 0), aged("old", 5000)])
    async with delivering(spool, monkeypatch) as (sink, _):
        sink.takes_backlog.set()
        await sink.until_it_has("live")
