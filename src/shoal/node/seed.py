"""The folder that `shoal restore` leaves for a node, and the node's first start from it.

Each node's folder has the objects that it is to hold. One node's also has the ledger's entries, which it writes with
the calendar last. The others wait for the calendar, so none serves from half a ledger, or makes a new cluster.
"""

import asyncio
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
import zstandard

from shoal.ledger.calls import MOST_BYTES, MOST_KEYS
from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import KEY
from shoal.windows.store.interface import Copy, Disk

ENTRIES_FILE = "ledger.zst"
NEWEST_FILE = "newest.zst"  # only a restore by release 0.4.0 leaves it, with entries that take the place of those
OBJECTS = "objects"
POLL_S = 0.5


def file_name(copy: Copy) -> str:
    return "-".join(map(str, copy))


def write_entries(folder: Path, entries: dict[str, bytes]) -> None:
    (folder / ENTRIES_FILE).write_bytes(zstandard.compress(msgspec.msgpack.encode(entries)))


def _read_entries(file: Path) -> dict[str, bytes]:
    return msgspec.msgpack.decode(zstandard.decompress(file.read_bytes()), type=dict[str, bytes])


async def plant(folder: Path, ledger: Ledger, disk: Disk) -> None:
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
        calendar = {KEY: entries.pop(KEY)}
        for batch in (*_batches(entries), calendar):
            first = next(iter(batch))  # if that is there, an earlier try wrote the whole batch
            await keep_trying(partial(ledger.swap, first, 0, batch[first], batch), "restore the ledger")
    file.unlink(missing_ok=True)
    newest.unlink(missing_ok=True)


def _batches(entries: dict[str, bytes]) -> Iterator[dict[str, bytes]]:
    batch, size = dict[str, bytes](), 0
    for key, value in entries.items():
        more = len(key.encode()) + len(value)
        if batch and (len(batch) == MOST_KEYS or size + more > MOST_BYTES // 2):
            yield batch
            batch, size = {}, 0
        batch[key], size = value, size + more
    if batch:
        yield batch
