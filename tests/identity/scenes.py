"""Counts lines as a cluster of some format level would save them, without one."""

from shoal.collectives.threads import run_team
from shoal.identity.measuring import ClockReadings, Measuring
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.native.copies import distinct
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import ALIAS_PREFIX, stable_hash, stable_hashes
from shoal.records.reported import aliases_in, notes_on
from shoal.records.seconds import first_in_each_second
from shoal.records.sightings import united
from shoal.records.table import Table
from tests.support.cluster import json_lines
from tests.support.old_records import sampled, saved_at

WINDOW_S, HORIZON_S = 150, 900


class Saved:
    """Level 4 has one mark for each message, and stamps for the share that is `stamped`. Level 0 has no marks."""

    def __init__(self, lines, level=5, stamped=0.0):
        parsed = parse(json_lines(lines).encode())
        blob = blobs.ordered(united(distinct(b"".join(saved_at(level, parsed))), WINDOW_S))
        self.table, self.relays = Table.of_blob(first_in_each_second(blob)), set(filter(None, parsed.relay_names))
        notes = [note for _, note in notes_on(parsed) if level]
        self.aliases = aliases_in(b"".join([blobs.starting_with(blob, ALIAS_PREFIX), *notes]))
        self.stamps = [stamp for _, stamp in sampled(parsed, stamped)] if stamped else []

    def count(self, start, end, clocks=(), seats=1, measures=True, foresee=lambda _: None):
        """Each seat's `Counted`."""

        def work(team):
            table = self.table.take((team.seats_of(stable_hashes(self.table.names)) == team.seat)[self.table.user])
            aliases = [each for each in self.aliases if team.seat_of(stable_hash(each.user)) == team.seat]
            stamps = [each for each in self.stamps if team.seat_of(each.name_hash) == team.seat]
            nearby = Nearby(max(start - HORIZON_S, 0), end + HORIZON_S, clocks=clocks, stamps=stamps)
            readings = ClockReadings(Measuring(start, end, WINDOW_S, HORIZON_S), self.relays) if measures else None
            return counted([table], aliases, Question(start, end), 86_400, team, nearby, readings, foresee=foresee)

        return run_team(seats, work)

    def clocks(self, starts, seats=1):
        """The table once these ranges have each measured their times."""
        clocks = ()
        for start in starts:
            clocks = self.count(start, start + HORIZON_S, clocks, seats)[0].clocks
        return clocks


def listed(seats):
    """Each message's id, text, time and person."""
    tables = (each.table for each in seats)
    return sorted(
        (m.id, m.text, m.ts, t.names[u]) for t in tables for row, u in enumerate(t.user) for m in [t.message(row)]
    )
