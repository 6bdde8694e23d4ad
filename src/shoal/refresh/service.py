"""One node's part in making and serving results, wired together."""

from collections.abc import Coroutine
from typing import Any

from shoal.refresh.archive.catalog import ResultCatalog
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead.attempts import Attempts
from shoal.refresh.lead.far_clocks import ClockWatch
from shoal.refresh.lead.leading import Lead
from shoal.refresh.queries import Queries
from shoal.refresh.work.cores import own_cores
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.tables import Tables
from shoal.refresh.work.worker import Worker
from shoal.runtime.network import Handlers
from shoal.runtime.processes.forker import Forker
from shoal.runtime.processes.pool import Pool
from shoal.windows.keeper import Keeper


class Refresher:
    def __init__(self, keeper: Keeper, forker: Forker) -> None:
        pool = self.pool = Pool(forker, lambda: own_cores(keeper.name, keeper.calendar.urls))
        self.archive, self.reader, self.tables = Archive(keeper), Reader(keeper), Tables(keeper, pool)
        attempts = Attempts(keeper)
        self.queries = Queries(keeper, self.archive, attempts.run)
        self.lead = Lead(keeper, self.archive, attempts.run)
        self.handlers: Handlers = self.lead.handlers | Worker(keeper, self.reader, self.tables, pool).handlers
        self.handlers |= ClockWatch(keeper).handlers
        keeper.repair.catalogs.append(ResultCatalog(self.archive, keeper.calendar.settings.founding_lanes))

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [self.archive.follow(), self.tables.keep_ready(), self.lead.run()]
