"""What one seat keeps of an hour's counted messages. The cluster and the central run both make it here. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.detector.index import loud
from shoal.detector.long.summary import HOUR_S, HourSummary, summarize
from shoal.detector.long.words import WordUsers, word_table
from shoal.identity.measuring import ClockReadings
from shoal.identity.names import founding_name
from shoal.identity.nearby import WholeRange
from shoal.identity.people import counted
from shoal.identity.spells import Spells
from shoal.records.question import Question
from shoal.records.record import decode_message, stable_hashes
from shoal.records.table import Table
from shoal.refresh.long.parts import ByPerson
from shoal.refresh.work.census import Census, slot_starts
from shoal.refresh.work.examine import Holdings, measuring
from shoal.refresh.work.hearing import RelayHearing
from shoal.windows.settings import Settings

NAME_HASHES = 0  # the section by which an erasure knows whether the hour has somebody


class HourPeople(msgspec.Struct, array_like=True):
    """Those who spoke in an hour, by the `names` that they had when it was counted.

    Of one message of each, this has the name that they `spoke_as`, the time that they `spoke_at`, and its nick.
    `sent_as` has all their messages' ids, unless those are only their name. `counts` are those of `loud.counts_in`.
    """

    names: list[str]
    spoke_as: list[str]
    spoke_at: list[float]
    nicks: dict[str, str]
    other_names: dict[str, list[str]]
    sent_as: dict[str, list[str]]
    counts: bytes

    @classmethod
    def of(cls, table: Table, other_names: Mapping[str, set[str]]) -> "HourPeople":
        """It takes each person's middle message."""
        said = np.bincount(table.user, minlength=len(table.names))
        rows = np.lexsort((table.id, table.ts, table.user))[np.cumsum(said) - said // 2 - 1]
        messages = list(map(decode_message, table.records(rows)))
        nicks = {name: each.nick for name, each in zip(table.names, messages, strict=True) if each.nick}
        counts = loud.counts_in(table).astype(np.int64).tobytes()
        others = {name: sorted(other_names[name]) for name in other_names.keys() & table.names}
        ids = {name: sorted(some) for name, some in table.sent_as().items()}
        return cls(table.names, [each.user for each in messages], table.ts[rows].tolist(), nicks, others, ids, counts)


class CountedHour(NamedTuple):
    """The relays that were `compared` are given by their marks. Each share of the `people` has a summary.

    Its names were resolved as for the range that it is `named_for`. Seats must not mix hours that differ in that.
    """

    census: Census
    compared: list[int]
    people: list[HourPeople]
    spells: Spells
    named_for: tuple[int, int]
    summaries: list[HourSummary]

    @classmethod
    def of(
        cls, parts: Iterable[Holdings], tables: list[Table] | ByPerson, hour: Question, settings: Settings, team: Team
    ) -> "CountedHour":
        """Counts the hour as a range of its own, and sums it up. A collective operation.

        The counted messages wait in `tables`. An empty list will do if there is only one part.
        """
        other_names, compared = defaultdict[str, set[str]](set), set[int]()
        spells, named_for = Spells(), list[tuple[int, int]]()

        def count(holdings: Holdings) -> Census:
            nearby = holdings.nearby._replace(stamps=holdings.stamps)
            hearing = RelayHearing(holdings.heard, slot_starts(hour, settings), team)
            readings, life = ClockReadings(measuring(hour, None, settings)), settings.alias_life
            saved = holdings.tables, holdings.aliases
            people = counted(*saved, hour, life, team, nearby, readings, hearing.exchange, with_spells=True)
            spells.add(people.spells)
            whole = WholeRange.of(hour, nearby)
            named_for.append((whole.since, whole.end))
            tables.append(people.table)
            compared.update(people.word.compared.tolist())
            for person, names in people.other_names.items():
                other_names[person].update(names)
            own = Census.of(people, (), (), hearing.relays, (), 0)
            return replace(own, doubts=replace(own.doubts, aliases_without_relay=holdings.unnamed_aliases or 0))

        first, *rest = map(count, parts)  # each has all the relays and aliases
        census = replace(Census.merged([first, *rest]), relays=first.relays)
        census.doubts = replace(census.doubts, aliases_without_relay=first.doubts.aliases_without_relay)
        with team.phase("summaries", "counts"):
            words = word_table(list(map(WordUsers.of, tables)), team)
            shares = [(HourPeople.of(table, other_names), summarize(table, words)) for table in tables]
        people, summaries = [people for people, _ in shares], [summary for _, summary in shares]
        return cls(census, sorted(compared), people, spells, named_for[0], summaries)

    @property
    def keys(self) -> int:
        return sum(len(each.keys.key) for each in self.summaries)

    @property
    def sections(self) -> list[bytes]:
        names = {each for person, name, _ in self.spells for each in (founding_name(person), name)}
        for people in self.people:
            names.update(map(founding_name, people.names), people.spoke_as, *people.other_names.values())
        counts = zstandard.compress(msgspec.msgpack.encode(self[:-1]), 1)
        return [np.sort(stable_hashes(names)).tobytes(), counts, *(each.encode() for each in self.summaries)]

    @classmethod
    def read(cls, sections: list[bytes]) -> "CountedHour":
        shape = tuple[Census, list[int], list[HourPeople], Spells, tuple[int, int]]
        counts = msgspec.msgpack.decode(zstandard.decompress(sections[1]), type=shape)
        return cls(*counts, list(map(HourSummary.decode, sections[2:])))


def hours_of(start: int, end: int) -> list[Question]:
    """The range, cut at each whole hour."""
    return [Question(*span) for span in pairwise([start, *range((start // HOUR_S + 1) * HOUR_S, end, HOUR_S), end])]
