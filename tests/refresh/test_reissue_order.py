from types import SimpleNamespace

from shoal.refresh.archive.entries import Head
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.review import Review
from shoal.windows.settings import Settings


async def test_a_range_that_was_passed_over_comes_before_a_gap_and_a_gap_before_late_records():
    async def newest_versions(first, last):
        return {end: version for end, version in {10: 1, 20: 2, 50: 3}.items() if first <= end <= last}

    async def is_mending(end):
        return True

    review = Review.__new__(Review)
    review._archive, review._is_mending = SimpleNamespace(newest_versions=newest_versions), is_mending
    head = Head(done=50, stale=(10, 40, 30), gapped=(20,))
    page = SimpleNamespace(retains=lambda end: True, is_interim=lambda end: False)
    assert await review._queue(head, page, ()) == [40, 30, 20, 10]


async def test_the_ranges_that_are_waiting_stay_ahead_of_those_that_a_refresh_unsettles():
    async def newest_versions(first, last):
        return {10: 1, 20: 2, 40: 3}

    publisher = Publisher.__new__(Publisher)
    page = SimpleNamespace(kept=SimpleNamespace(oldest=0), settings=Settings(lanes=1), retains=lambda end: True)
    publisher._calendar, publisher._archive = (
        SimpleNamespace(page=page),
        SimpleNamespace(newest_of_tiles=newest_versions),
    )
    result = SimpleNamespace(since=30, end=50, coverage=SimpleNamespace(clock_findings=(), taken_over=1))
    assert (await publisher.with_clocks(Head(done=40, stale=(30, 10)), result, ())).stale == (30, 10, 40)
