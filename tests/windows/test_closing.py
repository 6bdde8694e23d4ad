"""What a slot's close costs, on the simulator."""

import asyncio
from unittest.mock import patch

import pytest

from shoal.windows.save.crew import Fence
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.faults import in_force
from tests.simulation.ledger import LedgerLink
from tests.simulation.stage import WINDOW, perform
from tests.simulation.weather import Storm
from tests.simulation.world import World


def test_a_mate_sends_only_the_batches_that_the_sealer_lacks():
    async def script(stage):
        crew, sent = {machine.name: machine for machine in (stage.a, stage.b, stage.c)}, []
        owner = crew[stage.a.node.calendar.placement(WINDOW.slot).owners(WINDOW)[0]]
        shared, missed, answered = stage.record(), stage.record(), stage.world.answered
        assert await stage.save(shared)
        await asyncio.sleep(0.1)
        await stage.save_without(owner, missed)

        def note(node, call, reply):
            if isinstance(call, Fence) and node.machine is not owner:
                sent.extend(reply.batches)
            answered(node, call, reply)

        stage.world.answered = note
        await stage.close()
        assert (await stage.seal(owner)).records == 2
        assert sent
        assert all(missed in batch and shared not in batch for batch in sent)

    perform(script)


def test_an_owner_that_slept_through_the_seal_learns_it():
    async def script(stage):
        crew = {machine.name: machine for machine in (stage.a, stage.b, stage.c)}
        owner = crew[stage.a.node.calendar.placement(WINDOW.slot).owners(WINDOW)[0]]
        assert await stage.save(stage.record())
        stage.blame(owner)
        owner.node.paused = True
        await stage.close(through=stage.outsider)
        await asyncio.sleep(20)
        owner.node.resume()
        seal = await stage.seal(owner)
        assert (seal.records, seal.owner != owner.name) == (1, True)

    perform(script)


def test_nobody_reads_seals_from_the_ledger_while_a_slot_is_being_sealed():
    reads = []

    def noting(read):
        async def noted(link, key, *rest):
            reads.append((link._world.wall() % 30, key))
            return await read(link, key, *rest)

        return noted

    async def play(world):
        clients = Clients(world)
        for _ in range(1000):
            assert await clients.send(world.ready()[0], [clients.line(clients.now())])
            await asyncio.sleep(0.1)
        assert len(world.promises.history.seals) == 3 * 6

    with (
        patch.object(LedgerLink, "get", noting(LedgerLink.get)),
        patch.object(LedgerLink, "scan", noting(LedgerLink.scan)),
    ):
        World(0, Settings(lanes=6, window_s=30), 6).run(play)
    assert [key for at, key in reads if key.startswith("seal/")]
    assert not [key for at, key in reads if key.startswith("seal/") and 2 <= at < 3]


@pytest.mark.parametrize("has_traffic", [False, True])
@pytest.mark.parametrize("begins_after_s", [40.0, 40.7, 41.4, 42.1])
def test_an_outage_is_listed_although_a_close_that_was_sent_during_it_lands_at_its_end(begins_after_s, has_traffic):
    async def send(world):
        clients = Clients(world)
        while has_traffic:
            await clients.send(world.ready()[0], [clients.line(clients.now())])
            await asyncio.sleep(0.2)

    async def play(world):
        sending = asyncio.create_task(send(world))
        await asyncio.sleep(begins_after_s)
        world.promises.faulty.update(machine.name for machine in world.listed())
        ends_at, usual = world.loop.now + 12, world.weather.ledger_delay_s

        def delay_s(machine):
            """What is sent to a paused ledger lands when it wakes, and here the newest first."""
            return 1.001 * max(ends_at - world.loop.now, 0) + usual(machine)

        with (
            in_force(world.weather.ledger, Storm(None, shortest_s=0.001, longest_s=0.001)),
            patch.object(world.weather, "ledger_delay_s", delay_s),
        ):
            await asyncio.sleep(12)
        await asyncio.sleep(10)
        sending.cancel()
        assert [each.end - each.start >= 10 for each in world.promises.history.page.outages] == [True]

    World(0, Settings(lanes=1, window_s=2, every_s=4, horizon_s=4, grace_s=0), 3).run(play)
