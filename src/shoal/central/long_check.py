"""The central run behind `verify --long`. It starts from the raw messages, and uses nothing that a node derived."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from shoal.central.recount import RecountScope, SavedLane, read_lane
from shoal.collectives.team import Team
from shoal.detector.findings import Findings
from shoal.detector.long.search import long_pass
from shoal.identity.name_table import NameTable
from shoal.identity.nearby import Nearby
from shoal.records.question import Question
from shoal.records.record import Message
from shoal.records.table import Table
from shoal.refresh.long.hour import CountedHour, hours_of
from shoal.refresh.long.people import RangePeople
from shoal.refresh.result import Result
from shoal.refresh.work.examine import Holdings
from shoal.refresh.work.scope import look_ahead, look_back


def long_run(
    result: Result, scope: RecountScope, files: list[list[Path]], team: Team
) -> tuple[tuple[int, int], Findings | None]:
    """The seat's messages and users, and on the root what is found. A collective operation."""
    lanes, whole, settings = [read_lane(own, scope, team.seat) for own in files if own], scope.question, scope.settings
    names = NameTable([alias for lane in lanes for alias in lane.aliases])

    def count(hour: Question) -> CountedHour:
        holdings = _holdings(lanes, names, _around(hour, result, scope), settings.window_s)
        return CountedHour.of([holdings], [], hour, settings, team)

    hours = list(map(count, hours_of(whole.start, whole.end)))
    people = RangePeople(hours, names, whole, scope.nearby, settings.alias_life, team)
    found = long_pass(people.summaries, whole.start, whole.end, team, lambda wanted: _said(wanted, people, lanes))
    return (sum(hour.census.messages for hour in hours), len(people.totals)), found.findings


def _around(hour: Question, result: Result, scope: RecountScope) -> Nearby:
    assert result.long
    since = max(look_back(hour.start, hour.end, scope.settings), result.since)
    until, elsewhere = look_ahead(hour.end, result.read_through, scope.settings), result.long.copies_elsewhere
    twinned = result.coverage.twinned or b""
    return Nearby(since, until, (), result.coverage.clocks, elsewhere.get(hour.start, ()), twinned=twinned)


def _holdings(lanes: Sequence[SavedLane], names: NameTable, around: Nearby, window_s: int) -> Holdings:
    """A row's sightings are all in one slot, so none is a window's length after its first."""

    def near(table: Table) -> Table:
        return table.take(np.any([(table.ts > a - window_s) & (table.ts < b) for a, b in around.spans], axis=0))

    stubs = [lane.outside for lane in lanes]
    return Holdings([near(lane.table) for lane in lanes], names, (), (), around._replace(stubs=stubs))


def _said(wanted: list[tuple[str, int]], people: RangePeople, lanes: Sequence[SavedLane]) -> Iterator[Message]:
    """From this seat's own lanes, which is enough to tell a group by."""
    names = {name for person, _ in wanted for name in people.names_of(person)}
    for table in (lane.table for lane in lanes):
        is_then = np.isin(table.ts.astype(np.int64), [second for _, second in wanted])
        yield from map(table.message, np.flatnonzero(table.is_of(names) & is_then).tolist())
