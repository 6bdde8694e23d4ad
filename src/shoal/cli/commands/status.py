"""`shoal status`: the cluster's health."""

import argparse
import asyncio
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from shoal.cli import options
from shoal.cli.render import outage_lines, print_json
from shoal.client.cluster import Cluster
from shoal.node.status import Behind, LongStatus, NodeStatus, Status
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, moment, size, table

PATIENCE_S = 8.0
MOST_REASONS = 5
MOST_OUTAGES = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    parser.add_argument("--check", action="store_true", help="exit with 1 unless the cluster is healthy")


def run(arguments: argparse.Namespace) -> int:
    encoded = asyncio.run(_read(arguments.cluster))
    try:
        status = msgspec.json.decode(encoded, type=Status)
    except msgspec.ValidationError as error:
        raise CommandError(f"the cluster runs another release; use that release's command ({error})") from None
    if arguments.json:
        print_json(msgspec.Raw(encoded))
    else:
        print(describe(status))
    return int(arguments.check and not status.healthy)


async def _read(directory: Path) -> bytes:
    async with Cluster.open(directory) as cluster:
        return await cluster.request("GET", "/v1/status", patience_s=PATIENCE_S)


def describe(status: Status) -> str:
    settings = status.settings
    clock = "wall clock" if settings.clock is None else "replay clock"
    changes_at = max((each.until for each in settings.earlier_timings), default=-1)
    pending = f", from {moment(changes_at)} on" if changes_at >= status.closed_through else ""
    header = ["NODE", "STATE", "RELEASE", "URL", "BACKLOG", "COPIES SHORT", "CPU S", "MEMORY", "RECEIVED"]
    return "\n".join(
        [
            harmless(f"{'Healthy' if status.healthy else 'NOT HEALTHY'}. {status.summary}"),
            "",
            f"Time      {moment(status.now)} ({clock}); windows are closed through {moment(status.closed_through)}",
            f"Results   {f'version {status.latest_version} is the latest' if status.latest_version else 'none yet'}; "
            f"the next refresh is at {moment(status.next_refresh)}",
            *(f"{'':10}{line}" for line in outage_lines(status.outages[-MOST_OUTAGES:])),
            *_behind(status.behind),
            *_long(status.long),
            *_records(status.nodes),
            *_disks(status.nodes),
            f"Settings  {settings.lanes} lanes, {settings.window_s} s windows, a result every {settings.every_s} s "
            f"over {settings.horizon_s} s, data kept {settings.retain_s} s{pending}",
            "",
            table(header, [_row(node) for node in status.nodes]),
        ]
    )


def _behind(behind: Behind) -> Iterator[str]:
    clauses = (
        behind.result_s and f"the next result's range ended {behind.result_s:,} s ago",
        behind.passed_over and f"{counted(behind.passed_over, 'earlier range')} without a result",
        behind.reissues and f"{counted(behind.reissues, 'range')} to reissue",
        behind.saving_s and f"acknowledgements take {behind.saving_s:,} s",
    )
    if any(clauses):
        yield f"Behind    {'; '.join(clause for clause in clauses if clause)}"


def _long(long: LongStatus) -> Iterator[str]:
    if long.next:
        newest = f"version {long.version} ends at {moment(long.end)}" if long.end else "none yet"
        yield f"Long      {newest}; the next ends at {moment(long.next)}"


def _records(nodes: list[NodeStatus]) -> Iterator[str]:
    """As counted by the nodes that are up, since each started."""
    reasons = sum((Counter(node.rejections) for node in nodes), Counter[str]())
    saved, late = sum(node.saved for node in nodes), sum(node.late for node in nodes)
    yield f"Records   {saved:,} saved, {late:,} of them late; {reasons.total():,} rejected"
    for reason, count in reasons.most_common(MOST_REASONS):
        yield harmless(f"{'':10}{count:,}: {reason}")


def _disks(nodes: list[NodeStatus]) -> Iterator[str]:
    if ages := [(node.oldest_read_s, node.name) for node in nodes if node.oldest_read_s is not None]:
        age_s, name = max(ages)
        yield harmless(f"Disks     the stored object that was checked longest ago was read {age_s:,} s ago, on {name}")


def _row(node: NodeStatus) -> list[str | int | float]:
    figures = (
        node.backlog,
        node.copies_short,
        node.cpu_s,
        size(node.memory_bytes),
        size(sum(node.bytes_received.values())),
    )
    return [
        node.name,
        node.state,
        node.release or "-",
        node.url,
        *("-" if node.state in ("down", "unknown") else each for each in figures),
    ]
