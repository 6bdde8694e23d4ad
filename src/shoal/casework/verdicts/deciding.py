"""Analysts' decisions: verdicts, their withdrawal, and releases. Making the same one twice changes nothing."""

import contextlib
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from msgspec import UNSET
from msgspec.structs import asdict, replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import (
    ALLOWLIST,
    Allowlist,
    BadDecision,
    Conflict,
    Decisions,
    NewVerdict,
    Verdicts,
    author,
)
from shoal.casework.report import Report
from shoal.casework.verdicts.answers import ChangedVerdicts, PersonAsked, PersonDecided, PersonDecision, VerdictOutcome
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.drafting import Proposal, Roll, is_repeat, on_the_last_people, outcome_of
from shoal.casework.verdicts.entries import (
    IntakeEnded,
    IntakeTerms,
    PeopleIncluded,
    PeopleReleased,
    VerdictGiven,
    VerdictUndone,
    VerdictWithdrawn,
)
from shoal.casework.verdicts.log import Appending, GivenChanged
from shoal.casework.verdicts.numbers import Numbers
from shoal.casework.verdicts.people import NamedPerson, TableDraft
from shoal.casework.verdicts.reach import allowlisted_in, members_shown, reach_of
from shoal.casework.verdicts.standing import CoverStep
from shoal.casework.verdicts.store import VerdictStore, Writing
from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import note_call, past_calls
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.result import Result
from shoal.runtime.terminal import moment, some
from shoal.windows.calendar import Calendar

OUTCOME_DIFFERS = "it would no longer do what you were shown: a decision, the allowlist or its members have changed"
IDLE_CALLS = "verdicts"

T = TypeVar("T")
Found = tuple[Result, Group]


class NobodyKnown(LookupError):
    """No decision names that person."""


class ChangeAsked(NamedTuple):
    """Who asks for a change of a `group`'s verdict, and what they were shown. It is refused if any of that differs."""

    group: str
    by: str
    ended: int
    """How many erasures had ended before anything was read for it."""
    seen: int | None = None
    """The revision of the group's verdicts."""
    fingerprint: str | None = None
    """That of its preview."""
    reach: str | None = None
    """The fingerprint of the group's reach. The verdict is then on just those people."""
    call: str | None = None
    """A repeat with the same one changes nothing, whoever has ruled since."""
    intake: IntakeTerms | None = None


def _conflict(verdicts: Verdicts) -> Conflict:
    if not verdicts.rulings:
        return Conflict("nothing was changed: the group has no rulings, so its revision is 0")
    last = verdicts.rulings[-1]
    who, at, deed = author(last), last.at, f"ruled it {last.verdict}" if last.verdict else "withdrew its verdict"
    if last.restored:
        who, at, deed = last.restored.by, last.restored.at, f"went back to the verdict {last.verdict}"
    return Conflict(f"nothing was changed: since you read it, {who or 'somebody'} {deed}, at {moment(at)}")


Propose = Callable[[Writing, str, Allowlist], tuple[Proposal | None, str | None]]
"""Gives the entry for a label, if one is needed, and any reason to refuse it."""


class Deciding:
    def __init__(self, store: VerdictStore, decisions: Decisions, calendar: Calendar, ledger: Ledger) -> None:
        self._store, self._decisions, self._calendar, self._ledger = store, decisions, calendar, ledger

    async def give(
        self, asked: ChangeAsked, new: NewVerdict, found: Found | None, basis: Basis | None
    ) -> ChangedVerdicts:
        """Unless the group was `found`, it is on the people whom its last verdict covered."""
        return await self._change(asked, self._verdict(asked, new, found, basis))

    async def preview(self, asked: ChangeAsked, new: NewVerdict, found: Found | None) -> VerdictOutcome:
        return await self._preview(asked, self._verdict(asked, new, found, None))

    async def withdraw(self, asked: ChangeAsked, *, revert: bool) -> ChangedVerdicts:
        """With `revert`, the verdict that it overruled stands again, if there was one."""
        return await self._change(asked, _withdrawal(asked, revert))

    async def preview_withdrawal(self, asked: ChangeAsked, *, revert: bool) -> VerdictOutcome:
        return await self._preview(asked, _withdrawal(asked, revert))

    async def end_intake(self, asked: ChangeAsked, *, keep: bool) -> ChangedVerdicts:
        """The verdict stands, and takes no more newcomers. Unless it is to `keep` those that it has, they all go."""

        def propose(writing: Writing, label: str, _: Allowlist) -> tuple[Proposal, None]:
            entry = IntakeEnded(group=label, why="stopped" if keep else "undone", by=asked.by)
            return Proposal(entry, TableDraft(writing.book.people)), None

        return await self._change(asked, propose)

    def _verdict(self, asked: ChangeAsked, new: NewVerdict, found: Found | None, basis: Basis | None) -> Propose:
        def propose(writing: Writing, label: str, allowlist: Allowlist) -> tuple[Proposal, str | None]:
            reason = self._calendar.erased.from_text(new.reason)  # it may have been written before an erasure
            entry = VerdictGiven(
                group=label, verdict=new.verdict, basis=basis, reason=reason, by=asked.by, signed=new.by
            )
            entry = replace(entry, intake=asked.intake)
            if found is None:
                if new.excepted or new.include or new.shown is not None:
                    raise Conflict(
                        "nothing was changed: the group's members cannot be read; name a version or a kept case"
                    )
                return on_the_last_people(writing.book, entry), None
            result, group = found
            gone = {name for name in group.members if writing.erased.is_member(name, result.end)}
            roll, allowlisted = Roll(writing.book, label, result, group), allowlisted_in(result, group, allowlist)
            shown, refusal = _shown(asked, new, writing.book, roll, allowlist)
            if not (shown := [name for name in shown if name not in gone]):
                raise BadDecision(f"nothing was changed: {refusal or 'the verdict would cover nobody'}")
            as_shown = self._calendar.settings.as_shown
            excepted, included = sorted({*map(as_shown, new.excepted)} - gone), map(as_shown, new.include)
            return roll.proposal(entry, shown, excepted, included)._replace(allowlisted=allowlisted), refusal

        return propose

    async def _preview(self, asked: ChangeAsked, propose: Propose) -> VerdictOutcome:
        allowlist, erased = await self._decisions.allowlist(), self._calendar.erased.since(asked.ended)

        def outcome(book: Book, same: SameGroups) -> VerdictOutcome:
            writing, label = (
                Writing(book, same, erased, 0, book.standing.sequence + 1),
                book.label_of(asked.group, same),
            )
            proposal, _ = propose(writing, label, allowlist)
            steps = book.standing.steps_of(writing.stamped(proposal.entry)) if proposal else []
            return outcome_of(book, label, steps, proposal)

        return await self._store.read(outcome)

    async def _change(self, asked: ChangeAsked, propose: Propose) -> ChangedVerdicts:
        call = f"{asked.group}/{asked.call}" if asked.call else ""

        def plan(writing: Writing, was_idle: bool) -> Appending[VerdictOutcome]:
            book, label = writing.book, writing.book.label_of(asked.group, writing.same)
            if was_idle or call in book.standing.calls:
                return Appending(outcome_of(book, label, book.standing.calls.get(call, ())))
            proposal, refusal = propose(writing, label, allowlist)
            entry = proposal and writing.stamped(replace(proposal.entry, call=call))
            steps = book.standing.steps_of(entry) if entry else []
            if not proposal or is_repeat(book, proposal, steps):
                return Appending(outcome_of(book, label, (), proposal))
            if asked.seen not in (None, (before := book.verdicts(asked.group, label)).revision):
                raise _conflict(before)
            outcome = outcome_of(book, label, steps, proposal)
            if refusal or asked.fingerprint not in (None, outcome.fingerprint):
                raise Conflict(f"nothing was changed: {refusal or OUTCOME_DIFFERS}")
            if isinstance(entry, VerdictGiven) and not outcome.covered:
                raise BadDecision("nothing was changed: the verdict would cover nobody")
            return writing.appending(outcome, entry, proposal.draft, {ALLOWLIST: revision})

        while True:
            allowlist, revision = await self._decisions.allowlist_with_revision()
            with contextlib.suppress(GivenChanged):
                outcome = await self._write_once(plan, asked.ended, call)
                verdicts = await self._store.verdicts_on(asked.group)
                return ChangedVerdicts(**asdict(verdicts), released=outcome.released or UNSET, outcome=outcome)

    async def _write_once(self, plan: Callable[[Writing, bool], Appending[T]], ended: int, call: str | None) -> T:
        """The log has the calls that changed it. Any other is noted beside it, and its repeat's `plan` is told so."""
        if not call:
            return await self._store.write(lambda writing: plan(writing, False), ended)
        past, is_idle = await past_calls(self._ledger, IDLE_CALLS, call), False

        def planned(writing: Writing) -> Appending[T]:
            nonlocal is_idle
            is_idle = not (appending := plan(writing, past.is_repeat)).writes
            return appending._replace(given={**appending.given, **past.unchanged})

        answer = await self._store.write(planned, ended)
        if is_idle:
            await note_call(self._ledger, IDLE_CALLS, call)
        return answer

    def people_called(self, book: Book, asked: PersonAsked) -> list[NamedPerson]:
        if asked.name is None:
            return [person for person in [book.people[asked.person or 0]] if person.labels]
        return book.called(self._calendar.settings.as_shown(asked.name), asked.name)

    def person_meant(self, book: Book, asked: PersonAsked, *, as_one: bool = False) -> NamedPerson:
        """Of those who have had the name, the only one who is banned, or else the only one.

        With `as_one`, the first of one person's several numbers stands for them all.
        """
        people = self.people_called(book, asked)
        if not (meant := [each for each in people if book.standing.is_banned(each.number)] or people):
            raise NobodyKnown("no decision names that person")
        if meant[1:] and not (as_one and book.numbers_of(meant[0].number) >= {each.number for each in meant}):
            standings = map(book.standing_of, meant)
            each = (
                f"person {it.person} ({some([at.group for at in it.verdicts], 3) or 'no verdict'})" for it in standings
            )
            raise Conflict(f"several people have had that name, so give the number of one: {', '.join(each)}")
        return meant[0]

    async def decide_on(
        self, asked: PersonDecision, kind: type[PeopleReleased | PeopleIncluded], by: str, call: str | None
    ) -> PersonDecided:
        """Releases one person, or ends their being spared."""

        def plan(writing: Writing, was_idle: bool) -> Appending[tuple[int, Sequence[CoverStep]]]:
            book, standing = writing.book, writing.book.standing
            for each in self.people_called(book, asked):
                if (key := f"{each.number}/{call}") in standing.calls:
                    return Appending((each.number, standing.calls[key]))
            numbers = Numbers.of(book.numbers_of(number := self.person_meant(book, asked, as_one=True).number))
            is_banned, is_spared = any(map(standing.is_banned, numbers)), bool(numbers & standing.spared)
            if kind is PeopleReleased and not (is_banned or is_spared or was_idle):
                raise Conflict("nothing was changed: that person is not on the ban list")
            if was_idle or not (is_banned if kind is PeopleReleased else is_spared):
                return Appending((number, ()))
            reason = self._calendar.erased.from_text(asked.reason)
            key = f"{number}/{call}" if call else ""
            entry = kind(people=numbers, reason=reason, by=by, signed=asked.by, call=key)
            stamped = writing.stamped(entry)
            return writing.appending((number, standing.steps_of(stamped)), stamped, TableDraft(book.people))

        def decided(book: Book, _: SameGroups) -> PersonDecided:
            if not (person := book.people[number]).labels:
                raise NobodyKnown("that person has been erased")
            bans = book.ban_changes(steps)
            return PersonDecided(book.standing_of(person), bans.released, bans.released_ids, [it.group for it in steps])

        ended = self._store.erasures_ended
        while True:
            with contextlib.suppress(GivenChanged):
                number, steps = await self._write_once(plan, ended, call)
                return await self._store.read(decided)


def _shown(
    asked: ChangeAsked, new: NewVerdict, book: Book, roll: Roll, allowlist: Allowlist
) -> tuple[list[str], str | None]:
    """The members whom the verdict is on, and how that differs from what its author saw."""
    result, group = roll.result, roll.group
    if asked.reach is not None:
        is_same = reach_of(book, asked.group, roll, allowlist).fingerprint == asked.reach
        return members_shown(
            result, group, allowlist
        ), None if is_same else "its members have changed since they were shown"
    if new.shown is None:
        return members_shown(result, group, allowlist), None
    shown = set(group.members).intersection(new.shown)
    hidden = set() if isinstance(result, Report) else shown.intersection(allowlisted_in(result, group, allowlist))
    is_unseen = hidden and asked.fingerprint is None
    return sorted(shown - hidden), f"the allowlist now has {some(sorted(hidden), 3)}" if is_unseen else None


def _withdrawal(asked: ChangeAsked, revert: bool) -> Propose:
    def propose(writing: Writing, label: str, _: Allowlist) -> tuple[Proposal | None, None]:
        verdicts = writing.book.verdicts(label, label)
        back = verdicts.standing and verdicts.standing.restored
        if revert and back and back.by == asked.by and asked.seen not in (None, verdicts.revision):
            return None, None  # a repeat of this call
        entry = (VerdictUndone if revert else VerdictWithdrawn)(group=label, by=asked.by)
        return Proposal(entry, TableDraft(writing.book.people)), None

    return propose
