"""Turns the records under some keys into a tally, by the rules that count every result's messages. No I/O."""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays.runs import counts_of
from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Rows, among, sharing
from shoal.identity.name_table import NameHistory, NameTable
from shoal.identity.nearby import WholeRange, reaches
from shoal.identity.people import counted, times_said
from shoal.identity.timeline import NONE, Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.phrases import Phrase
from shoal.records.question import Question
from shoal.records.record import Stamp, decode_message, mixed, stable_hashes
from shoal.records.reported import by_name, without_relay
from shoal.records.table import Columns, Table, blob_at
from shoal.refresh.work.scope import Scope
from shoal.search.scanning import having
from shoal.search.tally import MatchTally, NameInUse, PageEntry, PagePlace, PageSide
from shoal.windows.segments.terms import keys_of
from shoal.windows.settings import Settings


class TallyAsked(msgspec.Struct, frozen=True, array_like=True):
    """The messages from `start` to `end` with these `phrases`, and maybe only those of some `people`.

    A tally lists some of those `before` one place, and some `since` another. `pages` says how many of each.
    `is_measured` is as in `Nearby`.
    """

    start: float
    end: float
    phrases: tuple[Phrase, ...]
    bin_s: int
    pages: tuple[int, int]
    before: PagePlace = PagePlace(math.inf)
    since: PagePlace = PagePlace(-math.inf)
    people: frozenset[str] | None = None
    is_measured: bool = True


class RangeNames:
    """Resolves names as a listing of the scope would. `speeches` are the times at which contested names spoke."""

    def __init__(
        self, table: NameTable, scope: Scope, settings: Settings, speeches: Sequence[tuple[str, float]] = ()
    ) -> None:
        spoken = Spoken.of(scope.since, (each for each in speeches if scope.since <= each[1] < scope.end))
        self.table, self.settings, self._clocks = table, settings, scope.clocks
        self.whole = WholeRange(scope.start, scope.end, scope.since, scope.nearby(settings).aliases_until, spoken)

    @property
    def life(self) -> Lifetime:
        return self.settings.alias_life

    @property
    def has_any(self) -> bool:
        return bool(self.table.aliases) or any(each.header.events for each in self.table.checkpoints)

    def history(self) -> NameHistory:
        return NameHistory(self.table, KnownClocks(self._clocks), self.whole.bounds(self.life), Team.solo())

    def aliases(self, history: NameHistory) -> Aliases:
        return Aliases(history, self.life, self.whole.end, self.whole.spoken or Spoken())

    def holders(self) -> list[tuple[str, str]]:
        """Each name that has an alias, with each person whom one gives it to or takes it from."""
        aliases = self.aliases(self.history())
        links = aliases.links_of(list({each.user for each in self.table.aliases}))
        return list(zip((each.user for each in links), aliases.shown(aliases.people(links, Team.solo())), strict=True))

    def people(self, speakers: Sequence[NameInUse]) -> list[str]:
        """It needs the aliases of their names, and of all that those lead to."""
        return self.aliases(self.history()).behind([e.name for e in speakers], np.array([e.at for e in speakers]))


def tally_of(blob: bytes, asked: TallyAsked, stretch: Scope, names: RangeNames) -> MatchTally:
    """Of the matches in a stretch of the range. Each key in the blob has a record that matches."""
    matches = _CountedMatches(blob, asked, stretch, names)
    tally = matches.tally() if len(matches.table) else MatchTally()
    return replace(tally, timed_to=matches.timed_to(), has_texts_beyond=matches.has_texts_beyond())


class _CountedMatches:
    def __init__(self, blob: bytes, asked: TallyAsked, stretch: Scope, names: RangeNames) -> None:
        self._asked, self._names = asked, names
        saved = self._saved = Table.without_words(blob)
        self._saved_keys = keys_of(saved.id, saved.room)
        self._not_alone, self._history = sharing(self._saved_keys)[0], names.history()
        self._is_aliased = np.isin(hashes := stable_hashes(saved.names), self._history.events(hashes).name)
        is_inner = names.whole.start < stretch.start and stretch.end < names.whole.end
        self._nearby = stretch.nearby(names.settings)._replace(
            stamps=_stamps_beside(saved), whole=names.whole, is_measured=asked.is_measured or is_inner
        )
        question = Question(stretch.start, stretch.end)
        table = counted([saved], names.table, question, names.life, Team.solo(), self._nearby).table
        is_match = (table.ts >= asked.start) & (table.ts < asked.end)
        if asked.people is not None:
            is_match &= table.is_of(asked.people)
        if asked.phrases:  # a record that is alone under its key is the one that matched
            others = among(keys_of(table.id, table.room), self._saved_keys[self._not_alone])
            is_match[np.delete(others, having(asked.phrases, _as_saved(table, others)))] = False
        self.table = table.take(is_match)
        self._keys = keys_of(self.table.id, self.table.room)

    def timed_to(self) -> float:
        """Clocks bear only on records whose relays disagree, that share their key, or whose name has an alias."""
        saved, last = self._saved, self._saved.summary().last
        is_timed = (last - saved.ts > AGREE_S) | self._is_aliased[saved.user]
        is_timed[self._not_alone] = True
        return float(last.max(where=is_timed, initial=-math.inf))

    def has_texts_beyond(self) -> bool:
        saved, rows, whole = self._saved, self._not_alone, self._names.whole
        beyond = rows[~reaches(saved.ts[rows], saved.summary().last[rows], Question(whole.start, whole.end))]
        rows = rows[among(self._saved_keys[rows], self._saved_keys[beyond])]
        keys, texts = self._saved_keys[rows].tolist(), (decode_message(each).text for each in saved.records(rows))
        return len(set(zip(keys, texts, strict=True))) > len(set(keys))

    def tally(self) -> MatchTally:
        table, asked = self.table, self._asked
        speakers, speaker_of = self._speakers()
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
            return PageSide.merged([whole], most, is_back=is_back)

        return MatchTally(
            dict(zip(starts.tolist(), in_bins.tolist(), strict=True)),
            list(zip(speakers, np.bincount(speaker_of).tolist(), strict=True)),
            dict(zip(rooms, in_rooms.tolist(), strict=True)),
            dict(Counter(nick for record in theirs if (nick := decode_message(record).nick))),
            side(asked.before, asked.pages[0], is_back=True),
            side(asked.since, asked.pages[1], is_back=False),
            self._unsure(speakers, speaker_of),
        )

    def _speakers(self) -> tuple[list[NameInUse], Rows]:
        """With each message's place among them.

        A lane has only its own names' aliases, so it cannot say who anybody is. But it can say which messages under a
        name are surely one person's, and when one of those was said.
        """
        table, names, spoken = self.table, self._saved.names, self._spoken()
        aliases, is_aliased, link = self._names.aliases(self._history), self._is_aliased, np.zeros(len(table), np.intp)
        some, doubts = is_aliased[spoken], self._doubts_before(spoken)
        _, link[some] = aliases.applying(names, spoken[some], table.ts[some])
        alike = mixed(mixed(spoken.astype(np.uint64)) + table.user.astype(np.uint64)) + link.astype(np.uint64)
        _, examples, speaker_of = np.unique(mixed(alike) + doubts, return_index=True, return_inverse=True)
        user, said = spoken[examples], table.ts[examples]
        said[is_aliased[user]] = self._said(examples[is_aliased[user]])
        links, link = aliases.applying(names, user, said)

        def speaker(number: int, at: int, ts: float, doubt: int) -> NameInUse:
            spell = ("" if at == NONE else f"{links[at].ts} {links[at].frees}") + (f" {doubt}" if doubt else "")
            return NameInUse(names[number], spell, ts) if spell else NameInUse(names[number])

        return list(map(speaker, *(each.tolist() for each in (user, link, said, doubts[examples])))), speaker_of

    def _doubts_before(self, spoken: NDArray[np.int32]) -> NDArray[np.uint64]:
        """While a clock is wrong, whether an alias with no relay stands may go by its other half, in another lane.

        For each message under a name with such aliases, this is one more than the number of those before it.
        """
        doubts, names = np.zeros(len(spoken), np.uint64), self._saved.names
        if not self._nearby.clocks:
            return doubts
        reports = by_name(without_relay(self._names.table.reports(compress(names, self._is_aliased))))
        times = {number: sorted(e.ts for e in reports[name]) for number, name in enumerate(names) if name in reports}
        rows = np.flatnonzero(np.isin(spoken, list(times)))
        said = zip(spoken[rows].tolist(), self._said(rows), strict=True)
        doubts[rows] = [1 + bisect_right(times[number], ts) for number, ts in said]
        return doubts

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
        times = times_said(records, self._names.table, self._names.life, self._nearby)
        return list(map(dict(zip(records, times, strict=True)).__getitem__, self.table.records(rows)))

    def _unsure(self, speakers: list[NameInUse], speaker_of: Rows) -> list[int]:
        """The keys that count for two holders of one name, who may be one person."""
        rows = np.sort(sharing(self._keys)[0])
        holders = set(zip(self._keys[rows].tolist(), speaker_of[rows].tolist(), strict=True))
        by_name = Counter((key, speakers[speaker].name) for key, speaker in holders)
        return [key for (key, _), count in by_name.items() if count > 1]


def _as_saved(table: Table, rows: Rows) -> Columns:
    return Columns.of(blob_at(table.stores, table.places[rows]))


def _stamps_beside(saved: Table) -> list[Stamp]:
    (store,) = saved.stores
    others = np.delete(np.arange(len(store.digests)), saved.places).tolist()
    return [msgspec.msgpack.decode(store.record(number), type=Stamp) for number in others]
