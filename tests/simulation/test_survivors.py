"""A crew that loses two disks for good. The third member's word is enough only if it must have every record."""

import asyncio
import contextlib
from functools import partial
from random import Random
from unittest.mock import patch

import pytest

from shoal.windows.calendar import Page
from shoal.windows.save.absences import Absences
from shoal.windows.save.crew import CrewMember
from tests.simulation import promises
from tests.simulation.disk import Platter
from tests.simulation.stage import WINDOW, perform
from tests.simulation.test_emptied_disks import empty_together, perform_with_loss
from tests.simulation.world import EPOCH, Violation

SEEDS = 40


async def lose(stage, machine, pause_s=12):
    stage.blame(machine, spoiled=True)
    stage.world.stop(machine)
    machine.platter = Platter()
    await asyncio.sleep(pause_s)


async def lose_c_and_then_a(stage):
    """One record is never sent to b, and another is saved between the two losses."""
    await stage.save_without(stage.b, stage.record())
    await lose(stage, stage.c)
    assert await stage.save(stage.record())
    await lose(stage, stage.a)


@pytest.mark.parametrize("steps", ["close c a", "close a c", "c close a", "a close c", "c a close", "a c close"])
def test_the_survivor_seals_the_window_whenever_its_mates_are_rebuilt(steps):
    async def script(stage):
        await lose_c_and_then_a(stage)
        for step in steps.split():
            await (stage.close(through=stage.b) if step == "close" else stage.restart(getattr(stage, step)))
            await asyncio.sleep(5)
        await asyncio.sleep(20)
        assert stage.history.seals[WINDOW].records == 2

    perform(script)


def test_the_survivor_seals_the_window_with_a_stand_in_while_its_mates_stay_away():
    async def script(stage):
        await lose_c_and_then_a(stage)
        await stage.close(through=stage.b)
        await asyncio.sleep(10)
        assert set(stage.history.seals[WINDOW].holders) == {stage.b.name, stage.outsider.name}
        assert stage.history.results[1].messages == 2

    perform(script)


@pytest.mark.parametrize("closes_first", [False, True])
def test_the_proof_lasts_while_the_rebuilt_mates_cannot_reach_the_survivor(closes_first):
    async def script(stage):
        await lose_c_and_then_a(stage)
        stage.blame(stage.b)
        stage.b.node.paused = True
        await asyncio.gather(stage.restart(stage.c), stage.restart(stage.a))
        await asyncio.sleep(15)
        if closes_first:
            await stage.close()
            await asyncio.sleep(15)
        stage.b.node.resume()
        await asyncio.sleep(15)
        await stage.close()
        await asyncio.sleep(30)
        assert stage.history.seals[WINDOW].records == 2 and not stage.history.page.notes.returns

    perform(script)


def test_a_survivor_with_nobody_to_store_on_seals_once_a_mate_is_back_with_its_disk():
    async def script(stage):
        assert await stage.clients.send(stage.b.node, [stage.clients.line(EPOCH + 1.0)])
        stage.blame(stage.c)
        stage.world.stop(stage.c)
        await asyncio.sleep(12)
        await lose(stage, stage.a)
        await stage.close(through=stage.b)
        await asyncio.sleep(30)
        assert WINDOW not in stage.history.seals
        await stage.restart(stage.c)
        await asyncio.sleep(30)
        assert stage.history.seals[WINDOW].records == 1

    perform(script, nodes=3)


async def the_second_disk_goes_before_the_copy_is_made(stage):
    await stage.save_without(stage.b, stage.record())
    with stage.lost(stage.a, "Recall"):
        await lose(stage, stage.c)
        await lose(stage, stage.a)
    await asyncio.gather(stage.restart(stage.c), stage.restart(stage.a))


async def rebuild_c_slowly(stage):
    """Its return is noted while it still catches up."""
    await lose(stage, stage.c)
    with stage.lost(None, "Recall"):
        await stage.restart(stage.c)
        await asyncio.sleep(8)
        assert stage.c.name in stage.history.page.notes.returns
    await asyncio.sleep(8)


async def a_rebuilt_mate_confirms_again_and_then_both_disks_go(stage):
    await rebuild_c_slowly(stage)
    await stage.save_without(stage.b, stage.record())
    await empty_together(stage, stage.a, stage.c)


async def the_survivor_is_put_back_to_an_image_from_before_its_copy(stage):
    await stage.save_without(stage.b, stage.record())
    image = stage.b.platter.snapshot()
    await lose(stage, stage.c)
    await lose(stage, stage.a)
    stage.blame(stage.b, spoiled=True)
    stage.world.stop(stage.b)
    stage.b.platter = image
    await asyncio.gather(*map(stage.restart, (stage.a, stage.b, stage.c)))


def _never_struck(self, name, through, with_return=Page.with_return):
    return self if name in self.notes.returns and name not in self.notes.absences else with_return(self, name, through)


@contextlib.contextmanager
def note_that_bars_nobody():
    with patch.object(Page, "with_return", _never_struck), patch.object(CrewMember, "_is_barred", lambda *_: False):
        yield


def absence_that_needs_no_copy():
    return patch.object(Absences, "is_enough", lambda self, window: bool(self._of(window)))


@contextlib.contextmanager
def restart_that_is_trusted():
    trusting = patch.object(CrewMember, "was_present_for", lambda self, _: not self._lineage.has_blanks)
    with absence_that_needs_no_copy(), trusting:
        yield


async def a_rebuilt_mate_confirms_again_and_then_dies_with_the_third(stage):
    await rebuild_c_slowly(stage)
    await stage.save_without(stage.b, stage.record())
    await asyncio.gather(lose(stage, stage.a), lose(stage, stage.c))


@pytest.mark.parametrize(
    ("race", "variant"),
    [
        (the_second_disk_goes_before_the_copy_is_made, absence_that_needs_no_copy),
        (a_rebuilt_mate_confirms_again_and_then_both_disks_go, note_that_bars_nobody),
        (a_rebuilt_mate_confirms_again_and_then_dies_with_the_third, note_that_bars_nobody),
        (the_survivor_is_put_back_to_an_image_from_before_its_copy, restart_that_is_trusted),
    ],
)
def test_a_survivor_that_may_lack_a_record_seals_nothing_and_a_careless_one_is_caught(race, variant):
    async def script(stage):
        await race(stage)
        await stage.close(through=stage.b)
        await asyncio.sleep(40)
        assert WINDOW not in stage.history.seals

    perform_with_loss(script)
    with variant(), pytest.raises(Violation, match=promises.NOT_IN_SEAL):
        perform_with_loss(script)


async def lose_disks_at_random(stage, random):
    """Any number go, in any order. The simulator's own checks say whether a seal lacks an acknowledged record."""
    crew = stage.a, stage.b, stage.c
    stage.blame(*crew, stage.outsider)
    for step in range(14):
        machine, does = random.choice(crew), random.choice(["lose", "stop", "start", "start", "pause", "wait"])
        if step == 11:
            await stage.close(through=stage.outsider)
        if does == "lose":
            await lose(stage, machine, 0)
        elif does == "stop":
            stage.world.stop(machine)
        elif does == "pause" and machine.node:
            machine.node.paused = True
        elif does == "start" and machine.node:
            machine.node.resume()
        elif does == "start":
            stage.world.start(machine)
        for _ in range(2):
            await asyncio.sleep(random.choice([0.01, 0.5, 3, 9]))
            with stage.lost(random.choice(crew), "Append"):
                await stage.save(stage.record())
    for machine in crew:
        machine.node.resume() if machine.node else stage.world.start(machine)
    await asyncio.sleep(40)


def test_no_seal_lacks_an_acknowledged_record_however_many_disks_are_lost():
    sealed = []

    async def script(stage, seed):
        await lose_disks_at_random(stage, Random(seed))
        if len(stage.world.promises.spoiled) > 1:
            sealed.append(WINDOW in stage.history.seals)

    for seed in range(SEEDS):
        print("seed", seed)
        perform_with_loss(partial(script, seed=seed))
    assert set(sealed) == {True, False}


def test_a_disk_that_dies_under_a_running_node_gives_the_survivor_its_proof_too():
    async def script(stage):
        await stage.save_without(stage.b, stage.record())
        stage.blame(stage.c)
        stage.c.full = 1
        await asyncio.sleep(12)
        assert await stage.save(stage.record())
        await asyncio.gather(lose(stage, stage.a, 1), lose(stage, stage.c, 1))
        stage.c.full = 0
        await asyncio.gather(stage.restart(stage.a), stage.restart(stage.c))
        await asyncio.sleep(5)
        await stage.close(through=stage.b)
        await asyncio.sleep(30)
        assert stage.history.seals[WINDOW].records == 2

    perform(script)


def test_a_record_that_is_sent_again_is_not_acknowledged_into_a_window_that_can_never_be_sealed():
    async def script(stage):
        record = stage.record()
        assert await stage.save(record)
        await asyncio.sleep(5)
        assert await stage.save(record)
        await empty_together(stage, stage.a, stage.c)
        await asyncio.sleep(5)
        assert not await stage.save(record)

    perform_with_loss(script)


async def put_back(stage, images):
    for machine, image in images.items():
        stage.blame(machine, spoiled=True)
        stage.world.stop(machine)
        machine.platter = image
    await asyncio.gather(*map(stage.restart, (stage.a, stage.b, stage.c)))
    await stage.close(through=stage.outsider)
    await asyncio.sleep(40)


@pytest.mark.parametrize("saved_before", [0, 1, 60])
def test_two_old_images_seal_nothing_if_the_third_member_was_down(saved_before):
    async def script(stage):
        stage.blame(stage.c)
        stage.world.stop(stage.c)
        await asyncio.sleep(12)
        for _ in range(saved_before):
            assert await stage.save(stage.record())
        images = {machine: machine.platter.snapshot() for machine in (stage.a, stage.b)}
        assert await stage.save(stage.record())
        await asyncio.sleep(3 if saved_before > 1 else 0)
        await put_back(stage, images)
        assert WINDOW not in stage.history.seals

    perform_with_loss(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a write to the ledger for each batch would show it")
def test_two_old_images_seal_nothing_if_the_third_member_only_missed_a_batch():
    async def script(stage):
        images = {machine: machine.platter.snapshot() for machine in (stage.a, stage.b)}
        await stage.save_without(stage.c, stage.record())
        await put_back(stage, images)

    try:
        perform_with_loss(script)
    except Violation as violation:
        assert promises.NOT_IN_SEAL not in str(violation)


def test_a_member_that_could_not_write_copies_what_it_missed_before_it_counts_as_whole():
    async def script(stage):
        stage.blame(stage.c)
        stage.c.full = 1
        await asyncio.sleep(12)
        record = stage.record()
        assert await stage.save(record)
        with stage.lost(stage.c, "Append"):
            stage.c.full = 0
            while stage.c.name in stage.c.node.calendar.page.unusable or stage.c.node.keeper.member.windows_behind():
                await asyncio.sleep(0.001)
        assert any(record in batch for batch in stage.c.platter.batches.get(WINDOW, ()))
        await stage.close()

    perform(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the survivor cannot know what only its mates had")
def test_the_survivor_seals_the_window_although_both_mates_are_lost_at_once():
    async def script(stage):
        await stage.save(stage.record())
        await asyncio.sleep(1)
        await empty_together(stage, stage.a, stage.c)
        await stage.close(through=stage.b)
        await asyncio.sleep(30)
        assert WINDOW in stage.history.seals

    perform_with_loss(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a status cannot afford to read the whole disk")
def test_a_copy_that_has_just_rotted_does_not_count():
    async def script(stage):
        await stage.save(stage.record())
        await stage.close()
        await asyncio.sleep(10)
        await stage.on(stage.a, lambda node: node.keeper.lack())
        stage.blame(stage.a, spoiled=True)
        objects, digest = stage.a.platter.objects, stage.history.seals[WINDOW].digest
        objects[digest] = objects[digest][0], b"rot"
        assert (await stage.on(stage.a, lambda node: node.keeper.lack())).copies

    perform(script)
