"""Which stop-gap ids gave way to which earlier ones. It is in the ledger, so that it lasts as long as a verdict."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Entry, Ledger

RESTORED = "restored/"
IDS_AN_ENTRY = 2_048


class Restored(msgspec.Struct):
    """The id that took the place of each stop-gap id, as found by those who built on one version.

    Unless it `is_checked`, some may be of groups that were taken for one because a long result pooled them.
    An entry that parts those leads each to itself. It says which records are still `to_refile`, and up to which
    version each id was that of its own people.
    """

    ids: dict[str, str]
    format: Literal[1] = 1
    is_checked: bool = False
    to_refile: dict[str, int] = {}


class Join(NamedTuple):
    """An `id` gave way `onto` another, while this was the newest `version`."""

    id: str
    onto: str
    version: int
    is_checked: bool


class UncheckedJoins(NamedTuple):
    """All the `joins` that hold, if there are `entries` which have not been checked."""

    joins: list[Join]
    entries: dict[str, Entry]


_decode = msgspec.json.Decoder(Restored).decode


def parting_entry(version: int, ids: Sequence[str], to_refile: dict[str, int]) -> dict[str, bytes]:
    """What a swap must write so that these ids no longer give way. Its key sorts after that of every join so far."""
    entry = Restored({id: id for id in ids}, is_checked=True, to_refile=to_refile)
    return {f"{RESTORED}{version:012}/parted/{min(ids)}": msgspec.json.encode(entry)}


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
            old = _decode(entry.value) if entry else Restored({}, is_checked=True)
            noted, value = old.ids, msgspec.json.encode(replace(old, ids={**old.ids, **ids}))
            if ids.items() <= noted.items() or await self._ledger.swap(key, entry.revision if entry else 0, value):
                return

    async def read(self) -> SameGroups:
        """If a stop-gap id was matched twice, the later match holds, so that it cannot join two groups."""
        notes = (_decode(entry.value) for entry in (await self._entries()).values())
        return SameGroups({stop_gap: id for note in notes for stop_gap, id in note.ids.items()})

    async def unchecked(self) -> UncheckedJoins:
        joins, unchecked = dict[str, Join](), dict[str, Entry]()
        for key, entry in (await self._entries()).items():
            note, version = _decode(entry.value), int(key.split("/")[1])
            joins |= {id: Join(id, onto, version, note.is_checked) for id, onto in note.ids.items()}
            unchecked |= {} if note.is_checked else {key: entry}
        return UncheckedJoins([each for each in joins.values() if unchecked and each.id != each.onto], unchecked)

    async def mark_checked(self, read: UncheckedJoins) -> None:
        """One that has changed since it was read stays unchecked."""
        for key, entry in read.entries.items():
            await self._ledger.swap(
                key, entry.revision, msgspec.json.encode(replace(_decode(entry.value), is_checked=True))
            )

    async def to_refile(self) -> dict[str, dict[str, int]]:
        return {key: ids for key, entry in (await self._entries()).items() if (ids := _decode(entry.value).to_refile)}

    async def mark_refiled(self, key: str) -> None:
        if entry := await self._ledger.get(key):
            await self._ledger.swap(
                key, entry.revision, msgspec.json.encode(replace(_decode(entry.value), to_refile={}))
            )

    async def _entries(self) -> dict[str, Entry]:
        return await self._ledger.scan(RESTORED, RESTORED + "~")
