"""What is stored of results: the ledger's head, a pointer for each version, and the object that it points to."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import Clocks, blaming, is_named
from shoal.identity.twins import TwinLinks
from shoal.windows.seal.seals import Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy

HEAD = "head"

# With these, a head and a pointer fit in one write to the ledger, whatever has failed.
MOST_UNSEALED = 20_000
MOST_QUEUED = 4_096
MOST_FAILED = 128
MOST_MISSING = 256


class Failure(msgspec.Struct, frozen=True):
    """A range whose last analysis failed. It is tried again once a refresh has reached `retry_at`."""

    end: int
    reason: str
    casualties: tuple[str, ...]  # the format has it, but nothing is listed in it any more
    tries: int
    retry_at: int


class FarClock(NamedTuple):
    """A relay that was `error` seconds ahead, which is a horizon or more either way, until `seen_at` by any clock."""

    relay: str
    error: int
    seen_at: int


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """Only the lead changes it, by compare-and-swap, so a lead that has been replaced can publish nothing.

    Ranges are named by their end. `done` is the newest published, and `latest` its newest version. Late records in
    windows before `reviewed` have been looked at, except in the `unsealed` ones. `stale` ranges are due to be made
    again now, in that order, and `deferred` ones after the next refresh; `gapped` ones have missing windows.

    What does not fit in a list is kept as its first and last, and everything between those is gone through:
    `unsealed_slots` for windows, and `overflow` for ranges. `held_since` is when the floor began to wait for something
    that could not be read or analysed.

    Release 0.1.0 passed over some late records, so `reviewed` alone is not trusted. Windows from `rechecked` up to it
    are looked at again.

    `skipped` has the first and last of each run of numbers that a restore has passed over, from format level 4 on.

    `clocks` is the table of wrong clocks that every range and query goes by. Releases up to 0.3.0 keep none, so unless
    the head `has_clocks`, the retained ranges are made again to measure them. `remeasured` names a range each time
    that it has changed the table since the last review.

    `links` say where the copies are that lie over a horizon apart. From `unsearched` on, some lane has yet to look.
    """

    format: Literal[1] = 1
    lead: str = ""
    term: int = 0
    claimed_for: int = 0
    version: int = 0
    oldest: int = 1
    latest: int = 0
    done: int = 0
    reviewed: int = 0
    unsealed: tuple[Window, ...] = ()
    stale: tuple[int, ...] = ()
    deferred: tuple[int, ...] = ()
    gapped: tuple[int, ...] = ()
    failed: tuple[Failure, ...] = ()
    unsealed_slots: tuple[int, int] | None = None
    overflow: tuple[int, int] | None = None
    held_since: int | None = None
    rechecked: int = 0
    skipped: tuple[tuple[int, int], ...] = ()
    clocks: Clocks = ()
    has_clocks: bool = msgspec.field(default=False, name="has_voted")
    remeasured: tuple[int, ...] = ()
    links: TwinLinks = ()
    unsearched: int | None = None

    def number_after(self, version: int) -> int:
        return next((last for first, last in self.skipped if first <= version + 1 <= last), version) + 1

    @property
    def runs(self) -> list[range]:
        """The retained versions, as runs of consecutive numbers."""
        edges = [self.oldest - 1, *(edge for skip in self.skipped for edge in skip), self.version + 1]
        runs = zip(edges[::2], edges[1::2], strict=True)
        return [range(max(after + 1, self.oldest), min(stop, edges[-1])) for after, stop in runs]

    @property
    def versions(self) -> list[int]:
        """The retained ones, in order."""
        return self.versions_from(self.oldest)

    def versions_from(self, first: int) -> list[int]:
        return [each for run in self.runs for each in range(max(run.start, first), run.stop)]

    def skipping_to(self, last: int) -> "Head":
        """The next version is numbered above `last`."""
        earlier = (each for each in self.skipped if self.oldest < each[0] <= self.version)
        oldest = self.oldest if self.version else last + 1
        return replace(self, oldest=oldest, skipped=(*earlier, (self.version + 1, last)))

    def far_clocks(self, horizon_s: int) -> list[FarClock]:
        """Each such relay's latest error, if that was seen in the last two horizons."""
        named = (each for each in blaming(self.clocks) if is_named(each.relay))
        errors = ((each, each.least if each.most < 0 else each.most) for each in named)
        far = (FarClock(each.relay, error, max(each.until, each.until - error)) for each, error in errors)
        recent = (each for each in far if abs(each.error) >= horizon_s and each.seen_at >= self.done - 2 * horizon_s)
        return sorted({each.relay: each for each in sorted(recent, key=lambda each: each.seen_at)}.values())

    def failure_of(self, end: int) -> Failure | None:
        return next((failure for failure in self.failed if failure.end == end), None)

    def without(self, end: int) -> "Head":
        """With nothing left to do for this range."""
        return replace(
            self,
            stale=tuple(other for other in self.stale if other != end),
            gapped=tuple(other for other in self.gapped if other != end),
            failed=tuple(failure for failure in self.failed if failure.end != end),
        )

    def with_stale(self, ends: Sequence[int]) -> "Head":
        stale = list(dict.fromkeys([*ends, *self.stale]))
        return replace(self, stale=tuple(stale[:MOST_QUEUED])).with_overflow(stale[MOST_QUEUED:])

    def with_deferred(self, end: int) -> "Head":
        return replace(self, deferred=tuple(sorted({*self.deferred, end})))

    def with_gap(self, end: int) -> "Head":
        gapped = sorted({*self.gapped, end})
        return replace(self, gapped=tuple(gapped[-MOST_QUEUED:])).with_overflow(gapped[:-MOST_QUEUED])

    def with_overflow(self, ends: Sequence[int]) -> "Head":
        """These ranges, and any between them, join the queue at the next review."""
        ends = [*ends, *(self.overflow or ())]
        return replace(self, overflow=(min(ends), max(ends)) if ends else None)


class Pointer(Stored, frozen=True, kw_only=True):
    """`missing` includes the windows before the range whose aliases could not be read.

    It lists only the newest. `more_missing` counts the rest, which the result itself lists.
    """

    version: int
    start: int
    end: int
    read_through: int
    digest: str
    signature: str
    missing: tuple[Window, ...] = ()
    more_missing: int = 0
    failure: str | None = None

    @property
    def key(self) -> str:
        return pointer_key(self.version)

    @property
    def serial(self) -> int:
        return self.version

    @property
    def copies(self) -> list[Copy]:
        return [Copy("result", self.lane, self.version, self.digest)]


class Published(msgspec.Struct):
    """The stored object. The result stays encoded, since most readers only pass it on."""

    format: Literal[1]
    result: msgspec.Raw
    memory: msgspec.Raw


def pointer_key(version: int) -> str:
    return f"result/{version:012}"


def range_key(end: int) -> str:
    return f"range/{max(end, 0):012}"
