"""The one process that opens a SQLite ledger, for all the nodes on a machine.

A node that held SQLite's locks could be paused with them, and stop every other. So the first node to find no server
starts one, which leaves that node's process tree and exits with its last client. It keeps nothing but the file: if it
is killed, the next call starts another. Calls that arrive together share one sync, and equal reads share one query.
"""

import asyncio
import fcntl
import os
import resource
import socket
import sqlite3
import sys
from collections import defaultdict
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from shoal.ledger.sqlite import frames
from shoal.ledger.sqlite.database import Database
from shoal.ledger.sqlite.frames import AnyCall, Delete, DropHistory, GetEntry, Reply, Scan, Swap, Watch

FIRST_CLIENT_S = 5.0
WATCH_S = 60.0
BACKLOG = 4096


class Asker(NamedTuple):
    writer: asyncio.StreamWriter
    number: int


class Server:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._book: Database | None = None
        self._writes: dict[Asker, Swap | Delete] = {}
        self._reads: dict[Asker, GetEntry | Scan | DropHistory | Watch] = {}
        self._held: defaultdict[str, dict[Asker, Watch]] = defaultdict(dict)
        self._clients = 0
        self._deserted = asyncio.Event()

    async def serve(self, listener: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        server = await asyncio.start_unix_server(self._attend, sock=listener, backlog=BACKLOG)
        loop.call_later(FIRST_CLIENT_S, self._leave_if_alone)
        loop.call_later(WATCH_S, self._release_watches)
        while self._clients or not self._deserted.is_set():
            self._deserted.clear()
            await self._deserted.wait()
        server.close()
        frames.socket_path(self._path).unlink(missing_ok=True)
        if self._book:
            self._book.close()

    def _leave_if_alone(self) -> None:
        if not self._clients:
            self._deserted.set()

    async def _attend(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        decoder = msgspec.msgpack.Decoder(frames.Request)
        self._clients += 1
        try:
            with suppress(EOFError, OSError):
                while True:
                    number, call = decoder.decode(await frames.receive(reader))
                    self._enqueue(Asker(writer, number), call)
        finally:
            writer.close()
            self._clients -= 1
            self._leave_if_alone()

    def _enqueue(self, asker: Asker, call: AnyCall) -> None:
        if not self._writes and not self._reads:
            asyncio.get_running_loop().call_soon(self._work)
        if isinstance(call, Swap | Delete):
            self._writes[asker] = call
        else:
            self._reads[asker] = call

    def _release_watches(self) -> None:
        """Answers every held watch, so that those whose callers have gone do not pile up."""
        for key, watches in self._held.items():
            for asker in watches:
                self._enqueue(asker, GetEntry(key))
        self._held.clear()
        asyncio.get_running_loop().call_later(WATCH_S, self._release_watches)

    def _work(self) -> None:
        for step, queue in ((self._write, self._writes), (self._read, self._reads)):
            try:
                self._book = self._book or Database(self._path)
                step(self._book)
            except sqlite3.Error as error:
                for writer, number in queue:
                    frames.send(writer, Reply(number, error=str(error)))
            queue.clear()

    def _write(self, book: Database) -> None:
        outcomes = book.write(list(self._writes.values()))
        revision = book.revision()
        for ((writer, number), call), outcome in zip(self._writes.items(), outcomes, strict=True):
            frames.send(writer, Reply(number, revision, msgspec.msgpack.encode(outcome), heeds_removes=True))
            if outcome and isinstance(call, Swap):
                for key in call.writes:
                    self._reads.update(self._held.pop(key, {}))

    def _read(self, book: Database) -> None:
        revision = book.revision()
        get = cache(book.get)

        @cache
        def answer(call: GetEntry | Scan | DropHistory | Watch) -> bytes:
            if isinstance(call, DropHistory):
                book.drop_history()
                return b""
            return msgspec.msgpack.encode(book.scan(call.start, call.stop) if isinstance(call, Scan) else get(call.key))

        for asker, call in self._reads.items():
            if isinstance(call, Watch) and not ((entry := get(call.key)) and entry.revision > call.seen):
                self._held[call.key][asker] = call
            else:
                frames.send(asker.writer, Reply(asker.number, revision, answer(call)))


def main(database: Path) -> None:
    """Returns once a server is listening in the background, or at once if there is one already."""
    os.chdir(database.parent)  # a socket's address holds only about 100 bytes
    os.umask(0o077)
    path = Path(database.name)
    try:
        fcntl.flock(os.open(f"{path}.lock", os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    frames.socket_path(path).unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(frames.socket_path(path)))
    listener.listen(BACKLOG)
    if os.fork() == 0:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
        asyncio.run(Server(path).serve(listener))


if __name__ == "__main__":
    try:
        main(Path(sys.argv[1]))
    except OSError as error:
        sys.exit(str(error))
