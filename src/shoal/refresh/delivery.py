"""Whether a result has all of each relay's records, going by what senders have vouched for. No I/O."""

import re
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from typing import Literal

import msgspec

from shoal.records.watermark import NEVER, label_of

MOST_SPANS = 32  # of each relay; the oldest go, which can only make a relay seem behind
MOST_LATE = 256
MOST_SOURCES = 1024  # of each relay; one that has so many is never complete, since more are not kept
MOST_ENDED = 32  # expired sources of each relay; a node that missed their end must not bring them back
MOST_GAPS = 8
MOST_COUNTERS = 1024  # of each relay's rejected lines; older slots then keep only their totals
OVERLAP_S = 60.0  # a log vouches for up to so long a silence before its first line

Stretch = tuple[float, float]


class RelayDelivery(msgspec.Struct, frozen=True):
    """A relay is `unknown` if no watermark of it reaches back into the range, and `behind` if it has `gaps`.

    Those are the stretches of the range for which the result may lack its records: they are yet to be delivered, came
    too late for this result, or were lost. `watermark` is the latest time up to which its sender had vouched.
    So many of its lines of the range's slots were rejected as `over_quota`, and those slots are among the gaps.
    """

    relay: str
    state: Literal["complete", "behind", "unknown"]
    watermark: float | None = None
    gaps: tuple[Stretch, ...] = ()
    over_quota: int = 0

    @property
    def lacking_s(self) -> float:
        return sum(before - since for since, before in self.gaps)


class VouchingSource(msgspec.Struct, array_like=True, frozen=True):
    """A log or a listener of a relay. Its watermarks reach from `first` to `last`, and vouch for the `spans`.

    By the wall clock, its feed `started` and was last `heard_at`. It was said to have no record after `ended_at`.
    """

    spans: tuple[Stretch, ...]
    first: float
    last: float
    started: float = NEVER
    heard_at: float = 0.0
    ended_at: float = -1.0

    @property
    def was_ended(self) -> bool:
        return self.ended_at >= self.last

    def joined(self, other: "VouchingSource") -> "VouchingSource":
        return VouchingSource(
            tuple(_merged([*self.spans, *other.spans])[-MOST_SPANS:]),
            min(self.first, other.first),
            max(self.last, other.last),
            min(self.started, other.started),
            max(self.heard_at, other.heard_at),
            max(self.ended_at, other.ended_at),
        )

    def ran_beside(self, other: "VouchingSource") -> bool:
        return self.started <= other.heard_at and other.started <= self.heard_at

    def follows(self, other: "VouchingSource") -> bool:
        """Whether it has taken the other's place: neither their feeds nor their lines were there at once."""
        is_later = other.heard_at < self.started < NEVER
        return is_later and bool(self.spans) and self.spans[0][0] >= other.last - OVERLAP_S


class OverQuota(msgspec.Struct, array_like=True, frozen=True):
    """A relay's lines of one slot that were rejected for want of room. Each run of a node has its own counter."""

    stretch: Stretch
    counters: dict[str, int]
    at_least: int = 0

    @property
    def lines(self) -> int:
        return max(sum(self.counters.values()), self.at_least)

    def joined(self, other: "OverQuota") -> "OverQuota":
        higher = {run: max(lines, self.counters.get(run, 0)) for run, lines in other.counters.items()}
        return OverQuota(self.stretch, self.counters | higher, max(self.at_least, other.at_least))


class Vouched(msgspec.Struct, array_like=True, frozen=True):
    """What is known of one relay. Two nodes' knowledge joins in any order, and any number of times.

    Senders that name no source have vouched for the `spans`. For each slot that took late records of it before their
    sender had vouched for them, `late` has a stretch that holds their times.
    """

    spans: tuple[Stretch, ...] = ()
    late: dict[int, Stretch] = {}
    sources: dict[str, VouchingSource] = {}
    over_quota: dict[int, OverQuota] = {}
    """By the slot of the lines' own times."""

    def joined(self, other: "Vouched") -> "Vouched":
        late = dict(self.late)
        for slot, stretch in other.late.items():
            late[slot] = _around(stretch, late.get(slot, stretch))
        while len(late) > MOST_LATE:
            first, second, *_ = sorted(late)
            late[second] = _around(late.pop(first), late[second])
        sources = self.sources | {name: it.joined(self.sources.get(name, it)) for name, it in other.sources.items()}
        sources = {name: sources[name] for name in sorted(sources)[:MOST_SOURCES]}
        spans = tuple(_merged([*self.spans, *other.spans])[-MOST_SPANS:])
        return Vouched(spans, late, sources, _both(self.over_quota, other.over_quota))

    def since(self, oldest: float, first_slot: int) -> "Vouched":
        """Without what ends by the `oldest` time, or the late records of windows before `first_slot`.

        A source that has not ended stays, however long its feed has been stopped. Of the ended ones, those that an
        admin ended go last, since no later source would end them again if they came back.
        """
        spans = tuple(span for span in self.spans if span[1] > oldest)
        ended = ((self.sources[name], name) for name in self._ended())
        expired = sorted((each.was_ended, each.last, name) for each, name in ended if each.last <= oldest)
        dropped = {name for *_, name in expired[:-MOST_ENDED]}
        sources = {name: each for name, each in self.sources.items() if name not in dropped}
        late = {slot: stretch for slot, stretch in self.late.items() if slot >= first_slot}
        over_quota = {slot: each for slot, each in self.over_quota.items() if each.stretch[1] > oldest}
        return Vouched(spans, late, sources, over_quota)

    def has_watermark_after(self, oldest: float) -> bool:
        return any(span[1] > oldest for span in self.spans) or any(it.last > oldest for it in self.sources.values())

    @property
    def notes(self) -> "Vouched":
        """Without the watermarks, so that it cannot make the relay seem complete."""
        sources = {name: msgspec.structs.replace(each, spans=()) for name, each in self.sources.items()}
        return Vouched((), self.late, sources, self.over_quota)

    @property
    def caveats(self) -> object:
        """What must not be forgotten while the watermarks are known, because the relay would then seem complete."""
        return self.late, {name: each.first for name, each in self.sources.items()}, self._ended(), {*self.over_quota}

    def in_slots(self, window_s: int) -> object:
        """Changes whenever the answer may for some range of whole slots."""
        gaps = [(since // window_s, -(-before // window_s)) for _, (since, before) in self.gaps()]
        return gaps, self.caveats, self.over_quota

    def gaps(self) -> Iterator[tuple[str, Stretch]]:
        """Those that nobody has vouched for, under no name, and those of each source in the time that it counts for.

        A source whose feed has stopped still counts, since its lines may be waiting, until another takes its place.
        """
        yield from (("", gap) for gap in _outside(self._all_spans(), 0.0, NEVER))
        if len(self.sources) >= MOST_SOURCES:
            yield "", (0.0, NEVER)
        ended = self._ended()
        for name, source in self.sources.items():
            began = source.spans[0][0] if source.spans else source.last
            sent_before = [(since, min(before, began)) for since, before in self.spans]
            end = source.last if name in ended else NEVER
            yield from ((name, gap) for gap in _outside([*source.spans, *sent_before], source.first, end))

    def _ended(self) -> set[str]:
        newest = max((each.started for each in self.sources.values()), default=0.0)
        return {
            name
            for name, one in self.sources.items()
            if one.was_ended or (newest > one.heard_at and self._has_successor(name, one))
        }

    def _has_successor(self, name: str, one: VouchingSource) -> bool:
        """A new feed may be one more. It must be named like this one, and like none that ran beside it."""
        alike = [each for its, each in self.sources.items() if its != name and _kind_of(its) == _kind_of(name)]
        is_followed = any(each.last > one.last and each.follows(one) for each in alike)
        return is_followed and not any(each.ran_beside(one) for each in alike)

    def _all_spans(self) -> list[Stretch]:
        return _merged([*self.spans, *(span for each in self.sources.values() for span in each.spans)])

    def delivery(self, relay: str, start: int, end: int, first_unread: float, missed_to: int = 0) -> RelayDelivery:
        rejected = [each for each in self.over_quota.values() if each.stretch[0] < end and start < each.stretch[1]]
        over_quota = sum(each.lines for each in rejected)
        if not (spans := self._all_spans()) or spans[0][0] >= end:
            return RelayDelivery(relay, "unknown", over_quota=over_quota)
        lacking = [gap for _, gap in self.gaps()]
        watermark = min((since for since, before in lacking if before == NEVER), default=spans[-1][1])
        lacking += (stretch for slot, stretch in self.late.items() if slot >= first_unread)
        lacking += (each.stretch for each in rejected)
        gaps = _merged((max(since, start), min(before, end)) for since, before in [*lacking, (start, missed_to)])
        if gaps[MOST_GAPS:]:
            gaps[MOST_GAPS - 1 :] = [_around(gaps[MOST_GAPS - 1], gaps[-1])]
        return RelayDelivery(relay, "behind" if gaps else "complete", watermark, tuple(gaps), over_quota)


def deliveries(
    known: Mapping[str, Vouched], start: int, end: int, first_unread: float, missed_to: int
) -> list[RelayDelivery]:
    """Of the relays of which something is known, for a result that read no window from the slot `first_unread` on.

    Its last missing window ends at `missed_to`, and may hold any relay's records of any earlier time.
    """
    each = (vouched.delivery(relay, start, end, first_unread, missed_to) for relay, vouched in known.items())
    return [delivery for delivery in each if delivery.state != "unknown" or delivery.over_quota]


def with_unknown(listed: Iterable[RelayDelivery], relays: Iterable[str]) -> list[RelayDelivery]:
    """With a row for each of these relays too, in order of name."""
    rows = {relay: RelayDelivery(relay, "unknown") for relay in relays} | {each.relay: each for each in listed}
    return [rows[relay] for relay in sorted(rows)]


def _both(ours: dict[int, OverQuota], theirs: dict[int, OverQuota]) -> dict[int, OverQuota]:
    both, counters = ours | {slot: each.joined(ours.get(slot, each)) for slot, each in theirs.items()}, 0
    for slot in sorted(both, reverse=True):
        if (counters := counters + len(both[slot].counters)) > MOST_COUNTERS:
            both[slot] = OverQuota(both[slot].stretch, {}, both[slot].lines)
    return both


@lru_cache(MOST_SOURCES)
def _kind_of(source: str) -> str:
    """Logs whose names differ only by a date or a number are of one kind."""
    return re.sub(r"\d+", "0", label_of(source))


def _outside(spans: Iterable[Stretch], start: float, end: float) -> list[Stretch]:
    edges = [start, *(edge for span in _merged(spans) for edge in span), end]
    return _merged((max(since, start), min(before, end)) for since, before in zip(edges[::2], edges[1::2], strict=True))


def _around(one: Stretch, other: Stretch) -> Stretch:
    return min(one[0], other[0]), max(one[1], other[1])


def _merged(stretches: Iterable[Stretch]) -> list[Stretch]:
    """In order, with those that touch as one, and none that is empty."""
    merged = list[Stretch]()
    for stretch in sorted(each for each in stretches if each[0] < each[1]):
        if merged and stretch[0] <= merged[-1][1]:
            merged[-1] = _around(merged[-1], stretch)
        else:
            merged.append(stretch)
    return merged
