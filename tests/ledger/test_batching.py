"""A node's queue of calls to etcd."""

import asyncio
import base64

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.ledger.etcd import batching
from shoal.ledger.etcd.batching import CallBatcher
from shoal.ledger.etcd.ledger import PAGE, EtcdLedger
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import closing, etcd_cluster, patiently

LANES = 400


async def test_time_in_the_queue_does_not_count_while_etcd_answers(monkeypatch):
    async def send(numbers):
        await asyncio.sleep(0.01)
        if numbers == [50]:
            raise LedgerUnavailable("this one was lost")
        return numbers

    monkeypatch.setattr(batching, "TIMEOUT_S", 0.3)
    answers = await asyncio.gather(*map(CallBatcher(send, 1, 1).ask, range(60)), return_exceptions=True)
    assert str(answers.pop(50)) == "this one was lost"
    assert answers == [*range(50), *range(51, 60)]


async def test_a_long_queue_fails_together_when_etcd_is_silent(monkeypatch):
    sent = []

    async def send(numbers):
        sent.extend(numbers)
        await asyncio.sleep(2 * batching.TIMEOUT_S)
        raise LedgerUnavailable("no answer in time")

    monkeypatch.setattr(batching, "TIMEOUT_S", 0.05)
    answers = await asyncio.gather(*map(CallBatcher(send, 1, 2).ask, range(LANES)), return_exceptions=True)
    assert {type(each) for each in answers} == {LedgerUnavailable} and sent == [0, 1]


async def test_a_request_whose_caller_gave_up_is_not_sent():
    sent = []

    async def send(names):
        sent.extend(names)
        return await asyncio.sleep(3600 if names == ["stuck"] else 0, names)

    batcher = CallBatcher(send, 1, 1)
    stuck, queued, wanted = (asyncio.create_task(batcher.ask(name)) for name in ("stuck", "queued", "wanted"))
    await asyncio.sleep(0.01)
    queued.cancel()
    stuck.cancel()
    assert (await wanted, sent) == ("wanted", ["stuck", "wanted"])


@pytest.mark.parametrize("slots", [2, 3 * PAGE // 128])
async def test_a_range_in_every_lane_costs_a_few_calls(tmp_path, slots):
    def key(lane, slot):
        return f"{lane:03}/{slot:03}"

    with etcd_cluster(tmp_path, 1) as etcd:
        async with etcd.ledger() as ledger:
            await patiently(ledger.get, "any")
            await asyncio.gather(
                *(
                    ledger.swap(key(lane, slots), 0, b"kept", {key(lane, slot): b"%d" % lane for slot in range(slots)})
                    for lane in range(LANES)
                )
            )
            calls, post = [], ledger._gateway._post
            ledger._gateway._post = lambda member, path, request: calls.append(path) or post(member, path, request)
            spans = [(key(lane, 0), key(lane, slots)) for lane in range(LANES)]
            found = await asyncio.gather(*(ledger.scan(*span) for span in spans))
            await asyncio.gather(*(ledger.delete(*span) for span in spans))
            left = await asyncio.gather(*(ledger.get(key(lane, slot)) for lane in range(LANES) for slot in (0, slots)))

    for lane, entries in enumerate(found):
        assert [(name, each.value) for name, each in entries.items()] == [
            (key(lane, slot), b"%d" % lane) for slot in range(slots)
        ]
    assert [each and each.value for each in left] == [None, b"kept"] * LANES
    assert len(calls) <= 20 + LANES * slots // PAGE


async def test_a_full_etcd_still_reads_and_deletes():
    async def member(request):
        if request.path.endswith("txn"):
            return web.json_response({"error": "etcdserver: mvcc: database space exceeded"}, status=429)
        key = (await request.json())["key"]
        deleted.extend([base64.b64decode(key)] * request.path.endswith("deleterange"))
        return web.json_response({"header": {"revision": "7"}, "kvs": [{"key": key, "value": key}]})

    deleted = []
    async with RawTestServer(member) as server, closing(EtcdLedger([str(server.make_url(""))], None)) as ledger:
        assert [entry.value for entry in await asyncio.gather(*map(ledger.get, "aba"))] == [b"a", b"b", b"a"]
        await asyncio.gather(ledger.delete("a", "b"), ledger.delete("c", "d"))
    assert deleted == [b"a", b"c"]
