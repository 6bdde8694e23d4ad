"""`shoal groups`: the latest published result, or a given version."""

import argparse
import asyncio

import msgspec

from shoal.cli import options, render, sources
from shoal.client.cluster import Cluster
from shoal.client.results import published, reported
from shoal.refresh.result import Result


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_version(parser.add_argument, "this version (default: the latest)")
    parser.add_argument(
        "--wait", type=options.seconds, default=0, metavar="S", help="wait this long for it to be published"
    )
    sources.add_filter(parser)
    render.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    render.print_result(encoded := asyncio.run(_read(arguments)), arguments)
    return int(msgspec.json.decode(encoded, type=Result).failure is not None)


async def _read(arguments: argparse.Namespace) -> bytes:
    async with Cluster.open(arguments.cluster) as cluster:
        encoded = await published(cluster, options.version_of(arguments), arguments.wait)
        if not (asked := sources.filter_of(arguments)):
            return await reported(cluster, encoded)
        version = str(msgspec.json.decode(encoded, type=Result).version)
        return await cluster.request("GET", "/v1/report", params={"version": version, **asked})
