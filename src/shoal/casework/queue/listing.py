"""Puts the queue together from the groups' summaries, the claims, the allowlist and the benign rules."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from shoal.casework.decisions import Allowlist, BadDecision, Conflict, Decisions
from shoal.casework.made.groups import MadeGroups
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.casework.queue.answers import QueuePage, QueueRow, Related
from shoal.casework.queue.claims import Claimed, Claims
from shoal.casework.queue.pools import PooledRows
from shoal.casework.queue.related import Relations
from shoal.casework.queue.rows import QueueFilter, WholeQueue
from shoal.casework.queue.rulings import RecordedRulings
from shoal.casework.report import FEWEST_SHOWN
from shoal.casework.rules.service import BenignRules
from shoal.detector.findings import Group
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import MOST_UNFILED
from shoal.refresh.groups.record import GroupRecord, GroupSummary, with_founding_names
from shoal.refresh.result import Result
from shoal.refresh.service import Results
from shoal.runtime.tasks import or_none

RECORDS_AT_ONCE = 1000


class GroupQueue:
    def __init__(
        self,
        results: Results,
        groups: MadeGroups,
        rulings: RecordedRulings,
        decisions: Decisions,
        claims: Claims,
        rules: BenignRules,
    ) -> None:
        self._archive, self._recall, self._filing = results.archive, groups, results.filing
        self._rulings, self._decisions, self.claims, self._rules = rulings, decisions, claims, rules

    async def require(self) -> None:
        if not await self._filing.has_begun():
            raise Conflict("there is no queue until the upgrade is finished; see `shoal upgrade`")

    async def whole(self) -> WholeQueue:
        every, pooled = await self._with_every_part()

        def settled() -> WholeQueue:
            gone = pooled.taken_in() - every.claims.keys()
            resting = {id for id, each in every.groups.items() if each.parts and not each.ruling and pooled.rests(each)}
            return every._replace(groups={id: it for id, it in every.groups.items() if id not in gone}, resting=resting)

        return await asyncio.to_thread(settled)

    async def resting_in(self, result: Result) -> set[str]:
        """The pools of a result that have no verdict, and need none."""
        if not (pools := [each for each in result.groups if result.tracking[each.id].parts]):
            return set()
        every, pooled = await self._with_every_part()
        unruled = (each for each in pools if not (each.id in every.groups and every.groups[each.id].ruling))
        standings = {id: each.standing for id, each in every.groups.items()}
        shown = (GroupSummary(each.id, standing=standings.get(each.id)).showing(each, result) for each in unruled)
        return {each.id for each in shown if pooled.rests(each)}

    async def _with_every_part(self) -> tuple[WholeQueue, PooledRows]:
        await self.require()
        head, _, allowlist, files = await asyncio.gather(
            self._archive.fresh_head(),
            self._archive.long.fresh_head(),
            self._decisions.allowlist(),
            self._archive.groups.storage.fresh(),
        )
        groups, listed, claims, same, _ = await asyncio.gather(
            self._rulings.summaries(head),
            self._listed(head, allowlist),
            self.claims.read(),
            self._archive.restored.read(),
            self._rules.hiding.read_newest(),
        )
        shown = await asyncio.to_thread(_less_allowlist, groups, listed, allowlist)
        shown, hidden = await asyncio.to_thread(self._rules.hiding.rows, shown, files, same)
        every = WholeQueue(shown, claims, hidden, head.oldest, len(groups) - len(shown), _unread(self._archive, head))
        return every, PooledRows(shown, hidden, same)

    async def page(self, asked: QueueFilter) -> QueuePage:
        whole, same = await asyncio.gather(self.whole(), self._archive.restored.read())
        page = await asyncio.to_thread(whole.page, replace(asked, group=tuple(map(same.current, asked.group))))
        makings = await self._recall.makings([row.id for row in page.groups])
        for row in page.groups:
            row.made = makings.get(row.id, UNSET)
        if asked.full:
            await self._add_members(page.groups)
        return page

    async def records(self, groups: Sequence[str]) -> Mapping[str, GroupRecord]:
        return await self._recall.records(self._archive.head, (), groups) if groups else {}

    async def claim(self, groups: Sequence[str], by: str, *, take_over: bool, call: str | None = None) -> Claimed:
        await self.require()
        records = await self._recall.records(await self._archive.fresh_head(), (), groups)
        ids = list(map((await self._archive.restored.read()).current, groups))
        if unknown := [id for id in ids if id not in records]:
            raise BadDecision(f"nothing was changed: the queue has no group {unknown[0]}")
        return await self.claims.claim(ids, by, take_over=take_over, call=call)

    async def related(self, result: Result, groups: Iterable[Group] | None = None) -> dict[str, list[Related]]:
        """By the ids of a result's groups. Raises RetryLater if the records cannot be read."""
        if not await self._archive.groups.is_in_use():
            return {}
        every = await self._rulings.summaries(await self._archive.fresh_head())

        def summary_of(group: Group) -> GroupSummary:
            first_seen = every[group.id].first_seen if group.id in every else result.end
            return GroupSummary(group.id, first_seen).showing(group, result)

        def related() -> dict[str, list[Related]]:
            wanted = list(map(summary_of, result.groups if groups is None else groups))
            relations = Relations(every.values(), wanted, self._archive.head.oldest)
            return {each.id: relations.of(each) for each in wanted}

        return await asyncio.to_thread(related)

    async def long_members(self, groups: Sequence[str]) -> dict[str, set[str]]:
        """By current id, those whom only a long result has. There are none while the records cannot be read."""
        allowlisted = Allowlisted(await self._decisions.allowlist())
        records = await or_none(self._recall.records(await self._archive.fresh_head(), (), groups)) or {}
        return await asyncio.to_thread(lambda: {id: _long_members(each, allowlisted) for id, each in records.items()})

    async def _listed(self, head: Head, allowlist: Allowlist) -> Iterable[GroupRecord]:
        """The records that may have an allowlisted member."""
        names = await asyncio.to_thread(lambda: with_founding_names(allowlist.users))
        return (await self._recall.records(head, names, ())).values() if names else ()

    async def _add_members(self, rows: Sequence[QueueRow]) -> None:
        """A record may have changed since its row was made, so it also gives the row what its version shows."""
        allowlisted = Allowlisted(await self._decisions.allowlist())

        def add(some: Iterable[QueueRow], records: Mapping[str, GroupRecord]) -> None:
            for row in some:
                row.members = []
                if record := records.get(row.id):
                    last, group = max(record.known.appearances), record.summary
                    row.members = sorted(record.known.roster(last) - allowlisted.among(record.known))
                    row.long_members = sorted(_long_members(record, allowlisted)) or UNSET
                    row.last_seen, row.version = last.end, row.version and last.version
                    row.score, row.pattern, row.probability = group.score, group.pattern, group.probability
                    row.keywords, row.rooms = group.keywords, group.rooms
                row.size = len(row.members)

        for some in (rows[first : first + RECORDS_AT_ONCE] for first in range(0, len(rows), RECORDS_AT_ONCE)):
            records = await self.records([row.id for row in some])
            await asyncio.to_thread(add, some, records)


def _long_members(record: GroupRecord, allowlisted: Allowlisted) -> set[str]:
    if not (record.summary.long_version and record.other):
        return set()
    long, periods = record.other.known, record.known
    return long.roster(max(long.appearances)) - periods.members.keys() - allowlisted.among(long)


def _less_allowlist(
    groups: Mapping[str, GroupSummary], listed: Iterable[GroupRecord], allowlist: Allowlist
) -> dict[str, GroupSummary]:
    shown, allowlisted = dict(groups), Allowlisted(allowlist)
    for record in listed:
        if record.id in shown and (hidden := allowlisted.among(record.known)):
            shown[record.id] = replace(shown[record.id], size=record.summary.size - len(hidden))
            if shown[record.id].size < FEWEST_SHOWN:
                del shown[record.id]
    return shown


def _unread(archive: Archive, head: Head) -> list[int]:
    if (files := archive.groups.storage.files) is None:
        return []
    lacking = files.filed.lacking(head)
    long = filter(files.filed.has_reached, files.filed.lacking(archive.long.head))
    return sorted({*lacking[:-MOST_UNFILED], *(each for each in lacking if each <= files.filed.through), *long})
