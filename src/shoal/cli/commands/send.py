"""`shoal send`: files or standard input into a running cluster."""

import argparse
import asyncio
import math
import os
from functools import partial
from pathlib import Path

from shoal.cli import files, options
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster
from shoal.client.feeds.delivery import run_feed, usual_spool
from shoal.client.feeds.follow import follow
from shoal.client.rejects import UnreadFiles
from shoal.client.sender import CHUNK_BYTES, Sent, send_chunks
from shoal.records.readers.files import Inputs
from shoal.records.readers.folders import files_in
from shoal.runtime.errors import CommandError

FIRST_CONTACT_S = 30.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    files.add_arguments(parser)
    options.add_cluster(parser)
    parser.add_argument("--follow", action="store_true", help="keep reading one log as it grows and is rotated")
    parser.add_argument(
        "--spool", type=Path, metavar="DIR", help="where --follow keeps its state (default: in D/feeds)"
    )
    parser.add_argument(
        "--timeout",
        type=options.seconds,
        default=math.inf,
        metavar="S",
        help="give up when a batch cannot be saved for this long (default: keep trying)",
    )
    parser.add_argument(
        "--complete-to",
        type=options.epoch,
        default=0.0,
        metavar="TIME",
        help="the files hold all that their relays saw before this time (default: before each one's latest record)",
    )
    parser.add_argument("--strict", action="store_true", help="with --follow too, exit with 1 if any line was rejected")
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    unread = UnreadFiles()
    sent = asyncio.run(_follow(arguments) if arguments.follow else _send(arguments, unread))
    print_sent(sent, arguments)
    if arguments.follow and not arguments.strict:  # it was asked to stop, and has kept what was rejected
        return int(sent.untimely + sent.over_quota > 0 or (sent.rejected > 0 and sent.saved == 0))
    return int(unread.count + sent.rejected > 0)


def print_sent(sent: Sent, arguments: argparse.Namespace) -> None:
    if arguments.json:
        print_json(sent)
    else:
        print(f"{sent.saved:,} saved ({sent.late:,} late), {sent.rejected:,} rejected")
        if sent.without_facts:
            print(f"{sent.without_facts:,} saved without their facts, because the upgrade is not finished")


async def _send(arguments: argparse.Namespace, unread: UnreadFiles) -> Sent:
    layout = files.layout(arguments)
    paths = files_in(arguments.files, layout)
    for path in arguments.files:
        if path != "-" and not os.access(path, os.R_OK):
            raise CommandError(f"{path} is not a file that can be read; nothing was sent")
    async with Cluster.open(arguments.cluster) as cluster:
        await cluster.save(b"", timeout_s=min(arguments.timeout, FIRST_CONTACT_S))
        inputs = Inputs(paths, CHUNK_BYTES, layout, on_unread=unread.report if len(paths) > 1 else None)
        sent = await send_chunks(cluster, inputs, arguments.timeout, arguments.complete_to, lambda: not unread.count)
    unread.sum_up(len(paths))
    return sent


async def _follow(arguments: argparse.Namespace) -> Sent:
    if len(arguments.files) > 1 or arguments.files == ["-"] or arguments.timeout < math.inf:
        raise CommandError("--follow takes one file, and no --timeout")
    if arguments.complete_to:
        raise CommandError("--follow says by itself how far the log has been delivered, so it takes no --complete-to")
    path = Path(os.path.abspath(arguments.files[0]))
    folder = arguments.spool or usual_spool(arguments.cluster, path.name, str(path))
    return await run_feed(partial(follow, path, files.layout(arguments)), folder, arguments.cluster)
