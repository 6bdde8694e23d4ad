"""What the log and the allowlist say of a verdict's newcomers, and the entries that take them in and let them go.

An **intake** is one verdict's leave to do so. Each write is planned on the log as it then is, and is left out if it
would change nothing. So it may be asked for by any node, at any time and twice.
"""

import contextlib
from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import ALLOWLIST, Allowlist, Decisions
from shoal.casework.excerpts import names_of
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.drafting import Roll
from shoal.casework.verdicts.entries import (
    IntakeEnded,
    IntakeTerms,
    NewcomersDropped,
    NewcomersTaken,
    PeopleLeftOut,
    VerdictGiven,
)
from shoal.casework.verdicts.log import Appending, GivenChanged
from shoal.casework.verdicts.numbers import NOBODY
from shoal.casework.verdicts.people import TableDraft
from shoal.casework.verdicts.standing import CoveringVerdict, IntakeRecord
from shoal.casework.verdicts.store import VerdictStore, Writing
from shoal.detector.findings import Group
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.result import Result


def verdict_with(book: Book, same: SameGroups, intake: IntakeRecord) -> tuple[str, CoveringVerdict | None]:
    return (label := book.label_of(intake.group, same)), book.standing.verdict(label)


def with_newcomers_from(groups: Iterable[str], book: Book, same: SameGroups) -> list[str]:
    """The labels whose verdicts still cover somebody whom they took in from one of these groups."""
    ids, labels = set(groups), set[str]()
    for intake in book.standing.intakes.values():
        label, verdict = verdict_with(book, same, intake)
        if verdict and any(ids & {*each.found_in} and each.people & verdict.newcomers for each in intake.additions):
            labels.add(label)
    return sorted(labels)


def is_spared(book: Book, names: Iterable[str]) -> bool:
    """Whether anybody who has had one of these names is. A namesake only has to wait for the analyst."""
    return bool(book.standing.spared) and any(each in book.standing.spared for each in book.people.near(names))


def with_only(result: Result, members: Set[str], among: Sequence[Group]) -> Group:
    """With any others whose names these have used, since those bear on who is who."""
    used = {name for member in members for name in result.other_names.get(member, ())}
    more = (name for group in among for name in used.intersection(group.members)) if used else ()
    return Group(members=sorted({*members, *more}), keywords=[], rooms=[], score=0)


def rooms_of(groups: Iterable[Group]) -> tuple[str, ...]:
    return tuple(sorted({room for group in groups for room in group.rooms}))


def takeable(book: Book, roll: Roll, names: Iterable[str], allowlist: Allowlist) -> list[str]:
    """Those of whom the log and the allowlist have nothing to say, under any of their names."""
    verdict, listed = roll.standing, allowlist.users | allowlist.hidden_in(roll.result)
    assert verdict
    decided = verdict.listed | verdict.let_go | book.standing.spared

    def is_open(name: str) -> bool:
        own = {name, *names_of(name, roll.result)}
        is_decided = any(number in decided for number in roll.numbers.get(name, ()))
        return not (is_decided or own & listed or is_spared(book, own))

    return list(filter(is_open, names))


def _taking(
    intake: int,
    result: Result,
    groups: Sequence[Group],
    names: Sequence[str],
    read_to: int,
    allowlist: Allowlist,
    writing: Writing,
) -> tuple[NewcomersTaken, TableDraft] | None:
    """The entry for as many of these as the verdict may still take, in their order."""
    book = writing.book
    label, verdict = verdict_with(book, writing.same, book.standing.intakes[intake])
    if not (verdict and (room := verdict.room_in(intake))):
        return None
    roll = Roll(book, label, result, with_only(result, set(names), groups))
    left = (name for name in names if not writing.erased.is_member(name, result.end))
    if not (taken := takeable(book, roll, left, allowlist)[:room]):
        return None
    shown, draft, *_ = roll.proposal(VerdictGiven(group=label, verdict="coordinated"), taken, (), ())
    assert isinstance(shown, VerdictGiven) and result.version
    ids = tuple(each.id for each in groups if not set(taken).isdisjoint(each.members))
    return NewcomersTaken(
        group=label,
        intake=intake,
        people=shown.shown,
        namings=shown.namings,
        version=result.version,
        start=result.start,
        end=result.end,
        read_to=read_to,
        found_in=ids,
        rooms=rooms_of(groups),
    ), draft


class IntakeAtWork(NamedTuple):
    """An intake as the log had it a moment ago. If it `is_open`, it may take more."""

    sequence: int
    label: str
    terms: IntakeTerms
    is_open: bool
    additions: Sequence[NewcomersTaken]
    """Only with those of their people whom the verdict still covers as newcomers."""


def intakes_at_work(since: float, book: Book, same: SameGroups) -> list[IntakeAtWork]:
    """Those that are open, or have newcomers from a range that ends after that time."""
    found = list[IntakeAtWork]()
    for sequence, intake in book.standing.intakes.items():
        label, verdict = verdict_with(book, same, intake)
        if verdict and verdict.bans:
            recent = (replace(it, people=it.people & verdict.newcomers) for it in intake.additions if it.end > since)
            additions, is_open = [each for each in recent if each.people], verdict.room_in(sequence) > 0
            found += [IntakeAtWork(sequence, label, intake.terms, is_open, additions)] if is_open or additions else []
    return found


class IntakeWrites:
    def __init__(self, store: VerdictStore, decisions: Decisions) -> None:
        self._store, self._decisions = store, decisions

    async def add(
        self, intake: int, result: Result, groups: Sequence[Group], names: Sequence[str], read_to: int, ended: int
    ) -> None:
        """These members of the groups have posted the script. That many erasures had `ended` before they were read."""

        def plan(writing: Writing) -> Appending[None]:
            if not (found := _taking(intake, result, groups, names, read_to, allowlist, writing)):
                return Appending(None)
            return writing.appending(None, writing.stamped(found[0]), found[1], {ALLOWLIST: revision})

        while True:
            allowlist, revision = await self._decisions.allowlist_with_revision()
            with contextlib.suppress(GivenChanged):
                return await self._store.write(plan, ended)

    async def leave_out(self, id: str, result: Result, names: Set[str], by: str, ended: int) -> None:
        """These members of the result's group were not chosen for the made group with that id."""

        def plan(writing: Writing) -> Appending[None]:
            left = sorted(name for name in names if not writing.erased.is_member(name, result.end))
            roll = Roll(writing.book, id, result, with_only(result, names, result.groups))
            shown, draft, *_ = roll.proposal(VerdictGiven(group=id, verdict="coordinated"), left, (), ())
            assert isinstance(shown, VerdictGiven)
            if not shown.shown - writing.book.standing.unchosen.get(id, NOBODY):
                return Appending(None)
            entry = PeopleLeftOut(group=id, people=shown.shown, end=result.end, by=by)
            return writing.appending(None, writing.stamped(entry), draft)

        await self._store.write(plan, ended)

    async def write(self, entry: IntakeEnded | NewcomersDropped) -> None:
        def plan(writing: Writing) -> Appending[None]:
            stamped = writing.stamped(replace(entry, group=writing.book.label_of(entry.group, writing.same)))
            if not writing.book.standing.steps_of(stamped):
                return Appending(None)
            return writing.appending(None, stamped, TableDraft(writing.book.people))

        await self._store.write(plan, self._store.erasures_ended)
