"""One node's part in casework, wired together."""

import asyncio
import contextlib
import math
from collections import OrderedDict
from collections.abc import Callable, Container, Hashable
from functools import partial
from pathlib import Path

import msgspec
from msgspec import UNSET
from msgspec.structs import asdict, replace

from shoal.casework.case import CaseFile, Origin
from shoal.casework.case_index import keep_indexing
from shoal.casework.case_search import CaseSearch
from shoal.casework.case_store import CaseCatalog, CaseStore
from shoal.casework.decisions import Allowlist, AllowlistChange, ChangedAllowlist, Decisions, Meant
from shoal.casework.events.erasures import tell_of_erasures
from shoal.casework.events.log import EVENTS_LEVEL, EventLog
from shoal.casework.events.webhooks import Webhooks
from shoal.casework.excerpts import Excerpts
from shoal.casework.filters import Filter, Filtered
from shoal.casework.freeings import FreeingsKeeper
from shoal.casework.history import PAGE_VERSIONS, History, Match, Matches
from shoal.casework.ids.upkeep import keep_up_with_ids
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.member_lists import MemberLists
from shoal.casework.names import Names
from shoal.casework.nicks import Nicks
from shoal.casework.queue.bulk import BulkRuling
from shoal.casework.queue.claims import Claims
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.queue.rulings import RecordedRulings
from shoal.casework.readings import room_readings
from shoal.casework.remembered import RememberedNames
from shoal.casework.report import Report, report_of, with_covers, with_rules
from shoal.casework.rules.service import BenignRules
from shoal.casework.search import Search, Term
from shoal.casework.sightings import SightingLog
from shoal.casework.thinning import Thinning
from shoal.casework.watches.service import Watches
from shoal.identity.names import as_shown, former_holder, founding_name, held_until
from shoal.records.record import stable_hash
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.refresh.service import Refresher
from shoal.runtime.duties import Duties
from shoal.runtime.network import Handlers
from shoal.runtime.tasks import or_none, together
from shoal.windows.erasures import Erased
from shoal.windows.keeper import Keeper

MOST_QUERIES_KEPT = 4
MOST_SEARCHED = 8


class Casework:
    def __init__(self, keeper: Keeper, refresher: Refresher, folder: Path, wall: Callable[[], float]) -> None:
        storage = keeper.name, keeper.calendar, keeper.network, keeper.objects, keeper.seals, keeper.sealer
        self.excerpts = excerpts = Excerpts(*storage, refresher.reader, refresher.tables, refresher.segments)
        self._search = Search(keeper.name, keeper.calendar, keeper.network, keeper.disk, refresher.archive)
        self.sightings = SightingLog(keeper.name, keeper.calendar, keeper.network, folder / "sightings")
        self.inquiry = Inquiry(excerpts, self.sightings, keeper.calendar)
        self.nicks = Nicks(
            keeper.name, keeper.calendar, keeper.network, keeper.objects, refresher.segments, keeper.member
        )
        self.names = Names(keeper.calendar, excerpts, self.nicks, refresher.archive)
        self.decisions = Decisions(keeper.ledger, refresher.archive.restored, wall, self.logs_events)
        self.events = EventLog(keeper.ledger)
        self.webhooks = Webhooks(keeper.ledger, refresher.archive, self.events)
        self.history = History(refresher.archive, refresher.recall, self._search, self.names)
        self.cases = store = CaseStore(keeper.ledger, keeper.calendar, keeper.objects)
        self._freeings = FreeingsKeeper(
            keeper.calendar,
            keeper.ledger,
            refresher.archive,
            self.names,
            self.decisions,
            RememberedNames(refresher.archive, refresher.recall, store),
        )
        self._case_search = CaseSearch(store, refresher.archive.groups)
        self.member_lists = member_lists = MemberLists(
            keeper.calendar, self.decisions, refresher.archive, refresher.recall, store, keeper.network, wall
        )
        refresher.recall.stand_ins.append(member_lists.as_known)
        known = keeper.calendar, self.decisions, self.history, refresher.archive, refresher.recall, refresher.filing
        self.keeping = Keeping(*known, store, member_lists, wall, self._case_of, self.query, self.inquiry)
        self.rules = BenignRules(keeper, refresher.archive, self.inquiry, self.decisions, self.keeping, wall)
        self.watches = Watches(keeper, refresher, self.excerpts, wall)
        claims = Claims(keeper.ledger, refresher.archive.restored, wall)
        self._rulings = RecordedRulings(keeper.ledger, refresher, self.decisions, member_lists, self.keeping)
        self.queue = GroupQueue(refresher, self._rulings, self.decisions, claims, self.rules)
        self.bulk = BulkRuling(self.keeping, self.decisions, member_lists, store, claims)
        self._thinning = Thinning(keeper.calendar, refresher, self.decisions, self.webhooks, self.keeping)
        self.catalog = CaseCatalog(keeper.ledger)
        keeper.storage.catalogs.append(self.catalog)
        self._name, self._calendar = keeper.name, keeper.calendar
        self.handlers: Handlers = (
            excerpts.handlers | self._search.handlers | self.sightings.handlers | self.nicks.handlers
        )
        self.handlers |= self.watches.handlers
        self._refresher, self._wall, self._now = refresher, wall, keeper.liveness.now
        self._answers, self.also_forget = OrderedDict[Hashable, Result](), list[Callable[[], None]]()

    def duties(self) -> Duties:
        return {
            "write the sightings": self.sightings.keep_writing,
            "index the results": self._search.keep_ready,
            "drop the interim versions": self._thinning.keep_up,
            "file the verdicts": self._rulings.keep_filing,
            "sort out verdicts when ids change": partial(
                keep_up_with_ids, self._refresher, self.history, self.decisions, self.member_lists
            ),
            "index the kept cases": partial(keep_indexing, self.cases, self._refresher.filing),
            **self.rules.duties(),
            **self.watches.duties(),
            "tell ban tools of erasures": partial(
                tell_of_erasures, self._name, self._calendar, self.webhooks, self.decisions, self.member_lists
            ),
            "keep the cases": partial(self.keeping.keep_up, self._name),
            "follow the renames of ruled members": partial(self.member_lists.keep_up, self._name),
            "note which names were freed": partial(self._freeings.keep_up, self._name),
        }

    def forget(self, held: Container[str]) -> None:
        """Drops what it has in memory from before an erasure, but for the indexes of the objects that are `held`."""
        self._answers.clear()
        self._refresher.queries.forget()
        self.inquiry.forget()
        self._case_search.forget()
        self.member_lists.forget()
        self._search.forget_all_but(held)
        for forget in self.also_forget:
            forget()

    async def erase(self, erased: Erased) -> None:
        """Takes people out of all that analysts have put in the ledger."""
        for each in (self.decisions, self.rules.book, self.watches.book):
            await each.erase(erased)

    async def logs_events(self) -> bool:
        """It asks the ledger before it says no, since another node may have finished the upgrade just now."""
        return self._calendar.page.level >= EVENTS_LEVEL or (await self._calendar.refresh()).level >= EVENTS_LEVEL

    async def id_in(self, result: Result, group: str) -> str:
        """The id that this result has for the group, which differs if one of them is a stop-gap."""
        present = {each.id for each in result.groups}
        ids = () if group in present else (await self._refresher.archive.restored.read()).ids_of(group)
        return next((id for id in ids if id in present), group)

    async def report(self, result: Result, only: str | None) -> Report:
        allowlist = await self.decisions.allowlist()
        verdicts = await self.decisions.verdicts_of([only] if only else sorted(group.id for group in result.groups))
        report = await asyncio.to_thread(report_of, result, allowlist, verdicts, only)
        if result.version:
            report = with_rules(report, (await self.rules.hiding_in(result.version).read(result.version)).rule_for)
        member_lists = await self.member_lists.standing(
            each for each in verdicts if each.group in (report.verdicts or {})
        )
        return await asyncio.to_thread(with_covers, report, member_lists) if report.verdicts else report

    async def ruled(self, match: Match) -> str:
        """Whether the group's verdict covers the member who was looked up."""
        if result := await self._refresher.archive.result(match.result.version):
            cover = ((await self.report(result, match.group)).covers or {}).get(match.group)
            return cover.by_member.get(match.member or "", "no") if cover else "no"
        return "unknown"

    async def filtered(self, report: Report, by: Filter) -> Report:
        if by == Filter():
            return report
        if by.in_room and not (report.rooms and by.in_room in report.rooms):
            by = replace(by, in_room=await self._room_meant(report, by.in_room))
        in_room, has_expired = {group.id for group in report.groups if by.in_room in group.rooms}, False
        if by.in_room and (not report.rooms or by.in_room in report.rooms):
            try:
                in_room |= await self.inquiry.groups_in(report, by.in_room)
            except NotRetained:
                has_expired = True
        verdicts: dict[str, str | None] = dict.fromkeys(report.by_rule or (), "hidden")
        verdicts |= {id: ruling.verdict for id, ruling in (report.verdicts or {}).items()}
        partial = {id for id, cover in (report.covers or {}).items() if cover.unseen}
        groups = by.passed(report, verdicts, partial, in_room, await self._members_known_as(by.user, report.end))
        covers = {group.id: report.covers[group.id] for group in groups if report.covers and group.id in report.covers}
        filtered = Filtered(by, len(report.groups) - len(groups), has_expired)
        return replace(report, groups=groups, covers=covers or UNSET, filter=filtered)

    async def _room_meant(self, report: Report, typed: str) -> str:
        """Another spelling of one of the groups' busiest rooms, unless some group was in a room of just that name."""
        busiest = {room for group in report.groups for room in group.rooms}
        meant = next(filter(busiest.__contains__, room_readings(typed)), typed)
        with contextlib.suppress(NotRetained):
            if meant != typed and await self.inquiry.groups_in(report, typed):
                return typed
        return meant

    async def _members_known_as(self, user: str | None, end: int) -> set[str]:
        people = await self.names.people_known_as(as_shown(user)) if user else ()
        return {name for each in people for name in each.labels if each.is_member(name, end)}

    async def look_up(self, term: Term, before: int | None, limit: int) -> Matches:
        people = await self.history.people_of(term)
        found = await self.history.look_up(term, before, limit, people)
        found = replace(found, searched=max(found.searched - await self.history.dropped(before, limit), 0))
        if before:
            return found
        long = await self.history.campaigns(term, people)
        found = replace(found, campaigns=long.matches, unreadable=found.unreadable + long.unreadable)
        if term.kind == "user":
            cases, unreadable = await self._case_search.with_user(term.name, people or set())
            return replace(found, cases=cases, unreadable_cases=unreadable)
        cases = await self.keeping.listed(term.text if term.kind == "group" else None)
        return replace(found, cases=[case for case in cases if term.kind == "group" or term.is_among(case.keywords)])

    async def has_nothing_on(self, term: Term) -> bool:
        found = await self.look_up(term, None, PAGE_VERSIONS)
        while found.is_empty and found.next:
            found = await self.look_up(term, found.next, PAGE_VERSIONS)
        return found.is_empty

    async def _case_of(self, result: Result, group: str, origin: Origin) -> CaseFile:
        """A group that the allowlist hides altogether is kept with every member, since the verdict is on them.

        Whom the verdict covers is not stored with the case, but added whenever it is read.
        """
        allowlist, verdicts = await self.decisions.allowlist(), [await self.decisions.verdicts_on(group)]
        if not (report := report_of(result, allowlist, verdicts, group)).groups:
            report = report_of(result, Allowlist(), verdicts, group)
        return await self.case(report, origin)

    async def as_last_seen(self, case: CaseFile) -> CaseFile:
        if not (found := await self.keeping.changed_since(case)):
            return case
        if not (report := await self.report(found[0], found[1].id)).groups:
            return case
        origin = Origin(None, report.start, report.end, (), False, Filter())
        return replace(case, origin=origin, allowlisted=[], report=report, evidence=None, messages=None, members_left=0)

    async def case(self, report: Report, origin: Origin) -> CaseFile:
        """Of a report's one group."""
        (group,), rooms = report.groups, origin.rooms or None
        try:
            evidence = await self.inquiry.evidence(report, group, rooms, None)
            messages = await self.inquiry.messages(report, group, rooms)
        except NotRetained:
            evidence, messages = None, None
        hidden = {name for each in report.hidden or () for name in each.members}
        allowlisted = [
            replace(entry, users=users)
            for entry in (await self.decisions.allowlist()).hiding(report.held_since, report.end)
            if (users := sorted(user for user in entry.users if entry.shown_as(user, report.end) in hidden))
        ]
        track, user = report.tracking.get(group.id), as_shown(origin.filter.user or "")
        if not any(user in (name, *report.other_names.get(name, ())) for name in group.members):
            origin = replace(origin, filter=replace(origin.filter, user=None))
        return CaseFile(
            group=group.id,
            made_at=int(self._wall()),
            origin=origin,
            verdicts=await self.decisions.verdicts_on(group.id),
            allowlisted=allowlisted,
            report=replace(report, tracking={group.id: replace(track, left=[])} if track else {}),
            members_left=len(track.left) if track else 0,
            evidence=evidence,
            messages=messages,
        )

    async def change_allowlist(self, asked: AllowlistChange, by: str, call: str | None = None) -> ChangedAllowlist:
        """A name may be listed before it is ever in a group, so one that hides nobody is noted, and not refused."""
        old, adding, now = await self.decisions.allowlist(), set(map(as_shown, asked.add)), self._now()
        again = adding & old.users
        meant = await self._meant(adding, again, now) if adding else {}
        idle = await self._hiding_nobody(set(adding)) if adding else {}
        passed_on = again - {
            name
            for entry in old.entries
            for name in again.intersection(entry.users)
            if entry.means(meant[name].held_since, math.nextafter(now, math.inf))
        }
        nicks = await self._nicks_among({*idle})
        allowlist = await self.decisions.change_allowlist(asked, by, now, passed_on, nicks, meant, call)
        notes = dict.fromkeys(set(map(as_shown, asked.remove)) - old.users, "was not on the allowlist")
        notes |= idle | await self._on_earlier_holders(meant, allowlist, idle)
        return ChangedAllowlist(**asdict(allowlist), notes=dict(sorted(notes.items())))

    async def _meant(self, names: set[str], again: set[str], now: float) -> dict[str, Meant]:
        """The ledger has the freeings of groups' members too, so a new name can be listed while a crew is down."""
        reading = self.names.tenures(names, now)
        tenures = await (reading if again else or_none(reading)) or {}
        freed, life = await self._refresher.archive.freeings(names), self._calendar.settings.alias_life

        def meant(name: str) -> Meant:
            (since, until), named_until = tenures.get(name, (-math.inf, math.inf)), held_until(name)
            last = named_until or min(now, math.nextafter(until, 0))  # others may have had it before it was taken back
            if since == -math.inf:
                noted = (ts for ts in freed.get(stable_hash(founding_name(name)), ()) if ts <= last)
                since = max(noted, default=0.0 if named_until or until < math.inf else since)
            as_of = now if named_until else last
            return Meant(now) if since == -math.inf else Meant(as_of, since, life.end_of(since) if since else None)

        return {name: meant(name) for name in names}

    async def _on_earlier_holders(
        self, meant: dict[str, Meant], allowlist: Allowlist, idle: dict[str, str]
    ) -> dict[str, str]:
        """The analyst may have a result in view that shows the name's last holder."""
        freed = {name: who.held_since for name, who in meant.items() if who.held_since and not held_until(name)}
        if freed and (latest := await or_none(self._refresher.archive.latest())):
            hidden = allowlist.hidden_in(msgspec.json.decode(latest.result, type=Result))
            freed = {name: since for name, since in freed.items() if name in idle or name not in hidden}
        return {
            name: (f"{idle[name]}. It " if name in idle else "")
            + f'was freed, so means whoever has had it since; add "{former_holder(name, since)}" for the one before'
            for name, since in freed.items()
        }

    async def _nicks_among(self, names: set[str]) -> set[str]:
        """An erasure goes by this once the messages have expired. Each name costs a search, so a long list has none."""
        some = sorted(names) if len(names) <= MOST_SEARCHED else []
        showing = await together(or_none(self.nicks.names_showing(name)) for name in some)
        return {name for name, found in zip(some, showing, strict=True) if found and name not in found}

    async def _hiding_nobody(self, names: set[str]) -> dict[str, str]:
        behind = await or_none(self.names.people_behind(names)) or {}
        people = {name: sorted({person.shown for person in some}) for name, some in behind.items()}
        if latest := await or_none(self._refresher.archive.latest()):
            result = msgspec.json.decode(latest.result, type=Result)
            names -= {name for group in result.groups for name in group.members}
            people |= {name: [who] for who, others in result.other_names.items() for name in names.intersection(others)}

        def why(name: str) -> str:
            if name in people:
                return f"is another name, so hides nobody; add the name that results show: {' or '.join(people[name])}"
            if "," in name or " " in name:
                return "was taken as one name, which is in no group of the latest result; give each name apart"
            return "is in no group of the latest result, so it hides nobody there"

        return {name: why(name) for name in names if latest or name in people}

    async def query(self, start: int, end: int, rooms: tuple[str, ...] | None, allow_missing: bool) -> Result:
        """An analyst comes back to a query for each group, so it is analysed again only if its records change."""
        queries, head = self._refresher.queries, await self._refresher.archive.fresh_head()
        key = await queries.scope(start, end, allow_missing), rooms, head.version, self._calendar.page.erasure_step
        result = await queries.answer(start, end, rooms, allow_missing, self._answers.get(key))
        if not result.coverage.unread:
            self._answers[key] = result
            if len(self._answers) > MOST_QUERIES_KEPT:
                self._answers.popitem(last=False)
        return result
