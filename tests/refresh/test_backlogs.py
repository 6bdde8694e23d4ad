"""Every acknowledged message reaches a result and a query, on the simulator's cluster, whose checker watches too."""

import asyncio
import itertools

import msgspec
import pytest
from msgspec.structs import replace

from shoal.ledger.calls import MOST_BYTES
from shoal.refresh.archive import entries
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import MOST_FAILED, MOST_QUEUED, MOST_UNSEALED, Failure
from shoal.refresh.groups.recall import Past
from shoal.refresh.lead import retention, review
from shoal.refresh.lead.failures import uncounted
from shoal.refresh.queries import NotSealed
from shoal.windows.seal.seals import MOST_LATE_RUNS, Seal, as_runs
from shoal.windows.settings import Settings, Window
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.disk import Platter
from tests.simulation.faults import in_force
from tests.simulation.history import counted_in
from tests.simulation.node import Node
from tests.simulation.stage import WINDOW_S, perform
from tests.simulation.weather import Storm
from tests.simulation.world import EPOCH, World


async def send(stage, *times):
    assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + float(ts)) for ts in times])


def counts(history):
    return {end - EPOCH: result.messages for end, result in history.newest.items() if result.messages}


def test_a_backlog_from_before_the_cluster_was_made_is_published_and_older_records_are_refused():
    async def script(stage):
        await send(stage, -101, -100, -35, -31, 1)
        await stage.close()
        await asyncio.sleep(20)
        assert counts(stage.history) == {-90: 1, -30: 2, 10: 1}
        assert len(stage.history.receipted) == 4

    perform(script, retain_s=100)


def test_a_day_old_record_is_counted_without_listing_the_windows_since():
    async def script(stage):
        for slot in range(0, 200, 2):
            await stage.on(stage.a, lambda node, slot=slot: node.calendar.open([EPOCH // WINDOW_S + slot]))
        await stage.close(8_639)
        await asyncio.sleep(60)
        await send(stage, 1)
        await stage.close(8_640)
        await asyncio.sleep(20)
        result = stage.history.newest[EPOCH + 10]
        assert result.messages == 1
        assert [window.start - EPOCH for window in result.coverage.windows] == [0, 10, 20, 30, 40, 86_390]

    perform(script)


def test_a_queue_that_overflows_loses_no_range(monkeypatch):
    async def script(stage):
        await send(stage, *range(-200, 0, 20))
        for slots in range(1, 9):
            await stage.close(slots)
            await asyncio.sleep(10)
        assert counts(stage.history) == dict.fromkeys(range(-190, 0, 20), 1)

    monkeypatch.setattr(review, "MOST_QUEUED", 3)
    perform(script, retain_s=200)


def test_reissues_get_their_turn_when_refreshes_leave_no_time(monkeypatch):
    async def script(stage):
        await send(stage, -20, -10)
        stage.world.analysis_s = 20.0
        for slots in range(1, 60):
            await send(stage, (slots - 1) * WINDOW_S)
            await stage.close(slots)
            await asyncio.sleep(5)
        assert counts(stage.history).keys() >= {-10, 0}
        assert stage.history.page.kept.oldest > EPOCH // WINDOW_S
        stage.world.analysis_s = 0.1

    monkeypatch.setattr(retention, "LONGEST_WAIT_S", 50)
    perform(script, retain_s=20)


def test_a_range_that_awaits_a_slow_clocks_copies_is_reissued_once_and_not_also_before(monkeypatch):
    async def count(self, job, count=Node._count):
        jobs.append((job.kind, job.question.end, job.read_through))
        if (result := await count(self, job)) and job.kind == "refresh":
            result.coverage.awaits_until = result.end + 8
        return result

    async def script(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        clients, node = Clients(world), world.ready()[0]
        end = quick.tile_end(quick.end_after(int(clients.now())))
        while (now := clients.now()) < end + 30:
            lines = [clients.line(now), *[clients.line(end - 1.0)] * (end + 1 < now < end + 7)]
            assert await clients.send(node, lines)
            await asyncio.sleep(1)
        await converge(world)
        assert [job for job in jobs if job[1] == end] == [("refresh", end, end), ("reissue", end, end + 8)]

    jobs, quick = [], Settings(lanes=1, window_s=2, every_s=2, horizon_s=40, grace_s=0.5)
    monkeypatch.setattr(Node, "_count", count)
    World(0, quick, 3).run(script)


def test_a_slot_that_was_opened_before_an_outage_is_down_too():
    async def script(world):
        machines = list(world.machines.values())
        await asyncio.sleep(31)
        await world.ask(node := machines[0].node, lambda: node.calendar.open([world.settings.slot(EPOCH + 40)]))
        world.promises.faulty.update(machine.name for machine in machines)
        for machine in machines:
            world.stop(machine)
        await asyncio.sleep(100)
        for machine in machines:
            world.start(machine)
        await converge(world)
        answer = await Clients(world).query(machines[1].node, EPOCH + 40, EPOCH + 60, allow_missing=False)
        assert {each.state for each in answer.coverage.windows if each.start < answer.end} == {"down"}

    World(0, Settings(lanes=2, window_s=10, every_s=20, horizon_s=20, grace_s=0), 3).run(script)


@pytest.mark.parametrize("stops", ["nodes", "ledger"])
def test_an_outage_that_ends_before_its_slot_is_due_is_listed(stops):
    async def script(world):
        clients, machines = Clients(world), list(world.machines.values())
        await asyncio.sleep(65 - world.loop.now)
        assert await clients.send(machines[0].node, [clients.line(clients.now())])
        world.promises.faulty.update(machine.name for machine in machines)
        with in_force(world.weather.ledger, Storm(loss=1.0)):
            for machine in machines * (stops == "nodes"):
                world.stop(machine)
            await asyncio.sleep(30)
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(200)
        await converge(world)
        (outage,) = world.promises.history.page.outages
        assert 60 <= outage.start - EPOCH <= 65 and 95 <= outage.end - EPOCH <= 99
        results = [each for each in world.promises.history.newest.values() if each.start <= outage.start < each.end]
        assert [each.coverage.outages for each in results] == [[outage]]

    World(0, Settings(lanes=2, window_s=120, every_s=120, horizon_s=120), 3).run(script)


@pytest.mark.parametrize("wiped", [None, 0, 1, 2], ids=["no fault", "owner wiped", "mate wiped", "other mate wiped"])
def test_a_backlog_is_stored_before_its_window_closes_and_survives_a_lost_disk(wiped):
    async def script(world):
        clients, machines, history = Clients(world), list(world.machines.values()), world.promises.history
        await asyncio.sleep(125 - world.loop.now)
        node, window = machines[0].node, Window(0, world.settings.slot(clients.now()))
        for turn in range(3):
            assert await clients.send(node, [clients.line(EPOCH + 60.0 * (n % 2) + turn) for n in range(20)])
            await asyncio.sleep(5)
        ahead = [
            {digest for digest, (copy, _) in each.platter.objects.items() if copy.kind == "late"} for each in machines
        ]
        assert ahead[0] and ahead == [ahead[0]] * 3 and history.page.closed < window.slot
        if wiped is not None:
            victim = next(each for each in machines if each.name == node.calendar.owners(window)[wiped])
            world.promises.faulty.add(victim.name)
            world.promises.spoiled.add(victim.name)
            world.stop(victim)
            victim.platter = Platter()
            world.start(victim)
        await asyncio.sleep(60)
        await converge(world)
        assert wiped == 0 or ahead[0] <= {part.digest for part in history.seals[window].parts}
        assert [history.newest[EPOCH + end].messages for end in (60, 120)] == [30, 30]

    World(0, Settings(lanes=1, window_s=60, every_s=60, horizon_s=60), 3).run(script)


def test_an_outage_shows_and_its_backlog_is_counted():
    async def script(world):
        clients, machines = Clients(world), list(world.machines.values())
        await asyncio.sleep(31)
        world.promises.faulty.update(machine.name for machine in machines)
        for machine in machines:
            world.stop(machine)
        await asyncio.sleep(300)
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(10)
        assert await clients.send(machines[0].node, [clients.line(EPOCH + 105.0)])
        await converge(world)
        result = world.promises.history.newest[EPOCH + 120]
        assert [(each.start - EPOCH, each.end - EPOCH) for each in result.coverage.outages] == [(100, 120)]
        assert (result.messages, {each.state for each in result.coverage.windows if each.start < result.end}) == (
            1,
            {"down"},
        )
        before = await clients.query(machines[1].node, EPOCH, EPOCH + 20, allow_missing=False)
        assert (before.coverage.outages, before.coverage.windows[0].state) == ([], "sealed")

    World(0, Settings(lanes=2, window_s=10, every_s=20, horizon_s=20, grace_s=0), 3).run(script)


def test_a_trickle_of_late_records_delays_no_query_even_with_a_node_down():
    async def script(stage):
        await stage.close()
        with stage.cut_off(stage.c):
            for sent in range(1, 6):
                await send(stage, sent)
                result = await stage.clients.query(stage.b.node, EPOCH, EPOCH + 10, allow_missing=False)
                assert result.messages == sent
        assert [(each.state, each.records) for each in result.coverage.open_windows] == [("open", 5)]
        await stage.close(2)

    perform(script)


def test_a_query_counts_a_late_record_whose_window_seals_under_it():
    async def script(stage):
        await stage.close()
        await send(stage, 1)
        with stage.delayed(None, "Peek", 1.5):
            asking = asyncio.create_task(stage.clients.query(stage.b.node, EPOCH, EPOCH + 10, allow_missing=False))
            await asyncio.sleep(0.2)
            await stage.close(2)
            assert counted_in(await asking) == {"r0"}

    perform(script)


def test_a_query_is_refused_while_an_open_window_cannot_be_read():
    async def script(stage):
        async def ask(node):
            with pytest.raises(NotSealed, match="1 window that may hold records of the range is missing"):
                await node.queries.answer(EPOCH, EPOCH + 10, None, allow_missing=False)
            return True

        await stage.close()
        await send(stage, 1)
        await asyncio.sleep(5)
        stage.blame(stage.b, stage.c)
        with stage.lost(stage.b, "Peek"), stage.lost(stage.c, "Peek"), stage.lost(None, "Peek"):
            assert await stage.on(stage.a, ask)
        await stage.close(2)

    perform(script)


def test_a_result_that_misses_a_day_of_1000_lanes_fits_in_the_ledger():
    async def script(stage):
        async def publish(node):
            result = uncounted(EPOCH + 10, replace(node.calendar.settings, lanes=1000, horizon_s=1000))
            head = await node.results.publisher.publish(await node.archive.fresh_head(), result, Past())
            pointer = await node.archive.pointer(head.version)
            return len(pointer.missing), len(await node.archive.missing(pointer))

        stage.world.book.observers.clear()
        assert await stage.on(stage.a, publish) == (entries.MOST_MISSING, 100_000)
        raise StopAsyncIteration  # the result is made up, so the cluster cannot converge on it

    with pytest.raises(StopAsyncIteration):
        perform(script)


def test_the_fullest_head_fits_in_the_ledger():
    ends = tuple(range(EPOCH, EPOCH + MOST_QUEUED))
    failure = Failure(EPOCH, "\0" * 200, ("n" * 200,) * 8, 1, EPOCH)
    unsealed = (Window(99_999, EPOCH),) * MOST_UNSEALED
    head = Head(unsealed=unsealed, stale=ends, deferred=ends * 2, gapped=ends, failed=(failure,) * MOST_FAILED)
    assert len(head.with_gap(2 * EPOCH).gapped) == MOST_QUEUED
    assert len(msgspec.json.encode(head)) < MOST_BYTES * 2 / 3


def test_a_seal_names_every_late_slot_in_a_few_runs():
    assert (as_runs([]), as_runs([3, 5, 6, 7, 9])) == ((), (3, (5, 7), 9))
    slots = list(itertools.accumulate(1 + step % 7 for step in range(50_000)))
    seal = Seal(lane=0, slot=10**6, owner="a", holders=(), records=1, digest="", late=as_runs(slots))
    runs = msgspec.json.decode(msgspec.json.encode(seal), type=Seal).late_runs
    assert len(runs) == MOST_LATE_RUNS
    assert set(slots) <= set(itertools.chain(*runs))
