"""The standing and the table of people together, as the views that reports, events and the ban list read. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Ruling, Verdicts
from shoal.casework.member_list import Label, Lineup, MemberList, ShownPerson
from shoal.casework.verdicts.answers import (
    Addition,
    BanList,
    BannedPerson,
    GroupVerdict,
    PersonStanding,
    Sparing,
    TakenIn,
)
from shoal.casework.verdicts.entries import (
    IdsJoined,
    LogEntry,
    LogWrite,
    NewcomersTaken,
    PeopleErased,
    VerdictGiven,
    VerdictsImported,
)
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.people import NamedPerson, Naming, PeopleTable, TableDraft
from shoal.casework.verdicts.standing import CoveringVerdict, CoverStep, Standing
from shoal.refresh.archive.restored import SameGroups

LONG_LIST, MOST_LONG_LISTS = 1000, 4  # those are kept, since each report of a flood needs its list

VerdictOf = Callable[[str], CoveringVerdict | None]


class BanChanges(NamedTuple):
    """What joins and leaves the ban list. A name or an id stays on it for as long as anybody is banned under it."""

    banned: list[str]
    released: list[str]
    banned_ids: list[str]
    released_ids: list[str]


def namings_in(verdict: CoveringVerdict, person: NamedPerson) -> Sequence[Naming]:
    """The first has the name under which the verdict has them. There is none for somebody who has been erased."""
    if len(person.namings) == 1:
        return person.namings
    return [each for each in person.namings if each.number in verdict.namings] or person.namings[-1:]


def _other_labels(person: NamedPerson, naming: Naming) -> list[Label]:
    """By these a verdict finds them in other ranges. A list that was imported gains only later ones."""
    first = naming.label
    if naming.sent_as:
        every = person.every_label
        left_at = min(
            (each.end for each in every if each.end > first.end and each.name != first.name), default=math.inf
        )
        return [each for each in every if each.differs_from(first) or each.end > left_at]
    return [each for each in person.labels if each.end >= first.end and each != first]


def ids_in(namings: Iterable[Naming]) -> list[str]:
    return sorted({id for each in namings for id in each.ids})


class Book:
    """All that follows from the writes up to a `position` of the log."""

    def __init__(self) -> None:
        self.position, self.standing, self.people = 0, Standing(), PeopleTable()
        self._long_lists = list[tuple[CoveringVerdict, list[ShownPerson]]]()  # the last few since the table changed

    def apply(self, writes: Iterable[LogWrite]) -> None:
        for write in writes:
            self.standing.note_namesakes(self.people.put(write.people))
            self.people.people, self.people.namings = write.numbered
            if write.entry:
                self.standing.apply(write.entry)
            if isinstance(write.entry, PeopleErased):
                self.people.drop(write.entry.people)
            if write.people or isinstance(write.entry, PeopleErased):
                self._long_lists = []
            self.position += 1

    @property
    def groups(self) -> list[str]:
        """Those that have had a ruling."""
        return [group for group, history in self.standing.labels.items() if history.past]

    def label_of(self, group: str, same: SameGroups) -> str:
        """The id under which a group's verdicts stand. The log may know of a join that `same` is too old for."""
        label = group if group in self.standing.apart else same.current(group)
        while label in self.standing.joined:
            label = self.standing.joined[label]
        return label

    def unjoined(self, same: SameGroups) -> IdsJoined | None:
        """The entry for some group that still has rulings under a stop-gap id."""
        labels = self.standing.labels
        id = min((id for id in same.stop_gaps - self.standing.apart if id in labels and labels[id].past), default=None)
        return IdsJoined(group=same.current(id), stop_gap=id) if id else None

    def other_ids(self, label: str, same: SameGroups) -> list[str]:
        """The stop-gap ids whose verdicts the label has taken over, or that have had none."""
        own = (id for id in same.ids_of(label) if id != label and self.label_of(id, same) == label)
        return [id for id in own if not self.standing.verdict(id)]

    def verdicts(self, group: str, current_id: str) -> Verdicts:
        history = self.standing.labels.get(current_id)
        rulings = [each if isinstance(each, Ruling) else each.counted for each in history.past] if history else []
        return Verdicts(group, rulings, revision=history.revision if history else 0, current_id=current_id)

    def names_in(self, verdict: CoveringVerdict, people: Numbers) -> list[str]:
        return sorted(own[0].label.name for each in people if (own := namings_in(verdict, self.people[each])))

    def additions(self, label: str, same: SameGroups) -> list[NewcomersTaken]:
        """Of every intake that the label has had, oldest first."""
        own = (each for each in self.standing.intakes.values() if self.label_of(each.group, same) == label)
        return sorted((each for intake in own for each in intake.additions), key=lambda each: each.sequence)

    def taken_in(self, group: str, same: SameGroups) -> TakenIn:
        verdict, additions = self.standing.verdict(label := self.label_of(group, same)), list[Addition]()
        left = verdict.newcomers if verdict else NOBODY
        for each in reversed(self.additions(label, same)):
            if verdict and (people := each.people & left):
                additions.append(Addition(each.sequence, each.at, each.version, self.names_in(verdict, people)))
                left -= people
        intake = verdict.counted.newcomers or None if verdict else None
        return TakenIn(group, self.verdicts(group, label).revision, intake, additions[::-1])

    def member_list(self, group: str, verdict: CoveringVerdict | None) -> MemberList | None:
        """None if there is no verdict, or if it is from an earlier release which never learnt whom it covers."""
        if not (verdict and verdict.is_known):
            return None
        if (people := next((some for each, some in self._long_lists if each is verdict), None)) is None:
            people = self._people_in(verdict)
            if len(people) >= LONG_LIST:
                self._long_lists = [*self._long_lists, (verdict, people)][-MOST_LONG_LISTS:]
        return MemberList(id=verdict.list_id, group=group, people=people)

    def _people_in(self, verdict: CoveringVerdict) -> list[ShownPerson]:
        people, end = list[tuple[int, ShownPerson]](), verdict.ruling.basis.end if verdict.ruling.basis else 0
        for person in map(self.people.__getitem__, verdict.listed):
            if namings := namings_in(verdict, person):
                first = namings[0].label
                labels = first, *_other_labels(person, namings[0])
                ids = tuple(ids_in(namings)) if any(each.sent_as for each in namings) else ()
                shown = ShownPerson(labels, person.number not in verdict.cover, ids)
                shown = replace(shown, spoke_at=person.spoke_at) if person.spoke_at else shown  # or it is left out
                people.append((namings[0].number, shown.shown_at(end) if person.number in verdict.shown else shown))
        people.sort(key=lambda each: each[0])
        return [person for _, person in people]

    def identify(self, lineup: Lineup) -> dict[str, list[int]]:
        """The numbers of those members who have any. A late alias can show that two numbers are one person's."""
        numbers, shown = defaultdict[str, list[int]](list), self.standing.shown_in.get(lineup.end, NOBODY)
        names = (name for label in lineup.labels.values() for name in (label.name, *label.other_names))
        for person in map(self.people.__getitem__, self.people.near(names)):
            if person.labels:
                known = person.as_shown
                for name in lineup.names_of(known.shown_at(lineup.end) if person.number in shown else known):
                    numbers[name].append(person.number)
        return dict(numbers)

    def numbers_of(self, number: int) -> set[int]:
        """With any others whose newest label says the same, as after a late alias that made one person of two."""
        if not (own := self.people[number].labels[-1:]) or not own[0].other_names:
            return {number}

        def is_same(label: Label) -> bool:
            is_one_holder = (label.name, label.since) == (own[0].name, own[0].since)
            return is_one_holder and not set(label.other_names).isdisjoint(own[0].other_names)

        return {each for each in self.people.near([own[0].name]) if any(map(is_same, self.people[each].labels[-1:]))}

    def called(self, name: str, id: str) -> list[NamedPerson]:
        """Everybody who has had this name, as results show it, or this id."""
        near = map(self.people.__getitem__, self.people.near([name, id]))
        return [it for it in near if name in it.names or id in it.ids or any(name == at.name for at in it.every_label)]

    def sparing_of(self, person: int) -> Sparing | None:
        return sparing(self.standing.spared_by[person]) if person in self.standing.spared else None

    def standing_of(self, person: NamedPerson) -> PersonStanding:
        covering = sorted(self.standing.covering(person.number).items())
        is_banned, (name, *others) = any(each.bans for _, each in covering), ShownPerson(person.labels).names
        return PersonStanding(
            person=person.number,
            name=name,
            other_names=others,
            ids=sorted(person.ids),
            is_banned=is_banned,
            is_undecided=is_banned and person.number in self.standing.spared,
            verdicts=[GroupVerdict(group, it.counted, person.number in it.newcomers) for group, it in covering],
            spared_by=self.sparing_of(person.number),
        )

    @property
    def undecided(self) -> list[int]:
        """Those who are both banned and spared, as only the verdicts of an earlier release can leave them."""
        spared_by = self.standing.spared_by
        imported = (each for each in self.standing.spared if isinstance(spared_by[each], VerdictsImported))
        return list(filter(self.standing.is_banned, imported))

    def ban_lister(self, *, only_undecided: bool = False) -> Callable[[], BanList]:
        """It lists the bans as they are now, and may be called while the book moves on, since that takes a while."""
        verdicts = ((group, self.standing.verdict(group)) for group in self.standing.labels)
        bans, undecided = {group: each for group, each in verdicts if each and each.bans}, Numbers.of(self.undecided)
        restored = self.standing.restored
        place = self.standing.sequence, restored.in_doubt_after if restored else None

        def listed() -> BanList:
            rows = dict[tuple[str, int], BannedPerson]()
            for group, verdict in sorted(bans.items()):
                for number in verdict.cover & undecided if only_undecided else verdict.cover:
                    if namings := namings_in(verdict, self.people[number]):
                        name = namings[0].label.name
                        row = rows.setdefault((name, number), BannedPerson(number, name, [], [], number in undecided))
                        row.ids = sorted({*row.ids, *ids_in(namings)})
                        row.groups.append(group)
            return BanList(*place, len(undecided), [rows[key] for key in sorted(rows)])

        return listed

    def around(self, steps: Sequence[CoverStep]) -> tuple[VerdictOf, VerdictOf]:
        """Each label's verdict before these steps and after them, whether or not they have been applied."""
        before = cache(partial(self.standing.verdict, at=steps[0].first - 1 if steps else None))
        changed = {each.group: each.after for each in steps}
        return before, lambda group: changed[group] if group in changed else before(group)

    def ban_changes(self, steps: Sequence[CoverStep], draft: TableDraft | None = None) -> BanChanges:
        (before, after), people, touched = self.around(steps), draft or self.people, NOBODY
        for step in steps:
            old, new = (each if each and each.bans else None for each in (before(step.group), step.after))
            was, now = (each.cover if each else NOBODY for each in (old, new))
            has_same_ids = old and new and (old.namings == new.namings or isinstance(step.entry, NewcomersTaken))
            touched |= (was - now) | (now - was) if has_same_ids else was | now

        def held(persons: Iterable[NamedPerson], verdict_of: VerdictOf) -> tuple[set[str], set[str]]:
            @cache
            def bans_among(groups: tuple[str, ...]) -> list[CoveringVerdict]:
                return [it for it in map(verdict_of, {*groups, *(each.group for each in steps)}) if it and it.bans]

            names, ids = set[str](), set[str]()
            for person in persons:
                for verdict in bans_among(self.standing.listing(person.number)):
                    if person.number in verdict.cover and (namings := namings_in(verdict, person)):
                        names.add(namings[0].label.name)
                        for each in namings:
                            ids.update(each.ids)
            return names, ids

        persons = [people[number] for number in touched]
        (old_names, old_ids), (names, ids) = held(persons, before), held(persons, after)
        namesakes = (each for each in self.people.near((old_names ^ names) | (old_ids ^ ids)) if each not in touched)
        other_names, other_ids = held(map(people.__getitem__, namesakes), after)
        return BanChanges(
            banned=sorted(names - old_names - other_names),
            released=sorted(old_names - names - other_names),
            banned_ids=sorted(ids - old_ids - other_ids),
            released_ids=sorted(old_ids - ids - other_ids),
        )


def sparing(entry: LogEntry) -> Sparing:
    release = Sparing(entry.sequence, "release", None, None, entry.reason, entry.by, entry.at)
    if isinstance(entry, VerdictGiven):
        return replace(release, kind="exception", group=entry.group, verdict=entry.verdict)
    if isinstance(entry, VerdictsImported):
        ruling = next(each.ruling for each in reversed(entry.rulings) if each.left_out)
        return Sparing(entry.sequence, "exception", entry.group, ruling.verdict, ruling.reason, ruling.by, ruling.at)
    return release
