"""One node's part in casework, wired together."""

from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from pathlib import Path
from typing import Any

from shoal.casework.decisions import Decisions
from shoal.casework.excerpts import Excerpts
from shoal.casework.history import History
from shoal.casework.inquiry import Inquiry
from shoal.casework.report import Report, report_of
from shoal.casework.search import Search
from shoal.casework.sightings import Sightings
from shoal.refresh.result import Result
from shoal.refresh.service import Refresher
from shoal.runtime.network import Handlers
from shoal.windows.keeper import Keeper

MOST_QUERIES_KEPT = 4


class Casework:
    def __init__(self, keeper: Keeper, refresher: Refresher, folder: Path, wall: Callable[[], float]) -> None:
        excerpts = Excerpts(keeper, refresher.reader, refresher.tables)
        self._search = Search(keeper, refresher.archive)
        self.sightings = Sightings(keeper, folder / "sightings")
        self.inquiry = Inquiry(excerpts, self.sightings, keeper.calendar.settings.lanes)
        self.history = History(refresher.archive, self._search)
        self.decisions = Decisions(keeper.ledger, refresher.archive.restored, wall)
        self.handlers: Handlers = excerpts.handlers | self._search.handlers | self.sightings.handlers
        self._refresher = refresher
        self._answers = OrderedDict[Hashable, Result]()

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [self.sightings.keep_writing(), self._search.keep_ready()]

    async def id_in(self, result: Result, group: str) -> str:
        """The id that this result has for the group, which differs if one of them is a stop-gap."""
        present = {each.id for each in result.groups}
        ids = () if group in present else (await self._refresher.archive.restored.read()).ids_of(group)
        return next((id for id in ids if id in present), group)

    async def report(self, result: Result, only: str | None) -> Report:
        allowed = (await self.decisions.allowlist()).users
        verdicts = [await self.decisions.verdicts_on(only)] if only else await self.decisions.verdicts()
        return report_of(result, allowed, verdicts, only)

    async def query(self, start: int, end: int, rooms: tuple[str, ...] | None, allow_missing: bool) -> Result:
        """An analyst comes back to a query for each of its groups, so its answer is kept while it cannot change."""
        queries, head = self._refresher.queries, await self._refresher.archive.fresh_head()
        key = await queries.scope(start, end), rooms, head.version
        if key in self._answers:
            return self._answers[key]
        result = await queries.answer(start, end, rooms, allow_missing)
        if not result.coverage.unread:
            self._answers[key] = result
            if len(self._answers) > MOST_QUERIES_KEPT:
                self._answers.popitem(last=False)
        return result
