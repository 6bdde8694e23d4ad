"""Races that random seeds seldom reach. The checker watches each one, and then demands convergence."""

import asyncio
from functools import partial

import pytest

from shoal.records.parse import parse
from shoal.refresh.lead import retention
from shoal.refresh.lead.schedule import turn
from shoal.windows.save.owner import Save
from shoal.windows.seal.seals import change_holders
from tests.simulation.faults import LEDGER, in_force
from tests.simulation.history import counted_in
from tests.simulation.stage import WINDOW, WINDOW_S, perform
from tests.simulation.world import EPOCH


async def stays_unsealed_without_b(stage):
    with stage.cut_off(stage.b):
        await stage.close(through=stage.c)
        await asyncio.sleep(20)
        assert WINDOW not in stage.history.seals


def test_a_member_that_catches_up_and_then_loses_its_file_does_not_vouch():
    async def script(stage):
        await stage.save_without(stage.c, stage.record())
        await stage.restart(stage.a)
        stage.a.platter.batches.clear()
        await stays_unsealed_without_b(stage)

    perform(script)


def test_a_process_whose_name_moved_away_and_back_does_not_vouch():
    async def script(stage):
        sleeper, stand_in = stage.a.node, stage.world.new_machine(stage.a.name)
        sleeper.paused = True
        stage.blame(stage.a, spoiled=True)
        with stage.without_ledger(stage.a):
            await stage.change_roster(lambda roster: roster.joined_by(stand_in.member))
            await stage.restart(stand_in)
            await stage.save_without(stage.c, stage.record())
            await stage.change_roster(lambda roster: roster.joined_by(stage.a.member))
        sleeper.resume()
        await stays_unsealed_without_b(stage)

    perform(script)


@pytest.mark.parametrize("seat", range(4))
def test_a_lead_that_is_cut_off_publishes_no_missing_window_when_it_returns(seat):
    for tenths in range(100, 300, 25):

        async def script(stage, for_s=tenths / 10):
            assert await stage.save(stage.record())
            stage.blame(machine := stage.world.listed()[seat])
            with stage.lost(machine, "Probe", "Settle", "Fence", "Put", "Get"):  # stand-ins still hear that it leads
                stage.world.analysis_s = 30.0  # so that the cut heals before the result is stored
                await stage.close()
                await asyncio.sleep(for_s)
            stage.world.analysis_s = 0.1

        perform(script)


@pytest.mark.parametrize("slots", range(1, 5))  # so that each node has its turn to lead
@pytest.mark.parametrize("alias", [False, True])
@pytest.mark.parametrize(
    "calls", ["Get", "Get Holds", "Get Holds Settle Fence", "Get Holds Settle Fence CanRead CanFetch"]
)
def test_a_lead_that_loses_its_fetches_but_not_its_probes_publishes_no_missing_window(slots, alias, calls):
    async def script(stage):
        for closed in range(1, slots):
            await stage.close(closed)
            await asyncio.sleep(3)
        line = stage.clients.line(EPOCH + (slots - 0.5) * WINDOW_S, alias)
        window = WINDOW._replace(slot=WINDOW.slot + slots - 1)
        await stage.on(stage.a, lambda node: node.calendar.open([window.slot]))
        assert await stage.on(stage.a, lambda node: node.answer(Save({window: parse(line).blob}))) == {}
        stage.blame(stage.outsider)
        await stage.on(stage.outsider, lambda node: node.archive.latest())  # or it would stand back for want of that
        with stage.lost(stage.outsider, *calls.split()):
            await stage.close(slots)
            await asyncio.sleep(60)

    perform(script)


def test_a_lead_that_reaches_its_mates_but_not_a_distant_crew_publishes_no_missing_window():
    async def script(stage):
        machines, crew, slots = stage.world.listed(), (stage.a, stage.b, stage.c), 1
        names = [machine.name for machine in machines]
        while min(turn(member.name, names, WINDOW.slot + slots) for member in crew) < 20:  # or it would stand in
            await stage.close(slots)
            await asyncio.sleep(3)
            slots += 1
        assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + (slots - 0.5) * WINDOW_S)])
        stage.blame(lead := machines[(WINDOW.slot + slots) % len(machines)])
        await stage.on(lead, lambda node: node.archive.latest())
        with in_force(stage.world.weather.cuts, {(lead, member) for member in crew}):
            await stage.close(slots)
            await asyncio.sleep(1)
            assert stage.history.head.lead == lead.name
            await asyncio.sleep(30)
            assert stage.history.results[slots].messages == 1

    perform(script, nodes=40)


def test_a_ledger_outage_during_a_seal_makes_no_window_missing():
    async def script(stage, for_s):
        assert await stage.save(stage.record())
        stage.world.promises.faulty.add(LEDGER)
        with stage.delayed(None, "Fence", 1.0):
            await stage.close()
            await asyncio.sleep(0.5)
        with stage.without_ledger():
            await asyncio.sleep(for_s)

    for for_s in range(5, 25):
        perform(partial(script, for_s=for_s))


def test_aliases_outlive_the_messages_of_a_window_that_expires_unsealed(monkeypatch):
    async def script(stage):
        assert await stage.save(stage.record(alias=True))
        stage.blame(stage.b, stage.c)
        stage.world.stop(stage.b)
        stage.world.stop(stage.c)
        for slots in (1, 2, 3):
            await stage.close(slots)
            await asyncio.sleep(30)
        assert stage.history.page.kept.oldest > WINDOW.slot
        assert stage.history.results[3].coverage.alias_gaps
        await asyncio.gather(stage.restart(stage.b), stage.restart(stage.c), asyncio.sleep(30))
        assert counted_in(stage.history.results[stage.history.head.latest]) == {"r0"}

    monkeypatch.setattr(retention, "floor", retention.needed_floor)  # or it waits
    perform(script, retain_s=10, alias_s=100)


def test_messages_do_not_expire_uncounted_while_the_nodes_that_have_them_are_away():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.b, stage.c)
        stage.world.stop(stage.b)
        stage.world.stop(stage.c)
        for slots in (1, 3, 500, 1000):
            await stage.close(slots)
            await asyncio.sleep(30)
        await asyncio.gather(stage.restart(stage.b), stage.restart(stage.c), asyncio.sleep(30))
        assert counted_in(stage.history.newest[EPOCH + WINDOW_S]) == {"r0"}
        await stage.close(1001)
        await asyncio.sleep(30)
        assert stage.history.page.kept.oldest > WINDOW.slot

    perform(script, retain_s=10)


def test_an_object_that_rots_unread_is_found_and_fetched_again():
    async def script(stage):
        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(60)
        stage.blame(stage.b, spoiled=True)
        objects = stage.b.platter.objects
        assert sorted(copy.kind for copy, _ in objects.values()) == ["index", "messages", "result"]
        objects.update({digest: (copy, b"rot") for digest, (copy, _) in objects.items()})

    perform(script)


def test_a_stand_in_that_loses_its_disk_is_struck_off_the_holders():
    async def script(stage):
        assert await stage.save(stage.record())
        await stage.close()
        with stage.cut_off(stage.c):
            await asyncio.sleep(30)
            assert stage.outsider.name in stage.history.seals[WINDOW].holders
            stage.world.stop(stage.outsider)
        await asyncio.sleep(30)
        await stage.restart(stage.outsider, wiped=True)

    perform(script)


def test_a_stand_in_is_struck_off_only_with_the_crews_unlisted_copies_listed():
    async def script(stage):
        seals, crew = stage.history.seals, (stage.a, stage.b, stage.c)
        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(30)
        assert len(seals[WINDOW].holders) == 3
        listed = stage.a.name, stage.outsider.name
        with stage.without_ledger(stage.b), stage.without_ledger(stage.c):
            stage.blame(stage.b, stage.c)
            await stage.on(stage.a, lambda node: change_holders(node.keeper.ledger, seals[WINDOW], lambda _: listed))
            await asyncio.sleep(60)
            assert sorted(seals[WINDOW].holders) == sorted(each.name for each in crew)

    perform(script)


def test_a_dead_node_that_is_drained_leaves_once_its_data_has_three_other_copies():
    async def script(stage):
        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(5)
        stage.blame(stage.a, stage.outsider)
        stage.world.stop(stage.a)
        stage.outsider.full = 1
        await stage.change_roster(lambda roster: roster.drained_of(stage.a.name))
        await asyncio.sleep(60)
        assert stage.a in stage.world.listed()
        stage.outsider.full = 0
        await asyncio.sleep(30)
        assert stage.a not in stage.world.listed()

    perform(script)
