"""Gives the seat of a long result an hour's records, whole or a part at a time."""

from collections.abc import Callable, Hashable
from dataclasses import replace
from typing import Any

from shoal.identity.nearby import WholeRange
from shoal.identity.seat_rows import SeatRows
from shoal.records.question import Question
from shoal.refresh.long.hour import CountedHour
from shoal.refresh.long.parts import ByPerson, Spill, Spilled, spilling_to
from shoal.refresh.long.reading import AskFolder, AskSource, LongAsk
from shoal.refresh.work.examine import Holdings
from shoal.refresh.work.handover import Handover
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretch_loader import StretchLoader
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Erased
from shoal.windows.seal.contents import ALL, Only
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings

Check = Callable[[Holdings], None]
"""Is shown whatever has been read, before it is used."""


class HourLoader(StretchLoader):
    """It asks the node for each large source only when that is to be read, and only once for all of an hour's parts."""

    def __init__(
        self, ask: Callable[[LongAsk], Any], team: Handover, plan: Plan, settings: Settings, erased: Erased
    ) -> None:
        super().__init__(ask, team, plan, settings, erased)
        self._ask_node, self._spilled = ask, dict[Hashable, Spilled]()
        self._spill: Spill | None = None

    def counted(self, hour: Scope, parts: int, check: Check, whole: WholeRange | None = None) -> CountedHour:
        """With the people of the `whole`, or else as a range of its own. A collective operation."""
        question, settings, team = Question(hour.start, hour.end), self._settings, self._team

        def load(only: Only) -> Holdings:
            check(holdings := self.load(hour, only, None))
            if parts > 1:
                self.let_go()
            return replace(holdings, nearby=holdings.nearby._replace(whole=whole and whole._replace(start=hour.start)))

        if parts == 1:
            return CountedHour.of([load(ALL)], [], question, settings, team)
        with spilling_to(self._ask_node(AskFolder())) as self._spill:
            whole = whole or self.whole(hour, hour, check)
            each = (load(Only(part=(part, parts))) for part in range(parts))
            made = CountedHour.of(each, ByPerson(parts, self._spill), question, settings, team)
        self._spill, self._spilled = None, {}
        return made

    def whole(self, scope: Scope, stretch: Scope, check: Check) -> WholeRange:
        """The scope's, with what its contested names said in one stretch of it. A collective operation."""
        life = self._settings.alias_life
        whole = WholeRange.of(Question(scope.start, scope.end), scope.nearby(self._settings))
        if not (names := self.contested_names(whole, scope.clocks)):
            return whole
        check(theirs := self.load(stretch, Only(names), None))
        self.let_go()
        question, nearby = (
            Question(stretch.start, stretch.end),
            theirs.nearby._replace(stamps=theirs.stamps, whole=whole),
        )
        with (team := self._team).phase("people", "aliases"):
            return whole._replace(spoken=SeatRows(theirs.tables, theirs.aliases, question, life, team, nearby).spoken)

    def _stored(self, source: Source, given: bytes) -> bytes:
        if source.key in self._spilled:
            return self._spilled[source.key]()
        stored: bytes | None = given or self._ask_node(AskSource(source))
        if stored is None:
            raise RetryLater("a window was lost while its hour was being read")
        if self._spill and not given:
            self._spilled[source.key] = self._spill(stored)
        return stored
