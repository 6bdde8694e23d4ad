"""A SqliteLedger whose users or server are paused or killed, or whose file is bad."""

import asyncio
import os
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing as closing_file

import psutil
import pytest

from shoal.ledger.interface import Entry, LedgerWentBack
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import closing, patiently, until

BUSY_WRITER = """
import asyncio, sys
from shoal.ledger.sqlite.ledger import SqliteLedger

async def main(ledger, revision=0):
    while True:
        revision = await ledger.swap("busy", revision, b"x" * 100_000)

asyncio.run(main(SqliteLedger(sys.argv[1])))
"""


@pytest.fixture
def path(tmp_path):
    return tmp_path / "ledger.db"


def servers(path):
    return [
        process
        for process in psutil.process_iter(["cmdline"])
        if (process.info["cmdline"] or [])[-2:] == ["shoal.ledger.sqlite.server", str(path)]
    ]


async def test_a_node_paused_or_killed_at_any_instant_blocks_no_other(path):
    """The node that is paused, with its whole process group, is the one that started the server."""
    node = subprocess.Popen([sys.executable, "-c", BUSY_WRITER, path], start_new_session=True)
    try:
        await until(path.exists)
        async with closing(SqliteLedger(path)) as ledger:
            for turn in range(30):
                await ledger.watch("busy", await ledger.swap(f"before/{turn}", 0, b""))
                os.killpg(node.pid, signal.SIGSTOP)
                assert await ledger.swap(f"during/{turn}", 0, b"")
                os.killpg(node.pid, signal.SIGCONT)
            os.killpg(node.pid, signal.SIGKILL)
            assert await ledger.swap("after", 0, b"")
    finally:
        node.kill()
        node.wait()


async def test_a_killed_server_is_replaced_and_loses_nothing(path):
    async with closing(SqliteLedger(path)) as ledger, closing(SqliteLedger(path)) as watcher:
        first = await ledger.swap("k", 0, b"one")
        await watcher.watch("k", 0)
        watching = asyncio.create_task(watcher.watch("k", first))
        (server,) = servers(path)
        server.kill()
        assert await patiently(ledger.get, "k") == Entry(b"one", first)
        second = await ledger.swap("k", first, b"two")
        assert await watching == Entry(b"two", second)


async def test_a_swap_with_no_answer_is_unknown_and_may_land(path):
    async with closing(SqliteLedger(path)) as ledger:
        await ledger.get("k")
        (server,) = servers(path)
        server.suspend()
        try:
            with pytest.raises(LedgerUnavailable):
                await ledger.swap("k", 0, b"late")
        finally:
            server.resume()
        assert (await ledger.watch("k", 0)).value == b"late"


async def test_nodes_that_start_together_share_one_server_which_leaves_with_them(tmp_path):
    path = tmp_path / ("deep" * 40) / "ledger.db"
    path.parent.mkdir()
    ledgers = [SqliteLedger(path) for _ in range(6)]
    await asyncio.gather(*(patiently(ledger.get, "k") for ledger in ledgers))
    outcomes = await asyncio.gather(*(ledger.swap("k", 0, b"") for ledger in ledgers))
    assert outcomes.count(None) == 5
    assert all(file.stat().st_mode & 0o077 == 0 for file in path.parent.iterdir())
    for ledger in ledgers:
        await ledger.close()
    await until(lambda: not servers(path))
    assert sorted(os.listdir(path.parent)) == ["ledger.db", "ledger.db.lock"]


async def test_a_running_node_notices_a_restored_file(path, tmp_path):
    async with closing(SqliteLedger(path)) as ledger:
        first = await ledger.swap("k", 0, b"one")
        with closing_file(sqlite3.connect(path)) as live:
            live.execute("VACUUM INTO ?", (str(tmp_path / "backup"),))
        await ledger.swap("k", first, b"two")
        with closing_file(sqlite3.connect(path)) as live, closing_file(sqlite3.connect(tmp_path / "backup")) as backup:
            backup.backup(live)
        with pytest.raises(LedgerWentBack):
            await ledger.get("k")


async def test_a_file_that_cannot_be_used_is_named_and_left_alone(tmp_path):
    (tmp_path / "text").write_text("not a database, but somebody's notes")
    with closing_file(sqlite3.connect(tmp_path / "newer")) as newer:
        newer.execute("PRAGMA user_version = 99")
    for name, complaint in [("text", "not a database"), ("newer", "format is 99"), ("no/folder", "No such file")]:
        async with closing(SqliteLedger(tmp_path / name)) as ledger:
            with pytest.raises(LedgerUnavailable, match=f"{name}.*{complaint}"):
                await ledger.swap("k", 0, b"")
    assert (tmp_path / "text").read_text() == "not a database, but somebody's notes"
