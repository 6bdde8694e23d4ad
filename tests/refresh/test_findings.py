"""How what is found of wrong clocks is stored."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.identity.clocks import WrongClock
from shoal.identity.nearby import Nearby
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.memory import Memory
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import uncounted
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a new version can store a finding")
def test_a_finding_that_changes_no_count_makes_no_new_version(monkeypatch):
    holdings = examining.Holdings([], [], [], [], Nearby(0, 900, (), (replace(OLD, until=897),), ()))
    asked = holdings, Question(0, 900), Settings(lanes=1), Team.solo()
    last = examining.examine(*asked)
    monkeypatch.setattr(examining.vote, "outvoted", lambda *_: [OLD])
    again = examining.examine(*asked, unless=last.signature)
    assert again is None or again.signature != last.signature
