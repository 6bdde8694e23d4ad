"""`shoal init`: the folders that run a cluster on real machines."""

import argparse
import secrets
import tempfile
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, get_args

from shoal.cli import options
from shoal.deploy.certificates import Authority
from shoal.deploy.deployment import Deployment, host_folder
from shoal.deploy.etcd_config import EtcdMember
from shoal.deploy.hosts import LAST_PORT, NODE_PORT, Host, parse_host, read_hosts
from shoal.node.config import Role
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, note, table
from shoal.windows.settings import CREW_SIZE, Member

ETCD_SIZES = (1, 3, 5)


class Placed(NamedTuple):
    """An etcd member, and the host whose folder holds it."""

    member: EtcdMember
    host: Host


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
    if not CREW_SIZE <= len(hosts) <= options.MOST_NODES:
        raise CommandError(f"a cluster takes {CREW_SIZE} to {options.MOST_NODES:,} hosts, not {len(hosts):,}")
    _require_distinct(hosts)
    if not arguments.data or arguments.data.startswith("~"):
        raise CommandError("--data takes an absolute path, or one that starts at each host's folder")
    etcd = _place_etcd([*map(parse_host, arguments.etcd)] if arguments.etcd else _spread(hosts), hosts)
    nodes = [Member(f"n{index}", host.url(), host.zone) for index, host in enumerate(hosts)]
    deployment = Deployment(
        data=arguments.data,
        tokens={role: secrets.token_hex(24) for role in get_args(Role)},
        peer_token=secrets.token_hex(24),
        settings=options.settings_from(arguments, len(hosts)),
        etcd=[placed.member for placed in etcd],
        founders=nodes,
        nodes=nodes,
        names_used=len(nodes),
    )
    _write(arguments.dir, deployment, hosts, etcd)
    note(f"Wrote {counted(len(nodes), 'node')} and {counted(len(etcd), 'etcd member')} to {arguments.dir}.")
    rows = [(member.name, f"hosts/{host.folder}", member.client_url, member.peer_url) for member, host in etcd]
    print(table(("member", "folder", "clients", "peers"), rows))
    note(f"Copy each folder in {arguments.dir / 'hosts'} to its host, and there run: shoal host FOLDER")
    note(f"Then check the cluster with: shoal status --cluster {arguments.dir}")
    return 0


def _require_distinct(hosts: Sequence[Host]) -> None:
    folder, count = Counter(host.folder for host in hosts).most_common(1)[0]
    if count > 1:
        raise CommandError(f"{folder} is listed {count} times")


def _spread(hosts: Sequence[Host]) -> list[Host]:
    """The first three, but preferring a new machine, and then a new zone."""
    chosen: list[Host] = []
    for _ in range(3):
        addresses, zones = {host.address for host in chosen}, {host.zone for host in chosen}
        rest = (host for host in hosts if host not in chosen)
        chosen.append(min(rest, key=lambda host: (host.address in addresses, host.zone in zones)))
    return chosen


def _place_etcd(wanted: Sequence[Host], hosts: Sequence[Host]) -> list[Placed]:
    """Each member takes the first two free ports above its host's node port, even where no node runs."""
    if len(wanted) not in ETCD_SIZES:
        raise CommandError(f"give --etcd 1, 3 or 5 times, not {len(wanted)}")
    homes = [_home(host, hosts) for host in wanted]
    _require_distinct(homes)
    taken = {host.url() for host in hosts}
    placed = []
    for index, home in enumerate(homes):
        above = map(home.url, range((home.port or NODE_PORT) + 1, LAST_PORT + 1))
        free = (url for url in above if url not in taken)
        client_url, peer_url = next(free, None), next(free, None)
        if not client_url or not peer_url:
            raise CommandError(f"etcd needs two free ports above that of {home.url()}")
        taken |= {client_url, peer_url}
        placed.append(Placed(EtcdMember(f"etcd{index}", client_url, peer_url), home))
    return placed


def _home(wanted: Host, hosts: Sequence[Host]) -> Host:
    """The listed host that `wanted` names, or else `wanted` itself, which then runs only etcd."""
    if wanted in hosts:
        return wanted
    named = (host for host in hosts if host.address == wanted.address and wanted.port in (None, host.port or NODE_PORT))
    return next(named, wanted)


def _write(directory: Path, deployment: Deployment, hosts: Sequence[Host], etcd: Sequence[Placed]) -> None:
    """All of it or none, and never over another cluster's keys."""
    if directory.exists() and any(directory.iterdir()):
        raise CommandError(f"{directory} is not empty; choose a new folder")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = Authority.create()
    with tempfile.TemporaryDirectory(prefix=".draft-", dir=directory) as name:
        draft = Path(name)
        authority.save(draft)
        deployment.write(draft, authority)
        for node, host in zip(deployment.nodes, hosts, strict=True):
            deployment.write_node(host_folder(draft, host, authority), node.name, host)
        for member, host in etcd:
            deployment.write_member(host_folder(draft, host, authority), member.name, host)
        for path in list(draft.iterdir()):
            path.rename(directory / path.name)
