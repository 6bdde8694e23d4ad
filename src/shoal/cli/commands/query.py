"""`shoal query`: the groups in any sealed range."""

import argparse
import asyncio
from http import HTTPStatus
from pathlib import Path

from shoal.cli import options, render
from shoal.client.cluster import Cluster, Refused
from shoal.client.results import queried, reported
from shoal.runtime.errors import CommandError

WAIT_S = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    time_help = "epoch seconds or ISO 8601"
    parser.add_argument("--from", dest="start", type=options.epoch, required=True, metavar="TIME", help=time_help)
    parser.add_argument("--to", dest="end", type=options.epoch, required=True, metavar="TIME", help=time_help)
    parser.add_argument(
        "--rooms", nargs="+", action="extend", metavar="ROOM", help="find the subgroups inside these rooms only"
    )
    parser.add_argument("--allow-missing", action="store_true", help="answer even if some windows are missing")
    parser.add_argument("--short-coverage", action="store_true", help="give the JSON runs of windows, and not each one")
    parser.add_argument(
        "--wait",
        type=options.seconds,
        default=WAIT_S,
        metavar="S",
        help=f"wait this long for the range's windows to be sealed (default: {WAIT_S})",
    )
    render.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    if arguments.start >= arguments.end:
        raise CommandError("--from must be before --to")
    query = {"from": _plain(arguments.start), "to": _plain(arguments.end), "allow_missing": arguments.allow_missing}
    if arguments.rooms:
        query["rooms"] = arguments.rooms
    if arguments.short_coverage:
        query["coverage"] = "short"
    render.print_result(asyncio.run(_ask(arguments.cluster, query, arguments.wait)), arguments)
    return 0


def _plain(epoch: float) -> float:
    return int(epoch) if epoch.is_integer() else epoch


async def _ask(directory: Path, query: dict[str, object], wait_s: float) -> bytes:
    async with Cluster.open(directory) as cluster:
        try:
            return await reported(cluster, await queried(cluster, query, wait_s))
        except Refused as refusal:
            if refusal.status != HTTPStatus.CONFLICT:
                raise
            raise CommandError(
                f"{refusal}. --wait S waits for open windows, and --allow-missing leaves out missing ones"
            ) from None
