"""No slot closes, nothing expires and no line is refused for good on one machine's wrong clock."""

import asyncio

import pytest

from shoal.records.parse import parse
from shoal.records.receipt import Receipt
from shoal.windows.save import backlog
from shoal.windows.settings import Member, Settings
from tests.simulation.clients import Clients
from tests.simulation.world import World

DAY = 86_400


def world_of(hosts, **settings):
    """Each letter is a node, on the machine of that letter."""
    world = World(0, Settings(**{"lanes": 2, "window_s": 10, "every_s": 30, "horizon_s": 30} | settings), len(hosts))
    machines, world.machines = list(world.machines.values()), {}
    for port, (machine, host) in enumerate(zip(machines, hosts, strict=True), 1):
        machine.member = Member(machine.name, f"http://{host}:{port}")
        world.machines[machine.member.url] = machine
    world.founders = [machine.member for machine in machines]
    world.promises.faulty.update(machine.name for machine in machines)
    return world, machines


async def send(world, machine, ts, may_collect=False):
    """The receipt, or None if the line is to be sent again."""
    line = b'{"id": "%f", "ts": %f, "room": "#a", "user": "ann", "text": "hi"}' % (world.wall(), ts)
    return await world.ask(machine.node, lambda: machine.node.keeper.intake.take(parse(line), "", may_collect))


async def is_back_to_normal(world, machine):
    assert await send(world, machine, world.wall()) == Receipt(1, 0, [], 0, 0)
    before = len(world.promises.history.results)
    await asyncio.sleep(70)
    assert 0 < world.wall() - world.promises.history.page.closed_through < 15
    assert len(world.promises.history.results) > before


@pytest.mark.parametrize(("hosts", "fast"), [("aabbcc", 2), ("aaaaabc", 5), ("aaa", 3)])
def test_a_machine_that_boots_first_with_a_fast_clock_closes_nothing(hosts, fast):
    async def script(world):
        assert await send(world, machines[0], world.wall())
        await asyncio.sleep(15)
        for machine in machines:
            world.stop(machine)
        for machine in machines[:fast]:
            machine.skew_s = 3 * DAY
            world.start(machine)
        await asyncio.sleep(100)
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(30)
        assert world.promises.history.page.closed_through < world.wall()
        for machine in machines:
            machine.skew_s = 0.0
        await asyncio.sleep(35)
        await is_back_to_normal(world, machines[0])
        assert all(outage.end < world.wall() for outage in world.promises.history.page.outages)

    world, machines = world_of(hosts)
    if fast == len(hosts):  # the only machine lists its leap as an outage, until its clock is corrected
        world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


@pytest.mark.parametrize("fast_by_s", [90, 500])
def test_one_machine_of_several_that_boots_alone_and_a_little_fast_closes_nothing(fast_by_s):
    async def script(world):
        await asyncio.sleep(35)
        for machine in machines:
            world.stop(machine)
        for machine in machines[:2]:
            machine.skew_s = fast_by_s
            world.start(machine)
        await asyncio.sleep(300)
        assert world.promises.history.page.closed_through < world.wall()

    world, machines = world_of("aabbcc")
    world.run(script)


@pytest.mark.parametrize("step_s", [3 * DAY, 7200, -7200])
def test_the_only_machine_keeps_its_time_through_a_step_of_its_clock(step_s):
    async def script(world):
        assert await send(world, machines[0], world.wall())
        await asyncio.sleep(35)
        for machine in machines:
            machine.skew_s = step_s
        await asyncio.sleep(5)
        assert machines[0].node.keeper.liveness.clock.read().leap_s == pytest.approx(step_s, abs=1)
        await is_back_to_normal(world, machines[0])
        await send(world, machines[0], world.wall() + step_s)  # from a feed on the same machine
        await asyncio.sleep(30)
        for machine in machines:
            machine.skew_s = 0.0
        await asyncio.sleep(5)
        await is_back_to_normal(world, machines[0])

    world, machines = world_of("aaa")
    world.run(script)


def test_the_only_machine_believes_a_long_outage_once_a_live_record_bears_it_out():
    async def script(world):
        assert await send(world, machines[0], world.wall())
        await asyncio.sleep(15)
        for machine in machines:
            world.stop(machine)
        await asyncio.sleep(2000)
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(2)
        await is_back_to_normal(world, machines[1])
        (outage,) = world.promises.history.page.outages
        assert outage.end - outage.start >= 2000

    world, machines = world_of("aaa")
    world.run(script)


@pytest.mark.parametrize("stop_s", [3600, 3 * DAY])
def test_the_only_machine_makes_its_results_after_a_long_stop_with_no_live_record(stop_s):
    async def script(world):
        history = world.promises.history
        assert await send(world, machines[0], sent_at := world.wall())
        for machine in machines:
            world.stop(machine)
        world.loop.now += stop_s
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(5)
        assert (await send(world, machines[1], sent_at + 1000)).saved
        await asyncio.sleep(40)
        assert sum(result.messages for result in history.newest.values()) == 2
        await asyncio.sleep(600)
        assert (world.wall() - history.page.closed_through < 15) == (stop_s < DAY)

    world, machines = world_of("aaa")
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


@pytest.mark.parametrize("wrong_by_s", [-300, -7200, 500])
@pytest.mark.parametrize("apart_s", [0, 6])
def test_an_outvoted_machine_that_is_left_alone_keeps_the_right_time(wrong_by_s, apart_s):
    async def script(world):
        await asyncio.sleep(35)
        machines[0].skew_s = machines[1].skew_s = wrong_by_s
        await asyncio.sleep(10)
        for pair in (machines[2:4], machines[4:]):
            for machine in pair:
                world.stop(machine)
            await asyncio.sleep(apart_s)
        for _ in range(10):
            await asyncio.sleep(3)
            receipt = await send(world, machines[0], world.wall())
            assert not (receipt and receipt.rejected)
            assert world.promises.history.page.closed_through < world.wall()

    world, machines = world_of("aabbcc")
    world.run(script)


def test_a_stray_line_does_not_carry_a_machine_that_started_fast_into_the_future():
    async def script(world):
        assert await send(world, machines[0], world.wall())
        for _ in range(2):
            for machine in machines:
                world.stop(machine)
                machine.skew_s = 3 * DAY
                world.start(machine)
            await asyncio.sleep(2)
            await send(world, machines[0], world.wall() + 2 * DAY)
            await asyncio.sleep(45)
            assert world.promises.history.page.closed_through < world.wall() + 90

    world, machines = world_of("aaa")
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


@pytest.mark.parametrize(("window_s", "age_s"), [(30, 900), (150, 900), (150, -140)])
def test_a_slot_that_was_opened_ahead_does_not_carry_a_machine_that_started_fast_forward(window_s, age_s, monkeypatch):
    """It was opened to collect a backlog, or for a line from a relay whose clock is fast."""

    async def script(world):
        history = world.promises.history
        await asyncio.sleep(-world.wall() % 600 + 125)
        assert (await send(world, machines[0], world.wall() - age_s, may_collect=True)).saved
        ends_at = (history.page.last_used + 1) * window_s
        assert ends_at > world.wall() + window_s + 20
        for machine in machines:
            world.stop(machine)
            machine.skew_s = 3 * DAY
            world.start(machine)
        while history.page.closed_through < ends_at:
            await asyncio.sleep(1)
            assert history.page.closed_through < world.wall() < ends_at + 2 * window_s

    monkeypatch.setattr(backlog, "LEAST_COLLECTED_BYTES", 1)
    world, machines = world_of("aaa", window_s=window_s, every_s=150, horizon_s=150)
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


async def start_fast_with_its_feed(world, machines):
    """Gives the time of a message from before."""
    sent_at = world.wall()
    assert await send(world, machines[0], sent_at)
    await asyncio.sleep(15)
    for machine in machines:
        world.stop(machine)
        machine.skew_s = 3 * DAY
        world.start(machine)
    await asyncio.sleep(2)
    await send(world, machines[0], world.wall() + 3 * DAY)
    return sent_at


def test_the_only_machine_keeps_its_messages_for_their_life_when_it_starts_fast_and_so_does_its_feed():
    async def script(world):
        history, sent_at = world.promises.history, await start_fast_with_its_feed(world, machines)
        await asyncio.sleep(200)
        assert history.head.done > world.wall() + 2 * DAY
        assert history.page.readable_from <= world.settings.slot(sent_at)
        assert history.newest[world.settings.end_after(sent_at)].messages == history.head.oldest == 1
        await asyncio.sleep(200)
        assert await send(world, machines[0], world.wall() + 3 * DAY)
        await asyncio.sleep(60)
        assert history.page.kept.oldest > world.settings.slot(sent_at)

    world, machines = world_of("aaa", retain_s=300)
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="published ranges cannot be taken back")
def test_the_only_machine_takes_live_records_once_a_fast_clock_that_it_believed_is_corrected():
    async def script(world):
        await start_fast_with_its_feed(world, machines)
        await asyncio.sleep(60)
        for machine in machines:
            machine.skew_s = 0.0
        await asyncio.sleep(700)
        assert await send(world, machines[0], world.wall())

    world, machines = world_of("aaa")
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


def test_the_only_machine_lists_its_long_stop_and_no_more_while_it_is_sent_only_backlog():
    async def script(world):
        assert await send(world, machines[0], stopped_at := world.wall())
        for machine in machines:
            world.stop(machine)
        await asyncio.sleep(2000)
        for machine in machines:
            world.start(machine)
        for _ in range(30):
            await asyncio.sleep(3)
            await send(world, machines[0], world.wall() - 2000)
        await is_back_to_normal(world, machines[0])
        (outage,) = world.promises.history.page.outages
        assert (outage.start, outage.end) == pytest.approx((stopped_at, stopped_at + 2000), abs=5)

    world, machines = world_of("aaa")
    world.run(script)


@pytest.mark.parametrize("restarts", [0, 1, 3], ids=["a step", "a step and one restart", "a boot"])
@pytest.mark.parametrize("wrong_by_s", [3 * DAY, 250, -3600])
def test_the_only_machine_goes_by_a_right_feed_that_posts_to_one_node(restarts, wrong_by_s):
    async def script(world):
        history = world.promises.history
        await asyncio.sleep(35)
        for machine in machines:
            machine.skew_s = wrong_by_s
        for machine in machines[3 - restarts :]:
            world.stop(machine)
            world.start(machine)
        for _ in range(80):
            await asyncio.sleep(5)
            receipt = await send(world, machines[0], world.wall())
            assert not receipt.rejected if receipt else wrong_by_s < 0
            assert history.page.closed_through < world.wall()
        assert wrong_by_s < 0 or history.page.closed_through > world.wall() - 20

    world, machines = world_of("aaa", retain_s=300)
    world.promises.history.was_up_between = lambda *_: 0
    world.run(script)


@pytest.mark.parametrize("hosts", ["abc", "aaa"])
@pytest.mark.parametrize("wrong_by_s", [-40, 40])
def test_two_clocks_that_disagree_invent_no_outage(hosts, wrong_by_s):
    async def script(world):
        await asyncio.sleep(35)
        machines[0].skew_s = wrong_by_s
        world.stop(machines[2])
        await asyncio.sleep(10)
        world.stop(machines[0])
        world.start(machines[0])
        await asyncio.sleep(100)
        world.start(machines[2])
        await asyncio.sleep(30)
        assert not world.promises.history.page.outages

    world, machines = world_of(hosts)
    world.run(script)


@pytest.mark.parametrize("hosts", ["abc", "aaa"])
def test_a_founder_with_a_fast_clock_is_outvoted(hosts):
    async def script(world):
        await asyncio.sleep(3)
        assert starts[0] > starts[-1]
        await is_back_to_normal(world, machines[1])

    (world, machines), starts = world_of(hosts), []
    machines[0].skew_s, start = 7200, world.start
    world.start = lambda each: start(each) if each is machines[0] else world.loop.after(5, lambda: start(each))
    world.book.observers.append(lambda key, _: key == "calendar" and starts.append(world.promises.history.page.first))
    world.run(script)


@pytest.mark.parametrize("hosts", ["abcde", "aaaaa"])
@pytest.mark.parametrize("wrong_by_s", [-3600, 3 * DAY])
def test_a_node_that_starts_with_a_wrong_clock_refuses_no_live_line(hosts, wrong_by_s):
    async def script(world):
        await asyncio.sleep(35)
        world.stop(machine := machines[0])
        machine.skew_s = wrong_by_s
        world.start(machine)
        while not machine.node.handlers:
            await asyncio.sleep(0.0001)
        receipts = [await send(world, machine, world.wall()) for _ in range(20)]
        assert not [receipt.rejected for receipt in receipts if receipt and receipt.rejected]
        await asyncio.sleep(2)
        assert (await send(world, machine, world.wall())).saved == 1
        assert (await send(world, machine, world.wall() + 600)).untimely == 1

    world, machines = world_of(hosts)
    world.run(script)


def test_a_calendar_that_is_ahead_of_the_clocks_is_noticed_and_refuses_no_live_line():
    async def script(world):
        await asyncio.sleep(35)
        node = machines[0].node
        await world.ask(node, lambda: node.calendar.update(lambda page: page.closing_at(world.wall() + 2 * DAY)))
        assert node.keeper.liveness.clock.calendar_ahead_s() == pytest.approx(2 * DAY, abs=15)
        assert await send(world, machines[0], world.wall()) is None

    world, machines = world_of("abc")
    world.run(script)


@pytest.mark.parametrize("after_the_close_s", [0.1, 0.5, 1.5])
def test_an_outage_that_ends_just_after_a_slot_was_due_to_close_is_listed(after_the_close_s):
    async def script(world):
        await asyncio.sleep(64)
        assert await Clients(world).send(world.ready()[0], [Clients(world).line(world.wall())])
        nodes = world.ready()
        for node in nodes:
            node.paused = True
        await asyncio.sleep(-world.wall() % 30 + 2 + after_the_close_s)
        for node in nodes:
            node.resume()
        await asyncio.sleep(10)
        (outage,) = world.promises.history.page.outages
        assert outage.end - outage.start > 25

    World(0, Settings(lanes=1, window_s=30, every_s=30, horizon_s=30), 3).run(script)
