import asyncio
import socket

import uvloop

from shoal.node.rpc.segments import Segments, segments_of


def test_a_connection_that_has_closed_has_no_segments():
    async def count():
        with socket.create_server(("127.0.0.1", 0)) as server:
            transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, *server.getsockname())
            connection = transport.get_extra_info("socket")
            transport.abort()
            await asyncio.sleep(0)
            return segments_of(connection)

    assert uvloop.run(count()) == Segments()
