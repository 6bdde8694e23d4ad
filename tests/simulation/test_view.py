"""Roll calls, and where records go after one. Windows last 150 s, so no fault is outwaited."""

import asyncio
import contextlib
from itertools import pairwise, product

import pytest

from shoal.records.record import decode
from shoal.windows.calendar import decode_page
from shoal.windows.settings import MOST_SKIPPED, Settings
from shoal.windows.view import ROLL, ROLL_GAP_S
from tests.promises.oracle import OPENED_AHEAD_S
from tests.simulation.history import counted_in
from tests.simulation.progress import LONGEST_SILENCE_S, PROMPT_S, Relays
from tests.simulation.stage import WINDOW
from tests.simulation.stage import perform as on_stage
from tests.simulation.weather import Storm, in_force
from tests.simulation.world import EPOCH, World


def perform(script, nodes, window_s=150, seed=0):
    """Runs `script(world, machines, relays)` while relays send."""

    async def play(world):
        await asyncio.sleep(31)  # past every allowance for starting up
        world.promises.faulty.update(machine.name for machine in world.listed())
        sending = asyncio.create_task((relays := Relays(world)).run())
        await asyncio.sleep(3)
        await script(world, world.listed(), relays)
        sending.cancel()

    World(seed, Settings(lanes=nodes, window_s=window_s, every_s=window_s, horizon_s=window_s), nodes).run(play)


def writes_of(world, key):
    """The time and value of each later write."""
    writes = []
    world.book.observers.append(lambda written, value: written == key and writes.append((world.loop.now, value)))
    return writes


def away(world):
    return [machine for machine in world.listed() if machine.name in world.promises.history.page.away]


def split(world, one, other):
    return in_force(world.weather.cuts, {*product(one, other), *product(other, one)})


def test_a_lost_rack_is_marked_in_one_write_and_its_crews_are_not_tried_again():
    async def script(world, machines, relays):
        rolls, pages, began = writes_of(world, ROLL), writes_of(world, "calendar"), world.loop.now
        for machine in machines[8:22]:
            world.stop(machine)
        await asyncio.sleep(40)
        assert away(world) == machines[8:22] and len(rolls) == 1
        assert len({decode_page(value).away for _, value in pages}) == 1
        assert relays.silence_s(began) < LONGEST_SILENCE_S
        assert await relays.send(machines[0].node, patience_s=0.25), "a try that failed would take longer"

    perform(script, nodes=30)


def test_the_absences_of_a_rack_end_in_the_write_that_takes_it_back():
    """Each node's own write would race with all the others', and its lanes save nothing until it has won."""

    async def script(world, machines, relays):
        with split(world, machines[:8], machines[8:]):
            await asyncio.sleep(20)
            assert away(world) == machines[:8] and len(world.promises.history.page.notes.absences) == 8
            pages = writes_of(world, "calendar")
        await asyncio.sleep(30)
        assert not away(world) and not world.promises.history.page.notes
        assert all(page.notes.absences.keys() <= set(page.away) for page in (decode_page(it) for _, it in pages))

    perform(script, nodes=20)


def test_records_move_on_however_many_crews_are_lost_in_one_window():
    async def script(world, machines, relays):
        began, first = world.loop.now, world.promises.history.page.last_used
        for lost in range(1, 12, 2):
            world.stop(machines[lost])
            world.stop(machines[lost + 1])
            await asyncio.sleep(12)
        assert world.promises.history.page.last_used > first + MOST_SKIPPED
        assert relays.silence_s(began) < LONGEST_SILENCE_S

    perform(script, nodes=16)


@pytest.mark.parametrize("seed", range(4))
def test_a_record_passes_over_only_the_slots_opened_ahead_and_then_reaches_a_version(seed):
    async def script(world, machines, relays):
        history, began, sending = world.promises.history, world.wall(), []
        for machine in machines[1:3]:
            world.stop(machine)
        while world.wall() < began + 16:
            sending.append(asyncio.create_task(relays.send(machines[0].node)))
            await asyncio.sleep(0.25)
            landed = {(window, decode(each).ts) for window, saved in history.acknowledged.items() for each in saved}
            assert max(window.slot for window, _ in landed) * 2 <= world.wall() + OPENED_AHEAD_S + 2
        assert any(window.slot > ts // 2 + 1 for window, ts in landed), "no record passed over a slot"
        messages = [decode(each) for saved in history.acknowledged.values() for each in saved]
        for machine in machines[1:3]:
            world.start(machine)
        await asyncio.sleep(60)
        for message in messages:
            assert message.id in counted_in(history.newest[message.ts // 2 * 2 + 2])

    perform(script, nodes=7, window_s=2, seed=seed)


def test_a_lasting_split_changes_the_view_once_and_is_asked_about_less_and_less():
    async def script(world, machines, _):
        rolls, pages = writes_of(world, ROLL), writes_of(world, "calendar")
        with split(world, machines[:4], machines[4:]):
            await asyncio.sleep(100)
            assert [machine for machine in machines if machine.node.keeper.view.is_aside] == machines[:4]
            assert len({decode_page(value).away for _, value in pages}) == 1 and len(pages) < 6
            gaps_s = [later - at for (at, _), (later, _) in pairwise(rolls)]
            assert min(gaps_s) >= ROLL_GAP_S and gaps_s[-1] > 10
        await asyncio.sleep(15)
        assert not away(world)
        rolls.clear()
        await asyncio.sleep(20)
        assert not rolls

    perform(script, nodes=12)


def test_a_node_that_cannot_be_called_stays_away_and_says_so_but_passes_records_on():
    async def script(world, machines, relays):
        node = machines[0].node
        with in_force(world.weather.firewalls, set(product(machines[1:], machines[:1]))):
            await asyncio.sleep(30)
            assert away(world) == machines[:1] and await relays.send(node, PROMPT_S)
            assert "cut off" in (await world.ask(node, node.keeper.lack)).doing

    perform(script, nodes=5)


def test_the_smaller_side_takes_over_once_the_larger_has_died():
    async def script(world, machines, relays):
        with split(world, machines[:3], machines[3:]):
            await asyncio.sleep(30)
            for machine in machines[3:]:
                world.stop(machine)
            await asyncio.sleep(25)
            assert away(world) == machines[3:] and await relays.send(machines[0].node, PROMPT_S)

    perform(script, nodes=7)


@pytest.mark.parametrize("seed", range(4))
def test_neighbours_that_have_lost_only_the_ledger_are_left_out(seed):
    async def script(world, machines, relays):
        began = world.loop.now
        with contextlib.ExitStack() as cuts:
            for machine in machines[1:3]:
                cuts.enter_context(in_force(world.weather.ledger, Storm(machine, loss=1.0)))
            await asyncio.sleep(40)
            assert away(world) == machines[1:3] and await relays.send(machines[0].node, PROMPT_S)
            assert relays.silence_s(began) < LONGEST_SILENCE_S
        await asyncio.sleep(15)
        assert not away(world)

    perform(script, nodes=6, window_s=10, seed=seed)


def test_two_full_disks_of_a_crew_make_no_window_missing():
    async def script(world, machines, relays):
        began, history = world.loop.now, world.promises.history
        machines[1].full = machines[2].full = 1
        await asyncio.sleep(30)
        assert history.page.standings.full == ("n1", "n2") and not away(world)
        assert relays.silence_s(began) < LONGEST_SILENCE_S
        assert len(history.newest) >= 6 and not any(result.coverage.missing for result in history.newest.values())
        machines[1].full = machines[2].full = 0
        await asyncio.sleep(15)
        assert not history.page.standings.full

    perform(script, nodes=6, window_s=10)


def test_disks_that_fill_one_after_another_are_listed_at_once_but_at_most_once_a_second():
    async def script(world, machines, relays):
        pages, history = writes_of(world, "calendar"), world.promises.history
        for filled, machine in enumerate(machines[1:7], 1):
            machine.full = 1
            await asyncio.sleep(0.7)
            assert len(history.page.standings.full) >= filled - 2
        await asyncio.sleep(1.4)
        assert history.page.standings.full == tuple(machine.name for machine in machines[1:7])
        assert await relays.send(machines[0].node, PROMPT_S)
        listed_at = {decode_page(value).standings.full: at for at, value in reversed(pages)}
        assert min(at - earlier for at, earlier in pairwise(listed_at.values())) >= 1

    perform(script, nodes=18)


def test_a_replay_that_has_opened_many_slots_ahead_finds_a_crew_and_its_queries_find_the_records():
    async def script(stage):
        await stage.on(stage.a, lambda node: node.calendar.open(range(WINDOW.slot, WINDOW.slot + 4 * MOST_SKIPPED)))
        stage.blame(stage.a, stage.b)
        stage.world.stop(stage.a)
        stage.world.stop(stage.b)
        await asyncio.sleep(LONGEST_SILENCE_S)
        assert await stage.clients.send(stage.outsider.node, [stage.clients.line(EPOCH + 1.0)], PROMPT_S)
        await asyncio.gather(stage.restart(stage.a), stage.restart(stage.b))
        await asyncio.sleep(15)
        await stage.close()
        assert (await stage.clients.query(stage.c.node, EPOCH, EPOCH + 10, allow_missing=False)).messages == 1
        await stage.close(4 * MOST_SKIPPED + 1)
        assert not stage.history.page.far_slots

    on_stage(script, nodes=5)
