"""The calendar's list of outages. windows/outages.py notices them."""

import msgspec
from msgspec.structs import replace

from shoal.windows.calendar.stretches import Stretches
from shoal.windows.outage import Outage


class Downtime(msgspec.Struct, frozen=True):
    outages: Stretches = Stretches()
    unkept: Outage | None = None  # published time that a restored backup lacked; a new range shows it as an outage
    had_one_clock: bool = False  # at the last outage

    def within(self, start: int, end: int) -> list[Outage]:
        unkept = [(self.unkept.start, self.unkept.end)] if self.unkept else []
        found = (*unkept, *self.outages.overlapping(start, end))
        return [Outage(max(since, start), min(until, end)) for since, until in found if since < end and start < until]

    def with_outage(self, start: int, end: int) -> "Downtime":
        """Adds an outage. Several nodes may note the same, so one that begins within the last is that one."""
        recent = list(self.outages.recent)
        if recent and start < recent[-1][1]:
            start, end = recent[-1][0], max(recent.pop()[1], end)
        return replace(self, outages=replace(self.outages, recent=(*recent, (start, end))))

    def with_none_after(self, end: int) -> "Downtime":
        """Takes back what a fast clock listed. The time is no earlier than any that was given as final."""
        recent = tuple((since, min(until, end)) for since, until in self.outages.recent if since < end)
        return replace(self, outages=replace(self.outages, recent=recent))

    def forgetting_until(self, time: int) -> "Downtime":
        return replace(self, outages=self.outages.after(time))
