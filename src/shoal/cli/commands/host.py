"""`shoal host`: everything that one machine runs, from the folder that `shoal init` wrote for it."""

import argparse
import threading
import time
from pathlib import Path

from shoal.backup.places import beside_host
from shoal.cli.commands.etcd import add_trust_disk
from shoal.deploy.host_supervisor import run_host

LOOK_EVERY_S = 0.5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="this host's folder, from `shoal init`")
    add_trust_disk(parser)


def run(arguments: argparse.Namespace) -> int:
    threading.Thread(target=_record_withdrawals, args=[arguments.folder.resolve()], daemon=True).start()
    run_host(arguments.folder.resolve(), arguments.trust_disk)
    return 0


def _record_withdrawals(folder: Path) -> None:
    while not (folders := beside_host(folder)):
        time.sleep(LOOK_EVERY_S)
    from shoal.backup import records  # it loads most of a node's code, which few supervisors need

    records.follow_nodes(*folders)
