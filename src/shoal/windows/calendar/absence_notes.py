"""The calendar's notes on which nodes confirm no batches. windows/save/absences.py says what they prove."""

from collections.abc import Collection

import msgspec


class Absence(msgspec.Struct, array_like=True, frozen=True):
    """The node has confirmed no batch in this epoch or a later one, and none for a slot after `last_slot`."""

    epoch: int
    last_slot: int


class Return(msgspec.Struct, array_like=True, frozen=True):
    """The node is back with an emptied disk. Its absence still holds for the slots up to `through`."""

    absence: Absence
    through: int


class AbsenceNotes(msgspec.Struct, frozen=True):
    absences: dict[str, Absence] = {}
    returns: dict[str, Return] = {}

    def __bool__(self) -> bool:
        return bool(self.absences or self.returns)

    def __contains__(self, name: str) -> bool:
        return name in self.absences or name in self.returns

    def on(self, name: str, slot: int) -> list[Absence]:
        """While a node has any absence in a slot, it confirms nothing for that slot."""
        absence, note = self.absences.get(name), self.returns.get(name)
        return [*([absence] if absence else ()), *([note.absence] if note and slot <= note.through else ())]

    def with_return(self, name: str, through: int | None, closed: int) -> "AbsenceNotes":
        """Ends a node's absence, except for the slots up to `through`. An absence never regains a slot."""
        absences, returns = dict(self.absences), dict(self.returns)
        absence, note = absences.pop(name, None), returns.pop(name, None)
        if through is not None:
            if note and (note.through > closed or not absence):
                returns[name] = Return(note.absence, min(note.through, through))
            elif absence:
                returns[name] = Return(absence, through)
        return AbsenceNotes(absences, returns)

    def of_only(self, names: Collection[str]) -> "AbsenceNotes":
        return AbsenceNotes(
            {name: each for name, each in self.absences.items() if name in names},
            {name: each for name, each in self.returns.items() if name in names},
        )
