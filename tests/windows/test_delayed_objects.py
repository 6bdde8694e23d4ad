"""An object may reach a node long after it was made, and so after an erasure has cleared that node's disk."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.series import Replaced
from shoal.refresh.lead.failures import uncounted
from shoal.refresh.lead.publishing import Publisher
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.erasures import STEPS
from shoal.windows.settings import Settings
from shoal.windows.standing import Standings
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Objects, Put
from shoal.windows.store.repair import Repair

COPY = Copy("groups", 1, 39, "digest")


def node_at(erasure_step):
    """Every call that it makes comes back to itself."""
    page = SimpleNamespace(erasure_step=erasure_step, closed=0, avoided=(), is_interim=lambda _: False)
    page.standings = Standings()
    calendar, disk = SimpleNamespace(require=AsyncMock(), page=page, settings=Settings(lanes=1)), AsyncMock()
    objects = Objects("n0", calendar, SimpleNamespace(call=lambda _, call: objects.handlers[Put](call)), disk)
    return SimpleNamespace(calendar=calendar, page=page, disk=disk, objects=objects, put=objects.handlers[Put])


def put_at(erasure_step):
    return Put([(COPY, b"ann")], erasure_step)


@pytest.mark.parametrize("sent", range(STEPS, 2 * STEPS))
@pytest.mark.parametrize("received", [2 * STEPS, 2 * STEPS + 1])
async def test_an_object_from_before_the_end_of_an_erasure_does_not_reach_a_disk_after_it(sent, received):
    node = node_at(received)
    with pytest.raises(RetryLater, match="erasure"):
        await node.put(put_at(sent))
    node.disk.put.assert_not_called()


@pytest.mark.parametrize(("sent", "received"), [(0, 0), (0, STEPS - 1), (STEPS, STEPS), (STEPS, STEPS + 1)])
async def test_a_sender_may_be_behind_an_erasure_that_has_not_ended(sent, received):
    node = node_at(received)
    assert await or_none(node.put(put_at(sent)))
    node.disk.put.assert_awaited_once()


async def test_a_sender_that_stood_still_through_an_erasure_stores_nothing():
    node = node_at(STEPS)
    with pytest.raises(RetryLater):
        await node.objects.store([(COPY, b"ann")], ["n0", "n1"], made_at=0)
    node.disk.put.assert_not_called()


async def test_a_disk_is_cleared_only_after_the_writes_that_began_before_the_erasure_ended():
    node, begun, synced = node_at(STEPS - 1), asyncio.Event(), asyncio.Event()

    async def slowly(*_):
        begun.set()
        await synced.wait()

    node.disk.put.side_effect = slowly
    putting = asyncio.create_task(node.put(put_at(STEPS - 1)))
    await begun.wait()
    node.page.erasure_step = STEPS
    clearing = asyncio.create_task(node.objects.finish_outdated_writes())
    await asyncio.sleep(0)
    assert not clearing.done()
    synced.set()
    await asyncio.gather(putting, clearing)


async def test_repair_keeps_no_copy_that_comes_after_the_end_of_an_erasure():
    node = node_at(STEPS - 1)

    async def late(*_):
        node.page.erasure_step = STEPS
        return b"ann"

    node.page.kept, node.objects.fetch = None, late
    node.disk.has = node.disk.is_full = lambda *_: False
    repair = Repair("n0", node.calendar, None, node.disk, node.objects, None, [], None)
    await repair._fetch_all([(Mock(), [COPY])], STEPS - 1)
    node.disk.put.assert_not_called()


async def publish(node, term_in_the_ledger):
    """As the lead of term 1, which has heard of no later one."""
    archive = AsyncMock(head=(head := Head(term=1)))

    async def fresh_head():
        archive.head = Head(term=term_in_the_ledger)
        return archive.head

    archive.fresh_head = fresh_head
    recall = AsyncMock(name_for_publishing=AsyncMock(return_value=Memory()), join_ids_soon=Mock())
    publisher = Publisher("n0", node.calendar, None, node.objects, archive, recall)
    publisher._places = lambda _: [["n0", "n1"]]
    await publisher.publish(head, uncounted(900, node.calendar.settings), None)


async def test_a_lead_that_an_erasure_has_replaced_stores_no_result_after_its_end():
    node = node_at(STEPS)
    with pytest.raises(Replaced):
        await publish(node, term_in_the_ledger=3)
    node.disk.put.assert_not_called()


async def test_a_lead_that_outlasts_the_end_of_an_erasure_stores_its_result():
    await publish(node := node_at(STEPS), term_in_the_ledger=1)
    node.disk.put.assert_awaited()
