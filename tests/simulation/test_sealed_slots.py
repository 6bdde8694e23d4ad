"""The calendar forgets the crews of sealed slots. The promises' checker fails any that it forgets too soon."""

import asyncio
from unittest.mock import patch

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import stretches
from shoal.windows.seal.sealed_slots import SLOTS_A_PASS
from tests.simulation.stage import WINDOW, perform


async def pass_quietly(stage, through, first, count):
    """Opens and closes every other slot."""
    slots = range(WINDOW.slot + first, WINDOW.slot + first + 2 * count, 2)
    for slot in slots:
        await stage.on(through, lambda node, slot=slot: node.calendar.open([slot]))
        await stage.close(slot - WINDOW.slot + 1, through)
        await asyncio.sleep(2)
    return list(slots)


@patch.object(stretches, "BLOCK_SIZE", 3)
def test_a_quiet_cluster_keeps_few_spans_and_a_restarted_node_knows_every_retained_slot():
    async def script(stage):
        slots = await pass_quietly(stage, stage.a, 0, 6 * SLOTS_A_PASS)
        await stage.restart(stage.b)
        page = stage.b.node.calendar.page
        assert len(page.openings.spans) <= SLOTS_A_PASS and page.alias_floor > slots[6]
        assert list(page.opened_in(0, 1 << 62)) == [slot for slot in slots if slot >= page.alias_floor]
        assert len(stage.world.book.scan("past/", "past0")) == len(page.openings.past.blocks) > 1

    perform(script, retain_s=200)


def test_a_window_that_waits_for_its_crew_keeps_it_while_later_slots_forget_theirs():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.a, stage.b)
        stage.world.stop(stage.a)
        stage.world.stop(stage.b)
        await asyncio.sleep(15)
        slots = await pass_quietly(stage, stage.outsider, 2, 2 * SLOTS_A_PASS)
        assert stage.history.page.is_sealed(slots[0]) and WINDOW not in stage.history.seals
        await asyncio.gather(stage.restart(stage.a), stage.restart(stage.b))
        await pass_quietly(stage, stage.outsider, 40, 2 * SLOTS_A_PASS)
        assert stage.history.page.is_sealed(WINDOW.slot) and stage.history.seals[WINDOW].records
        with pytest.raises(RetryLater):
            stage.c.node.calendar.crew(WINDOW)

    perform(script, nodes=5)


def test_a_node_that_returns_after_its_crew_is_forgotten_drops_its_batches():
    async def script(stage):
        assert await stage.save(stage.record())
        await asyncio.sleep(1)
        assert WINDOW in stage.a.node.keeper.disk.windows()
        stage.blame(stage.a)
        stage.world.stop(stage.a)
        await pass_quietly(stage, stage.outsider, 2, 2 * SLOTS_A_PASS)
        assert stage.history.page.is_sealed(WINDOW.slot)
        await stage.restart(stage.a)
        await asyncio.sleep(30)
        assert not stage.a.node.keeper.disk.windows() and stage.a.node.keeper.member.windows_behind() == 0

    perform(script)
