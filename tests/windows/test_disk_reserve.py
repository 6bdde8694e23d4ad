"""Which objects a nearly full disk takes."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Page
from shoal.windows.seal.contents import digest_of
from shoal.windows.settings import Settings, Window
from shoal.windows.standing import Standings
from shoal.windows.store.disk import Store
from shoal.windows.store.folded import FoldedRepair
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Objects, Put
from shoal.windows.store.repair import Repair

MIB = 1 << 20
TOTAL, RESERVE = 200 * MIB, 10 * MIB


def an_object(serial, kind="messages"):
    blob = bytes([serial]) * MIB
    return Copy(kind, 0, serial, digest_of(blob)), blob


@pytest.fixture
async def node(tmp_path, monkeypatch):
    """Its disk has `room` beyond the reserve, less what its objects take."""

    def usage(_, real=shutil.disk_usage(tmp_path)):  # noqa: B008
        used = sum(path.stat().st_size for path in tmp_path.glob("objects/*"))
        return real._replace(total=TOTAL, free=RESERVE + node.room - used)

    node = SimpleNamespace(room=100 * MIB)
    monkeypatch.setattr(shutil, "disk_usage", usage)
    page = Page(settings=Settings(lanes=1), first=0, closed=99, floor=0, clock=0)
    node.calendar = SimpleNamespace(
        page=page, require=AsyncMock(), urls=dict.fromkeys(["n0", "n1", "n2"]), roster=SimpleNamespace(draining=())
    )
    node.disk, node.free = Store(tmp_path), lambda: usage(None).free
    node.objects = Objects("n0", node.calendar, None, node.disk)
    yield node
    node.disk.close()


def list_as_full(node, *names):
    page = node.calendar.page
    node.calendar.page = Page(
        settings=page.settings, first=0, closed=99, floor=0, clock=0, standings=Standings(full=names)
    )


@pytest.mark.parametrize(("room", "taken"), [(-1, 0), (MIB // 2, 0), (7 * MIB // 2, 3), (50 * MIB, 12)])
async def test_repair_leaves_the_reserve_however_many_copies_come_at_once(node, room, taken):
    objects = dict(map(an_object, range(12)))

    async def fetch(digest, *_):
        await asyncio.sleep(0)
        return next(blob for copy, blob in objects.items() if copy.digest == digest)

    node.room, node.objects.fetch = room, fetch
    repair = Repair("n0", node.calendar, None, node.disk, node.objects, None, [], None)
    item = SimpleNamespace(key="seal", is_small=True, holders=(), lane=0)
    await repair._fetch_all([(item, list(objects))], 0)
    assert len(node.disk.copies()) == taken


async def test_the_repair_of_folded_windows_leaves_the_reserve(node):
    objects, (copy, blob) = dict(map(an_object, range(4))), an_object(9, "manifest")
    manifest = SimpleNamespace(digest=copy.digest, copy=copy, holders=(), lane=0)

    async def fetch_many(*_):
        yield {copy.digest: blob for copy, blob in objects.items()}

    node.room, node.objects.fetch, node.objects.fetch_many = 3 * MIB, AsyncMock(return_value=blob), fetch_many
    seals = SimpleNamespace(follow=AsyncMock(return_value=SimpleNamespace(manifests=[manifest])))
    repair = FoldedRepair("n0", node.calendar, node.disk, node.objects, seals, None)
    repair._wanted = AsyncMock(return_value=list(objects))
    await or_none(repair._fetch(manifest, float("inf"), 0))
    assert node.disk.has(copy.digest) and node.free() >= RESERVE


async def test_a_full_node_takes_only_its_own_seals_while_two_others_can_write(node):
    async def takes(*which):
        return bool(await or_none(node.objects.handlers[Put](Put([an_object(*which)]))))

    await node.disk.append(Window(0, 1), b"a batch")
    node.room = 0
    list_as_full(node, "n0")
    assert [await takes(1), await takes(2), await takes(3, "result")] == [True, False, False]
    list_as_full(node, "n0", "n1")
    assert await takes(3, "result")
