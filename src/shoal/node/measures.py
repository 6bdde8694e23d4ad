"""What a node measures of itself, and whether that makes it slow beside its peers. See journal/bad-nodes.md.

Every rule compares it with its peers, so nothing that they share, such as distance or a refresh, counts against it.
"""

import hashlib
import statistics
import time
import timeit
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import astuple

from shoal.node.rpc.segments import Segments

Slowness = Literal["link", "loss", "cpu", "processor", "disk"]

RECENT_TRIPS = 10
KEPT_TRIPS = 60
FEWEST_PEERS = 2
FAR_BY_S = 0.05  # a refresh waits for some 40 round trips, so less than this is not worth a seat
MOST_DISTANCE_S = 0.14  # with the above, just over the 180 ms that are usual between regions
LATE_BY_S = 0.15  # TCP waits 200 ms before it sends a lost packet again
MOST_LATE = 0.1
SPELL_TRIPS, LEAST_SPELLS = 5, 4  # a refresh or a machine's hiccup makes several trips late, but all in a row
KEPT_COUNTS = 12
MOST_RESENT = 0.01  # a seat sends about a hundred packets in a few steps, so this costs a refresh seconds
TIMES_USUAL = 3
LEAST_CORE = 0.6  # Linux leaves a node half beside any number of busy programs from one other session
PEERS_TIMES_MORE = 1.5
SLOW_SYNC_S = 0.5  # a sound disk takes a hundredth of it, and storing one object takes two syncs
SPIN_S = 0.08  # long enough to use up a container's quota of a quarter of each 100 ms, twice
PACE_TRIES = 50
_SPUN = bytes(1 << 17)


class Measures(msgspec.Struct, array_like=True):
    """The round trips to a node's nearest peer and to a far one, and three shares.

    They are of its round trips that are late, of its packets that are sent again, and of a core that it last got.
    """

    near_s: float
    far_s: float
    late: float
    resent: float
    core: float


class Trip(NamedTuple):
    """One round trip to a peer, what the peer said of itself, and how late this node woke up to start it."""

    peer: str
    took_s: float
    measures: Measures | None
    overslept_s: float = 0.0


class Readings:
    """A node's measurements of about the last minute."""

    def __init__(self) -> None:
        self._kept = deque[Trip](maxlen=KEPT_TRIPS)
        self._late = deque[str | None](maxlen=KEPT_TRIPS)  # for each trip, the peer if its answer was late
        self._counts = deque[dict[str, Segments]](maxlen=KEPT_COUNTS)
        self._resent, self._loss_lasts = 0.0, False
        self.core = 1.0
        self.measures: Measures | None = None

    def count(self, segments: dict[str, Segments]) -> None:
        """Loss counts only if it lasts, and without the worst link, since the fault may be that peer's."""
        self._counts.append(segments)
        by_peer = Counter[str]()
        for count in self._counts:
            by_peer.update({peer: each.resent for peer, each in count.items() if each.resent})
        worst = max(by_peer, key=by_peer.__getitem__, default=None)
        resent = [sum(each.resent for peer, each in count.items() if peer != worst) for count in self._counts]
        sent = sum(each.sent for count in self._counts for each in count.values())
        self._resent, self._loss_lasts = sum(resent) / max(sent, 1), sum(map(bool, resent)) >= KEPT_COUNTS // 2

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
            far_s = distances_s[(len(distances_s) - 1) * 3 // 4]
            self.measures = Measures(near_s, far_s, self._late_share(), self._resent, self.core)

    def _recent(self) -> list[Trip]:
        return list(self._kept)[-RECENT_TRIPS:]

    def _late_share(self) -> float:
        """Lateness counts only if it recurs, and without the peer that is late most often, whose fault it may be."""
        late = [peer for peer in self._late if peer]
        marks = (bool(peer) or trip.overslept_s > LATE_BY_S for peer, trip in zip(self._late, self._kept, strict=True))
        if len({turn // SPELL_TRIPS for turn, is_late in enumerate(marks) if is_late}) < LEAST_SPELLS:
            return 0.0
        stalls = sum(trip.overslept_s > LATE_BY_S for trip in self._kept)
        return (stalls + len(late) - max(map(late.count, late), default=0)) / KEPT_TRIPS

    @property
    def usual(self) -> Measures | None:
        """The medians of what peers have lately said of themselves."""
        theirs = {trip.peer: astuple(trip.measures) for trip in self._recent() if trip.measures}.values()
        return Measures(*map(statistics.median, zip(*theirs, strict=True))) if len(theirs) >= FEWEST_PEERS else None

    def slowness(self, has_neighbours: bool, strictness: float) -> Slowness | None:
        """A node in a region is near to somebody, and one with a slow link to nobody.

        `has_neighbours` is false if the zones say that the node is by itself, and so may be far from all.
        """
        if self.measures is None or (usual := self.usual) is None:
            return None
        distance_s = min(usual.far_s, MOST_DISTANCE_S) if has_neighbours else max(usual.far_s, MOST_DISTANCE_S)
        if self.measures.near_s > usual.near_s + distance_s + FAR_BY_S / strictness:
            return "link"
        is_late = self.measures.late > TIMES_USUAL * usual.late + MOST_LATE / strictness
        is_lossy = self._loss_lasts and self.measures.resent > TIMES_USUAL * usual.resent + MOST_RESENT / strictness
        return "loss" if is_late or is_lossy else None


def core_share() -> float:
    """How much of a core this process gets when it wants one. An idle process cannot tell, so this wants one."""
    started, cpu_s = time.perf_counter(), time.process_time()
    while (used_s := time.process_time() - cpu_s) < SPIN_S:
        hashlib.sha256(_SPUN)  # lets go of the GIL
    return min(used_s / (time.perf_counter() - started), 1.0)


def pace_s() -> float:
    """How long this processor takes for a fixed sum. It is the least of many short tries, so load cannot lengthen it.

    Hashing would not do, since some processors have instructions for it.
    """
    return min(timeit.repeat(lambda: sum(range(1000)), repeat=PACE_TRIES, number=1))


def has_slow_processor(own_s: float, peers_paces_s: Sequence[float], strictness: float) -> bool:
    """An older model, or a busy sibling thread, takes up to twice as long."""
    if len(peers_paces_s) < FEWEST_PEERS:
        return False
    return own_s > statistics.median_high(peers_paces_s) * (1 + (TIMES_USUAL - 1) / strictness)


def has_slow_disk(sync_s: float, peers_syncs_s: Sequence[float], strictness: float) -> bool:
    if len(peers_syncs_s) < FEWEST_PEERS:
        return False
    return sync_s > TIMES_USUAL * statistics.median_high(peers_syncs_s) + SLOW_SYNC_S / strictness


def is_starved(share: float, peers_shares: Sequence[float], strictness: float) -> bool:
    """When all are starved, none is better."""
    if share >= LEAST_CORE or len(peers_shares) < FEWEST_PEERS:
        return False
    return statistics.median_low(peers_shares) > share * (1 + (PEERS_TIMES_MORE - 1) / strictness)
