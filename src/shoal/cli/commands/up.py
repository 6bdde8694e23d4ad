"""`shoal up`: a cluster on this machine, in the foreground."""

import argparse
import contextlib
import threading
import time
from pathlib import Path
from typing import NoReturn

from shoal.backup import records
from shoal.cli import options
from shoal.deploy.local import cluster as local
from shoal.deploy.settings import DEFAULT_NODES
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import Stopped, stop_on_signals
from shoal.runtime.terminal import counted, note

LEAVERS_EVERY_S = 5.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--nodes", type=options.node_count, metavar="N", help=f"how many nodes (default: {DEFAULT_NODES})"
    )
    parser.add_argument("--dir", type=Path, required=True, metavar="D", help="the cluster's folder, new or to resume")
    parser.add_argument("--etcd", action="store_true", help="keep the ledger in three etcd members, not in SQLite")
    options.add_settings(parser)


def run(arguments: argparse.Namespace) -> int:
    stop_on_signals()
    given = options.given_settings(arguments)
    with (
        contextlib.suppress(Stopped),
        local.running(arguments.dir, arguments.nodes, given, etcd=arguments.etcd) as cluster,
    ):
        note(f"Ready: {counted(len(cluster.urls), 'node')}. Ctrl-C stops the cluster.")
        note(f"  console  {cluster.urls[0]}/")
        note(f"  tokens   {cluster.directory / 'cluster.json'}")
        watch(cluster)
    return 0


def _retire_leavers(cluster: local.LocalCluster) -> NoReturn:
    """A node that is drained over HTTP stops by itself, or had stopped already."""
    while True:
        time.sleep(LEAVERS_EVERY_S)
        for name in [each for each in cluster.configs if cluster.processes[each].returncode is not None]:
            with contextlib.suppress(CommandError, OSError):
                if not cluster.answers(name):  # it may have been started again by hand
                    cluster.retire_if_gone(name)


def watch(cluster: local.LocalCluster) -> NoReturn:
    """Reports nodes that die, until a signal ends the command. A backup's disk that hangs holds up neither."""
    threading.Thread(target=records.follow_nodes, args=[cluster.directory], daemon=True).start()
    threading.Thread(target=_retire_leavers, args=[cluster], daemon=True).start()
    while True:
        for name, status in cluster.newly_dead().items():
            with contextlib.suppress(OSError):  # a closed terminal is no reason to stop the other nodes
                note(f"{name} stopped with status {status}, and is not restarted; see {cluster.layout.log(name)}")
        time.sleep(0.1)
