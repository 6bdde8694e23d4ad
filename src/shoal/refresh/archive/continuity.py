"""Which members of earlier groups are members of a result's. A name passes to somebody else once it is freed."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from shoal.detector.findings import Group
from shoal.identity.names import SAME_EVENT_S, SHOWN_S, former_holder, founding_name, held_until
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
        """The last that they used, since they may still have those."""
        if len(names := result.spoken_names(member)) > MOST_NAMES_NOTED and result.sent_as:
            turn = {result.name_key(id): at for at, id in enumerate(result.sent_as.get(member, ()))}
            names = sorted(names, key=lambda name: -turn.get(name, -1))
        return tuple(sorted(names[:MOST_NAMES_NOTED]))

    members = {*result.held_since, *result.other_names}
    notes = {name: NameNote(result.held_since.get(name, 0.0), spoken_under(name)) for name in members}
    return {name: note for name, note in notes.items() if any(note)}


class Continuity:
    """Somebody who had a name at some moment is the member who held it from before that moment until after it."""

    def __init__(self, groups: Iterable[Group], held_since: Mapping[str, float], end: int) -> None:
        self._since, self._holders = held_since, defaultdict[str, list[str]](list)
        self._members, self._end = set[str]().union(*(group.members for group in groups)), end
        for member in sorted({*maybe_former(self._members), *self._since}):
            self._holders[founding_name(member)].append(member)

    @classmethod
    def of(cls, result: Result) -> "Continuity":
        return cls(result.groups, result.held_since, result.end)

    def doubtful(self, names: Mapping[str, int]) -> set[str]:
        """Those of an earlier range's names that the result may not use for the same people."""
        return {*names.keys() & self._holders.keys(), *maybe_former(names)}

    def is_plain(self, name: str) -> bool:
        """Whether it has had one holder, as far as the result and the name itself show."""
        return name not in self._holders and not name.endswith(")")

    def turns(self, name: str, note: NameNote) -> list[float]:
        """The times that `name_now` compares a range's end with. Ranges that end between the same two get one name."""
        holders = [each for own in (founding_name(name), *note.names) for each in self._holders.get(own, ())]
        taken = (self._since[each] for each in holders if each in self._since)
        return [note.since, *taken, *(until + SHOWN_S for each in holders if (until := held_until(each)))]

    def name_now(
        self, name: str, end: int, note: NameNote, taken: Mapping[str, float] | None = None, spoke_at: float = 0.0
    ) -> str:
        """What the result calls the person who was shown under this name in the range that ended then.

        `taken` has the last freeing of each other name before it became theirs, if those are known. Whoever has had
        such a name since a later freeing is then a stranger. If the person `spoke_at` a time when the name was theirs,
        they are whoever had it then, since that range may not have known of a rename before its end.
        """
        if held_until(name) and name in self._members:
            return name
        if self._end <= note.since < end:
            return f"{name} (later)"  # nobody in this range had the name yet, and no result shows this one
        if member := self._holder(name, spoke_at + SHOWN_S if note.since < spoke_at < end else end):
            return member
        for other in note.names:  # the alias that tied it to the shown name has expired
            freed = math.inf if taken is None else taken.get(other, 0.0) + SAME_EVENT_S
            if (member := self._holder(other, end)) and self._since.get(member, 0.0) <= freed:
                return member
        if name not in self._since:
            return name
        absent = former_holder(name, self._since[name])
        return f"{name} (earlier)" if absent in self._members else absent  # a holder in between has that label

    def _holder(self, name: str, end: float) -> str | None:
        founding, until = founding_name(name), held_until(name)
        for member in dict.fromkeys((*self._holders.get(founding, ()), *{founding} & self._members)):
            has_it_again = not until or member != founding or self._end <= until + SHOWN_S or member in self._since
            since, last = self._since.get(member, -math.inf), (held_until(member) or math.inf) + SHOWN_S
            if has_it_again and since < (until or end) <= last:
                return member
        return None


def maybe_former(names: Collection[str]) -> list[str]:
    """Most groups have none, which one search shows sooner than a look at each of a great raid's names."""
    return [name for name in names if name.endswith(")")] if ")" in "".join(names) else []
