"""Opens the socket of a link, with this node's credentials."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from dataclasses import dataclass

import aiohttp

from shoal.access.gate import Gate
from shoal.node.rpc.channel import MOST_FRAME_BYTES
from shoal.node.tls import Shown
from shoal.runtime.tasks import spawn

PATH = "/peer/3"  # the number is the wire format's version
CONNECT_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class Dialler:
    """`name` is this node's. It shows its certificate, or without TLS the peer `token`."""

    name: str
    token: str
    tls: ssl.SSLContext | None
    gate: Gate

    @contextlib.asynccontextmanager
    async def dial(self, peer: str, url: str) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        """Each socket has a session of its own, because closing that drops it without waiting for a silent peer."""
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.tls or True),
            headers={} if self.tls else {"Authorization": f"Bearer {self.token}"},
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        ) as session:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                names = {"from": self.name, "to": peer}
                socket = await session.ws_connect(url + PATH, params=names, max_msg_size=MOST_FRAME_BYTES)
            serial = Shown.of(certificate).serial if (certificate := socket.get_extra_info("peercert")) else ""
            if self.gate.has_revoked(serial):
                raise ConnectionError("its certificate has been revoked")
            with self.gate.admitted(lambda: not self.gate.has_revoked(serial), lambda: spawn(session.close())):
                yield socket
