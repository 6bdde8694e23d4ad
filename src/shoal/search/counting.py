"""Turns the records under some keys into a tally, by the rules that count every result's messages. No I/O."""

import math
import weakref
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from functools import cached_property
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import counts_of
from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.identity.clocks import KnownClocks, Spans
from shoal.identity.copies import Rows, among, sharing
from shoal.identity.lagging import near_events
from shoal.identity.name_table import NameHistory, NameTable, ResolvedNames
from shoal.identity.nearby import WholeRange
from shoal.identity.people import counted, times_said
from shoal.identity.timeline import NONE, Spoken
from shoal.reading.objects import having
from shoal.records.lifetime import Lifetime
from shoal.records.phrases import Phrase
from shoal.records.question import Question
from shoal.records.record import Alias, decode_message, decode_stub, mixed, pooled_facts, stable_hashes
from shoal.records.reported import by_name, without_relay
from shoal.records.table import Columns, Table, blob_at
from shoal.refresh.work.scope import Scope
from shoal.search.tally import MatchTally, NameInUse, PageEntry, PagePlace, PageSide
from shoal.windows.seal.contents import stamps_beside
from shoal.windows.segments.terms import Numbers, keys_of
from shoal.windows.settings import Settings


class TallyAsked(msgspec.Struct, frozen=True, array_like=True):
    """The messages from `start` to `end` with these `phrases` and any `tag`, and maybe only those of some `people`.

    A tally lists some of those `before` one place, and some `since` another. `pages` says how many of each.
    """

    start: float
    end: float
    phrases: tuple[Phrase, ...]
    bin_s: int
    pages: tuple[int, int]
    before: PagePlace = PagePlace(math.inf)
    since: PagePlace = PagePlace(-math.inf)
    people: frozenset[str] | None = None
    tag: str | None = None


class RangeNames:
    """Resolves names as a listing of the scope would. `speeches` are the times at which contested names spoke.

    `resolved` has what the last reader of these aliases worked out. Only one thread may use it.
    """

    def __init__(
        self,
        table: NameTable,
        scope: Scope,
        settings: Settings,
        speeches: Sequence[tuple[str, float]] = (),
        resolved: ResolvedNames | None = None,
    ) -> None:
        self._resolved = resolved
        spoken = Spoken.of(scope.since, (each for each in speeches if scope.since <= each[1] < scope.end))
        self.table, self.settings, self._clocks = table, settings, scope.clocks
        self.whole = WholeRange(scope.start, scope.end, scope.since, scope.nearby(settings).aliases_until, spoken)

    @property
    def life(self) -> Lifetime:
        return self.settings.alias_life

    @property
    def has_any(self) -> bool:
        return bool(self.table.aliases) or any(each.header.events for each in self.table.checkpoints)

    @cached_property
    def history(self) -> NameHistory:
        return NameHistory(
            self.table, KnownClocks(self._clocks), self.whole.bounds(self.life), Team.solo(), self._resolved
        )

    def __getstate__(self) -> dict[str, object]:
        """The thread that reads may add to it meanwhile."""
        return {name: value for name, value in vars(self).copy().items() if name != "history"} | {"_resolved": None}

    def bearing_on(self, names: Sequence[str]) -> NameTable:
        """The aliases of these names and of all that they lead to. One that names no relay may go by any other."""
        reports, further, seen = list[Alias](), set(compress(names, self.are_aliased(names))), set[str]()
        while further:
            seen |= further
            reports += (found := self.table.reports(further))
            further = {each.same_as for each in found} - seen
        return self.table if self._clocks and any(without_relay(reports)) else NameTable(reports)

    def aliases(self) -> Aliases:
        return Aliases(self.history, self.life, self.whole.end, self.whole.spoken or Spoken())

    def aliased_among(self, hashes: Numbers) -> Numbers:
        """Of the names with these hashes."""
        return self.history.events(hashes).name if self.has_any else hashes[:0]

    def are_aliased(self, names: Sequence[str]) -> NDArray[np.bool_]:
        return np.isin(hashes := stable_hashes(names), self.aliased_among(hashes))

    def near_guesses(self, hashes: Numbers, ts: NDArray[np.float64], is_aliased: NDArray[np.bool_]) -> Rows:
        """The lines whose names may not be resolved at their own times, for an alias whose time is only a guess."""
        if not (self._clocks and len(rows := np.flatnonzero(is_aliased))):
            return np.empty(0, np.intp)
        return rows[near_events(hashes[rows], ts[rows], self.history.events(hashes[rows]), KnownClocks(self._clocks))]

    def holders(self) -> list[tuple[str, str]]:
        """Each name that has an alias, with each person whom one gives it to or takes it from."""
        aliases = self.aliases()
        links = aliases.links_of(list({each.user for each in self.table.aliases}))
        return list(zip((each.user for each in links), aliases.shown(aliases.people(links, Team.solo())), strict=True))

    def people(self, speakers: Sequence[NameInUse]) -> list[str]:
        """It needs the aliases of their names, and of all that those lead to."""
        return self.aliases().behind([e.name for e in speakers], np.array([e.at for e in speakers]))

    def speakers(
        self,
        names: list[str],
        spoken: Array,
        ts: NDArray[np.float64],
        people: Array | None = None,
        said_at: Callable[[Rows], Sequence[float]] | None = None,
    ) -> tuple[list[NameInUse], Rows]:
        """Those of some messages, with each message's place among them. `spoken` has the number of each one's name.

        A lane has only its own names' aliases, so it cannot say who anybody is. But it can say which messages under a
        name are surely one person's, and when one of those was said. Messages of different `people` stay apart.
        `said_at` gives the times at which some rows' names are resolved, if those may not be their own.
        """
        if not (is_aliased := self.are_aliased(names)).any():
            used, speaker_of = np.unique(spoken, return_inverse=True)
            return [NameInUse(names[number]) for number in used.tolist()], speaker_of
        aliases, link, some = self.aliases(), np.zeros(len(ts), np.intp), is_aliased[spoken]
        said_at = said_at or (lambda rows: ts[rows].tolist())
        doubts = self._doubts_before(names, is_aliased, spoken, said_at)
        _, link[some] = aliases.applying(names, spoken[some], ts[some])
        alike = mixed(mixed(spoken.astype(np.uint64)) + (spoken if people is None else people).astype(np.uint64))
        alike = mixed(alike + link.astype(np.uint64)) + doubts
        _, examples, speaker_of = np.unique(alike, return_index=True, return_inverse=True)
        user, said = spoken[examples], ts[examples]
        said[is_aliased[user]] = said_at(examples[is_aliased[user]])
        links, link = aliases.applying(names, user, said)

        def speaker(number: int, at: int, ts: float, doubt: int) -> NameInUse:
            spell = ("" if at == NONE else f"{links[at].ts} {links[at].frees}") + (f" {doubt}" if doubt else "")
            return NameInUse(names[number], spell, ts) if spell else NameInUse(names[number])

        return list(map(speaker, *(each.tolist() for each in (user, link, said, doubts[examples])))), speaker_of

    def _doubts_before(
        self, names: list[str], is_aliased: NDArray[np.bool_], spoken: Array, said_at: Callable[[Rows], Sequence[float]]
    ) -> NDArray[np.uint64]:
        """While a clock is wrong, whether an alias with no relay stands may go by its other half, in another lane.

        For each message under a name with such aliases, this is one more than the number of those before it.
        """
        doubts = np.zeros(len(spoken), np.uint64)
        if not self._clocks:
            return doubts
        reports = by_name(without_relay(self.table.reports(compress(names, is_aliased))))
        times = {number: sorted(e.ts for e in reports[name]) for number, name in enumerate(names) if name in reports}
        rows = np.flatnonzero(np.isin(spoken, list(times)))
        said = zip(spoken[rows].tolist(), said_at(rows), strict=True)
        doubts[rows] = [1 + bisect_right(times[number], ts) for number, ts in said]
        return doubts


class LaneNames:
    """One lane's. Searches that have the same aliases and scope share what has been worked out from those."""

    def __init__(self) -> None:
        self._resolved, self._last = ResolvedNames(), weakref.WeakValueDictionary[Hashable, RangeNames]()

    def of(self, table: NameTable, scope: Scope, settings: Settings) -> RangeNames:
        last = self._last.get(key := (scope, frozenset(each.origin for each in table.checkpoints)))
        if last is None or last.table.aliases != table.aliases or last.settings != settings:
            last = self._last[key] = RangeNames(table, scope, settings, (), self._resolved)
        return last


class AlreadySummed(NamedTuple):
    """The messages of these `spans` of time, which are in order. `left` has the key plus span's start of the rest."""

    spans: Spans = ()
    left: Numbers = np.empty(0, np.uint64)

    def marks(self, keys: Numbers, ts: NDArray[np.float64]) -> tuple[NDArray[np.bool_], Numbers]:
        """Whether each message is in a span, and what `left` would then have for it."""
        edges = np.array(self.spans, np.uint64).ravel()
        places = edges.searchsorted(ts, "right")
        return places % 2 == 1, keys + np.append(np.uint64(0), edges)[places]

    def but_for(self, keys: Numbers, ts: NDArray[np.float64]) -> "AlreadySummed":
        is_within, marks = self.marks(keys, ts)
        return self._replace(left=marks[is_within])

    def has(self, keys: Numbers, ts: NDArray[np.float64]) -> NDArray[np.bool_]:
        is_within, marks = self.marks(keys, ts)
        return is_within & ~np.isin(marks, self.left)


def tally_of(
    blob: bytes, asked: TallyAsked, stretch: Scope, names: RangeNames, summed: AlreadySummed | None = None
) -> MatchTally:
    """Of the matches in a stretch of the range, but for those that have been `summed`."""
    matches = _CountedMatches(blob, asked, stretch, names, summed)
    return matches.tally() if len(matches.table) else MatchTally()


class _CountedMatches:
    def __init__(
        self, blob: bytes, asked: TallyAsked, stretch: Scope, names: RangeNames, summed: AlreadySummed | None
    ) -> None:
        self._asked, self._names = asked, names
        saved = self._saved = Table.without_words(blob)
        self._saved_keys, question = keys_of(saved.id, saved.room), Question(stretch.start, stretch.end)
        self._nearby = stretch.nearby(names.settings)._replace(stamps=stamps_beside(saved), whole=names.whole)
        table = counted([saved], names.bearing_on(saved.names), question, names.life, Team.solo(), self._nearby).table
        is_match = (table.ts >= asked.start) & (table.ts < asked.end)
        if summed and summed.spans:
            is_match &= ~summed.has(keys_of(table.id, table.room), table.ts)
        if asked.people is not None:
            is_match &= table.is_of(asked.people)
        if asked.phrases and len(rows := np.flatnonzero(is_match)):
            is_match[np.delete(rows, having(asked.phrases, _as_saved(table, rows)))] = False
        self._facts = saved.facts()
        if asked.tag is not None:
            tagged = {decode_message(each).essence for each in saved.records(self._facts.rows_with(asked.tag))}
            rows = np.flatnonzero(is_match)
            is_match[rows] = [decode_message(each).essence in tagged for each in table.records(rows)]
        self.table = table.take(is_match)
        self._keys = keys_of(self.table.id, self.table.room)

    def tally(self) -> MatchTally:
        table, asked = self.table, self._asked
        speakers, speaker_of = self._names.speakers(self._saved.names, self._spoken(), table.ts, table.user, self._said)
        starts, in_bins = counts_of(table.ts.astype(np.int64) // asked.bin_s * asked.bin_s)
        _, examples, in_rooms = np.unique(table.room, return_index=True, return_counts=True)
        rooms = (decode_message(record).room for record in table.records(examples))
        theirs = table.records(np.arange(len(table) if asked.people else 0))

        def side(place: PagePlace, most: int, is_back: bool) -> PageSide:
            distance = -table.ts if is_back else table.ts
            rows = np.flatnonzero(table.ts < place.ts if is_back else table.ts > place.ts)
            if len(rows) > most:
                rows = rows[distance[rows] <= np.partition(distance[rows], most)[most]]
            near = [*rows.tolist(), *np.flatnonzero(table.ts == place.ts).tolist()]
            entries = (PageEntry(table.message(row), self._keys.item(row), speakers[speaker_of[row]]) for row in near)
            whole = PageSide([each for each in entries if (each.place < place) == is_back])
            found = PageSide.merged([whole], most, is_back=is_back)
            return self._with_facts(found) if found.entries and len(self._facts.row) else found

        return MatchTally(
            dict(zip(starts.tolist(), in_bins.tolist(), strict=True)),
            list(zip(speakers, np.bincount(speaker_of).tolist(), strict=True)),
            dict(zip(rooms, in_rooms.tolist(), strict=True)),
            dict(Counter(nick for record in theirs if (nick := decode_message(record).nick))),
            side(asked.before, asked.pages[0], is_back=True),
            side(asked.since, asked.pages[1], is_back=False),
            self._unsure(speakers, speaker_of),
        )

    def _with_facts(self, side: PageSide) -> PageSide:
        keys = np.array([each.key for each in side.entries], np.uint64)
        facts = pooled_facts(self._saved.records(among(self._saved_keys, keys)))
        return PageSide([replace(each, facts=facts[each.message.essence]) for each in side.entries], side.edge)

    def _spoken(self) -> NDArray[np.int32]:
        """The number of the saved name that each message is under. Counting may have brought a few in from outside."""
        table, saved = self.table, self._saved
        spoken = saved.user.take(saved.places.searchsorted(table.places), mode="clip")
        if len(added := np.flatnonzero(table.places > saved.places[-1])):
            numbers = {name: number for number, name in enumerate(saved.names)}
            spoken[added] = [numbers[decode_message(record).user] for record in table.records(added)]
        return spoken

    def _said(self, rows: Rows) -> list[float]:
        """The times at which these messages' names are resolved, which a wrong clock may part from their own."""
        if not len(rows):
            return []
        records = self._saved.records(among(self._saved_keys, self._keys[rows]))
        aliases = self._names.bearing_on(list({decode_stub(each).user for each in records}))
        times = times_said(records, aliases, self._names.life, self._nearby)
        return list(map(dict(zip(records, times, strict=True)).__getitem__, self.table.records(rows)))

    def _unsure(self, speakers: list[NameInUse], speaker_of: Rows) -> list[int]:
        """The keys that count for two holders of one name, who may be one person."""
        rows = np.sort(sharing(self._keys)[0])
        holders = set(zip(self._keys[rows].tolist(), speaker_of[rows].tolist(), strict=True))
        by_name = Counter((key, speakers[speaker].name) for key, speaker in holders)
        return [key for (key, _), count in by_name.items() if count > 1]


def _as_saved(table: Table, rows: Rows) -> Columns:
    return Columns.of(blob_at(table.stores, table.places[rows]))
