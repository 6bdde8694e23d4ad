"""`shoal restore`: the folder of a new cluster that starts as a backup ended."""

import argparse
from collections.abc import Sequence
from pathlib import Path

from shoal.backup.catching_up import CaughtUp, caught_up
from shoal.backup.entries import restored_level
from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.records import surviving
from shoal.backup.restoring import old_hosts, restore_here, restore_on_hosts
from shoal.backup.undone_verdicts import has_ban_tools, in_doubt, is_backup, still_answers, verdicts_in, with_events
from shoal.cli import options
from shoal.cli.commands.init import require_hosts, say_next_steps
from shoal.deploy.hosts import parse_host, read_hosts
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, moment, note
from shoal.windows.levels import NEWEST_LEVEL, RELEASE_OF_LEVEL


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="what `shoal backup` wrote")
    parser.add_argument("--dir", type=Path, required=True, metavar="D", help="a new folder for the cluster")
    since = "the old cluster's folder or a later backup, for what was revoked or erased since"
    parser.add_argument("--since", type=Path, action="append", default=[], metavar="FOLDER", help=since)
    parser.add_argument(
        "--trial", action="store_true", help="the old cluster goes on, so take back none of its verdicts"
    )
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
    if has_ban_tools(backup) and not arguments.trial:
        backup, of_verdicts = _telling_ban_tools(backup, old_folders)
    latest = caught_up(backup, known)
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
    level = restored_level(backup, latest.erasures)
    if level > restored_level(backup, ()):
        note("Only this release and 0.5.0 can start it. To go back, restore with the old one, and erase again.")
    elif level < NEWEST_LEVEL:
        note(f"Release {RELEASE_OF_LEVEL[level]} can start it too, until you run `shoal upgrade --finish`.")
    _say_what_came_along(latest, was_read, arguments.dir)
    if of_verdicts:
        note(of_verdicts)
    if not (backup.has_messages or backup.has_aliases):
        note("This backup has no aliases, so whoever was renamed before it counts as a new person.")
    if backup.lacking:
        note(f"The backup lacks {counted(len(backup.lacking), 'object')}, which the cluster will show as missing.")
    return 0


def _telling_ban_tools(backup: Backup, folders: Sequence[Path]) -> tuple[Backup, str]:
    compare = "compare your ban tool's list with `GET /v1/member-lists`."
    if any(map(still_answers, folders)):
        return (
            backup,
            f"The old cluster still answers, so webhooks keep its verdicts. If you replace it, {compare}",
        )
    later = {each: found for each in folders if (found := verdicts_in(each)) is not None}
    if all(map(is_backup, later)):
        backup, groups = with_events(backup, [*later.values(), in_doubt(backup, later.values())])
        return backup, (
            f"warning: no webhook can be told of a group that was first ruled on after the last backup, so {compare} "
            f"Webhooks will be told again how it stands with {counted(groups, 'group')}."
        )
    backup, groups = with_events(backup, list(later.values()))
    return backup, f"Found later verdicts on {counted(groups, 'group')}. Webhooks will be told that those are undone."


def _say_what_came_along(latest: CaughtUp, was_read: bool, directory: Path) -> None:
    since = f"{counted(len(latest.revoked), 'revoked token')} and {counted(len(latest.erasures), 'erasure')}"
    note(f"Found {since} from after the backup, which still hold.")
    if was_read:
        note("The old cluster's ledger was read. It forgets an erasure after twice --retain, so check any older ones.")
    else:
        note(
            "warning: the old cluster's ledger could not be read, so it is not known what was revoked or erased "
            f"over HTTP after {moment(latest.backup.snapshot.now)}. Unless a later command recorded them, those tokens "
            "work again and those people are back: revoke and erase them again, or give the old folder as --since."
        )
    if latest.has_new_admin:
        note(f"The backup's admin token has been revoked, so {directory} has a new one.")
