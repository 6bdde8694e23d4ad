"""The folder that `shoal restore` leaves for a node, and the node's first start from it.

Each node's folder has the objects that it is to hold, and the ledger's new key. So the key is never on one disk only.
One node's also has the ledger's entries, which it writes with the calendar last. The others wait for the calendar, so
none serves from half a ledger, or makes a new cluster. Every folder also has the time of the restore, by which its node
tells the restored ledger from any other.
"""

import asyncio
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec
import zstandard

from shoal.ledger.calls import MOST_BYTES, batches_of
from shoal.ledger.cipher import LedgerKey, is_private
from shoal.ledger.encrypted import KEY_IN_USE, PLAIN_HISTORY, KeyInUse, encrypted
from shoal.ledger.interface import Ledger
from shoal.ledger.key_file import KeyFile
from shoal.migrations import seeds
from shoal.runtime.errors import CommandError
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar.stored import KEY, StoredPage
from shoal.windows.restores import RESTORES, restores_in
from shoal.windows.store.interface import Copy, Disk

ENTRIES_FILE = "ledger.zst"
RESTORED_AT_FILE = "restored-at"
OBJECTS = "objects"
POLL_S = 0.5


def write_ledger(folders: Sequence[Path], entries: dict[str, bytes]) -> None:
    """The first of the folders gets the entries, and all get the key."""
    sealing_bytes = len((key := LedgerKey.random()).encrypt(b"", 0))
    for name, value in entries.items():
        if len(name.encode()) + len(value) + is_private(name) * sealing_bytes > MOST_BYTES:
            raise CommandError(f"this backup cannot be restored: no ledger takes the {len(value):,} bytes of {name}")
    (folders[0] / ENTRIES_FILE).write_bytes(zstandard.compress(msgspec.msgpack.encode(entries)))
    for folder in folders:
        KeyFile(folder).write({key.id: key})
        if restores := restores_in(entries.get(RESTORES)):
            (folder / RESTORED_AT_FILE).write_text(repr(restores[-1].at))


def _read_entries(file: Path) -> dict[str, bytes]:
    return msgspec.msgpack.decode(zstandard.decompress(file.read_bytes()), type=dict[str, bytes])


async def plant(folder: Path, ledger: Ledger, disk: Disk, keys: KeyFile) -> None:
    """Returns once the ledger is whole. It empties the folder as it goes, and can be stopped and run again."""
    seeded, check = KeyFile(folder), partial(_refuse_other_cluster, folder, ledger)
    await keep_trying(check, "read the ledger")
    await keep_trying(partial(_take_key, seeded, keys), "store the ledger's key")
    for path in sorted(folder.glob(f"{OBJECTS}/*")):
        kind, lane, serial, digest = path.name.split("-")
        put = partial(disk.put, Copy(kind, int(lane), int(serial), digest), await asyncio.to_thread(path.read_bytes))
        await keep_trying(put, "store the backup's objects")
        path.unlink()
    file = folder / ENTRIES_FILE
    while await keep_trying(partial(ledger.get, KEY), "read the ledger") is None:
        if not file.exists():
            await asyncio.sleep(POLL_S)
            continue
        entries = _read_entries(file) | seeds.overlay(folder)
        calendar = entries.pop(KEY)
        is_upgraded = not StoredPage.read(calendar).is_upgrading  # it refuses the backup of a later release
        if not seeded.keys:
            await keep_trying(partial(seeds.give_a_key, seeded, keys), "store the ledger's key")
        stored = _encrypted(entries, next(iter(seeded.keys.values())), is_upgraded)
        await keep_trying(partial(_fill, stored, calendar, ledger), "restore the ledger")
    await keep_trying(check, "read the ledger")
    for path in file, folder / seeds.OVERLAY_FILE, seeded.path, folder / RESTORED_AT_FILE:
        path.unlink(missing_ok=True)


async def _refuse_other_cluster(folder: Path, ledger: Ledger) -> None:
    if not (note := folder / RESTORED_AT_FILE).exists() or await ledger.get(KEY) is None:
        return
    restores = restores_in(entry.value if (entry := await ledger.get(RESTORES)) else None)
    if not restores or repr(restores[-1].at) != note.read_text():
        raise CommandError(
            "the ledger holds another cluster, and not the restored one; stop the old hosts and the new ones, "
            "empty the new ones' data folders, and copy their folders to them again"
        )


async def _take_key(seeded: KeyFile, keys: KeyFile) -> None:
    await seeded.load()
    await keys.load()
    for key in seeded.keys.values():
        await keys.add(key)


async def _fill(entries: dict[str, bytes], calendar: bytes, ledger: Ledger) -> None:
    """The calendar is written only once every entry has been read back. No write lands after it."""
    while await ledger.get(KEY) is None:
        found = await ledger.scan(min(entries), max(entries) + "\0")
        differing = [(key, value) for key, value in entries.items() if key not in found or found[key].value != value]
        for batch in batches_of(differing or [(KEY, calendar)]):
            first = next(iter(batch))
            await ledger.swap(first, found[first].revision if first in found else 0, batch[first], batch, {KEY: 0})


def _encrypted(entries: dict[str, bytes], key: LedgerKey, is_upgraded: bool) -> dict[str, bytes]:
    """A backup has plain values."""
    in_use = KeyInUse(key.id, is_shared=False, covers_all=True, covers_hashes=is_upgraded)
    stored = encrypted({name: value for name, value in entries.items() if name != PLAIN_HISTORY}, key, in_use)
    return stored | {KEY_IN_USE: msgspec.json.encode(in_use)}
