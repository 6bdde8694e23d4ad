"""Answers from the earlier verdicts while the upgrade is unfinished, and then moves them into the log by one write."""

import asyncio
import time
from collections.abc import Hashable, Mapping
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Ruling
from shoal.casework.events.bodies import Overruled, VerdictEvent
from shoal.casework.events.log import Logged, entries_for
from shoal.casework.member_list import MemberList
from shoal.casework.service import Casework
from shoal.casework.term import Term
from shoal.casework.verdicts.book import BanChanges, Book
from shoal.casework.verdicts.entries import LogWrite
from shoal.casework.verdicts.events import verdict_event
from shoal.casework.verdicts.log import Appending, LogState
from shoal.casework.verdicts.reach import members_shown
from shoal.ledger.interface import Entry
from shoal.ledger.rewriting import rewrite_entries
from shoal.migrations.verdicts.converting import RuledBefore, writes_for
from shoal.migrations.verdicts.lists import Pointed, StoredLists
from shoal.migrations.verdicts.parting import Parting
from shoal.migrations.verdicts.rulings import (
    BASES,
    UNFILED,
    VERDICTS,
    StoredRulings,
    VerdictChange,
    change_in,
    decode_rulings,
    event_without,
    merged,
    read_entries,
    stored_under,
)
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.service import Refresher
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import few_at_a_time, or_none
from shoal.windows.erasures import Erased, due_step
from shoal.windows.keeper import Keeper

IMPORT = "log-verdicts"
READS_AT_ONCE = 4
PUBLISHED_WITHIN_S = 60


class StoredVerdicts:
    """Implements `EarlierVerdicts`. Nodes of 0.6.0 go on writing these entries until the upgrade is finished."""

    def __init__(self, keeper: Keeper, refresher: Refresher, casework: Casework) -> None:
        self._ledger, self._calendar, self._refresher, self._casework = (
            keeper.ledger,
            keeper.calendar,
            refresher,
            casework,
        )
        self._restored = refresher.archive.restored
        self._lists, self._building = StoredLists(keeper, self._restored, casework.cases), asyncio.Lock()
        self._built: tuple[Hashable, Book] | None = None
        self._told = 0  # the step of the last erasure that ban tools know of

    @property
    def is_pending(self) -> bool:
        return self._calendar.page.awaits(IMPORT)

    def forget(self) -> None:
        self._built = None
        self._lists.forget()

    async def book(self) -> Book:
        async with self._building:
            entries, same, stored = (
                await read_entries(self._ledger),
                await self._restored.read(),
                await self._lists.by_group(),
            )
            digests = tuple(pointer.digest for some in stored.values() for pointer, _ in some) if entries else ()
            inputs = tuple(entries.items()), frozenset(same.stop_gaps), digests
            if not self._built or self._built[0] != inputs:
                writes = await self._writes(entries, same, stored)
                self._built = inputs, await asyncio.to_thread(_book_of, writes, same)
            return self._built[1]

    async def import_all(self) -> None:
        """It sends no event. The lists stay with the cases, since an event that is still owed may need one."""

        async def plan() -> tuple[LogState, Appending[None]]:
            if (state := await log.read(lambda _, state: state)).revision:
                return state, Appending(None)
            if (await self._calendar.refresh()).is_erasing:
                raise RetryLater("an erasure is under way")
            await Parting(self._ledger, self._refresher, self._casework.history, self._lists).part_all()
            writes = await self._writes(
                await read_entries(self._ledger), await self._restored.read(), await self._lists.by_group()
            )
            return state, Appending(None, writes, last.sequence if (last := writes[-1].entry) else 0)

        log = self._casework.verdicts.log
        await log.append(plan, self._casework.verdicts.erasures_ended)
        for prefix in (VERDICTS, BASES, UNFILED):
            await self._ledger.delete(prefix, prefix + "~")
        self._casework.verdicts.forget()

    async def _writes(
        self, entries: Mapping[str, Entry], same: SameGroups, stored: Mapping[str, list[Pointed]]
    ) -> list[LogWrite]:
        """Verdicts that still stand under several of a group's ids stay there, and the log then joins them."""

        async def read(group: str) -> list[RuledBefore]:
            own, found = stored_under(same.ids_of(group), entries), list[RuledBefore]()
            standing = [each.rulings[-1] for each in own if each.rulings[-1].verdict]
            has_rivals = not all(_is_same(each, standing[0]) for each in standing)
            for id, ids in [(each.group, SameGroups({})) for each in own] if has_rivals else [(group, same)]:
                verdicts, listed = merged(id, ids, entries), partial(self._with_list, group, stored.get(group, []))
                rulings = [await listed(each, is_standing=each is verdicts.standing) for each in verdicts.rulings]
                calls = [f"{each.group}/{call}" for each in own for call in each.calls or ()]
                found.append(RuledBefore(id, rulings, verdicts.revision, calls))
            return found

        groups = {same.current(key.removeprefix(VERDICTS)) for key in entries if key.startswith(VERDICTS)}
        found = [each for some in await few_at_a_time(read, groups, READS_AT_ONCE) for each in some]
        values = (each.value for key, each in entries.items() if key.startswith(VERDICTS))
        last = max((decode_rulings(value).sequence or 0 for value in values), default=0)
        found.sort(key=lambda each: (each.revision, each.group))
        return await asyncio.to_thread(writes_for, found, last, self._calendar.settings.retain_s)

    async def _with_list(
        self, group: str, stored: list[Pointed], ruling: Ruling, *, is_standing: bool
    ) -> tuple[Ruling, MemberList | None]:
        """The first releases stored neither a basis nor a case, so a standing verdict then goes by its version."""
        if not ruling.verdict:
            return ruling, None
        member_list, keeping, basis = await self._lists.find(ruling, stored), self._casework.keeping, ruling.basis
        if is_standing and not (member_list or ruling.member_list):
            finding = keeping.in_version(basis.version or 0, group) if basis else keeping.newest(group, by=ruling.at)
            if found := await finding:
                ruling = replace(ruling, basis=basis or Basis.of(*found))
                members = members_shown(*found, await self._casework.decisions.allowlist())
                if not basis:
                    members = await self._in_every_version_shown(group, ruling.at, members)
                if members and self._lists.may_have_shown(ruling):
                    member_list = MemberList.of(found[0], replace(found[1], members=members))
        return await self._with_links(ruling, stored) if is_standing else ruling, member_list

    async def _in_every_version_shown(self, group: str, at: float, members: list[str]) -> list[str]:
        """Those who are in each version that the analyst may have had, since no version says when it was published.

        Those are of the last range that was surely out, and of any that had ended since. In a replay they are all.
        """
        look_up = partial(self._casework.history.look_up, Term("group", group))
        matches = (page := await look_up()).matches
        while page.next:
            matches += (page := await look_up(page.next)).matches
        versions = {each.result.version: each.result.end for each in matches}
        if self._calendar.settings.clock is None:
            oldest = max((end for end in versions.values() if end <= at - PUBLISHED_WITHIN_S), default=0)
            versions = {version: end for version, end in versions.items() if oldest <= end <= at}
        left = set(members)
        for version in sorted(versions):
            if found := await self._casework.keeping.in_version(version, group):
                left.intersection_update(found[1].members)
        return [name for name in members if name in left]

    async def _with_links(self, ruling: Ruling, stored: list[Pointed]) -> Ruling:
        """A benign verdict covers the links in its case that its keywords do not show, which 0.5.0 did not note."""
        if not (ruling.verdict == "benign" and (basis := ruling.basis) and basis.keys.links and not basis.also_links):
            return ruling
        cases = [pointer for pointer, kept in stored if not pointer.member_list and kept.is_of_range(basis)]
        if not (cases and (case := await or_none(self._casework.cases.read(cases[-1])))):
            return ruling
        posts = [(each.user, each.text) for each in case.messages or ()]
        return replace(ruling, basis=await asyncio.to_thread(basis.with_links_in, posts))

    async def event(self, logged: Logged) -> VerdictEvent | None:
        """Those releases did not note who joined or left the ban list."""
        if not (change := change_in(logged)):
            return None
        stored = await self._lists.of_group(logged.subject)
        ruling, listed = await self._with_list(logged.subject, stored, change.ruling, is_standing=True)
        event = verdict_event(logged, change.sequence, change.other_ids, ruling, listed, BanChanges([], [], [], []))
        event.by, event.at = change.by, change.at
        if change.overruled:
            before = await or_none(self._lists.find(change.overruled, stored))
            event.overruled = Overruled(change.overruled.verdict, before.covered if before else None)
        if not self.is_pending:
            self._lists.forget()
        return event

    async def is_owed(self, group: str) -> bool:
        if not any(pointer.member_list for pointer, _ in await self._lists.of_group(group)):
            return False
        return not (await self._casework.events.owed_subjects()).isdisjoint((await self._restored.read()).ids_of(group))

    async def erase(self, erased: Erased) -> None:
        def rewritten(_: str, value: bytes) -> bytes:
            stored = decode_rulings(value)
            rulings = [each.without(erased) for each in stored.rulings]
            return value if rulings == stored.rulings else msgspec.json.encode(replace(stored, rulings=rulings))

        await rewrite_entries(self._ledger, VERDICTS, rewritten)
        await self._casework.events.rewrite(partial(event_without, erased=erased))

    async def tell_of_erasures(self) -> None:
        """As 0.6.0 does. A ruling counts those whom its last event had, so it shows which lists have shrunk since."""
        page = await self._calendar.refresh()
        if page.is_erasing or page.erasure_step <= max(self._told, await due_step(self._ledger)):
            return
        entries, same, stored = (
            await read_entries(self._ledger),
            await self._restored.read(),
            await self._lists.by_group(),
        )
        for entry in (entry for key, entry in entries.items() if key.startswith(VERDICTS)):
            own = decode_rulings(entry.value)
            group, last = same.current(own.group), own.rulings[-1]
            is_standing = last.verdict and _is_same(last, merged(group, same, entries).rulings[-1])
            listed, size = await self._lists.find(last, stored[group]) if is_standing else None, last.member_list
            if listed and size and (left := sum(not each.is_excepted for each in listed.people)) < size.members:
                await self._restate(own, entry.revision, replace(last, member_list=replace(size, members=left)), same)
        self._told = page.erasure_step

    async def _restate(self, own: StoredRulings, revision: int, ruling: Ruling, same: SameGroups) -> None:
        sequence, group = max(int(1000 * time.time()), (own.sequence or 0) + 1), same.current(own.group)
        change = VerdictChange(sequence, ruling, None, ruling.by, ruling.at, sorted({*same.ids_of(group)} - {group}))
        value = msgspec.json.encode(replace(own, rulings=[*own.rulings[:-1], ruling], sequence=sequence))
        also = entries_for([change.logged("verdict.given", group)])
        if not await self._ledger.swap(VERDICTS + own.group, revision, value, also):
            raise RetryLater("somebody has ruled on the group meanwhile")


def _is_same(ours: Ruling, theirs: Ruling) -> bool:
    """One of them may have got its basis afterwards."""
    return replace(ours, basis=theirs.basis) == theirs


def _book_of(writes: list[LogWrite], same: SameGroups) -> Book:
    (book := Book()).apply(writes)
    while join := book.unjoined(same):
        book.apply([LogWrite(replace(join, sequence=book.standing.sequence + 1), [], writes[-1].numbered)])
    return book
