"""The calendar's account of which slots have been opened, and with which crews."""

import bisect
from collections.abc import Collection, Iterable, Iterator
from itertools import chain

import msgspec
from msgspec.structs import replace

from shoal.runtime.network import RetryLater
from shoal.windows.calendar.stretches import EARLIEST, LATEST, Stretches

# With these, the calendar of 1,000 nodes and a roster fit in one write to the ledger.
MOST_SPANS = 8192
MOST_SPANS_WITH_AWAY = 2048


class Span(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Consecutive opened slots that share a layout."""

    first: int
    last: int
    roster: int
    away: tuple[str, ...]


class Openings(msgspec.Struct, frozen=True):
    """A slot is in `spans` from its opening until all its windows are sealed. Nobody needs its crews after that.

    `past` has every opened slot up to the last sealed one. So a slot that is in both has a window with no seal yet.
    """

    spans: tuple[Span, ...] = ()
    past: Stretches = Stretches()

    def span(self, slot: int) -> Span | None:
        index = self._index(slot)
        return self.spans[index] if index < len(self.spans) and self.spans[index].first <= slot else None

    def is_sealed(self, slot: int) -> bool:
        return slot < self.past.stop and any(self.past.overlapping(slot, slot + 1)) and not self.span(slot)

    def slots_in(self, start: int, stop: int) -> Iterator[int]:
        for first, end in self.past.overlapping(start, stop):
            yield from range(max(first, start), min(end, stop))
        yield from self.unsealed_in(max(start, self.past.stop), stop)

    def unsealed_in(self, start: int, stop: int) -> Iterator[int]:
        """The opened slots that are not known to be sealed."""
        return chain.from_iterable(self._runs(start, stop))

    def last_before(self, stop: int = LATEST) -> int | None:
        """The last opened slot before one that is not yet sealed."""
        end = max((run.stop for run in self._runs(self.past.stop, stop)), default=min(self.past.stop, stop))
        return None if end == EARLIEST else end - 1

    @property
    def room_for_away(self) -> int:
        """How many more spans may leave nodes out."""
        return MOST_SPANS_WITH_AWAY - sum(bool(span.away) for span in self.spans)

    def with_opened(self, new: Collection[int], roster: int, away: tuple[str, ...]) -> "Openings":
        """Once too many spans list nodes as away, new crews skip nobody. That costs time, and no safety."""
        away = away if sum(slot - 1 not in new for slot in new) <= self.room_for_away else ()
        spans = list[Span]()
        for span in sorted([*self.spans, *(Span(slot, slot, roster, away) for slot in new)]):
            if spans and (spans[-1].last + 1, spans[-1].roster, spans[-1].away) == (span.first, span.roster, span.away):
                spans[-1] = replace(spans[-1], last=span.last)
            else:
                spans.append(span)
        if len(spans) > MOST_SPANS:
            raise RetryLater(f"records are scattered over more than {MOST_SPANS} stretches of time; move the clock on")
        return replace(self, spans=tuple(spans))

    def with_sealed(self, slots: Iterable[int]) -> "Openings":
        """Forgets the crews of these closed slots. The caller has seen a seal for each of their windows."""
        if not (sealed := sorted(filter(self.span, slots))):
            return self
        recent = list(self.past.recent)
        for run in self._runs(self.past.stop, sealed[-1] + 1):
            start = recent.pop()[0] if recent and recent[-1][1] == run.start else run.start
            recent.append((start, run.stop))
        spans = tuple(rest for span in self.spans for rest in _without(span, sealed))
        changed = Openings(spans, replace(self.past, recent=tuple(recent)).filed())
        has_room = len(spans) <= MOST_SPANS and changed.room_for_away >= min(self.room_for_away, 0)
        return changed if has_room else self  # a span is cut in two by a sealed slot between unsealed ones

    def forgetting_below(self, slot: int) -> "Openings":
        return Openings(self.spans[self._index(slot) :], self.past.after(slot))

    def _index(self, slot: int) -> int:
        """That of the first span which has this slot or a later one."""
        return bisect.bisect_left(self.spans, slot, key=lambda span: span.last)

    def _runs(self, start: int, stop: int) -> Iterator[range]:
        for span in self.spans[self._index(start) : self._index(stop) + 1]:
            if run := range(max(span.first, start), min(span.last + 1, stop)):
                yield run


def _without(span: Span, slots: list[int]) -> Iterator[Span]:
    """What is left of a span without these ascending slots."""
    first = span.first
    for stop in (*slots[bisect.bisect_left(slots, first) : bisect.bisect_right(slots, span.last)], span.last + 1):
        if first < stop:
            yield replace(span, first=first, last=stop - 1)
        first = stop + 1
