"""Has `coordinated` verdicts take in newcomers, and let them go again. See journal/newcomers.md.

It goes through the versions, and reads the messages of their groups' members. All that lasts is in the log, so any node
may go through any version, and twice. What is kept in memory only saves work.
"""

import asyncio
import contextlib
import heapq
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from shoal.casework.decisions import BadDecision, Decisions, IntakeEnd, NewVerdict
from shoal.casework.excerpts import names_of
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.names import Names
from shoal.casework.order_book import keeps_orders
from shoal.casework.rules.hiding import RuleHiding
from shoal.casework.verdicts.book import Book, namings_in
from shoal.casework.verdicts.deciding import Found
from shoal.casework.verdicts.drafting import Roll
from shoal.casework.verdicts.entries import IntakeEnded, IntakeTerms, NewcomersDropped, NewcomersTaken
from shoal.casework.verdicts.intakes import (
    IntakeAtWork,
    IntakeWrites,
    intakes_at_work,
    is_spared,
    rooms_of,
    takeable,
    verdict_with,
    with_only,
)
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.script import Behaviour, Post, behaviours, script_of
from shoal.casework.verdicts.store import UPGRADING, VerdictStore
from shoal.detector.findings import Group
from shoal.identity.names import founding_name
from shoal.records.record import stable_hash
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.versions import Archive
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.result import Result
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING, Signal, first_done, keep_trying
from shoal.windows.calendar import Calendar

CORE_READ = 500  # of the ruled members, to learn the script from
PEOPLE_AT_ONCE = 5000
AFTERTHOUGHT_S = 300  # other words so soon after a newcomer's first post speak for them, so a single post waits as long
LONGEST_PAUSE_S = 8.0
CASES_A_HORIZON, MOST_CASES_OWED = 2, 3

MessagesBy = Callable[[Set[str], int], Awaitable[Sequence[Post]]]
"""Every retained message before a time, of those whom a range that ends then calls so. It raises if it lacks any."""

Called = tuple[str, int]
"""A person, as the name that a range gave them and the end of that range."""


def era_of(head: Head) -> int:
    """Every restore and every recovery skips some versions' numbers, and nothing else does."""
    return head.skipped[-1][1] if head.skipped else 0


@dataclass
class _Progress:
    """The versions that one intake has `taken_from` and `reviewed`, and the members who need no second look."""

    taken_from: set[int] = field(default_factory=set)
    reviewed: dict[int, int] = field(default_factory=dict)
    """Each with the sequence of the last addition that it was compared with."""
    pasts_read: dict[int, int] = field(default_factory=dict)
    """For each addition's sequence, the last version of an earlier range after which its people were read again."""
    settled: set[int] = field(default_factory=set)
    cases: set[tuple[str, int]] = field(default_factory=set)


def _key(result: Result, member: str) -> int:
    return hash((member, result.held_since.get(member)))


class Newcomers:
    def __init__(
        self,
        calendar: Calendar,
        archive: Archive,
        store: VerdictStore,
        decisions: Decisions,
        inquiry: Inquiry,
        hiding: RuleHiding,
        keeping: Keeping,
        names: Names,
        now: Callable[[], float],
    ) -> None:
        self._calendar, self._archive, self._store, self._decisions = calendar, archive, store, decisions
        self._inquiry, self._hiding, self._keeping, self._now = inquiry, hiding, keeping, now
        self._names = names
        self.messages_by: MessagesBy  # this and the next are the search's, which is put together later
        self.searchable: Callable[[], Awaitable[tuple[int, int]]]
        self._progress, self._pointers, self._pointers_read = dict[int, _Progress](), dict[int, Pointer](), range(0)
        self.writes, self._passes = IntakeWrites(store, decisions), Signal()

    async def terms_for(self, asked: NewVerdict, found: Found | None) -> IntakeTerms | None:
        """If the verdict asks for newcomers. The script is learnt from the messages of those whom it is to cover."""
        if not asked.newcomers:
            return None
        if not await self._store.is_imported():
            raise RetryLater(UPGRADING)
        try:
            posts = found and await self._inquiry.posts(found[0], await self._core_of(asked, *found))
        except NotRetained:
            posts = None
        if not (found and posts):
            needed = "the group must have sent messages, and they must still be retained"
            raise BadDecision(f"nothing was changed: to take in newcomers, {needed}")
        if not (script := await asyncio.to_thread(script_of, found[1].keywords, posts)):
            lacking = "its members share no text or link" if found[1].keywords else "the group has no keywords"
            raise BadDecision(f"nothing was changed: {lacking} by which to know a newcomer")
        head, until = await self._archive.fresh_head(), math.ceil(self._now() + 60 * asked.newcomers.minutes)
        return IntakeTerms(script, until, asked.newcomers.most, head.latest, head.done, era_of(head))

    async def _core_of(self, asked: NewVerdict, result: Result, group: Group) -> Group:
        out = {*map(self._calendar.settings.as_shown, asked.excepted), *(await self._decisions.allowlist()).users}

        def core(book: Book, _: SameGroups) -> Group:
            shown = group.members if asked.shown is None else set(asked.shown).intersection(group.members)
            some = ((name, {name, *names_of(name, result)}) for name in heapq.nsmallest(CORE_READ, shown, stable_hash))
            return replace(group, members=sorted(name for name, own in some if not (own & out or is_spared(book, own))))

        return await self._store.read(core)

    async def keep_up(self, name: str) -> None:
        """On one node, after each version and each decision."""
        while True:
            await self._calendar.until(lambda _: keeps_orders(name, self._calendar))
            await first_done(self._calendar.until(lambda _: not keeps_orders(name, self._calendar)), self._follow())
            self._progress = {}

    async def _follow(self) -> None:
        try_to = partial(keep_trying, what="take in newcomers", longest_pause_s=LONGEST_PAUSE_S)
        while True:
            count, revision = self._archive.changed.count, await try_to(self._store.log.revision)
            if revision:
                await try_to(self.catch_up)
            await first_done(self._archive.changed.after(count), try_to(partial(self._store.log.changed, revision)))

    async def _at_work(self) -> list[IntakeAtWork]:
        if not await self._store.is_imported():
            return []
        page = self._calendar.page
        return await self._store.read(partial(intakes_at_work, page.readable_from * page.settings.window_s))

    async def catch_up(self) -> None:
        """What cannot be read for one intake holds up no other."""
        intakes, troubles = await self._at_work(), list[Exception]()
        self._progress = {each.sequence: self._progress.get(each.sequence) or _Progress() for each in intakes}
        if intakes:
            head = await self._archive.fresh_head()
            await self._read_pointers(min(each.terms.version for each in intakes), head)
            steps = [(step, each) for each in intakes for step in (self._review, self._take)]
            for step, intake in (*steps, *((self._review_pasts, each) for each in intakes)):
                try:
                    await step(intake, head)
                except (*PASSING, NotSealed, TooLarge) as error:
                    troubles.append(error)
            self._passes.fire()
        if troubles:
            raise RetryLater(str(troubles[0])) from troubles[0]

    async def _read_pointers(self, first: int, head: Head) -> None:
        known = self._pointers_read if first in self._pointers_read else range(first, first)
        read = await self._archive.pointers(range(known.stop, head.version + 1))
        kept = (each for each in self._pointers.values() if max(first, head.oldest) <= each.version < known.stop)
        self._pointers = {each.version: each for each in (*kept, *read)}
        self._pointers_read = range(first, max(known.stop, head.version + 1))

    def _newest_of_each_range(self, terms: IntakeTerms) -> list[Pointer]:
        own = (each for each in self._pointers.values() if each.version >= terms.version and each.end >= terms.since)
        return sorted({each.end: each for each in own}.values(), key=lambda each: each.end)

    async def _take(self, intake: IntakeAtWork, head: Head) -> None:
        """Its last range is the first that reaches the end of its time. It gives that up two horizons later.

        A range in which a single post waits holds up no later one.
        """
        if not intake.is_open:
            return
        terms, done, timing = intake.terms, self._progress[intake.sequence].taken_from, self._calendar.page.timing
        is_late = head.done > terms.until + 2 * timing.horizon_s + timing.every_s + AFTERTHOUGHT_S
        if (is_restored := era_of(head) != terms.era) or is_late:
            await self._end(intake, "restore" if is_restored else "time")
            return
        is_waiting = False
        for pointer in self._newest_of_each_range(terms):
            try:
                if pointer.version not in done and await self._take_from(intake, pointer.version):
                    done.add(pointer.version)
            except NotRetained:
                done.add(pointer.version)
            is_waiting |= pointer.version not in done
            if pointer.end >= terms.until:
                if not is_waiting:
                    await self._end(intake, "time")
                return

    async def _groups_with_script(self, intake: IntakeAtWork, result: Result) -> list[Group]:
        """The ruled group, and any other that has its script, unless somebody has decided about that one."""

        def choose(book: Book, same: SameGroups) -> tuple[list[Group], list[Group]]:
            labels = [(book.label_of(each.id, same), each) for each in result.groups]
            unruled = (each for label, each in labels if label != intake.label and not book.standing.verdict(label))
            own = [each for label, each in labels if label == intake.label]
            return own, [each for each in unruled if intake.terms.script.marks_out(each.keywords)]

        (own, others), version = await self._store.read(choose), result.version or 0
        if others:
            await self._hiding.judge_through(version)
        return own + [each for each in others if not self._hiding.rule_for(each.id, version)]

    async def _take_from(self, intake: IntakeAtWork, version: int) -> bool:
        """False if it must be done again after the next version, for a single post that no later range has."""
        ended, settled = self._store.erasures_ended, self._progress[intake.sequence].settled
        if not (result := await self._keeping.result(version)) or result.failure or result.coverage.unread:
            return True
        groups, allowlist = await self._groups_with_script(intake, result), await self._decisions.allowlist()

        def unknown(book: Book, same: SameGroups) -> list[str]:
            label, verdict = verdict_with(book, same, book.standing.intakes[intake.sequence])
            if not (verdict and verdict.room_in(intake.sequence)):
                return []
            new = {name for group in groups for name in group.members if _key(result, name) not in settled}
            roll = Roll(book, label, result, with_only(result, new, groups))
            settled.update(_key(result, name) for name, own in roll.numbers.items() if own[0] in verdict.cover)
            return takeable(book, roll, sorted(new), allowlist)

        names, first_posts = await self._store.read(unknown), dict[str, float]()
        rooms, timing = rooms_of(groups), self._calendar.page.timing
        next_start = result.end + timing.every_s - timing.horizon_s if result.end < intake.terms.until else math.inf
        read_to = max(result.end, (await self.searchable())[1]) if names else result.end
        until, is_waiting = min(result.end, intake.terms.until), False
        for first in range(0, len(names), PEOPLE_AT_ONCE):
            some = [(name, result.end) for name in names[first : first + PEOPLE_AT_ONCE]]
            for (name, _), seen in (await self._behaviours(intake.terms, some, read_to, rooms)).items():
                if seen.objection_at is not None:
                    settled.add(_key(result, name))
                elif times := [ts for ts in seen.posted_at if result.start <= ts < until]:
                    if seen.posted_at[1:] or times[0] < read_to - AFTERTHOUGHT_S:
                        first_posts[name] = times[0]
                    elif times[0] < next_start:
                        is_waiting = True
        if chosen := sorted(first_posts, key=lambda name: (first_posts[name], name)):
            await self.writes.add(intake.sequence, result, groups, chosen, read_to, ended)
        return not is_waiting

    async def _behaviours(
        self, terms: IntakeTerms, people: Sequence[Called], end: int, rooms: Iterable[str]
    ) -> Mapping[Called, Behaviour]:
        """By their messages before `end`, when their names may be somebody else's."""
        names = await self._names.labels_at(set(people), end)
        messages = await self.messages_by(set(names.values()), end) if names else ()
        found = await asyncio.to_thread(behaviours, terms.script, messages, rooms)
        return {person: found[name] for person, name in names.items() if name in found}

    async def _end(self, intake: IntakeAtWork, why: IntakeEnd) -> None:
        await self.writes.write(IntakeEnded(group=intake.label, intake=intake.sequence, why=why))

    async def _review(self, intake: IntakeAtWork, _: Head) -> None:
        """Each lasting version may have late records of the time in which earlier versions' newcomers were judged."""
        reviewed, trouble = self._progress[intake.sequence].reviewed, None
        for pointer in self._newest_of_each_range(intake.terms):
            earlier = [] if pointer.interim else [each for each in intake.additions if each.version < pointer.version]
            if not earlier or reviewed.get(pointer.version, 0) >= (last := earlier[-1].sequence):
                continue
            try:
                with contextlib.suppress(NotRetained):
                    await self._review_in(intake, pointer, earlier)
                reviewed[pointer.version] = last
            except (*PASSING, NotSealed, TooLarge) as error:
                trouble = error
        if trouble:
            raise trouble

    async def _members(self, intake: IntakeAtWork, result: Result) -> dict[int, str]:
        """By number, those whom the log knows in the ruled group and in any other with its script."""

        def members(book: Book, same: SameGroups) -> dict[int, str]:
            groups = (
                each
                for each in result.groups
                if book.label_of(each.id, same) == intake.label or intake.terms.script.marks_out(each.keywords)
            )
            rolls = (Roll(book, intake.label, result, each) for each in groups)
            return {number: name for roll in rolls for name, own in roll.numbers.items() for number in own}

        return await self._store.read(members)

    async def _review_in(self, intake: IntakeAtWork, pointer: Pointer, additions: Sequence[NewcomersTaken]) -> None:
        """Those whom a reissue has dropped go first, since that needs no messages."""
        same_range = (each.version for each in self._pointers.values() if each.end == pointer.end)
        before = [each for each in same_range if intake.terms.version <= each < pointer.version]
        span = pointer.end - pointer.start
        begun = (each for each in additions if each.end < pointer.end + span)
        near = [each for each in begun if pointer.start < max(each.read_to, each.end + AFTERTHOUGHT_S)]
        if not (before or near) or not (result := await self._keeping.result(pointer.version)):
            return
        members, were_members = await self._members(intake, result), set[int]()
        for version in before:
            were_members.update(
                await self._members(intake, old) if (old := await self._keeping.result(version)) else ()
            )
        taken = Numbers.of(number for each in additions for number in each.people)
        await self._drop(intake, taken & Numbers.of(were_members - members.keys()), pointer.version)

        listed = (await self._decisions.allowlist()).hidden_in(result)
        exempt = await self._store.read(partial(_shown_to_be_exempt, intake.label, members, listed))
        await self._drop(intake, taken & exempt, pointer.version)
        await self._drop(intake, await self._objected_to(intake, near, result.end, members), pointer.version)

    async def _review_pasts(self, intake: IntakeAtWork, head: Head) -> None:
        """A reissue of an earlier range may show that a newcomer was a regular. This gives way to a new version."""
        read = self._progress[intake.sequence].pasts_read
        lasting = [each for each in self._pointers.values() if not each.interim]
        for addition in sorted(intake.additions, key=lambda each: read.get(each.sequence, 0)):
            version = max((each.version for each in lasting if each.end < addition.end), default=0)
            if version > read.get(addition.sequence, addition.version):
                with contextlib.suppress(NotRetained):
                    await self._drop(intake, await self._objected_to(intake, [addition], addition.end, {}), version)
                read[addition.sequence] = version
                if self._archive.head.version > head.version:
                    return

    async def _objected_to(
        self, intake: IntakeAtWork, additions: Sequence[NewcomersTaken], end: int, members: Mapping[int, str]
    ) -> Numbers:
        """Those against whom something that is now saved speaks. A range with this `end` has these `members`."""

        def named(book: Book, _: SameGroups) -> dict[Called, list[tuple[int, NewcomersTaken]]]:
            verdict, names = book.standing.verdict(intake.label), dict[Called, list[tuple[int, NewcomersTaken]]]()
            for number, addition in ((number, each) for each in additions for number in each.people):
                if verdict and number in verdict.newcomers and (own := namings_in(verdict, book.people[number])):
                    person = (members[number], end) if number in members else (own[0].label.name, own[0].label.end)
                    names.setdefault(person, []).append((number, addition))
            return names

        every, unfit = sorted(names := await self._store.read(named)), NOBODY
        rooms = {room for each in additions for room in each.rooms}
        for first in range(0, len(every), PEOPLE_AT_ONCE):
            seen = await self._behaviours(intake.terms, every[first : first + PEOPLE_AT_ONCE], end, rooms)
            taken = ((number, addition, it) for person, it in seen.items() for number, addition in names[person])
            unfit |= Numbers.of(number for number, addition, it in taken if _is_released(it, addition))
        return unfit

    async def _drop(self, intake: IntakeAtWork, people: Numbers, version: int) -> None:
        if people:
            await self.writes.write(NewcomersDropped(group=intake.label, people=people, version=version))

    async def keep_cases(self) -> None:
        """So that a newcomer's appeal can be answered. No ban waits for this."""
        seen = 0
        while True:
            await self._passes.after(seen)
            seen = self._passes.count
            await keep_trying(self._keep_cases, "keep the newcomers' cases", LONGEST_PAUSE_S)

    async def _keep_cases(self) -> None:
        """A group has room for few cases. Where additions' ranges mostly overlap, only the last keeps its own."""
        stretch_s = max(self._calendar.page.timing.horizon_s // CASES_A_HORIZON, 1)
        for intake in await self._at_work():
            done = self._progress.get(intake.sequence, _Progress()).cases
            stretches = defaultdict[tuple[int, str], list[NewcomersTaken]](list)
            for each in intake.additions:
                for id in each.found_in:
                    stretches[each.end // stretch_s, id].append(each)
            recent = sorted({stretch for stretch, _ in stretches})[-MOST_CASES_OWED:]
            for (stretch, id), (*earlier, last) in stretches.items():
                if stretch in recent and (id, last.version) not in done:
                    names = await self._store.read(partial(_names_by_version, intake.label, earlier))
                    with contextlib.suppress(TooLarge):
                        await self._keeping.keep_instead(id, last.version, names)
                    done.add((id, last.version))


def _is_released(seen: Behaviour, addition: NewcomersTaken) -> bool:
    """Later words count for nothing, or any raider could be released by saying hello."""
    first_post = next((ts for ts in seen.posted_at if addition.start <= ts < addition.end), -math.inf)
    return seen.objection_at is not None and seen.objection_at < max(addition.read_to, first_post + AFTERTHOUGHT_S)


def _shown_to_be_exempt(label: str, members: Mapping[int, str], listed: Set[str], book: Book, _: SameGroups) -> Numbers:
    """Those whom a late alias shows to be kept out, or `listed`. To list the name one was taken by lifts no ban."""
    verdict, kept_out = book.standing.verdict(label), book.standing.spared | book.standing.unchosen.get(label, NOBODY)
    spared = {members[it] for it in kept_out if it in members}

    def was_taken_as(number: int, name: str) -> bool:
        own = namings_in(verdict, book.people[number]) if verdict else ()
        return any(founding_name(each.label.name) == founding_name(name) for each in own)

    return Numbers.of(
        number for number, it in members.items() if it in spared or (it in listed and not was_taken_as(number, it))
    )


def _names_by_version(
    label: str, additions: Sequence[NewcomersTaken], book: Book, _: SameGroups
) -> dict[int, set[str]]:
    verdict = book.standing.verdict(label)
    return {each.version: set(book.names_in(verdict, each.people)) for each in additions if verdict}
