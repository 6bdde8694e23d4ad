"""The members of groups that have had a verdict, so that such a group is known after any absence.

They stay in the ledger only until they have been filed in the group's record.
"""

import asyncio
from collections.abc import Mapping, Sequence

import msgspec
import xxhash
from msgspec import UNSET
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import remove_entry, rewrite_entries
from shoal.refresh.archive.continuity import NameNote, notes_on
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.result import Result
from shoal.runtime.tasks import keep_trying
from shoal.windows.erasures import Erased

RULED = "ruled/"
STAMP = "ruled"  # it changes with these entries and with every decision, which wakes the node that files them
MOST_MEMBER_BYTES = 100_000  # of a larger group, an even sample is enough to know it by


def _sampled(group: Group, first_seen: int, now: Appearance, notes: Mapping[str, NameNote]) -> Known:
    whole = Known(group.id, first_seen).seen(group, now, notes)
    step = len(msgspec.json.encode([group.members, whole.notes])) // MOST_MEMBER_BYTES + 1
    return Known(group.id, first_seen).seen(replace(group, members=group.members[::step]), now, notes)


def _last_of(known: Known) -> Known:
    (last,) = (known := known.last_of()).appearances
    return replace(_sampled(known.as_group(last), known.first_seen, last, known.notes), ruled_at=known.ruled_at)


class RuledGroups:
    """Every change also writes the stamp, so a reader needs one call to know that its copy is current."""

    def __init__(self, ledger: Ledger, restored: RestoredIds) -> None:
        self._ledger, self._restored = ledger, restored
        self._revision, self._known = 0, dict[str, Known]()

    async def read(self) -> list[Known]:
        """Each under its current id."""
        if not (stored := await self.unfiled()):
            return []
        same = await self._restored.read()
        by_age = sorted(stored.values(), key=lambda each: (not each.is_part, each.last_seen))
        return list({(id := same.current(each.id)): replace(each, id=id) for each in by_age}.values())

    async def unfiled(self) -> dict[str, Known]:
        """By their keys in the ledger."""
        stamp = await self._ledger.get(STAMP)
        if stamp and stamp.revision > self._revision:
            entries = await self._ledger.scan(RULED, RULED + "~")
            if stamp.revision > self._revision:
                self._known = {key: msgspec.json.decode(entry.value, type=Known) for key, entry in entries.items()}
                self._revision = stamp.revision
        return self._known

    async def until_changed(self) -> None:
        """Since they were last read. Any verdict counts."""
        await keep_trying(lambda: self._ledger.watch(STAMP, self._revision), "follow the verdicts")

    async def note(self, result: Result, group: Group) -> Known | None:
        """Keeps the members of the newest range that has been ruled on. If it keeps only a sample, it returns them all.

        Some rooms may hold only a part of a group, which must not pass its id to the whole.
        """
        track, now = result.tracking.get(group.id), Appearance(result.end, result.version or 0)
        first_seen = min(result.end, track.first_seen) if track else result.end
        group = replace(group, keywords=[]) if result.rooms else group
        new = await asyncio.to_thread(lambda: _sampled(group, first_seen, now, notes_on(result)))
        is_part = bool(result.rooms) and len(new.members) == len(group.members)
        ids_from = None if result.ids_from is UNSET else result.ids_from
        await self._write(replace(new, is_part=is_part, ids_from=ids_from, ruled_at=result.end), is_ruling=True)
        if len(new.members) == len(group.members):
            return None
        whole = await asyncio.to_thread(lambda: new.seen(group, now, notes_on(result)))
        return replace(whole, is_part=bool(result.rooms), ids_from=ids_from, ruled_at=result.end)

    async def follow(self, known: Known) -> None:
        """Keeps a ruled group's last members, for when the versions no longer pass them on."""
        if (new := await asyncio.to_thread(_last_of, known)).members:
            await self._write(new, is_ruling=False)

    async def _write(self, new: Known, *, is_ruling: bool) -> None:
        digest = xxhash.xxh32_hexdigest(msgspec.json.encode(new))
        key = f"{RULED}{new.id}/{digest}"  # so that dropping one that is filed never loses a later one
        while (entry := await self._ledger.get(key)) or is_ruling:
            old = entry and msgspec.json.decode(entry.value, type=Known)
            new = replace(new, first_seen=min(old.first_seen, new.first_seen)) if old else new
            if old and (old == new or old.last_seen > new.last_seen or (new.is_part and not old.needs_same_members)):
                return
            if await self._ledger.swap(key, entry.revision if entry else 0, msgspec.json.encode(new), {STAMP: b"1"}):
                return

    async def erase(self, erased: Erased) -> None:
        def rewritten(_: str, value: bytes) -> bytes:
            known = msgspec.json.decode(value, type=Known)
            return value if (left := known_without(known, erased)) == known else msgspec.json.encode(left)

        await rewrite_entries(self._ledger, RULED, rewritten, {STAMP: b"1"})

    async def forget(self, group: str) -> None:
        for key in await self._ledger.scan(RULED + group, f"{RULED}{group}0"):
            await remove_entry(self._ledger, key)
        await self._stamp()

    async def drop(self, keys: Sequence[str]) -> None:
        """For those that have been filed."""
        for key in keys:
            await self._ledger.delete(key, f"{key} ")
        if keys:
            await self._stamp()

    def forget_copy(self) -> None:
        self._revision, self._known = 0, {}

    async def _stamp(self) -> None:
        while (stamp := await self._ledger.get(STAMP)) and not await self._ledger.swap(STAMP, stamp.revision, b"1"):
            pass
