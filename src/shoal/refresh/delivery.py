"""Whether a result has all of each relay's records, going by what senders have vouched for. No I/O."""

from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec

MOST_SPANS = 32  # of each relay; the oldest go, which can only make a relay seem behind
MOST_LATE = 256
MOST_GAPS = 8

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


class Vouched(msgspec.Struct, array_like=True, frozen=True):
    """What is known of one relay. Two nodes' knowledge joins in any order, and any number of times.

    Its sender has vouched for the `spans`. For each slot that took late records of it before their sender had vouched
    for them, `late` has a stretch that holds their times.
    """

    spans: tuple[Stretch, ...] = ()
    late: dict[int, Stretch] = {}

    def joined(self, other: "Vouched") -> "Vouched":
        late = dict(self.late)
        for slot, stretch in other.late.items():
            late[slot] = _around(stretch, late.get(slot, stretch))
        while len(late) > MOST_LATE:
            first, second, *_ = sorted(late)
            late[second] = _around(late.pop(first), late[second])
        return Vouched(tuple(_merged([*self.spans, *other.spans])[-MOST_SPANS:]), late)

    def since(self, oldest: float, first_slot: int) -> "Vouched":
        """Without the spans that end by the `oldest` time, or the late records of windows before `first_slot`."""
        spans = tuple(span for span in self.spans if span[1] > oldest)
        return Vouched(spans, {slot: stretch for slot, stretch in self.late.items() if slot >= first_slot})

    def in_slots(self, window_s: int) -> object:
        """Changes whenever the answer may for some range of whole slots."""
        return [(-(-since // window_s), before // window_s) for since, before in self.spans], self.late

    def delivery(self, relay: str, start: int, end: int, first_unread: float, missed_to: int = 0) -> RelayDelivery:
        if not self.spans or self.spans[0][0] >= end:
            return RelayDelivery(relay, "unknown")
        edges = [start, *(edge for span in self.spans for edge in span), end]
        lacking = [*zip(edges[::2], edges[1::2], strict=True), *(v for k, v in self.late.items() if k >= first_unread)]
        gaps = _merged((max(since, start), min(before, end)) for since, before in [*lacking, (start, missed_to)])
        if gaps[MOST_GAPS:]:
            gaps[MOST_GAPS - 1 :] = [_around(gaps[MOST_GAPS - 1], gaps[-1])]
        return RelayDelivery(relay, "behind" if gaps else "complete", self.spans[-1][1], tuple(gaps))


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
