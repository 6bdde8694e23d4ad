"""Who leads when links fail, and what status says of a result that does not come. On the simulator."""

import asyncio

from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.faults import in_force
from tests.simulation.world import EPOCH, World

EVERY_S = 30
TIMES = {"lanes": 3, "window_s": EVERY_S, "every_s": EVERY_S, "horizon_s": EVERY_S}


def hold_analyses(world):
    """Every analysis waits until the returned event is set."""
    may_end = asyncio.Event()

    async def wait(*_):
        while not may_end.is_set():
            await asyncio.sleep(0.1)

    world.poison = wait
    return may_end


async def until(condition):
    async with asyncio.timeout(4 * EVERY_S):
        while not condition():
            await asyncio.sleep(0.05)


async def with_a_lead_at_work(world):
    await asyncio.sleep(35)  # past every allowance for starting up
    may_end, history = hold_analyses(world), world.promises.history
    await until(lambda: history.head.claimed_for > history.head.done)
    return may_end, next(machine for machine in world.listed() if machine.name == history.head.lead)


def test_a_lead_is_not_replaced_by_a_rival_that_cannot_reach_it():
    async def script(world):
        may_end, lead = await with_a_lead_at_work(world)
        history, rival = world.promises.history, world.listed()[world.listed().index(lead) - 3]
        claimed = history.head
        with in_force(world.weather.cuts, {(lead, rival), (rival, lead)}):
            await asyncio.sleep(20)
            assert history.head == claimed
            may_end.set()
            await until(lambda: history.head.done == claimed.claimed_for)
            assert history.head.term == claimed.term

    World(0, Settings(**TIMES), 7).run(script)


def test_a_lead_that_falls_silent_is_replaced_before_it_is_marked_away():
    async def script(world):
        _, lead = await with_a_lead_at_work(world)
        history = world.promises.history
        world.promises.faulty.add(lead.name)
        lead.node.paused = True
        await until(lambda: history.head.lead != lead.name)
        assert not history.page.away

    World(0, Settings(**TIMES), 7).run(script)


def test_a_result_is_overdue_on_a_replay_clock_until_it_comes():
    async def script(world):
        may_end, clients, nodes = hold_analyses(world), Clients(world), world.ready()
        await asyncio.sleep(35)
        assert await clients.send(nodes[0], [clients.line(EPOCH + 1.0)])
        await clients.move_clock(nodes[0], EPOCH + EVERY_S + 3.0)
        await asyncio.sleep(2 * OVERDUE_AFTER_S)
        assert min(await overdue_s(world)) > OVERDUE_AFTER_S
        may_end.set()
        await asyncio.sleep(5)
        assert max(await overdue_s(world)) == 0

    World(0, Settings(clock=float(EPOCH), **TIMES), 3).run(script)


def test_a_result_stays_overdue_while_periods_without_records_go_by():
    async def script(world):
        await with_a_lead_at_work(world)
        await asyncio.sleep(5 * EVERY_S)
        assert min(await overdue_s(world)) > 4 * EVERY_S

    World(0, Settings(**TIMES), 3).run(script)


async def overdue_s(world):
    async def ask(node):
        return node.lead.overdue_s

    return [await world.ask(node, lambda node=node: ask(node)) for node in world.ready()]
