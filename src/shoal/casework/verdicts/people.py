"""The table that gives names to the numbers in the log of decisions. No I/O."""

from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.member_list import Label, ShownPerson
from shoal.identity.names import founding_name
from shoal.records.record import stable_hashes
from shoal.windows.erasures import Erased

MOST_OTHER_NAMES = 8  # in one label, the newest
MOST_UNHASHED = 200_000


class Naming(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a verdict's range showed a person. A ban tool is told this, and a release repeats it."""

    number: int
    label: Label
    sent_as: tuple[str, ...] = ()
    """The ids under which the ruled messages were sent. Earlier releases did not keep them."""

    @property
    def ids(self) -> tuple[str, ...]:
        return self.sent_as or self.label.likely_ids


class NamedPerson(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Somebody whom a decision has named. Of an erased person only the number is left."""

    number: int
    labels: tuple[Label, ...] = ()
    """What ranges have called them, oldest first. These outlast the aliases."""
    namings: tuple[Naming, ...] = ()
    spoke_at: float = 0.0
    """When they sent a ruled message, or 0 until a case has shown that."""

    @property
    def as_shown(self) -> ShownPerson:
        return ShownPerson(tuple(self.every_label), spoke_at=self.spoke_at)

    @property
    def names(self) -> set[str]:
        """Every name whose passing to somebody else would matter."""
        return {name for each in self.every_label for name in (founding_name(each.name), *each.other_names)}

    @property
    def every_label(self) -> list[Label]:
        if len(self.labels) == len(self.namings) == 1 and self.labels[0] == self.namings[0].label:
            return [self.labels[0]]  # as for nearly everybody in a flood
        return sorted(dict.fromkeys((*self.labels, *(each.label for each in self.namings))), key=lambda each: each.end)

    @property
    def ids(self) -> set[str]:
        return {id for each in self.namings for id in each.ids}

    def knowing(self, label: Label) -> "NamedPerson":
        """With this label, if it has a name that is news."""
        if not self.labels:
            return replace(self, labels=(label,))
        if not label.differs_from(self.labels[-1]):
            return self
        if ((last := self.labels[-1]).name, last.since) == (label.name, label.since):
            names = (*(name for name in last.other_names if name not in label.other_names), *label.other_names)
            label = replace(label, taken=tuple(dict(last.taken + label.taken).items())).only(names[-MOST_OTHER_NAMES:])
        return replace(self, labels=ShownPerson(self.labels).also(label).labels)

    def without(self, erased: Erased) -> "NamedPerson":
        if any(erased.is_member(each.name, each.end) for each in self.every_label):
            return NamedPerson(self.number)
        namings = tuple(replace(each, label=each.label.without(erased)) for each in self.namings)
        return replace(self, labels=tuple(each.without(erased) for each in self.labels), namings=namings)


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(NamedPerson).decode


def _bucket(name: str) -> int:
    return hash((founding_name(name) if name.endswith(")") else name).casefold())


class PeopleTable:
    """Its rows are kept encoded, which takes a third of the memory."""

    def __init__(self) -> None:
        self.people = self.namings = 0
        """How many of each have been given numbers."""
        self.taken_names = set[str]()
        """Those that somebody has taken after another, by which results call them once the alias has expired."""
        self._rows, self._by_name = dict[int, bytes](), dict[int, tuple[int, ...]]()
        self._hashes, self._unhashed = np.empty(0, np.uint64), list[str]()

    def __getitem__(self, number: int) -> NamedPerson:
        return _decode(row) if (row := self._rows.get(number)) else NamedPerson(number)

    def __iter__(self) -> Iterator[NamedPerson]:
        return map(_decode, self._rows.values())

    def put(self, people: Sequence[NamedPerson]) -> list[tuple[int, int]]:
        """Returns each who now shares a name or an id with others, together with the first of those."""
        namesakes = list[tuple[int, int]]()
        for person in people:
            self._rows[person.number] = _encode(person)
            self.taken_names.update(name for each in person.labels for name in each.other_names)
            self._unhashed += (names := person.names)
            for bucket in set(map(_bucket, names | person.ids)):
                if person.number not in (numbers := self._by_name.get(bucket, ())):
                    self._by_name[bucket] = (*numbers, person.number)
                    namesakes += [(person.number, numbers[0])] if numbers else ()
        if len(self._unhashed) > MOST_UNHASHED:
            self.name_hashes()
        return namesakes

    def name_hashes(self) -> NDArray[np.uint64]:
        """Sorted, of every name whose passing to somebody else would matter."""
        if self._unhashed:
            self._hashes, self._unhashed = np.union1d(self._hashes, stable_hashes(self._unhashed)), []
        return self._hashes

    def drop(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._rows.pop(number, None)

    def near(self, names: Iterable[str]) -> list[int]:
        """Everybody who has had one of these names or ids, and maybe a few others."""
        return sorted(set().union(*filter(None, map(self._by_name.get, map(_bucket, names)))))


class TableDraft:
    """The table as it would be after some changes, which are stored only with their decision."""

    def __init__(self, table: PeopleTable) -> None:
        self._table, self.changed = table, dict[int, NamedPerson]()
        self.people, self.namings = table.people, table.namings

    def __getitem__(self, number: int) -> NamedPerson:
        return self.changed.get(number) or self._table[number]

    def add(self) -> int:
        self.people += 1
        return self.people - 1

    def put(self, person: NamedPerson) -> None:
        if person != self[person.number]:
            self.changed[person.number] = person

    def name(self, number: int, label: Label, ids: tuple[str, ...]) -> int:
        """The number of a new naming."""
        naming, self.namings = Naming(self.namings, label, ids), self.namings + 1
        self.changed[number] = replace(person := self[number], namings=(*person.namings, naming))
        return naming.number
