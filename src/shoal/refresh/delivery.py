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
MOST_GAPS = 8
OVERLAP_S = 60.0  # a log vouches for up to so long a silence before its first line

Stretch = tuple[float, float]


class RelayDelivery(msgspec.Struct, frozen=True):
    """A relay is `unknown` if no watermark of it reaches back into the range, and `behind` if it has `gaps`.

    Those are the stretches of the range for which the result may lack its records: they are yet to be delivered, came
    too late for this result, or were lost. `watermark` is the latest time up to which its sender had vouched.
    """

    relay: str
    state: Literal["complete", "behind", "unknown"]
    watermark: float | None = None
    gaps: tuple[Stretch, ...] = ()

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


class Vouched(msgspec.Struct, array_like=True, frozen=True):
    """What is known of one relay. Two nodes' knowledge joins in any order, and any number of times.

    Senders that name no source have vouched for the `spans`. For each slot that took late records of it before their
    sender had vouched for them, `late` has a stretch that holds their times. Release 0.5.0 passes over the `sources`.
    """

    spans: tuple[Stretch, ...] = ()
    late: dict[int, Stretch] = {}
    sources: dict[str, VouchingSource] = {}

    def joined(self, other: "Vouched") -> "Vouched":
        late = dict(self.late)
        for slot, stretch in other.late.items():
            late[slot] = _around(stretch, late.get(slot, stretch))
        while len(late) > MOST_LATE:
            first, second, *_ = sorted(late)
            late[second] = _around(late.pop(first), late[second])
        sources = self.sources | {name: it.joined(self.sources.get(name, it)) for name, it in other.sources.items()}
        sources = {name: sources[name] for name in sorted(sources)[:MOST_SOURCES]}
        return Vouched(tuple(_merged([*self.spans, *other.spans])[-MOST_SPANS:]), late, sources)

    def since(self, oldest: float, first_slot: int) -> "Vouched":
        """Without what ends by the `oldest` time, or the late records of windows before `first_slot`."""
        spans = tuple(span for span in self.spans if span[1] > oldest)
        sources = {name: each for name, each in self.sources.items() if each.last > oldest}
        return Vouched(spans, {slot: stretch for slot, stretch in self.late.items() if slot >= first_slot}, sources)

    @property
    def caveats(self) -> object:
        """What must not be forgotten while the watermarks are known, because the relay would then seem complete."""
        return self.late, {name: each.first for name, each in self.sources.items()}, self._ended()

    def in_slots(self, window_s: int) -> object:
        """Changes whenever the answer may for some range of whole slots."""
        return [(since // window_s, -(-before // window_s)) for _, (since, before) in self.gaps()], self.caveats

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
            if one.ended_at >= one.last or (newest > one.heard_at and self._has_successor(name, one))
        }

    def _has_successor(self, name: str, one: VouchingSource) -> bool:
        """Where feeds run side by side, a new one may be one more. It must be named like this and no other."""
        later = {_kind_of(its) for its, each in self.sources.items() if each.last > one.last and each.follows(one)}
        beside = {_kind_of(its) for its, each in self.sources.items() if later and its != name and each.ran_beside(one)}
        return _kind_of(name) in later - beside if beside else bool(later)

    def _all_spans(self) -> list[Stretch]:
        return _merged([*self.spans, *(span for each in self.sources.values() for span in each.spans)])

    def delivery(self, relay: str, start: int, end: int, first_unread: float, missed_to: int = 0) -> RelayDelivery:
        if not (spans := self._all_spans()) or spans[0][0] >= end:
            return RelayDelivery(relay, "unknown")
        lacking = [gap for _, gap in self.gaps()]
        watermark = min((since for since, before in lacking if before == NEVER), default=spans[-1][1])
        lacking += (stretch for slot, stretch in self.late.items() if slot >= first_unread)
        gaps = _merged((max(since, start), min(before, end)) for since, before in [*lacking, (start, missed_to)])
        if gaps[MOST_GAPS:]:
            gaps[MOST_GAPS - 1 :] = [_around(gaps[MOST_GAPS - 1], gaps[-1])]
        return RelayDelivery(relay, "behind" if gaps else "complete", watermark, tuple(gaps))


def deliveries(
    known: Mapping[str, Vouched], start: int, end: int, first_unread: float, missed_to: int
) -> list[RelayDelivery]:
    """Of the relays that are not unknown, for a result that read no window from the slot `first_unread` on.

    Its last missing window ends at `missed_to`, and may hold any relay's records of any earlier time.
    """
    each = (vouched.delivery(relay, start, end, first_unread, missed_to) for relay, vouched in known.items())
    return [delivery for delivery in each if delivery.state != "unknown"]


def with_unknown(listed: Iterable[RelayDelivery], relays: Iterable[str]) -> list[RelayDelivery]:
    """With a row for each of these relays too, in order of name."""
    rows = {relay: RelayDelivery(relay, "unknown") for relay in relays} | {each.relay: each for each in listed}
    return [rows[relay] for relay in sorted(rows)]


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
