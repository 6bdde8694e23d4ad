"""When a node may raise an old cluster's level. test_rolling.py does it beside the real releases."""

import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from shoal.compat import NEWEST_LEVEL
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.migrations import running, stopped
from shoal.migrations.kinds import Starting
from shoal.migrations.stopped import LEVEL_HEADER
from shoal.windows.calendar import Calendar
from shoal.windows.outages import HEARTBEAT_KEY
from shoal.windows.settings import Member, Settings
from tests.support.etcd import closing


class Waits(Exception):
    pass


def stop_waiting(reason):
    raise Waits(reason)


class Beating:
    """A ledger whose heartbeat has been written again at each look."""

    def __init__(self, ledger):
        self.ledger = ledger

    async def get(self, key):
        entry = await self.ledger.get(key)
        await self.ledger.swap(HEARTBEAT_KEY, entry.revision, b"1")
        return entry


@pytest.mark.parametrize(
    ("its_level", "is_running", "is_beating", "waits_for"),
    [
        (None, True, False, "n1 to stop"),
        (6, True, True, "n1 to stop"),
        (5, False, True, "cannot reach"),
        (5, False, False, None),
        (7, True, False, None),
    ],
)
async def test_the_level_rises_only_once_no_old_node_is_at_work(
    tmp_path, monkeypatch, its_level, is_running, is_beating, waits_for
):
    async def health(_):
        return web.Response(headers={LEVEL_HEADER: str(its_level)} if its_level else {})

    monkeypatch.setattr(stopped, "LISTENS_FOR_S", 0)
    (app := web.Application()).router.add_get("/healthz", health)
    async with TestServer(app) as server, closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        calendar = Calendar(ledger)
        await calendar.join(Settings(lanes=1), [Member("n1", f"http://127.0.0.1:{server.port}")], 1000)
        await calendar.update(lambda page: replace(page, level=5))
        await ledger.swap(HEARTBEAT_KEY, 0, b"1")
        if not is_running:
            await server.close()
        with pytest.raises(Waits, match=waits_for) if waits_for else contextlib.nullcontext():
            await running.start(
                Starting(calendar, Beating(ledger) if is_beating else ledger, tmp_path), None, stop_waiting
            )
        assert (await calendar.refresh()).level == (5 if waits_for else NEWEST_LEVEL)
