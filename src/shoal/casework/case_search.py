"""Finds the kept cases that a person is in, by any name that the case has for them."""

import asyncio
from collections.abc import Iterable, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.casework.case import KeptCase
from shoal.casework.case_store import CasePointer, CaseStore, cases_among
from shoal.casework.names import Person
from shoal.identity.names import founding_name
from shoal.records.record import stable_hash, stable_hashes
from shoal.refresh.groups.store import GroupStore
from shoal.runtime.tasks import or_none, together

READS_AT_ONCE = 4


class _Names(NamedTuple):
    """A case's members as it shows them, and every name that they spoke under."""

    members: NDArray[np.uint64]
    every: NDArray[np.uint64]


class CaseSearch:
    """It reads the cases that the index cannot rule out, and keeps their names as hashes for the next search."""

    def __init__(self, store: CaseStore, groups: GroupStore) -> None:
        self._store, self._groups, self._room = store, groups, asyncio.Semaphore(READS_AT_ONCE)
        self._names: dict[str, _Names] = {}

    def forget(self) -> None:
        self._names.clear()

    async def with_user(self, name: str, people: Set[Person]) -> tuple[list[KeptCase], list[KeptCase]]:
        """The cases that have the name, or one of the people behind it, and those that cannot be read just now."""

        def has_user(case: KeptCase, names: _Names) -> bool:
            members = (each for person in people for each in person.labels if person.is_member(each, case.end))
            return np.uint64(stable_hash(name)) in names.every or bool(
                np.isin(stable_hashes(members), names.members).any()
            )

        listed = await self.naming([name, *(label for person in people for label in person.labels)])
        each = list(zip(listed, await together(or_none(self._names_in(pointer)) for pointer, _ in listed), strict=True))
        self._names = {pointer.digest: names for (pointer, _), names in each if names}
        found = [case for (_, case), names in each if names and has_user(case, names)]
        return found, [case for (_, case), names in each if names is None]

    async def naming(self, names: Iterable[str]) -> list[tuple[CasePointer, KeptCase]]:
        """The cases that may have any of these names or folded nicks."""
        numbers = await self._groups.cases_naming(await self._store.last_number(), map(stable_hash, names))
        return cases_among(await self._store.numbered(numbers))

    async def _names_in(self, pointer: CasePointer) -> _Names:
        if pointer.digest in self._names:
            return self._names[pointer.digest]
        async with self._room:
            report = (await self._store.read(pointer)).report
        members = [*report.groups[0].members, *(name for each in report.hidden or () for name in each.members)]
        others = (name for some in report.other_names.values() for name in some)
        return _Names(stable_hashes(members), stable_hashes([*members, *map(founding_name, members), *others]))
