"""The calendar at one moment: its parts, and the questions and changes that involve more than one of them."""

import math
import sys
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from shoal.windows.calendar.absence_notes import Absence, AbsenceNotes
from shoal.windows.calendar.downtime import Downtime
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.calendar.openings import Openings
from shoal.windows.calendar.position import CalendarPosition
from shoal.windows.calendar.stretches import joined
from shoal.windows.outage import Outage
from shoal.windows.settings import MOST_SKIPPED
from shoal.windows.standing import Standings


class Page(CalendarPosition, frozen=True, kw_only=True):
    """The parts share one compare-and-swap, so a node that has seen a change to one has seen every earlier change."""

    openings: Openings = Openings()
    standings: Standings = Standings()
    notes: AbsenceNotes = AbsenceNotes()
    downtime: Downtime = Downtime()

    # Nodes

    @property
    def away(self) -> tuple[str, ...]:
        return self.standings.away

    @property
    def avoided(self) -> frozenset[str]:
        """The nodes that are not well, and so get no seat and no turn."""
        return frozenset((*self.away, *self.standings.slow))

    @property
    def unusable(self) -> tuple[str, ...]:
        """The nodes that cannot save, which a slot's crews leave out if it is opened now."""
        return tuple(sorted({*self.away, *self.standings.full})) if self.standings.full else self.away

    def best_first(self, names: Iterable[str]) -> list[str]:
        return sorted(names, key=self.standings.of)

    def listing_slow(self, name: str, is_slow: bool, nodes: int) -> "Page":
        return replace(self, standings=self.standings.listing_slow(name, is_slow, nodes))

    def with_absences(self, names: Iterable[str]) -> "Page":
        """Notes an absence, in a new epoch, for each of these nodes that is still unusable and has none."""
        new = sorted(set(names).intersection(self.unusable).difference(self.notes.absences))
        begun = Absence(self.epoch + 1, self.last_used)
        notes = replace(self.notes, absences=self.notes.absences | dict.fromkeys(new, begun))
        return replace(self, epoch=begun.epoch, notes=notes) if new else self

    def with_return(self, name: str, through: int | None) -> "Page":
        notes = self.notes.with_return(name, through, self.closed)
        return self if notes == self.notes else replace(self, notes=notes)

    # Slots

    def was_opened(self, slot: int) -> bool:
        return bool(self.openings.span(slot)) or self.is_sealed(slot)

    def is_sealed(self, slot: int) -> bool:
        """Whether the slot was opened, and every window of it is known to have a seal. This lags by some slots."""
        return self.openings.is_sealed(slot)

    def opened_in(self, start: int, stop: int) -> Iterator[int]:
        return self.openings.slots_in(start, stop)

    def kept_in(self, start: int, stop: int) -> Iterator[int]:
        """Those of them whose windows may still have messages."""
        return filter(self.may_have_kept, self.opened_in(max(start, self.kept.oldest), stop))

    def unopened(self, slots: Iterable[int]) -> list[int]:
        return [slot for slot in slots if slot > self.closed and not self.openings.span(slot)]

    def open_to_late_records(self) -> tuple[int, ...]:
        """The open slots that may hold a record of a closed one."""
        stop = sys.maxsize if self.clock is None else self.closed + MOST_SKIPPED + 2
        return tuple(sorted({*self.opened_in(self.closed + 1, stop), *self.far_slots}))

    @property
    def last_used(self) -> int:
        """The last slot that has been opened or closed."""
        return max(self.closed, self.openings.spans[-1].last) if self.openings.spans else self.closed

    @property
    def is_unused(self) -> bool:
        """Whether no slot has been opened or closed since the cluster was founded."""
        return self.closed < self.first and not self.openings.spans and not self.lost_before

    @property
    def oldest_roster(self) -> int:
        """The oldest that any slot's crews come from. It never falls, since a slot is opened with the newest."""
        return min((span.roster for span in self.openings.spans), default=self.roster)

    def founded_by(self, now: float) -> "Page":
        """Takes back a start that the founder's clock put too late, while nothing has come of it."""
        if not self.is_unused or (first := self.settings.slot(now)) >= self.first:
            return self
        return replace(
            self, first=first, closed=first - 1, floor=self.settings.floor_at(first * self.settings.window_s)
        )

    def opening(self, slots: Iterable[int]) -> "Page":
        return replace(self, openings=self.openings.with_opened(set(self.unopened(slots)), self.roster, self.unusable))

    def with_far_slots(self, slots: Iterable[int]) -> "Page":
        return replace(self, far_slots=tuple(sorted(slot for slot in {*self.far_slots, *slots} if slot > self.closed)))

    def closing_at(self, now: float) -> "Page":
        closed = self.settings.slot(now - self.settings.grace_s) - 1
        if self.clock is not None:
            return replace(self, closed=max(self.closed, closed), clock=max(self.clock, now)).with_far_slots(())
        return replace(self, closed=max(self.closed, closed))

    def with_sealed(self, slots: Iterable[int]) -> "Page":
        return replace(self, openings=self.openings.with_sealed(slots))

    def with_salvaged(self, slots: Iterable[int]) -> "Page":
        return replace(self, salvaged=joined([*self.salvaged, *((slot, slot + 1) for slot in slots)]))

    def with_lanes(self, lanes: int) -> "Page":
        """More lanes begin after every slot that has been opened or closed, so no window's users ever change."""
        return replace(self, settings=self.settings.grown(lanes, self.last_used + 1))

    def forgetting_below(self, floor: int) -> "Page":
        return self.keeping_only(KeptSlots(floor))

    def keeping_only(self, wanted: KeptSlots) -> "Page":
        kept = self.kept.narrowed_to(wanted)
        page = replace(self, floor=kept.floor, held=kept.held)
        listed_from = self.settings.result_life.oldest_at(kept.oldest * self.settings.window_s)
        return replace(
            page,
            salvaged=tuple(each for each in self.salvaged if each[1] > page.alias_floor),
            unproven=tuple(each for each in self.unproven if each[1] > page.alias_floor),
            openings=self.openings.forgetting_below(page.alias_floor),
            downtime=self.downtime.forgetting_until(math.floor(listed_from)),
        )

    # Outages

    @property
    def outages(self) -> tuple[Outage, ...]:
        return tuple(Outage(*each) for each in self.downtime.outages.overlapping())

    def outages_in(self, start: int, end: int) -> list[Outage]:
        return self.downtime.within(start, end)

    def was_down_in(self, slot: int) -> bool:
        """In some of a slot that never opened; or in all of one that was opened ahead, or by a backlog."""
        whole = Outage(slot * self.settings.window_s, (slot + 1) * self.settings.window_s)
        outages = self.outages_in(whole.start, whole.end)
        return outages == [whole] if self.was_opened(slot) else bool(outages)

    def with_outage(self, outage: Outage, has_one_clock: bool = False) -> "Page":
        downtime = replace(self.downtime.with_outage(outage.start, outage.end), had_one_clock=has_one_clock)
        return replace(self, downtime=downtime).with_outages_filed()

    def with_outages_filed(self) -> "Page":
        """An outage whose slots have closed never changes."""
        outages = self.downtime.outages.filed(self.closed_through)
        return replace(self, downtime=replace(self.downtime, outages=outages))

    def with_no_outage_after(self, now: int) -> "Page":
        """Closed slots stay as they were shown."""
        return replace(self, downtime=self.downtime.with_none_after(max(now, self.closed_through)))

    def aged_to(self, now: int) -> int:
        """The time by which messages expire. A long outage that only one clock has seen may be that clock's error.

        So a message has its whole life in the time between such outages.
        """
        skipped_s, doubted = 0, list(self.downtime.outages.overlapping(stop=now)) if self.downtime.had_one_clock else []
        for start, end in reversed(doubted):
            if end <= now - skipped_s - self.timing.retain_s:
                break
            skipped_s += min(end, now) - start if end - start > self.least_leap_s else 0
        return now - skipped_s

    @property
    def readable_from(self) -> int:
        """The first slot in which a query may start."""
        oldest = self.settings.message_life.oldest_at(self.aged_to(self.closed_through))
        return max(self.floor, self.lost_before, self.settings.slot(oldest))
