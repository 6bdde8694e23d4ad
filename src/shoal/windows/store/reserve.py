"""Decides which writes of objects may use the room that a disk keeps free.

Sealing this node's batches needs that room, and so does an etcd member on the same disk. A copy that other nodes can
hold instead never takes it. Writes that only move objects within the disk free their room again, and do not ask.
"""

import contextlib
from collections.abc import Iterator, Sequence

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.seal.manifests import MANIFEST
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.packs import PACKED_KINDS


class NoRoom(RetryLater):
    """The write would take from the reserve."""


class DiskReserve:
    def __init__(self, name: str, calendar: Calendar, disk: Disk) -> None:
        self._name, self._calendar, self._disk = name, calendar, disk
        self._promised_bytes = 0  # to writes that are under way

    @contextlib.contextmanager
    def sparing(self, size: int) -> Iterator[None]:
        """For a write that only adds a copy of what other nodes hold."""
        self._require(size)
        self._promised_bytes += size
        try:
            yield
        finally:
            self._promised_bytes -= size

    def admit(self, objects: Sequence[tuple[Copy, bytes]]) -> None:
        """Keeps new objects out of the reserve of a node that is listed as full, unless they free room or need it.

        An erasure's objects replace others. Any object needs it if no two other nodes can write, since nothing
        expires without results.
        """
        page = self._calendar.page
        if self._name not in page.standings.full or page.is_erasing or all(self._frees_room(it) for it, _ in objects):
            return
        nodes, passed_over = list(self._calendar.urls), {*page.unusable, *self._calendar.roster.draining}
        if sum(name not in passed_over for name in nodes) >= quorum(nodes):
            self._require(sum(len(blob) for _, blob in objects))

    def _require(self, size: int) -> None:
        try:
            spare = self._disk.spare_bytes()
        except OSError as error:
            raise RetryLater(f"the disk failed: {error}") from error
        if spare < self._promised_bytes + size:
            raise NoRoom(f"{self._name} has no room for another copy")

    def _frees_room(self, copy: Copy) -> bool:
        """A seal lets this node drop its batches, and a manifest lets it pack its windows."""
        is_own = copy.kind in PACKED_KINDS and Window(copy.lane, copy.serial) in self._disk.windows()
        return is_own or copy.kind == MANIFEST
