"""What a lane tells of its matches: counts, and the few messages that may be on the page. Tallies add up. No I/O."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from operator import attrgetter
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.records.facts import Facts
from shoal.records.record import Message, stable_hash

K = TypeVar("K", int, str)

CHARACTERS_AN_ENTRY, LEAST_CHARACTERS = 4096, 2 << 20  # a side ends early once it has so much text


class PagePlace(NamedTuple):
    """Puts messages in order. Those of one time go by their ids, and a shorter id is first, as a smaller number is."""

    ts: float
    id_length: int = 0
    id: str = ""
    tie: int = 0

    @classmethod
    def of(cls, each: Message) -> "PagePlace":
        return cls(each.ts, len(each.id), each.id, stable_hash(repr((each.user, each.room, each.text))))

    @classmethod
    def parse(cls, cursor: str) -> "PagePlace":
        """Raises ValueError."""
        ts, tie, spelt = cursor.split("_")
        return cls(float(ts), len(id_ := bytes.fromhex(spelt).decode()), id_, int(tie, 16) % 2**64)

    @property
    def cursor(self) -> str:
        """It is safe in a URL and in a shell, whatever the id."""
        return f"{self.ts!r}_{self.tie:x}_{self.id.encode().hex()}"


class NameInUse(NamedTuple):
    """Whoever held the name `at` that time, as they did throughout its `spell`. With none, the name is their own."""

    name: str
    spell: str = ""
    at: float = 0.0


class PageEntry(msgspec.Struct, array_like=True):
    message: Message
    key: int
    speaker: NameInUse
    facts: Facts = Facts()  # of all its copies

    @property
    def place(self) -> PagePlace:
        return PagePlace.of(self.message)


class PageSide(msgspec.Struct, array_like=True):
    """Every match on one side of a place, nearest first, as far as the `edge`. Without one, there are no others."""

    entries: list[PageEntry] = []
    edge: PagePlace | None = None

    @classmethod
    def merged(cls, parts: Sequence["PageSide"], most: int, *, is_back: bool) -> "PageSide":
        entries = sorted((each for part in parts for each in part.entries), key=attrgetter("place"), reverse=is_back)
        room = max(most * CHARACTERS_AN_ENTRY, LEAST_CHARACTERS)
        most = min(most, bisect_left(list(accumulate(len(each.message.text) for each in entries)), room) + 1)
        edges = [part.edge for part in parts if part.edge] + ([entries[most - 1].place] if len(entries) > most else [])
        if not edges:
            return cls(entries)
        edge = max(edges) if is_back else min(edges)
        return cls([e for e in entries[:most] if (e.place >= edge if is_back else e.place <= edge)], edge)

    def without(self, parts: Iterable["PageSide"]) -> "PageSide":
        gone = {each.place for part in parts for each in part.entries}
        return PageSide([each for each in self.entries if each.place not in gone], self.edge)

    def lacks(self, wanted: int, enough_characters: float = math.inf) -> bool:
        is_full = sum(len(each.message.text) for each in self.entries) >= enough_characters
        return self.edge is not None and len(self.entries) < wanted and not is_full


class MatchTally(msgspec.Struct, array_like=True):
    """`bins` counts by each bin's start. The `unsure` keys have messages that other lanes' aliases may make one.

    The bins are at least `bin_s` wide, even if narrower ones were asked for.
    """

    bins: dict[int, int] = {}
    speakers: list[tuple[NameInUse, int]] = []
    rooms: dict[str, int] = {}
    nicks: dict[str, int] = {}
    before: PageSide = msgspec.field(default_factory=PageSide)
    after: PageSide = msgspec.field(default_factory=PageSide)
    unsure: list[int] = []
    is_capped: bool = False
    bin_s: int = 1

    @classmethod
    def merged(cls, parts: Sequence["MatchTally"], pages: tuple[int, int]) -> "MatchTally":
        speakers, times = Counter[tuple[str, str]](), dict[tuple[str, str], NameInUse]()
        for speaker, count in (each for part in parts for each in part.speakers):
            times[spell := speaker[:2]] = speaker
            speakers[spell] += count
        bin_s = max((part.bin_s for part in parts), default=1)
        return cls(
            _added(part.bins if part.bin_s == bin_s else _widened(part.bins, bin_s) for part in parts),
            [(times[spell], count) for spell, count in speakers.items() if count > 0],
            _added(part.rooms for part in parts),
            _added(part.nicks for part in parts),
            PageSide.merged([part.before for part in parts], pages[0], is_back=True),
            PageSide.merged([part.after for part in parts], pages[1], is_back=False),
            [key for part in parts for key in part.unsure],
            any(part.is_capped for part in parts),
            bin_s,
        )

    def negated(self) -> "MatchTally":
        """What takes these counts out of a sum."""
        speakers = [(speaker, -count) for speaker, count in self.speakers]
        return MatchTally(_negated(self.bins), speakers, _negated(self.rooms), _negated(self.nicks))

    def capped(self, most: int) -> "MatchTally":
        """With only so many of the busiest."""
        if max(map(len, (self.speakers, self.rooms, self.nicks))) <= most:
            return self
        speakers = sorted(self.speakers, key=lambda each: (-each[1], each[0]))[:most]
        rooms, nicks = busiest(self.rooms, most), busiest(self.nicks, most)
        return replace(self, speakers=speakers, rooms=rooms, nicks=nicks, is_capped=True)


def busiest(counts: Mapping[str, int], most: int) -> dict[str, int]:
    return dict(sorted(counts.items(), key=lambda each: (-each[1], each[0]))[:most])


def _added(parts: Iterable[Mapping[K, int]]) -> dict[K, int]:
    whole = Counter[K]()
    for part in parts:
        whole.update(part)
    return dict(+whole)


def _widened(bins: Mapping[int, int], bin_s: int) -> dict[int, int]:
    wide = Counter[int]()
    for start, count in bins.items():
        wide[start // bin_s * bin_s] += count
    return wide


def _negated(counts: Mapping[K, int]) -> dict[K, int]:
    return {key: -count for key, count in counts.items()}
