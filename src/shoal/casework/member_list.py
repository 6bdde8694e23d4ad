"""The people whom a verdict covers: those who were shown whenever it was given. No I/O."""

from collections.abc import Container, Iterable, Mapping
from typing import TYPE_CHECKING, Literal

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.detector.findings import Group
from shoal.identity.names import SHOWN_S, founding_name, held_until, likely_ids
from shoal.refresh.archive.continuity import NO_NOTE, Continuity, NameNote, notes_on
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.result import Result

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased

MOST_LABELS = 8  # for one person: the one at the verdict, and the newest


class Label(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What the range that ends at `to` calls a person, `since` when the name was theirs, and their `other_names`.

    Where one of those had been somebody else's, `taken` says when it was last freed before it became theirs.
    """

    name: str
    end: int = msgspec.field(name="to")
    since: float = 0.0
    other_names: tuple[str, ...] = ()
    taken: tuple[tuple[str, float], ...] = ()

    @property
    def likely_ids(self) -> tuple[str, ...]:
        """For a verdict of an earlier release, which kept no ids."""
        return likely_ids(self.name, self.other_names)

    def adds_to(self, earlier: "Label") -> bool:
        return self.name != earlier.name or not {*self.other_names, *self.taken} <= {
            *earlier.other_names,
            *earlier.taken,
        }

    def differs_from(self, other: "Label") -> bool:
        """In more than its range."""
        return replace(other, end=self.end) != self

    def without(self, erased: "Erased") -> "Label":
        theirs = erased.maybe_members(self.other_names)
        return self.only(name for name in self.other_names if name not in theirs)

    def only(self, other_names: Iterable[str]) -> "Label":
        names = tuple(other_names)
        return replace(self, other_names=names, taken=tuple(each for each in self.taken if each[0] in names))


class ShownPerson(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One person. The first label is from the verdict's range, and the rest have their names in others.

    `ids` are those under which their ruled messages were sent. A verdict of an earlier release has none.
    They sent one of those messages at `spoke_at`, which tells them from another holder of their name.
    """

    labels: tuple[Label, ...]
    is_excepted: bool = False
    ids: tuple[str, ...] = ()
    spoke_at: float = 0.0

    @property
    def name(self) -> str:
        """The one under which they were first ruled on."""
        return self.labels[0].name

    @property
    def names(self) -> list[str]:
        """That one, and those that they have had since."""
        if len(self.labels) == 1 and not self.labels[0].other_names:
            return [self.name]
        since = (each for each in self.labels if each.end >= self.labels[0].end)
        return list(dict.fromkeys(name for each in since for name in (each.name, *each.other_names)))

    @property
    def by_age(self) -> list[Label]:
        return sorted(self.labels, key=lambda each: each.end)

    @property
    def sent_as(self) -> tuple[str, ...]:
        return self.ids or self.labels[0].likely_ids

    def had_name_at(self, label: Label) -> float:
        """A time at which they held its name, or 0. If they have left it and taken it back, it is from before that."""
        left = (
            held_until(it.name) for it in self.labels if (founding_name(it.name), it.since) == (label.name, label.since)
        )
        return min((until - SHOWN_S for until in left if until), default=self.spoke_at)

    def shown_at(self, end: int) -> "ShownPerson":
        """With a label of a range in which they were shown, since a late alias is traced by that of its own range."""
        last = self.by_age[-1] if self.labels[1:] else self.labels[0]
        return replace(self, labels=(*self.labels, replace(last, end=end))) if last.end < end else self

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
    def newcomers(self) -> list[str]:
        return sorted(set(self.unruled).difference(self.excepted)) if self.is_known else []

    @property
    def by_member(self) -> dict[str, str]:
        """Whether each was ruled on: `yes`, `no`, `excepted` or `unknown`."""
        unruled = dict.fromkeys(self.unruled, "no" if self.is_known else "unknown")
        return unruled | dict.fromkeys(self.excepted, "excepted") | dict.fromkeys(self.ruled, "yes")


class Lineup:
    """A group's members as one range shows them."""

    def __init__(
        self,
        group: Group,
        notes: Mapping[str, NameNote],
        held_since: Mapping[str, float],
        end: int,
        result: Result | None = None,
    ) -> None:
        self.labels = {name: Label(name, end, *notes.get(name, NO_NOTE)) for name in group.members}
        self.end, since = end, {name: held_since[name] for name in group.members if name in held_since}
        self._people = Continuity([group], since, end)
        self._speakers, self._result = dict[str, list[str]](), result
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
        return cls(group, notes_on(theirs), theirs.held_since, result.end, result)

    @classmethod
    def noted(cls, notes: Mapping[str, NameNote], end: int, retaken: Container[str] = ()) -> "Lineup":
        """Of people who need not be in any group. Some have left their names and `retaken` them."""
        held_since = {name: note.since for name, note in notes.items() if note.since or name in retaken}
        return cls(Group(members=list(notes), keywords=[], rooms=[], score=0), notes, held_since, end)

    @classmethod
    def remembered(cls, known: Known, appearance: Appearance) -> "Lineup":
        held_since = {name: note.since for name, note in known.notes.items() if note.since}
        return cls(known.as_group(appearance), known.notes, held_since, appearance.end)

    def names_of(self, person: ShownPerson) -> set[str]:
        """The members who are this person. A name that they took later may have been somebody else's in this range."""
        first, *later = person.labels
        is_plain = not (first.other_names or first.since) and self._people.is_plain(first.name)
        if is_plain and first.name not in self._speakers and not (later and any(map(first.differs_from, later))):
            return {first.name} if first.name in self.labels else set()  # as for nearly everybody in a flood
        labels = {founding_name(each.name): each for each in person.by_age if each.end <= self.end}.values()
        taken = dict(each for label in person.by_age for each in label.taken)
        names = (self._named(each, taken, person.had_name_at(each)) for each in labels or [person.by_age[0].only(())])
        return set(filter(None, names))

    def _named(self, label: Label, taken: Mapping[str, float], spoke_at: float) -> str | None:
        name = self._people.name_now(label.name, label.end, NameNote(label.since, label.other_names), taken, spoke_at)
        if name in self.labels:
            return name
        # A late alias has told whose the messages were that this same range had under the label.
        speakers = self._speakers.get(label.name, ()) if label.end == self.end else ()
        return speakers[0] if len(speakers) == 1 and not self._is_namesake(label) else None

    def _is_namesake(self, label: Label) -> bool:
        """Whether the label is still somebody's, so that a member who spoke under its name only had that in turn.

        Only late records can show otherwise of a name that changed hands in the range.
        """
        if not (result := self._result):
            return False
        is_in_turn = label.since >= result.start and result.read_through <= result.end
        return is_in_turn or any(label.name in each.members for each in result.groups)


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
        excepted, ruled = set[str](), set[str]()
        for person in self.people:
            (excepted if person.is_excepted else ruled).update(lineup.names_of(person))
        return Cover(sorted(ruled - excepted), sorted(lineup.labels.keys() - (ruled - excepted)), sorted(excepted))

    def cover_with_ids(self, lineup: Lineup) -> tuple[Cover, dict[str, list[str]]]:
        """With the ids of each member who is ruled on."""
        cover, ids = self.cover(lineup), dict[str, tuple[str, ...]]()
        for person in self.people:
            for name in () if person.is_excepted else lineup.names_of(person):
                ids[name] = ids.get(name, ()) + person.sent_as
        return cover, {name: sorted(set(ids[name])) for name in cover.ruled}

    def as_known(self, id: str, basis: Basis) -> Known:
        """The group as it was shown with the verdict that has this basis."""
        labels = [last for each in self.people if (last := each.by_age[-1]).end >= basis.end]
        notes = {each.name: NameNote(each.since, each.other_names) for each in labels if each.since or each.other_names}
        keywords = [] if basis.rooms else list(basis.keywords)
        group = Group(members=[each.name for each in labels], keywords=keywords, rooms=[], score=0)
        known = Known(id, basis.end, ruled_at=basis.end).seen(group, Appearance(basis.end, basis.version or 0), notes)
        return replace(known, is_part=bool(basis.rooms))

    def without(self, erased: "Erased") -> "MemberList":
        if not erased:
            return self
        others = (one for one in self.people if not any(erased.is_member(each.name, each.end) for each in one.labels))
        return replace(
            self, people=[replace(one, labels=tuple(each.without(erased) for each in one.labels)) for one in others]
        )
