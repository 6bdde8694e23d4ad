"""A disk that syncs some time after each write, and can fill up, rot or lose power."""

import io
from collections import Counter, deque
from functools import lru_cache

from shoal.runtime.network import RetryLater
from shoal.windows.store.interface import START, Batches, Bookmark, FileListing
from shoal.windows.store.packs import PACK, PackIndex, PackTable
from tests.simulation.loop import settle

PAGE_BATCHES = 6
MANY_BYTES = 2_000


@lru_cache(maxsize=4096)
def objects_in(file, blob):
    """A pack's members, or else the file itself: (copy, blob) by digest."""
    if file.kind != PACK:
        return {file.digest: (file, blob)}
    return {copy.digest: (copy, blob[start:stop]) for copy, start, stop in PackTable.in_blob(file, blob).members()}


class Platter:
    """What survives a power cut. A damaged batch is None."""

    def __init__(self, batches=(), objects=(), life=0):
        self.life, self.last_run_on = life, None
        self.batches = {window: list(some) for window, some in dict(batches).items()}
        self.objects = dict(objects)  # digest: (copy, blob)

    def snapshot(self):
        copy = Platter(self.batches, self.objects, self.life)
        copy.last_run_on = self.last_run_on
        return copy

    def blobs_of(self, digest):
        """What it has under that digest, in a file of its own or in packs."""
        if digest in self.objects:
            yield self.objects[digest][1]
        for file, blob in self.objects.values():
            if file.kind == PACK and (found := objects_in(file, blob).get(digest)):
                yield found[1]

    def held(self):
        """Each object's copy, as often as it is stored."""
        return [copy for stored in self.objects.values() for copy, _ in objects_in(*stored).values()]

    def rot(self, random):
        if random.random() < 0.3:
            self.batches.clear()  # the file is too damaged to open, and is set aside
            self.life = 0
        for some in self.batches.values():
            some[:] = [None if random.random() < 0.5 else batch for batch in some]
        for digest, (copy, blob) in self.objects.items():
            if random.random() < 0.5:
                at = random.randrange(len(blob)) if copy.kind == PACK else None
                self.objects[digest] = (
                    copy,
                    blob[:-1] if at is None else bytes([*blob[:at], blob[at] ^ 1, *blob[at + 1 :]]),
                )


class NoShelf:
    """Keeps nothing, so the protocol must do without. tests/cluster/test_last_copies.py has the real ones."""

    async def files(self):
        return []

    async def put(self, file, blob):
        pass


class Disk:
    """Implements `Disk` for one process. Requests finish in order, unless the process dies first."""

    set_aside = spares = NoShelf()

    def __init__(self, world, node):
        self._world, self._node, self._machine, self._platter = world, node, node.machine, node.machine.platter
        self._copies = FileListing(copy for copy, _ in self._platter.objects.values())
        self._packed = PackIndex()
        for copy, blob in self._platter.objects.values():
            self._index(copy, blob)
        self._queue, self._appended = deque(), Counter({key: len(some) for key, some in self._platter.batches.items()})

    def append(self, window, batch):
        def write():
            self._platter.batches.setdefault(window, []).append(batch)
            self._appended[window] += 1
            self._world.promises.batch_synced(self._machine, window, batch)

        self._need_room()
        return self._request(write)

    def size(self, window):
        return sum(len(batch or b"") for batch in self._platter.batches.get(window, []))

    def scratch(self):
        return io.BytesIO()

    async def read(self, window, after=START):
        def read():
            batches, stop = self._platter.batches.get(window, []), after.row + PAGE_BATCHES
            sound = [batch for batch in batches[after.row : stop] if batch is not None]
            found = after.batches + len(sound)
            is_damaged = after.is_damaged or None in batches[after.row : stop]
            at = Bookmark(max(min(stop, len(batches)), after.row), found, is_damaged)
            if stop < len(batches):
                return Batches(sound, False, at, at)
            return Batches(sound, not is_damaged and found >= self._appended[window], None, at)

        return await self._request(read)

    async def discard(self, window):
        def discard():
            self._platter.batches.pop(window, None)
            self._appended.pop(window, None)
            self._world.promises.batches_discarded(window)

        await self._request(discard)

    async def drop_messages(self, window):
        pass

    def windows(self):
        return sorted(self._platter.batches)

    def damaged(self):
        return set()

    async def check_batches(self):
        return True

    async def adopt_batches(self, windows):
        pass

    def give_up_unread_batches(self):
        pass

    async def life(self):
        return await self._request(lambda: self._platter.life)

    async def set_life(self, number):
        await self._request(lambda: setattr(self._platter, "life", number))

    async def look_again(self, at_times=True):
        pass

    def share_among(self, nodes):
        pass

    def _index(self, copy, blob):
        if copy.kind == PACK:
            self._packed.add({copy: PackTable.in_blob(copy, blob).keys()})

    async def put(self, copy, blob):
        def write():
            self._platter.objects[copy.digest] = copy, blob
            self._copies.add(copy)
            self._index(copy, blob)
            for each in objects_in(copy, blob).values():
                self._world.promises.object_synced(self._machine, *each)

        self._need_room()
        await self._request(write)

    def _read(self, digest):
        if (file := self.file_with(digest)) is None:
            return None
        stored = self._platter.objects[file.digest]
        if file.digest == digest:
            self._copies.unreadable.discard(digest)
            return stored[1]
        return objects_in(*stored).get(digest, (None, b"rot"))[1]

    async def get(self, digest):
        return await self._request(lambda: self._read(digest))

    async def get_many(self, digests):
        def read():
            blobs = []
            while len(blobs) < len(digests) and sum(len(blob or b"") for blob in blobs) < MANY_BYTES:
                blobs.append(self._read(digests[len(blobs)]))
            return blobs

        return await self._request(read)

    async def members(self, pack):
        return await self._request(lambda: PackTable.in_blob(pack, self._read(pack.digest) or b"").members())

    async def truncate(self, pack, size):
        def truncate():
            if held := self._platter.objects.get(pack.digest):
                self._platter.objects[pack.digest] = pack, held[1][:size]
                self._index(pack, held[1][:size])
                self._note_gone(*held)

        await self._request(truncate)

    async def remove(self, digest, is_damaged=False):
        def unlist():
            if copy := self._copies.discard(digest):
                self._packed.discard(copy)

        def remove():
            unlist()
            if held := self._platter.objects.pop(digest, None):
                self._note_gone(*held)

        unlist()
        await self._request(remove)

    def _note_gone(self, file, blob):
        for digest, each in objects_in(file, blob).items():
            if each[1] not in self._platter.blobs_of(digest):
                self._world.promises.object_removed(*each)

    def copies(self):
        return self._copies

    def file_with(self, digest):
        return self._packed.file_with(digest, self._copies)

    def has(self, digest):
        return (file := self.file_with(digest)) is not None and file.digest not in self._copies.unreadable

    def count_in(self, pack):
        return self._packed.count(pack)

    def spare_bytes(self):
        return 0 if self.is_full() else 1 << 30

    def is_full(self):
        return self._machine.full > 0

    def can_write(self):
        return not self.is_full()

    def stalled_s(self):
        return self._world.loop.now - self._busy_since if self._queue else 0.0

    def _need_room(self):
        if self.is_full():
            raise RetryLater("the disk is full")

    def _request(self, work):
        self._node.still_alive()
        done = self._world.loop.create_future()
        self._queue.append((work, done))
        if len(self._queue) == 1:
            self._busy_since = self._world.loop.now
            self._world.loop.after(self._world.random.uniform(0.001, self._machine.sync_s), self._sync)
        return done

    def _sync(self):
        if self._machine.hung and self._node.alive:
            self._world.loop.after(0.25, self._sync)
            return
        while self._queue and self._node.alive:
            work, done = self._queue.popleft()
            settle(done, work())
