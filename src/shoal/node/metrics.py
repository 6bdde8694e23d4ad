"""One node's figures, in Prometheus's text format."""

import asyncio
import contextlib
from collections.abc import Awaitable, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeVar

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from shoal.node.cluster_metrics import cluster_figures, labelled
from shoal.node.comparisons import Marks
from shoal.node.listeners import deaf
from shoal.node.parts import Parts
from shoal.node.status import NodeStatus
from shoal.node.survey import missing_windows, own_lack, own_status
from shoal.runtime.tasks import PASSING

LEDGER_PATIENCE_S = 1.0
CLUSTER_PATIENCE_S = 8.0  # Prometheus gives a scrape 10 s

T = TypeVar("T")


async def time_refreshes(parts: Parts) -> None:
    """Notes how long each new range takes to reach this node. One that ended before the node started is not timed."""
    archive, liveness = parts.refresher.archive, parts.keeper.liveness
    timed_through = liveness.now()
    while True:
        await archive.changed.after(archive.changed.count)
        if archive.head.done > timed_through:
            timed_through, parts.gauges.lag_s = archive.head.done, liveness.now() - archive.head.done


async def scrape(parts: Parts) -> bytes:
    """Does not wait long for a ledger that is slow, nor for other nodes."""
    missing, of_cluster, lack, members = await asyncio.gather(
        _within(LEDGER_PATIENCE_S, missing_windows(parts)),
        _within(CLUSTER_PATIENCE_S, cluster_figures(parts)),
        own_lack(parts, Marks()),
        parts.keeper.ledger.members(),
    )
    count = None if missing is None else len(missing)
    return generate_latest(_Figures(parts, own_status(parts, lack), count, members, of_cluster or []))


async def _within(seconds: float, work: Awaitable[T]) -> T | None:
    with contextlib.suppress(TimeoutError, *PASSING):
        async with asyncio.timeout(seconds):
            return await work
    return None


@dataclass(frozen=True)
class _Figures:
    parts: Parts
    node: NodeStatus
    missing: int | None
    ledger_members: Mapping[str, bool]
    of_cluster: list[Metric]

    def collect(self) -> Iterator[Metric]:
        keeper, node, head = self.parts.keeper, self.node, self.parts.refresher.archive.head
        age_s = keeper.liveness.now() - head.done if head.done else None
        gate = self.parts.access.gate
        for name, meaning, value in (
            (
                "ledger_unavailable_seconds",
                "For how long this node has had no ledger, or 0 if it has it",
                gate.unconfirmed_s if gate.is_cut_off else 0,
            ),
            ("refresh_lag_seconds", "From the newest range's end until it was readable here", self.parts.gauges.lag_s),
            (
                "refresh_overdue_seconds",
                "Since the end of a range that is not yet published",
                self.parts.refresher.lead.overdue_s,
            ),
            ("result_age_seconds", "Since the end of the newest published range", age_s),
            ("result_version", "The latest version", head.latest),
            ("missing_windows", "Windows that the newest version of a retained range could not read", self.missing),
            ("backlog_records", "Records on their way through this node", node.backlog),
            ("disk_full", "1 while this node refuses records for want of disk space", int(node.disk_full)),
            ("shedding", "1 while this node makes backlog wait, or sheds queries for want of CPU", int(node.shedding)),
            ("slow", "1 while this node is set aside as slow", int(bool(node.slow))),
            ("copies_short", "Objects that this node should hold and does not", node.copies_short),
            ("catching_up", "1 until this node's disk counts as a copy again", int(bool(node.catching_up))),
            ("listeners_deaf", "Listeners that have told this node that they cannot hear", len(deaf([node.listeners]))),
            ("webhooks_failing", "Webhooks whose last call from this node failed", len(node.failing_webhooks)),
            ("ranges_failed", "Retained ranges whose newest version is a failure", len(head.failed)),
            ("nodes_away", "Nodes that new windows avoid", len(keeper.calendar.page.away)),
            ("peak_memory_bytes", "The most memory that this node has used, with its children", node.memory_bytes),
        ):
            if value is not None:
                yield GaugeMetricFamily(f"shoal_{name}", meaning, value)
        yield labelled("ledger_member_up", "1 while the etcd member answers this node", "member", self.ledger_members)
        yield from self.of_cluster
        yield from self.parts.gauges.acknowledgements.collect()
        for name, meaning, value in (
            ("records_saved", "Lines that this node acknowledged", node.saved),
            ("records_late", "Acknowledged lines that went to a later window than their own", node.late),
            ("records_rejected", "Lines that this node rejected", node.rejected),
            ("cpu_seconds", "This node's processor time, with its children's", node.cpu_s),
        ):
            yield CounterMetricFamily(f"shoal_{name}", meaning, value)
        received = CounterMetricFamily("shoal_received_bytes", "Bytes from clients and other nodes", labels=["kind"])
        for kind, count in sorted(node.bytes_received.items()):
            received.add_metric([kind], count)
        yield received
