"""Which stop-gap ids gave way to which earlier ones. It is in the ledger, so that it lasts as long as a verdict."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Literal

import msgspec

from shoal.ledger.interface import Ledger

RESTORED = "restored/"
IDS_AN_ENTRY = 2_048


class Restored(msgspec.Struct):
    """The id that took the place of each stop-gap id, as found by those who built on one version."""

    ids: dict[str, str]
    format: Literal[1] = 1


class SameGroups:
    """Stop-gap ids lead to earlier ones, which may be stop-gaps too, or lead back."""

    def __init__(self, restored: Mapping[str, str]) -> None:
        by_end = defaultdict[str, list[str]](list)
        for id in sorted({*restored, *restored.values()}):
            path = [id]
            while (onward := restored.get(path[-1], path[-1])) not in path:
                path.append(onward)
            by_end[min(path[path.index(onward) :])].append(id)
        self._ids = {id: ids for ids in map(tuple, by_end.values()) for id in ids}
        self._current = {id: end for end, ids in by_end.items() for id in ids}

    @property
    def stop_gaps(self) -> set[str]:
        return {id for id, current in self._current.items() if id != current}

    def current(self, group: str) -> str:
        """The id that the group's stop-gap ids gave way to."""
        return self._current.get(group, group)

    def ids_of(self, group: str) -> tuple[str, ...]:
        """Every id that this group has had, in the same order whichever of them is given."""
        return self._ids.get(group, (group,))


class RestoredIds:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger

    async def note(self, version: int, ids: Mapping[str, str]) -> None:
        pairs = sorted(ids.items())
        for first in range(0, len(pairs), IDS_AN_ENTRY):
            key = f"{RESTORED}{version:012}" + (f"/{first:08}" if first else "")
            await self._add(key, dict(pairs[first : first + IDS_AN_ENTRY]))

    async def _add(self, key: str, ids: Mapping[str, str]) -> None:
        while True:
            entry = await self._ledger.get(key)
            noted = msgspec.json.decode(entry.value, type=Restored).ids if entry else {}
            value = msgspec.json.encode(Restored({**noted, **ids}))
            if ids.items() <= noted.items() or await self._ledger.swap(key, entry.revision if entry else 0, value):
                return

    async def read(self) -> SameGroups:
        """If a stop-gap id was matched twice, the later match holds, so that it cannot join two groups."""
        entries = await self._ledger.scan(RESTORED, RESTORED + "~")
        notes = (msgspec.json.decode(entry.value, type=Restored) for entry in entries.values())
        return SameGroups({stop_gap: id for note in notes for stop_gap, id in note.ids.items()})
