"""Seats members on a grid whose columns each lie in one zone, so that only a hop along a row leaves a zone."""

from collections import defaultdict, deque
from collections.abc import Collection, Sequence
from typing import NamedTuple

from shoal.runtime.grid import Grid
from shoal.windows.settings import Member

MOST_SPARE = 0.25  # of the members; zones that need more spare seats are too many or too small
MOST_STRETCH = 1.5  # a column's length, against that in a square grid


class ZoneGrid(NamedTuple):
    """Each seat's member, or None for a spare seat that fills up a column, and each column's zone."""

    members: list[str | None]
    zones: list[str]

    @classmethod
    def of(cls, ring: Sequence[Member]) -> "ZoneGrid | None":
        """None for one zone, one row or very many zones. Equal zones that take turns in the ring keep its order."""
        by_zone = defaultdict[str, list[str]](list)
        for member in ring:
            by_zone[member.zone].append(member.name)
        side = Grid.of(len(ring)).width
        if side == len(ring) or not 1 < len(by_zone) <= side * MOST_STRETCH:
            return None
        heights = range(round(side / MOST_STRETCH), round(side * MOST_STRETCH) + 1)
        best = min((cls._filled(by_zone, height) for height in heights), key=cls._cost)
        return best if best.members.count(None) <= MOST_SPARE * len(ring) else None

    @classmethod
    def _filled(cls, by_zone: dict[str, list[str]], height: int) -> "ZoneGrid":
        widths = {zone: -(-len(names) // height) for zone, names in by_zone.items()}
        places = [((column + 0.5) / width, zone) for zone, width in widths.items() for column in range(width)]
        zones = [zone for _, zone in sorted(places, key=lambda place: place[0])]
        waiting = {zone: deque(names) for zone, names in by_zone.items()}
        return cls._trimmed([waiting[zone].popleft() if waiting[zone] else None for zone in zones * height], zones)

    @classmethod
    def _trimmed(cls, members: list[str | None], zones: list[str]) -> "ZoneGrid":
        while members[-1] is None:
            members.pop()
        return cls(members, zones)

    def _cost(self) -> tuple[int, int]:
        """A spare seat is worse than one more link for everyone. Of two shapes, the narrower has fewer long links."""
        return 2 * self.members.count(None) + self.grid.width + len(self.grid.column(0)), self.grid.width

    @property
    def grid(self) -> Grid:
        return Grid(len(self.members), len(self.zones))

    def zone_of(self, seat: int) -> str:
        return self.zones[seat % len(self.zones)]

    def only(self, zones: Collection[str]) -> "ZoneGrid":
        """Without the other zones' columns. Members keep their neighbours, and so their open links."""
        members = [name for seat, name in enumerate(self.members) if self.zone_of(seat) in zones]
        return self._trimmed(members, [zone for zone in self.zones if zone in zones])
