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

        Some rooms may hold only a part of a group. Without its keywords, that part cannot pass its id to the whole.
        """
        step = len(msgspec.json.encode(group.members)) // MOST_MEMBER_BYTES + 1
        sample = replace(group, members=group.members[::step], keywords=[] if result.rooms else group.keywords)
        track, key = result.tracking.get(group.id), RULED + group.id
        while True:
            entry = await self._ledger.get(key)
            old = entry and msgspec.json.decode(entry.value, type=Known)
            first_seen = min(old.first_seen if old else result.end, track.first_seen if track else result.end)
            new = Known(group.id, first_seen).seen(sample, Appearance(result.end, result.version or 0))
            if old and (old == new or old.last_seen > result.end):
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
