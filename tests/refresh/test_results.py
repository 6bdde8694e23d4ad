"""Publishing, reissuing, expiry and queries, on the simulator's cluster."""

import asyncio

import pytest
from msgspec.structs import replace

from shoal.refresh.archive.series import Replaced
from shoal.refresh.groups.recall import Past
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.runtime.network import RetryLater
from shoal.windows.store.objects import Objects
from tests.simulation.history import counted_in
from tests.simulation.stage import perform
from tests.simulation.world import EPOCH


async def refreshed(stage, slots):
    await stage.close(slots)
    await asyncio.sleep(20)


async def refusal(stage, error, allow_missing=False, through=None):
    async def ask(node):
        with pytest.raises(error) as refused:
            await node.queries.answer(EPOCH, EPOCH + 10, None, allow_missing)
        return str(refused.value)

    return await stage.on(through or stage.a, ask)


def test_a_late_record_reissues_its_range_and_leaves_latest_alone():
    async def script(stage):
        line = stage.clients.line(EPOCH + 1.0)
        assert await stage.clients.send(stage.a.node, [line])
        await refreshed(stage, 1)
        assert await stage.clients.send(stage.b.node, [line, stage.clients.line(EPOCH + 2.0)])
        await refreshed(stage, 2)
        published = [(r.end - EPOCH, r.read_through - EPOCH, r.messages) for r in stage.history.results.values()]
        assert published == [(10, 10, 1), (20, 20, 0), (10, 20, 2)]
        assert stage.history.head.latest == 2

    perform(script)


def test_a_lead_whose_calendar_is_behind_still_finds_the_late_records():
    async def script(stage):
        assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 1.0)])
        await refreshed(stage, 1)
        old_page = stage.a.node.keeper.calendar.page
        assert await stage.clients.send(stage.b.node, [stage.clients.line(EPOCH + 2.0)])
        await refreshed(stage, 2)

        async def review_after_a_pause(node):
            node.keeper.calendar.page, node.keeper.calendar._revision = old_page, 0
            head = replace(await node.archive.fresh_head(), reviewed=EPOCH + 10)
            return await node.results.review.after_refresh(head)

        assert (await stage.on(stage.a, review_after_a_pause)).stale == (EPOCH + 10,)

    perform(script)


def test_a_late_copy_of_a_counted_record_reissues_nothing():
    async def script(stage):
        line = stage.clients.line(EPOCH + 1.0)
        for slots in (1, 2):
            assert await stage.clients.send(stage.a.node, [line])
            await refreshed(stage, slots)
        assert len(stage.history.results) == 2

    perform(script)


def test_with_two_of_a_crew_down_the_result_lists_the_gap_and_a_later_version_fills_it():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.b, stage.c)
        stage.world.stop(stage.b)
        stage.world.stop(stage.c)
        await refreshed(stage, 1)
        assert [window.state for window in stage.history.results[1].coverage.windows] == ["missing"]
        assert "missing" in await refusal(stage, NotSealed)
        assert (await stage.clients.query(stage.a.node, EPOCH, EPOCH + 10, allow_missing=True)).messages == 0
        await asyncio.gather(stage.restart(stage.b), stage.restart(stage.c), asyncio.sleep(10))
        assert (stage.history.head.latest, counted_in(stage.history.results[2])) == (2, {"r0"})

    perform(script, nodes=5)


def test_an_earlier_window_that_cannot_be_read_is_listed_and_holds_up_no_refresh(monkeypatch):
    async def script(stage):
        assert await stage.save(stage.record())
        await refreshed(stage, 1)
        lost, read = stage.history.results[1].coverage.windows[0].digest, Objects.read

        async def read_the_rest(objects, digest):
            if digest == lost:
                raise RetryLater("every holder's disk has failed")
            return await read(objects, digest)

        stage.blame(stage.a, stage.b, stage.c)
        monkeypatch.setattr(Objects, "read", read_the_rest)
        await stage.close(2)
        await asyncio.sleep(3)
        gaps = stage.history.results[2].coverage.alias_gaps
        assert [(gap.lane, gap.start) for gap in gaps] == [(0, EPOCH)]
        monkeypatch.undo()
        await asyncio.sleep(10)
        assert stage.history.newest[EPOCH + 20].coverage.unread == []

    perform(script)


def test_a_query_is_refused_before_its_range_closes_and_after_it_expires():
    async def script(stage):
        assert await stage.save(stage.record())
        assert "not sealed" in await refusal(stage, NotSealed, allow_missing=True)
        await refreshed(stage, 1)
        assert (await stage.clients.query(stage.b.node, EPOCH, EPOCH + 10, allow_missing=False)).messages == 1
        await refreshed(stage, 4)
        assert "no longer retained" in await refusal(stage, NotRetained)

    perform(script, retain_s=20)


def test_retention_bounds_the_ledger_and_the_disks():
    async def script(stage):
        sizes = []
        for slots in range(1, 34):
            assert await stage.clients.send(stage.a.node, [stage.clients.line(stage.clients.now())])
            await refreshed(stage, slots)
            sizes.append((len(stage.world.book.entries), len(stage.a.platter.objects)))
        assert sizes[-1] == sizes[14]  # both just as far into a run that is folded
        assert await stage.on(stage.a, lambda node: node.archive.read(1)) is None

    perform(script, retain_s=10)


def test_a_lead_that_has_been_replaced_publishes_nothing():
    async def script(stage):
        await refreshed(stage, 1)
        head, result = stage.history.head, stage.history.result_in(stage.history.pointers[1].digest)
        await refreshed(stage, 2)

        async def publish(node):
            with pytest.raises(Replaced):
                await node.results.publisher.publish(head, result, Past())
            return True

        assert await stage.on(stage.a, publish)
        assert stage.history.head.version == 2

    perform(script)


def test_a_range_whose_windows_are_back_is_reissued_before_one_with_late_records():
    async def script(stage):
        assert await stage.save(stage.record())
        await refreshed(stage, 2)
        head = replace(stage.history.head, stale=(EPOCH + 20,), gapped=(EPOCH + 10,))

        async def back(end):
            return [True]

        async def stale(node):
            review = node.results.review
            review.recovered = back
            return (await review.after_refresh(head)).stale

        assert await stage.on(stage.a, stale) == (EPOCH + 10, EPOCH + 20)

    perform(script)


def test_a_node_that_is_cut_off_does_not_answer_without_the_late_records_that_it_cannot_reach():
    async def script(stage):
        await refreshed(stage, 1)
        assert await stage.clients.send(stage.b.node, [stage.clients.line(EPOCH + 1.0)])
        with stage.cut_off(stage.outsider):
            await refreshed(stage, 2)
            assert "cut off" in await refusal(stage, RetryLater, through=stage.outsider)

    perform(script)


def test_a_roster_is_deleted_once_no_retained_slot_uses_it():
    async def script(stage):
        def rosters():
            return list(stage.world.book.scan("roster/", "roster0"))

        await stage.change_roster(lambda roster: roster.joined_by(replace(stage.c.member, zone="east")))
        await refreshed(stage, 1)
        assert rosters() == ["roster/00000000", "roster/00000001"]
        await refreshed(stage, 5)
        assert rosters() == ["roster/00000001"]
        await stage.restart(stage.a)
        assert await stage.clients.send(stage.a.node, [stage.clients.line(stage.clients.now())])
        await refreshed(stage, 6)

    perform(script, retain_s=10)
