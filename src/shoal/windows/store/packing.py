"""Moves the objects of folded windows into packs, and takes expired, erased and damaged ones out of them."""

import asyncio
import logging
import sys
from bisect import bisect_left
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import MANY_BYTES, Copy, Disk, PackMember
from shoal.windows.store.packs import PACK, PackTable, packed, rescued

SMALL_PACK_BYTES = 2 << 20  # those of one manifest are merged
LEAST_PIECE_BYTES = 128 << 10  # a disk that refuses batches still has a reserve for this

log = logging.getLogger(__name__)


def sound_members(pack: Copy, blob: bytes) -> list[PackMember]:
    """Those that match their digests."""
    whole, members = memoryview(blob), PackTable.in_blob(pack, blob).members()
    return [each for each in members if digest_of(whole[each.start : each.stop]) == each.copy.digest]


async def sound_among(digests: Sequence[str], blobs: Sequence[bytes | None]) -> dict[str, bytes]:
    """Those of the blobs that match their digests, in order."""
    pairs = [(digest, blob) for digest, blob in zip(digests, blobs, strict=False) if blob]
    size = sum(len(blob) for _, blob in pairs)
    return await in_thread_if_large(size, lambda: {digest: blob for digest, blob in pairs if digest_of(blob) == digest})


def piece_within(spare_bytes: int) -> int:
    """How many bytes to write at once, before what they replace can go."""
    return min(max(spare_bytes // 4, LEAST_PIECE_BYTES), MANY_BYTES)


class Packer:
    """A new pack is synced before what it replaces is removed. A crash leaves some objects twice, and none lost."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self._one_at_a_time = disk, asyncio.Lock()

    async def add(self, objects: Sequence[tuple[Copy, bytes]], rescued_from: Copy | None = None) -> Copy:
        """Stores these objects, whose digests have been checked, as one pack.

        Nothing checks the slots in a damaged table. So what is rescued keeps its pack's place, where expiry finds it.
        """
        size = sum(len(blob) for _, blob in objects)
        pack, blob = await in_thread_if_large(size, partial(packed, objects))
        pack = Copy(PACK, pack.lane, (rescued_from or pack).serial, pack.digest)
        await self._disk.put(pack, blob)
        return pack

    async def mend(self, pack: Copy) -> bool:
        """Replaces a damaged pack by one of its sound members. False if it is not damaged after all."""
        async with self._one_at_a_time:
            return await self._mend(pack)

    async def _mend(self, pack: Copy) -> bool:
        if (blob := await self._disk.get(pack.digest)) is None:
            return False
        if self.is_whole(pack, await in_thread_if_large(len(blob), partial(sound_members, pack, blob)), len(blob)):
            return False  # it was only being cut short
        log.error("Pack %s is damaged, so some of its objects will be fetched again.", pack.digest)
        self._disk.copies().doubt(pack.digest)
        sound = await in_thread_if_large(len(blob), partial(rescued, pack, blob))
        if not sound or await self.add(sound, pack) != pack:
            await self._disk.remove(pack.digest, is_damaged=True)
        return True

    def is_whole(self, pack: Copy, sound: list[PackMember], size: int) -> bool:
        return bool(sound) and len(sound) == self._disk.count_in(pack) and sound[-1].stop == size

    async def repack(self, lane: int, slots: range, kept: Sequence[Copy]) -> None:
        """Leaves the packs of these slots with only the `kept` objects, and packs those that have files of their own.

        `kept` has the last to expire first. A pack that cannot be read stays until all of them are in other files.
        Each pack is judged once, so a read that fails elsewhere in the meantime changes nothing about what goes.
        """
        async with self._one_at_a_time:
            if is_cramped := self._piece_bytes() < MANY_BYTES:
                wanted = {copy.digest for copy in kept}
                for pack in self._disk.copies().between(PACK, lane, slots):
                    if pack.digest not in self._disk.copies().unreadable:
                        await self._shed(pack, lambda copy: copy.digest not in wanted)
            files, unplaced = self._disk.copies(), {copy.digest for copy in kept}
            unread, spoilt, small = list[Copy](), dict[Copy, set[str]](), dict[Copy, set[str]]()
            for pack in files.between(PACK, lane, slots):
                if pack.digest in files.unreadable:
                    unread.append(pack)
                elif members := await self._cut_short(pack, unplaced):
                    if not (digests := {each.copy.digest for each in members}) <= unplaced:
                        spoilt[pack] = digests
                        continue
                    unplaced -= digests
                    if members[-1].stop < SMALL_PACK_BYTES and not is_cramped:
                        small[pack] = digests
            loose, made = [copy.digest for copy in kept if copy.digest in files], dict[Copy, set[str]]()
            moving = set(filter(self._disk.has, unplaced)).union(*spoilt.values()) & unplaced
            damaged = set[Copy]()
            if moving or spoilt or len(small) > 1:
                moving.update(*small.values())
                made = await self._move([copy for copy in kept if copy.digest in moving], spoilt | small, damaged)
            await self._remove([digest for digest in loose if digest in moving or digest not in unplaced], damaged)
            if not unplaced.difference(*made.values()):
                await self._remove([pack.digest for pack in unread if pack not in made], damaged)

    async def take_out(self, lane: int, is_unwanted: Callable[[Copy], bool]) -> None:
        """Rewrites those of the lane's packs that have such a member, one at a time."""
        async with self._one_at_a_time:
            for pack in self._disk.copies().between(PACK, lane, range(sys.maxsize)):
                await self._shed(pack, is_unwanted)

    def _piece_bytes(self) -> int:
        try:
            return piece_within(self._disk.spare_bytes())
        except OSError as error:
            raise RetryLater(f"the disk failed: {error}") from error

    async def _shed(self, pack: Copy, is_unwanted: Callable[[Copy], bool]) -> None:
        """Cuts it back to before its first unwanted member, a piece at a time. Each piece's others are moved first."""
        members, damaged = await self._disk.members(pack), set[Copy]()
        staying = next((place for place, each in enumerate(members) if is_unwanted(each.copy)), len(members))
        while len(members) > staying:
            start = members[-1].stop - self._piece_bytes()
            cut = bisect_left(members, start, staying, len(members) - 1, key=lambda each: each.start)
            await self._move([each.copy for each in members[cut:] if not is_unwanted(each.copy)], {}, damaged)
            if damaged:
                for file in damaged:
                    await (self._mend(file) if file.kind == PACK else self._remove([file.digest], damaged))
                raise RetryLater("an object that was to be moved is damaged")
            members = members[:cut]
            await (self._disk.truncate(pack, members[-1].stop) if members else self._disk.remove(pack.digest))

    async def _cut_short(self, pack: Copy, wanted: set[str]) -> list[PackMember]:
        """Cuts off the members after the last that is wanted, and returns the rest."""
        if not (members := await self._disk.members(pack)) and await self._mend(pack):
            raise RetryLater("a pack's table was damaged")
        count = max((place for place, each in enumerate(members, 1) if each.copy.digest in wanted), default=0)
        if not count:
            await self._disk.remove(pack.digest)
        elif count < len(members):
            await self._disk.truncate(pack, members[count - 1].stop)
        return members[:count]

    async def _move(self, copies: list[Copy], old: dict[Copy, set[str]], damaged: set[Copy]) -> dict[Copy, set[str]]:
        """Writes them into new packs, and says what each has. One that is `damaged` is left out, and its file noted.

        Each `old` pack goes as soon as none of its digests is still to be moved, so that little room is needed.
        """
        made = dict[Copy, set[str]]()
        while True:
            unmoved = set(digests := [copy.digest for copy in copies])
            emptied = [pack.digest for pack in old if pack not in made and unmoved.isdisjoint(old[pack])]
            await self._remove(emptied, damaged)
            if not digests:
                return made
            if None in (blobs := await self._disk.get_many(digests)):
                raise RetryLater("an object could not be read")
            blobs = blobs[: bisect_left([*accumulate(len(blob or b"") for blob in blobs)], self._piece_bytes()) + 1]
            sound = await sound_among(digests, blobs)
            damaged.update(filter(None, (self._disk.file_with(d) for d in digests[: len(blobs)] if d not in sound)))
            if sound:
                pack = await self.add([(copy, sound[copy.digest]) for copy in copies if copy.digest in sound])
                made[pack] = set(sound)
                await self._remove(list(sound), damaged)  # those that had files of their own
            copies = copies[len(blobs) :]

    async def _remove(self, digests: Sequence[str], damaged: set[Copy]) -> None:
        for digest in digests:
            await self._disk.remove(digest, self._disk.copies().get(digest) in damaged)
