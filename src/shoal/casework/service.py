"""One node's part in casework, wired together."""

import asyncio
import contextlib
import math
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container, Hashable, Mapping
from functools import partial
from pathlib import Path
from statistics import median_low

import msgspec
from msgspec import UNSET
from msgspec.structs import asdict, replace

from shoal.casework.case import CaseFile, Origin
from shoal.casework.case_index import keep_indexing
from shoal.casework.case_search import CaseSearch
from shoal.casework.case_store import CaseCatalog, CaseStore
from shoal.casework.decisions import Allowlist, AllowlistChange, ChangedAllowlist, Decisions, Meant
from shoal.casework.events.log import EventLog
from shoal.casework.events.webhooks import Webhooks
from shoal.casework.excerpts import Excerpts
from shoal.casework.filters import Filter, Filtered
from shoal.casework.freeings import FreeingsKeeper
from shoal.casework.history import PAGE_VERSIONS, History
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.made.groups import MadeGroups
from shoal.casework.names import Names
from shoal.casework.nicks import Nicks
from shoal.casework.published import published_among
from shoal.casework.queue.bulk import BulkRuling
from shoal.casework.queue.claims import Claims
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.queue.rulings import RecordedRulings
from shoal.casework.queue.samples import RowSamples
from shoal.casework.remembered import RememberedNames
from shoal.casework.renewer import AliasRenewer
from shoal.casework.report import Report, report_of, shows_messages, with_covers, with_rules
from shoal.casework.rules.dry_run import DryRuns
from shoal.casework.rules.service import BenignRules
from shoal.casework.search import Search
from shoal.casework.sightings import SightingLog
from shoal.casework.surges import Surges
from shoal.casework.term import Term
from shoal.casework.thinning import Thinning
from shoal.casework.verdicts.answers import PersonAsked, PersonStanding
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.deciding import Deciding
from shoal.casework.verdicts.evidence import OwnCase, PersonEvidence, own_part
from shoal.casework.verdicts.following import Following
from shoal.casework.verdicts.log import DecisionLog
from shoal.casework.verdicts.newcomers import Newcomers
from shoal.casework.verdicts.people import NamedPerson
from shoal.casework.verdicts.store import VerdictStore
from shoal.casework.versions import Match, Matches
from shoal.casework.watches.service import Watches
from shoal.detector.findings import Group
from shoal.identity.names import SAME_EVENT_S, former_holder, founding_name, held_until
from shoal.reading.scan import Scanner
from shoal.reading.snapshots import Snapshots
from shoal.records.readings import room_among
from shoal.records.record import stable_hash
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.refresh.service import Refresher
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.duties import Duties
from shoal.runtime.network import Handlers, RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.erasures import Erased, due_step
from shoal.windows.keeper import Keeper
from shoal.windows.settings import Settings

LISTING_PATIENCE_S = 5.0  # for the messages of those who are put on the allowlist
MOST_QUERIES_KEPT = 4
MOST_SEARCHED = 8


class Casework:
    def __init__(self, keeper: Keeper, refresher: Refresher, folder: Path, wall: Callable[[], float]) -> None:
        self.scanner = Scanner(keeper, refresher)
        self.snapshots = Snapshots(self.scanner, refresher)
        storage = keeper.name, keeper.calendar, keeper.network, keeper.objects, keeper.seals, keeper.sealer
        self.excerpts = excerpts = Excerpts(
            *storage, refresher.reader, refresher.tables, refresher.segments, self.scanner.lanes
        )
        self._search = Search(keeper.name, keeper.calendar, keeper.network, keeper.disk, refresher.archive)
        self.sightings = SightingLog(keeper.name, keeper.calendar, keeper.network, folder / "sightings")
        self.inquiry = Inquiry(excerpts, self.sightings, keeper.calendar)
        self.surges = Surges(self.inquiry)
        self.nicks = Nicks(
            keeper.name, keeper.calendar, keeper.network, keeper.objects, refresher.segments, keeper.member
        )
        self.names = Names(keeper.calendar, excerpts, self.nicks, refresher.archive)
        self.decisions = Decisions(keeper.ledger, wall)
        self.events = EventLog(keeper.ledger)
        self.webhooks = Webhooks(keeper.ledger, refresher.archive, self.events)
        self.history = History(refresher.archive, refresher.recall, self._search, self.names)
        self.cases = store = CaseStore(keeper.ledger, keeper.calendar, keeper.objects)
        log = DecisionLog(keeper.ledger, store, wall)
        self.verdicts = verdicts = VerdictStore(log, refresher.archive.restored, keeper.calendar, wall)
        self.deciding = Deciding(verdicts, self.decisions, keeper.calendar, keeper.ledger)
        self._following = Following(verdicts, refresher, self.names)
        self._freeings = FreeingsKeeper(
            keeper.calendar,
            keeper.ledger,
            refresher.archive,
            self.names,
            self.decisions,
            RememberedNames(refresher.archive, refresher.recall, store, verdicts),
        )
        self.renewer = AliasRenewer(keeper, refresher, excerpts)
        self._case_search = CaseSearch(store, refresher.archive.groups)
        refresher.recall.stand_ins.append(verdicts.as_known)
        known = self.history, refresher.archive, refresher.recall, refresher.filing, store
        self.made = MadeGroups(store, refresher, self.events)
        reading = self._case_of, self.query, self.inquiry, self.made, self.names
        self.keeping = Keeping(keeper.calendar, verdicts, self.deciding, *known, wall, *reading)
        self.rules = BenignRules(keeper, refresher, self.inquiry, verdicts, self.keeping, wall)
        judging = self.decisions, self.inquiry, self.rules.hiding, self.keeping, self.names
        self.newcomers = Newcomers(keeper.calendar, refresher.archive, verdicts, *judging, keeper.liveness.now)
        self.watches = Watches(keeper, refresher, excerpts, self.snapshots, self.names, verdicts, self.deciding, wall)
        claims = Claims(keeper.ledger, refresher.archive.restored, wall)
        self._rulings = RecordedRulings(refresher, self.made, verdicts, self.decisions, self.keeping)
        self.queue = GroupQueue(refresher, self.made, self._rulings, self.decisions, claims, self.rules)
        self.bulk = BulkRuling(self.keeping, verdicts, self.decisions, self.queue)
        self.samples = RowSamples(keeper.calendar, self.queue, excerpts, self.decisions)
        self.dry_runs = DryRuns(self.queue, verdicts, self.keeping, self.inquiry)
        self._thinning = Thinning(keeper.calendar, refresher, verdicts, self.webhooks, self.keeping)
        self.catalog = CaseCatalog(keeper.ledger)
        keeper.storage.catalogs.append(self.catalog)
        self._name, self._calendar, self._ledger = keeper.name, keeper.calendar, keeper.ledger
        self.handlers: Handlers = (
            excerpts.handlers | self._search.handlers | self.sightings.handlers | self.nicks.handlers
        )
        self.handlers |= self.watches.handlers | self.scanner.lanes.handlers | self.snapshots.handlers
        self._refresher, self._wall, self._now = refresher, wall, keeper.liveness.now
        self._answers, self.also_forget = OrderedDict[Hashable, Result](), list[Callable[[], None]]()

    def duties(self) -> Duties:
        return {
            "keep the clock findings": self.snapshots.keep_current,
            "expire the sightings": self.sightings.keep_expiring,
            "index the results": self._search.keep_ready,
            "drop the interim versions": self._thinning.keep_up,
            "file the verdicts": self._rulings.keep_filing,
            "index the kept cases": partial(keep_indexing, self.cases, self._refresher.filing),
            **self.rules.duties(),
            **self.watches.duties(),
            "keep the cases": partial(self.keeping.keep_up, self._name),
            "take in newcomers": partial(self.newcomers.keep_up, self._name),
            "keep the newcomers' cases": self.newcomers.keep_cases,
            "follow the renames of ruled people": self._following.keep_up,
            "renew the aliases of those who speak": self.renewer.keep_up,
            "note which names were freed": partial(self._freeings.keep_up, self._name),
        }

    def forget(self, held: Container[str]) -> None:
        """Drops what it has in memory from before an erasure, but for the indexes of the objects that are `held`."""
        self._answers.clear()
        self._refresher.queries.forget()
        self.scanner.forget()
        self.snapshots.lane_clocks.forget()
        self.inquiry.forget()
        self.samples.forget()
        self.keeping.forget_result()
        self.made.forget()
        self._case_search.forget()
        self.renewer.forget()
        self.verdicts.forget()
        self._search.forget_all_but(held)
        for forget in self.also_forget:
            forget()

    async def erase(self, erased: Erased) -> None:
        """Takes people out of all that analysts have put in the ledger."""
        await self.verdicts.erase(erased, is_repeat=erased.each[-1].last_step <= await due_step(self._ledger))
        for each in (self.decisions, self.rules.book, self.watches.book):
            await each.erase(erased)

    async def id_in(self, result: Result, group: str) -> str:
        """The id that this result has for the group, which differs if one of them is a stop-gap."""
        present = {each.id for each in result.groups}
        ids = () if group in present else (await self._refresher.archive.restored.read()).ids_of(group)
        return next((id for id in ids if id in present), group)

    async def report(self, result: Result, only: str | None) -> Report:
        allowlist = await self.decisions.allowlist()
        ids = [only] if only else sorted(group.id for group in result.groups)
        verdicts, member_lists = await self.verdicts.with_member_lists(ids)
        report = await asyncio.to_thread(report_of, result, allowlist, verdicts, only)
        if result.version:
            hiding = await self.rules.hiding.read(result.version)
            report = with_rules(report, hiding.rule_for, hiding.judgment_of(result.version).added_links)
        return await asyncio.to_thread(with_covers, report, member_lists) if report.verdicts else report

    async def ruled(self, match: Match) -> str:
        """Whether the group's verdict covers the member who was looked up."""
        if result := await self._refresher.archive.result(match.result.version):
            cover = ((await self.report(result, match.group)).covers or {}).get(match.group)
            return cover.by_member.get(match.member or "", "no") if cover else "no"
        return "unknown"

    async def person_evidence(self, asked: PersonAsked, *, with_conversations: bool) -> PersonEvidence:
        """From the cases of every group whose verdicts have listed them, or from which one took them in."""

        def meant(book: Book, _: SameGroups) -> tuple[NamedPerson, PersonStanding, tuple[str, ...]]:
            person = self.deciding.person_meant(book, asked)
            additions = (each for intake in book.standing.intakes.values() for each in intake.additions)
            found_in = (id for each in additions if person.number in each.people for id in each.found_in)
            return person, book.standing_of(person), (*book.standing.listing(person.number), *found_in)

        (person, standing, groups), own = await self.verdicts.read(meant), list[OwnCase]()
        same = await self._refresher.archive.restored.read()
        for pointer, _ in await self.cases.listed({id for group in groups for id in same.ids_of(group)}):
            case = await self.cases.read(pointer)
            if with_conversations or shows_messages(case.report.groups[0].pattern):
                own += await asyncio.to_thread(own_part, case, person)
        return PersonEvidence(standing, own)

    async def filtered(self, report: Report, by: Filter) -> Report:
        if by == Filter():
            return report
        if by.in_room and not (report.rooms and by.in_room in report.rooms):
            by = replace(by, in_room=await self._room_meant(report, by.in_room))
        in_room, has_expired = {group.id for group in report.groups if by.in_room in group.rooms}, False
        if by.in_room and not report.made and (not report.rooms or by.in_room in report.rooms):
            try:
                in_room |= await self.inquiry.groups_in(report, by.in_room)
            except NotRetained:
                has_expired = True
        verdicts: dict[str, str | None] = dict.fromkeys(report.by_rule or (), "hidden")
        verdicts |= {id: ruling.verdict for id, ruling in (report.verdicts or {}).items()}
        partial = {id for id, cover in (report.covers or {}).items() if cover.unseen}
        groups = by.passed(report, verdicts, partial, in_room, await self._members_known_as(by.user, report.end))
        return replace(report.of_only(groups), filter=Filtered(by, len(report.groups) - len(groups), has_expired))

    async def with_published(self, report: Report) -> Report:
        """A query is answered all the same while the groups' records cannot be read."""
        published = await or_none(published_among(self._refresher, report.groups, report.end))
        return replace(report, published=published or UNSET)

    async def _room_meant(self, report: Report, typed: str) -> str:
        """Another spelling of one of the groups' busiest rooms, unless some group was in a room of just that name."""
        busiest = {room for group in report.groups for room in group.rooms}
        meant = room_among(typed, busiest)
        with contextlib.suppress(NotRetained):
            if meant != typed and not report.made and await self.inquiry.groups_in(report, typed):
                return typed
        return meant

    @property
    def settings(self) -> Settings:
        return self._calendar.settings

    async def _members_known_as(self, user: str | None, end: int) -> set[str]:
        people = await self.names.people_known_as(self.settings.as_shown(user)) if user else ()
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
        allowlist, verdicts = await self.decisions.allowlist(), [await self.verdicts.verdicts_on(group)]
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
            entry.only(users)
            for entry in (await self.decisions.allowlist()).hiding(report.held_since, report.end)
            if (users := sorted(user for user in entry.users if entry.shown_as(user, report.end) in hidden))
        ]
        track, user = report.tracking.get(group.id), report.as_shown(origin.filter.user or "")
        if not any(user in (name, *report.other_names.get(name, ())) for name in group.members):
            origin = replace(origin, filter=replace(origin.filter, user=None))
        return CaseFile(
            group=group.id,
            made_at=int(self._wall()),
            origin=origin,
            verdicts=await self.verdicts.verdicts_on(group.id),
            allowlisted=allowlisted,
            report=replace(report, tracking={group.id: replace(track, left=[])} if track else {}),
            members_left=len(track.left) if track else 0,
            evidence=evidence,
            messages=messages,
        )

    async def change_allowlist(self, asked: AllowlistChange, by: str, call: str | None = None) -> ChangedAllowlist:
        """A name may be listed before it is ever in a group, so one that hides nobody is noted, and not refused."""
        as_shown = self.settings.as_shown
        asked = replace(asked, add=list(map(as_shown, asked.add)), remove=list(map(as_shown, asked.remove)))
        old, adding, now = await self.decisions.allowlist(), set(asked.add), self._now()
        again = adding & old.users
        meant = await self._meant(adding, again, now) if adding else {}
        idle = await self._hiding_nobody(set(adding)) if adding else {}
        passed_on = again - {
            name
            for entry in old.entries
            for name in again.intersection(entry.users)
            if entry.means(name, meant[name].held_since, math.nextafter(now, math.inf))
        }
        nicks = await self._nicks_among({*idle})
        present = {name: who for name, who in meant.items() if name not in idle and who.as_of == now}
        spoke_at = await self._speaking_times(present)
        allowlist = await self.decisions.change_allowlist(asked, by, now, passed_on, nicks, meant, call, spoke_at)
        notes = dict.fromkeys(set(asked.remove) - old.users, "was not on the allowlist")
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

    async def _speaking_times(self, meant: Mapping[str, Meant]) -> dict[str, float]:
        """For those who are members in the newest result, a time at which the name's present holder posted there."""
        if not meant or not (latest := await or_none(self._refresher.archive.latest())):
            return {}
        result, times = msgspec.json.decode(latest.result, type=Result), defaultdict[str, list[float]](list)
        if members := sorted(result.members.intersection(meant)):
            with contextlib.suppress(TimeoutError, NotRetained, TooLarge, RetryLater):
                async with asyncio.timeout(LISTING_PATIENCE_S):
                    posts = await self.inquiry.posts(result, Group(members=members, keywords=[], rooms=[], score=0))
                for each in posts:
                    since = max(meant[each.user].held_since or 0, result.held_since.get(each.user, 0))
                    if each.name == each.user and each.ts > since + SAME_EVENT_S:
                        times[each.user].append(each.ts)
        return {name: median_low(own) for name, own in times.items()}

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
        key = (
            await queries.scope(start, end, allow_missing, self.snapshots if rooms else None),
            rooms,
            head.version,
            self._calendar.page.erasure_step,
        )
        result = await queries.answer(start, end, rooms, allow_missing, self._answers.get(key))
        if not result.coverage.unread:
            self._answers[key] = result
            if len(self._answers) > MOST_QUERIES_KEPT:
                self._answers.popitem(last=False)
        return result
