from types import SimpleNamespace

from shoal.refresh.archive.entries import Head
from shoal.refresh.lead.review import Review


async def test_a_range_that_was_passed_over_comes_before_a_gap_and_a_gap_before_late_records():
    async def newest_versions(first, last):
        return {end: version for end, version in {10: 1, 20: 2, 50: 3}.items() if first <= end <= last}

    async def is_mending(end):
        return True

    review = Review.__new__(Review)
    review._archive, review._is_mending = SimpleNamespace(newest_versions=newest_versions), is_mending
    head = Head(done=50, stale=(10, 40, 30), gapped=(20,))
    assert await review._queue(head, SimpleNamespace(retains=lambda end: True), ()) == [40, 30, 20, 10]
