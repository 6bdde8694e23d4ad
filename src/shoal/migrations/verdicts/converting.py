"""Turns rulings and their member lists into writes of the log of decisions, with every list as it was. No I/O."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Ruling
from shoal.casework.member_list import Label, MemberList, ShownPerson
from shoal.casework.verdicts.entries import EarlierRuling, LogWrite, VerdictsImported
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.people import NamedPerson, PeopleTable, TableDraft
from shoal.identity.names import SAME_EVENT_S, SHOWN_S, founding_name, held_until


class RuledBefore(NamedTuple):
    """One id's last rulings, each with its member list if that is known."""

    group: str
    rulings: Sequence[tuple[Ruling, MemberList | None]]
    revision: int
    calls: Sequence[str] = ()


def writes_for(groups: Sequence[RuledBefore], sequence: int, retain_s: float) -> list[LogWrite]:
    """The first has every person. The entries' sequences follow the given one."""
    lists = {each.id: each for group in groups for _, each in group.rulings if each}
    draft, listed = TableDraft(PeopleTable()), dict[str, dict[int, tuple[ShownPerson, int]]]()
    numbers = _numbered([person for each in lists.values() for person in each.people], draft, retain_s)
    for id, member_list in lists.items():
        listed[id] = {}
        for person in member_list.people:
            number = numbers[person]
            if number in listed[id]:  # a late alias had made one person of two, and each stays as the list has them
                draft.put(NamedPerson(number := draft.add(), person.labels))
            listed[id][number] = person, draft.name(number, person.labels[0], ())
    numbered = draft.people, draft.namings
    entries = (replace(_entry(each, listed), sequence=place) for place, each in enumerate(groups, sequence + 1))
    return [LogWrite(None, list(draft.changed.values()), numbered), *(LogWrite(it, [], numbered) for it in entries)]


def _entry(before: RuledBefore, listed: Mapping[str, Mapping[int, tuple[ShownPerson, int]]]) -> VerdictsImported:
    """Exceptions held for as long as they were in the last verdict, or in one that an undo had taken back."""

    def earlier(ruling: Ruling, member_list: MemberList | None) -> EarlierRuling:
        if not member_list:
            return EarlierRuling(ruling, is_known=False)
        people, end = listed[member_list.id], ruling.basis.end if ruling.basis else 0
        left_out = Numbers.of(number for number, (each, _) in people.items() if each.is_excepted)
        shown = Numbers.of(number for number, (each, _) in people.items() if each.labels[-1].end >= end)
        namings = Numbers.of(naming for _, naming in people.values())
        return EarlierRuling(ruling, Numbers.of(people) - left_out, left_out, shown, namings)

    rulings = tuple(earlier(*each) for each in before.rulings)
    given = [each for each in reversed(rulings) if each.ruling.verdict]
    spared = NOBODY
    for each in (*given[:1], *[each for each in given if not each.ruling.restored][:1]):
        spared |= each.left_out
    return VerdictsImported(
        group=before.group, rulings=rulings, revision=before.revision, spared=spared, calls=tuple(before.calls)
    )


def _numbered(people: Sequence[ShownPerson], draft: TableDraft, retain_s: float) -> dict[ShownPerson, int]:
    """Those of different lists are one person if they have held the same name for the same stretch of time."""
    people = list(dict.fromkeys(people))
    freeings, leaders = dict[str, set[float]](), dict[object, object]()
    for label in (label for person in people for label in person.labels):
        until = held_until(label.name)
        freeings.setdefault(founding_name(label.name), set()).update({label.since, until or 0.0} - {0.0})

    gives_since_from = min((each.end for person in people for each in person.labels if each.since), default=math.inf)

    def tenures(person: ShownPerson) -> Iterator[tuple[str, int]]:
        """Each is a name, and how often it had been freed before they first had it. They may have taken it back since.

        A label with no `since` is of the first holder that its range still knew of, unless its release gave none.
        """
        for label in person.labels:
            name, until = founding_name(label.name), held_until(label.name)
            unknown_before = label.end - (retain_s if label.end >= gives_since_from else SHOWN_S)
            began = label.since + SAME_EVENT_S if label.since else unknown_before
            yield name, _times_freed(freeings[name], until - SAME_EVENT_S if until else began)
            yield from (
                (it, _times_freed(freeings[it], label.end)) for it in label.other_names if is_later_own(it, label.end)
            )

    def is_later_own(name: str, end: int) -> bool:
        """Whether some list knows the name as a person's own only after that time, as once an alias has expired.

        That is not so if the list knows when the name was freed, since a later alias would have been known too.
        """
        return name in first_seen and first_seen[name].end > end and not first_seen[name].since

    def leader_of(each: object) -> object:
        while (onward := leaders.get(each, each)) != each:
            leaders[each], each = leaders.get(onward, onward), onward
        return each

    first_seen = dict[str, Label]()
    for label in sorted((label for person in people for label in person.labels), key=lambda each: -each.end):
        first_seen[founding_name(label.name)] = label
    for person in people:
        for tenure in tenures(person):
            leaders[leader_of(tenure)] = leader_of(person)
    alike = dict[object, list[ShownPerson]]()
    for person in people:
        alike.setdefault(leader_of(person), []).append(person)
    numbers = dict[ShownPerson, int]()
    for some in alike.values():
        draft.put(NamedPerson(number := draft.add(), _trail(some)))
        numbers |= dict.fromkeys(some, number)
    return numbers


def _times_freed(freeings: set[float], by: float) -> int:
    """Two relays' reports of one freeing count once."""
    times = sorted(each for each in freeings if each < by)
    return sum(later - sooner > SAME_EVENT_S for sooner, later in zip([0.0, *times], times, strict=False))


def _trail(people: Sequence[ShownPerson]) -> tuple[Label, ...]:
    """The labels of one person's entries in several lists, but for those that say nothing new."""
    first, *rest = sorted((label for each in people for label in each.labels), key=lambda each: each.end)
    trail = ShownPerson((first,))
    for label in rest:
        trail = trail.also(label)
    return trail.labels
