"""Writes the folders of a new cluster on real machines."""

import contextlib
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET

from shoal.access.leaving_members import member_name
from shoal.access.table import Role, first_secrets, first_tokens
from shoal.deploy.certificates import Authority
from shoal.deploy.clients import write_clients
from shoal.deploy.deployment import Deployment, note_origin
from shoal.deploy.etcd_config import EtcdMember
from shoal.deploy.hosts import LAST_PORT, NODE_PORT, Host, require_distinct
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder, sync, sync_tree
from shoal.windows.settings import Member, Settings

ETCD_SIZES = (1, 3, 5)
HTTPS_PORT = 443  # a URL leaves it out, and etcd takes none without a port


class Placed(NamedTuple):
    """An etcd member, and the host whose folder holds it."""

    member: EtcdMember
    host: Host


def found(
    directory: Path, hosts: Sequence[Host], members: Sequence[Host], data: str, settings: Settings
) -> list[Placed]:
    with drafting(directory) as draft:
        authority = Authority.create().for_new_cluster()
        etcd = write_cluster(draft, hosts, members, data, settings, first_secrets(), authority)
        note_origin(draft, directory)
        return etcd


def write_cluster(
    draft: Path,
    hosts: Sequence[Host],
    members: Sequence[Host],
    data: str,
    settings: Settings,
    secrets: Mapping[Role, str],
    authority: Authority,
) -> list[Placed]:
    """`members` are the hosts of etcd; with none, three are chosen. `data` is where each host keeps its data."""
    require_distinct(hosts)
    if not data or data.startswith("~"):
        raise CommandError("--data takes an absolute path, or one that starts at each host's folder")
    etcd = _place_etcd(members or _spread(hosts), hosts)
    nodes = [Member(f"n{index}", host.url(), host.zone) for index, host in enumerate(hosts)]
    deployment = Deployment(
        cluster=authority.cluster or UNSET,
        data=data,
        first_tokens=first_tokens(secrets),
        settings=settings,
        etcd=[placed.member for placed in etcd],
        founders=nodes,
        nodes=nodes,
        names_used=len(nodes),
    )
    authority.save(draft)
    deployment.write(draft)
    write_clients(draft, secrets, deployment.listed)
    for node, host in zip(nodes, hosts, strict=True):
        deployment.write_node(draft, node.name, host, authority)
    for member, host in etcd:
        deployment.write_member(draft, member.name, host, authority)
    return etcd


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
    require_distinct(homes)
    taken = {host.url() for host in hosts} | {home.url(HTTPS_PORT) for home in homes}
    placed = []
    for index, home in enumerate(homes):
        above = map(home.url, range((home.port or NODE_PORT) + 1, LAST_PORT + 1))
        free = (url for url in above if url not in taken)
        client_url, peer_url = next(free, None), next(free, None)
        if not client_url or not peer_url:
            raise CommandError(f"etcd needs two free ports above that of {home.url()}")
        taken |= {client_url, peer_url}
        placed.append(Placed(EtcdMember(member_name(index), client_url, peer_url), home))
    return placed


def _home(wanted: Host, hosts: Sequence[Host]) -> Host:
    """The listed host that `wanted` names, or else `wanted` itself, which then runs only etcd."""
    if wanted in hosts:
        return wanted
    named = (host for host in hosts if host.address == wanted.address and wanted.port in (None, host.port or NODE_PORT))
    return next(named, wanted)


@contextlib.contextmanager
def drafting(directory: Path) -> Iterator[Path]:
    """All of it or none, and never over another cluster's keys."""
    if directory.exists() and any(directory.iterdir()):
        raise CommandError(f"{directory} is not empty; choose a new folder")
    was_there = directory.exists()
    make_folder(directory)
    try:
        with tempfile.TemporaryDirectory(prefix=".draft-", dir=directory) as draft:
            yield Path(draft)
            sync_tree(Path(draft), "**/*")
            for path in list(Path(draft).iterdir()):
                path.rename(directory / path.name)
        sync(directory)
    finally:
        if not was_there and not any(directory.iterdir()):
            directory.rmdir()
