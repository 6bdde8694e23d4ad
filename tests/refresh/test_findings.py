"""How what is found of wrong clocks is stored."""

from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.identity.clocks import WrongClock
from shoal.identity.nearby import Nearby
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.memory import Memory
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import Ranges, uncounted
from shoal.refresh.work import examine as examining
from shoal.windows.settings import Settings

OLD, SINCE, OWN = (WrongClock(relay, -40, -38, 0, 900) for relay in ("old", "since", "own"))


async def test_a_long_reissue_keeps_the_findings_of_the_refreshes_that_overtook_it():
    settings, archive = Settings(lanes=1), AsyncMock()
    archive.advance.side_effect = lambda head, after, also: after
    publisher = Publisher("n0", SimpleNamespace(settings=settings), None, None, archive)
    publisher._passed_on = AsyncMock(return_value=Memory())
    publisher._store = AsyncMock(return_value=("n0", "n1"))
    publisher._unsettled_by = AsyncMock(return_value=[])
    result = uncounted(900, settings)
    result.coverage.clock_findings = OLD, OWN
    longer = replace(OLD, until=1800)
    head = await publisher.publish(Head(version=2, done=1800, clocks=(longer, SINCE)), result, Memory())
    assert head.clocks == (longer, OWN, SINCE)


def counted_by(*clocks):
    holdings = examining.Holdings([], [], [], [], Nearby(0, 900, (), clocks, ()))
    return partial(examining.examine, holdings, Question(0, 900), Settings(lanes=1), Team.solo())


async def reissued(head, meanwhile=None):
    """The head after the range that ends at 900 is made again, from the same records as its last version."""
    settings, archive, examine = Settings(lanes=1), AsyncMock(), counted_by(*head.clocks)
    archive.advance.side_effect = lambda head, after, also=None: after
    archive.newest_versions.return_value = dict.fromkeys(range(900, head.done + 1, 900))
    page = Mock(settings=settings, floor=0, opened_in=lambda *_: [0], outages_in=lambda *_: [])
    calendar = Mock(settings=settings, page=page, refresh=AsyncMock(return_value=page))
    publisher = Publisher("n0", calendar, None, None, archive)
    publisher._passed_on, publisher._store = AsyncMock(return_value=Memory()), AsyncMock(return_value=("n0", "n1"))
    review = Mock(newest=AsyncMock(return_value=Mock(signature=examine().signature, failure=None)))
    run_job = AsyncMock(side_effect=lambda job: examine(unless=job.unless))
    ranges = Ranges(calendar, None, archive, review, publisher, run_job, Mock(judged=lambda _: nullcontext()))
    return await ranges.reissue(head, 900, meanwhile)


async def test_a_finding_that_changes_no_count_is_stored_without_a_new_version(monkeypatch):
    longer = replace(OLD, until=1000)
    monkeypatch.setattr(examining.vote, "outvoted", lambda *_: [longer])
    head = await reissued(Head(version=2, done=1800, stale=(900,), clocks=(OLD,)))
    assert (head.version, head.clocks, head.stale) == (2, (longer,), (1800,))


@pytest.mark.parametrize(
    ("done", "found", "deferred"),
    [(1800, (SINCE,), (900,)), (900, (), (900,)), (1800, (), ()), (1800, (WrongClock("new", 9, 9, 1800, 2700),), ())],
)
async def test_a_long_reissue_is_made_again_only_if_the_refreshes_that_overtook_it_may_change_it(done, found, deferred):
    async def meanwhile(head, examining):
        return replace(head, done=done + 900, clocks=found)

    head = await reissued(Head(version=2, done=done, stale=(900,)), meanwhile)
    assert (head.stale, head.deferred) == ((), deferred)
