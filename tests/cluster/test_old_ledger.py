"""A ledger that is put back to an earlier state."""

import contextlib
import sqlite3
import subprocess

import pytest
import uvloop

from shoal.ledger import mark
from shoal.ledger.calls import MOST_KEYS
from shoal.ledger.interface import LedgerWentBack
from shoal.ledger.mark import MarkedLedger
from shoal.ledger.opening import SeenRevision
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.config import read_node_config
from tests.support.cluster import rig, wait_for
from tests.support.etcd import closing, until
from tests.support.scripted import END, START, chatter


async def write_a_lot(path):
    async with closing(SqliteLedger(str(path))) as ledger:
        for number in range(2000):
            await ledger.swap(f"other/{number}", 0, b"")


def test_a_node_stops_though_others_have_written_the_old_ledger_past_what_it_saw(tmp_path):
    with rig(3, clock=float(START)) as cluster:
        file = cluster.local.layout.config_file("n0")
        config, old = read_node_config(file), tmp_path / "old.db"
        with contextlib.closing(sqlite3.connect(config.ledger)) as database:
            database.execute("VACUUM INTO ?", [str(old)])
        cluster.save(chatter(20))
        cluster.close_through(END)
        cluster.latest()
        cluster.kill("n0")
        noted = cluster.directory / "n0" / "ledger-mark"
        noted.unlink(missing_ok=True)
        cluster.local.start("n0")
        wait_for(noted.exists, "a mark since the copy")
        cluster.kill("n0")

        uvloop.run(write_a_lot(old))
        file.write_text(file.read_text().replace(config.ledger.rpartition("/")[2], "old.db"))
        (cluster.directory / "old.db").symlink_to(old)
        ended = subprocess.run(cluster.local.layout.argv("n0"), capture_output=True, text=True, timeout=90)
        assert ended.returncode == 1 and "the ledger has gone backwards" in ended.stderr


async def with_last_write_lost(folder, ledger):
    """Gives the path of a copy from before that write, which others have written further."""
    await ledger.swap("first", 0, b"")
    with contextlib.closing(sqlite3.connect(folder / "ledger.db")) as database:
        database.execute("VACUUM INTO ?", [str(folder / "old.db")])
    revision = await ledger.swap("seal", 0, b"")
    await until(
        lambda: (folder / "ledger-write").exists() and SeenRevision(folder / "ledger-write").recall() == revision
    )
    await write_a_lot(folder / "old.db")
    return folder / "old.db"


async def test_the_mark_shows_a_ledger_that_has_lost_only_the_last_write(tmp_path):
    async with closing(MarkedLedger(SqliteLedger(tmp_path / "ledger.db"), "n0", tmp_path)) as ledger:
        old = await with_last_write_lost(tmp_path, ledger)
        await MarkedLedger(ledger, "n0", tmp_path).check()
    async with closing(MarkedLedger(SqliteLedger(old), "n0", tmp_path)) as ledger:
        for _ in range(2):
            with pytest.raises(LedgerWentBack):
                await ledger.swap("next", 0, b"")


async def test_a_node_that_was_paused_meanwhile_notices_before_it_writes(tmp_path, monkeypatch):
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as first:
        ledger = MarkedLedger(first, "n0", tmp_path)
        async with closing(SqliteLedger(await with_last_write_lost(tmp_path, ledger))) as old:
            ledger._ledger = old
            monkeypatch.setattr(mark, "SILENCE_S", 0)
            with pytest.raises(LedgerWentBack):
                await ledger.swap("next", 0, b"")


async def test_a_write_with_no_room_for_the_mark_is_made(tmp_path):
    async with closing(MarkedLedger(SqliteLedger(tmp_path / "ledger.db"), "n0", tmp_path)) as ledger:
        assert await ledger.swap("0", 0, b"", dict.fromkeys(map(str, range(MOST_KEYS)), b""))
        await ledger.check()
