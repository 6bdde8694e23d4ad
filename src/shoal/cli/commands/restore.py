"""`shoal restore`: the folder of a new cluster that starts as a backup ended."""

import argparse
from collections.abc import Sequence
from pathlib import Path

from shoal.backup.catching_up import CaughtUp, caught_up
from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.records import surviving
from shoal.backup.restoring import NEW_TOKENS, old_hosts, restore_here, restore_on_hosts
from shoal.backup.undone_verdicts import (
    has_ban_tools,
    is_backup,
    still_answers,
    verdicts_in,
    with_doubt,
    without_unsent_bans,
)
from shoal.cli import options
from shoal.cli.commands.init import require_hosts, say_next_steps
from shoal.compat import PREVIOUS_LEVEL, PREVIOUS_RELEASE
from shoal.deploy.hosts import parse_host, read_hosts
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, moment, note


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="what `shoal backup` wrote")
    parser.add_argument("--dir", type=Path, required=True, metavar="D", help="a new folder for the cluster")
    since = "the old cluster's folder or a later backup, for what was revoked or erased since"
    parser.add_argument("--since", type=Path, action="append", default=[], metavar="FOLDER", help=since)
    parser.add_argument(
        "--trial", action="store_true", help="the old cluster goes on, so take back none of its verdicts"
    )
    keep = "let the backup's tokens work even if the old ledger cannot be read, and so any that was revoked unrecorded"
    parser.add_argument("--keep-tokens", action="store_true", help=keep)
    parser.add_argument("--allow-missing", action="store_true", help="exit with 0 even if the backup lacks objects")
    add = parser.add_argument_group("where it runs (default: as the old cluster did)").add_argument
    add("--nodes", type=options.node_count, metavar="N", help="on this machine, with this many nodes")
    add("--host", action="append", default=[], metavar="HOST", help="on this host; give it for each")
    add("--hosts", type=Path, metavar="FILE", help="on these hosts, one a line")
    add("--etcd", action="append", default=[], metavar="HOST", help="a host that runs an etcd member; give 1, 3 or 5")
    add("--data", default="", metavar="PATH", help="where hosts keep their data")


def run(arguments: argparse.Namespace) -> int:
    (folder := BackupFolder(arguments.folder)).read()  # there may be no folder to lock
    with folder.in_sole_use():
        return _restore(folder.read(), folder, arguments)


def _restore(backup: Backup, folder: BackupFolder, arguments: argparse.Namespace) -> int:
    hosts = [*map(parse_host, arguments.host), *(read_hosts(arguments.hosts) if arguments.hosts else [])]
    if not arguments.nodes:
        hosts = hosts or old_hosts(backup)
    if (arguments.nodes and hosts) or (not hosts and (arguments.etcd or arguments.data)):
        raise CommandError("give --nodes for a cluster on this machine, or hosts with any --etcd and --data; not both")
    restored = f"Restored the cluster as of {moment(backup.snapshot.now)}"
    known, was_read, old_folders = surviving(backup, folder.path, arguments.since)
    of_verdicts = None
    if arguments.trial:
        backup = without_unsent_bans(backup)
    elif has_ban_tools(backup):
        backup, of_verdicts = _telling_ban_tools(backup, old_folders)
    latest = caught_up(backup, known, renews_tokens=not (was_read or arguments.keep_tokens))
    if hosts:
        require_hosts(hosts)
        members = [*map(parse_host, arguments.etcd)]
        etcd = restore_on_hosts(latest, folder, arguments.dir, hosts, members, arguments.data)
        note(f"{restored}. Each host must start with an empty data folder.")
        say_next_steps(arguments.dir, len(hosts), etcd)
    else:
        nodes = arguments.nodes or len(backup.roster.members)
        restore_here(latest, folder, arguments.dir, nodes, backup.is_on_etcd and not old_hosts(backup))
        note(f"{restored}, with {counted(nodes, 'node')}. Start it with: shoal up --dir {arguments.dir}")
    if backup.page.level == PREVIOUS_LEVEL:
        note(f"Release {PREVIOUS_RELEASE} can start it too, until you run `shoal upgrade --finish`.")
    _say_what_came_along(latest, was_read, arguments.dir)
    if of_verdicts:
        note(of_verdicts)
    if not (backup.has_messages or backup.has_aliases):
        note("This backup has no aliases, so whoever was renamed before it counts as a new person.")
    if backup.lacking:
        note(f"The backup lacks {counted(len(backup.lacking), 'object')}, which the cluster will show as missing.")
        if not arguments.allow_missing:
            note("The cluster can be started all the same. To accept such a loss in a script, give --allow-missing.")
            return 1
    return 0


def _telling_ban_tools(backup: Backup, folders: Sequence[Path]) -> tuple[Backup, str]:
    compare = "compare your ban tool's list with `shoal bans`."
    if any(map(still_answers, folders)):
        return (
            without_unsent_bans(backup),
            f"The old cluster still answers, so webhooks keep its verdicts. If you replace it, {compare}",
        )
    later = {each: found for each in folders if (found := verdicts_in(each)) is not None}
    if not (doubting := with_doubt(backup, list(later.values()), not all(map(is_backup, later)))):
        return backup, "The old cluster's ledger has no later decision, so webhooks have nothing to be told."
    return doubting, (
        "warning: verdicts and appeals from after the backup may be lost. Webhooks will be told that the ban list "
        f"is in doubt, and no ban is sent again, so {compare}"
    )


def _say_what_came_along(latest: CaughtUp, was_read: bool, directory: Path) -> None:
    since = f"{counted(len(latest.revoked), 'revoked token')} and {counted(len(latest.erasures), 'erasure')}"
    note(f"Found {since} from after the backup, which still hold.")
    if was_read:
        note("The old cluster's ledger was read. It forgets an erasure after twice --retain, so check any older ones.")
    else:
        tokens = "" if latest.renewed else " and those tokens work again"
        note(
            "warning: the old cluster's ledger could not be read, so it is not known what was revoked or erased "
            f"over HTTP after {moment(latest.backup.snapshot.now)}. Unless a later command recorded them, those people "
            f"are back{tokens}: withdraw them again, or give an old node's data folder as --since."
        )
    if latest.renewed:
        note(
            "warning: no old token works, so relays and analysts are refused until they have new ones. "
            f"{directory / NEW_TOKENS} has each token's new secret: hand them out, and delete it. "
            "To go on with the old ones, restore into a new folder with --keep-tokens."
        )
    if latest.had_sign_on:
        note("Single sign-on is off, since it may have been changed after the backup. Set it with `shoal sso set`.")
    if latest.has_new_admin:
        note(f"The backup's admin token has been revoked, so {directory} has a new one.")
