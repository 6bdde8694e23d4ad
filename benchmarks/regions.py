"""A local cluster whose three zones are regions: a proxy delays what crosses between them.

Each zone has one etcd member. The members' own links are not delayed, so each request is held instead for as long as
its member would take to hear from a quorum, with the leader in the first zone. Bandwidth is not limited.
"""

import asyncio
import contextlib
import multiprocessing
import re
import socket
from collections import deque

import uvloop
from msgspec.structs import replace
from yarl import URL

from shoal.client.manifest import write_private
from shoal.deploy.local.etcd import PORTS_NEEDED, local_members
from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.local.ports import HOST, Ports
from shoal.deploy.settings import settings_for
from shoal.windows.settings import Member

ZONES = 3
ROUND_TRIPS_MS = (80, 120, 180)
CALLER = re.compile(rb"GET /peer/\d+\?from=(n\d+)")


def zone_of(name):
    return int(name[1:]) % ZONES


def _reserved(count, ports, locks):
    """Nothing holds a port until `shoal up` takes it again. So these are none that it or the kernel would give another.

    Other callers keep off them for as long as the `locks` are open.
    """
    found = []
    for port in range(61_000, 65_536):
        with contextlib.suppress(OSError), contextlib.ExitStack() as lock:
            lock.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0shoal-far-apart-{port}")
            if ports.take(port):
                found.append(port)
                locks.push(lock.pop_all())
        if len(found) == count:
            return found
    raise OSError("too few ports are free")


@contextlib.contextmanager
def far_apart(directory, nodes, etcd, round_trips_ms=ROUND_TRIPS_MS, **given):
    """Makes a cluster's folder, for `shoal up` to resume. The round trips are of zones 0 and 1, 0 and 2, 1 and 2."""

    def one_way_s(zone, other):
        return 0 if zone == other else round_trips_ms[zone + other - 1] / 2000

    doors = []

    def door_to(port, delays_s):
        doors.append((socket.create_server((HOST, 0), backlog=1024), port, delays_s))
        return doors[-1][0].getsockname()[1]

    def to_node(config):
        def delays_s(opening):
            caller, zone = CALLER.match(opening), zone_of(config.name)
            return [one_way_s(zone_of(caller[1].decode()), zone) if caller else 0] * 2

        return Member(config.name, f"http://{HOST}:{door_to(config.port, delays_s)}", f"z{zone_of(config.name)}")

    def to_etcd(zone, its_zone, url):
        delay_s, quorum_s = one_way_s(zone, its_zone), 2 * (one_way_s(its_zone, 0) + one_way_s(0, 1))
        return str(URL(url).with_port(door_to(URL(url).port, lambda _: (delay_s + quorum_s, delay_s))))

    layout = LocalFolder(directory)
    layout.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    locks = contextlib.ExitStack()
    with Ports() as ports:
        members = local_members(layout.etcd, _reserved(PORTS_NEEDED, ports, locks)) if etcd else []
        urls = [member.url for member in members]
        configs = layout.create(_reserved(nodes, ports, locks), settings_for(nodes, **given), urls)
        founders = [to_node(config) for config in configs]
        ledgers = [[to_etcd(zone, *member) for member in enumerate(urls)] for zone in range(ZONES)]
    for config in configs:
        ledger = ledgers[zone_of(config.name)] or config.ledger
        write_private(layout.config_file(config.name), replace(config, founders=founders, ledger=ledger))
    proxy = multiprocessing.get_context("fork").Process(target=lambda: uvloop.run(_serve(doors)), daemon=True)
    proxy.start()
    try:
        yield
    finally:
        proxy.kill()
        locks.close()
        for listener, *_ in doors:
            listener.close()


class _Line:
    """Writes what it is given after a delay, in order. Nothing, as from a closed socket, closes it."""

    def __init__(self, writer, delay_s):
        self._writer, self._delay_s, self._held = writer, delay_s, deque()

    def put(self, data):
        self._held.append(data)
        asyncio.get_running_loop().call_later(self._delay_s, self._deliver)

    def _deliver(self):
        if (data := self._held.popleft()) and not self._writer.is_closing():
            self._writer.write(data)
        else:
            self._writer.close()

    async def carry(self, reader):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                self.put(data)
        self.put(b"")


async def _serve(doors):
    def visitor(port, delays_s):
        async def visit(reader, writer):
            try:
                opening = await reader.read(1 << 16)
                their_reader, their_writer = await asyncio.open_connection(HOST, port)
            except OSError:
                writer.close()
                return
            there, back = map(_Line, (their_writer, writer), delays_s(opening))
            there.put(opening)
            await asyncio.gather(there.carry(reader), back.carry(their_reader))

        return visit

    servers = [await asyncio.start_server(visitor(*target), sock=listener) for listener, *target in doors]
    while multiprocessing.parent_process().is_alive() and servers:
        await asyncio.sleep(1)
