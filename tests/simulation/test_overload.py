"""A cluster on the wall clock whose calls are slow, whose nodes are short of CPU, or whose disk is full."""

import asyncio
import contextlib
import json

import pytest

from shoal.erasure.steps import Steps
from shoal.refresh.archive.series import Replaced
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import Ranges
from shoal.refresh.lead.review import Review
from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.refresh.overload import LONGEST_AFTERMATH_S
from shoal.runtime.errors import LedgerFull
from shoal.windows.liveness import OPEN_AHEAD_S, Liveness
from shoal.windows.outages import HEARTBEAT_KEY
from shoal.windows.save.batching import Batcher
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import SEALS
from shoal.windows.settings import Settings
from shoal.windows.store.folded import FoldedRepair
from shoal.windows.store.repair import Repair
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.history import counted_in
from tests.simulation.ledger import LedgerLink
from tests.simulation.node import Node
from tests.simulation.weather import Storm, in_force
from tests.simulation.world import NO_FOLDING, World

SETTINGS = Settings(lanes=3, window_s=2, every_s=6, horizon_s=6, grace_s=0.5)
SLOW_ANALYSIS_S = 60.0


def perform(script, nodes=3, **options):
    async def play(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        await script(world, Clients(world))
        await converge(world)

    World(0, SETTINGS, nodes, **options).run(play)


@contextlib.contextmanager
def starved(world):
    """Every node gets to run for a moment in each tenth of a second."""

    async def starve():
        while True:
            for node in world.ready():
                node.paused = True
            try:
                await asyncio.sleep(0.099)
            finally:
                for node in world.ready():
                    node.resume()
            await asyncio.sleep(0.001)

    starving = asyncio.create_task(starve())
    yield
    starving.cancel()


async def send_for(world, clients, seconds):
    until = world.loop.now + seconds
    while world.loop.now < until:
        assert await clients.send(world.ready()[0], [clients.line(clients.now()) for _ in range(10)])
        await asyncio.sleep(0.5)


async def full_for_a_minute(world, clients):
    machine = world.listed()[1]
    world.promises.faulty.add(machine.name)
    machine.full = 1
    await send_for(world, clients, 60)
    return machine


async def takes_a_query(world, clients):
    node, start = world.ready()[0], int(clients.now()) - 10
    return await world.ask(node, lambda: node.queries.scope(start, start + 2)) is not None


def test_a_save_that_takes_longer_than_a_window_is_acknowledged():
    async def script(world, clients):
        with in_force(world.weather.requests, Storm(None, ("Forward", "Append"), shortest_s=1.5, longest_s=1.5)):
            await send_for(world, clients, 1)

    perform(script)


@pytest.mark.parametrize("slow_for_s", range(2, 14))
def test_a_late_record_lies_at_most_one_slot_past_its_acknowledgement(slow_for_s):
    async def script(world, clients):
        sending = asyncio.create_task(clients.send(world.ready()[0], [clients.line(clients.now() - 5)]))
        with in_force(
            world.weather.requests, Storm(None, ("Forward", "Save", "Append"), shortest_s=1.9, longest_s=1.9)
        ):
            await asyncio.wait([sending], timeout=slow_for_s)
        assert await sending
        saved_in = min(window.slot for window, records in world.promises.history.acknowledged.items() if records)
        assert saved_in <= SETTINGS.slot(clients.now()) + 1

    perform(script)


def test_so_does_one_that_passes_over_slots_that_were_opened_with_disks_which_are_full():
    async def script(world, clients):
        full, node = world.ready()[:2], world.ready()[4]
        for each in full:
            world.promises.faulty.add(each.name)
            each.machine.full = 1
        while len(node.calendar.page.standings.full) < len(full):
            ahead = range(SETTINGS.slot(clients.now()), SETTINGS.slot(clients.now() + OPEN_AHEAD_S) + 1)
            await world.ask(node, lambda ahead=ahead: node.calendar.open(ahead))
            await asyncio.sleep(0.1)
        assert await clients.send(node, [clients.line(clients.now() - 5) for _ in range(40)])
        saved_in = max(window.slot for window, records in world.promises.history.acknowledged.items() if records)
        assert ahead[-1] <= saved_in <= SETTINGS.slot(clients.now()) + 1
        for each in full:
            each.machine.full = 0

    perform(script, nodes=5)


@pytest.mark.parametrize(("is_late", "is_starved"), [(True, False), (False, True)])
def test_a_late_refresh_or_a_shortage_of_cpu_alone_sheds_nothing(is_late, is_starved):
    async def script(world, clients):
        world.analysis_s = SLOW_ANALYSIS_S if is_late else 0.1
        with starved(world) if is_starved else contextlib.nullcontext():
            await send_for(world, clients, 30)
            assert (clients.now() - world.promises.history.head.done > 12) == is_late
            assert await takes_a_query(world, clients)
            assert not any(node.keeper.load.is_shedding for node in world.ready())
        world.analysis_s = 0.1

    perform(script)


def test_a_starved_node_refuses_queries_only_while_the_refresh_is_late_and_batches_until_the_shortage_ends():
    async def appends_in_a_burst(world, clients):
        before, sends = world.answers["Append"], []
        for _ in range(30):
            sends.append(asyncio.create_task(clients.send(world.ready()[0], [clients.line(clients.now())])))
            await asyncio.sleep(0.1)
        assert all(await asyncio.gather(*sends))
        return world.answers["Append"] - before

    async def script(world, clients):
        world.analysis_s = SLOW_ANALYSIS_S
        with starved(world):
            usual = await appends_in_a_burst(world, clients)
            await send_for(world, clients, 30)
            assert not await takes_a_query(world, clients)
            world.analysis_s = 0.1
            await asyncio.sleep(2 * SLOW_ANALYSIS_S)
            assert await takes_a_query(world, clients)
            assert await appends_in_a_burst(world, clients) < 0.7 * usual
        await asyncio.sleep(15)
        assert not any(node.keeper.load.is_shedding for node in world.ready())

    perform(script)


def test_a_node_that_stays_short_of_cpu_stops_shedding_once_the_refresh_has_long_been_on_time():
    async def script(world, clients):
        world.analysis_s = SLOW_ANALYSIS_S
        with starved(world):
            await send_for(world, clients, 30)
            assert all(node.keeper.load.is_shedding for node in world.ready())
            world.analysis_s = 0.1
            await asyncio.sleep(2 * SLOW_ANALYSIS_S + LONGEST_AFTERMATH_S)
            assert not any(node.keeper.load.is_shedding for node in world.ready())

    perform(script)


def test_results_keep_coming_newest_first_when_each_takes_many_periods():
    async def script(world, clients):
        world.poison = lambda *_: asyncio.sleep(100)
        await send_for(world, clients, 450)
        ends = [result.end for result in world.promises.history.results.values()]
        assert clients.now() - max(ends) < 2 * 100 + 20
        del world.poison

    perform(script)


def test_a_reissue_that_takes_longer_than_a_period_is_finished_and_no_refresh_waits_for_it():
    async def script(world, clients):
        await send_for(world, clients, 20)
        history, ts = world.promises.history, clients.now() - 15
        late = clients.line(ts)
        label, lags_s = json.loads(late)["id"], []
        world.poison = lambda _, labels: asyncio.sleep(20 * (label in labels))
        assert await clients.send(world.ready()[0], [late])
        for _ in range(90):
            await send_for(world, clients, 1)
            lags_s.append(clients.now() - history.head.done)
        assert label in counted_in(history.newest[SETTINGS.end_after(int(ts))])
        assert max(lags_s) < SETTINGS.every_s + 4
        del world.poison

    perform(script)


def test_reissues_keep_up_when_a_period_has_no_room_for_a_refresh_a_review_and_a_reissue(monkeypatch):
    def slowed(step, seconds):
        async def slow(*arguments):
            await asyncio.sleep(seconds * is_far)
            return await step(*arguments)

        return slow

    async def script(world, clients):
        nonlocal is_far
        await send_for(world, clients, 66)
        is_far, world.poison = True, lambda *_: asyncio.sleep(1)
        late = {ts: clients.line(ts) for ts in range(int(clients.now()) - 62, int(clients.now()) - 8, SETTINGS.every_s)}
        assert await clients.send(world.ready()[0], list(late.values()))
        await send_for(world, clients, SETTINGS.every_s * (len(late) + 3))
        for ts, line in late.items():
            assert json.loads(line)["id"] in counted_in(world.promises.history.newest[SETTINGS.end_after(ts)])
        is_far = False
        del world.poison

    is_far = False
    monkeypatch.setattr(Review, "after_refresh", slowed(Review.after_refresh, 2))
    monkeypatch.setattr(Publisher, "publish", slowed(Publisher.publish, 1.5))
    perform(script)


def test_backlog_gives_way_to_refreshes_for_only_part_of_the_time_when_one_is_always_running():
    async def script(world, clients):
        keeper, limits = world.ready()[0].keeper, []
        keeper.load.is_refreshing = True
        for _ in range(100):
            await asyncio.sleep(SETTINGS.every_s / 50)
            limits.append(
                await world.ask(world.ready()[0], lambda: asyncio.sleep(0, keeper.backlog_queue._most_bytes()))
            )
        keeper.load.is_refreshing = False
        assert 15 <= limits.count(min(limits)) <= 25

    perform(script)


def test_one_reissue_takes_the_late_records_of_several_periods_and_the_last_is_prompt():
    async def script(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        clients, history = Clients(world), world.promises.history
        node, end = world.ready()[0], quick.tile_end(quick.end_after(int(clients.now())))
        await send_for(world, clients, end + 1 - clients.now())
        late = [clients.line(end - 1.0) for _ in range(24)]
        for line in late:
            assert await clients.send(node, [line])
            await asyncio.sleep(quick.every_s)
        await asyncio.sleep(2 * quick.every_s)
        assert {json.loads(line)["id"] for line in late} <= counted_in(history.newest[end])
        assert sum(each.end == end for each in history.results.values()) <= 5

    quick = Settings(lanes=1, window_s=2, every_s=2, horizon_s=40, grace_s=0.5)
    World(0, quick, 3).run(script)


def test_an_erasure_outlasts_a_lead_that_makes_one_refresh_after_another():
    async def script(world, clients):
        world.poison = lambda *_: asyncio.sleep(20)
        await send_for(world, clients, 70)
        steps, before = Steps.__new__(Steps), world.promises.history.head
        node = next(each for each in world.ready() if each.name != before.lead)
        steps._archive = node.archive

        async def outlast():
            while True:
                with contextlib.suppress(Replaced):
                    return await steps.outlast_lead() or True

        with in_force(world.weather.ledger, Storm(node.machine, shortest_s=0.2, longest_s=0.2)):
            assert await world.ask(node, outlast, patience_s=65)
        assert world.promises.history.head.term > before.term and world.promises.history.head.done > before.done
        del world.poison

    perform(script)


def test_a_starved_cluster_whose_refreshes_take_longer_than_a_period_gives_the_newest_first():
    async def script(world, clients):
        world.poison = lambda *_: asyncio.sleep(8)
        with starved(world):
            for _ in range(30):
                await send_for(world, clients, 5)
                assert clients.now() - world.promises.history.head.done < OVERDUE_AFTER_S + SETTINGS.every_s
        del world.poison

    perform(script)


def test_repair_catches_up_when_every_call_is_slow():
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await asyncio.sleep(10)
        assert machine.node.keeper.storage.repair.copies_short > 80
        with in_force(world.weather.requests, Storm(None, ("Get",), shortest_s=0.4, longest_s=0.4)):
            machine.full = 0
            await asyncio.sleep(20)
            assert machine.node.keeper.storage.repair.copies_short == 0

    perform(script, folded_slots=NO_FOLDING)  # it counts single seals


def test_repair_that_began_on_a_full_disk_speeds_up_as_soon_as_there_is_room():
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await asyncio.sleep(10)
        objects = machine.node.keeper.objects
        assert (await machine.node.keeper.lack()).copies > 80

        async def fetch(*what, fetch=objects.fetch):
            machine.full = 0
            await asyncio.sleep(1)
            return await fetch(*what)

        objects.fetch = fetch
        await asyncio.sleep(30)
        assert (await machine.node.keeper.lack()).copies == 0

    perform(script)


def test_repair_on_a_full_disk_does_not_fetch_all_that_it_lacks_in_each_pass():
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await asyncio.sleep(20)
        before = world.answers["Get"]
        await asyncio.sleep(20)
        assert world.answers["Get"] - before < 20 < machine.node.keeper.storage.repair.copies_short
        machine.full = 0

    perform(script, folded_slots=NO_FOLDING)  # it counts single seals


def slow_writes(monkeypatch, is_slow, delay_s):
    """They wait in their node's queue, as behind many others."""

    async def swap(self, key, expected, *rest, swap=LedgerLink.swap):
        if is_slow(key, expected):
            await asyncio.sleep(delay_s)
        return await swap(self, key, expected, *rest)

    monkeypatch.setattr(LedgerLink, "swap", swap)


@contextlib.asynccontextmanager
async def shedding(world, clients, analysis_s):
    world.poison = lambda *_: asyncio.sleep(analysis_s)
    with starved(world):
        await send_for(world, clients, 30)
        assert all(node.keeper.load.is_shedding for node in world.ready())
        yield
    del world.poison


def test_a_heartbeat_that_is_held_up_while_records_are_saved_is_no_outage(monkeypatch):
    async def script(world, clients):
        await send_for(world, clients, 15)
        with monkeypatch.context() as slow:
            slow_writes(slow, lambda key, _: key == HEARTBEAT_KEY, 25)
            await send_for(world, clients, 60)
        await send_for(world, clients, 30)
        assert not world.promises.history.page.outages

    perform(script)


def test_a_node_that_saves_nothing_itself_lists_no_outage_while_its_mates_save(monkeypatch):
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await send_for(world, clients, 1)
        with monkeypatch.context() as slow:
            slow_writes(slow, lambda key, _: key == HEARTBEAT_KEY, 25)
            slow.setattr(Liveness, "_delay_s", lambda *_: 100)
            await send_for(world, clients, 60)
        await send_for(world, clients, 30)
        assert not world.promises.history.page.outages
        machine.full = 0

    perform(script, nodes=5)


def test_no_outage_is_listed_while_every_write_is_slow_and_only_late_records_are_acknowledged(monkeypatch):
    async def script(world, clients):
        await send_for(world, clients, 15)
        with monkeypatch.context() as slow:
            slow_writes(slow, lambda *_: True, 25)
            for _ in range(20):
                assert await clients.send(world.ready()[0], [clients.line(clients.now() - 50) for _ in range(10)])
                await asyncio.sleep(1)
        await send_for(world, clients, 30)
        assert not world.promises.history.page.outages

    perform(script)


def test_late_records_hide_no_outage_while_the_ledger_takes_no_writes(monkeypatch):
    async def refuse(*_):
        raise LedgerFull("the ledger is full")

    async def script(world, clients):
        await send_for(world, clients, 15)
        history = world.promises.history
        monkeypatch.setattr(history, "was_up_between", lambda *_: 0)  # the weather does not know of this fault
        with monkeypatch.context() as full:
            full.setattr(LedgerLink, "swap", refuse)
            for _ in range(40):
                assert await clients.send(world.ready()[0], [clients.line(clients.now() - 50) for _ in range(10)])
                await asyncio.sleep(1)
        await asyncio.sleep(10)
        assert [outage.end - outage.start > 35 for outage in history.page.outages] == [True]

    perform(script)


def test_repair_fetches_its_copies_before_it_tells_the_ledger_of_them(monkeypatch):
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await asyncio.sleep(10)
        assert (await machine.node.keeper.lack()).copies > 80
        with monkeypatch.context() as slow:
            slow_writes(slow, lambda key, expected: key.startswith(SEALS) and expected, 5)
            machine.full = 0
            await asyncio.sleep(15)
            assert (await machine.node.keeper.lack()).copies == 0

    perform(script)


def test_saves_that_are_all_slow_call_no_roll(monkeypatch):
    async def submit(self, parcels, submit=Batcher.submit):
        unsaved = await submit(self, parcels)
        await asyncio.sleep(2)  # at each of three hops
        return unsaved

    async def script(world, clients):
        await send_for(world, clients, 5)
        with monkeypatch.context() as slow:
            slow.setattr(Batcher, "submit", submit)
            await send_for(world, clients, 120)
            rolls = world.ready()[0].keeper.view._roll.number
            await send_for(world, clients, 300)
            assert world.ready()[0].keeper.view._roll.number == rolls

    perform(script)


def test_sealed_batches_leave_the_disk_while_a_pass_of_repair_is_held_up(monkeypatch):
    async def script(world, clients):
        with monkeypatch.context() as slow:
            slow.setattr(Repair, "one_pass", lambda *_: asyncio.sleep(90, False))
            await send_for(world, clients, 60)
            oldest = min(window.slot for node in world.ready() for window in node.keeper.disk.windows())
            assert oldest > SETTINGS.slot(clients.now() - 20)
        await asyncio.sleep(90)

    perform(script)


def test_missing_copies_are_fetched_while_packing_is_slow(monkeypatch):
    async def script(world, clients):
        machine = await full_for_a_minute(world, clients)
        await send_for(world, clients, 60)
        with monkeypatch.context() as slow:
            slow.setattr(FoldedRepair, "_tidy_lane", lambda *_: asyncio.sleep(30, True))
            await asyncio.sleep(15)
            assert await machine.node.keeper.storage._folded.lacking()
            machine.full = 0
            await asyncio.sleep(45)
            assert not await machine.node.keeper.storage._folded.lacking()

    perform(script)


def test_a_cluster_that_sheds_work_opens_slots_before_they_are_asked_for():
    async def script(world, clients):
        async with shedding(world, clients, 8):
            for turn in range(40):
                await asyncio.gather(*(clients.send(node, [clients.line(clients.now())]) for node in world.ready()))
                assert turn < 5 or world.promises.history.page.was_opened(SETTINGS.slot(clients.now()) + 1)

    perform(script)


def test_a_node_that_sheds_work_sends_a_late_record_once_however_slow_its_saves_are():
    async def script(world, clients):
        async def send_late_records(count):
            for _ in range(count):
                assert await clients.send(world.ready()[0], [clients.line(clients.now() - 10)])

        async with shedding(world, clients, 8):
            with in_force(world.weather.requests, Storm(None, ("Forward", "Append"), shortest_s=1.5, longest_s=1.5)):
                await send_late_records(15)
                before = world.answers["Forward"]
                await send_late_records(20)
                assert world.answers["Forward"] - before < 25

    perform(script)


def test_a_cluster_that_sheds_work_throws_away_no_reissue_that_it_has_begun(monkeypatch):
    cut_short, done = [], []

    async def reissue(self, head, end, *more, reissue=Ranges.reissue):
        cut_short.append(end)
        head = await reissue(self, head, end, *more)
        done.append(cut_short.pop())
        return head

    async def script(world, clients):
        async with shedding(world, clients, 7):
            late = [clients.line(clients.now() - age_s) for age_s in range(10, 60, 6)]
            ids = {json.loads(line)["id"] for line in late}
            await clients.send(world.ready()[0], late)
            world.poison = lambda _, labels: asyncio.sleep(0 if ids.isdisjoint(labels) else 5)
            monkeypatch.setattr(Ranges, "reissue", reissue)
            await send_for(world, clients, 60)
            assert len(done) >= 4 and len(cut_short) <= 1

    perform(script)


def test_a_node_that_sheds_work_lists_itself_as_a_third_holder_only_afterwards(monkeypatch):
    rewrites = []

    async def script(world, clients):
        slow_writes(monkeypatch, lambda key, expected: key.startswith(SEALS) and expected and rewrites.append(key), 0)
        async with shedding(world, clients, 8):
            rewrites.clear()
            machine = await full_for_a_minute(world, clients)
            machine.full = 0
            await send_for(world, clients, 20)
            assert (await machine.node.keeper.lack()).copies < 5
            assert not rewrites
        await asyncio.sleep(60)
        assert len(set(rewrites)) > 60

    perform(script, folded_slots=NO_FOLDING)  # it counts single seals


def test_repair_drops_the_batches_of_small_windows_together(monkeypatch):
    async def script(world, clients):
        disk = world.ready()[0].keeper.disk

        async def discard(window, discard=disk.discard):
            await asyncio.sleep(2)
            await discard(window)

        with monkeypatch.context() as slow:
            slow.setattr(disk, "discard", discard)
            await send_for(world, clients, 120)
            assert len(disk.windows()) < 30

    perform(script)


def test_a_second_query_does_no_work_for_each_earlier_window_with_aliases(monkeypatch):
    slots = set()

    async def settled(self, window, settled=Sealer.settled):
        slots.add(window.slot)
        return await settled(self, window)

    async def script(world, clients):
        node = world.ready()[0]
        for _ in range(30):
            assert await clients.send(node, [clients.line(clients.now(), alias=True)])
            await asyncio.sleep(2)
        await asyncio.sleep(30)
        start = int(clients.now()) - 10
        first = await world.ask(node, lambda: node.queries.answer(start, start + 2, None, False))
        monkeypatch.setattr(Sealer, "settled", settled)
        second = await world.ask(node, lambda: node.queries.answer(start, start + 2, None, False))
        assert first.coverage.alias_gaps == second.coverage.alias_gaps == []
        assert min(slots) >= SETTINGS.slot(start - SETTINGS.horizon_s)

    perform(script)


def test_no_range_is_counted_again_for_a_slow_clock_when_nothing_has_come_since(monkeypatch):
    async def count(self, job, count=Node._count):
        jobs.append((job.kind, job.question.end))
        return await count(self, job)

    async def script(world, clients):
        await send_for(world, clients, 20)
        quiet_from = clients.now() + SETTINGS.window_s
        await asyncio.sleep(30)
        assert "reissue" in {kind for kind, _ in jobs}
        assert {kind for kind, end in jobs if end > quiet_from} <= {"refresh"}

    jobs = []
    monkeypatch.setattr("shoal.refresh.lead.publishing.unsettled_for", lambda *_: 3)
    monkeypatch.setattr(Node, "_count", count)
    perform(script)
