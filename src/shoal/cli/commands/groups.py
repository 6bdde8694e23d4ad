"""`shoal groups`: the latest published result, or a given version."""

import argparse
import asyncio
from pathlib import Path

from shoal.cli import options, render
from shoal.client.cluster import Cluster
from shoal.client.results import published, reported


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument("--version", type=options.positive, metavar="V", help="this version (default: the latest)")
    parser.add_argument(
        "--wait", type=options.seconds, default=0, metavar="S", help="wait this long for it to be published"
    )
    render.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    render.print_result(asyncio.run(_read(arguments.cluster, arguments.version, arguments.wait)), arguments)
    return 0


async def _read(directory: Path, version: int | None, wait_s: float) -> bytes:
    async with Cluster.open(directory) as cluster:
        return await reported(cluster, await published(cluster, version, wait_s))
