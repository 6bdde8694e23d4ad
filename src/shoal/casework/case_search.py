"""Finds the kept cases that a person is in, by any name that the case has for them."""

import asyncio
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shoal.casework.case import CaseFile, KeptCase
from shoal.casework.case_store import CasePointer, CaseStore
from shoal.identity.names import founding_name
from shoal.records.record import stable_hashes
from shoal.runtime.tasks import or_none, together

READS_AT_ONCE = 4


class CaseSearch:
    """Each case is read once, and its names are kept as hashes for as long as the ledger lists its digest."""

    def __init__(self, store: CaseStore) -> None:
        self._store, self._room = store, asyncio.Semaphore(READS_AT_ONCE)
        self._names: dict[str, NDArray[np.uint64]] = {}

    def forget(self) -> None:
        self._names.clear()

    async def with_any(self, names: Iterable[str]) -> tuple[list[KeptCase], list[KeptCase]]:
        """The cases that have one of these names, and those that cannot be read just now."""
        listed, wanted = await self._store.listed(), stable_hashes(names)
        each = list(zip(listed, await together(or_none(self._names_in(pointer)) for pointer, _ in listed), strict=True))
        self._names = {pointer.digest: hashes for (pointer, _), hashes in each if hashes is not None}
        return (
            [case for (_, case), hashes in each if hashes is not None and np.isin(wanted, hashes).any()],
            [case for (_, case), hashes in each if hashes is None],
        )

    async def _names_in(self, pointer: CasePointer) -> NDArray[np.uint64]:
        if pointer.digest in self._names:
            return self._names[pointer.digest]
        async with self._room:
            return stable_hashes(_names_of(await self._store.read(pointer)))


def _names_of(case: CaseFile) -> list[str]:
    report = case.report
    members = [*report.groups[0].members, *(name for each in report.hidden or () for name in each.members)]
    return [*members, *map(founding_name, members), *(name for some in report.other_names.values() for name in some)]
