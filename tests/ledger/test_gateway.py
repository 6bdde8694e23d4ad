"""A Gateway against a stand-in member that holds its answers, as an overloaded etcd does."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.ledger.etcd.gateway import MOST_CALLS_A_MEMBER, Gateway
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
