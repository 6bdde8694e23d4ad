"""`shoal analyze`: one result for a set of files, from a temporary cluster or from one process."""

import argparse
from collections.abc import Sequence

import msgspec

from shoal.cli import files, options, render
from shoal.client.rejects import Rejects, UnreadFiles
from shoal.deploy.settings import DEFAULT_NODES
from shoal.records.readers.files import OnUnread
from shoal.records.readers.folders import files_in
from shoal.records.readers.layout import Layout
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import stop_on_signals
from shoal.runtime.terminal import counted, note, progress
from shoal.windows.settings import LEAST_LANES


def add_arguments(parser: argparse.ArgumentParser) -> None:
    files.add_arguments(parser)
    where = parser.add_mutually_exclusive_group()
    where.add_argument(
        "--nodes",
        type=options.node_count,
        metavar="N",
        help="replay through a temporary cluster of this many nodes "
        f"(default: {DEFAULT_NODES}, or for large files one a core, up to {LEAST_LANES})",
    )
    where.add_argument("--central", action="store_true", help="pool the files, with no cluster")
    parser.add_argument(
        "--long", action="store_true", help="look for slow campaigns over hours or days, with no cluster"
    )
    options.add_exact_ids(parser.add_argument)
    render.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    if arguments.long and arguments.nodes:
        raise CommandError("--long starts no cluster, so it takes no --nodes")
    stop_on_signals()
    layout = files.layout(arguments)
    paths = files_in(arguments.files, layout)
    unread, exact_ids = UnreadFiles(), bool(arguments.exact_ids)
    on_unread = unread.report if len(paths) > 1 else None
    if arguments.central or arguments.long:
        result, rejected = _centrally(paths, layout, on_unread, arguments.long, exact_ids)
    else:
        from shoal.central.replay import replayed_result  # as below, but for HTTP and certificates

        result, rejected = replayed_result(paths, layout, arguments.nodes, on_unread, exact_ids)
    unread.sum_up(len(paths))
    if rejected:
        note(f"{counted(rejected, 'line')} rejected")
    if not result.messages:
        note("the input holds no messages")
    render.print_result(msgspec.json.encode(result), arguments)
    return int(unread.count > 0 or (rejected > 0 and result.messages == 0))


def _centrally(
    paths: Sequence[str], layout: Layout, on_unread: OnUnread | None, long: bool, exact_ids: bool
) -> tuple[Result, int]:
    from shoal.central.run import central_result  # slow to load, and a cluster's client has no use for it

    rejects = Rejects()
    with progress("reading and analysing", unit="B") as bar:
        result = central_result(
            paths, rejects.report, bar.update, layout, on_unread=on_unread, long=long, exact_ids=exact_ids
        )
    return result, rejects.count
