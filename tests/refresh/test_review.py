"""A review goes in steps that are stored, and looks once more at what an earlier release reviewed."""

import asyncio

from msgspec.structs import replace

from shoal.refresh.lead import review
from shoal.refresh.lead.review import Review
from shoal.runtime.errors import LedgerUnavailable
from shoal.windows.seal.seals import Seals
from tests.refresh.test_backlogs import counts, send
from tests.simulation.stage import WINDOW_S, perform


def test_a_review_that_never_gets_two_reads_in_a_row_still_finishes(monkeypatch):
    seals_of, reads = Seals.of_windows, []

    async def every_other(self, windows):
        reads.append(len(windows))
        if len(reads) % 2 or len(windows) > 2:
            raise LedgerUnavailable("no answer in time")
        return await seals_of(self, windows)

    async def out_of_reach(self, windows):
        raise LedgerUnavailable("no answer in time")

    async def script(stage):
        monkeypatch.setattr(Seals, "of_windows", out_of_reach)
        for slots in range(1, 8):
            await send(stage, (slots - 1) * WINDOW_S, -slots * WINDOW_S)
            await stage.close(slots)
            await asyncio.sleep(15)
        assert min(counts(stage.history)) == WINDOW_S
        monkeypatch.setattr(Seals, "of_windows", every_other)
        await asyncio.sleep(120)
        assert counts(stage.history) == dict.fromkeys(range(-60, 80, WINDOW_S), 1)

    monkeypatch.setattr(review, "WINDOWS_A_STEP", 2)
    perform(script, retain_s=200)


def test_late_records_that_an_earlier_release_passed_over_get_a_version(monkeypatch):
    async def skipping(self, head):
        return replace(head, reviewed=head.done)

    async def script(stage):
        await send(stage, 1)
        await stage.close(1)
        await asyncio.sleep(15)
        with monkeypatch.context() as earlier_release:
            earlier_release.setattr(Review, "after_refresh", skipping)
            await send(stage, -35, 2, 11)
            await stage.close(2)
            await asyncio.sleep(15)
            assert counts(stage.history) == {10: 1, 20: 1}
        await send(stage, 21)
        await stage.close(3)
        await asyncio.sleep(30)
        assert counts(stage.history) == {-30: 1, 10: 2, 20: 1, 30: 1}

    perform(script, retain_s=200)


def test_a_backlog_at_the_edge_of_retention_reaches_every_range_that_holds_it():
    async def script(stage):
        for slots in range(1, 18):
            await send(stage, (slots - 1) * WINDOW_S + 1, *[45] * (slots == 17))
            await stage.close(slots)
            await asyncio.sleep(15)
        await asyncio.sleep(60)
        assert [counts(stage.history)[end] for end in (50, 60, 70, 80)] == [5] * 4

    perform(script, horizon_s=4 * WINDOW_S, retain_s=120)
