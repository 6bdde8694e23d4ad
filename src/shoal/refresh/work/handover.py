"""Brings records to their users' seats, when that is not the seat which reads their window.

That is so for a window that was saved under another number of lanes. Each window is still read, and listed as covered
or missing, by one seat. It deals the records out in one direct hop.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Post, Team
from shoal.identity.name_table import NameTable
from shoal.records.reported import ReportedAlias, reported
from shoal.records.stubs import Stubs
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.prepared import Loaded, Prepared, as_stubs, draws_of
from shoal.refresh.work.reading import Reading
from shoal.refresh.work.seat_memo import SeatMemo
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.pool import Pool
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.shares import shares_of
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings


class Dealt(NamedTuple):
    """One window's contents, by member of the team."""

    files: tuple[MemoryFile]
    shares: Mapped[dict[int, Contents]]

    @property
    def nbytes(self) -> int:
        return self.files[0].nbytes


SeatReading = Reading[Prepared | Dealt, Prepared | Dealt]


class _Delivery(NamedTuple):
    """Shares of windows: those that may hold messages of the range, and the rest, as in `Reading`."""

    parts: list[Contents]
    nearby: list[Contents]
    aliases: Sequence[ReportedAlias] = ()


class Seating:
    """Which member of the team analyses each user. The lanes are those of the range's last slot."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        scope = plan.job.scope
        self.lanes = settings.lanes_in(settings.slots(scope.start, scope.end)[-1])
        self._settings, self._cores, self._seats = settings, plan.cores, np.array(plan.lanes, np.int64)

    def is_dealt(self, source: Source) -> bool:
        """Whether some of its users are other seats' than its reader's."""
        return self._settings.lanes_in(source.slot) != self.lanes

    def members_of(self, name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        return self._seats[self.lanes.of(name_hashes)] * self._cores + draws_of(name_hashes) % self._cores


def _dealt(contents: Contents, seating: Seating, reader: int) -> dict[int, Contents]:
    """By member of the team. The relays that were heard stay with the member that lists the window."""
    shares = shares_of(contents, seating.members_of)
    shares[reader] = shares.get(reader, Contents(b"", [], [], []))._replace(heard=contents.heard)
    return shares


def _copied(share: Contents) -> Contents:
    return share._replace(blob=share.blob[:], aliases=[], presences=share.presences[:])


async def deal(pool: Pool, stored: bytes, seating: Seating, reader: int, niceness: int) -> Dealt:
    file = MemoryFile()
    return Dealt((file,), await pool.run(partial(_deal_into, file, stored, seating, reader), niceness))


def _deal_into(file: MemoryFile, stored: bytes, seating: Seating, reader: int) -> Mapped[dict[int, Contents]]:
    return file.add(_dealt(unpack(stored), seating, reader))


class Handover(Team):
    """A team whose members may have records for each other. `settings` must know every slot that the job reads.

    A user has the same process number on any seat, so each process deals only to its likes.
    """

    def __init__(self, post: Post, member: int, plan: Plan, settings: Settings) -> None:
        cores, scope = plan.cores, plan.job.scope
        readers = [seat * cores for seat in plan.lanes]
        super().__init__(post, member, readers, len(plan.hosts) * cores, plan.root * cores, plan.star, cores)
        last = max([settings.slot(scope.read_through - 1), *scope.open.slots])
        cuts = settings.lanes_between(settings.first_alias_slot(scope.since), last)
        if cuts[-1].number > len(plan.lanes):
            raise RetryLater("the cluster has grown since the plan was made")
        self._cores, self._process, self._seating = cores, member % cores, Seating(plan, settings)
        routes = {
            (plan.lanes[lane] * cores + self._process, plan.lanes[overlapping] * cores + self._process)
            for cut in cuts
            for lane in (() if cut == self._seating.lanes else cut.all)
            for overlapping in cut.overlapping(lane, self._seating.lanes)
        }
        self.is_needed = bool(routes) or cores > 1
        self._targets = sorted(target for source, target in routes if source == member != target)
        self._sources = sorted(source for source, target in routes if target == member != source)

    def seats_of(self, name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        return self._seating.members_of(name_hashes)

    def hand_over(self, readings: Sequence[SeatReading], memo: SeatMemo | None = None) -> Reading[Loaded, Stubs]:
        """This member's users' records, and the windows that it lists. A collective operation, if it `is_needed`."""
        listed = () if self._process else readings
        whole = Reading[Loaded, Stubs](
            history=NameTable.joined([each.history for each in readings]),
            windows=[window for reading in listed for window in reading.windows],
            alias_gaps=[gap for reading in listed for gap in reading.alias_gaps],
        )
        memo = memo or SeatMemo()

        def shards_of(parts: Sequence[Prepared | Dealt]) -> Iterator[Loaded]:
            for part in (each for each in parts if isinstance(each, Prepared)):
                read = partial(part.tables, self._process, self._cores)
                yield from memo.read((part.key, self._process, self._cores), read) if part.key else read()

        for reading in readings:
            whole.parts += shards_of(reading.parts)
            whole.nearby += map(as_stubs, shards_of(reading.nearby))
        memo.sweep()
        if self.is_needed:
            with self.phase("hand over", "aliases"):
                deliveries = self._exchanged(readings)
        else:
            whole.aliases = [alias for reading in readings for alias in reading.aliases]
            deliveries = [_Delivery([late for reading in readings for late in reading.late], [])]
        for parts, nearby, aliases in deliveries:
            whole.parts += [Loaded.of(share) for share in parts]
            whole.nearby += [Stubs.of_blob(share.blob, share.stamps) for share in nearby if share.blob or share.stamps]
            whole.aliases += aliases
        return whole

    def _exchanged(self, readings: Sequence[SeatReading]) -> list[_Delivery]:
        cut = partial(_dealt, seating=self._seating, reader=self.seat - self._process)
        parts, nearby = list[dict[int, Contents]](), list[dict[int, Contents]]()
        for reading in readings:
            parts += [each.shares.read() for each in reading.parts if isinstance(each, Dealt)]
            parts += [cut(late._replace(aliases=[])) for late in reading.late]
            nearby += [each.shares.read() for each in reading.nearby if isinstance(each, Dealt)]
            nearby.append(shares_of(Contents(b"", reading.aliases, [], []), self._seating.members_of))
        members = {member for shares in (*parts, *nearby) for member in shares if member % self._cores == self._process}
        if strays := members - {self.seat, *self._targets}:
            raise ValueError(f"Seat {self.seat} read records of other lanes, which belong to seats {sorted(strays)}.")

        def delivery(member: int) -> _Delivery:
            """Only now are its shares copied out of their mapped files."""
            sides = [[shares[member] for shares in side if member in shares] for side in (parts, nearby)]
            inside, around = ([_copied(share) for share in side] for side in sides)
            return _Delivery(inside, around, [reported(alias) for share in sides[1] for alias in share.aliases])

        self._wire.next_step()
        for target in self._targets:
            self._wire.send(target, msgspec.msgpack.encode(delivery(target)))
        theirs = (msgspec.msgpack.decode(each, type=_Delivery) for each in self._wire.receive(self._sources))
        return [delivery(self.seat), *theirs]
