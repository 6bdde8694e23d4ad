"""Brings records to their users' seats, when that is not the seat which reads their window.

That is so for a lane that the plan splits, and for a window that was saved under another number of lanes. Each window
is still read, and listed as covered or missing, by one seat. It deals the records out in one direct hop.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Post, Team
from shoal.records.stubs import Stubs
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.reading import Reading
from shoal.refresh.work.tables import Loaded
from shoal.runtime.network import Unavailable
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.shares import shares_of
from shoal.windows.settings import Settings

T = TypeVar("T")

_SPLIT_SHIFT = np.uint64(16)  # bits of a name's hash that say next to nothing about its lane


class Dealt(NamedTuple):
    """One window's contents, by seat."""

    shares: dict[int, Contents]

    @property
    def nbytes(self) -> int:
        return sum(len(share.blob) for share in self.shares.values())


class _Delivery(NamedTuple):
    """Shares of windows: those that may hold messages of the range, and the rest, as in `Reading`."""

    parts: list[Contents]
    nearby: list[Contents]


class Seating:
    """Where each user is analysed. The lanes are those of the range's last slot."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        scope = plan.job.scope
        self.lanes = settings.lanes_in(settings.slots(scope.start, scope.end)[-1])
        self.by_lane = [plan.split.get(lane) or [plan.lanes[lane]] for lane in self.lanes.all]
        self._seats = np.array([seat for seats in self.by_lane for seat in seats], np.int64)
        self._widths = np.array(list(map(len, self.by_lane)), np.int64)
        self._firsts = np.cumsum(self._widths) - self._widths

    def seats_of(self, name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        lanes, draws = self.lanes.of(name_hashes), (name_hashes >> _SPLIT_SHIFT).view(np.int64)
        return self._seats[self._firsts[lanes] + draws % self._widths[lanes]]


class Handover(Team):
    """A team whose seats may have records for each other. `settings` must know every slot that the job reads."""

    def __init__(self, post: Post, seat: int, plan: Plan, settings: Settings) -> None:
        super().__init__(post, seat, plan.lanes, len(plan.hosts), plan.root, plan.width)
        scope = plan.job.scope
        last = max([settings.slot(scope.read_through - 1), *scope.open.slots])
        cuts = settings.lanes_between(settings.slot(scope.since - settings.alias_life_s), last)
        if cuts[-1].number > len(plan.lanes):
            raise Unavailable("the cluster has grown since the plan was made")
        self._plan, self._settings, self._seating = plan, settings, Seating(plan, settings)
        routes = {
            (plan.lanes[lane], target)
            for cut in cuts
            for lane in (plan.split.keys() & cut.all if cut == self._seating.lanes else cut.all)
            for overlapping in cut.overlapping(lane, self._seating.lanes)
            for target in self._seating.by_lane[overlapping]
        }
        self.is_needed = bool(routes)
        self._targets = sorted(target for source, target in routes if source == seat != target)
        self._sources = sorted(source for source, target in routes if target == seat != source)

    def seats_of(self, name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        return self._seating.seats_of(name_hashes)

    def dealing(
        self, load: Callable[[Seal], Awaitable[T]], fetch: Callable[[Seal], Awaitable[bytes]]
    ) -> Callable[[Seal], Awaitable[T | Dealt]]:
        """`load` for the windows whose users are all this seat's. The others are fetched and dealt."""

        async def load_or_deal(seal: Seal) -> T | Dealt:
            if seal.lane not in self._plan.split and self._settings.lanes_in(seal.slot) == self._seating.lanes:
                return await load(seal)
            stored = await fetch(seal)
            return await asyncio.to_thread(lambda: self._dealt(unpack(stored)))

        return load_or_deal

    def _dealt(self, contents: Contents) -> Dealt:
        shares = shares_of(contents, self.seats_of)
        shares[self.seat] = shares.get(self.seat, Contents(b"", [], [], []))._replace(heard=contents.heard)
        return Dealt(shares)

    def hand_over(self, readings: Sequence[Reading[Loaded | Dealt, Stubs | Dealt]]) -> Reading[Loaded, Stubs]:
        """This seat's users' records, and the windows that it read. A collective operation, if it `is_needed`."""
        whole = Reading[Loaded, Stubs](
            parts=[part for reading in readings for part in reading.parts if not isinstance(part, Dealt)],
            nearby=[part for reading in readings for part in reading.nearby if not isinstance(part, Dealt)],
            windows=[window for reading in readings for window in reading.windows],
            alias_gaps=[gap for reading in readings for gap in reading.alias_gaps],
        )
        if self.is_needed:
            with self.phase("hand over", "aliases"):
                deliveries = self._exchanged(readings)
        else:
            whole.aliases = [alias for reading in readings for alias in reading.aliases]
            deliveries = [_Delivery([late for reading in readings for late in reading.late], [])]
        for parts, nearby in deliveries:
            whole.parts += [Loaded.of(share) for share in parts]
            whole.nearby += [Stubs.of_blob(share.blob, share.stamps) for share in nearby if share.blob or share.stamps]
            whole.aliases += [alias for share in nearby for alias in share.aliases]
        return whole

    def _exchanged(self, readings: Sequence[Reading[Any, Any]]) -> list[_Delivery]:
        deliveries = defaultdict[int, _Delivery](lambda: _Delivery([], []))
        for reading in readings:
            parts = [*reading.parts, *(self._dealt(late._replace(aliases=[])) for late in reading.late)]
            nearby = [*reading.nearby, self._dealt(Contents(b"", reading.aliases, [], []))]
            for side, windows in enumerate((parts, nearby)):
                for dealt in (each for each in windows if isinstance(each, Dealt)):
                    while dealt.shares:  # so that a share is freed once it has been sent
                        seat, share = dealt.shares.popitem()
                        deliveries[seat][side].append(share)
        if strays := deliveries.keys() - {self.seat, *self._targets}:
            raise ValueError(f"Seat {self.seat} read records of other lanes, which belong to seats {sorted(strays)}.")
        self._wire.next_step()
        for target in self._targets:
            self._wire.send(target, msgspec.msgpack.encode(deliveries.pop(target, _Delivery([], []))))
        theirs = (msgspec.msgpack.decode(self._wire.receive(source), type=_Delivery) for source in self._sources)
        return [deliveries[self.seat], *theirs]
