"""`shoal backup`: copies what cannot be recomputed from a running cluster."""

import argparse
import asyncio
import sys
from pathlib import Path

from shoal.backup import records
from shoal.backup.folder import BackupFolder
from shoal.backup.taking import take
from shoal.backup.withdrawals import Withdrawals
from shoal.cli import options
from shoal.runtime.terminal import counted, moment, note, size


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument("--out", type=Path, required=True, metavar="FOLDER", help="a new folder for the backup")
    parser.add_argument("--messages", action="store_true", help="also copy every retained message")
    parser.add_argument("--update", action="store_true", help="replace the folder's backup, copying only what is new")


def run(arguments: argparse.Namespace) -> int:
    with (folder := BackupFolder(arguments.out)).writing(arguments.update) as earlier:
        had_messages = earlier.has_messages if earlier else arguments.update and folder.has_messages()
        with_messages = arguments.messages or had_messages
        if not earlier:  # first, for an erasure that comes meanwhile; but an update may be refused as another cluster's
            records.remember_backup(arguments.cluster, folder.path)
        outdated = records.damaged_in(folder.path)  # the new backup is from after all that they told of
        backup = asyncio.run(take(arguments.cluster, folder, with_messages, earlier))
        written, held = folder.finish(backup), "with" if backup.has_messages else "without"
        for path in outdated:
            path.unlink()
    records.remember_backup(arguments.cluster, folder.path)
    records.keep(Withdrawals.in_ledger(backup.snapshot.entries, backup.taken_at), arguments.cluster)
    note(
        f"Backed up the cluster as of {moment(backup.snapshot.now)}, {held} messages: {size(written)} in {folder.path}."
    )
    note("The folder holds tokens and users' text. Keep it as secret as the cluster's own.")
    if with_messages and (page := backup.page).clock is not None and any(page.opened_in(page.closed + 1, sys.maxsize)):
        note("It lacks the messages in open windows. To have those too, move the replay clock on and run --update.")
    if lacking := backup.still_to_come:
        note(f"No node could give {counted(lacking, 'object')}. See `shoal status`, then run --update.")
    return int(bool(lacking))
