"""`shoal backup`: copies what cannot be recomputed from a running cluster."""

import argparse
import asyncio
from pathlib import Path

from shoal.backup.folder import BackupFolder
from shoal.backup.taking import take
from shoal.cli import options
from shoal.runtime.terminal import counted, moment, note, size


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument("--out", type=Path, required=True, metavar="FOLDER", help="a new folder for the backup")
    parser.add_argument("--messages", action="store_true", help="also copy every retained message")
    parser.add_argument("--update", action="store_true", help="replace the folder's backup, copying only what is new")


def run(arguments: argparse.Namespace) -> int:
    (folder := BackupFolder(arguments.out)).prepare(arguments.update)
    backup = asyncio.run(take(arguments.cluster, folder, arguments.messages))
    written, held = folder.finish(backup), "with" if backup.has_messages else "without"
    note(
        f"Backed up the cluster as of {moment(backup.snapshot.now)}, {held} messages: {size(written)} in {folder.path}."
    )
    note("The folder holds tokens and users' text. Keep it as secret as the cluster's own.")
    if backup.lacking:
        note(f"No node could give {counted(len(backup.lacking), 'object')}. See `shoal status`, then run --update.")
    return int(bool(backup.lacking))
