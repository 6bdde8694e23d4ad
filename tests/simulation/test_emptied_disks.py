"""What a crew says when its members come back with their disks, or without them."""

import asyncio
import contextlib
import gc

import pytest

from shoal.runtime.tasks import or_none
from shoal.windows.save import crew
from shoal.windows.save.crew import Recall
from shoal.windows.save.owner import Save
from shoal.windows.seal.open_windows import OpenSlots, Peek
from shoal.windows.seal.union import Union
from shoal.windows.settings import Settings, Window
from tests.simulation.disk import Platter
from tests.simulation.node import Machine
from tests.simulation.stage import WINDOW, WINDOW_S, Stage, perform
from tests.simulation.world import EPOCH, World


def perform_with_loss(script, **fields):
    """A cluster that has lost records never becomes whole, so it is not asked to."""

    async def play(world):
        stage = Stage(world)
        await asyncio.sleep(35)
        await stage.on(stage.a, lambda node: node.calendar.open([WINDOW.slot]))
        await script(stage)

    spans = {"window_s": WINDOW_S, "every_s": WINDOW_S, "horizon_s": WINDOW_S}
    World(0, Settings(lanes=1, grace_s=0, clock=float(EPOCH), **spans | fields), 4).run(play)


async def empty_together(stage, *machines):
    stage.blame(*machines, spoiled=True)
    for machine in machines:
        stage.world.stop(machine)
        machine.platter = Platter()
    for machine in machines:
        stage.world.start(machine)
    await asyncio.sleep(5)


@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_window_is_missing_if_two_of_its_disks_were_emptied(restarts_again):
    async def script(stage):
        await stage.save_without(stage.c, stage.record())
        await empty_together(stage, stage.a, stage.b)
        for machine in (stage.a, stage.b) * restarts_again:
            await stage.restart(machine)
        await stage.close()
        await asyncio.sleep(30)
        assert [window.state for window in stage.history.results[1].coverage.windows] == ["missing"]
        assert (await stage.on(stage.a, lambda node: node.keeper.lack())).doing

    perform_with_loss(script)


@pytest.mark.parametrize("has_batches", [True, False])
def test_disks_with_no_count_of_their_lives_are_taken_for_emptied(has_batches):
    async def script(stage):
        assert await stage.save(stage.record())
        await asyncio.sleep(1)
        stage.blame(stage.a, stage.b, spoiled=True)
        for machine in (stage.a, stage.b):
            stage.world.stop(machine)
            machine.platter = Platter(machine.platter.batches if has_batches else ())
        for machine in (stage.a, stage.b):
            stage.world.start(machine)
        await asyncio.sleep(5)
        await stage.close()
        await asyncio.sleep(30)
        assert [window.state for window in stage.history.results[1].coverage.windows] == ["missing"]

    perform_with_loss(script)


def test_new_records_pass_by_a_window_that_can_never_be_sealed():
    async def script(stage):
        await empty_together(stage, stage.a, stage.b)
        assert await stage.clients.send(stage.c.node, [stage.clients.line(EPOCH + 1.0)])
        assert [window.slot for window, saved in stage.history.acknowledged.items() if saved] == [WINDOW.slot + 1]

    perform_with_loss(script)


@pytest.mark.parametrize("is_known", [False, True])
def test_two_emptied_disks_acknowledge_nothing_into_their_window_while_they_catch_up(is_known):
    """The third member starts with them. Until it has answered, they cannot know that the window is lost."""

    async def script(stage):
        with contextlib.nullcontext() if is_known else stage.lost(stage.c, "Recall"):
            await asyncio.gather(empty_together(stage, stage.a, stage.b), stage.restart(stage.c))
            assert await stage.clients.send(stage.outsider.node, [stage.clients.line(EPOCH + 1.0)])
        await stage.close(2)
        await asyncio.sleep(30)
        saved_in = [window for window, saved in stage.history.acknowledged.items() if saved]
        assert saved_in and all(window in stage.history.seals for window in saved_in)

    perform_with_loss(script)


def test_an_emptied_disk_confirms_for_its_window_again_once_it_has_caught_up():
    async def script(stage):
        await stage.restart(stage.a, wiped=True)
        await stage.save_without(stage.b, stage.record())
        await stage.close()

    perform(script)


def test_disks_that_were_emptied_in_turn_are_witnesses_again_after_a_power_cut():
    async def script(stage):
        crew = stage.a, stage.b, stage.c
        assert await stage.save(stage.record())
        for machine in crew:
            await empty_together(stage, machine)
            assert await stage.on(machine, lambda node: node.keeper.lack()) == (0, None)
        with stage.lost(None, "Recall"):
            await asyncio.gather(*map(stage.restart, crew))
            assert (await stage.on(stage.a, lambda node: node.keeper.lack())).doing
            await stage.close()
            assert (await stage.seal(stage.a)).records == 1

    perform(script)


async def stop_for_long(stage, machine):
    stage.blame(machine)
    stage.world.stop(machine)
    await asyncio.sleep(12)


@pytest.mark.parametrize("wiped", [False, True])
@pytest.mark.parametrize("is_back_first", [False, True])
def test_a_window_seals_whole_when_a_member_restarts_while_a_mate_is_down(wiped, is_back_first):
    async def script(stage):
        await stage.save_without(stage.b, stage.record())
        await stop_for_long(stage, stage.c)
        assert await stage.save(stage.record())
        stage.blame(stage.a)
        stage.world.stop(stage.a)
        if is_back_first:
            await stage.restart(stage.a, wiped)
            await asyncio.sleep(10)
            await stage.restart(stage.b)
            await asyncio.sleep(5)
        await stage.close(through=stage.b)
        if not is_back_first:
            await stage.restart(stage.a, wiped)
        await asyncio.sleep(30)
        assert stage.history.seals[WINDOW].records == 2

    perform(script)


def test_a_batch_that_a_catch_up_could_not_append_is_copied_again():
    """Both mates offer it. The first answer meets a full disk, and the second comes from a mate that has all."""

    async def script(stage):
        assert await stage.save(record := stage.record())
        with stage.without_ledger(stage.c), stage.lost(stage.c, "Probe"):
            stage.blame(stage.c)
            stage.c.node.paused = True
            await asyncio.sleep(15)
            stage.c.node.resume()
            stage.c.node.handlers[Recall] = lambda call: stage.c.node.keeper.member.testify(
                call.window, call.after, None
            )
            stage.a.full = 1
            with stage.delayed(stage.b, "Recall", 0.3):
                await stage.restart(stage.a, wiped=True)
                await asyncio.sleep(5)
                assert not stage.a.node.keeper.caught_up.is_set()
                stage.a.full = 0
                await asyncio.sleep(10)
            assert any(record in batch for batch in stage.a.platter.batches[WINDOW])
        await stage.close()

    perform(script)


def test_a_window_that_opens_while_two_of_three_nodes_are_down_seals_when_one_is_back():
    async def script(stage):
        await stop_for_long(stage, stage.c)
        await stop_for_long(stage, stage.a)
        await stage.on(stage.b, lambda node: node.calendar.open([WINDOW.slot + 1]))
        await stage.restart(stage.a)
        assert await stage.clients.send(stage.b.node, [stage.clients.line(EPOCH + WINDOW_S + 1.0)])
        await stage.close(2)
        await asyncio.sleep(30)
        assert stage.history.seals[Window(0, WINDOW.slot + 1)].records == 1

    perform(script, nodes=3)


@pytest.mark.parametrize("hears_the_ledger", [False, True])
def test_an_absent_mate_that_confirms_again_is_needed_again(hears_the_ledger):
    """Only a and c are sent the record. If it is acknowledged, b alone is no longer enough."""

    async def script(stage):
        stage.blame(stage.c)
        stage.c.node.paused = True
        await asyncio.sleep(15)
        assert stage.c.name in stage.history.page.notes.absences
        with contextlib.nullcontext() if hears_the_ledger else stage.without_ledger(stage.c):
            stage.c.node.resume()
            await asyncio.sleep(3)
            with stage.lost(stage.b, "Append"):
                assert await stage.save(stage.record()) == hears_the_ledger
            stage.world.stop(stage.c)
        await stage.restart(stage.a, wiped=True)
        await stage.close()
        await asyncio.sleep(30)
        assert (WINDOW in stage.history.seals) != hears_the_ledger

    perform(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted disk looks like an older image of itself")
def test_a_window_seals_when_a_member_restarts_just_as_a_mate_goes_down():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.c)
        stage.world.stop(stage.c)
        await stage.restart(stage.a)
        await stage.close()
        await asyncio.sleep(30)
        assert WINDOW in stage.history.seals

    perform_with_loss(script)


def test_a_machine_that_runs_on_after_a_rebuild_at_its_address_counts_as_no_copy():
    """As owner it confirms its own batch, which only one mate is sent."""

    async def script(stage):
        old, new = stage.a, Machine(stage.a.name, stage.a.member.url)
        stage.blame(old, spoiled=True)
        stage.world.machines[old.member.url] = stage.a = new
        stage.world.start(new)
        await asyncio.sleep(5)
        with stage.lost(stage.b, "Append"):
            if old.node:
                await stage.on(old, lambda node: node.answer(Save({WINDOW: stage.record()})))
        with stage.lost(stage.c, "Fence"):
            await stage.close()
            await asyncio.sleep(10)
        assert WINDOW in stage.history.seals and old.node is None

    perform(script)


def test_a_machine_stops_when_a_copy_of_its_disk_starts_at_its_address():
    async def script(stage):
        old, new = stage.a, Machine(stage.a.name, stage.a.member.url)
        stage.blame(old)
        stage.world.machines[old.member.url], new.platter = new, old.platter.snapshot()
        stage.world.start(new)
        await asyncio.sleep(30)
        assert old.node is None

    perform_with_loss(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both have the same boot, lock and count of lives")
def test_a_machine_stops_when_a_clone_with_its_memory_runs_at_its_address():
    async def script(stage):
        old, new = stage.a, Machine(stage.a.name, stage.a.member.url)
        stage.blame(old)
        stage.world.machines[old.member.url], new.platter = new, old.platter.snapshot()
        new.platter.last_run_on = new
        stage.world.start(new)
        await asyncio.sleep(30)
        assert old.node is None

    perform_with_loss(script)


def test_a_machine_that_has_not_heard_of_its_successor_gives_a_query_no_open_window():
    async def script(stage):
        old, new = stage.a, Machine(stage.a.name, stage.a.member.url)
        stage.blame(old, spoiled=True)
        with stage.without_ledger(old):
            stage.world.machines[old.member.url] = new
            stage.world.start(new)
            await asyncio.sleep(5)
            asked = OpenSlots.as_of(stage.history.page, [WINDOW.slot])
            peek = Peek(WINDOW, asked.roster, 0, EPOCH + WINDOW_S, epoch=asked.epoch)
            assert (await stage.on(new, lambda node: or_none(node.answer(peek)))).vouches
            assert await stage.on(old, lambda node: or_none(node.answer(peek))) is None

    perform_with_loss(script)


def test_a_draining_node_whose_disk_is_emptied_stays_until_its_data_has_three_other_copies():
    async def script(stage):
        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(20)
        stage.blame(stage.outsider)
        with stage.lost(None, "Get"):
            await stage.change_roster(lambda roster: roster.drained_of(stage.a.name))
            await stage.restart(stage.a, wiped=True)
            await asyncio.sleep(30)
            assert not stage.outsider.platter.objects and stage.a in stage.world.listed()
        await asyncio.sleep(60)
        assert stage.a not in stage.world.listed()

    perform(script)


def test_one_damaged_object_has_all_the_others_read_at_once():
    async def script(stage):
        assert await stage.save(stage.record(alias=True)) and await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(10)
        stage.blame(stage.b, spoiled=True)
        objects = stage.b.platter.objects
        objects.update({digest: (copy, b"rot") for digest, (copy, _) in objects.items()})
        assert sorted(copy.kind for copy, _ in objects.values()) == ["aliases", "index", "messages", "result"]
        await stage.on(stage.b, lambda node: node.keeper.objects.read(next(iter(objects))))
        await asyncio.sleep(0.5)
        assert b"rot" not in [blob for _, blob in objects.values()]

    perform(script)


def test_a_node_that_returns_from_a_pause_copies_what_it_missed():
    async def script(stage):
        with stage.lost(stage.c, "Append", "Probe"):
            stage.blame(stage.c)
            stage.c.node.paused = True
            assert await stage.save(record := stage.record())
            await asyncio.sleep(15)
        stage.c.node.resume()
        await asyncio.sleep(10)
        assert await stage.on(stage.c, lambda node: node.keeper.lack()) == (0, None)
        held = await stage.on(stage.c, lambda node: node.answer(Recall(WINDOW, 0)))
        assert any(record in batch for batch in held.batches)
        await stage.close()

    perform(script)


def test_a_status_notices_an_object_that_has_just_rotted():
    async def script(stage):
        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(20)
        assert await stage.on(stage.a, lambda node: node.keeper.lack()) == (0, None)
        await asyncio.sleep(2)
        stage.blame(stage.a, spoiled=True)
        copy, blob = stage.a.platter.objects[stage.history.seals[WINDOW].digest]
        stage.a.platter.objects[copy.digest] = copy, blob[:-1]
        assert (await stage.on(stage.a, lambda node: node.keeper.lack())).copies == 1

    perform(script)


def test_rot_that_no_read_has_met_yet_is_newer_than_the_oldest_read():
    async def script(stage):
        def oldest_read_s():
            return stage.a.node.keeper.storage.scrubber.oldest_read_s

        assert await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(100)
        stage.blame(stage.a, spoiled=True)
        copy, blob = stage.a.platter.objects[digest := stage.history.seals[WINDOW].digest]
        stage.a.platter.objects[digest], rotten_s = (copy, blob[:-1]), 0
        while stage.a.platter.objects.get(digest) == (copy, blob[:-1]):
            assert rotten_s <= oldest_read_s() < 60
            await asyncio.sleep(1)
            rotten_s += 1
        assert rotten_s > 1
        await asyncio.sleep(5)
        assert oldest_read_s() < 10

    perform(script)


def test_two_disks_from_earlier_seal_no_window_without_what_they_confirmed():
    states = []

    async def script(stage):
        assert await stage.save(stage.record())
        await asyncio.sleep(1)
        copies = [(machine, Platter(machine.platter.batches)) for machine in (stage.a, stage.b)]
        await stage.save_without(stage.c, stage.record())
        stage.blame(stage.a, stage.b, spoiled=True)
        for machine, copy in copies:
            stage.world.stop(machine)
            machine.platter = copy
        for machine, _ in copies:
            stage.world.start(machine)
        await asyncio.sleep(5)
        await stage.close()
        await asyncio.sleep(30)
        states.extend(window.state for window in stage.history.results[1].coverage.windows)

    perform_with_loss(script)
    assert states == ["missing"]


def test_failed_tries_at_a_seal_keep_no_records_until_the_next_collection():
    """The simulator collects nothing while it runs, and an idle node may not for many minutes."""

    def held():
        unions, testimonies = (
            [each for each in gc.get_objects(0) if type(each) is kind] for kind in (Union, crew.Testimony)
        )
        return sum(bool(each.uncut_bytes) for each in unions) + sum(bool(each.batches) for each in testimonies)

    async def script(stage):
        assert await stage.save(stage.record())
        await asyncio.sleep(1)
        await empty_together(stage, stage.a, stage.b)
        await stage.close()
        await asyncio.sleep(30)
        before = held()
        await asyncio.sleep(60)
        assert held() < before + 10

    perform_with_loss(script)


def test_a_replaced_process_that_starts_late_leaves_its_successors_disk_whole():
    async def script(stage):
        old, successor = stage.a, stage.world.new_machine(stage.a.name)
        old.hung += 1
        await stage.restart(old)
        stage.blame(old, spoiled=True)
        await stage.change_roster(lambda roster: roster.joined_by(successor.member))
        await stage.restart(successor)
        old.hung -= 1
        await asyncio.sleep(3)
        await stage.restart(successor)
        assert not successor.node.keeper.member._lineage._is_emptied
        await stage.close(through=successor)

    perform(script)
