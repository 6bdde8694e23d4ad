"""A ledger that is put back to an earlier state."""

import asyncio
import contextlib
import sqlite3
import subprocess

import pytest
import uvloop

from shoal.ledger.interface import LedgerWentBack
from shoal.ledger.mark import OwnMark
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
        mark = cluster.directory / "n0" / "ledger-mark"
        mark.unlink(missing_ok=True)
        cluster.local.start("n0")
        wait_for(mark.exists, "a mark since the copy")
        cluster.kill("n0")

        uvloop.run(write_a_lot(old))
        file.write_text(file.read_text().replace(config.ledger.rpartition("/")[2], "old.db"))
        (cluster.directory / "old.db").symlink_to(old)
        ended = subprocess.run(cluster.local.layout.argv("n0"), capture_output=True, text=True, timeout=90)
        assert ended.returncode == 1 and "the ledger has gone backwards" in ended.stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a node marks the ledger only once a minute")
async def test_the_mark_shows_a_ledger_that_has_lost_only_the_last_write(tmp_path):
    file, path, old = tmp_path / "mark", tmp_path / "ledger.db", tmp_path / "old.db"
    async with closing(SqliteLedger(str(path))) as ledger:
        renewing = asyncio.create_task(OwnMark(ledger, "n0", file).keep_renewing())
        await until(file.exists)
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute("VACUUM INTO ?", [str(old)])
        await ledger.swap("seal", 0, b"")
        renewing.cancel()
    await write_a_lot(old)
    async with closing(SqliteLedger(str(old))) as ledger:
        with pytest.raises(LedgerWentBack):
            await OwnMark(ledger, "n0", file).check()
