"""Puts some names' records at the times that results go by. A rename may lie between copies. No I/O."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from shoal.casework.speakers import Utterance
from shoal.collectives.team import Team
from shoal.identity.clocks import FOREVER, Clocks, KnownClocks, blaming, by_mark, mark_of
from shoal.identity.measuring import ClockReadings, Measuring
from shoal.identity.nearby import Nearby
from shoal.identity.people import observe, times_said
from shoal.identity.repeats import standing
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, decode_message
from shoal.records.sightings import Sightings
from shoal.records.table import Table
from shoal.windows.settings import Settings


class TrueTiming(NamedTuple):
    """The lead has stored these `clocks`, and has yet to measure the times from `measured_to` to `end`."""

    clocks: Clocks
    measured_to: int
    end: int
    settings: Settings

    def measured(self, records: Sequence[bytes], stamps: Sequence[Stamp], saved: Collection[Alias]) -> "TrueTiming":
        """With what these few records show of the relays that the table lacks. They are too few to overrule it."""
        if self.measured_to >= self.end:
            return self
        settings, tables = self.settings, [Table.without_words(b"".join(records))]
        readings = ClockReadings(
            Measuring(self.measured_to, self.end, settings.window_s, settings.at(self.end).horizon_s)
        )
        observe(tables, list(saved), Question(0, FOREVER), settings.alias_life, self._nearby(stamps), readings)
        found, listed = readings.table(self.clocks, readings.first_word, Team.solo()), by_mark(blaming(self.clocks))
        return self._replace(
            clocks=tuple(sorted({*self.clocks, *(e for e in found if mark_of(e.relay) not in listed)}))
        )

    def _nearby(self, stamps: Sequence[Stamp]) -> Nearby:
        return Nearby.always(self.clocks, stamps)

    def aliases(self, saved: Collection[Alias]) -> list[Alias]:
        return standing(saved, KnownClocks(self.clocks))

    def utterances(
        self, records: Sequence[bytes], stamps: Sequence[Stamp], saved: Collection[Alias]
    ) -> list[Utterance]:
        """One for each second in which a record has a sighting, since those are erased one by one."""
        said, sightings = (
            times_said(records, list(saved), self.settings.alias_life, self._nearby(stamps)),
            Sightings.of(records),
        )
        messages, latest_first = list(map(decode_message, records)), sightings.ts.argsort()[::-1]
        seen = zip(sightings.owner[latest_first].tolist(), sightings.ts[latest_first].tolist(), strict=True)
        return [
            Utterance(each.user, said[row], self.settings.name_key(each.nick), each.id, ts if ts != said[row] else None)
            for (row, _), ts in {(row, int(ts)): ts for row, ts in seen}.items()
            for each in [messages[row]]
        ]
