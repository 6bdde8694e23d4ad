"""Hides the hashes in a stored erasure, which any list of users would otherwise turn back into names.

The key is a private value of the ledger, so the ledger's own files do not give it away. Every backup has it, and so a
restore can open the erasures that were recorded after the backup. See journal/erased-hashes-under-a-key.md.
"""

import hashlib
from collections.abc import Iterable, Mapping

import msgspec
import zstandard
from msgspec.structs import replace

from shoal.ledger.cipher import LedgerKey, key_id_of
from shoal.ledger.interface import Ledger
from shoal.windows.erasures import Erasure

ERASURE_KEYS = "erasure-key/"
KEY_MIGRATION = "seal-erasures"


class ErasureKey(msgspec.Struct, frozen=True):
    """One that `is_late` was made by an upgrade, so some of the cluster's backups may lack it."""

    cipher: LedgerKey
    is_late: bool

    def sealed(self, erasure: Erasure) -> Erasure:
        """What is left in the open says when it was, and tells it apart from others by two keyed hashes."""
        if erasure.sealed:
            return erasure
        return Erasure(
            number=erasure.number,
            until=erasure.until,
            founder=self._hashed(erasure.founder),
            asked=erasure.asked and self._hashed(erasure.asked),
            sightings={slot: self.cipher.encrypt(keys, 0) for slot, keys in erasure.sightings.items()},
            sealed=self.cipher.encrypt(zstandard.compress(replace(erasure, sightings={}).encoded), 0),
        )

    def opened(self, erasure: Erasure) -> Erasure:
        """A restore may have given it another number, and dropped its sightings."""
        inner = msgspec.json.decode(zstandard.decompress(self._decrypted(erasure.sealed)), type=Erasure)
        sightings = {slot: self._decrypted(keys) for slot, keys in erasure.sightings.items()}
        return replace(inner, number=erasure.number, sightings=sightings)

    def _hashed(self, name: int) -> int:
        return int.from_bytes(hashlib.blake2b(name.to_bytes(8), digest_size=8, key=self.cipher.secret).digest())

    def _decrypted(self, stored: bytes) -> bytes:
        entry = self.cipher.decrypt(stored)
        assert entry
        return entry.value


def keys_in(entries: Mapping[str, bytes]) -> frozenset[ErasureKey]:
    return frozenset(
        msgspec.json.decode(entries[key], type=ErasureKey) for key in entries if key.startswith(ERASURE_KEYS)
    )


def sealed(erasure: Erasure, keys: Iterable[ErasureKey]) -> Erasure:
    """It stays open if there is no key, as there is none until an upgrade is finished."""
    key = min(keys, key=lambda each: each.cipher.id, default=None)
    return key.sealed(erasure) if key else erasure


def opened(erasure: Erasure, keys: Iterable[ErasureKey]) -> Erasure | None:
    """None if its key is not among these."""
    if not erasure.sealed:
        return erasure
    return next((key.opened(erasure) for key in keys if key.cipher.id == key_id_of(erasure.sealed)), None)


async def read_keys(ledger: Ledger) -> frozenset[ErasureKey]:
    return keys_in({key: entry.value for key, entry in (await ledger.scan(ERASURE_KEYS, ERASURE_KEYS + "~")).items()})


async def read_or_make_keys(ledger: Ledger, is_late: bool) -> frozenset[ErasureKey]:
    """Two nodes may each make one. Both are kept, so either will do."""
    while not (keys := await read_keys(ledger)):
        new = ErasureKey(LedgerKey.random(), is_late)
        await ledger.swap(ERASURE_KEYS + new.cipher.id.hex(), 0, msgspec.json.encode(new))
    return keys
