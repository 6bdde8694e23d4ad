"""An EtcdLedger whose members die, pause, lose their quorum or forget."""

import asyncio
import shutil

import aiohttp
import pytest

from shoal.ledger.etcd.gateway import Gateway
from shoal.ledger.guard import Guard
from shoal.ledger.interface import Entry, LedgerWentBack
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import closing, etcd_cluster, patiently


@pytest.fixture
async def etcd(tmp_path):
    with etcd_cluster(tmp_path) as cluster:
        await cluster.serving(0, 1, 2)
        yield cluster


async def set_value(ledger, key, value):
    while not ((entry := await patiently(ledger.get, key)) and entry.value == value):
        try:
            await ledger.swap(key, entry.revision if entry else 0, value)
        except LedgerUnavailable:
            continue
    return entry


@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("who", ["leader", "follower"])
async def test_calls_and_watches_leave_a_lost_member(etcd, fault, who):
    lost = (await etcd.leader() + (who == "follower")) % 3
    async with etcd.ledger(first=lost) as writer, etcd.ledger(first=lost) as watcher:
        first = await set_value(writer, "k", b"one")
        await watcher.watch("k", 0)
        second = await set_value(writer, "k", b"two")
        assert await watcher.watch("k", first.revision) == second
        watching = asyncio.create_task(watcher.watch("k", second.revision))
        if fault == "killed":
            etcd.kill(lost)
        else:
            etcd.etcd_process(lost).suspend()
        third = await set_value(writer, "k", b"three")
        assert await asyncio.wait_for(watching, 30) == third


async def test_without_a_quorum_calls_give_up_and_watches_carry_on(etcd):
    async with etcd.ledger() as ledger:
        first = await set_value(ledger, "k", b"one")
        watching = asyncio.create_task(ledger.watch("k", first.revision))
        etcd.kill(0, 1)
        calls = ledger.get("k"), ledger.scan("a", "z"), ledger.swap("other", 0, b""), ledger.delete("x", "y")
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(outcome) for outcome in outcomes] == [LedgerUnavailable] * 4
        assert not watching.done()
        etcd.start(0, 1)
        second = await set_value(ledger, "k", b"two")
        assert await asyncio.wait_for(watching, 30) == second


async def test_a_stream_ends_when_its_member_loses_the_quorum(etcd):
    async with closing(Gateway(etcd.urls[:1], etcd.ssl_context, Guard())) as gateway, asyncio.timeout(30):
        lines = gateway.stream("watch", {"create_request": {"key": b"k"}})
        assert b'"created":true' in await anext(lines)
        etcd.kill(1, 2)
        assert all([b"no leader" in line async for line in lines])  # 3.4 ends it without a whole line


async def test_a_swap_that_landed_unheard_is_unknown_and_not_lost(etcd, monkeypatch):
    async with etcd.ledger() as ledger:
        read = aiohttp.ClientResponse.read

        async def lose_the_answer(response):
            if response.url.name == "txn":
                raise aiohttp.ServerDisconnectedError
            return await read(response)

        monkeypatch.setattr(aiohttp.ClientResponse, "read", lose_the_answer)
        with pytest.raises(LedgerUnavailable):
            await ledger.swap("k", 0, b"landed")
        assert await ledger.get("k") == Entry(b"landed", 2)


async def test_a_watch_far_behind_a_compaction_still_answers(etcd):
    async with etcd.ledger() as ledger, closing(Gateway(etcd.urls, etcd.ssl_context, Guard())) as gateway:
        first = await set_value(ledger, "k", b"one")
        second = await set_value(ledger, "k", b"two")
        await gateway.write("kv/compaction", {"revision": await ledger.swap("other", 0, b""), "physical": True})
        assert await ledger.watch("k", first.revision) == second


async def test_a_watching_node_notices_that_every_disk_was_wiped(etcd):
    async with etcd.ledger() as ledger:
        entry = await set_value(ledger, "k", b"one")
        etcd.kill(0, 1, 2)
        for number in range(3):
            shutil.rmtree(etcd.disk(number))
        etcd.start(0, 1, 2)
        with pytest.raises(LedgerWentBack):
            await asyncio.wait_for(ledger.watch("k", entry.revision), 60)


async def test_a_compaction_between_two_pages_fails_neither_the_scan_nor_a_read_beside_it(etcd, monkeypatch):
    monkeypatch.setattr("shoal.ledger.etcd.ledger.PAGE", 2)
    async with etcd.ledger(first=0) as ledger, etcd.ledger(first=0) as other:
        for key in ("k1", "k2", "k3", "z"):
            await set_value(ledger, key, b"old")
        ask, beside = ledger._reads.ask, []

        async def compacting_first(keys):
            if keys.revision and not beside:
                await set_value(other, "k1", b"new")
                compaction = {"revision": (await set_value(other, "k3", b"new")).revision, "physical": True}
                for member in await other.members():
                    await other._gateway.maintain(member, "kv/compaction", compaction)
                beside.append(asyncio.create_task(ledger.get("z")))
            return await ask(keys)

        monkeypatch.setattr(ledger._reads, "ask", compacting_first)
        assert [entry.value for entry in (await ledger.scan("k", "l")).values()] == [b"new", b"old", b"new"]
        assert (await beside[0]).value == b"old"
