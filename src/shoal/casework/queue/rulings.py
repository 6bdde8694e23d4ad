"""Keeps in each group's record how it has changed since its verdict, since the record drops its older ranges.

The log of decisions stays the truth. Whatever a record has yet to learn, the queue works out by the same code.
"""

import asyncio
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import filterfalse

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.decisions import Decisions, Ruling
from shoal.casework.keeping import Keeping
from shoal.casework.made.answers import is_made
from shoal.casework.made.groups import MadeGroups
from shoal.casework.member_list import MemberList
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.casework.queue.changes import SinceVerdict
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.standing import CoveringVerdict
from shoal.casework.verdicts.store import VerdictStore
from shoal.refresh.archive.entries import Head
from shoal.refresh.groups.record import GroupSummary, RulingSummary
from shoal.refresh.service import Results
from shoal.runtime.tasks import keep_trying, or_none

PAUSE_S, LONGEST_PAUSE_S = 1.0, 60.0

Rulings = dict[str, RulingSummary | None]


class RecordedRulings:
    def __init__(
        self, results: Results, groups: MadeGroups, verdicts: VerdictStore, decisions: Decisions, keeping: Keeping
    ) -> None:
        self._verdicts, self._decisions, self._keeping = verdicts, decisions, keeping
        self._archive, self._recall, self._filing = results.archive, groups, results.filing

    async def summaries(self, head: Head) -> dict[str, GroupSummary]:
        """Of every retained group, with each verdict that was given before this call."""
        summaries = await self._recall.summaries(head)
        news = await self._news(head, summaries)
        return summaries | {id: replace(summaries[id], ruling=ruling) for id, ruling in news.items()}

    async def keep_filing(self) -> None:
        """On the node that files versions, after it has done so."""
        seen, filed = 0, (0, 0)
        while True:
            await self._filing.caught_up.after(seen)
            seen = self._filing.caught_up.count
            filed = await keep_trying(partial(self._file, filed), "file the verdicts", LONGEST_PAUSE_S)
            await asyncio.sleep(PAUSE_S)

    async def _file(self, last: tuple[int, int]) -> tuple[int, int]:
        """Returns the generation of the records and the position of the log that it has gone through."""
        files = await self._archive.groups.storage.fresh()
        if not (files and self._filing.is_ours):
            return 0, 0
        position = await self._verdicts.read(lambda book, _: book.position)
        if files.has_verdicts and ((files.generation, position) == last or not (position or last[1])):
            return last
        _, summaries = await self._archive.groups.summaries()
        if not files.has_verdicts and (
            lost := await self._verdicts.read(lambda book, _: {*book.groups} - {*summaries})
        ):
            await self._recover(sorted(lost))
            _, summaries = await self._archive.groups.summaries()
        await self._filing.file_verdicts(await self._news(await self._archive.fresh_head(), summaries), files)
        return files.generation, position

    async def _recover(self, groups: Sequence[str]) -> None:
        """A ruled group whose record was lost with all its disks is known again by the members of its last case."""
        for id in filterfalse(is_made, groups):
            if case := await or_none(self._keeping.read(id, lambda _: True)):
                await self._archive.ruled.note(case.report, case.report.groups[0])
        await self._filing.catch_up()

    async def _news(self, head: Head, summaries: Mapping[str, GroupSummary]) -> Rulings:
        """For the groups that have changed since they were last compared with their verdicts, or whose covers have."""
        allowlist = await self._decisions.allowlist()
        listed, allowlisted = xxhash.xxh32_intdigest(msgspec.json.encode(allowlist.entries)), Allowlisted(allowlist)
        news, changed = await self._verdicts.read(lambda book, _: _stale(book, summaries, listed))
        records = await self._recall.records(head, (), changed) if changed else {}

        def compared(id: str) -> RulingSummary:
            given, ruling, member_list = changed[id]
            if id not in records:
                return given
            given = replace(given, as_of=records[id].summary.version)
            return SinceVerdict(ruling, member_list, allowlisted).compared(given, records[id])

        return news | await asyncio.to_thread(lambda: {id: compared(id) for id in changed})


def _stale(
    book: Book, summaries: Mapping[str, GroupSummary], listed: int
) -> tuple[Rulings, dict[str, tuple[RulingSummary, Ruling, MemberList | None]]]:
    """The news of the groups that need no comparison, and what the others are to be compared with."""
    news, changed = Rulings(), dict[str, tuple[RulingSummary, Ruling, MemberList | None]]()
    for id, summary in summaries.items():
        if (verdict := book.standing.verdict(id)) is None:
            news |= {id: None} if summary.ruling else {}
            continue
        inputs = _inputs(summary, listed, verdict)
        if summary.ruling and (summary.ruling.as_of, summary.ruling.inputs) == (summary.version, inputs):
            continue
        given = _as_given(ruling := verdict.counted, summary, inputs)
        if _is_on_just(ruling, summary):
            news[id] = given
        else:
            changed[id] = given, ruling, book.member_list(id, verdict)
    return news, changed


def _inputs(summary: GroupSummary, listed: int, verdict: CoveringVerdict) -> int:
    """A hash of all that a comparison depends on."""
    given = verdict.list_id, verdict.ruling.verdict, verdict.ruling.at, len(verdict.cover), len(verdict.left_out)
    inputs: tuple[object, ...] = listed, summary.newest_version, summary.long_version, summary.size, given
    inputs += (verdict.intake.taken,) if verdict.intake else ()
    return xxhash.xxh32_intdigest(msgspec.json.encode(inputs))


def _is_on_just(ruling: Ruling, summary: GroupSummary) -> bool:
    """Whether it was given on the whole group as it still is."""
    basis, shown = ruling.basis, ruling.member_list
    is_same_result = basis and (basis.version or 0, basis.end) == (summary.version, summary.last_seen)
    return bool(is_same_result and (not shown or shown.members + shown.excepted - shown.earlier >= summary.size))


def _as_given(ruling: Ruling, summary: GroupSummary, inputs: int) -> RulingSummary:
    assert ruling.verdict
    end = ruling.basis.end if ruling.basis else 0
    return RulingSummary(
        ruling.verdict,
        ruling.by,
        ruling.at,
        end,
        summary.version,
        inputs,
        needs_review=bool(ruling.needs_review),
        is_capped=bool(ruling.newcomers and ruling.newcomers.ended == "cap"),
    )
