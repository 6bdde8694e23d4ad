"""`shoal host`: everything that one machine runs, from the folder that `shoal init` wrote for it."""

import argparse
import threading
from pathlib import Path

from shoal.backup import records
from shoal.cli.commands.etcd import add_trust_disk
from shoal.deploy.host_supervisor import run_host


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="this host's folder, from `shoal init`")
    add_trust_disk(parser)


def run(arguments: argparse.Namespace) -> int:
    threading.Thread(target=records.follow_host, args=[arguments.folder.resolve()], daemon=True).start()
    run_host(arguments.folder.resolve(), arguments.trust_disk)
    return 0
