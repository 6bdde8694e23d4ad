"""Who is in the cluster, and which three nodes crew each lane."""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cached_property
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from shoal.runtime.grid import Grid
from shoal.windows.seating import ZoneGrid
from shoal.windows.settings import CREW_SIZE, QUORUM, Member, Window

MOST_SHARES = 4  # times an even share of the copies, that a small zone's nodes may be given
MOST_SHARES_UNNAMED = 2  # where they name no zone beside two named ones, and so may well be in one of those


class Roster(msgspec.Struct, frozen=True):
    """Members in ring order, and the member that each lane's crew starts from.

    `arrivals` repeats a name for each time that it was added or moved, so that a process can tell that its name has
    been elsewhere even after it has come back. Unless it `spans_zones`, a crew is three neighbours in the ring.
    Unless it `spans_small_zones`, the smaller of two named zones is held to the limit for nodes that name none.
    """

    members: tuple[Member, ...]
    homes: tuple[str, ...]
    draining: tuple[str, ...] = ()
    arrivals: tuple[str, ...] = ()
    spans_zones: bool = False
    spans_small_zones: bool = False

    @classmethod
    def founded(cls, founders: Sequence[Member], lanes: int) -> "Roster":
        ring = tuple(zones_in_turn(founders))
        return cls(ring, tuple(ring[lane % len(ring)].name for lane in range(lanes)))

    def spanning_zones(self) -> "Roster":
        """With crews chosen by zone, if any nodes share one."""
        zones = {zone_key(member) for member in self.members}
        if len(zones) == len(self.members):
            return self
        return replace(self, spans_zones=True, spans_small_zones=True)

    def joined_by(self, member: Member) -> "Roster":
        """A known name moves to its new address. A new one takes a share of the lanes, or gets a lane of its own."""
        members = {known.name: known for known in self.members} | {member.name: member}
        homes = list(self.homes)
        while (busiest := Counter(homes).most_common(1)[0])[1] > homes.count(member.name) + 1:
            homes[homes.index(busiest[0])] = member.name
        draining = tuple(name for name in self.draining if name != member.name)
        stays = any((known.name, known.url) == (member.name, member.url) for known in self.members)
        arrivals = self.arrivals if stays else (*self.arrivals, member.name)
        ring = list(members.values())
        if len(ring) > len(self.members):  # a new order makes repair move many copies, so it must spread them better
            ring = min(ring, zones_in_turn(ring), key=_crew_mates_in_one_zone)
        joined = replace(self, members=tuple(ring), homes=tuple(homes), draining=draining, arrivals=arrivals)
        return joined.with_a_lane_each()

    def with_a_lane_each(self) -> "Roster":
        """Adds a lane for each staying member that is home to none. No lane is ever taken away."""
        settled = {*self.homes, *self.draining}
        return replace(self, homes=(*self.homes, *(each.name for each in self.members if each.name not in settled)))

    def drained_of(self, name: str) -> "Roster":
        draining = tuple(sorted({*self.draining, name}))
        staying = [member.name for member in self.members if member.name not in draining]
        if len(staying) < CREW_SIZE:
            raise ValueError(f"draining {name} would leave fewer than {CREW_SIZE} nodes; add one first")
        homes = list(self.homes)
        while name in homes:
            homes[homes.index(name)] = min(staying, key=homes.count)
        return replace(self, homes=tuple(homes), draining=draining)

    def left_by(self, name: str) -> "Roster":
        members = tuple(member for member in self.members if member.name != name)
        return replace(self, members=members, draining=tuple(other for other in self.draining if other != name))


def zone_key(member: Member) -> tuple[str, str]:
    """A node that names no zone shares one with nobody."""
    return member.zone, "" if member.zone else member.name


def zones_to_span(members: Sequence[Member], with_small: bool = True) -> int:
    """Three, unless there are fewer, or the nodes outside the largest are too few to take a copy of everything."""
    sizes = sorted(Counter(map(zone_key, members)).values(), reverse=True)
    has_two_named = len({member.zone for member in members} - {""}) == 2

    def is_bearable(zones: int) -> bool:
        """Outside the `large` largest zones, the nodes share all but `large` of the copies that are kept apart."""
        most_shares = MOST_SHARES_UNNAMED if has_two_named and (zones > 2 or not with_small) else MOST_SHARES
        outside = ((zones - large, sum(sizes[large:])) for large in range(1, zones))
        return all(copies * len(members) <= most_shares * CREW_SIZE * nodes for copies, nodes in outside)

    return next(filter(is_bearable, range(min(len(sizes), CREW_SIZE), 0, -1)), 0)


def too_few_zones(members: Sequence[Member]) -> str | None:
    """Why these nodes cannot keep a message's copies in different zones, if they cannot."""
    if (zones := zones_to_span(members)) >= min(len(members), CREW_SIZE):
        return None
    where = "one zone" if zones == 1 else "two zones"
    nearly = "nearly all " if len(set(map(zone_key, members))) > zones else ""
    return f"the nodes are {nearly}in only {where}, so losing a zone can lose messages"


def zones_in_turn(members: Sequence[Member]) -> list[Member]:
    """An order for the ring in which neighbours are in different zones."""
    sizes, seen, place = Counter(member.zone for member in members), Counter[str](), {}
    for member in members:
        place[member.name] = (seen[member.zone] + 0.5) / sizes[member.zone], member.zone
        seen[member.zone] += 1
    return sorted(members, key=lambda member: place[member.name])


def _crew_mates_in_one_zone(ring: Sequence[Member]) -> int:
    zones = [member.zone for member in (*ring, *ring[: CREW_SIZE - 1])]
    crews = (zones[first : first + CREW_SIZE] for first in range(len(ring)))
    return sum(one == other for crew in crews for one, other in itertools.combinations(crew, 2))


class Placement:
    """The crews that a roster gives while some nodes are away."""

    def __init__(self, roster: Roster, away: Sequence[str]) -> None:
        self.roster = roster
        self.names = [member.name for member in roster.members]
        self.seats = {name: seat for seat, name in enumerate(self.names)}
        self._zones = {member.name: zone_key(member) for member in roster.members}
        passed_over = {*away, *roster.draining}
        present = [member for member in roster.members if member.name not in passed_over]
        self._zones_to_span = zones_to_span(present, roster.spans_small_zones)
        by_home = {home: self._crew_from(home, passed_over) for home in roster.homes}
        self.crews = [by_home[home] for home in roster.homes]

    @cached_property
    def by_zone(self) -> ZoneGrid | None:
        return ZoneGrid.of(self.roster.members)

    @cached_property
    def grid(self) -> Grid:
        """Seats are in ring order. With equal zones, the right width is enough to keep each column in one."""
        return self.by_zone.grid if self.by_zone and self.by_zone.members == self.names else Grid.of(len(self.names))

    @cached_property
    def machine_of(self) -> dict[str, object]:
        """Equal for nodes that may share a clock. A zone may be one machine, but it takes three to outvote one."""
        hosts = {member: urlsplit(member.url).hostname or member.url for member in self.roster.members}
        by_zone: dict[str, object] = {member.name: member.zone or host for member, host in hosts.items()}
        if len(set(by_zone.values())) >= CREW_SIZE:
            return by_zone
        return {member.name: (member.zone, host) for member, host in hosts.items()}

    @cached_property
    def machine_count(self) -> int:
        return len(set(self.machine_of.values()))

    def usual_crew(self, lane: int) -> tuple[str, ...]:
        """Its crew when nobody is away."""
        return self._usual.crews[lane]

    @cached_property
    def _usual(self) -> "Placement":
        return Placement(self.roster, ())

    def is_crowded(self, lane: int) -> bool:
        """Whether two of its crew share a zone."""
        return len({self._zones[name] for name in self.crews[lane]}) < len(self.crews[lane])

    def ring_from(self, name: str) -> Iterator[str]:
        """From the first seat, for a node that has just left."""
        seat = self.seats.get(name, 0)
        return (self.names[(seat + step) % len(self.names)] for step in range(len(self.names)))

    def peers_of(self, name: str) -> list[str]:
        """Those that a node works with, whoever is away: its peers on the grid, and two on either side in the ring."""
        if (seat := self.seats.get(name)) is None:
            return []
        around = ((seat + step) % len(self.names) for step in range(1 - CREW_SIZE, CREW_SIZE))
        seats = {*self.grid.peers(seat), *around} - {seat}
        return [self.names[other] for other in sorted(seats)]

    def _crew_from(self, home: str, passed_over: set[str]) -> tuple[str, ...]:
        """A crew is never short, because that would lower its quorum: nodes that are away fill it."""
        present: Iterator[str] = (name for name in self.ring_from(home) if name not in passed_over)
        absent = (name for name in self.ring_from(home) if name in passed_over and name not in self.roster.draining)
        if self.roster.spans_zones:
            present = self._new_zones_first(present)
        return tuple(itertools.islice(itertools.chain(present, absent), CREW_SIZE))

    def _new_zones_first(self, names: Iterator[str]) -> Iterator[str]:
        """The first node of each of enough zones, and then the others, both in the order given."""
        seen, others = set[tuple[str, str]](), list[str]()
        while len(seen) < self._zones_to_span:
            if self._zones[name := next(names)] in seen:
                others.append(name)
            else:
                seen.add(self._zones[name])
                yield name
        yield from itertools.chain(others, names)

    def owners(self, window: Window) -> tuple[str, ...]:
        """The window's owner, then those who take over from it."""
        crew = self.crews[window.lane]
        turn = window.slot % len(crew)
        return crew[turn:] + crew[:turn]

    def lanes_of(self, name: str) -> list[int]:
        return [lane for lane, crew in enumerate(self.crews) if name in crew]


def quorum(crew: Sequence[str]) -> int:
    """Two, except in a cluster of one node."""
    return min(QUORUM, len(crew))
