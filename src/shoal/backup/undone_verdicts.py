"""A restore undoes the verdicts from after its backup. This finds them in what is left of the old cluster."""

import asyncio
import contextlib
import socket
import sqlite3
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace
from yarl import URL

from shoal.backup.folder import FILE_NAME, Backup, BackupFolder
from shoal.backup.records import PATIENCE_S
from shoal.casework.decisions import VERDICTS, events_going_back
from shoal.casework.events.log import SUBSCRIPTIONS
from shoal.client.cluster import Cluster
from shoal.client.manifest import read_manifest
from shoal.deploy.local.layout import LocalFolder
from shoal.ledger.cipher import is_encrypted
from shoal.ledger.key_file import KeyFile
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.runtime.errors import CommandError

MOST_TRIED, CONNECT_S = 5, 2.0


def has_ban_tools(backup: Backup) -> bool:
    return any(key.startswith(SUBSCRIPTIONS) for key in backup.snapshot.entries)


def is_backup(folder: Path) -> bool:
    return (folder / FILE_NAME).exists()


def in_doubt(backup: Backup, later: Iterable[Iterable[str]]) -> dict[str, bytes | None]:
    """Stands in for a ledger that is lost. Any verdict that a backup knows of may have been changed in it."""
    return dict.fromkeys(key for keys in (backup.snapshot.entries, *later) for key in keys if key.startswith(VERDICTS))


def verdicts_in(folder: Path) -> dict[str, bytes | None] | None:
    """The entries of a backup or a stopped cluster's ledger, if it has one. A value is None if its key is lost."""
    with contextlib.suppress(CommandError, OSError, sqlite3.Error):
        if is_backup(folder):
            entries = BackupFolder(folder).read().snapshot.entries
            return {key: value for key, value in entries.items() if key.startswith(VERDICTS)}
        if (file := LocalFolder(folder).ledger_file).exists():
            keys = [key for node in folder.glob("*/") for key in KeyFile(node).keys.values()]

            def opened(value: bytes) -> bytes | None:
                return next((entry.value for key in keys if (entry := key.decrypt(value))), None)

            entries = entries_at_rest(file, [VERDICTS])
            return {key: opened(value) if is_encrypted(key, value) else value for key, value in entries.items()}
    return None


def still_answers(folder: Path) -> bool:
    async def ask() -> None:
        async with asyncio.timeout(PATIENCE_S), Cluster.open(folder) as cluster:
            await cluster.request("GET", "/v1/me")

    with contextlib.suppress(CommandError, OSError):
        if any(_listens(URL(each.url)) for each in read_manifest(folder).nodes[:MOST_TRIED]):
            asyncio.run(ask())
            return True
    return False


def _listens(url: URL) -> bool:
    """A client would spend all its patience on a cluster that has stopped."""
    with contextlib.suppress(OSError), socket.create_connection((url.host, url.port or 0), CONNECT_S):
        return True
    return False


def with_events(backup: Backup, later: Sequence[Mapping[str, bytes | None]]) -> tuple[Backup, int]:
    """With the events that take a ban tool back to its verdicts, and for how many groups those are."""
    own, now = backup.snapshot.entries, time.time()
    logged = [
        events_going_back(key.removeprefix(VERDICTS), own.get(key), [it[key] for it in later if key in it], now)
        for key in sorted(set[str]().union(*later))
    ]
    entries = own | {key: value for each in logged for key, value in each.items()}
    return replace(backup, snapshot=replace(backup.snapshot, entries=entries)), sum(map(bool, logged))
