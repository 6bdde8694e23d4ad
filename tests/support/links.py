"""A link to a node, as a stream of bytes."""

import asyncio
import contextlib

from shoal.node.rpc.channel import LENGTH, UPGRADE
from shoal.node.rpc.dialler import upgraded


class RawLink(asyncio.Protocol):
    def __init__(self, transport):
        self._transport, self._http, self._reader = transport, transport.get_protocol(), asyncio.StreamReader()
        transport.set_protocol(self)

    def data_received(self, data):
        self._reader.feed_data(data)

    def connection_lost(self, error):
        self._reader.feed_eof()
        self._http.connection_lost(error)

    def send(self, frame):
        self._transport.write(LENGTH.pack(len(frame)) + frame)

    async def receive(self):
        """The next frame, or None once the link has ended."""
        with contextlib.suppress(asyncio.IncompleteReadError):
            return await self._reader.readexactly(*LENGTH.unpack(await self._reader.readexactly(LENGTH.size)))
        return None


@contextlib.asynccontextmanager
async def raw_link(session, url):
    with contextlib.closing(await session.get(url, headers=UPGRADE)) as answer:
        yield RawLink(upgraded(answer))
