"""The people whom a verdict covers: those who were shown whenever it was given. No I/O."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.detector.findings import Group
from shoal.identity.names import founding_name
from shoal.refresh.archive.continuity import Continuity, NameNote, notes_on
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.result import Result
from shoal.windows.erasures import Erased

MOST_LABELS = 8  # for one person: the one at the verdict, and the newest


class Label(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the range that ends at `to` calls a person, `since` when the name was theirs, and their `other_names`."""

    name: str
    end: int = msgspec.field(name="to")
    since: float = 0.0
    other_names: tuple[str, ...] = ()

    def adds_to(self, earlier: "Label") -> bool:
        return self.name != earlier.name or not set(self.other_names) <= set(earlier.other_names)


class ShownPerson(msgspec.Struct, frozen=True, omit_defaults=True):
    """One person. The first label is from the verdict's range, and the rest follow their renames since.

    `included_over` has the keys of the verdicts on other groups that left them out, and that an analyst has overridden.
    """

    labels: tuple[Label, ...]
    is_excepted: bool = False
    included_over: tuple[str, ...] = ()

    @property
    def name(self) -> str:
        """The one under which they were first ruled on."""
        return self.labels[0].name

    @property
    def names(self) -> list[str]:
        return list(dict.fromkeys(name for each in self.labels for name in (each.name, *each.other_names)))

    @property
    def identity(self) -> tuple[str, float]:
        """The same in two lists, unless only one of them knows of a rename."""
        return self.labels[-1].name, self.labels[-1].since

    def shown_again(self, label: Label) -> "ShownPerson":
        """A late alias is traced by the label of its own range, so that of the newest verdict is kept in any case."""
        first, *rest = self.labels
        if label.end <= self.labels[-1].end or label.adds_to(self.labels[-1]):
            return self.also(label)
        telling = rest if rest and rest[-1].adds_to(self.labels[-2]) else rest[:-1]
        return replace(self, labels=(first, *[*telling, replace(self.labels[-1], end=label.end)][1 - MOST_LABELS :]))

    def also(self, label: Label) -> "ShownPerson":
        first, *rest = self.labels
        if label.end < self.labels[-1].end or not label.adds_to(self.labels[-1]):
            return self
        return replace(self, labels=(first, *[*rest, label][1 - MOST_LABELS :]))


class Cover(msgspec.Struct):
    """Which of a group's members its verdict is on. The `excepted` are those of the `unruled` whom it left out by name.

    The rest of the unruled were not shown when it was given. Unless it `is_known` who was, everybody is unruled.
    """

    ruled: list[str]
    unruled: list[str]
    excepted: list[str] = []
    is_known: bool = True

    @property
    def unseen(self) -> int:
        """How many members nobody has looked at."""
        return len(self.unruled) - len(self.excepted)

    @property
    def by_member(self) -> dict[str, str]:
        """Whether each was ruled on: `yes`, `no`, `excepted` or `unknown`."""
        unruled = dict.fromkeys(self.unruled, "no" if self.is_known else "unknown")
        return unruled | dict.fromkeys(self.excepted, "excepted") | dict.fromkeys(self.ruled, "yes")


class Lineup:
    """A group's members as one range shows them."""

    def __init__(self, group: Group, notes: Mapping[str, NameNote], held_since: Mapping[str, float], end: int) -> None:
        self.labels = {name: Label(name, end, *notes.get(name, NameNote())) for name in group.members}
        self._end, since = end, {name: held_since[name] for name in group.members if name in held_since}
        self._people = Continuity([group], since, end)
        self._speakers = dict[str, list[str]]()
        for label in self.labels.values():
            for name in label.other_names:
                self._speakers.setdefault(name, []).append(label.name)

    @classmethod
    def in_result(cls, result: Result, group: Group) -> "Lineup":
        theirs = replace(
            result,
            other_names={name: result.other_names[name] for name in group.members if name in result.other_names},
            held_since={name: result.held_since[name] for name in group.members if name in result.held_since},
        )
        return cls(group, notes_on(theirs), theirs.held_since, result.end)

    @classmethod
    def remembered(cls, known: Known, appearance: Appearance) -> "Lineup":
        held_since = {name: note.since for name, note in known.notes.items() if note.since}
        return cls(known.as_group(appearance), known.notes, held_since, appearance.end)

    def names_of(self, person: ShownPerson) -> set[str]:
        """The members who are this person. A name that they took later may have been somebody else's in this range."""
        labels = {founding_name(each.name): each for each in person.labels if each.end <= self._end}.values()
        return {name for each in labels or [replace(person.labels[0], other_names=())] if (name := self._named(each))}

    def _named(self, label: Label) -> str | None:
        name = self._people.name_now(label.name, label.end, NameNote(label.since, label.other_names))
        if name in self.labels:
            return name
        # A late alias has told whose the messages were that this same range had under the label.
        speakers = self._speakers.get(label.name, ()) if label.end == self._end else ()
        return speakers[0] if len(speakers) == 1 else None


class MemberList(msgspec.Struct, frozen=True, kw_only=True):
    """The `people` who were shown with a verdict on a `group`. The ruling refers to it by its `id`."""

    id: str
    group: str
    people: list[ShownPerson]
    format: Literal[1] = 1

    @classmethod
    def of(cls, result: Result, group: Group) -> "MemberList":
        return cls.having(group.id, [ShownPerson((each,)) for each in Lineup.in_result(result, group).labels.values()])

    @classmethod
    def having(cls, group: str, people: list[ShownPerson]) -> "MemberList":
        """The same people in the same range give the same id, so a repeated verdict is known for one."""
        return cls(id=xxhash.xxh3_128_hexdigest(msgspec.json.encode(people)), group=group, people=people)

    @property
    def covered(self) -> list[str]:
        return sorted({each.name for each in self.people if not each.is_excepted})

    @property
    def excepted(self) -> list[str]:
        return sorted({each.name for each in self.people if each.is_excepted})

    @property
    def names(self) -> set[str]:
        """Every name whose passing to somebody else would matter."""
        labels = [label for person in self.people for label in person.labels]
        return {name for label in labels for name in (founding_name(label.name), *label.other_names)}

    def cover(self, lineup: Lineup) -> Cover:
        def among(people: Iterable[ShownPerson]) -> set[str]:
            return {name for person in people for name in lineup.names_of(person)}

        excepted = among(each for each in self.people if each.is_excepted)
        ruled = among(each for each in self.people if not each.is_excepted) - excepted
        return Cover(sorted(ruled), sorted(lineup.labels.keys() - ruled), sorted(excepted))

    def included_over(self, lineup: Lineup) -> dict[str, set[str]]:
        """The members who were included although another verdict had left them out, by that verdict's key."""
        members = dict[str, set[str]]()
        for person in (each for each in self.people if not each.is_excepted):
            for key in person.included_over:
                members.setdefault(key, set()).update(lineup.names_of(person))
        return members

    def as_known(self, id: str, basis: Basis) -> Known:
        """The group as it was shown with the verdict that has this basis."""
        labels = [each.labels[-1] for each in self.people if each.labels[-1].end >= basis.end]
        notes = {each.name: NameNote(each.since, each.other_names) for each in labels if each.since or each.other_names}
        keywords = [] if basis.rooms else list(basis.keywords)
        group = Group(members=[each.name for each in labels], keywords=keywords, rooms=[], score=0)
        known = Known(id, basis.end, ruled_at=basis.end).seen(group, Appearance(basis.end, basis.version or 0), notes)
        return replace(known, is_part=bool(basis.rooms))

    def following(self, lineups: Sequence[Lineup]) -> "MemberList":
        """With the names that its people have in these ranges, for when the aliases that link them have expired."""

        def followed(person: ShownPerson) -> ShownPerson:
            for lineup in lineups:
                for name in sorted(lineup.names_of(person))[:1]:
                    person = person.also(lineup.labels[name])
            return person

        return replace(self, people=list(map(followed, self.people)))

    def without(self, erased: Erased) -> "MemberList":
        def cleared(label: Label) -> Label:
            theirs = erased.maybe_members(label.other_names)
            return replace(label, other_names=tuple(name for name in label.other_names if name not in theirs))

        if not erased:
            return self
        others = (one for one in self.people if not any(erased.is_member(each.name, each.end) for each in one.labels))
        return replace(self, people=[replace(one, labels=tuple(map(cleared, one.labels))) for one in others])
