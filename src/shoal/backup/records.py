"""Keeps withdrawals outside the cluster, which a restore has lost: in the operator's folder, and in its backups.

Files never change, and each has what its folder lacked.
"""

import asyncio
import contextlib
import os
import sqlite3
import time
from collections.abc import Iterable, Iterator, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from shoal.access.table import sha256_of
from shoal.backup import record_files
from shoal.backup.folder import FILE_NAME, Backup, BackupFolder
from shoal.backup.places import BACKUPS, WITHDRAWN, path_of
from shoal.backup.withdrawals import Withdrawals
from shoal.client import manifest
from shoal.client.cluster import Cluster, Refused
from shoal.client.erasing import erase
from shoal.deploy.deployment import HOSTS
from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.revoking import issued_in
from shoal.erasure.answer import ErasedPerson
from shoal.erasure.withdrawn import WITHDRAWN_FILE, WITHDRAWN_KEYS, WithdrawnEntries, keep_late_keys, keys_kept_in
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.node.seed import OBJECTS
from shoal.node.snapshot import Snapshot
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note

_RECORD = "a list of withdrawals"
LOOK_EVERY_S, RECORD_EVERY_S = 0.25, 10.0
PATIENCE_S = 10.0  # a revocation must not wait long, and a restore's old cluster is usually gone


async def _of_cluster(cluster: Cluster) -> Withdrawals:
    asked_at, snapshot = time.time(), await cluster.get("/v1/backup", Snapshot, {"only": "withdrawals"})
    return Withdrawals.in_ledger(snapshot.entries, asked_at)


@contextlib.contextmanager
def _or_say_so(where: Path) -> Iterator[None]:
    """What was asked for has been done, so the command does not fail."""
    try:
        yield
    except (CommandError, OSError) as error:
        why = str(error) or "no answer in time"
        note(f"Nothing was recorded in {where}, so a restore may bring back what has been revoked or erased: {why}")


async def erase_for_good(cluster: Cluster, directory: Path, name: str, at: float | None) -> ErasedPerson:
    """An erasure that has begun goes on without its caller, so it is also recorded meanwhile, and if the wait ends."""
    erasing = asyncio.create_task(erase(cluster, name, at))
    try:
        while not (await asyncio.wait([erasing], timeout=RECORD_EVERY_S))[0]:
            with contextlib.suppress(CommandError, TimeoutError):
                keep(await asyncio.wait_for(_of_cluster(cluster), RECORD_EVERY_S), directory)
    finally:
        failure = None if erasing.cancel() else erasing.exception()
        if failure is None or (isinstance(failure, Refused) and failure.status == HTTPStatus.CONFLICT):
            await record(cluster, directory)
    return erasing.result()


async def record(cluster: Cluster, directory: Path) -> None:
    """After a revocation or an erasure. It takes along any that were made in another way."""
    if withdrawals := await if_readable(cluster, directory):
        keep(withdrawals, directory)


async def if_readable(cluster: Cluster, directory: Path) -> Withdrawals | None:
    with _or_say_so(directory):
        async with asyncio.timeout(PATIENCE_S):
            return await _of_cluster(cluster)
    return None


def keep(withdrawals: Withdrawals, directory: Path) -> None:
    """In a cluster's folder, and in each backup that was taken from there and is still where it was."""
    with _or_say_so(directory), record_files.in_turn(directory / WITHDRAWN):
        with _or_say_so(directory):
            withdrawals = _with_issued(withdrawals, directory).with_all(_kept_in(directory))
            for backup in set(_backups_of(directory)):
                keep_in(backup / OBJECTS, withdrawals)
        _keep_in(directory, withdrawals)


def follow_nodes(directory: Path, data: Path | None = None) -> NoReturn:
    """Keeps whatever the nodes in a cluster's folder or in `data` note, so that it reaches the backups."""
    seen = dict[Path, tuple[int, int]]()
    while True:
        time.sleep(LOOK_EVERY_S)
        for file in _nodes_files(data or directory) if os.path.isdir(directory / WITHDRAWN / BACKUPS) else ():
            with contextlib.suppress(OSError):
                if seen.get(file) != (now := ((status := file.stat()).st_ino, status.st_mtime_ns)):
                    seen[file] = now
                    for each in _noted_in([file]):
                        keep(each, directory)


def _nodes_files(folder: Path) -> list[Path]:
    """The folder may be a node's own, have some, be a host's, or have the folders that hosts run from."""
    with contextlib.suppress(OSError):
        return [file for at in ("", "*/", "data/*/", f"{HOSTS}/*/*/*/") for file in folder.glob(at + WITHDRAWN_FILE)]
    return []


def _noted_in(files: Iterable[Path]) -> Iterator[Withdrawals]:
    for file in files:
        with contextlib.suppress(CommandError, OSError, msgspec.DecodeError, KeyError):  # two mates have the same
            noted = read_config(file, WithdrawnEntries, "a node's list of withdrawals")
            yield replace(Withdrawals.in_ledger(noted.entries, noted.read_at), keys=keys_kept_in(file.parent))


def keep_in(folder: Path, withdrawals: Withdrawals) -> None:
    """In a backup's objects or a new cluster's folder. Writers take turns, since they may be of several clusters."""
    with _or_say_so(folder), record_files.in_turn(folder):
        _keep_in(folder, withdrawals)


def _keep_in(folder: Path, withdrawals: Withdrawals) -> None:
    keep_late_keys(folder, withdrawals.keys)
    _seal_records(folder, withdrawals)
    known = Withdrawals(tokens=withdrawals.tokens).with_all(_kept_in(folder))
    if new := withdrawals.as_stored(withdrawals.keys).with_all(()).beyond(known):
        record_files.add(folder / WITHDRAWN, new.as_stored(withdrawals.keys))


def _seal_records(folder: Path, own: Withdrawals) -> None:
    """Replaces those that were written before the cluster had a key."""
    for path, old in record_files.sound_by_path(folder / WITHDRAWN, Withdrawals, _RECORD).items():
        if old.is_of_cluster(own) and (new := old.as_stored(own.keys)) != old:
            record_files.add(folder / WITHDRAWN, new)
            path.unlink(missing_ok=True)


def remember_backup(directory: Path, backup: Path) -> None:
    manifest.read_manifest(directory)  # a mistyped folder is not to be made
    with _or_say_so(directory), record_files.in_turn(directory / WITHDRAWN):
        record_files.add(directory / WITHDRAWN / BACKUPS, backup.resolve().as_uri())


def _backups_of(directory: Path) -> list[Path]:
    uris = record_files.sound_in(directory / WITHDRAWN / BACKUPS, str, "a backup's place")
    for path in record_files.damaged_in(directory / WITHDRAWN / BACKUPS):
        note(f"{path} is damaged, so nothing is recorded in the backup that it named until you update that.")
    return [path for path in map(path_of, uris) if (path / OBJECTS).is_dir()]


def damaged_in(folder: Path) -> list[Path]:
    """Of a cluster's folder or a backup's."""
    return [path for each in (folder, folder / OBJECTS) for path in record_files.damaged_in(each / WITHDRAWN)]


def _kept_in(folder: Path) -> list[Withdrawals]:
    keys = keys_kept_in(folder)
    return [replace(each, keys=keys) for each in record_files.sound_in(folder / WITHDRAWN, Withdrawals, _RECORD)]


def _with_issued(withdrawals: Withdrawals, directory: Path) -> Withdrawals:
    """The cluster knows only the certificates that it has seen in use."""
    return replace(withdrawals, certificates=withdrawals.certificates.union(issued_in(directory)))


class Surviving(NamedTuple):
    """Unless the old cluster's own ledger `was_read`, whatever no command has recorded is not `known`.

    The `folders` have turned out to be of the backup's cluster.
    """

    known: Withdrawals
    was_read: bool
    folders: tuple[Path, ...] = ()


def surviving(backup: Backup, folder: Path, named: Sequence[Path]) -> Surviving:
    """From the backup's folder, the one that it was taken from, and the `named` ones, which must be of its cluster."""
    own = Withdrawals.in_ledger(backup.snapshot.entries)
    found = [Surviving(each, False) for each in _kept_in(folder / OBJECTS)]
    for each in named:
        found += (some := _found_in(each))
        if not any(own.is_of_cluster(it.known) for it in some):
            raise CommandError(f"{each} has no record of this backup's cluster; name its folder, or a later backup")
    if backup.origin:
        found += (some := _found_in(origin := path_of(backup.origin)))
        if any(own.is_of_cluster(each.known) for each in some):
            named = [*named, origin]
    was_read = any(each.was_read and own.is_of_cluster(each.known) for each in found)
    _check_damage([folder, *named], own, was_read)
    keys = own.with_all(each.known for each in found).keys
    known = own.with_erasures_opened(keys).with_all(each.known.with_erasures_opened(keys) for each in found)
    return Surviving(known, was_read, tuple(named))


def _check_damage(folders: Sequence[Path], own: Withdrawals, was_read: bool) -> None:
    """A damaged record may be the only one, unless the ledger or a whole set of this cluster's records was read.

    The first folder is the backup. Once it has been moved it gets no more records, so its set is not whole.
    """
    damaged, has_all = list[Path](), was_read
    for folder in folders:
        with contextlib.suppress(CommandError, OSError):  # `_found_in` has said so
            damaged += (some := damaged_in(folder))
            if folder == folders[0] and all(folder.resolve() not in _backups_of(each) for each in folders[1:]):
                continue
            has_all |= not some and any(map(own.is_of_cluster, _kept_in(folder) + _kept_in(folder / OBJECTS)))
    if damaged and not has_all:
        advice = "give the old cluster's folder as --since, or delete that file and revoke and erase again"
        raise CommandError(f"{damaged[0]} is damaged, and may be the only record of a revocation or erasure; {advice}")
    for path in damaged:
        note(f"{path} is damaged, so the other records of revocations and erasures were used.")


def _found_in(folder: Path) -> list[Surviving]:
    """Its records, and whatever else is there: a backup, a ledger's file, hosts' folders, or a cluster that answers."""

    async def ask() -> Withdrawals:
        async with asyncio.timeout(PATIENCE_S), Cluster.open(folder) as cluster:
            return await _of_cluster(cluster)

    found, ledgers = list(_noted_in(_nodes_files(folder))), list[Withdrawals]()
    try:
        found += _kept_in(folder) + _kept_in(folder / OBJECTS)
        if (folder / FILE_NAME).exists():
            later = BackupFolder(folder).read()
            found.append(Withdrawals.in_ledger(later.snapshot.entries, later.taken_at))
        elif (file := LocalFolder(folder).ledger_file).exists():
            ledgers.append(Withdrawals.in_ledger(entries_at_rest(file, WITHDRAWN_KEYS), time.time()))
        elif (folder / manifest.FILE_NAME).exists():
            tokens = manifest.read_manifest(folder).tokens
            own = Withdrawals(tokens={sha256_of(tokens[role]): role for role in tokens})
            found.append(_with_issued(own, folder).with_all(found))
            with contextlib.suppress(CommandError, TimeoutError):
                ledgers.append(asyncio.run(ask()))
    except (CommandError, OSError, sqlite3.Error, msgspec.DecodeError, KeyError) as error:
        note(f"Not all that {folder} knows of revocations and erasures could be read: {error}")
    return [*(Surviving(each, False) for each in found), *(Surviving(each, True) for each in ledgers)]
