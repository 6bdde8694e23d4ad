"""A restore loses the decisions from after its backup. This finds out which, from what is left of the old cluster."""

import asyncio
import contextlib
import socket
import sqlite3
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace
from yarl import URL

from shoal.backup.folder import FILE_NAME, Backup, BackupFolder
from shoal.backup.records import PATIENCE_S
from shoal.casework.case_store import MEMBER_LIST_KIND
from shoal.casework.events.log import LOG, NEW, SUBSCRIPTIONS, Logged
from shoal.casework.verdicts.entries import VerdictGiven, VerdictUndone, VerdictWithdrawn, decode_write
from shoal.casework.verdicts.events import StepNotice
from shoal.casework.verdicts.log import DECISIONS, LOG_HEAD, RESTORED, TAIL, LogHead, LostDecisions
from shoal.client.cluster import Cluster
from shoal.client.manifest import read_manifest
from shoal.deploy.local.layout import LocalFolder
from shoal.ledger.cipher import is_encrypted
from shoal.ledger.key_file import KeyFile
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.migrations.verdicts.rulings import VERDICTS, change_in, decode_rulings
from shoal.runtime.errors import CommandError

PREFIXES = DECISIONS, VERDICTS
MOST_TRIED, CONNECT_S = 5, 2.0
MOST_GROUPS = 5_000  # their events fit in one write
_RULINGS = VerdictGiven, VerdictWithdrawn, VerdictUndone


def has_ban_tools(backup: Backup) -> bool:
    return any(key.startswith(SUBSCRIPTIONS) for key in backup.snapshot.entries)


def is_backup(folder: Path) -> bool:
    return (folder / FILE_NAME).exists()


def verdicts_in(folder: Path) -> dict[str, bytes | None] | None:
    """The entries of a backup or a stopped cluster's ledger, if it has one. A value is None if its key is lost."""
    with contextlib.suppress(CommandError, OSError, sqlite3.Error):
        if is_backup(folder):
            entries = BackupFolder(folder).read().snapshot.entries
            return {key: value for key, value in entries.items() if key.startswith(PREFIXES)}
        if (file := LocalFolder(folder).ledger_file).exists():
            keys = [key for node in folder.glob("*/") for key in KeyFile(node).keys.values()]

            def opened(value: bytes) -> bytes | None:
                return next((entry.value for key in keys if (entry := key.decrypt(value))), None)

            entries = entries_at_rest(file, PREFIXES)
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


class _Known(NamedTuple):
    """What some entries say: the sequence of the last event, and that of each group's last ruling among them."""

    sequence: int
    groups: dict[str, int]
    is_whole: bool

    @classmethod
    def in_entries(cls, entries: Mapping[str, bytes | None]) -> "_Known":
        sequences, groups = [0], dict[str, int]()
        for key, value in ((key, value) for key, value in entries.items() if value):
            if key == LOG_HEAD:
                sequences.append(msgspec.json.decode(value, type=LogHead).sequence)
            elif key == RESTORED:
                sequences.append(msgspec.json.decode(value, type=LostDecisions).sequence)
            elif key.startswith(VERDICTS):
                groups[key.removeprefix(VERDICTS)] = decode_rulings(value).sequence or 0
            elif key.startswith(TAIL) and isinstance(entry := decode_write(value).entry, _RULINGS):
                groups[entry.group] = entry.sequence
        return cls(max([*sequences, *groups.values()]), groups, all(entries.values()))


def with_doubt(backup: Backup, later: Sequence[Mapping[str, bytes | None]], has_old_ledger: bool) -> Backup | None:
    """With a note for the log of what may be lost, and without the bans that were still to be sent.

    None if the old ledger is among the `later` entries, and shows that nothing is lost.
    """
    has_gap = any(copy.kind == MEMBER_LIST_KIND for copy in backup.lacked)  # it may be anywhere in the log
    entries = _doubted(dict(backup.snapshot.entries), later, has_old_ledger, has_gap)
    return None if entries is None else replace(backup, snapshot=replace(backup.snapshot, entries=entries))


def noting_doubt(entries: Mapping[str, bytes]) -> dict[str, bytes]:
    """The same for a ledger's entries, when nothing is known of what came after them."""
    return _doubted(dict(entries), (), has_old_ledger=False, has_gap=False) or {}


def _doubted(
    entries: dict[str, bytes], later: Sequence[Mapping[str, bytes | None]], has_old_ledger: bool, has_gap: bool
) -> dict[str, bytes] | None:
    own = _Known.in_entries({key: value for key, value in entries.items() if key.startswith(PREFIXES)})
    others = list(map(_Known.in_entries, later))

    def is_lost(group: str, sequence: int) -> bool:
        return sequence > (own.sequence if LOG_HEAD in entries else own.groups.get(group, 0))

    groups = {group for each in others for group, sequence in each.groups.items() if is_lost(group, sequence)}
    is_current = has_old_ledger and all(each.is_whole and each.sequence <= own.sequence for each in others)
    if is_current and not (groups or has_gap):
        return None
    after = min([0 if has_gap else own.sequence, *(sequence - 1 for sequence in _drop_unsent_bans(entries))])
    earlier = msgspec.json.decode(entries[RESTORED], type=LostDecisions) if RESTORED in entries else None
    if earlier and msgspec.json.decode(entries.get(LOG_HEAD, b"{}"), type=LogHead).sequence <= earlier.sequence:
        # The log has yet to learn of the restore or recovery before.
        after, groups = min(after, earlier.in_doubt_after), groups.union(earlier.groups)
    last = max(each.sequence for each in (own, *others))
    lost = LostDecisions(int(time.time()), last, after, tuple(sorted(groups)[:MOST_GROUPS]))
    return entries | {RESTORED: msgspec.json.encode(lost)}


def without_unsent_bans(backup: Backup) -> Backup:
    """For a copy beside the old cluster, which sends them itself."""
    _drop_unsent_bans(entries := dict(backup.snapshot.entries))
    return replace(backup, snapshot=replace(backup.snapshot, entries=entries))


def _drop_unsent_bans(entries: dict[str, bytes]) -> list[int]:
    """Returns their sequences. The old cluster may have sent them since, and then a release."""
    dropped = list[int]()
    for key in [key for key in entries if key.startswith((NEW, LOG))]:
        events = msgspec.json.decode(entries.pop(key), type=list[Logged])
        bans = {each.id: sequence for each in events if (sequence := _sequence_of_ban(each))}
        dropped += bans.values()
        if rest := [each for each in events if each.id not in bans]:
            entries[key] = msgspec.json.encode(rest)
    return dropped


def _sequence_of_ban(event: Logged) -> int | None:
    if event.kind != "verdict.given":
        return None
    if change := change_in(event):
        return change.sequence if change.ruling.verdict == "coordinated" else None
    return notice.sequence if (notice := msgspec.json.decode(event.content, type=StepNotice)).bans else None
