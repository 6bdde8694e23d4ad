"""One node's part in making and serving results, wired together."""

from collections.abc import Coroutine
from typing import Any

from shoal.refresh.archive import Archive
from shoal.refresh.attempts import Attempts
from shoal.refresh.catalog import ResultCatalog
from shoal.refresh.lead import Lead
from shoal.refresh.overload import Overload
from shoal.refresh.pace import Pace
from shoal.refresh.queries import Queries
from shoal.refresh.reading import Reader
from shoal.refresh.tables import Tables
from shoal.refresh.worker import Worker
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Handlers


class Refresher:
    def __init__(self, keeper: Keeper) -> None:
        self.archive, self.reader, self.tables = Archive(keeper), Reader(keeper), Tables(keeper)
        self.overload, pace = Overload(keeper, self.archive), Pace(keeper.network)
        attempts = Attempts(keeper, pace)
        self.queries = Queries(keeper, self.archive, self.overload, attempts.run)
        self._lead = Lead(keeper, self.archive, attempts.run)
        self.handlers: Handlers = (
            self._lead.handlers | pace.handlers | Worker(keeper, self.reader, self.tables).handlers
        )
        keeper.repair.catalogs.append(ResultCatalog(self.archive, keeper.calendar.settings.lanes))

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [
            self.archive.follow(),
            self.tables.keep_ready(),
            self.tables.start_early(),
            self._lead.run(),
            self.overload.watch(),
        ]
