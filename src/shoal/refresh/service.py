"""One node's part in making and serving results, wired together."""

from collections.abc import Callable
from functools import partial

from shoal.refresh.alias_chains import AliasChains
from shoal.refresh.archive.catalog import ResultCatalog
from shoal.refresh.archive.passing import Passing
from shoal.refresh.archive.versions import Archive
from shoal.refresh.churn import Churn
from shoal.refresh.groups.filing import Filing
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.attempts import Attempts
from shoal.refresh.lead.driver import Lead
from shoal.refresh.lead.failures import LeadErrors
from shoal.refresh.lead.lead_check import LeadCheck
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import Ranges, RunJob
from shoal.refresh.lead.remains import Remains
from shoal.refresh.lead.review import Review
from shoal.refresh.lead.upkeep import Upkeep
from shoal.refresh.long.passes import LongPasses
from shoal.refresh.long.summaries import HourFiles
from shoal.refresh.old_aliases import OldAliasSearch
from shoal.refresh.overload import Overload
from shoal.refresh.queries import Queries
from shoal.refresh.twin_keys import TwinKeys
from shoal.refresh.twin_search import TwinSearch
from shoal.refresh.watermarks import AskDelivery, WatermarkBoard, WithDelivery, without_delivery
from shoal.refresh.work.budget import SMALL_JOB_BYTES, MemoryBudget, Rank, Tenant
from shoal.refresh.work.early import EarlyPasses
from shoal.refresh.work.hosting import Hosting
from shoal.refresh.work.last_windows import LastWindows
from shoal.refresh.work.patience import allowing_for_new_nodes
from shoal.refresh.work.precedence import NICENESS, Precedence
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.region import Planner
from shoal.refresh.work.releases import Releases
from shoal.refresh.work.residences import Residences
from shoal.refresh.work.tables import Tables
from shoal.refresh.work.worker import Worker
from shoal.runtime.duties import Duties
from shoal.runtime.memory import free_bytes_at_best
from shoal.runtime.network import Handlers
from shoal.runtime.processes.pool import Pool
from shoal.windows.keeper import Keeper
from shoal.windows.restores import LastRestore
from shoal.windows.segments.indexing import Indexer
from shoal.windows.segments.planning import SegmentPlans
from shoal.windows.segments.searching import SegmentSearch

NewPool = Callable[[Callable[[], int]], Pool]
"""Makes what runs a node's tasks, given a way to ask for the node's number of cores."""


class Results:
    """All but the analysis, which `run_job` does: reading windows, leading, the archive and queries."""

    def __init__(
        self,
        keeper: Keeper,
        run_job: RunJob,
        with_delivery: WithDelivery = lambda run: run,
        ask_delivery: AskDelivery = without_delivery,
    ) -> None:
        name, calendar, network, liveness = keeper.name, keeper.calendar, keeper.network, keeper.liveness
        objects, seals, second_opinion = keeper.objects, keeper.seals, keeper.second_opinion
        archive = self.archive = Archive(name, calendar, keeper.ledger, network, objects)
        passing = Passing(calendar, archive, second_opinion)
        recall = self.recall = GroupRecall(calendar, archive, passing)
        self.filing = Filing(name, calendar, archive, passing)
        self.reader = Reader(
            calendar, objects, seals, keeper.sealer, keeper.open_windows, second_opinion, keeper.derived
        )
        self.reader.checkpoints.clocks = lambda: archive.head.clocks
        remains = Remains(calendar, network, seals, archive)
        twin_keys = TwinKeys(calendar, objects, seals, keeper.derived)
        self.twins = TwinSearch(name, calendar, network, twin_keys, seals, keeper.sealer, objects)
        self.review = Review(calendar, self.twins, objects, seals, liveness, archive, remains)
        self.publisher = Publisher(name, calendar, keeper.ledger, objects, archive, recall)
        self.churn = Churn(name, calendar, lambda: liveness.uptime_s)
        errors = LeadErrors(name, calendar, network)
        examine = partial(allowing_for_new_nodes, calendar, with_delivery(run_job))
        ranges = Ranges(calendar, liveness, archive, self.review, self.publisher, examine, errors)
        upkeep = self.upkeep = Upkeep(calendar, archive, self.review, ranges, self.publisher)
        lead_check = LeadCheck(network, liveness)
        self.lead = Lead(name, calendar, lead_check, liveness, archive, ranges, upkeep, self.churn, keeper.load)
        self.overload = Overload(
            calendar, keeper.load, lambda: self.lead.late_s, lambda: self.lead.overdue_by_calendar_s
        )
        self.queries = Queries(
            calendar, liveness, archive, recall, self.twins, self.overload, run_job, ask_delivery, self.lead.query_turn
        )
        self.handlers: Handlers = self.lead.handlers | errors.handlers | self.twins.handlers | archive.groups.handlers
        keeper.storage.catalogs.append(ResultCatalog(archive, calendar.settings.founding_lanes))
        keeper.storage.catalogs.append(archive.groups.storage)

    def duties(self) -> Duties:
        return {
            "follow the results": self.archive.follow,
            "lead refreshes": self.lead.run,
            "file the groups": self.filing.run,
            "watch its load": self.overload.watch,
        }


class Refresher(Results):
    """With the analysis, in child processes."""

    def __init__(self, keeper: Keeper, new_pool: NewPool) -> None:
        name, calendar, network, objects = keeper.name, keeper.calendar, keeper.network, keeper.objects
        planner = self._planner = Planner(name, calendar, keeper.liveness, keeper.seals)
        releases = Releases(name, calendar, network)
        self.watermarks = WatermarkBoard(name, calendar, network, lambda: keeper.load.slowness)
        self.last_restore = LastRestore(keeper.ledger)
        keeper.intake.on_late = self.watermarks.note_late
        super().__init__(keeper, lambda job: attempts.run(job), self.watermarks.around, self.watermarks.as_of_now)
        self.pool = new_pool(planner.own_cores)
        self.overload.on_shedding = self.pool.take_turns
        self.twins.keys.in_child = lambda work: self.pool.run(work, NICENESS["reissue"])
        self.reader.checkpoints.in_child = lambda work: self.pool.run(work, NICENESS["reissue"])
        self._name, chains = name, AliasChains(name, calendar, network, self.reader)
        self.old_aliases = OldAliasSearch(name, calendar, network, objects, self.reader.aliases, chains)
        self.handlers |= self.old_aliases.handlers | chains.handlers
        self.tables = Tables(
            calendar, objects, keeper.seals, keeper.sealer, planner, self.pool, lambda: keeper.nodes_here
        )
        self.twins.keys.ready_tables = self.tables.if_ready
        self._last_windows = LastWindows(keeper, planner, self.tables, self.pool)
        self.reader.drafted = self._last_windows.drafted
        plans, derived = SegmentPlans(calendar, keeper.seals), keeper.derived
        self.segments = SegmentSearch(calendar, keeper.seals, keeper.sealer, derived, plans)
        stored = name, calendar, keeper.seals, objects, derived, plans
        self._indexer = Indexer(
            *stored, lambda: not (keeper.load.is_refreshing or keeper.load.is_shedding), self.twins.keys.in_child
        )
        budget = self.budget = MemoryBudget(
            lambda: free_bytes_at_best(self.pool.sample_memory, keeper.nodes_here),
            lambda: 0 if keeper.backlog_queue.is_in_use else self.pool.new_child_bytes() + SMALL_JOB_BYTES,
        )
        budget.caches += self.tables.spares, lambda: [Tenant(Rank.IDLE, self.pool.idle_bytes, self.pool.end_idle)]
        # Without room for a reissue beside them, a mate's tables would be evicted and made again in every period.
        self.tables.room_for_spares = lambda: budget.room_for(Rank.MATES_TABLE) - self.residences.bytes_a_seat
        self.residences = Residences(calendar, budget, planner.records_a_seat)
        planner.cores_in_use = self.residences.cores
        precedence = Precedence(partial(setattr, keeper.load, "is_refreshing"))
        self.tables.between_refreshes = self.reader.checkpoints.between_refreshes = precedence.between_refreshes
        self.upkeep.in_use_since = lambda: precedence.long_queries_since
        self.handlers |= releases.handlers | self.watermarks.handlers
        keeper.storage.catalogs.append(ResultCatalog(self.archive, calendar.settings.founding_lanes, long=True))
        hours, results = HourFiles(name, calendar, network, derived), (self.archive, self.recall, self.publisher)
        run_job = self.watermarks.around(lambda job: attempts.run(job))
        self._long_passes = LongPasses(name, calendar, keeper.liveness, *results, run_job)
        self.handlers |= hours.handlers
        worker = Worker(
            name,
            calendar,
            network,
            objects,
            keeper.seals,
            keeper.liveness,
            self.reader,
            self.tables,
            self.pool,
            precedence,
            self.churn,
            self.queries.progress,
            hours,
            self.residences,
            self._last_windows,
            budget,
        )

        def is_shedding() -> bool:
            return keeper.load.is_shedding

        self.mail = worker.mail
        self.overload.is_outranked = lambda: keeper.load.is_refreshing and self.mail.courier is not None
        hosting = Hosting(name, network, worker.run, worker.mail.route, is_shedding)
        self.handlers |= hosting.handlers
        planner.slow_nodes, planner.quick_nodes = lambda: hosting.slow, lambda: hosting.quick
        planner.paces = lambda: hosting.paces
        attempts: Attempts = Attempts(name, calendar, network, keeper.liveness, planner, releases, self.churn, hosting)
        self._early = EarlyPasses(name, calendar, keeper.liveness, self.archive, planner, worker, is_shedding)

    def duties(self) -> Duties:
        return super().duties() | {
            "prepare the last windows": self._last_windows.run,
            "make early passes": self._early.run,
            "dismiss idle children": self.residences.run,
            "share its cores": self._planner.keep_sharing_cores,
            "prepare the tables": self.tables.keep_ready,
            "index the messages": self._indexer.run,
            "checkpoint aliases": partial(self.reader.checkpoints.keep_up, self._name),
            "follow the long results": self.archive.long.follow,
            "lead long results": partial(self.lead.run_long, self._long_passes),
        }
