"""Finds the people of a group that an analyst wants to make, and saves exactly those who were shown."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from shoal import __version__
from shoal.casework.decisions import BadDecision, Conflict
from shoal.casework.evidence import EvidenceTally
from shoal.casework.evidence_answer import Said
from shoal.casework.made.answers import DraftPerson, GroupDraft, GroupSource, MadeGroup, NameInDoubt, NewGroup
from shoal.casework.members_messages import in_pieces
from shoal.casework.order_book import new_id
from shoal.casework.service import Casework
from shoal.casework.verdicts.intakes import with_only
from shoal.detector.findings import Group
from shoal.identity.holders import Identity, NameHolders
from shoal.identity.names import founding_name, held_until
from shoal.identity.spellings import Spellings
from shoal.records.hosts import enclosing
from shoal.records.keywords import keywords
from shoal.records.readers.layout import PADDING
from shoal.records.readings import name_readings
from shoal.records.table import Table
from shoal.records.typed_terms import phrases_in, typed_keywords
from shoal.refresh.archive.continuity import NameNote
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Coverage, CoveredWindow, Making, Result, ShortCoverage
from shoal.runtime.tasks import few_at_a_time, or_none
from shoal.runtime.terminal import counted, some
from shoal.search.answers import FoundMessage
from shoal.search.service import LONGEST_PAGE, MessageSearch, SearchAsked, SearchOutcome
from shoal.search.tally import PagePlace, busiest
from shoal.search.typed import Meanings
from shoal.windows.keeper import Keeper

MOST_PAGED = 20_000  # matches, of a search whose people are too many to be added up
MOST_SUGGESTED = 20  # unknown names, since each takes a search for nicks
NEAR_MISS_KEYWORDS, MOST_ROOMS, MOST_LINKS = 6, 10, 8
FEWEST_POSTING = 3  # of a link that becomes a keyword. Analysts see those, and one person's link is their message
UPGRADING = "no group can be made until the upgrade is finished; see `shoal upgrade`"


@dataclass
class _Found:
    """The people of a source, before the allowlist. `said` has a message that matched for some of them."""

    outcome: SearchOutcome
    people: Collection[str]
    keywords: list[str] = field(default_factory=list)
    rooms: list[str] = field(default_factory=list)
    said: Mapping[str, FoundMessage] = field(default_factory=dict)
    doubts: list[NameInDoubt] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


@dataclass
class _Gathered:
    """A `result` with one group, and the `source` that gives it again."""

    result: Result
    source: GroupSource
    samples: dict[str, Said]
    doubts: list[NameInDoubt]
    notes: list[str]


class GroupMaker:
    """The `version` of its calls is the result that has the source's near miss or surge."""

    def __init__(
        self, keeper: Keeper, archive: Archive, search: MessageSearch, casework: Casework, wall: Callable[[], float]
    ) -> None:
        self._calendar, self._archive, self._search, self._casework = keeper.calendar, archive, search, casework
        self._wall, self._now = wall, keeper.liveness.now

    async def draft(self, source: GroupSource, version: Result | None, *, with_samples: bool) -> GroupDraft:
        found = await self._gather(source, version)
        result, (group,) = found.result, found.result.groups
        if with_samples and source.surge and version:
            found.samples = await self._casework.surges.first_lines(version, source.surge)
        hidden = (await self._casework.decisions.allowlist()).hidden_in(result).intersection(group.members)
        people = [
            DraftPerson(name, result.ids_of(name), result.other_names.get(name, []))
            for name in group.members
            if name not in hidden
        ]
        for person in [each for each in people if each.name in found.samples and with_samples][:LONGEST_PAGE]:
            person.sample = found.samples[person.name]
        return GroupDraft(
            id=new_id("m"),
            source=found.source,
            start=result.start,
            end=result.end,
            people=people,
            doubts=found.doubts,
            allowlisted=sorted(hidden),
            keywords=group.keywords,
            missing=len(result.coverage.unread),
            notes=found.notes,
        )

    async def repeat_of(self, id: str, new: NewGroup) -> MadeGroup | None:
        """The group, if it has been made already. Raises Conflict if the id is another's."""
        if (stored := await self._casework.made.read(id)) is None:
            if (await self._casework.verdicts.verdicts_on(id)).rulings:
                raise Conflict(f"nothing was changed: {id} has been another group's id; ask for a new preview")
            return None
        return await self._announced(MadeGroup.of(stored), new)

    async def make(self, id: str, new: NewGroup, version: Result | None, by: str, ended: int) -> MadeGroup:
        """That many erasures had `ended` before the version was read."""
        found, masked = await self._gather(new.source, version), self._calendar.erased.from_text
        result, (group,), source = found.result, found.result.groups, found.source
        if found.doubts:
            raise Conflict(f'nothing was changed: "{found.doubts[0].name}" {found.doubts[0].why}')
        hidden = (await self._casework.decisions.allowlist()).hidden_in(result)
        if strays := sorted(set(new.members) - (set(group.members) - hidden)):
            raise Conflict(f"nothing was changed: a preview would not show {some(strays, 5)} now; ask for a new one")
        made = Making(
            source=source.kind,
            by=by,
            at=int(self._wall()),
            as_of=math.ceil(self._now()),
            reason=masked(new.reason),
            signed=new.by,
            q=masked(source.q),
            room=source.room,
            has_tag=bool(source.tag),
            version=source.version,
            rooms=tuple(group.rooms),
        )
        if unchosen := set(group.members) - hidden - set(new.members):  # first, since a repeat ends at a saved group
            await self._casework.newcomers.writes.leave_out(id, result, unchosen, by, ended)
            times = {name: it.ts for name in unchosen if (it := found.samples.get(name)) and it.name == name}
            await self._casework.keeping.note_speaking(result, with_only(result, unchosen, [group]), times, ended)
        group = replace(group, id=id, members=sorted(set(new.members)))
        saved = await self._casework.made.add(replace(result, groups=[group], made=made), ended)
        return await self._announced(saved, new)

    async def _announced(self, group: MadeGroup, new: NewGroup) -> MadeGroup:
        lacking = set(new.members).symmetric_difference(group.members)
        if not all(self._calendar.erased.is_member(name, group.end) for name in lacking):
            raise Conflict(f"nothing was changed: {group.id} has been made already, and is not the same")
        await self._casework.made.announce(group.id)
        return group

    async def _gather(self, source: GroupSource, version: Result | None) -> _Gathered:
        if self._calendar.page.is_upgrading and (await self._calendar.refresh()).is_upgrading:
            raise Conflict(UPGRADING)
        if version and source.surge:
            return await self._of_surge(replace(source, version=version.version), version)
        if version:
            found = await self._of_near_miss(source := replace(source, version=version.version), version)
        else:
            end = (await self._search.retained())[1] if source.end is None else math.ceil(source.end)
            if source.start is not None and source.start >= end:
                raise BadDecision("no message of that range has been sealed yet")
            asked = SearchAsked(start=source.start, end=end, allow_missing=source.allow_missing)
            found = await (self._of_names if source.kind == "names" else self._of_search)(source, asked)
            source = replace(source, end=end, room=source.room and next(iter(found.rooms), source.room))
        result, samples = await self._result_of(found, source.allow_missing)
        samples |= {
            name: Said(name, it.name or name, it.nick or None, it.id, it.ts, it.room, it.text)
            for name, it in found.said.items()
        }
        return _Gathered(result, source, samples, found.doubts, found.notes)

    async def _of_surge(self, source: GroupSource, version: Result) -> _Gathered:
        surge = self._casework.surges.one_of(version, source.surge or "")
        group = Group(members=surge.members, keywords=surge.keywords, rooms=surge.rooms, score=0, pattern="made")
        result = replace(version, version=None, interim=False, groups=[group], tracking={}, skipped=[], cost=None)
        result.held_since = await self._held_since(version.held_since, surge.members, version.end)
        is_part = len(surge.members) < surge.size
        notes = [f"The version names {len(surge.members):,} of the surge's {surge.size:,} accounts."] * is_part
        return _Gathered(result, source, {}, [], notes)

    async def _of_near_miss(self, source: GroupSource, version: Result) -> _Found:
        """A result names nobody in it. They are taken to be those who said the most of its keywords."""
        if not (misses := version.rejected[(source.near_miss or 1) - 1 :]):
            raise BadDecision(f"version {version.version} has no near miss {source.near_miss}")
        miss, hits, said, outcome = misses[0], Counter[str](), dict[str, FoundMessage](), None
        first, _ = await self._search.retained()
        asked = SearchAsked(end=version.end, allow_missing=source.allow_missing, older=LONGEST_PAGE, is_paged=True)
        asked = asked._replace(start=None if version.start < first < version.end else version.start)
        for phrases in filter(None, map(phrases_in, miss.keywords[:NEAR_MISS_KEYWORDS])):
            if not (found := await self._search.find(asked._replace(phrases=tuple(phrases)))).tally.is_capped:
                hits.update(found.people.keys())
                said, outcome = {each.user: each for each in found.older} | said, outcome or found
        if not (outcome and hits):
            raise BadDecision("that near miss has no keyword that is rare enough to find its people by")
        sizes = {least: sum(count >= least for count in hits.values()) for least in set(hits.values())}
        least = min(sizes, key=lambda each: (abs(sizes[each] - miss.size), -each))
        people = [name for name, count in hits.items() if count >= least]
        note = f"The near miss had {counted(miss.size, 'account')}. These said {least} or more of its first keywords."
        return _Found(outcome._replace(newer=[]), people, miss.keywords, miss.rooms, said, notes=[note])

    async def _of_search(self, source: GroupSource, asked: SearchAsked) -> _Found:
        phrases, meanings = tuple(phrases_in(source.q)), Meanings(self._search)
        tag = source.tag and source.tag.strip(PADDING)
        asked = asked._replace(phrases=phrases, room=source.room, tag=tag, older=LONGEST_PAGE, is_paged=True)
        found = await self._search.find(asked)
        if not found.total and source.room and (room := await meanings.room(source.room)) != source.room:
            found = await self._search.find(asked := asked._replace(room=room))
        said = {each.user: each for each in found.older}
        if found.tally.is_capped and found.total > MOST_PAGED:
            raise BadDecision(f"that search has too many people and over {MOST_PAGED:,} messages; narrow it")
        while found.tally.is_capped:
            page = await self._search.result(asked, None)
            said |= {each.user: each for each in page.messages}
            if page.next is None:
                break
            asked = asked._replace(before=PagePlace.parse(page.next))
        people = said.keys() if found.tally.is_capped else found.people.keys()
        words = await asyncio.to_thread(_keywords_of, source.q, found.older)
        return _Found(found, people, words, [*busiest(found.tally.rooms, MOST_ROOMS)], said, notes=meanings.notes)

    async def _of_names(self, source: GroupSource, asked: SearchAsked) -> _Found:
        """It tells an analyst nothing of where they spoke, or what about."""
        as_shown, names, end = self._calendar.settings.as_shown, self._casework.names, int(asked.end or 0)
        typed, chosen = {as_shown(name): name for name in source.names}, set(map(as_shown, source.people))
        holders = await names.holders_of({name for name in typed if held_until(name) is None})
        meant, doubts = {name: name for name in chosen}, list[NameInDoubt]()
        for name in typed:
            people, has_passed = holders.get(name, ({}, False))
            labels = sorted(filter(None, {each.label_at(end) for each in people})) if people else [name]
            if not has_passed:
                meant[name] = next(iter(labels), name)
            elif chosen.isdisjoint(labels):
                doubts.append(NameInDoubt(typed[name], "has had more than one holder", labels))
        found = await self._search.find(asked._replace(people={*meant.values()} or {*typed}, older=1))
        people_found = await self._who_spoke({*meant.values()}, found, asked)
        unknown = sorted(name for name, label in meant.items() if label not in people_found)

        async def doubt(name: str) -> NameInDoubt:
            others = await self._maybe_meant(name, asked) if name in unknown[:MOST_SUGGESTED] else []
            return NameInDoubt(typed.get(name, name), "is the name of nobody who has a sealed message there", others)

        unsettled = (each for each in await few_at_a_time(doubt, unknown, 4) if chosen.isdisjoint(each.holders))
        return _Found(found, people_found, doubts=sorted([*doubts, *unsettled], key=lambda each: each.name))

    async def _who_spoke(self, people: set[str], found: SearchOutcome, asked: SearchAsked) -> set[str]:
        """A search may add up only the busiest, so the rest are asked for again."""
        spoke = people.intersection(found.people)
        while found.tally.is_capped and found.people and (rest := people - spoke):
            spoke |= (found := await self._search.find(asked._replace(people=rest, older=1))).people.keys()
        return spoke

    async def _maybe_meant(self, name: str, asked: SearchAsked) -> list[str]:
        """Those who have shown it as a nick, or have it without an "@". Anybody can choose either."""
        bare = name_readings(name)[1:]
        known = {each for it in (name, *bare) for each in await self._casework.names.people_known_as(it)}
        labels = {*bare, *filter(None, (each.label_at(int(asked.end or 0)) for each in known))}
        return sorted((await self._search.find(asked._replace(people=labels, older=1))).people) if labels else []

    async def _result_of(self, found: _Found, allow_missing: bool) -> tuple[Result, dict[str, Said]]:
        """With the people's names and ids, as a query of the range would have them, and a telling message of each."""
        settings, outcome, members = self._calendar.settings, found.outcome, sorted(found.people)
        first = settings.slot(outcome.newer[0].ts) * settings.window_s if outcome.newer else 0
        first = max(first, math.floor(outcome.start), (await self._search.retained())[0])
        start, end = min(first, math.ceil(outcome.end) - 1), math.ceil(outcome.end)
        scope = (await self._casework.snapshots.of(start, end, allow_missing)).scope
        relays: dict[str, list[tuple[int, int]]] = {name: [] for name in await self._relay_names()}
        late = [(lane, slot * settings.window_s) for slot in scope.open.slots for lane in settings.lanes_in(slot).all]
        coverage = Coverage(
            outcome.coverage.windows,
            [],
            copies_from=scope.since,
            outages=self._calendar.page.outages_in(start, end),
            open_windows=[CoveredWindow(*each, "open", None, [], 0, None) for each in late],
            copies_elsewhere=scope.elsewhere,
            clock_findings=scope.clocks,
            short=ShortCoverage(outcome.coverage.short.runs, outcome.coverage.short.holders, relays),
        )
        unread = set(coverage.missing)
        coverage.open_windows = [each for each in coverage.open_windows if (each.lane, each.start) not in unread]

        def identities(holders: NameHolders) -> list[Identity]:
            return [holders.called(name, end) for name in members]

        holders = await self._casework.names.with_every_name(set(map(founding_name, members)), identities)
        people = dict(zip(members, identities(holders), strict=True))
        group = Group(members=members, keywords=found.keywords, rooms=found.rooms, score=0, pattern="made")
        result = Result(
            version=None,
            release=__version__,
            start=start,
            end=end,
            read_through=scope.read_through,
            exact_ids=settings.exact_ids,
            messages=0,
            users=len(members),
            fit=0,
            groups=[group],
            other_names={name: sorted(holders.names_of(who)) for name, who in people.items()},
            coverage=coverage,
            signature=new_id("made"),
        )
        spellings, samples = Spellings(), dict[str, Said]()

        def add(table: Table) -> None:
            spellings.add(table)
            rows = EvidenceTally.of(table, group, start, end).one_each().tolist() if len(table) else []
            samples.update((each.user, each) for each in (Said.of(table, row) for row in rows))

        async for piece, _ in in_pieces(self._casework.excerpts, members, result, None):
            await asyncio.to_thread(add, piece.counted)
        since = {name: max(who.since, 0.0) for name, who in people.items() if who.since > 0 or who.until < end}
        result.held_since = await self._held_since(since, members, end)
        return _with_names(result, spellings), samples

    async def _relay_names(self) -> list[str]:
        """Evidence knows a message's relays by these. A search does not learn when each was silent."""
        latest = await or_none(self._archive.latest())
        return sorted(msgspec.json.decode(latest.result, type=Result).coverage.relay_names) if latest else []

    async def _held_since(self, known: Mapping[str, float], members: Sequence[str], end: int) -> dict[str, float]:
        """With the freeings whose aliases have expired."""
        notes = {name: NameNote(known.get(name, 0.0)) for name in members}
        labels = (await self._casework.names.lineup_of(notes, end)).labels
        return {name: label.since for name, label in labels.items() if label.since or name in known}


def _with_names(result: Result, spellings: Spellings) -> Result:
    """With only the names and nicks that they spoke under. Nobody is left whose messages have just expired."""
    key, nicks = result.name_key, spellings.nicks()
    spoken = {name: set(map(key, ids)) - {name} for name, ids in spellings.sent_as.items()}
    shown = {name: set(map(key, nicks.get(name, ()))) - {name} for name in spoken}
    return replace(
        result,
        groups=[replace(result.groups[0], members=sorted(spoken))],
        other_names={name: others for name in spoken if (others := sorted(spoken[name] | shown[name]))},
        nicks=nicks,
        names_among_nicks={name: both for name in spoken if (both := sorted(spoken[name] & shown[name]))} or UNSET,
        sent_as=spellings.ids(),
    )


def _keywords_of(typed: str, matches: Sequence[FoundMessage]) -> list[str]:
    """What was typed. A site gives way to the links to it that several people posted."""
    posters, words = defaultdict[str, set[str]](set), list[str]()
    for each in matches:
        for word in keywords(each.text):
            posters[word].add(each.user)
    usual = sorted((it for it in posters if len(posters[it]) >= FEWEST_POSTING), key=lambda it: (-len(posters[it]), it))
    for word in typed_keywords(typed):
        words += [link for link in usual if word in enclosing(link)][:MOST_LINKS] or [word]
    return list(dict.fromkeys(words))
