"""The central run behind `verify --long`. It starts from the raw messages, and uses nothing that a node derived.

Every hour is counted with the people of the whole range, so it also checks how the cluster joins its hours' people.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shoal.central.recount import RecountScope, SavedLane, read_lane
from shoal.collectives.team import Team
from shoal.detector.findings import Findings
from shoal.detector.long.describe import as_people
from shoal.detector.long.search import long_pass
from shoal.detector.long.summary import HourSummary, summarize
from shoal.detector.long.words import WordUsers, word_table
from shoal.identity.clocks import KnownClocks
from shoal.identity.name_table import NameHistory, NameTable
from shoal.identity.names import founding_name
from shoal.identity.nearby import Nearby, WholeRange
from shoal.identity.people import counted
from shoal.identity.seat_rows import SeatRows
from shoal.records.question import Question
from shoal.records.record import Message, decode_message, encode
from shoal.records.table import Table
from shoal.refresh.long.hour import hours_of
from shoal.refresh.long.samples import at_true_times
from shoal.refresh.result import Result
from shoal.refresh.work.scope import scope_of


def long_run(
    result: Result, scope: RecountScope, files: list[list[Path]], team: Team
) -> tuple[tuple[int, int], Findings | None]:
    """The seat's messages and users, and on the root what is found. A collective operation."""
    lanes, asked, settings = [read_lane(own, scope, team.seat) for own in files if own], scope.question, scope.settings
    names, stubs = NameTable([alias for lane in lanes for alias in lane.aliases]), [lane.outside for lane in lanes]
    whole = _whole(lanes, names, scope, team)
    messages, names_of, summaries = 0, defaultdict[str, set[str]](set), list[HourSummary]()
    for hour in hours_of(asked.start, asked.end):
        nearby = _around(hour, result, scope)._replace(stubs=stubs, whole=whole)
        tables = [_near(lane.table, nearby, settings.window_s) for lane in lanes]
        people = counted(tables, names, hour, settings.alias_life, team, nearby)
        messages += people.messages
        for person in people.table.names:
            names_of[person].update((founding_name(person), *people.other_names.get(person, ())))
        summaries.append(summarize(people.table, word_table([WordUsers.of(people.table)], team)))
    read = at_true_times(lambda wanted: _said(wanted, names_of, lanes, team), scope.nearby.clocks)
    found = long_pass(summaries, asked.start, asked.end, team, read)
    return (messages, len(names_of)), found.findings


def _whole(lanes: Sequence[SavedLane], names: NameTable, scope: RecountScope, team: Team) -> WholeRange:
    """With all that its contested names said."""
    whole, life = WholeRange.of(scope.question, scope.nearby), scope.settings.alias_life
    history = NameHistory(names, KnownClocks(scope.nearby.clocks), whole.bounds(life), team)
    contested = names.names_with(history.contested.name)
    theirs = [lane.table.take(lane.table.is_of(contested)) for lane in lanes]
    nearby = scope.nearby._replace(stubs=[lane.outside for lane in lanes])
    return whole._replace(spoken=SeatRows(theirs, names, scope.question, life, team, nearby).spoken)


def _around(hour: Question, result: Result, scope: RecountScope) -> Nearby:
    assert result.long
    elsewhere, twinned = result.long.copies_elsewhere.get(hour.start, ()), result.coverage.twinned or b""
    own = replace(scope_of(result).part(hour.start, hour.end, scope.settings), elsewhere=elsewhere, twinned=twinned)
    return own.nearby(scope.settings)


def _near(table: Table, around: Nearby, window_s: int) -> Table:
    """A row's sightings are all in one slot, so none is a window's length after its first."""
    return table.take(np.any([(table.ts > a - window_s) & (table.ts < b) for a, b in around.spans], axis=0))


def _said(
    wanted: list[tuple[str, int]], names_of: Mapping[str, set[str]], lanes: Sequence[SavedLane], team: Team
) -> list[Message]:
    """A collective operation, since somebody who was renamed may have spoken in any seat's lane."""
    own = [(team.seat, name, second) for person, second in wanted for name in names_of[person]]
    asker = {(name, second): seat for seat, name, second in team.agree(own, lambda parts: list(chain(*parts)))}
    replies = defaultdict[int, list[bytes]](list)
    for table in (lane.table for lane in lanes):
        is_then = np.isin(table.ts.astype(np.int64), [second for _, second in asker])
        for message in map(table.message, np.flatnonzero(table.is_of({name for name, _ in asker}) & is_then).tolist()):
            if (key := (message.user, int(message.ts))) in asker:
                replies[asker[key]].append(encode(message))
    return as_people(map(decode_message, team.exchange(replies)), wanted, names_of.__getitem__)
