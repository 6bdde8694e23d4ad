"""Turns what an analyst asks for into an entry of the log, and says what that would do. No I/O."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from shoal.casework.decisions import BadDecision, Conflict
from shoal.casework.member_list import Lineup
from shoal.casework.verdicts.answers import PassedOver, Sparing, VerdictOutcome
from shoal.casework.verdicts.book import Book, namings_in
from shoal.casework.verdicts.entries import LogEntry, VerdictGiven
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.people import TableDraft
from shoal.casework.verdicts.standing import CoveringVerdict, CoverStep
from shoal.detector.findings import Group
from shoal.refresh.result import Result


class Proposal(NamedTuple):
    """An entry that is not in the log yet, with the rows that it needs."""

    entry: LogEntry
    draft: TableDraft
    passed_over: Sequence[PassedOver] = ()
    allowlisted: Sequence[str] = ()


class Roll:
    """A group's members in one result, with the numbers that any of them have."""

    def __init__(self, book: Book, label: str, result: Result, group: Group) -> None:
        self._book, self.label, self.result, self.group = book, label, result, group
        self._lineup = Lineup.in_result(result, group)
        self.numbers = book.identify(self._lineup)
        self.standing = book.standing.verdict(label)

    def passed_over(self, members: Iterable[str], same: CoveringVerdict | None) -> list[PassedOver]:
        """Those whom a verdict would not cover. `same` is the standing verdict, if it is the one to be given."""
        found = list[PassedOver]()
        for name, numbers in ((name, self.numbers.get(name, ())) for name in sorted(members)):
            if same and any(each in same.cover for each in numbers):
                continue
            if decision := next(filter(None, map(self._book.sparing_of, numbers)), None):
                found.append(PassedOver(name, decision))
            elif same and any(each in same.excepted for each in numbers):
                ruling, revision = same.ruling, self._book.standing.labels[self.label].revision
                decision = Sparing(
                    revision, "exception", self.label, ruling.verdict, ruling.reason, ruling.by, ruling.at
                )
                found.append(PassedOver(name, decision))
        return found

    def proposal(
        self, entry: VerdictGiven, shown: Sequence[str], excepted: Iterable[str], included: Iterable[str]
    ) -> Proposal:
        """The entry with its people. The names of the `excepted` and the `included` are as results would show them."""
        same = self.standing if self.standing and self.standing.ruling.verdict == entry.verdict else None
        out, back = ({self._meant_by(name): name for name in names} for names in (excepted, included))
        if both := [out[each] for each in out.keys() & back.keys()]:
            raise BadDecision(f'nothing was changed: "{min(both)}" cannot be both left out and included')
        draft, numbers, namings = TableDraft(self._book.people), dict[str, int](), list[int]()
        for name in dict.fromkeys([*shown, *sorted(each for each in out if isinstance(each, str))]):
            numbers[name] = self._number_of(name, same, draft)
            namings += self._namings_of(name, numbers[name], same, draft)

        def every_number(meant: Iterable[str | int]) -> Numbers:
            new = (numbers[each] for each in meant if isinstance(each, str) and each in numbers)
            known = (self.numbers.get(each, ()) if isinstance(each, str) else [each] for each in meant)
            return Numbers.of([*new, *(it for some in known for each in some for it in self._book.numbers_of(each))])

        entry = replace(
            entry,
            shown=Numbers.of(numbers[name] for name in shown),
            excepted=every_number(out),
            included=every_number(back) - every_number(out),
            namings=Numbers.of(namings),
        )
        return Proposal(entry, draft, self.passed_over(set(shown) - out.keys() - back.keys(), same))

    def _number_of(self, name: str, same: CoveringVerdict | None, draft: TableDraft) -> int:
        """Of several that are one person's, it takes one that is kept out, so that the other does not ban them."""

        def rank(number: int) -> tuple[bool, bool]:
            is_out = number in self._book.standing.spared or bool(same and number in same.excepted)
            return is_out, bool(same and number in same.cover)

        number = max(self.numbers[name], key=rank) if name in self.numbers else draft.add()
        draft.put(draft[number].knowing(self._lineup.labels[name]))
        return number

    def _namings_of(self, name: str, number: int, same: CoveringVerdict | None, draft: TableDraft) -> list[int]:
        """None if the standing verdict has all their ids already. It keeps the name under which it first had them."""
        label, ids, own = self._lineup.labels[name], tuple(self.result.ids_of(name)), draft[number].namings
        if standing := [each for each in own if same and each.number in same.namings]:
            if set(ids) <= {id for each in standing for id in each.ids}:
                return []
            return [draft.name(number, standing[0].label, ids)]
        alike = (it.number for it in own if (it.label.name, it.sent_as) == (name, ids) and it.label.end <= label.end)
        return [draft.name(number, label, ids) if (found := next(alike, None)) is None else found]

    def _meant_by(self, name: str) -> str | int:
        """A member, or the number of somebody who has left the group.

        Raises BadDecision for a name that is not one person's, since a slip would put the verdict on the one meant.
        """
        if name in self._lineup.labels:
            return name
        history = self._book.standing.labels.get(self.label)
        listed = (each for each in self._book.called(name, name) if history and each.number in history.ever_listed)
        people = {self._members.get(each.number, each.number): each for each in listed}
        absent = {number: each for number, each in people.items() if isinstance(number, int)}
        exact = [number for number, each in absent.items() if any(it.label.name == name for it in each.namings)]
        by_other_name: list[str | int] = [*self._by_other_name[name], *absent]
        meant = [*exact] or by_other_name or list(people)
        if len(meant) == 1:
            return meant[0]
        who = " and ".join(each if isinstance(each, str) else f"person {each}" for each in meant)
        why = f"has been the name of {who}" if meant else f"is no member of {self.label} there"
        raise BadDecision(f'nothing was changed: "{name}" {why}')

    @cached_property
    def _members(self) -> dict[int, str | int]:
        return {number: name for name, numbers in self.numbers.items() for number in numbers}

    @cached_property
    def _by_other_name(self) -> dict[str, list[str]]:
        members = defaultdict[str, list[str]](list)
        for member in self._lineup.labels:
            for name in self.result.other_names.get(member, ()):
                members[name].append(member)
        return members


def on_the_last_people(book: Book, entry: VerdictGiven) -> Proposal:
    """For a group that has expired and has no case. The verdict is on those whom its last one covered."""
    history = book.standing.labels.get(entry.group)
    if not (last := history and history.last_given) or not last.is_known:
        raise Conflict("nothing was changed: the group's members cannot be read; name a version or a kept case")
    entry = replace(entry, basis=last.ruling.basis or None, shown=last.cover, namings=last.namings)
    return Proposal(entry, TableDraft(book.people))


def is_repeat(book: Book, proposal: Proposal, steps: Sequence[CoverStep]) -> bool:
    """Whether the same analyst's same verdict stands already, on the same people, and nobody is named anew."""
    entry, spared = proposal.entry, book.standing.spared
    if not (isinstance(entry, VerdictGiven) and len(steps) == 1 and (old := steps[0].overruled)):
        return not steps

    def essence(verdict: CoveringVerdict) -> object:
        ruling = replace(verdict.ruling, at=0, restored=UNSET, member_list=UNSET)
        return ruling, verdict.cover, verdict.left_out, verdict.excepted, verdict.namings, verdict.newcomers

    if entry.intake or old.room_in(old.intake_id) or (old.intake and old.intake.ended == "cap"):
        return False
    renames = (entry.included & spared) or (old.bans and entry.excepted - spared)
    return bool(steps[0].after and essence(steps[0].after) == essence(old) and not renames)


def outcome_of(book: Book, group: str, steps: Sequence[CoverStep], proposal: Proposal | None = None) -> VerdictOutcome:
    """Of the steps of a proposal, or of an entry that is in the log."""
    (before, after), draft = book.around(steps), proposal.draft if proposal else TableDraft(book.people)
    old, new, bans = before(group), after(group), book.ban_changes(steps, draft)
    was, now = (each.cover if each else NOBODY for each in (old, new))
    staying = was & now if old and new and old.ruling.verdict == new.ruling.verdict else NOBODY
    named = proposal.entry.excepted if proposal and isinstance(proposal.entry, VerdictGiven) else NOBODY

    def names(people: Numbers, verdict: CoveringVerdict | None) -> dict[int, str]:
        namings = ((each, namings_in(verdict, draft[each])) for each in people if verdict)
        return {number: some[0].label.name for number, some in namings if some}

    removed = names(was - staying, old)
    held = ((name, _banning(book, each, group, after)) for each, name in (names(named, new) | removed).items())
    return VerdictOutcome(
        verdict=new.ruling.verdict if new else None,
        standing=old.ruling.verdict if old else None,
        revision=book.verdicts(group, group).revision,
        covered=len(now),
        added=sorted(names(now - staying, new).values()),
        removed=sorted(removed.values()),
        banned=bans.banned,
        released=bans.released,
        still_banned={name: groups for name, groups in sorted(held) if groups},
        passed_over=list(proposal.passed_over if proposal else ()),
        allowlisted=list(proposal.allowlisted if proposal else ()),
        groups=[each.group for each in steps if each.group != group],
    )


def _banning(book: Book, person: int, but: str, verdict_of: Callable[[str], CoveringVerdict | None]) -> list[str]:
    verdicts = ((group, verdict_of(group)) for group in book.standing.listing(person) if group != but)
    return sorted(group for group, verdict in verdicts if verdict and verdict.bans and person in verdict.cover)
