"""The members of groups that have had a verdict. They are in the ledger, so such a group is known after any absence."""

import asyncio

import msgspec
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.result import Result
from shoal.windows.erasures import Erased

RULED, STAMP = "ruled/", "ruled"
MOST_MEMBER_BYTES = 100_000  # of a larger group, an even sample is enough to know it by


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
        await self._write(group, first_seen, now, is_part=bool(result.rooms), is_ruling=True)

    async def follow(self, known: Known) -> None:
        """Keeps a ruled group's last members, for when the versions no longer pass them on."""
        last = max(known.appearances)
        await self._write(known.as_group(last), known.first_seen, last, is_part=False, is_ruling=False)

    async def _write(self, group: Group, first_seen: int, now: Appearance, *, is_part: bool, is_ruling: bool) -> None:
        step = len(msgspec.json.encode(group.members)) // MOST_MEMBER_BYTES + 1
        sample, key = replace(group, members=group.members[::step]), RULED + group.id
        while (entry := await self._ledger.get(key)) or is_ruling:
            old = entry and msgspec.json.decode(entry.value, type=Known)
            new = Known(group.id, min(old.first_seen, first_seen) if old else first_seen).seen(sample, now)
            new = replace(new, is_part=is_part and step == 1)
            if old and (old == new or old.last_seen > now.end or (is_part and not old.needs_same_members)):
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
