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


async def queued_by_copies(head, end, published, every_s):
    """The queue once the range that ends then, with a horizon of 60 s, has taken over a message."""

    async def newest_versions(first, last):
        return dict.fromkeys(published)

    publisher, settings = Publisher.__new__(Publisher), Settings(lanes=1, window_s=10, every_s=every_s, horizon_s=60)
    page = SimpleNamespace(kept=SimpleNamespace(oldest=0), settings=settings, retains=lambda end: True)
    publisher._calendar, publisher._archive = (
        SimpleNamespace(page=page),
        SimpleNamespace(newest_of_tiles=newest_versions),
    )
    result = SimpleNamespace(since=end - 120, end=end, coverage=SimpleNamespace(clock_findings=(), taken_over=1))
    return (await publisher.with_clocks(head, result, ())).stale


async def test_the_ranges_that_are_waiting_stay_ahead_of_those_that_a_refresh_unsettles():
    assert await queued_by_copies(Head(done=240, stale=(180, 60)), 300, (60, 120, 240), 60) == (180, 60, 240)


async def test_of_overlapping_ranges_only_the_one_that_ends_where_a_result_starts_is_made_again():
    assert await queued_by_copies(Head(done=290), 300, range(100, 291, 10), 10) == (240,)


async def test_a_range_whose_successor_was_skipped_is_queued_by_the_next_result():
    assert await queued_by_copies(Head(done=270), 300, range(100, 271, 10), 10) == (240, 230, 220)
