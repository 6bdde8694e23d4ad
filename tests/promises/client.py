"""Plain HTTP to one chosen node at a time. Every call goes into the history, answered or not."""

import json
import ssl
from pathlib import Path

import aiohttp
import msgspec

from tests.promises.history import RECEIPTS, now


class Client:
    def __init__(self, directory, write):
        self.directory = Path(directory)
        self.write = write
        manifest = json.loads((self.directory / "cluster.json").read_text())
        self.urls = {node["name"]: node["url"] for node in manifest["nodes"]}
        self.nodes = list(self.urls)
        trust = ssl.create_default_context(cafile=self.directory / manifest["ca"]) if manifest.get("ca") else True
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=trust, limit=0),
            headers=_bearing(manifest["token"]),
        )

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        await self.session.close()

    async def send(self, node, number, lines):
        return await self._call("send", node, number, "POST", "/v1/records", 15, data="\n".join(lines).encode())

    async def latest(self, node):
        return await self._call("latest", node, None, "GET", "/v1/results/latest", 10)

    async def long(self, node):
        return await self._call("long", node, None, "GET", "/v1/results/long", 10)

    async def version(self, node, version):
        return await self._call("version", node, version, "GET", f"/v1/results/{version}", 10)

    async def query(self, node, question):
        return await self._call("query", node, question, "POST", "/v1/queries", 60, json=question)

    async def messages(self, node, span):
        return await self._call("messages", node, span, "GET", "/v1/messages", 60, params=span)

    async def seals(self, node, span):
        return await self._call("seals", node, span, "GET", "/v1/seals", 10, params=span)

    async def status(self, node):
        return await self._call("status", node, None, "GET", "/v1/status", 10)

    async def change(self, node, method, path, body=None):
        return await self._call("change", node, path, method, path, 10, json=body)

    async def with_token(self, node, token):
        return await self._call("token", node, None, "GET", "/v1/allowlist", 60, headers=_bearing(token))

    async def with_wrong_token(self, node, token):
        return await self._call("wrong_token", node, None, "GET", "/v1/status", 10, headers=_bearing(token))

    async def _call(self, kind, node, request, method, path, timeout_s, **options):
        began, status, answer, retry_after = now(), None, "abandoned", None
        try:
            timeout = aiohttp.ClientTimeout(total=timeout_s)
            async with self.session.request(method, self.urls[node] + path, timeout=timeout, **options) as response:
                body = await response.read()
            status, retry_after = response.status, response.headers.get("Retry-After")
            answer = _decoded(kind, status, body)
        except (aiohttp.ClientError, OSError) as error:
            answer = repr(error)
        finally:  # a cancelled call may still take effect
            times = {"began": began, "ended": now()}
            call = self.write(
                kind, node=node, **times, request=request, status=status, answer=answer, retry_after=retry_after
            )
        return call


def _bearing(token):
    return {"Authorization": f"Bearer {token}"}


def _decoded(kind, status, body):
    if status not in (RECEIPTS if kind == "send" else [200]):
        return body.decode()
    return msgspec.json.Decoder().decode_lines(body) if kind == "messages" else msgspec.json.decode(body)
