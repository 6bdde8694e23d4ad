"""Adds up a seat's hours, and brings the sums to the root, which makes the long result. No I/O."""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.detector.index import loud
from shoal.detector.long.search import LongFound
from shoal.identity.doubts import Doubts
from shoal.identity.measuring import FirstWord
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted, names_hash
from shoal.identity.spells import Spells
from shoal.records.question import Question
from shoal.records.table import Table
from shoal.refresh.long.hour import CountedHour
from shoal.refresh.long.people import RangePeople
from shoal.refresh.result import AliasGap, CoveredWindow, Result
from shoal.refresh.short_coverage import WindowSums
from shoal.refresh.work.census import Census
from shoal.refresh.work.examine import MemberNames, concluded
from shoal.refresh.work.hearing import Relays
from shoal.refresh.work.scope import Scope
from shoal.windows.settings import Settings


def long_result(
    found: LongFound,
    hours: Mapping[Scope, CountedHour],
    people: RangePeople,
    covered: tuple[WindowSums, list[CoveredWindow], list[AliasGap]],
    scope: Scope,
    around: Nearby,
    settings: Settings,
    team: Team,
) -> Result | None:
    """The result on the root, and None elsewhere. A collective operation."""
    census, totals = Census.merged([hour.census for hour in hours.values()]), people.totals
    census.sums, census.windows, census.alias_gaps = covered
    census.users, census.relays, census.twinned = len(totals), _relays(hours, scope, settings), scope.twinned
    counts = np.array([each.counts for each in totals.values()], np.int64).reshape(-1, 3)
    census.capped = loud.capped_among(list(totals), counts)
    census.fingerprint = (census.fingerprint + names_hash(people.held_since, {})) % 2**64
    census.doubts = replace(census.doubts, contested_names=people.contested_names)
    first = next((hour.census for own, hour in hours.items() if own.start == scope.start), None)
    census.counted_earlier, census.taken_over = (first.counted_earlier, first.taken_over) if first else (0, 0)
    word = FirstWord(np.array(sorted({mark for hour in hours.values() for mark in hour.compared}), np.uint32))
    clocks = Counted(Table.of([]), {}, 0, 0, 0, 0, 0, {}, Spells(), Doubts(), scope.clocks, word, b"")
    names, question = [_names_of(person, people) for person in found.members], Question(scope.start, scope.end)
    return concluded(found.findings, census, clocks, names, question, around, settings, team)


def _names_of(person: str, people: RangePeople) -> MemberNames:
    own, since = people.totals[person], people.held_since.get(person)
    return MemberNames(person, sorted({*own.spoke_as} - {person}), own.latest_nicks, sorted(own.sent_as), since)


def _relays(hours: Mapping[Scope, CountedHour], scope: Scope, settings: Settings) -> Relays:
    slots, bits = settings.slots(scope.start, scope.end), defaultdict[str, int](int)
    for own, hour in hours.items():
        for relay, heard in hour.census.relays.slots.items():
            bits[relay] |= int.from_bytes(heard, "little") << settings.slot(own.start) - slots.start
    whole = {relay: each.to_bytes(-(-len(slots) // 8), "little") for relay, each in bits.items()}
    return Relays.merged([Relays(whole, any(hour.census.relays.capped for hour in hours.values()))])
