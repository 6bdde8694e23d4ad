"""How what is found of wrong clocks is stored."""

from contextlib import nullcontext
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
from shoal.refresh.lead.ranges import MOST_MEASURES, Ranges
from shoal.refresh.work import examine as examining
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.settings import Settings

OLD, SINCE = (WrongClock(relay, -40, -38, 0, 900) for relay in ("old", "since"))


def examine(clocks=(), measures_from=None, unless=None):
    holdings = examining.Holdings([], [], [], [], Nearby(0, 900, (), clocks, ()), measures_from=measures_from)
    return examining.examine(holdings, Question(0, 900), Settings(lanes=1), Team.solo(), unless)


async def reissued(head, overtaken=None):
    """The head after the range that ends at 900 is made again, from the same records as its last version."""
    settings, archive = Settings(lanes=1), AsyncMock(head=head)
    archive.advance.side_effect = lambda head, after, also=None: after
    archive.newest_of_tiles.return_value = dict.fromkeys(range(900, head.done + 1, 900))
    page = Mock(settings=settings, floor=0, erasure_step=0, opened_in=lambda *_: [0], outages_in=lambda *_: [])
    page.is_interim.return_value, page.kept = False, KeptSlots(0)
    page.kept_around.return_value, page.kept_from.return_value = page.kept.run_from(0), 0
    calendar = Mock(settings=settings, page=page, refresh=AsyncMock(return_value=page))
    recall = AsyncMock(name_for_publishing=AsyncMock(return_value=Memory()), join_ids_soon=Mock())
    publisher = Publisher("n0", calendar, None, None, archive, recall)
    publisher._store = AsyncMock(return_value=("n0", "n1"))
    review = Mock(to_reissue=AsyncMock(return_value=Mock(signature=examine().signature, failure=None)))
    run_job = AsyncMock(side_effect=lambda job: examine(job.clocks, job.measures_from, job.unless))
    ranges = Ranges(calendar, None, archive, review, publisher, run_job, Mock(judged=lambda _: nullcontext()))
    return await ranges.reissue(head, 900, AsyncMock(return_value=overtaken or head))


async def test_a_finding_that_changes_no_count_is_stored_without_a_new_version(monkeypatch):
    longer = replace(OLD, until=1000)
    monkeypatch.setattr(
        examining.ClockReadings, "table", lambda self, stored, *_: (longer,) if self.measuring.adopts else stored
    )
    head = await reissued(Head(version=2, done=1800, stale=(900,), clocks=(OLD,)))
    assert (head.version, head.clocks, head.stale) == (2, (longer,), (1800,))


async def test_a_range_whose_measurements_keep_changing_stops_changing_the_table(monkeypatch):
    def table(self, stored, *_):
        return (replace(stored[0], least=stored[0].least - 9),) if self.measuring.adopts else stored

    monkeypatch.setattr(examining.ClockReadings, "table", table)
    heads = [Head(version=2, done=1800, clocks=(OLD,))]
    for _ in range(MOST_MEASURES + 1):
        heads.append(await reissued(replace(heads[-1], stale=(900,))))
    assert [each.stale for each in heads[1:]] == [(1800,)] * MOST_MEASURES + [()]


@pytest.mark.parametrize(
    ("done", "found", "deferred"),
    [(1800, (SINCE,), (900,)), (900, (), (900,)), (1800, (), ()), (1800, (WrongClock("new", 9, 9, 1800, 2700),), ())],
)
async def test_a_long_reissue_is_made_again_only_if_the_refreshes_that_overtook_it_may_change_it(done, found, deferred):
    head = Head(version=2, done=done, stale=(900,))
    head = await reissued(head, replace(head, done=done + 900, clocks=found))
    assert (head.stale, head.deferred) == ((), deferred)
