"""A Gateway against a stand-in member that holds its answers, as an overloaded etcd does."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.ledger.etcd import gateway as module
from shoal.ledger.etcd.gateway import FAR_S, MOST_CALLS_A_MEMBER, Gateway
from shoal.ledger.guard import Guard
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import closing

READS = 50


async def test_reads_of_a_slow_member_share_a_few_connections_and_keep_them():
    connections, recovered = set(), asyncio.Event()

    async def member(request):
        connections.add(request.transport)
        await recovered.wait()
        return web.json_response({"header": {"revision": "7"}})

    async with (
        RawTestServer(member) as server,
        closing(Gateway([str(server.make_url(""))], None, Guard())) as gateway,
    ):

        async def give_up():
            with pytest.raises(LedgerUnavailable):
                await gateway.read({"key": b"k"})

        await asyncio.gather(*(give_up() for _ in range(READS)))
        recovered.set()
        answers = await asyncio.gather(*(gateway.read({"key": b"k"}) for _ in range(READS)))
    assert [answer.header.revision for answer in answers] == [7] * READS
    assert len(connections) <= MOST_CALLS_A_MEMBER < READS


async def test_a_member_that_has_just_gone_is_not_said_to_serve():
    async def member(_request):
        return web.json_response({"header": {"revision": "7"}})

    async with RawTestServer(member) as server, closing(Gateway([str(server.make_url(""))], None, Guard())) as gateway:
        assert list((await gateway.serving()).values()) == [True]
        await server.close()
        assert list((await gateway.serving()).values()) == [False]


@pytest.mark.parametrize("nearest_s", [0, 2 * FAR_S])
async def test_a_node_moves_from_a_far_member_to_a_near_one(monkeypatch, nearest_s):
    def member(delay_s):
        async def answer(_request):
            await asyncio.sleep(delay_s)
            return web.json_response({"header": {"revision": "7"}})

        return RawTestServer(answer)

    monkeypatch.setattr(module, "LOOK_AROUND_EVERY_S", 0.1)
    async with member(nearest_s + 2 * FAR_S) as one, member(nearest_s) as other:
        far, near = (str(server.make_url("")).rstrip("/") for server in (one, other))
        async with closing(Gateway([far, near], None, Guard())) as gateway, asyncio.timeout(60):
            gateway.member = far
            while gateway.member == far:
                await gateway.read({"key": b"k"})
                await asyncio.sleep(0.2)
            assert gateway.member == near


async def test_a_late_answer_from_the_far_member_does_not_bring_a_node_back_to_it(monkeypatch):
    asked, has_moved = asyncio.Event(), asyncio.Event()

    async def near_member(_request):
        return web.json_response({"header": {"revision": "7"}})

    async def far_member(request):
        await asyncio.sleep(2 * FAR_S)
        if b"limit" in await request.read():
            asked.set()
            await has_moved.wait()
        return await near_member(request)

    for name, value in {"LOOK_AROUND_EVERY_S": 0.1, "HEDGE_S": 100, "TIMEOUT_S": 200}.items():
        monkeypatch.setattr(module, name, value)
    async with RawTestServer(far_member) as one, RawTestServer(near_member) as other:
        far, near = (str(server.make_url("")).rstrip("/") for server in (one, other))
        async with closing(Gateway([far, near], None, Guard())) as gateway:
            gateway.member = far
            under_way = asyncio.create_task(gateway.read({"key": b"k", "limit": 1}))
            await asked.wait()
            while gateway.member == far:
                await gateway.read({"key": b"k"})
                await asyncio.sleep(0.2)
            has_moved.set()
            await under_way
            assert gateway.member == near


async def test_members_that_are_all_slow_are_not_all_asked(monkeypatch):
    async def member(_request):
        asked.append(None)
        await asyncio.sleep(0.1)
        return web.json_response({"header": {"revision": "7"}})

    asked = []
    monkeypatch.setattr(module, "HEDGE_S", 0.01)
    monkeypatch.setattr(module, "TIMEOUT_S", 60)
    monkeypatch.setattr(module, "TIMES_USUAL", 300)  # so that no hiccup of this machine counts
    async with RawTestServer(member) as one, RawTestServer(member) as other:
        urls = [str(server.make_url("")) for server in (one, other)]
        async with closing(Gateway(urls, None, Guard())) as gateway:
            for _ in range(20):
                await gateway.read({"key": b"k"})
    assert len(asked) < 30


async def test_a_ledger_whose_answers_have_all_been_slow_is_not_taken_for_a_lost_one(monkeypatch):
    async def member(_request):
        await asyncio.sleep(0.1)
        return web.json_response({"header": {"revision": "7"}})

    monkeypatch.setattr(module, "TIMES_USUAL", 300)  # so that no hiccup of this machine counts
    async with RawTestServer(member) as server, closing(Gateway([str(server.make_url(""))], None, Guard())) as gateway:
        monkeypatch.setattr(module, "TIMEOUT_S", 60)
        for _ in range(module.RECENT_ANSWERS):
            await gateway.read({"key": b"k"})
        monkeypatch.setattr(module, "TIMEOUT_S", 0.05)
        assert (await gateway.read({"key": b"k"})).header.revision == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only sending every read through the log would show it")
async def test_a_stale_read_is_noticed_although_it_is_newer_than_all_that_the_node_has_seen():
    async def member(request):
        return web.json_response({"header": {"revision": "8" if request.path.endswith("/range") else "9"}})

    async with RawTestServer(member) as server, closing(Gateway([str(server.make_url(""))], None, Guard(7))) as gateway:
        assert (await gateway.read({"key": b"k"})).header.revision == 9


async def test_one_stale_read_is_asked_again_and_is_not_taken_for_an_old_ledger():
    revisions = iter([5])

    async def member(_request):
        return web.json_response({"header": {"revision": str(next(revisions, 7))}})

    async with RawTestServer(member) as server, closing(Gateway([str(server.make_url(""))], None, Guard(7))) as gateway:
        assert [(await gateway.read({"key": b"k"})).header.revision for _ in range(2)] == [7, 7]
