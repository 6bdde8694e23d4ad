"""Writes the folder of a new cluster that starts as a backup ended: one on this machine, or one for real hosts."""

import os
import shutil
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace
from yarl import URL

from shoal.backup.catching_up import CaughtUp
from shoal.backup.entries import placement_of, restored_entries
from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.records import keep_in
from shoal.backup.withdrawals import Withdrawals
from shoal.client.manifest import write_private
from shoal.deploy.certificates import AUTHORITY_KEY, FILES, Authority
from shoal.deploy.clients import list_revoked
from shoal.deploy.deployment import DEPLOYMENT_FILE, HOSTS, NODE_FILE, Deployment, bar_from_members, note_origin
from shoal.deploy.founding import Placed, drafting, write_cluster
from shoal.deploy.hosts import Host
from shoal.deploy.local.cluster import make
from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.local.ports import Ports
from shoal.deploy.revoking import address_of, host_of, issued_in
from shoal.node import seed
from shoal.node.config import NodeConfig
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import progress
from shoal.windows.settings import Member

SEED = "restore"
NEW_TOKENS = "new-tokens.json"


def old_hosts(backup: Backup) -> list[Host]:
    """None for a cluster that ran on one machine. A node that was being drained is left out."""
    roster = backup.roster
    nodes = [node for node in roster.members if node.url.startswith("https:") and node.name not in roster.draining]
    return [replace(host_of(node), zone=node.zone) for node in nodes]


def restore_here(latest: CaughtUp, folder: BackupFolder, directory: Path, nodes: int, etcd: bool) -> None:
    with drafting(directory) as draft, Ports() as ports:
        layout, backup = LocalFolder(draft), latest.backup
        configs, _ = make(layout, nodes, backup.page.settings, etcd, ports)
        write_private(layout.tokens_file, backup.secrets)
        _write_renewed(latest, draft)
        seeds = {each.name: (layout.config_file(each.name), f"../{SEED}/{each.name}") for each in configs}
        _write_seeds(latest, folder, configs[0].founders, seeds)


def restore_on_hosts(
    latest: CaughtUp, folder: BackupFolder, directory: Path, hosts: Sequence[Host], members: Sequence[Host], data: str
) -> list[Placed]:
    """The old authority signs the new hosts' certificates if the backup has its key, so clients' folders still work.

    `members` and `data` default to those of the old cluster.
    """
    known = Withdrawals.in_ledger((backup := latest.backup).snapshot.entries)
    if DEPLOYMENT_FILE in backup.files:
        old = msgspec.json.decode(backup.files[DEPLOYMENT_FILE], type=Deployment)
        were = [_host_of_member(URL(member.client_url), hosts) for member in old.etcd]
        is_same = list(hosts) == old_hosts(backup) and len(set(were)) == len(were)
        members, data = members or (were if is_same else []), data or old.data
    with drafting(directory) as draft:
        authority = _authority(backup, draft)
        if not backup.page.is_upgrading:  # or the last release may run the cluster, and issue its certificates
            authority = authority.for_new_cluster()
        etcd = write_cluster(draft, hosts, members, data or "data", backup.page.settings, backup.secrets, authority)
        _write_renewed(latest, draft)
        note_origin(draft, directory)
        list_revoked(draft, sorted(known.certificates))
        bar_from_members(draft, sorted(known.certificates))
        nodes = Deployment.read(draft).nodes
        seeds = {node.name: (draft / HOSTS / host_of(node).folder / NODE_FILE, SEED) for node in nodes}
        _write_seeds(latest, folder, nodes, seeds)
    for place in folder.path / seed.OBJECTS, directory:  # which then shows its origin, even with new tokens
        keep_in(place, Withdrawals(tokens=known.tokens, certificates=frozenset(issued_in(directory))))
    return etcd


def _write_renewed(latest: CaughtUp, draft: Path) -> None:
    if latest.renewed:
        write_private(draft / NEW_TOKENS, latest.renewed)


def _host_of_member(url: URL, hosts: Sequence[Host]) -> Host:
    """A member that has a machine to itself took the first port above the one that it was given."""
    address = address_of(str(url))
    is_alone = all(host.address != address for host in hosts)
    return Host(address, url.port - 1 if is_alone and url.port else None)


def _authority(backup: Backup, draft: Path) -> Authority:
    if AUTHORITY_KEY not in backup.files:
        return Authority.create()
    for name in (FILES.ca, AUTHORITY_KEY):
        (draft / name).touch(mode=0o600)
        (draft / name).write_bytes(backup.files[name])
    return Authority.load(draft)


def _write_seeds(
    latest: CaughtUp, folder: BackupFolder, nodes: Sequence[Member], seeds: Mapping[str, tuple[Path, str]]
) -> None:
    """`seeds` has each node's configuration file, and the path from there to the folder that it is to start from."""
    placement, folders = placement_of(backup := latest.backup, nodes), dict[str, Path]()
    for name, (file, relative) in seeds.items():
        write_private(file, replace(read_config(file, NodeConfig, "a node's configuration"), seed=relative))
        folders[name] = (file.parent / relative).resolve()
        (folders[name] / seed.OBJECTS).mkdir(mode=0o700, parents=True)
    entries = restored_entries(backup, placement, latest.erasures, time.time())
    seed.write_ledger([folders[node.name] for node in nodes], entries)
    copies = sorted(backup.copies - backup.lacked)
    with progress("checking", len(copies), " objects") as bar:
        for copy in copies:
            path = folder.path_of(copy)
            if not folder.has(copy):
                raise CommandError(f"the backup is damaged: {path} is missing or has changed")
            for name in placement.crews[copy.lane]:
                _link(path, folders[name] / seed.OBJECTS / path.name)
            bar.update()


def _link(source: Path, target: Path) -> None:
    """Objects never change, so on one file system their three copies need no room."""
    try:
        os.link(source, target)
    except OSError:
        shutil.copy(source, target)
