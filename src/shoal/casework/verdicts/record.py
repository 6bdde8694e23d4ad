"""The log of decisions as a report reads it: what each decision did to each person. No I/O.

It compares the covers before and after each entry, so a new kind of entry needs nothing here.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from operator import or_
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Finding
from shoal.casework.made.answers import made_from
from shoal.casework.verdicts.answers import DecisionRow
from shoal.casework.verdicts.book import Book, ids_in, namings_in
from shoal.casework.verdicts.entries import (
    IdsJoined,
    LogEntry,
    PeopleErased,
    PeopleIncluded,
    PeopleReleased,
    VerdictGiven,
    VerdictsImported,
    VerdictWithdrawn,
)
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.standing import CoveringVerdict, CoverStep
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.result import Making


class CoverChange(NamedTuple):
    before: CoveringVerdict | None
    after: CoveringVerdict | None

    @property
    def moved(self) -> Numbers:
        """Those whose verdict is no longer the same."""
        old, new = (each.cover if each else NOBODY for each in self)
        is_same = self.before and self.after and self.before.ruling.verdict == self.after.ruling.verdict
        return (old - new) | (new - old) if is_same else old | new


class Decision(NamedTuple):
    """One entry, and the `people` whom it was about. Some of those have joined the ban list by it, and some left."""

    entry: LogEntry
    changes: dict[str, CoverChange]
    people: Numbers
    banned: Numbers
    released: Numbers

    @property
    def group(self) -> str | None:
        """None for a decision on people alone."""
        return getattr(self.entry, "group", None)


class DecisionRecord:
    """The log as it is now. Make it in a view of the book; it may be read while the book moves on."""

    def __init__(self, book: Book, same: SameGroups) -> None:
        self._book, self._same = book, same
        self._applied, self._erased = list(book.standing.applied), book.standing.erased

    def decisions(self, start: float = 0, end: float = math.inf) -> Iterator[Decision]:
        """In the order of the log. Nothing is left of erased people."""
        for entry, steps in self._applied:
            if isinstance(entry, VerdictsImported):
                found = [each for each in _imported(entry) if start <= each.entry.at < end]
            elif start <= entry.at < end and not isinstance(entry, PeopleErased):
                found = [self._decision(entry, steps)]
            else:
                continue
            for entry_, changes, *people in found:
                yield Decision(entry_, changes, *(each - self._erased for each in people))

    def first_verdicts(self) -> dict[str, int]:
        """When each group was first ruled on, by its current id."""
        times = dict[str, int]()
        for entry, _ in self._applied:
            if isinstance(entry, VerdictGiven | VerdictsImported):
                at = entry.at if isinstance(entry, VerdictGiven) else entry.rulings[0].ruling.at
                group = self._same.current(entry.group)
                times[group] = min(at, times.get(group, at))
        return times

    def rows(self, decision: Decision, makings: Mapping[str, Making]) -> Iterator[DecisionRow]:
        entry, group = decision.entry, decision.group
        own, made = decision.changes.get(group or ""), makings.get(group or "")
        others = {id: each.moved for id, each in decision.changes.items() if id != group}
        ruled = own.after.ruling if own and own.after else None
        for number in decision.people:
            touched = [id for id, moved in others.items() if number in moved]
            before, after = own or next(map(decision.changes.__getitem__, touched), CoverChange(None, None))
            if not (person := self._book.people[number]).labels:
                continue
            shown_by = after if after and number in after.listed else before
            namings = namings_in(shown_by, person) if shown_by else person.namings[-1:]
            yield DecisionRow(
                sequence=entry.sequence,
                at=entry.at,
                decision=str(entry.__struct_config__.tag),
                person=number,
                name=namings[0].label.name if namings else person.labels[-1].name,
                ids=ids_in(namings),
                verdict=_verdict_on(number, after),
                previous=_verdict_on(number, before),
                ban="banned" if number in decision.banned else "released" if number in decision.released else None,
                group=group and self._book.label_of(group, self._same),
                other_groups=[self._book.label_of(id, self._same) for id in touched],
                by=entry.by,
                signed=entry.signed,
                reason=entry.reason or (ruled.reason if ruled and _verdict_on(number, after) else ""),
                version=getattr(entry, "version", ruled.basis.version if ruled and ruled.basis else None),
                made_by=made.by if made else None,
                made_from=made_from(made) if made else None,
            )

    def _decision(self, entry: LogEntry, steps: Sequence[CoverStep]) -> Decision:
        before, after = self._book.around(steps)
        changes = {each.group: CoverChange(before(each.group), each.after) for each in steps}
        moved = reduce(or_, (each.moved for each in changes.values()), NOBODY)
        groups = {group for some in set(map(self._book.standing.listing, moved)) for group in some}
        was, now = (reduce(or_, (_banned(at(each)) & moved for each in groups), NOBODY) for at in (before, after))
        if isinstance(entry, IdsJoined):  # it moves a whole cover to another label, which is no news of anybody
            moved = (was - now) | (now - was)
        elif isinstance(entry, VerdictGiven):
            moved |= entry.shown | entry.excepted
        elif isinstance(entry, PeopleReleased | PeopleIncluded):
            moved |= entry.people
        return Decision(entry, changes, moved, now - was, was - now)


def _imported(entry: VerdictsImported) -> Iterator[Decision]:
    """Earlier rulings were in no order across groups, so each group's bans are taken by themselves."""
    before = None
    for each in entry.rulings:
        ruling, group, sequence = each.ruling, entry.group, entry.sequence
        made: LogEntry = VerdictWithdrawn(sequence=sequence, group=group, by=ruling.by, at=ruling.at)
        if ruling.verdict:
            made = VerdictGiven(sequence=sequence, group=group, verdict=ruling.verdict, by=ruling.by, at=ruling.at)
            made = replace(made, signed=ruling.signed, reason=ruling.reason)
        lists = each.covered, each.left_out, each.shown, each.namings
        change = CoverChange(before, CoveringVerdict(ruling, "", *lists) if ruling.verdict else None)
        was, now = map(_banned, change)
        yield Decision(made, {group: change}, change.moved | each.shown, now - was, was - now)
        before = change.after


def _banned(verdict: CoveringVerdict | None) -> Numbers:
    return verdict.cover if verdict and verdict.bans else NOBODY


def _verdict_on(person: int, verdict: CoveringVerdict | None) -> Finding | None:
    return verdict.ruling.verdict if verdict and person in verdict.cover else None
