"""Which members of earlier groups are members of a result's. A name passes to somebody else once it is freed."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from shoal.detector.findings import Group
from shoal.identity.names import SHOWN_S, former_holder, founding_name, held_until
from shoal.refresh.result import Result

MOST_NAMES_NOTED = 3


class NameNote(NamedTuple):
    """What a member's shown name does not say: `since` when it was theirs, and other `names` that they spoke under.

    It is remembered because a range knows no later aliases, and because aliases expire.
    """

    since: float = 0.0
    names: tuple[str, ...] = ()


NO_NOTE = NameNote()


def notes_on(result: Result) -> dict[str, NameNote]:
    def spoken_under(member: str) -> tuple[str, ...]:
        return tuple(result.spoken_names(member)[:MOST_NAMES_NOTED])

    members = {*result.held_since, *result.other_names}
    notes = {name: NameNote(result.held_since.get(name, 0.0), spoken_under(name)) for name in members}
    return {name: note for name, note in notes.items() if any(note)}


class Continuity:
    """Somebody who had a name at some moment is the member who held it from before that moment until after it."""

    def __init__(self, groups: Iterable[Group], held_since: Mapping[str, float], end: int) -> None:
        self._since, self._holders = held_since, defaultdict[str, list[str]](list)
        self._members, self._end = {name for group in groups for name in group.members}, end
        for member in sorted({*filter(_may_be_former, self._members), *self._since}):
            self._holders[founding_name(member)].append(member)

    @classmethod
    def of(cls, result: Result) -> "Continuity":
        return cls(result.groups, result.held_since, result.end)

    def doubtful(self, names: Iterable[str]) -> list[str]:
        """Those of an earlier range's names that the result may not use for the same people."""
        return [name for name in names if name in self._holders or _may_be_former(name)]

    def turns(self, name: str, note: NameNote) -> list[float]:
        """The times that `name_now` compares a range's end with. Ranges that end between the same two get one name."""
        holders = self._holders.get(founding_name(name), ())
        taken = (self._since[each] for each in (*holders, *note.names) if each in self._since)
        return [note.since, *taken, *(until + SHOWN_S for each in holders if (until := held_until(each)))]

    def name_now(self, name: str, end: int, note: NameNote) -> str:
        """What the result calls the person who was shown under this name in the range that ended then."""
        founding, until = founding_name(name), held_until(name)
        if until and name in self._members:
            return name
        if self._end <= note.since < end:
            return f"{name} (later)"  # nobody in this range had the name yet, and no result shows this one
        for member in dict.fromkeys((*self._holders.get(founding, ()), *{founding} & self._members)):
            has_it_again = not until or member != founding or self._end <= until + SHOWN_S or member in self._since
            since, last = self._since.get(member, -math.inf), (held_until(member) or math.inf) + SHOWN_S
            if has_it_again and since < (until or end) <= last:
                return member
        for other in note.names:  # the alias that tied it to the shown name has expired
            if other in self._members and self._since.get(other, -math.inf) < end:
                return other
        return former_holder(name, self._since[name]) if name in self._since else name


def _may_be_former(name: str) -> bool:
    return name.endswith(")")
