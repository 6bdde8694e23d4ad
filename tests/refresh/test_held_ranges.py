"""Uncounted messages stay past their time, with what their ranges read. Everything else expires meanwhile."""

import asyncio
import random

from shoal.identity.twins import TwinLink
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import Failure
from shoal.refresh.lead import retention
from shoal.windows.calendar import Page, kept
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.seal.folding import SealFolding
from shoal.windows.settings import Settings
from tests.refresh.test_failures import cure, hours_pass, period, raising, unreadable
from tests.simulation.history import counted_in
from tests.simulation.stage import WINDOW, perform
from tests.simulation.world import EPOCH

SETTINGS = Settings(lanes=1, window_s=10, every_s=10, horizon_s=10, retain_s=1000)
FAILED = Head(done=9000, reviewed=9000, failed=(Failure(2000, "no room", (), 1, 9100),))


def page_at(**fields):
    return Page(settings=SETTINGS, first=0, closed=899, floor=0, clock=None, **fields)


def slots_on_disks(stage, *machines):
    copies = (copy for each in machines or stage.world.machines.values() for copy in each.platter.held())
    return {copy.serial - WINDOW.slot for copy in copies if copy.kind in ("messages", "late")}


def test_a_failing_range_keeps_its_late_messages_and_aliases_while_later_windows_expire():
    async def script(stage):
        raising(stage, "r0")
        await period(stage, 1, 1)
        assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 2.0, True)])
        await period(stage, 4, 31)
        await period(stage, 5, 3, 41)
        for slots in range(30, 200, 30):
            await period(stage, slots, 10 * slots - 5)
        await hours_pass(stage, 500, 1000)
        assert slots_on_disks(stage) == {0, 1, 3, 4}
        cure(stage)
        await hours_pass(stage, 1020, 1021)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0", "r1", "r3"}
        assert (slots_on_disks(stage), stage.history.page.held) == (set(), ())

    perform(script, retain_s=60)


def test_a_window_whose_nodes_stay_away_keeps_only_the_ranges_that_it_may_change():
    async def script(stage):
        await period(stage, 1, 1)
        await hours_pass(stage, 5)
        assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + ts) for ts in (2.0, 51.0)])
        stage.blame(stage.b, stage.c)
        stage.world.stop(stage.b)
        stage.world.stop(stage.c)
        await hours_pass(stage, 6)
        for slots in (7, 30, 60):
            await period(stage, slots, 10 * slots - 5)
        await hours_pass(stage, 500, 1000)
        assert slots_on_disks(stage, *(node.machine for node in stage.world.ready())) == {0, 6}
        await asyncio.gather(stage.restart(stage.b), stage.restart(stage.c), asyncio.sleep(30))
        await hours_pass(stage, 1001, 1002)
        assert [counted_in(stage.history.newest[EPOCH + end]) for end in (10, 60)] == [{"r0", "r1"}, {"r2"}]
        assert not stage.history.newest[EPOCH + 70].coverage.alias_gaps
        assert (slots_on_disks(stage), stage.history.page.held) == (set(), ())

    perform(script, nodes=5, retain_s=60)


def test_late_messages_that_cannot_be_read_stay_after_the_window_that_took_them_has_expired(monkeypatch):
    async def script(stage):
        stage.blame(*stage.world.machines.values())
        await period(stage, 1, 1)
        await hours_pass(stage, 5)
        raising(stage, "r1")  # so that only the window's own range is made while it can be read
        await period(stage, 6, 2)
        await hours_pass(stage, 10)
        with unreadable(kind="late"):
            await asyncio.gather(*map(stage.restart, stage.world.machines.values()), asyncio.sleep(40))
            cure(stage)
            await hours_pass(stage, 30, 31, 500, 1000, 1001)
            assert stage.history.page.held and slots_on_disks(stage) == {0, 5}
        await hours_pass(stage, 1002, 1003)
        assert counted_in(stage.history.newest[EPOCH + 10]) == {"r0", "r1"}
        assert not stage.history.page.held

    monkeypatch.setattr(SealFolding, "fold", lambda *_: asyncio.sleep(0))  # so that they keep a file of their own
    perform(script, retain_s=100)


def test_a_held_range_keeps_its_earlier_and_later_twins():
    links = TwinLink(1990, 2000, 500, 500), TwinLink(3290, 3300, 1300, 1300), TwinLink(5000, 5010, 700, 700)
    assert retention.to_keep(FAILED, page_at()) == (799, ((198, 302),))
    head = Head(done=9000, reviewed=9000, failed=FAILED.failed, links=links)
    assert retention.to_keep(head, page_at()) == (799, ((149, 332),))


def test_a_range_that_waits_for_its_reissue_keeps_its_neighbours_and_the_whole_of_its_stretch():
    head = Head(done=9000, reviewed=9000, stale=(2000,))
    assert page_at().keeping_only(retention.to_keep(head, page_at())).retains(2020)
    assert retention.to_keep(head, page_at().keeping_only(KeptSlots(799, ((198, 400), (500, 600))))).held == (
        (198, 400),
    )


def test_a_search_for_twins_that_has_not_ended_keeps_nothing_that_was_given_up():
    head = Head(done=4000, reviewed=4000, failed=FAILED.failed, unsearched=1990)
    assert retention.to_keep(head, page_at(given_up=2000)) == (200, ())


def test_slots_that_have_expired_never_come_back_and_wanted_ones_never_go(monkeypatch):
    monkeypatch.setattr(kept, "MOST_HELD", 3)
    chance = random.Random(0)

    def slots(some):
        return set(filter(some.has, range(200)))

    for _ in range(300):
        now = KeptSlots(0)
        for floor in range(40, 200, 40):
            stretches = [(start, start + chance.randrange(30)) for start in chance.sample(range(floor), 6)]
            wanted = KeptSlots.of(floor, stretches)
            assert slots(wanted) == set(range(floor, 200)).union(*(range(*each) for each in stretches))
            before, now = now, now.narrowed_to(wanted)
            assert slots(before) & slots(wanted) <= slots(now) <= slots(before)
            assert len(now.held) <= 3 and KeptSlots.of(*now) == now
