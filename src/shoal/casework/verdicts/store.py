"""One node's way to the log of decisions: every view of it, and every write."""

import asyncio
from collections.abc import Callable, Collection, Mapping
from types import MappingProxyType
from typing import NamedTuple, Protocol, TypeVar

from msgspec.structs import replace

from shoal.casework.decisions import Verdicts
from shoal.casework.events.bodies import VerdictEvent
from shoal.casework.events.log import Logged, entries_for
from shoal.casework.made.answers import is_made
from shoal.casework.member_list import Lineup, MemberList
from shoal.casework.verdicts.answers import BanList, PersonStanding
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.entries import ClusterRestored, LogEntry, LogWrite, PeopleErased
from shoal.casework.verdicts.events import event_of, notices_of
from shoal.casework.verdicts.log import Appending, DecisionLog, LogState
from shoal.casework.verdicts.numbers import Numbers
from shoal.casework.verdicts.people import TableDraft
from shoal.refresh.archive.restored import RestoredIds, SameGroups
from shoal.refresh.archive.ruled import STAMP
from shoal.refresh.archive.tracking import Known
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS, Erased

T = TypeVar("T")

MOST_STAND_INS = 10_000
UPGRADING = "nothing was changed: decisions about people wait until the upgrade is finished; see `shoal upgrade`"


class EarlierVerdicts(Protocol):
    """What earlier releases stored. It stands in for the log until a migration has imported it."""

    @property
    def is_pending(self) -> bool: ...

    async def book(self) -> Book:
        """As it will be after the import."""

    async def event(self, logged: Logged) -> VerdictEvent | None:
        """None unless an earlier release logged it."""

    async def is_owed(self, group: str) -> bool:
        """Whether some webhook has yet to be sent an event of the group that an earlier release logged."""

    async def erase(self, erased: Erased) -> None: ...

    async def tell_of_erasures(self) -> None:
        """Sends ban tools the rest of each list that an erasure has taken somebody out of."""

    def forget(self) -> None: ...


class Writing(NamedTuple):
    """What a write is planned with. It is planned anew unless all this still holds when it is stored."""

    book: Book
    same: SameGroups
    erased: Erased
    """Those whose erasure had not ended when the request began."""
    now: int
    sequence: int
    """The least that the next event may have."""

    def stamped(self, entry: LogEntry) -> LogEntry:
        return replace(entry, sequence=self.sequence, at=entry.at or self.now)

    def appending(
        self, answer: T, entry: LogEntry | None, draft: TableDraft, given: Mapping[str, int] = MappingProxyType({})
    ) -> Appending[T]:
        """The `entry` has been stamped, and the keys that are `given` must still have those revisions."""
        steps = self.book.standing.steps_of(entry) if entry else []
        write = LogWrite(entry, list(draft.changed.values()), (draft.people, draft.namings))
        also = entries_for(notices_of(self.book, steps, self.same)) | ({STAMP: b"1"} if entry else {})
        sequence = steps[-1].sequence if steps else entry.sequence if entry else 0
        return Appending(answer, [write.without(self.erased) if self.erased else write], sequence, also, given)


class _NotImported(Exception):
    pass


class _Unsettled(Exception):
    """The log has yet to learn of a restore, or of ids that have been joined."""


def _unsettled(book: Book, state: LogState, same: SameGroups) -> LogEntry | None:
    lost, restored = state.lost, book.standing.restored
    if lost and not (restored and restored.at == lost.at):
        groups = tuple(sorted({book.label_of(each, same) for each in lost.groups}))
        return ClusterRestored(at=lost.at, in_doubt_after=lost.in_doubt_after, groups=groups)
    return book.unjoined(same)


class VerdictStore:
    """A group that had a stop-gap id has the same verdicts under each of its ids."""

    def __init__(self, log: DecisionLog, restored: RestoredIds, calendar: Calendar, wall: Callable[[], float]) -> None:
        self.log, self._restored, self._calendar, self._wall = log, restored, calendar, wall
        self.earlier: EarlierVerdicts | None = None

    def forget(self) -> None:
        self.log.forget()
        if self.earlier:
            self.earlier.forget()

    async def read(self, view: Callable[[Book, SameGroups], T]) -> T:
        """The view runs in a thread, and has every decision that was made before the call."""
        while True:
            try:
                return await self._read(lambda book, _, same: view(book, same))
            except _Unsettled:
                await self._settle()
            except _NotImported:
                assert self.earlier
                book, same = await self.earlier.book(), await self._restored.read()
                if not await self.log.read(lambda _, state: state.revision):  # or the import has emptied that
                    return await asyncio.to_thread(view, book, same)

    async def _read(self, view: Callable[[Book, LogState, SameGroups], T], *, settles: bool = False) -> T:
        is_pending, same = self.earlier and self.earlier.is_pending, await self._restored.read()

        def checked(book: Book, state: LogState) -> T:
            if is_pending and not state.revision:
                raise _NotImported
            if not settles and _unsettled(book, state, same):
                raise _Unsettled
            return view(book, state, same)

        return await self.log.read(checked)

    async def write(self, plan: Callable[[Writing], Appending[T]], ended: int) -> T:
        """`plan` runs in a thread, perhaps several times. That many erasures had `ended` when the request began."""
        while True:
            try:
                return await self._write(lambda writing, _: plan(writing), ended)
            except _Unsettled:
                await self._settle()
            except _NotImported:
                if self.earlier and await self._calendar.refresh() and self.earlier.is_pending:
                    raise RetryLater(UPGRADING) from None

    async def _write(
        self, plan: Callable[[Writing, LogState], Appending[T]], ended: int, *, settles: bool = False
    ) -> T:
        """An erasure writes the head before it goes through the log. So a write either precedes that or knows of it."""

        def planned(book: Book, state: LogState, same: SameGroups) -> tuple[LogState, Appending[T]]:
            last = max(book.standing.sequence, state.head.sequence, state.lost.sequence if state.lost else 0)
            now, erased = self._wall(), self._calendar.erased.since(ended)
            return state, plan(Writing(book, same, erased, int(now), max(int(1000 * now), last + 1)), state)

        async def while_no_erasure_begins() -> tuple[LogState, Appending[T]]:
            while True:
                step, found = self._calendar.page.erasure_step, await self._read(planned, settles=settles)
                if not found[1].writes or (await self._calendar.refresh()).erasure_step == step:
                    return found

        return await self.log.append(while_no_erasure_begins, ended)

    async def _settle(self) -> None:
        def plan(writing: Writing, state: LogState) -> Appending[None]:
            if entry := _unsettled(writing.book, state, writing.same):
                draft = TableDraft(writing.book.people)
                draft.people += state.lost.skipped_people if state.lost and isinstance(entry, ClusterRestored) else 0
                return writing.appending(None, writing.stamped(entry), draft)
            return Appending(None)

        await self._write(plan, self.erasures_ended, settles=True)

    @property
    def erasures_ended(self) -> int:
        return self._calendar.page.erasure_step // STEPS

    async def is_imported(self) -> bool:
        """Whether the log holds the verdicts, and so takes writes."""
        return not (self.earlier and self.earlier.is_pending) or await self.log.read(lambda _, it: bool(it.revision))

    async def require_no_earlier_use(self, group: str) -> None:
        """Before a group's cases are deleted, and with them any member lists that an earlier release stored."""
        if not await self.is_imported():
            raise RetryLater(UPGRADING)
        if self.earlier and await self.earlier.is_owed(group):
            raise RetryLater("nothing was changed: a webhook has yet to be told whom the group's verdicts covered")

    async def erase(self, erased: Erased, *, is_repeat: bool) -> None:
        """Takes people out of every cover and out of the table, and their names out of the reasons.

        It `is_repeat` if a restore has brought the erasure along.
        """

        def plan(writing: Writing) -> Appending[None]:
            draft, standing = TableDraft(writing.book.people), writing.book.standing
            for person in writing.book.people:
                draft.put(person.without(erased))
            gone = Numbers.of(each for each in range(draft.people) if not draft[each].labels) - standing.erased
            entry = writing.stamped(PeopleErased(people=gone, is_repeat=is_repeat)) if gone else None
            return writing.appending(None, entry, draft)

        if self.earlier:
            await self.earlier.erase(erased)
        if await self.is_imported():
            await self.write(plan, self.erasures_ended)
            await self.log.erase(erased)

    async def verdicts(self) -> list[Verdicts]:
        """Of every group that has had a ruling, under each of its ids."""

        def every(book: Book, same: SameGroups) -> list[Verdicts]:
            ids = sorted({id for group in book.groups for id in same.ids_of(group)})
            return [book.verdicts(id, book.label_of(id, same)) for id in ids]

        return await self.read(every)

    async def verdicts_of(self, groups: Collection[str]) -> list[Verdicts]:
        return await self.read(lambda book, same: [book.verdicts(id, book.label_of(id, same)) for id in groups])

    async def verdicts_on(self, group: str) -> Verdicts:
        return (await self.verdicts_of([group]))[0]

    async def with_member_lists(self, groups: Collection[str]) -> tuple[list[Verdicts], list[MemberList]]:
        """The groups' verdicts, and the lists of those that stand, as of one moment."""

        def both(book: Book, same: SameGroups) -> tuple[list[Verdicts], list[MemberList]]:
            labels = {id: book.label_of(id, same) for id in groups}
            lists = (book.member_list(id, book.standing.verdict(label)) for id, label in labels.items())
            return [book.verdicts(id, label) for id, label in labels.items()], list(filter(None, lists))

        return await self.read(both)

    async def ban_list(self, *, only_undecided: bool = False) -> BanList:
        return await asyncio.to_thread(await self.read(lambda book, _: book.ban_lister(only_undecided=only_undecided)))

    async def standings(self, lineup: Lineup) -> list[PersonStanding]:
        """Of those of its members whom a decision has named."""

        def standings(book: Book, _: SameGroups) -> list[PersonStanding]:
            return [book.standing_of(book.people[each]) for some in book.identify(lineup).values() for each in some]

        return await self.read(standings)

    async def as_known(self) -> list[Known]:
        """The groups that were ruled on last, as they were shown then. They stand in for the group records."""

        def known(book: Book, _: SameGroups) -> list[Known]:
            labels, found = book.standing.labels, list[Known]()
            for id in sorted(book.groups, key=lambda id: -labels[id].revision)[:MOST_STAND_INS]:
                last = labels[id].last_given
                if last and last.ruling.basis and not is_made(id) and (listed := book.member_list(id, last)):
                    found.append(listed.as_known(id, last.ruling.basis))
            return found

        return await self.read(known)

    async def event(self, logged: Logged) -> VerdictEvent | None:
        earlier = self.earlier and await self.earlier.event(logged)
        return earlier or await self.read(lambda book, _: event_of(book, logged))

    async def circles(self, groups: Collection[str]) -> dict[str, str]:
        """The same for any of these groups whose verdicts have shared people."""
        return await self.read(
            lambda book, same: {id: book.standing.circle_of(book.label_of(id, same)) for id in groups}
        )
