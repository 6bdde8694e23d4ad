"""Ranges that cannot be analysed, on the simulator's cluster."""

import asyncio
import contextlib
import errno
from unittest import mock

import pytest

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import MOST_FAILED
from shoal.refresh.lead import expiry, retention
from shoal.refresh.lead.failures import CannotAnalyse, with_failure
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings
from tests.simulation.disk import Disk, Platter
from tests.simulation.history import counted_in
from tests.simulation.stage import perform
from tests.simulation.test_emptied_disks import empty_together, perform_with_loss
from tests.simulation.world import EPOCH


async def period(stage, slots, *times):
    lines = [stage.clients.line(EPOCH + float(ts)) for ts in times]
    assert await stage.clients.send(stage.world.ready()[0], lines)
    await stage.close(slots, through=stage.world.ready()[0].machine)
    await asyncio.sleep(30)


def raising(stage, label):
    async def poison(_, labels):
        if label in labels:
            raise ZeroDivisionError("no room")

    stage.world.poison, stage.world.promises.may_fail = poison, True


def cure(stage):
    del stage.world.poison


def test_a_range_that_raises_is_published_as_failed_once_and_made_again_later():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        failed = stage.history.results[1]
        assert (failed.failure, failed.coverage.missing) == ("ZeroDivisionError: no room", [(0, EPOCH)])
        await period(stage, 2, 11)
        assert (stage.history.head.version, counted_in(stage.history.results[2])) == (2, {"r1"})
        assert [failure.tries for failure in stage.history.head.failed] == [2]
        cure(stage)
        await period(stage, 10, 21)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0"}

    perform(script, retain_s=20)


@pytest.mark.parametrize(
    ("error", "leads"), [(KeyError("a node that has left"), 1), (OSError(errno.EMFILE, "Too many open files"), 3)]
)
def test_a_leads_own_trouble_fails_no_range(error, leads):
    async def script(stage):
        sick = set()

        async def poison(node, _):
            if len(sick) < leads or node.machine.name in sick:
                sick.add(node.machine.name)
                raise error

        stage.world.poison = poison
        await period(stage, 1, 1)
        assert [(result.failure, result.messages) for result in stage.history.results.values()] == [(None, 1)]
        cure(stage)

    perform(script, nodes=5)


def test_a_reissue_that_fails_leaves_the_sound_version_as_the_newest():
    async def script(stage):
        raising(stage, "r1")
        await period(stage, 1, 1)
        await period(stage, 2, 2)
        newest = stage.history.newest[EPOCH + 10]
        assert (newest.version, newest.failure, counted_in(newest)) == (1, None, {"r0"})
        assert [failure.reason for failure in stage.history.head.failed] == ["ZeroDivisionError: no room"]
        cure(stage)
        await period(stage, 3, 21)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0", "r1"}

    perform(script)


def test_messages_of_a_range_that_always_fails_do_not_expire_uncounted():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        for slots in (5, 500, 1000):
            await stage.close(slots)
            await asyncio.sleep(30)
        cure(stage)
        assert stage.history.page.kept.oldest <= EPOCH // 10
        await hours_pass(stage, 1020, 1021)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0"}
        assert stage.history.page.kept.oldest > EPOCH // 10 + 1000

    perform(script, retain_s=10)


async def hours_pass(stage, *slots):
    for each in slots or (5, 500, 1000):
        await stage.close(each)
        await asyncio.sleep(30)


@contextlib.contextmanager
def unreadable(is_hit=lambda _: True, kind="messages"):
    """Every disk fails on its sealed messages."""
    disks = set()

    def failing(disk):
        digests = {digest for digest, copy in disk.copies().items() if copy.kind == kind and is_hit(copy)}
        disks.add(disk)
        for digest in sorted(digests):
            disk.copies().doubt(digest)
        return digests

    async def get(disk, digest, real=Disk.get):
        if digest in failing(disk):
            raise RetryLater("the disk failed")
        return await real(disk, digest)

    async def get_many(disk, digests):
        return [await or_none(disk.get(digests[0]))]

    def has(disk, digest, real=Disk.has):
        return digest not in failing(disk) and real(disk, digest)

    with mock.patch.multiple(Disk, get=get, get_many=get_many, has=has):
        yield
    for disk in disks:
        disk.copies().unreadable.clear()


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_window_that_cannot_be_read_for_hours_with_every_node_up_is_counted_in_the_end(is_sealed):
    async def script(stage):
        stage.blame(*stage.world.machines.values())
        with unreadable() if is_sealed else stage.lost(None, "Fence"):
            await period(stage, 1, 1)
            await hours_pass(stage)
            assert stage.history.page.kept.oldest <= EPOCH // 10
        await hours_pass(stage, 1001)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0"}

    perform(script, retain_s=10)


@pytest.mark.parametrize(("back", "waits_for"), [(0, [4]), (1, [5, 500, 1000, 1001])], ids=["oldest", "between"])
def test_a_window_that_comes_back_is_counted_although_its_lanes_others_are_lost(back, waits_for):
    async def script(stage):
        crew = stage.a, stage.b, stage.c
        stage.blame(*stage.world.machines.values(), spoiled=True)
        stage.world.promises.may_fail = True
        for slot in range(3):
            assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 10 * slot + 1.0)])
        with unreadable():
            await hours_pass(stage, 3)
            for machine in crew:
                objects = machine.platter.objects.items()
                kept = [(digest, each) for digest, each in objects if each[0].kind != "messages"]
                kept += [(digest, each) for digest, each in objects if each[0].serial == EPOCH // 10 + back]
                stage.world.stop(machine)
                machine.platter = Platter(objects=kept, life=machine.platter.life)
                stage.world.start(machine)
            await asyncio.sleep(30)
        assert not counted_in(stage.history.newest[EPOCH + 30])
        await hours_pass(stage, *(3 * each for each in waits_for))
        assert counted_in(stage.history.newest[EPOCH + 30]) == {f"r{back}"}
        await hours_pass(stage, 4000, 5000)
        assert stage.history.page.kept.oldest > EPOCH // 10 + 3

    perform_with_loss(script, retain_s=90, every_s=30, horizon_s=30)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_window_that_is_lost_for_good_holds_up_expiry_for_only_an_hour(is_sealed):
    async def script(stage):
        assert await stage.save(stage.record())
        stage.world.promises.may_fail = True
        stage.blame(stage.a, stage.b, stage.c)
        if is_sealed:
            with unreadable():
                await hours_pass(stage, 1)
        await empty_together(stage, stage.a, stage.b, stage.c)
        await asyncio.sleep(30)
        await hours_pass(stage)
        assert stage.history.page.kept.oldest > EPOCH // 10

    perform_with_loss(script, retain_s=10)


def test_messages_of_a_range_that_always_fails_do_not_expire_uncounted_when_a_disk_is_full():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        stage.blame(stage.outsider)
        stage.outsider.full += 1
        await hours_pass(stage, 5, *range(500, 508))
        stage.outsider.full -= 1
        cure(stage)
        assert stage.history.page.kept.oldest <= EPOCH // 10
        await hours_pass(stage, 1020, 1021)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0"}

    perform(script, retain_s=10)


def give_up(stage, end):
    return stage.on(stage.a, lambda node: expiry.give_up(node.calendar, node.archive, end))


def test_only_an_admin_frees_full_disks_of_a_range_that_always_fails_and_only_of_the_one_that_they_name():
    async def script(stage):
        machines = list(stage.world.machines.values())

        async def poison(_, labels):
            if {"r0", "r1"}.intersection(labels):
                raise ZeroDivisionError("no room")

        stage.world.poison, stage.world.promises.may_fail = poison, True
        await period(stage, 1, 1)
        await period(stage, 6, 51)
        await hours_pass(stage, 500, 501)
        stage.blame(*machines)
        for machine in machines:
            machine.full += 1
        await hours_pass(stage, *range(1000, 1004))
        assert stage.history.page.kept.oldest <= EPOCH // 10
        assert not await stage.clients.send(stage.a.node, [stage.clients.line(stage.clients.now())])
        await give_up(stage, EPOCH + 59)
        assert EPOCH // 10 < stage.history.page.kept.oldest <= EPOCH // 10 + 5
        await give_up(stage, EPOCH + 60)
        assert stage.history.page.kept.oldest > EPOCH // 10 + 400
        await asyncio.sleep(30)
        assert not any(copy.kind == "messages" for each in machines for copy, _ in each.platter.objects.values())

    perform_with_loss(script, retain_s=10)


def test_expiry_goes_on_past_a_window_that_was_given_up_although_its_nodes_stay_away():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.world.promises.may_fail = True
        stage.blame(stage.b, stage.c)
        stage.world.stop(stage.b)
        stage.world.stop(stage.c)
        await hours_pass(stage, 1, 500, 1000)
        assert stage.history.page.kept.oldest <= EPOCH // 10
        await give_up(stage, EPOCH + 10)
        await hours_pass(stage, 1100, 1101)
        assert stage.history.page.kept.oldest > EPOCH // 10 + 1050

    perform_with_loss(script, retain_s=10)


def test_a_range_that_is_cured_after_its_last_regular_try_is_tried_once_more_before_it_expires():
    async def script(stage):
        async def close(periods):
            await stage.close(90 * periods)
            await asyncio.sleep(30)

        raising(stage, "r0")
        await period(stage, 90, 1)
        for periods in range(2, 12):
            await close(periods)
        cure(stage)
        for periods in range(12, 20):
            await close(periods)
        assert counted_in(stage.history.newest[EPOCH + 900]) == {"r0"}

    perform(script, every_s=900, horizon_s=900, retain_s=9000)


def test_a_range_that_fails_gets_its_hour_though_an_earlier_one_has_used_up_its_own():
    settings = Settings(lanes=1, window_s=10, every_s=10, horizon_s=10, retain_s=100)
    page = Page(settings=settings, first=0, closed=999, floor=0, clock=None)
    head = Head(done=10_000, reviewed=10_000, gapped=(5000, 9000), held_since=5100)
    assert settings.floor_for(5000) < retention.floor(head, page) <= settings.floor_for(9000)


def test_a_failed_range_is_made_again_though_refreshes_leave_no_time_for_it():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        stage.world.poison = lambda *_: asyncio.sleep(7)
        for slots in range(2, 8):
            assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 10 * slots - 5.0)])
            await stage.close(slots)
            await asyncio.sleep(10)
        assert not stage.history.head.failed
        cure(stage)

    perform(script)


@pytest.mark.parametrize("restarts", [False, True])
def test_leads_that_die_one_after_another_fail_no_range(restarts):
    async def script(stage):
        world, dead = stage.world, []

        async def poison(node, labels):
            if "r0" in labels and len(dead) < (6 if restarts else 3):
                await asyncio.sleep(0.5)
                dead.append(node.machine)
                stage.blame(node.machine)
                world.loop.outside.start(fall(node.machine))
                await asyncio.sleep(60)

        async def fall(machine):
            world.stop(machine)
            if restarts:
                await asyncio.sleep(0.2)
                world.start(machine)

        world.poison = poison
        await period(stage, 1, 1)
        await asyncio.sleep(30)
        assert len(dead) == (6 if restarts else 3)
        for machine in dead:
            world.start(machine)
        await asyncio.sleep(30)
        assert not any(result.failure for result in stage.history.results.values())
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0"}
        cure(stage)

    perform(script, nodes=8)


def test_leads_that_are_restarted_one_after_another_fail_no_range():
    async def script(stage):
        stage.world.analysis_s = 0.0
        stage.world.poison = lambda *_: asyncio.sleep(25)
        assert await stage.save(stage.record())
        await stage.close()
        for _ in range(3):
            await asyncio.sleep(10)
            await stage.restart(next(each for each in stage.world.listed() if each.name == stage.history.head.lead))
        await asyncio.sleep(40)
        assert [(result.failure, result.messages) for result in stage.history.results.values()] == [(None, 1)]
        cure(stage)

    perform(script)


def test_no_failed_range_is_given_up_while_it_is_retained():
    settings, head = Settings(lanes=1), Head(done=900)
    for _ in range(10):
        head = with_failure(head, 900, CannotAnalyse("no room"), settings)
    assert head.failed[0].retry_at <= head.done + 4 * 3600
    for end in range(1800, 900 * (MOST_FAILED + 2), 900):
        head = with_failure(head, end, CannotAnalyse("no room"), settings)
    assert (head.failure_of(900), head.overflow) == (None, (900, 900))


def test_a_failed_range_is_published_in_the_end_though_an_earlier_window_is_lost():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.a, stage.b, stage.c)
        await empty_together(stage, stage.a, stage.b, stage.c)
        await stage.close()
        await asyncio.sleep(60)
        raising(stage, "r1")
        await period(stage, 2, 11)
        assert stage.history.newest[EPOCH + 20].failure
        cure(stage)
        await period(stage, 20, 31)
        assert counted_in(stage.history.newest[EPOCH + 20]) == {"r1"}

    perform_with_loss(script, retain_s=600)


def test_messages_after_a_range_that_always_fails_expire():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        await period(stage, 21, 201)
        await hours_pass(stage)
        copies = (copy for each in stage.world.machines.values() for copy in each.platter.held())
        assert {copy.serial for copy in copies if copy.kind == "messages"} == {EPOCH // 10}
        cure(stage)
        await hours_pass(stage, 1020, 1021)

    perform(script, retain_s=10)
