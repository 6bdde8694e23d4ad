"""How the values that may hold a person's name are encrypted. See journal/names-out-of-the-ledger.md."""

import hashlib
import secrets
import struct
from functools import lru_cache

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from shoal.ledger.interface import Entry

PLAIN_KEYS = frozenset(
    (
        *("calendar", "heartbeat", "roll", "room", "head", "long", "groups", "due", "restores"),
        *("key", "history", "plain-history", "purged", "leftovers", "recovery"),
        *("cases", "claims", "hid", "hid-long", "ruled", "watching", "webhooks"),
    )
)
PLAIN_PREFIXES = (
    *("roster/", "past/", "life/", "roll/", "mark/", "wrote/", "access/", "audit/part/"),
    *("seal/", "manifests/", "folded/", "result/", "range/", "casualties/", "restored/", "unfiled/", "hid/", "calls/"),
    "erasure/",
)
"""These hold only numbers, ids and the operator's own names, or have a key of their own. All others are encrypted."""

HASH_PREFIXES = "freed", "late-names/", "late-freeings/"
"""These hold hashes of names. They stay plain until an upgrade is finished, since older nodes do not decrypt them."""

_LAST = "\U0010ffff"
_MARK = b"\0\1"  # no JSON starts so; the second byte is the format
_HEADER = struct.Struct("<2s8sIQ12s")  # the mark, the key's id and generation, a revision, and the nonce


class LedgerKey(msgspec.Struct, frozen=True, array_like=True):
    """Each generation's secret is a hash of the last one's. So it opens every later generation, and no earlier one."""

    id: bytes
    generation: int
    secret: bytes

    @classmethod
    def random(cls) -> "LedgerKey":
        return cls(secrets.token_bytes(8), 0, secrets.token_bytes(32))

    def at(self, generation: int) -> "LedgerKey":
        """Itself, if it is that far already."""
        secret = self.secret
        for _ in range(self.generation, generation):
            secret = hashlib.sha256(b"next generation" + secret).digest()
        return LedgerKey(self.id, max(generation, self.generation), secret)

    def encrypt(self, value: bytes, revision: int) -> bytes:
        """`revision` is that of the write which made the value, or 0 for the write that is to store it."""
        header = _HEADER.pack(_MARK, self.id, self.generation, revision, nonce := secrets.token_bytes(12))
        return header + _cipher(self, self.generation).encrypt(nonce, value, header)

    def decrypt(self, stored: bytes) -> Entry | None:
        """What `encrypt` was given, or None if this key cannot open it."""
        _, id, generation, revision, nonce = _HEADER.unpack(header := stored[: _HEADER.size])
        if id != self.id or generation < self.generation:
            return None
        return Entry(_cipher(self, generation).decrypt(nonce, stored[_HEADER.size :], header), revision)


def is_private(key: str) -> bool:
    return not (key in PLAIN_KEYS or key.startswith(PLAIN_PREFIXES))


def private_ranges() -> list[tuple[str, str]]:
    """Each from its first key to before its second. They have every private key, and only a few others."""
    prefixes = sorted(PLAIN_PREFIXES)
    return list(zip(["", *(each + _LAST for each in prefixes)], [*prefixes, _LAST], strict=True))


def is_encrypted(key: str, stored: bytes) -> bool:
    return stored.startswith(_MARK) and is_private(key)


def key_id_of(stored: bytes) -> bytes:
    return bytes(_HEADER.unpack_from(stored)[1])


@lru_cache(2)
def _cipher(key: LedgerKey, generation: int) -> AESGCM:
    return AESGCM(key.at(generation).secret)
