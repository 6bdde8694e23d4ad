"""One line of each row's group. It is read from the messages when it is asked for, so it goes when they do."""

import asyncio
import contextlib
import heapq
from collections.abc import Hashable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from shoal.casework.decisions import Decisions
from shoal.casework.evidence_answer import Said
from shoal.casework.excerpts import Excerpts, Portion, TooHeavy
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.casework.queue.answers import QueueRow, SampleLine
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.report import shows_messages
from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.record import stable_hash
from shoal.records.table import Table
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.result import Result
from shoal.runtime.tasks import PASSING, LastAnswers, few_at_a_time
from shoal.windows.calendar import Calendar

MOST_ROWS, AT_ONCE, PATIENCE_S = 100, 4, 10.0
MEMBERS_READ, MOST_BYTES = 3, 8 << 20
LONGEST_TEXT = 300
MOST_KEPT = 1000


class RowSamples:
    def __init__(self, calendar: Calendar, queue: GroupQueue, excerpts: Excerpts, decisions: Decisions) -> None:
        self._calendar, self._queue, self._excerpts, self._decisions = calendar, queue, excerpts, decisions
        self._lines = LastAnswers[SampleLine | None](MOST_KEPT)

    def forget(self) -> None:
        self._lines.clear()

    async def add_to(self, rows: Sequence[QueueRow], *, may_search: bool) -> None:
        """To the first few. A row goes without if its messages have expired, or cannot be read in time."""
        rows = [row for row in rows[:MOST_ROWS] if may_search or shows_messages(row.pattern)]
        allowlisted, step = Allowlisted(await self._decisions.allowlist()), self._calendar.page.erasure_step

        async def add(records: Mapping[str, GroupRecord], row: QueueRow) -> None:
            if (record := records.get(row.id)) and record.summary.pattern == row.pattern:
                with contextlib.suppress(TooHeavy, *PASSING):
                    line = await self._line_of(record, allowlisted, may_search)
                    if line and self._calendar.page.erasure_step == step:
                        row.sample = line

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                await few_at_a_time(partial(add, await self._queue.records([row.id for row in rows])), rows, AT_ONCE)

    async def _line_of(self, record: GroupRecord, allowlisted: Allowlisted, may_search: bool) -> SampleLine | None:
        """Of a query's group, an analyst may have been shown only what it said in some rooms."""
        page, shown = self._calendar.page, record.summary
        start = max(shown.start, page.readable_from * page.settings.window_s)
        rooms = None if shown.version or may_search else shown.rooms
        if start >= shown.last_seen or not shown.start or rooms == ():
            return None
        result = await asyncio.to_thread(_with_few_members, record, allowlisted, page.settings.exact_ids)
        result, (group,) = replace(result, start=start, read_through=page.closed_through), result.groups

        async def read() -> SampleLine | None:
            found = await self._excerpts.messages_of(group.members, result, rooms, Portion(MOST_BYTES))
            return await asyncio.to_thread(_most_telling, found.counted, group)

        key: Hashable = shown.id, shown.version, start, shown.last_seen, rooms, *group.members, page.erasure_step
        return await self._lines.get(key, read, lambda _: self._calendar.page.erasure_step == page.erasure_step)


def _with_few_members(record: GroupRecord, allowlisted: Allowlisted, exact_ids: bool) -> Result:
    result = record.as_result(exact_ids)
    members = set(result.groups[0].members) - allowlisted.among(record.known)
    few = heapq.nsmallest(MEMBERS_READ, members, stable_hash)
    return replace(result, groups=[replace(result.groups[0], members=few)])


def _most_telling(table: Table, group: Group) -> SampleLine | None:
    """The one with most of the group's keywords, and the fewest other words."""
    own = set(map(keyword_hash, group.keywords))

    def rank(said: Said) -> tuple[int, int, float, str]:
        words = set(map(keyword_hash, keywords(said.text)))
        return len(words & own), -len(words) * bool(own), said.ts, said.id

    best = max((Said.of(table, row) for row in range(len(table))), key=rank, default=None)
    if best is None or (own and not rank(best)[0]):
        return None
    text = best.text if len(best.text) <= LONGEST_TEXT else best.text[: LONGEST_TEXT - 1] + "…"
    return SampleLine(best.user, best.ts, best.room, text)
