"""A backup's folder: one file that describes it, written last, and a file for each stored object."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
import zstandard

from shoal.access.table import Role
from shoal.compat import ReleaseTooOld
from shoal.node.locks import sole_use
from shoal.node.seed import OBJECTS
from shoal.node.snapshot import Snapshot
from shoal.records.watermark import Watermark
from shoal.refresh.archive.entries import HEAD, Head
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder, sync
from shoal.runtime.terminal import note
from shoal.windows.calendar import Page, page_in, roster_key
from shoal.windows.placement import Roster
from shoal.windows.restores import RESTORES, Restore, restores_in
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.files import copy_named, file_name
from shoal.windows.store.interface import Copy, FileListing
from shoal.windows.store.lost import LOST
from shoal.windows.store.packing import sound_members
from shoal.windows.store.packs import PACK, PackTable, packed

FILE_NAME = "backup.json.zst"
DRAFT = ".draft"
DECISIONS = "allowlist", "rules", "verdict/", "verdicts/head", "watches"


class Backup(msgspec.Struct, kw_only=True):
    """`secrets` are the operator's tokens, and `files` her authority and deployment, if her folder had them.

    `lacking` has the digests of the objects that no node could give. `origin` is the URI of her folder.
    """

    format: Literal[1] = 1
    release: str
    has_messages: bool
    is_on_etcd: bool
    secrets: dict[Role, str]
    files: dict[str, bytes]
    snapshot: Snapshot
    lacking: list[str]
    origin: str = ""
    has_aliases: bool = False  # for one without messages, whose seals then point at nothing else
    taken_at: float = 0.0  # by the wall clock, since a replay's may stand still between two backups
    sources: tuple[Watermark, ...] = ()  # those that had not ended, each with a stretch that it has to vouch for again

    @property
    def page(self) -> Page:
        return page_in(self.snapshot.entries)

    @property
    def roster(self) -> Roster:
        return msgspec.json.decode(self.snapshot.entries[roster_key(self.page.roster)], type=Roster)

    @property
    def head(self) -> Head:
        return msgspec.json.decode(self.snapshot.entries.get(HEAD, b"{}"), type=Head)

    @property
    def restores(self) -> list[Restore]:
        return restores_in(self.snapshot.entries.get(RESTORES))

    @property
    def decisions(self) -> dict[str, bytes]:
        return {key: value for key, value in self.snapshot.entries.items() if key.startswith(DECISIONS)}

    @property
    def decisions_digest(self) -> str:
        return digest_of(msgspec.msgpack.encode(self.decisions, order="sorted"))

    @property
    def copies(self) -> set[Copy]:
        return {copy for each in self.snapshot.holdings for copy in each.copies}

    @property
    def still_to_come(self) -> int:
        """How many of the lacked objects an update may get. An admin or an earlier restore has given up the rest."""
        return len(self.lacked - self.given_up)

    @property
    def given_up(self) -> set[Copy]:
        return {c for each in self.snapshot.holdings for c in each.copies if each.holders and c.digest == LOST}

    @property
    def lacked(self) -> set[Copy]:
        lacking = set(self.lacking)
        return {copy for copy in self.copies if copy.digest in lacking}


class DamagedBackup(CommandError):
    pass


class BackupFolder:
    def __init__(self, path: Path) -> None:
        self.path, self.file, self._objects = path, path / FILE_NAME, path / OBJECTS

    def in_sole_use(self) -> contextlib.AbstractContextManager[None]:
        return sole_use(self.path, CommandError(f"another backup or restore is at work in {self.path}"))

    @contextlib.contextmanager
    def writing(self, may_update: bool) -> Iterator[Backup | None]:
        """Yields the backup that it holds, if that can be read. One that was cut short goes on where it was."""
        make_folder(self.path)
        with self.in_sole_use():
            if self.file.exists() and not may_update:
                raise CommandError(f"{self.path} already holds a backup; choose a new folder, or give --update")
            if {each.name for each in self.path.iterdir()} - {FILE_NAME, OBJECTS, DRAFT}:
                raise CommandError(f"{self.path} holds other files; choose a new folder")
            self._objects.mkdir(mode=0o700, exist_ok=True)
            earlier = None
            try:
                earlier = self.read() if self.file.exists() else None
            except DamagedBackup:
                note(f"{self.file} is damaged, so it will be written again.")
            yield earlier

    def has_messages(self) -> bool:
        """By its objects, for a backup whose description cannot say."""
        kinds = {copy.kind for path in self._objects.iterdir() if (copy := copy_named(path.name))}
        for pack in self.packs().values():
            with self.path_of(pack).open("rb") as file:
                kinds.update(member.copy.kind for member in PackTable(pack, file).members())
        return bool(kinds & {"messages", "late"})

    def has(self, copy: Copy) -> bool:
        """It reads the file, since a backup's disk can damage one like any other."""
        try:
            if copy.kind == PACK:
                return bool(sound := self.sound_in(copy)) and packed(sound)[0] == copy
            return digest_of(self.path_of(copy).read_bytes()) == copy.digest
        except OSError:
            return False

    def packs(self) -> FileListing:
        return FileListing(filter(None, (copy_named(path.name) for path in self._objects.glob(f"{PACK}-*"))))

    def sound_in(self, pack: Copy) -> list[tuple[Copy, bytes]]:
        """The pack's objects that are not damaged."""
        try:
            blob = self.path_of(pack).read_bytes()
        except OSError:
            return []
        return [(each.copy, blob[each.start : each.stop]) for each in sound_members(pack, blob)]

    def path_of(self, copy: Copy) -> Path:
        if not (copy.kind.isalpha() and copy.digest.isalnum()):
            raise CommandError(f"{file_name(copy)!r} is not the name of an object")
        return self._objects / file_name(copy)

    def put(self, copy: Copy, blob: bytes) -> None:
        _write(self.path_of(copy), self.path_of(copy).with_suffix(DRAFT), blob)

    def finish(self, backup: Backup) -> int:
        """Until now the folder's earlier backup was whole. Returns the folder's size in bytes."""
        sync(self._objects)
        packed = zstandard.ZstdCompressor(write_checksum=True).compress(msgspec.json.encode(backup))
        _write(self.file, self.path / DRAFT, packed)
        sync(self.path)
        for path in set(self._objects.glob("*-*-*-*")) - set(map(self.path_of, backup.copies)):
            path.unlink()
        return len(packed) + sum(path.stat().st_size for path in self._objects.iterdir())

    def read(self) -> Backup:
        try:
            backup = msgspec.json.decode(zstandard.decompress(self.file.read_bytes()), type=Backup)
            page_in(backup.snapshot.entries)
        except (FileNotFoundError, NotADirectoryError):
            raise CommandError(f"{self.path} holds no finished backup: it has no {FILE_NAME}") from None
        except (zstandard.ZstdError, MemoryError) as error:  # its first bytes give its size
            raise DamagedBackup(f"{self.file} is damaged: {error}") from None
        except msgspec.DecodeError as error:
            raise CommandError(f"{self.file} is from a later release: {error}") from None
        except ReleaseTooOld as error:
            raise CommandError(f"this backup is from a later release: {error}") from None
        return backup


def _write(path: Path, draft: Path, content: bytes) -> None:
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
