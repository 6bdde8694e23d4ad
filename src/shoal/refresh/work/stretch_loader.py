"""Gives one process of a query's seat its users' records, a stretch at a time."""

from collections.abc import Callable, Hashable
from itertools import chain
from typing import Any

import msgspec
import xxhash

from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.name_table import NameHistory
from shoal.identity.nearby import Nearby, WholeRange
from shoal.native import blobs
from shoal.records.caps import QUARTER_S
from shoal.records.record import stable_hashes
from shoal.records.stubs import Stubs
from shoal.refresh.progress import QueryProgress
from shoal.refresh.work import tables
from shoal.refresh.work.examine import Holdings
from shoal.refresh.work.handover import Handover, Seating
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.prepared import Loaded, unmade
from shoal.refresh.work.query_reading import AskStretch, AskSurvey, Fetched
from shoal.refresh.work.reading import Reading
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import RangeSurvey
from shoal.windows.erasures import Erased
from shoal.windows.rows import times_of
from shoal.windows.save.quota import ROW_BYTES
from shoal.windows.seal.contents import ALL, Only, unpack
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings

AskNode = Callable[[AskSurvey | AskStretch], Any]


class QueryMemory:
    """What one seat holds of a query's range at a time. Long messages count as several."""

    def __init__(self) -> None:
        self._records = 0

    def hold(self, records: int, nbytes: int) -> None:
        self._records += max(records, nbytes // ROW_BYTES)
        if self._records > (most := tables.MOST_QUERY_RECORDS):
            raise tables.TooLarge(f"has memory for {most:,} messages of one query at a time; ask for a shorter range")


class StretchLoader:
    """Making it and loading are collective operations. The `survey` is the whole team's."""

    def __init__(self, ask: AskNode, team: Handover, plan: Plan, settings: Settings, erased: Erased) -> None:
        self._ask, self._team, self._plan, self._settings, self._erased = ask, team, plan, settings, erased
        self._seating, self._held, self._only = Seating(plan, settings), dict[Hashable, list[Loaded]](), ALL
        with team.phase("seal and read", "counts"):
            survey, shared = ask(AskSurvey())
            memory = QueryMemory()
            for late in (late for reading in shared for late in reading.late):
                memory.hold(blobs.count([late.blob]) + len(late.aliases), len(late.blob))
                aliases = sorted((each.ts, each.user, each.same_as) for each in late.aliases)
                survey.inputs += xxhash.xxh3_64_intdigest(late.blob + late.presences + msgspec.json.encode(aliases))
                survey.unmeasured.update((times_of(late.blob) // QUARTER_S).astype(int).tolist())
                survey.unmeasured.update(int(ts // QUARTER_S) for ts, *_ in aliases)
            self.survey = _decode(team.agree(_encode(RangeSurvey.merged([survey])), _merged))
        self._shared = team.hand_over(shared)
        self.names, self.alias_gaps = self._shared.names, self._shared.alias_gaps

    def load(self, scope: Scope, only: Only, progress: QueryProgress | None) -> Holdings:
        """Of the messages, only those that pass. It lets go of the last stretch's, unless this one needs them too."""
        team, shared, is_first = self._team, self._shared, not self._team.seat % self._plan.cores
        if only != self._only:
            self._held, self._only = {}, only
        with team.phase("seal and read", "counts"):
            asked = AskStretch(scope, frozenset(self._held), only == ALL, progress, self.survey.lost)
            reading, unnamed = self._ask(asked)
            parts, nearby = self._made(reading)
        dealt = [
            unpack(self._stored(source, given), only)
            for source, given in (*reading.parts, *reading.nearby)
            if self._seating.is_dealt(source)
        ]
        parts += team.hand_over([Reading(late=dealt)]).parts
        around = scope.nearby(self._settings)._replace(stubs=[Stubs.of_table(e.table, e.stamps) for e in nearby])
        parts += (_narrowed(late, around, only) for late in shared.parts)
        return Holdings(
            tables=[self._erased.from_table(part.table) for part in parts],
            aliases=self.names,
            heard=[heard for part in parts for heard in part.heard],
            stamps=[stamp for part in parts for stamp in part.stamps],
            nearby=around,
            windows=[*reading.windows * is_first, *shared.windows],
            alias_gaps=[*reading.alias_gaps * is_first, *shared.alias_gaps],
            unnamed_aliases=unnamed * is_first,
            presences=[self._erased.from_blob(part.presences[:]) for part in parts],
        )

    def let_go(self) -> None:
        """Of the last stretch's tables."""
        self._held = {}

    def contested_names(self, whole: WholeRange, clocks: Clocks) -> frozenset[str]:
        """Those of any seat whose lines decide who held them in the range. A collective operation."""
        team, life = self._team, self._settings.alias_life
        with team.phase("people", "aliases"):
            history = NameHistory(self.names, KnownClocks(clocks), whole.bounds(life), team)
            events = history.events(None) if life.follows_speech else history.contested
            own = self.names.names_with(events.name[events.go_by_speech(life, whole.since, whole.end)])
            return frozenset(team.agree(sorted(own), lambda parts: sorted({*chain(*parts)})))

    def _stored(self, source: Source, given: bytes) -> bytes:
        """The source as it is stored, given what the node's answer has for it."""
        return given

    def _made(self, reading: Reading[Fetched, Fetched]) -> tuple[list[Loaded], list[Loaded]]:
        """The tables of the stretch's own sources, and of those around it, but for any that are dealt."""
        cores, memory = self._plan.cores, QueryMemory()
        sides = [
            [each for each in side if not self._seating.is_dealt(each.source)]
            for side in (reading.parts, reading.nearby)
        ]
        self._held = {source.key: self._held[source.key] for side in sides for source, new in side if new is None}
        for side in sides:
            for source, content in side:
                if isinstance(content, bytes):
                    content = unmade(self._stored(source, content), cores, True, self._only)
                if content is not None:
                    self._held[source.key] = content.tables(self._team.seat % cores, cores)
                for each in self._held[source.key] if side is sides[0] else ():
                    memory.hold(cores * len(each.table), cores * each.table.nbytes)
        parts, nearby = ([loaded for each in side for loaded in self._held[each.source.key]] for side in sides)
        return parts, nearby


def _narrowed(late: Loaded, around: Nearby, only: Only) -> Loaded:
    table, last = late.table, late.table.summary().last
    is_near = sum((last >= since) & (table.ts < until) for since, until in around.spans) > 0
    passes = only.passes(stable_hashes(table.names)[table.user], table.room, lambda: table.id)
    return late._replace(table=table.take(is_near & passes))


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(RangeSurvey).decode


def _merged(parts: list[bytes]) -> bytes:
    return _encode(RangeSurvey.merged(list(map(_decode, parts))))
