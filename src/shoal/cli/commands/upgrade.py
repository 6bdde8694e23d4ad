"""`shoal upgrade`: shows each node's release, and lets the cluster write the new formats once all have them."""

import argparse
import asyncio
from http import HTTPStatus
from pathlib import Path

import msgspec

from shoal.backup import records
from shoal.backup.places import WITHDRAWN
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.client.cluster import Cluster, Refused
from shoal.migrations import stopped
from shoal.node.upgrade import Upgrade
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, note, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    parser.add_argument("--finish", action="store_true", help="start writing the new formats; there is no way back")


async def _seal_records(directory: Path) -> None:
    """The cluster now has a key for the erasures that this folder and its backups have recorded."""
    if (directory / WITHDRAWN).is_dir():
        async with Cluster.open(directory) as cluster:
            await records.record(cluster, directory)


def run(arguments: argparse.Namespace) -> int:
    try:
        encoded = ask(arguments.cluster, "POST" if arguments.finish else "GET", "/v1/upgrade")
    except Refused as refusal:
        if refusal.status != HTTPStatus.NOT_FOUND:
            raise
        raise CommandError(f"the cluster runs an earlier release; {stopped.WHY}") from None
    if arguments.finish:
        asyncio.run(_seal_records(arguments.cluster))
    if arguments.json:
        print_json(msgspec.Raw(encoded))
        return 0
    upgrade = msgspec.json.decode(encoded, type=Upgrade)
    nodes = sorted(upgrade.nodes, key=lambda node: node.zone)
    rows: list[list[str | int]] = [[it.name, it.zone or "-", it.release or "down", it.level or "-"] for it in nodes]
    print(f"{harmless(upgrade.summary)}\n\n{table(['NODE', 'ZONE', 'RELEASE', 'WRITES UP TO LEVEL'], rows)}")
    if stopped.is_required(upgrade.level):
        note(f"To go on to this release: {stopped.WHY}.")
    return 0
