"""The ledger for one machine: a SQLite file, reached through its server."""

import asyncio
import itertools
import os
import random
import signal
import socket
import subprocess
import sys
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from shoal.ledger.calls import DROP_HISTORY_S, TIMEOUT_S, writes_of
from shoal.ledger.guard import Guard
from shoal.ledger.interface import Entry
from shoal.ledger.sqlite import frames
from shoal.ledger.sqlite.frames import AnyCall, Delete, DropHistory, GetEntry, Reply, Scan, Swap, Watch
from shoal.runtime.errors import LedgerUnavailable

LONGEST_ADDRESS = 100
RETRY_S = 0.25
ENTRY = msgspec.msgpack.Decoder[Entry | None](Entry | None)
ENTRIES = msgspec.msgpack.Decoder(dict[str, Entry])
REVISION = msgspec.msgpack.Decoder[int | None](int | None)
REPLY = msgspec.msgpack.Decoder(Reply)


class SqliteLedger:
    def __init__(self, path: str | Path, guard: Guard | None = None) -> None:
        self._path = Path(path).resolve()
        self._guard = guard or Guard()
        self._line: Line | None = None
        self._dialling = asyncio.Lock()
        self._launch: asyncio.Task[subprocess.CompletedProcess[str]] | None = None
        self._closed = False

    async def get(self, key: str) -> Entry | None:
        return ENTRY.decode(await self._call(GetEntry(key)))

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        return ENTRIES.decode(await self._call(Scan(start, stop)))

    async def swap(
        self,
        key: str,
        expected: int,
        value: bytes | None,
        also: Mapping[str, bytes | None] | None = None,
        given: Mapping[str, int] | None = None,
    ) -> int | None:
        writes = writes_of(key, value, also)
        puts = {name: each for name, each in writes.items() if each is not None}
        call = Swap(key, expected, puts, dict(given or {}), sorted(writes.keys() - puts.keys()))
        return REVISION.decode(await self._call(call))

    async def delete(self, start: str, stop: str) -> None:
        await self._call(Delete(start, stop))

    async def watch(self, key: str, seen: int) -> Entry:
        while True:
            try:
                entry = ENTRY.decode(await self._call(Watch(key, seen), timeout_s=None))
            except LedgerUnavailable:
                await asyncio.sleep(RETRY_S)
                continue
            if entry and entry.revision > seen:
                return entry

    async def drop_history(self) -> None:
        await self._call(DropHistory(), DROP_HISTORY_S)

    async def members(self) -> dict[str, bool]:
        return {}

    async def close(self) -> None:
        self._closed = True
        if self._line:
            await self._line.close()

    async def _call(self, call: AnyCall, timeout_s: float | None = TIMEOUT_S) -> bytes:
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    line = await self._connected()
                    with suppress(ConnectionError):
                        if isinstance(call, Swap) and any(call.given.values()) and await self._end_if_old(line):
                            continue
                        return await self._ask(line, call)
                    if isinstance(call, Swap | Delete):
                        raise LedgerUnavailable(f"the server of {self._path} stopped during a write")
        except OSError as error:
            raise LedgerUnavailable(f"{self._path}: {str(error) or 'no answer in time'}") from error

    async def _ask(self, line: "Line", call: AnyCall) -> bytes:
        floor = self._guard.floor()
        reply = await line.ask(call)
        if reply.error:
            raise LedgerUnavailable(f"{self._path}: {reply.error}")
        self._guard.check(floor, reply.revision)
        if isinstance(call, Swap) and not reply.heeds_removes and REVISION.decode(reply.answer):
            for key in call.removes:
                await self._ask(line, Delete(key, key + "\0"))
        return reply.answer

    async def _end_if_old(self, line: "Line") -> bool:
        """A server lives as long as it has a client, so an early release may have started it. Those ignore `given`."""
        if not line.checks_given:
            line.checks_given = REVISION.decode(await self._ask(line, Swap("/", 0, {}, {"//": 1}))) is None
        if not line.checks_given:
            await line.end_server()
        return not line.checks_given

    async def _connected(self) -> "Line":
        """A line that has answered a read, so no write goes to a server that is leaving or a file that went back."""
        async with self._dialling:
            while not (self._line and self._line.open and self._line.answered):
                if self._closed:
                    raise LedgerUnavailable("the ledger is closed")
                try:
                    if not (self._line and self._line.open):
                        self._line = await Line.dial(frames.socket_path(self._path))
                    await self._ask(self._line, GetEntry("/"))
                except (FileNotFoundError, ConnectionError):
                    await self._start_server()
            return self._line

    async def _start_server(self) -> None:
        if self._line:  # every node lost its server at this instant, and one launch will do for all
            self._line = None
            await asyncio.sleep(4 * RETRY_S * random.random() ** 0.25)
            return
        if self._launch:
            await asyncio.sleep(RETRY_S / 10)
        if not self._launch or self._launch.done():
            self._launch = asyncio.create_task(asyncio.to_thread(_launch_server, self._path))
        launch = await asyncio.shield(self._launch)
        if launch.returncode:
            raise LedgerUnavailable(f"cannot open {self._path}: {launch.stderr.strip()}")


def _launch_server(path: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-P", "-m", "shoal.ledger.sqlite.server", str(path)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )


class Line:
    """One connection to a server, carrying any number of calls at once."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.answered = self.checks_given = False
        self._writer = writer
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[Reply]] = {}
        self._listening = asyncio.create_task(self._listen(reader))

    @classmethod
    async def dial(cls, address: Path) -> "Line":
        if len(bytes(address)) <= LONGEST_ADDRESS:
            return cls(*await asyncio.open_unix_connection(str(address)))
        folder = os.open(address.parent, os.O_RDONLY)
        try:
            return cls(*await asyncio.open_unix_connection(f"/proc/self/fd/{folder}/{address.name}"))
        finally:
            os.close(folder)

    @property
    def open(self) -> bool:
        return not self._listening.done()

    async def ask(self, call: AnyCall) -> Reply:
        number = next(self._numbers)
        frames.send(self._writer, (number, call))
        self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            return await self._waiting[number]
        finally:
            del self._waiting[number]

    async def end_server(self) -> None:
        peer = self._writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        with suppress(ProcessLookupError):
            if pid := int.from_bytes(peer[:4], sys.byteorder):  # it is 0 for a process in another container
                os.kill(pid, signal.SIGTERM)
        await asyncio.wait([self._listening])

    async def close(self) -> None:
        self._writer.transport.abort()
        await asyncio.wait([self._listening])

    async def _listen(self, reader: asyncio.StreamReader) -> None:
        try:
            with suppress(EOFError, OSError):
                while True:
                    reply = REPLY.decode(await frames.receive(reader))
                    self.answered |= not reply.error
                    if (waiter := self._waiting.get(reply.number)) and not waiter.done():
                        waiter.set_result(reply)
        finally:
            self._writer.close()
            for waiter in self._waiting.values():
                if not waiter.done():
                    waiter.set_exception(ConnectionResetError("the server has gone"))
