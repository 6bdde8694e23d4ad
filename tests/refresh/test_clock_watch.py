"""The lead's search for clocks that are off by hours."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from shoal.records.record import Message, Stamp, encode
from shoal.records.stamps import stamp_key
from shoal.refresh.archive.entries import FarClock, Head
from shoal.refresh.lead import far_clocks
from shoal.refresh.lead.far_clocks import ClockWatch, CompareClocks, are_capped, combined, shown_by
from shoal.refresh.lead.review import Review
from shoal.refresh.work.reading import look_elsewhere
from shoal.windows.seal.contents import pack
from shoal.windows.settings import Settings, Window

ZONE = FarClock("zone", -3600, 1400, 1401)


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


async def test_clocks_are_compared_though_no_record_came_very_late():
    network = SimpleNamespace(call=AsyncMock(return_value=[ZONE]), is_down=lambda name: False)
    seals, settings = [SimpleNamespace(lane=0, slot=99, records=1, late=())], Settings(lanes=1)
    page, layout = SimpleNamespace(settings=settings, timing=settings), SimpleNamespace(crews=[["a"]])
    assert await shown_by(seals, page, layout, network) == (ZONE,)


async def test_a_range_is_made_again_when_its_right_copies_come_though_none_is_sampled():
    archive = SimpleNamespace(newest_versions=AsyncMock(return_value=dict.fromkeys(range(900, 9000, 900))))
    review, head = Review(None, None, None, None, None, archive, None), Head(done=8100, far_clocks=(ZONE,))
    on_time = SimpleNamespace(slot=5000 // 150, records=1, late_runs=[])
    late = SimpleNamespace(slot=8000 // 150, records=1, late_runs=[range(5000 // 150, 5150 // 150)])
    for seal in on_time, late:
        assert await review._mistimed_by([], [seal], head, Settings(lanes=1)) == [1800]


def shown(*sightings):
    """From (id, relay, ts, text)."""
    stamps = [Stamp(stamp_key(Message("u", id, ts, "", text)), relay, ts) for id, relay, ts, text in sightings]
    sample = far_clocks._Sample.of(pack(Window(0, 99), map(encode, stamps), Settings(lanes=1)).main)
    return far_clocks._voted([sample], [sample], 900)


@pytest.mark.parametrize("text", ["Hello there ", "HELLO THERE", "\x0304Hello there", "Hello th", "*Hello* there"])
def test_a_far_clock_is_found_though_its_relay_alters_every_text(text):
    right = [("m", relay, 5000.0, "Hello there") for relay in "abc"]
    (clock,) = shown(*right, ("m", "zone", 1400.0, text))
    assert (clock.relay, clock.error, clock.first, clock.last) == ("zone", -3600, 1400, 1400)


async def test_altered_texts_show_a_far_clock_only_if_two_have_one_error():
    async def call(name, question):
        errors = {"edits": 3600 + 60 * question.lane, "cuts": -3600}
        return [FarClock(relay, error, question.lane, question.lane, 1) for relay, error in errors.items()]

    seals = [SimpleNamespace(lane=lane, slot=99, records=1, late=()) for lane in range(2)]
    settings, network = Settings(lanes=2), SimpleNamespace(call=call, is_down=lambda name: False)
    page, layout = SimpleNamespace(settings=settings, timing=settings), SimpleNamespace(crews=[["a"]] * 2)
    assert [each.relay for each in await shown_by(seals, page, layout, network)] == ["cuts"]


def test_an_edit_hours_later_shows_no_far_clock_and_hides_none():
    first = [("m", relay, 5000.0, "Hello there") for relay in "abc"]
    assert shown(*first, *(("m", relay, 9000.0, "Hello you") for relay in "de")) == []
    assert len(shown(*first, *(("m", relay, 1400.0, "hello there ") for relay in "de"))) == 2


def test_a_range_that_ends_inside_a_slot_seeks_copies_in_the_rest_of_its_last():
    page = SimpleNamespace(settings=Settings(lanes=1), floor=0)
    assert look_elsewhere(10, 5410, 12_000, [ZONE], page) == ((6300, 9150),)


def test_every_zone_is_kept_beside_a_relay_with_random_times_and_a_full_list_says_so():
    zones = [FarClock(f"r{n}", -1800 * n, 0, 1) for n in range(1, 39)]
    assert len(combined(zones)) == 38
    assert not are_capped(combined(zones))
    for more in (
        [FarClock("random", -1000 - 7 * n, 9000, 9000) for n in range(500)],
        [FarClock(f"{n:01000}", -1800, 9000, 9001) for n in range(500)],
    ):
        assert {each.error for each in zones} <= {each.error for each in combined(zones + more)}
        assert are_capped(combined(zones + more))


@pytest.mark.xfail(strict=True, reason="each error has a range read as many messages again, so only 40 are kept")
def test_every_far_error_is_kept():
    assert len(combined(FarClock(f"r{n}", -1800 * n, 0, 1) for n in range(1, 48))) == 47
