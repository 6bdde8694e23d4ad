"""What an etcd member's supervisor says to the other members, and asks of them."""

import asyncio
import contextlib
import logging
import re
import ssl
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from shoal.access.revoked import refusing
from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.ledger.etcd.checksums import without_checksum
from shoal.ledger.etcd.gateway import HEADERS, RECOVERY_KEY
from shoal.ledger.etcd.restart import Report, Waiting
from shoal.ledger.recovery import LedgerRecovered, Recovery
from shoal.node.tls import Stranger, client_context, server_context
from shoal.runtime.tasks import together

T = TypeVar("T")

REPORT_PATH = "/shoal/1/waiting"
ANSWER_S = 2.0
TROUBLE = (aiohttp.ClientError, OSError, msgspec.DecodeError)
_SYNCS = re.compile(rb"\netcd_disk_wal_fsync_duration_seconds_(count|sum) ([-+.e\d]+)")

log = logging.getLogger("shoal.etcd")


class Listed(msgspec.Struct):
    """A member as etcd lists it. One that has yet to start has no name."""

    id: str = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    name: str = ""


class Listing(msgspec.Struct):
    members: list[Listed] = []


class _Value(msgspec.Struct):
    value: bytes


class _Values(msgspec.Struct):
    kvs: list[_Value] = []


class _Status(msgspec.Struct, rename="camel"):
    raft_index: str


class Versions(msgspec.Struct):
    """Of one member's etcd, and the oldest that its cluster takes."""

    server: str = msgspec.field(name="etcdserver")
    cluster: str = msgspec.field(name="etcdcluster")


class LogSyncs(NamedTuple):
    """How often a member has synced its log since it started, and the time that all of those took."""

    number: float
    seconds: float


class Voter(msgspec.Struct):
    """A member as the peer port lists it."""

    id: int
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    name: str = ""


@contextlib.asynccontextmanager
async def reporting(config: EtcdConfig, report: Callable[[], Waiting]) -> AsyncIterator[asyncio.Event]:
    """Answers on the member's peer port while etcd does not. Raises OSError if something else is listening there.

    The event is set once another member's etcd has called there, as each keeps doing for every member that it lists.
    """
    called = asyncio.Event()

    async def answer(_request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(report()))

    async def note_call(_request: web.Request) -> web.Response:
        called.set()
        raise web.HTTPNotFound

    context = server_context(config.tls)
    context.verify_mode = ssl.CERT_REQUIRED
    application = web.Application()
    application.router.add_get(REPORT_PATH, answer)
    application.router.add_route("*", "/raft{rest:.*}", note_call)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1, lingering_time=0)
    await runner.setup()
    try:
        await web.TCPSite(runner, config.listen, URL(config.me.peer_url).port, ssl_context=context).start()
        yield called
    finally:
        await runner.cleanup()


class Peers:
    """`barred` has the serial numbers of revoked certificates. A member that shows one is taken to be silent.

    This member's ledger is from the `recovery`. A member that has an earlier one is taken to be blank.
    """

    def __init__(self, config: EtcdConfig) -> None:
        self._config, self.barred, self._strangers = config, set[str](), set[str]()
        self.recovery = Recovery.kept_in(Path(config.dir))
        self.context = refusing(client_context(config.tls), self.barred)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.context, force_close=True),
            headers=HEADERS,
            timeout=aiohttp.ClientTimeout(total=ANSWER_S),
        )
        self.kept_session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self.context), headers=HEADERS)

    async def __aenter__(self) -> "Peers":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.session.close()
        await self.kept_session.close()

    async def has_same_ledger(self, member: EtcdMember) -> bool:
        """Raises LedgerRecovered if that member has a later one. It needs a quorum to say."""
        answer = await self.call_often(member, "kv/range", RECOVERY_KEY, _Values)
        recovery = Recovery.of(without_checksum(answer.kvs[0].value) if answer.kvs else None)
        if recovery.number > self.recovery.number:
            raise LedgerRecovered(recovery)
        return recovery.number == self.recovery.number

    async def look_for_recovery(self) -> None:
        async def ask(member: EtcdMember) -> None:
            with contextlib.suppress(*TROUBLE):
                await self.has_same_ledger(member)

        await together(map(ask, self._config.others))

    async def reports(self) -> dict[str, Report]:
        reports = await asyncio.gather(*map(self.report, self._config.others))
        return {member.name: report for member, report in zip(self._config.others, reports, strict=True)}

    async def has_quorum(self, member: EtcdMember) -> bool:
        """By a linearizable read, which also brings that member's list of members up to date."""
        try:
            await self.call(member, "kv/range", {"key": b"/"}, Listing)
        except TROUBLE:
            return False
        return True

    async def commit_nothing(self, through: EtcdMember) -> None:
        """Logs an entry that changes no key. The quorum that takes it then holds every earlier write."""
        await self.call(through, "kv/deleterange", {"key": b"/"}, Listing)

    async def last_committed(self, member: EtcdMember) -> int:
        """As far as that member knows."""
        return int((await self.call(member, "maintenance/status", {}, _Status)).raft_index)

    async def versions(self, member: EtcdMember) -> Versions:
        async with self.session.get(f"{member.peer_url}/version") as response:
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=Versions)

    async def members(self, through: EtcdMember) -> list[Listed]:
        return (await self.call(through, "cluster/member/list", {}, Listing)).members

    async def voters(self, of: EtcdMember) -> list[Voter]:
        """As far as that member knows. It answers this even if it has had no quorum since it started."""
        async with self.session.get(f"{of.peer_url}/members") as response:
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=list[Voter])

    async def is_alone(self, member: EtcdMember) -> bool:
        try:
            return len(await self.voters(member)) == 1
        except TROUBLE:
            return False

    async def remove(self, member: EtcdMember, through: EtcdMember) -> None:
        for listed in await self.members(through):
            if member.peer_url in listed.peer_urls:
                await self.call(through, "cluster/member/remove", {"ID": listed.id}, Listing)

    async def add_me(self, through: EtcdMember) -> dict[str, str]:
        """Gives this member a new identity. Returns every member's peer URL, by name."""
        listing = await self.call(through, "cluster/member/add", {"peerURLs": [self._config.me.peer_url]}, Listing)
        names = {member.peer_url: member.name for member in self._config.members}
        return {names.get(url, each.name or each.id): url for each in listing.members for url in each.peer_urls}

    async def report(self, member: EtcdMember) -> Report:
        try:
            async with self.session.get(member.peer_url + REPORT_PATH) as response:
                if response.status == 404:  # etcd's own answer
                    return Waiting(None) if await self._runs_replaced_ledger(member) else "running"
                report = msgspec.json.decode(await response.read(), type=Waiting)
        except TROUBLE as error:
            if isinstance(error.__cause__, Stranger) and member.name not in self._strangers:
                self._strangers.add(member.name)
                log.warning("refusing the machine at %s: %s", member.peer_url, error.__cause__.strerror)
            return "silent"
        return report if report.blank or report.recovery >= self.recovery.number else Waiting(None)

    async def _runs_replaced_ledger(self, member: EtcdMember) -> bool:
        """It names its cluster even if it has no quorum."""
        if not self.recovery.replaces:
            return False
        async with self.session.get(f"{member.peer_url}/members") as response:
            return int(response.headers.get("X-Etcd-Cluster-ID", "0"), 16) in self.recovery.replaces

    async def call(
        self, member: EtcdMember, path: str, request: dict[str, Any], answer: type[T], within_s: float = ANSWER_S
    ) -> T:
        return await _post(self.session, f"{member.client_url}/v3/{path}", request, answer, within_s)

    async def call_often(self, member: EtcdMember, path: str, request: dict[str, Any], answer: type[T]) -> T:
        """As `call`, but it keeps its connection, and saves a handshake."""
        return await _post(self.kept_session, f"{member.client_url}/v3/{path}", request, answer, ANSWER_S)

    async def syncs(self, member: EtcdMember) -> LogSyncs:
        url, timeout = f"{member.client_url}/metrics", aiohttp.ClientTimeout(total=ANSWER_S)
        async with self.kept_session.get(url, timeout=timeout) as response:
            response.raise_for_status()
            found = dict(_SYNCS.findall(await response.read()))
        return LogSyncs(float(found.get(b"count", 0)), float(found.get(b"sum", 0)))

    async def own_status(self, answer: type[T]) -> T:
        return await self.call_often(self._config.me, "maintenance/status", {}, answer)


async def _post(
    session: aiohttp.ClientSession, url: str, request: dict[str, Any], answer: type[T], within_s: float
) -> T:
    timeout = aiohttp.ClientTimeout(total=within_s)
    async with session.post(url, data=msgspec.json.encode(request), timeout=timeout) as response:
        response.raise_for_status()
        return msgspec.json.decode(await response.read(), type=answer)
