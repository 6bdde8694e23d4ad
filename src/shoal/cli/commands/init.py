"""`shoal init`: the folders that run a cluster on real machines."""

import argparse
from collections.abc import Sequence
from pathlib import Path

from shoal.cli import options
from shoal.deploy.founding import Placed, found
from shoal.deploy.hosts import NODE_PORT, Host, parse_host, read_hosts
from shoal.deploy.settings import QUICK_S
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, note, table
from shoal.windows.placement import too_few_zones
from shoal.windows.settings import CREW_SIZE, Member


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("host", nargs="*", metavar="HOST", help=f"host[:port][,zone]; the default port is {NODE_PORT}")
    parser.add_argument("--hosts", type=Path, metavar="FILE", help="more hosts, one a line")
    parser.add_argument("--dir", type=Path, required=True, metavar="D", help="a new folder for what this writes")
    parser.add_argument(
        "--etcd",
        action="append",
        metavar="HOST",
        help="a host that runs an etcd member, with or without a node; give 1, 3 or 5 "
        "(default: the first three hosts, from different zones if there are any)",
    )
    parser.add_argument(
        "--data", default="data", metavar="PATH", help="where hosts keep their data (default: data, in their folder)"
    )
    options.add_settings(parser)


def run(arguments: argparse.Namespace) -> int:
    hosts = [*map(parse_host, arguments.host), *(read_hosts(arguments.hosts) if arguments.hosts else [])]
    require_hosts(hosts)
    members, settings = [*map(parse_host, arguments.etcd or [])], options.settings_from(arguments, len(hosts))
    say_next_steps(arguments.dir, len(hosts), found(arguments.dir, hosts, members, arguments.data, settings))
    if reason := too_few_zones([Member(host.url(), host.url(), host.zone) for host in hosts]):
        print(f"Note that {reason}. Three zones can lose any one.")
    if settings.window_s > QUICK_S:
        note(
            f"A result comes every {settings.every_s} s, so a raid may be over before its alert. With --quick, one "
            f"comes every {QUICK_S} s, for more CPU. That cannot be turned on later: see the operator's guide."
        )
    return 0


def require_hosts(hosts: Sequence[Host]) -> None:
    if not CREW_SIZE <= len(hosts) <= options.MOST_NODES:
        raise CommandError(f"a cluster takes {CREW_SIZE} to {options.MOST_NODES:,} hosts, not {len(hosts):,}")


def say_next_steps(directory: Path, nodes: int, etcd: Sequence[Placed]) -> None:
    note(f"Wrote {counted(nodes, 'node')} and {counted(len(etcd), 'etcd member')} to {directory}.")
    rows = [(member.name, f"hosts/{host.folder}", member.client_url, member.peer_url) for member, host in etcd]
    print(table(("member", "folder", "clients", "peers"), rows))
    note(f"Copy each folder in {directory / 'hosts'} to its host, and there run: shoal host FOLDER")
    note(f"Then check the cluster with: shoal status --cluster {directory}")
