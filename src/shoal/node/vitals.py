"""What a node measures of itself, and whether that makes it slow beside its peers. See journal/slow-workers.md.

Every rule compares it with its peers, so that nothing that they share, such as distance or a refresh, is an illness.
"""

import hashlib
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec

Ailment = Literal["link", "loss", "cpu"]

RECENT_TRIPS = 10
KEPT_TRIPS = 60
FEWEST_PEERS = 2
FAR_BY_S = 0.05  # a refresh waits for some 40 round trips, so less than this is not worth a seat
MOST_DISTANCE_S = 0.14  # with the above, just over the 180 ms that are usual between regions
LATE_BY_S = 0.15  # TCP waits 200 ms before it sends a lost packet again
MOST_LATE = 0.1
LEAST_CORE = 0.4  # a node that shares its core with one busy program gets half
SPIN_S = 0.08  # long enough to use up a container's quota of a quarter of each 100 ms, twice
_SPUN = bytes(1 << 17)


class Vitals(msgspec.Struct, array_like=True):
    """The round trips to a node's nearest peer and to a far one, and the share of its round trips that are late."""

    near_s: float
    far_s: float
    late: float


class Trip(NamedTuple):
    """One round trip to a peer, what the peer said of itself, and how late this node woke up to start it."""

    peer: str
    took_s: float
    vitals: Vitals | None
    overslept_s: float = 0.0


class Trips:
    def __init__(self) -> None:
        self._kept = deque[Trip](maxlen=KEPT_TRIPS)
        self._late = deque[str | None](maxlen=KEPT_TRIPS)  # for each trip, the peer if its answer was late
        self.vitals: Vitals | None = None

    def add(self, trip: Trip) -> None:
        self._kept.append(trip)
        by_peer = defaultdict[str, list[float]](list)
        for each in self._kept:
            by_peer[each.peer].append(each.took_s)
        quickest_s = {peer: min(took_s) for peer, took_s in by_peer.items()}
        self._late.append(trip.peer if trip.took_s > quickest_s[trip.peer] + LATE_BY_S else None)
        if len(self._kept) >= RECENT_TRIPS:
            distances_s = sorted(quickest_s.values())
            near_s = min(each.took_s for each in self._recent())
            self.vitals = Vitals(near_s, distances_s[(len(distances_s) - 1) * 3 // 4], self._late_share())

    def _recent(self) -> list[Trip]:
        return list(self._kept)[-RECENT_TRIPS:]

    def _late_share(self) -> float:
        """Without the peer that is late most often, since the fault may be that peer's."""
        late = [peer for peer in self._late if peer]
        stalls = sum(trip.overslept_s > LATE_BY_S for trip in self._kept)
        return (stalls + len(late) - max(map(late.count, late), default=0)) / KEPT_TRIPS

    def ailment(self, has_neighbours: bool, strictness: float = 1.0) -> Ailment | None:
        """A node in a region is near to somebody, and one with a slow link to nobody.

        `has_neighbours` is false if the zones say that the node is by itself, and so may be far from all.
        """
        theirs = list({trip.peer: trip.vitals for trip in self._recent() if trip.vitals}.values())
        if self.vitals is None or len(theirs) < FEWEST_PEERS:
            return None
        usual = Vitals(*map(statistics.median, zip(*map(msgspec.structs.astuple, theirs), strict=True)))
        distance_s = min(usual.far_s, MOST_DISTANCE_S) if has_neighbours else max(usual.far_s, MOST_DISTANCE_S)
        if self.vitals.near_s > usual.near_s + distance_s + FAR_BY_S / strictness:
            return "link"
        return "loss" if self.vitals.late > 3 * usual.late + MOST_LATE / strictness else None


def core_share() -> float:
    """How much of a core this process gets when it wants one. An idle process cannot tell, so this wants one."""
    started, cpu_s = time.perf_counter(), time.process_time()
    while (used_s := time.process_time() - cpu_s) < SPIN_S:
        hashlib.sha256(_SPUN)  # lets go of the GIL
    return min(used_s / (time.perf_counter() - started), 1.0)


def is_starved(share: float, peers_shares: Sequence[float]) -> bool:
    """When all are starved, none is better."""
    return share < LEAST_CORE and len(peers_shares) >= FEWEST_PEERS and statistics.median_low(peers_shares) > 2 * share
