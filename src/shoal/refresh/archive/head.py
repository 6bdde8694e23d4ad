"""The parts of the head, one for each of the lead's jobs. Ranges are named by their end.

They must change in one write, and the stored head is one flat object, so each part extends the one before it.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import FOREVER, Clocks, blaming, is_named
from shoal.identity.twins import TwinLink, TwinLinks
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Window

# With these, the head fits in one write to the ledger, whatever has failed.
MOST_UNSEALED = 20_000
MOST_QUEUED = 4_096
MOST_FAILED = 128
MOST_UNREAD = 256

DEEP_EVERY_S = 900  # a deep search for twins reads the keys of all that is retained, however few slots it is for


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


class VersionNumbers(msgspec.Struct, frozen=True, kw_only=True):
    """Which versions there are. `done` is the newest published range, and `latest` its newest version.

    `skipped` has the first and last of each run of numbers that a restore has passed over.
    A recovery may have lost later versions than those up to `outdated`, so none of those is shown as the latest.
    """

    version: int = 0
    oldest: int = 1
    latest: int = 0
    done: int = 0
    skipped: tuple[tuple[int, int], ...] = ()
    outdated: int = 0

    @property
    def is_latest_in_doubt(self) -> bool:
        return 0 < self.latest <= self.outdated

    def require_latest(self) -> int:
        if self.is_latest_in_doubt:
            raise RetryLater("the cluster has been recovered, and has yet to publish a result since; ask for a version")
        return self.latest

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

    def skipping_to(self, last: int) -> Self:
        """The next version is numbered above `last`."""
        earlier = (each for each in self.skipped if self.oldest <= each[1] and each[0] <= self.version)
        oldest = self.oldest if self.version else last + 1
        return replace(self, oldest=oldest, skipped=(*earlier, (self.version + 1, last)))

    def newest(self, count: int) -> list[int]:
        return [each for run in self.runs for each in run[-count:]][-count:]


class ReissueQueue(VersionNumbers, frozen=True, kw_only=True):
    """Which ranges are to be made again: the `stale` ones now, in order, and the `deferred` after the next refresh.

    The `gapped` ones have missing windows. Of those that do not fit in a list, `overflow` has the first and the last.
    Those that are `awaiting` have left messages out, each until a refresh has reached the time beside it.
    """

    stale: tuple[int, ...] = ()
    deferred: tuple[int, ...] = ()
    gapped: tuple[int, ...] = ()
    failed: tuple[Failure, ...] = ()
    overflow: tuple[int, int] | None = None
    awaiting: tuple[tuple[int, int], ...] = ()

    def failure_of(self, end: int) -> Failure | None:
        return next((failure for failure in self.failed if failure.end == end), None)

    def without(self, end: int) -> Self:
        """With nothing left to do for this range."""
        return replace(
            self,
            stale=tuple(other for other in self.stale if other != end),
            gapped=tuple(other for other in self.gapped if other != end),
            failed=tuple(failure for failure in self.failed if failure.end != end),
        )

    def with_stale(self, ends: Sequence[int]) -> Self:
        stale = list(dict.fromkeys([*ends, *self.stale]))
        return replace(self, stale=tuple(stale[:MOST_QUEUED])).with_overflow(stale[MOST_QUEUED:])

    def with_awaiting(self, end: int, until: int) -> Self:
        """Those whose time has come join the end of the queue."""
        awaiting = sorted({*self.awaiting, *[(end, until)] * bool(until)})
        due = [other for other, time in awaiting if time <= self.done]
        return replace(self.with_stale([*self.stale, *due]), awaiting=tuple(e for e in awaiting if e[1] > self.done))

    def with_deferred(self, end: int) -> Self:
        return replace(self, deferred=tuple(sorted({*self.deferred, end})))

    def with_gap(self, end: int) -> Self:
        gapped = sorted({*self.gapped, end})
        return replace(self, gapped=tuple(gapped[-MOST_QUEUED:])).with_overflow(gapped[:-MOST_QUEUED])

    def with_overflow(self, ends: Sequence[int]) -> Self:
        """These ranges, and any between them, join the queue at the next review."""
        ends = [*ends, *(self.overflow or ())]
        return replace(self, overflow=(min(ends), max(ends)) if ends else None)


class ReviewProgress(ReissueQueue, frozen=True, kw_only=True):
    """How far late records have been looked at: in the windows before `reviewed`, except the `unsealed` ones.

    Of those that do not fit in that list, `unsealed_slots` has the first and the last slot. `held_since` is when the
    floor began to wait for something that could not be read or analysed.

    The windows from `rechecked` up to `reviewed` are looked at again, since a head without it may have missed some.
    """

    reviewed: int = 0
    unsealed: tuple[Window, ...] = ()
    unsealed_slots: tuple[int, int] | None = None
    held_since: int | None = None
    rechecked: int = 0
    late_for_long: int = 0  # the end of the last slot that brought late records of the newest long range


class ClockFindings(ReviewProgress, frozen=True, kw_only=True):
    """`clocks` is the table of wrong clocks that every range and query goes by.

    Unless the head `has_clocks`, the retained ranges are made again to measure them.
    `remeasured` names a range each time that it has changed the table since the last review.

    `links` say where the copies are that lie over a horizon apart. From `unsearched` on, some lane has yet to look.
    Searches have lacked the `unread` windows, which may have twins of any message from `doubted_from` on.
    A deep search is `owed` for the windows between those times. The others' twins are linked if they are
    `searched_apart_s` apart, which is 0 until a search has noted it.
    """

    clocks: Clocks = ()
    has_clocks: bool = msgspec.field(default=False, name="has_voted")
    remeasured: tuple[int, ...] = ()
    links: TwinLinks = ()
    unsearched: int | None = None
    unread: tuple[Window, ...] = ()
    doubted_from: int | None = None
    owed: tuple[int, int] | None = None
    searched_apart_s: int = 0

    @property
    def plain_links(self) -> TwinLinks:
        """As if none took turns."""
        return tuple(each.plain for each in self.links)

    @property
    def links_and_doubts(self) -> TwinLinks:
        """With one that says `clocks_capped` for the ranges whose twins may be in an unread window."""
        return self.links if self.doubted_from is None else (*self.links, TwinLink(self.doubted_from, FOREVER))

    @property
    def owed_now(self) -> tuple[int, int] | None:
        since, until = self.owed or (0, 0)
        return (since, until) if since < (until := min(until, self.reviewed // DEEP_EVERY_S * DEEP_EVERY_S)) else None

    def owing(self, since: int, until: int) -> Self:
        times = since, until, *(self.owed or ())
        return replace(self, owed=(min(times), max(times))) if since < until else self

    def far_clocks(self, horizon_s: int) -> list[FarClock]:
        """Each such relay's latest error, if that was seen in the last two horizons."""
        named = (each for each in blaming(self.clocks) if is_named(each.relay))
        errors = ((each, each.least if each.most < 0 else each.most) for each in named)
        far = (FarClock(each.relay, error, max(each.until, each.until - error)) for each, error in errors)
        recent = (each for each in far if abs(each.error) >= horizon_s and each.seen_at >= self.done - 2 * horizon_s)
        return sorted({each.relay: each for each in sorted(recent, key=lambda each: each.seen_at)}.values())
