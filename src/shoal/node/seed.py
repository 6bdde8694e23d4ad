"""The folder that `shoal restore` leaves for a node, and the node's first start from it.

Each node's folder has the objects that it is to hold. One node's also has the ledger's entries, which it writes with
the calendar last. The others wait for the calendar, so none serves from half a ledger, or makes a new cluster.
"""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
import zstandard

from shoal.erasure import keyring
from shoal.ledger.calls import batches_of
from shoal.ledger.cipher import LedgerKey
from shoal.ledger.encrypted import KEY_IN_USE, PLAIN_HISTORY, KeyInUse, encrypted
from shoal.ledger.interface import Ledger
from shoal.ledger.key_file import KeyFile
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar.stored import KEY, StoredPage
from shoal.windows.store.interface import Copy, Disk

ENTRIES_FILE = "ledger.zst"
NEWEST_FILE = "newest.zst"  # only a restore by release 0.4.0 leaves it, with entries that take the place of those
OBJECTS = "objects"
POLL_S = 0.5


def write_entries(folder: Path, entries: dict[str, bytes]) -> None:
    (folder / ENTRIES_FILE).write_bytes(zstandard.compress(msgspec.msgpack.encode(entries)))


def _read_entries(file: Path) -> dict[str, bytes]:
    return msgspec.msgpack.decode(zstandard.decompress(file.read_bytes()), type=dict[str, bytes])


async def plant(folder: Path, ledger: Ledger, disk: Disk, keys: KeyFile) -> None:
    """Returns once the ledger is whole. It empties the folder as it goes, and can be stopped and run again."""
    for path in sorted(folder.glob(f"{OBJECTS}/*")):
        kind, lane, serial, digest = path.name.split("-")
        put = partial(disk.put, Copy(kind, int(lane), int(serial), digest), await asyncio.to_thread(path.read_bytes))
        await keep_trying(put, "store the backup's objects")
        path.unlink()
    file, newest = folder / ENTRIES_FILE, folder / NEWEST_FILE
    while await keep_trying(partial(ledger.get, KEY), "read the ledger") is None:
        if not file.exists():
            await asyncio.sleep(POLL_S)
            continue
        entries = _read_entries(file) | (_read_entries(newest) if newest.exists() else {})
        calendar = entries.pop(KEY)
        if (level := StoredPage.read(calendar).level) >= keyring.LEVEL:
            entries = await keep_trying(partial(_under_a_new_key, entries, keys, level), "store the ledger's key")
        await keep_trying(partial(_write_ledger, entries, calendar, ledger), "restore the ledger")
    file.unlink(missing_ok=True)
    newest.unlink(missing_ok=True)


async def _write_ledger(entries: dict[str, bytes], calendar: bytes, ledger: Ledger) -> None:
    """The calendar is written only once every entry has been read back. No write lands after it."""
    while await ledger.get(KEY) is None:
        found = await ledger.scan(min(entries), max(entries) + "\0")
        differing = [(key, value) for key, value in entries.items() if key not in found or found[key].value != value]
        for batch in batches_of(differing or [(KEY, calendar)]):
            first = next(iter(batch))
            await ledger.swap(first, found[first].revision if first in found else 0, batch[first], batch, {KEY: 0})


async def _under_a_new_key(entries: dict[str, bytes], keys: KeyFile, level: int) -> dict[str, bytes]:
    """A backup has plain values. A second try uses the first one's key."""
    await keys.load()
    await keys.add(key := next(iter(keys.keys.values()), None) or LedgerKey.random())
    in_use = KeyInUse(key.id, is_shared=False, covers_all=level >= keyring.COVERS_ALL_LEVEL)
    stored = encrypted({name: value for name, value in entries.items() if name != PLAIN_HISTORY}, key, in_use)
    return stored | {KEY_IN_USE: msgspec.json.encode(in_use)}
