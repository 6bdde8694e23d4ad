"""A folder that an earlier release restored, and that has not been started since."""

from pathlib import Path

import msgspec
import zstandard

from shoal.ledger.cipher import LedgerKey
from shoal.ledger.key_file import KeyFile

OVERLAY_FILE = "newest.zst"


def overlay(folder: Path) -> dict[str, bytes]:
    """The entries that take the place of the seed's own, if 0.4.0 wrote it."""
    if not (file := folder / OVERLAY_FILE).exists():
        return {}
    return msgspec.msgpack.decode(zstandard.decompress(file.read_bytes()), type=dict[str, bytes])


async def give_a_key(seeded: KeyFile, keys: KeyFile) -> None:
    """Up to 0.6.0 a seed came without the ledger's key, so the first node makes it."""
    await seeded.add(key := next(iter(seeded.keys.values()), None) or LedgerKey.random())
    await keys.add(key)
