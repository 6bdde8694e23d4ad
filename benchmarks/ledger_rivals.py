"""Other ways for many nodes to share one SQLite file. Each reads for itself, and polls to watch."""

import asyncio
import fcntl
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from shoal.ledger.book import Book
from shoal.ledger.frames import Swap

POLL_S = 0.1
WRITER = """
import fcntl, json, sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
db.execute("PRAGMA synchronous = FULL")
lock = open(sys.argv[1] + ".lock", "a")
for line in sys.stdin:
    key, expected, writes = json.loads(line)
    revision = None
    fcntl.flock(lock, fcntl.LOCK_EX)
    with db:
        db.execute("BEGIN IMMEDIATE")
        if (db.execute("SELECT revision FROM entries WHERE key = ?", (key,)).fetchone() or [0])[0] == expected:
            [(revision,)] = db.execute("UPDATE head SET revision = revision + 1 RETURNING revision").fetchall()
            rows = [(name, bytes.fromhex(value), revision) for name, value in writes.items()]
            db.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
    fcntl.flock(lock, fcntl.LOCK_UN)
    print(json.dumps(revision), flush=True)
"""


class Direct:
    """A thread in the node, with SQLite's own busy back-off."""

    def __init__(self, path):
        self.path = path
        self.thread = ThreadPoolExecutor(1)
        self.thread.submit(self.open).result()

    def open(self):
        self.book = Book(self.path)
        self.book._db.execute("PRAGMA busy_timeout = 60000")

    def write(self, swap):
        return self.book.write([swap])[0]

    async def call(self, work, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.thread, work, *arguments)

    async def get(self, key):
        return await self.call(self.book.get, key)

    async def scan(self, start, stop):
        return await self.call(self.book.scan, start, stop)

    async def swap(self, key, expected, value, also=None):
        return await self.call(self.write, Swap(key, expected, {**(also or {}), key: value}))

    async def watch(self, key, seen):
        while not ((entry := await self.get(key)) and entry.revision > seen):
            await asyncio.sleep(POLL_S)
        return entry

    async def close(self):
        await self.call(self.book.close)


class Queued(Direct):
    """The same, but writers queue in the kernel."""

    def write(self, swap):
        with open(f"{self.path}.lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            return super().write(swap)


class Child(Direct):
    """Each node writes through a small process of its own."""

    def open(self):
        super().open()
        argv = [sys.executable, "-I", "-S", "-c", WRITER, self.path]
        self.child = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def write(self, swap):
        writes = {key: value.hex() for key, value in swap.writes.items()}
        print(json.dumps([swap.key, swap.expected, writes]), file=self.child.stdin, flush=True)
        return json.loads(self.child.stdout.readline())


RIVALS = {"direct": Direct, "queued": Queued, "child": Child}
