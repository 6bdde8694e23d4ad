"""One HTTP POST, of whose answer only the status matters.

An HTTP library refuses a whole answer for a long header or a body that does not fit its length, and writes the URL in
its own way. But a receiver that has said 2xx has acted on the call, and its URL may be signed byte for byte.
"""

import asyncio
import base64
import re
import socket
import ssl
import string
from email.message import Message
from email.parser import BytesHeaderParser
from functools import cache
from typing import NamedTuple
from urllib.parse import quote, unquote_to_bytes

import aiohappyeyeballs
from yarl import URL

from shoal import __version__

MOST_HEAD_BYTES = 1 << 18
LINGER_S = 10.0  # for a receiver that answers before it has read the body
NEXT_ADDRESS_S = 0.25  # a host's first address may never answer, as where IPv6 is not routed
_END_OF_HEAD = re.compile(rb"\r?\n\r?\n")
_STATUS = re.compile(rb"\s*HTTP/[\d.]+ +(\d{3})\s")


class NotHttp(Exception):
    pass


class AnswerHead(NamedTuple):
    """The `headers` are as many as had come when the status was enough."""

    status: int
    headers: Message


async def posted(url: str, headers: dict[str, str], body: bytes) -> AnswerHead:
    """Raises OSError, ValueError or NotHttp. It follows no redirect, and has no time limit."""
    parts, loop = URL(url), asyncio.get_running_loop()
    own = {"Host": parts.host_port_subcomponent, "User-Agent": f"Shoal/{__version__}", "Accept": "*/*"}
    if parts.raw_user or parts.raw_password:
        login = unquote_to_bytes(f"{parts.raw_user or ''}:{parts.raw_password or ''}")
        own["Authorization"] = f"Basic {base64.b64encode(login).decode()}"
    fields = {**own, **headers, "Content-Length": len(body), "Connection": "close"}
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    tls = await asyncio.to_thread(_tls) if parts.scheme == "https" else None
    addresses = await loop.getaddrinfo(parts.raw_host, parts.port, type=socket.SOCK_STREAM)
    connected = await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=NEXT_ADDRESS_S)
    name = (parts.raw_host or "").rstrip(".") if tls else None
    transport, reader = await loop.create_connection(_HeadReader, sock=connected, ssl=tls, server_hostname=name)
    try:
        transport.write(f"POST {_target(url)} HTTP/1.1\r\n{head}\r\n".encode() + body)
        await reader.is_done.wait()
        return reader.answer()
    finally:
        transport.close()
        loop.call_later(LINGER_S, transport.abort)


@cache
def _tls() -> ssl.SSLContext:
    return ssl.create_default_context()


def _target(url: str) -> str:
    """The path and the query as they were given. Only what a request cannot hold is escaped."""
    given = re.sub(r"^[^/]*//[^/?#]*/?|#.*", "", url)
    return "/" + quote(given, safe=re.sub('["<>]', "", string.punctuation))


class _HeadReader(asyncio.Protocol):
    """It passes over interim answers, and stops at a status of 2xx or at the end of any other's headers."""

    def __init__(self) -> None:
        self.is_done, self._head = asyncio.Event(), b""
        self._error: Exception | None = None

    def _status(self) -> int:
        return int(line[1]) if (line := _STATUS.match(self._head)) else 0

    def data_received(self, data: bytes) -> None:
        self._head += data
        while (end := _END_OF_HEAD.search(self._head)) and self._status() // 100 == 1:
            self._head = self._head[end.end() :]
        is_other = not b"HTTP/".startswith(self._head.lstrip()[:5])
        if end or is_other or self._status() // 100 == 2 or len(self._head) > MOST_HEAD_BYTES:
            self.is_done.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._head, self._error = self._head and self._head + b"\n", exc
        self.is_done.set()

    def answer(self) -> AnswerHead:
        if status := self._status():
            return AnswerHead(status, BytesHeaderParser().parsebytes(self._head.lstrip().partition(b"\n")[2]))
        raise NotHttp if self._head else self._error or ConnectionError("the receiver hung up without an answer")
