"""Keeps each group's standing verdict in its record, so that the queue need not read every verdict there is.

The ledger stays the truth. Whatever a record has yet to learn, the queue works out by the same code.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from functools import partial

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.decisions import Decisions, Ruling
from shoal.casework.keeping import Keeping
from shoal.casework.member_lists import MemberLists
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.casework.queue.changes import SinceVerdict
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import Head
from shoal.refresh.groups.markers import STAMP, UNFILED, group_marked
from shoal.refresh.groups.record import GroupSummary, RulingSummary
from shoal.refresh.service import Results
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import keep_trying, or_none, together

PAUSE_S, LONGEST_PAUSE_S = 1.0, 60.0
UNKNOWN = -1  # in place of a version, so that the verdict is compared again

Rulings = dict[str, RulingSummary | None]


class RecordedRulings:
    def __init__(
        self, ledger: Ledger, results: Results, decisions: Decisions, member_lists: MemberLists, keeping: Keeping
    ) -> None:
        self._ledger, self._decisions, self._member_lists, self._keeping = ledger, decisions, member_lists, keeping
        self._archive, self._recall, self._filing = results.archive, results.recall, results.filing

    async def summaries(self, head: Head) -> dict[str, GroupSummary]:
        """Of every retained group, with each verdict that was given before this call."""
        marked = await self._marked(await self._markers())  # first, since a marker goes once the record has learnt
        summaries = await self._recall.summaries(head)
        news = await self._news(head, summaries, marked)
        return summaries | {id: replace(summaries[id], ruling=ruling) for id, ruling in news.items()}

    async def keep_filing(self) -> None:
        """On the node that files versions, after it has done so."""
        seen = generation = 0
        while True:
            await self._filing.caught_up.after(seen)
            seen = self._filing.caught_up.count
            generation = await keep_trying(partial(self._file, generation), "file the verdicts", LONGEST_PAUSE_S)
            await asyncio.sleep(PAUSE_S)

    async def _file(self, last_generation: int) -> int:
        """Returns the generation of the records that it has gone through."""
        markers, files = await self._markers(), await self._archive.groups.storage.fresh()
        if not (files and self._filing.is_ours):
            return 0
        is_settled = files.has_verdicts and not markers
        if is_settled and (files.generation == last_generation or not await self._ledger.get(STAMP)):
            return files.generation
        marked, (_, summaries) = await self._marked(markers), await self._archive.groups.summaries()
        if not files.has_verdicts and (unknown := sorted(marked - summaries.keys())):
            await self._recover(unknown)
            _, summaries = await self._archive.groups.summaries()
        news = await self._news(await self._archive.fresh_head(), summaries, marked)
        await self._filing.file_verdicts(news, files)
        same = await self._archive.restored.read()
        for key in markers:
            if same.current(group_marked(key)) in summaries:  # or its record is still to come
                await self._ledger.delete(key, f"{key} ")
        return files.generation

    async def _recover(self, groups: Sequence[str]) -> None:
        """A ruled group whose record was lost with all its disks is known again by the members of its last case."""
        for id in groups:
            if case := await or_none(self._keeping.read(id, lambda _: True)):
                await self._archive.ruled.note(case.report, case.report.groups[0])
        await self._filing.catch_up()

    async def _markers(self) -> list[str]:
        return list(await self._ledger.scan(UNFILED, UNFILED + "~"))

    async def _marked(self, markers: Sequence[str]) -> set[str]:
        """The current ids of the groups whose records may not have their standing verdicts."""
        files, same = await asyncio.gather(self._archive.groups.storage.fresh(), self._archive.restored.read())
        if files and files.has_verdicts:
            return {same.current(group_marked(key)) for key in markers}
        return {each.current_id for each in await self._decisions.verdicts()}

    async def _news(self, head: Head, summaries: Mapping[str, GroupSummary], marked: set[str]) -> Rulings:
        """For the marked groups, and those that have changed since their verdict was last compared with them."""
        allowlist = await self._decisions.allowlist()
        listed = xxhash.xxh32_intdigest(msgspec.json.encode(allowlist.entries))
        is_trusted = (files := self._archive.groups.storage.files) and files.has_verdicts
        ruled = (each for each in summaries.values() if each.ruling)
        stale = await asyncio.to_thread(
            lambda: {each.id for each in ruled if not is_trusted or _is_stale(each, listed)}
        )
        news: Rulings = dict.fromkeys(ids := sorted(stale | marked.intersection(summaries)))
        standing = {each.group: each.standing for each in await self._decisions.verdicts_of(ids) if each.standing}
        changed = [id for id, ruling in standing.items() if not _is_on_just(ruling, summaries[id])]
        plain = {id: _as_given(ruling, summaries[id], listed) for id, ruling in standing.items()}
        if not changed:
            return news | plain
        records, find = await asyncio.gather(
            self._recall.records(head, (), changed), self._member_lists.finder(changed)
        )

        allowlisted = Allowlisted(allowlist)

        async def compare(id: str) -> tuple[str, RulingSummary]:
            member_list, given = None, replace(plain[id], as_of=UNKNOWN)
            with contextlib.suppress(RetryLater):
                member_list, given = await find(id, standing[id]), replace(given, as_of=records[id].summary.version)
            since = SinceVerdict(standing[id], member_list, allowlisted)
            return id, await asyncio.to_thread(since.compared, given, records[id])

        return news | plain | dict(await together(compare(id) for id in changed if id in records))


def _is_stale(summary: GroupSummary, listed: int) -> bool:
    ruling = summary.ruling
    return bool(ruling and (ruling.as_of, ruling.inputs) != (summary.version, _inputs(summary, listed)))


def _inputs(summary: GroupSummary, listed: int) -> int:
    """A hash of all that a comparison depends on, but for the verdict, whose changes have markers."""
    inputs = listed, summary.newest_version, summary.long_version, summary.size
    return xxhash.xxh32_intdigest(msgspec.json.encode(inputs))


def _is_on_just(ruling: Ruling, summary: GroupSummary) -> bool:
    """Whether it was given on the whole group as it still is."""
    basis, shown = ruling.basis, ruling.member_list
    is_same_result = basis and (basis.version or 0, basis.end) == (summary.version, summary.last_seen)
    return bool(is_same_result and (not shown or shown.members + shown.excepted - shown.earlier >= summary.size))


def _as_given(ruling: Ruling, summary: GroupSummary, listed: int) -> RulingSummary:
    assert ruling.verdict
    end = ruling.basis.end if ruling.basis else 0
    return RulingSummary(
        ruling.verdict,
        ruling.by,
        ruling.at,
        end,
        summary.version,
        _inputs(summary, listed),
        needs_review=bool(ruling.needs_review),
    )
