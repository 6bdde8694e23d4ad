"""Which of a catalog's entries repair reads."""

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.store.catalog import FoundEntries
from shoal.windows.store.changes import Changes
from shoal.windows.store.interface import Copy, FileListing


class Results:
    kinds, at_once, stop = ("result",), 100, 20_000

    def __init__(self):
        self.files, self.read = FileListing(), []
        self.changes = Changes(self, self.files).following_files()

    async def serials(self, lanes):
        return [range(self.stop)]

    async def entries(self, lanes, serials, afresh):
        assert len(serials) <= self.at_once
        self.read += serials
        return FoundEntries([])

    async def one_pass(self, scope="crews", audit=False, look=None):
        self.read = []
        await self.changes.go_through([0], scope, look or is_settled, audit)
        return sorted(self.read)


async def is_settled(_):
    return []


async def fails(_):
    raise RetryLater("the disk failed")


async def test_after_the_first_pass_only_what_has_changed_is_read_and_an_audit_adds_one_slice():
    results = Results()
    assert await results.one_pass() == list(range(20_000))
    assert await results.one_pass() == []
    results.stop += 1
    results.files.add(Copy("result", 0, 77, "ab"))
    with pytest.raises(RetryLater):
        await results.one_pass(look=fails)
    assert await results.one_pass() == [77, 20_000]
    results.files.doubt("ab")
    assert await results.one_pass() == [77]
    assert [each for _ in range(202) for each in await results.one_pass(audit=True)] == [*range(20_001), *range(100)]
    assert await results.one_pass(scope="other crews") == list(range(20_001))


async def test_an_erasure_reaches_files_that_are_newer_than_the_catalog_knows():
    results = Results()
    results.files.add(Copy("result", 0, 30_000, "ab"))
    await Changes(results, results.files).go_through_files([0], is_settled)
    assert results.read == [30_000]
