"""The lead's search for clocks that are off by hours."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from shoal.records.record import Stamp, encode
from shoal.refresh.archive.entries import FarClock
from shoal.refresh.lead import far_clocks
from shoal.refresh.lead.far_clocks import ClockWatch, CompareClocks, combined, shown_by
from shoal.windows.seal.contents import pack
from shoal.windows.settings import Settings, Window


async def test_the_lanes_that_took_very_late_records_are_asked_whatever_their_numbers():
    async def call(name, question):
        return [FarClock("zone", -3600, 0, 1)] * (question.lane == 70)

    seals = [SimpleNamespace(lane=n, slot=99, records=1, late=n == 70, late_runs=[range(1, 2)]) for n in range(80)]
    settings, network = Settings(lanes=80), SimpleNamespace(call=call, is_down=lambda name: False)
    page, layout = SimpleNamespace(settings=settings, timing=settings), SimpleNamespace(crews=[["a"]] * 80)
    assert [each.relay for each in await shown_by(seals, page, layout, network)] == ["zone"]


async def test_slots_that_were_compared_with_only_part_of_the_past_are_compared_again(monkeypatch):
    settings, is_slow = Settings(lanes=1), [True]
    said = {0: [("a", 1.0), ("b", 1.0)], 100: [("zone", 15_001.0)], 101: []}
    stored = {s: pack(Window(0, s), [encode(Stamp(1, *each)) for each in said[s]], settings).main for s in said}
    known = {Window(0, slot): SimpleNamespace(slot=slot) for slot in said}

    async def fetch(slot, objects):
        if slot == 0 and is_slow:
            await asyncio.Event().wait()
        return stored[slot]

    def sources_in(seal, *_):
        return [SimpleNamespace(slot=seal.slot, key=seal.slot, fetch=partial(fetch, seal.slot))]

    monkeypatch.setattr(far_clocks, "sources_in", sources_in)
    page = SimpleNamespace(floor=0, closed=101, settings=settings, timing=settings, opened_in=lambda *_: list(said))
    seals = SimpleNamespace(known=known, catch_up=lambda *_: asyncio.sleep(0))
    compare = ClockWatch(SimpleNamespace(page=page), None, seals).handlers[CompareClocks]
    monkeypatch.setattr(far_clocks, "READING_S", 0.01)
    assert await compare(CompareClocks(0, [100])) == []
    is_slow.clear()
    monkeypatch.setattr(far_clocks, "READING_S", 120)
    assert await compare(CompareClocks(0, [101])) == [FarClock("zone", 15_000, 15_001, 15_001)]


@pytest.mark.xfail(strict=True, reason="each error has a range read as many messages again, so only 16 are kept")
def test_every_far_error_is_kept():
    assert len(combined(FarClock(f"r{n}", -1800 * n, 0, 1) for n in range(1, 25))) == 24
