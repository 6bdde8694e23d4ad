"""Opens the connection of a link, with this node's credentials."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from http import HTTPStatus

import aiohttp

from shoal.access.gate import Gate
from shoal.node.rpc.channel import UPGRADE
from shoal.node.tls import Shown

PATH = "/peer/4"  # the number is the wire format's version
CONNECT_TIMEOUT_S = 5.0
MOST_REDIALS = 8


@dataclass(frozen=True)
class Dialler:
    """`name` is this node's. It shows its certificate, or without TLS the peer `token`."""

    name: str
    token: Callable[[], str]
    tls: ssl.SSLContext | None
    gate: Gate
    recovery: int = 0  # the number of the one that this node's ledger is from
    _redials: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MOST_REDIALS), init=False)

    @contextlib.asynccontextmanager
    async def dial(self, peer: str, url: str, has_failed: bool = False) -> AsyncIterator[asyncio.Transport]:
        """Each has a session of its own, because closing that drops it without waiting for a silent peer.

        Links that have failed take turns, or a large cluster that starts all at once would give up handshakes faster
        than it finishes them. A new link never waits behind those, since their peers may be silent for good.
        """
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.tls or True),
            headers={} if self.tls else {"Authorization": f"Bearer {self.token()}"},
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        ) as session:
            async with self._redials if has_failed else contextlib.nullcontext(), asyncio.timeout(CONNECT_TIMEOUT_S):
                params = {"from": self.name, "to": peer, "recovery": str(self.recovery)}
                answer = await session.get(url + PATH, params=params, headers=UPGRADE, allow_redirects=False)
            with contextlib.closing(answer):
                transport = upgraded(answer)
                serial = Shown.of(certificate).serial if (certificate := transport.get_extra_info("peercert")) else ""
                if self.gate.has_revoked(serial):
                    raise ConnectionError("its certificate has been revoked")
                with self.gate.admitted(lambda: not self.gate.has_revoked(serial), transport.abort):
                    yield transport


def upgraded(answer: aiohttp.ClientResponse) -> asyncio.Transport:
    if answer.status != HTTPStatus.SWITCHING_PROTOCOLS:
        raise aiohttp.ClientResponseError(answer.request_info, (), status=answer.status, message=answer.reason or "")
    if answer.connection is None or answer.connection.transport is None:
        raise ConnectionResetError("it hung up")
    return answer.connection.transport
