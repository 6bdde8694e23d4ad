"""The members of groups that have had a verdict. They are in the ledger, so such a group is known after any absence."""

import asyncio
from collections.abc import Mapping

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.refresh.archive.continuity import NameNote, notes_on
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.result import Result
from shoal.windows.erasures import Erased

RULED, STAMP = "ruled/", "ruled"
MOST_MEMBER_BYTES = 100_000  # of a larger group, an even sample is enough to know it by


def _sampled(group: Group, first_seen: int, now: Appearance, notes: Mapping[str, NameNote]) -> Known:
    whole = Known(group.id, first_seen).seen(group, now, notes)
    step = len(msgspec.json.encode([group.members, whole.notes])) // MOST_MEMBER_BYTES + 1
    return Known(group.id, first_seen).seen(replace(group, members=group.members[::step]), now, notes)


def _last_of(known: Known) -> Known:
    last = max(known.appearances)
    group = replace(known.as_group(last), members=sorted(known.roster(last) - known.guests(last.end)))
    return replace(_sampled(group, known.first_seen, last, known.notes), ruled_at=known.ruled_at)


class RuledGroups:
    """Every change also writes the stamp, so a reader needs one call to know that its copy is current."""

    def __init__(self, ledger: Ledger, restored: RestoredIds) -> None:
        self._ledger, self._restored = ledger, restored
        self._revision, self._known = 0, list[Known]()

    async def read(self) -> list[Known]:
        """Each under its current id."""
        if (stamp := await self._ledger.get(STAMP)) is None:
            return []
        stored, same = await asyncio.gather(self._stored(stamp.revision), self._restored.read())
        by_age = sorted(stored, key=lambda each: each.last_seen)
        return list({(id := same.current(each.id)): replace(each, id=id) for each in by_age}.values())

    async def _stored(self, revision: int) -> list[Known]:
        if revision > self._revision:
            entries = await self._ledger.scan(RULED, RULED + "~")
            if revision > self._revision:
                self._known = [msgspec.json.decode(entry.value, type=Known) for entry in entries.values()]
                self._revision = revision
        return self._known

    async def note(self, result: Result, group: Group) -> None:
        """Keeps the members of the newest range that has been ruled on.

        Some rooms may hold only a part of a group, which must not pass its id to the whole.
        """
        track, now = result.tracking.get(group.id), Appearance(result.end, result.version or 0)
        first_seen = min(result.end, track.first_seen) if track else result.end
        group = replace(group, keywords=[]) if result.rooms else group
        new = await asyncio.to_thread(lambda: _sampled(group, first_seen, now, notes_on(result)))
        is_part = bool(result.rooms) and len(new.members) == len(group.members)
        ids_from = None if result.ids_from is UNSET else result.ids_from
        await self._write(replace(new, is_part=is_part, ids_from=ids_from, ruled_at=result.end), is_ruling=True)

    async def follow(self, known: Known) -> None:
        """Keeps a ruled group's last members, for when the versions no longer pass them on."""
        if (new := await asyncio.to_thread(_last_of, known)).members:
            await self._write(new, is_ruling=False)

    async def _write(self, new: Known, *, is_ruling: bool) -> None:
        key = RULED + new.id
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
        await self._ledger.delete(RULED + group, f"{RULED}{group} ")
        while (stamp := await self._ledger.get(STAMP)) and not await self._ledger.swap(STAMP, stamp.revision, b"1"):
            pass
