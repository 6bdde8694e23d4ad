"""What a window costs while it cannot be sealed, and what happens once an admin has written it off."""

import asyncio

import pytest
from msgspec.structs import replace

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.save.crew import CrewMember
from shoal.windows.store.lost import lost_seal
from tests.simulation.stage import WINDOW, perform
from tests.simulation.test_emptied_disks import empty_together, perform_with_loss


@pytest.fixture
def testimonies(monkeypatch):
    given, fence = [], CrewMember.fence

    async def noting(member, call):
        given.append(len((testimony := await fence(member, call)).batches))
        return testimony

    monkeypatch.setattr(CrewMember, "fence", noting)
    return given


async def lose_the_window(stage):
    assert await stage.save(stage.record())
    await asyncio.sleep(1)
    await empty_together(stage, stage.a, stage.c)
    await stage.close(through=stage.b)
    await asyncio.sleep(300)
    assert WINDOW not in stage.history.seals


async def write_off(stage):
    await stage.on(stage.b, lambda node: node.calendar.update(lambda page: page.with_salvaged([WINDOW.slot])))


def test_a_window_that_can_never_be_sealed_is_seldom_asked_about_and_not_fetched_again(testimonies):
    async def script(stage):
        await lose_the_window(stage)
        testimonies.clear()
        await asyncio.sleep(600)
        assert not any(testimonies) and len(testimonies) < 200
        await stage.restart(stage.b)
        await asyncio.sleep(60)
        assert sum(testimonies) <= 1

    perform_with_loss(script)


def test_a_window_is_sealed_soon_after_its_nodes_return_although_it_was_written_off(testimonies):
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.a, stage.c)
        for machine in stage.a, stage.c:
            stage.world.stop(machine)
        await stage.close(through=stage.b)
        await asyncio.sleep(300)
        await write_off(stage)
        testimonies.clear()
        assert (await stage.on(stage.b, lambda node: node.keeper.sealer.settled(WINDOW))).is_lost
        assert WINDOW not in stage.history.seals and not any(testimonies)
        for machine in stage.a, stage.c:
            stage.world.start(machine)
        await asyncio.sleep(15)
        assert stage.history.seals[WINDOW].records == 1

    perform(script)


def test_only_a_window_that_is_written_off_is_passed_over():
    async def script(stage):
        def asked(work):
            return stage.on(stage.b, lambda node: or_none(work(node.keeper)))

        await lose_the_window(stage)
        assert await asked(lambda keeper: keeper.sealer.settled(WINDOW)) is None
        assert await asked(lambda keeper: keeper.seals.awaited([WINDOW])) == {WINDOW}
        await write_off(stage)
        assert (await asked(lambda keeper: keeper.sealer.settled(WINDOW))).is_lost
        assert await asked(lambda keeper: keeper.seals.awaited([WINDOW])) == set()
        assert stage.b.node.keeper.disk.windows() == [WINDOW]

    perform_with_loss(script)


def test_no_seal_from_before_an_erasure_lands_in_a_window_that_the_erasure_has_passed_over():
    async def script(stage):
        async def propose(node):
            with pytest.raises(RetryLater, match="erased"):
                await node.keeper.seals.propose(replace(lost_seal(WINDOW), owner="n0"), erasure_step=0)

        async def erase(node):
            await node.calendar.update(lambda page: replace(page, erasure_step=3))
            await node.keeper.seals.change_list(0, lambda now: now.with_manifests([], now.generation + 1))

        await lose_the_window(stage)
        calendar = stage.outsider.node.calendar
        page, revision = calendar.page, calendar.revision
        await write_off(stage)
        await stage.on(stage.b, erase)
        await stage.on(stage.outsider, lambda node: node.keeper.seals.follow(0))
        await asyncio.sleep(5)
        calendar.page, calendar._revision = page, revision  # as if its watch had stood still
        await stage.on(stage.outsider, propose)
        assert WINDOW not in stage.history.seals

    perform_with_loss(script)
