"""Keeps names out of the ledger's files. Private values are encrypted, with a key that only the nodes have.

A ledger keeps replaced values in its log and its free pages. Destroying their key erases them, and touches no file.
"""

import itertools
from collections.abc import Awaitable, Callable, Container, Mapping
from functools import partial
from typing import Literal, Protocol

import msgspec
from msgspec.structs import replace

from shoal.ledger.calls import batches_of
from shoal.ledger.cipher import HASH_PREFIXES, LedgerKey, is_encrypted, is_private, key_id_of, private_ranges
from shoal.ledger.interface import Entry, Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large

KEY_IN_USE = "key"
PLAIN_HISTORY = "plain-history"  # a migration puts it there, until the ledger's files have no plain private value
IRREPLACEABLE = "allowlist", "basis/", "case/", "verdict/", "verdicts/", "rules", "watches", "webhook/"
"""These never read as absent for want of their key, unless an admin has given it up."""


class KeyLacked(RetryLater):
    """The ledger answers, but this node cannot decrypt what was asked for."""


class KeyInUse(msgspec.Struct, frozen=True):
    """Writers use `generation`, and no present value is of one before `oldest`.

    Nobody writes until the key `is_shared`, which means on two disks. `lost` has the keys that no node had any more.
    Until it `covers_all` private values, some that were written before it are still plain.
    """

    id: bytes
    generation: int = 0
    oldest: int = 0
    is_shared: bool = True
    lost: tuple[bytes, ...] = ()
    covers_all: bool = False
    covers_hashes: bool = False
    format: Literal[1] = 1

    def covers(self, key: str) -> bool:
        return is_private(key) and (self.covers_hashes or not key.startswith(HASH_PREFIXES))


class KeySource(Protocol):
    """`in_use` is what the ledger had at `revision`. The first private write makes one."""

    in_use: KeyInUse | None
    revision: int

    def usable(self) -> Mapping[bytes, LedgerKey]:
        """By their ids."""

    async def refresh(self) -> None:
        """Reads the entry again. Raises RetryLater unless this node then has the key."""

    async def for_writing(self) -> tuple[LedgerKey, int]:
        """With the revision of the entry that says so."""

    async def change(self, change: Callable[[KeyInUse], KeyInUse]) -> KeyInUse: ...


class EncryptedLedger:
    """Implements `Ledger` over another. Encrypting a value again leaves the revision that callers see as it was."""

    def __init__(self, ledger: Ledger, keys: KeySource) -> None:
        self._ledger, self._keys = ledger, keys

    async def get(self, key: str) -> Entry | None:
        if not is_private(key):
            return await self._ledger.get(key)
        return (await self.scan(key, key + "\0")).get(key)

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        return (await self._read(partial(self._ledger.scan, start, stop)))[1]

    async def watch(self, key: str, seen: int) -> Entry:
        stored = await self._ledger.watch(key, seen)
        while is_encrypted(key, stored.value):
            if (entry := await self.get(key)) and entry.revision > seen:
                return entry
            stored = await self._ledger.watch(key, stored.revision)
        return stored

    async def swap(
        self,
        key: str,
        expected: int,
        value: bytes | None,
        also: Mapping[str, bytes | None] | None = None,
        given: Mapping[str, int] | None = None,
    ) -> int | None:
        """A private write lands only while its generation is in use, however long it has been on its way."""
        writes, wanted = {**(also or {}), key: value}, {**(given or {}), key: expected}
        puts = {name: each for name, each in writes.items() if each is not None}
        if not any(map(is_private, (*puts, *wanted))):
            return await self._ledger.swap(key, expected, value, also, given)
        cipher, revision = await self._keys.for_writing()
        tried, revisions = None, wanted | {KEY_IN_USE: revision}
        while revisions != tried:
            assert self._keys.in_use
            stored = {**writes, **encrypted(puts, cipher, self._keys.in_use)}
            if written := await self._ledger.swap(key, revisions[key], stored[key], stored, revisions):
                return written
            await self._keys.refresh()
            cipher, revision = await self._keys.for_writing()
            tried, revisions = revisions, wanted | {KEY_IN_USE: revision}
            for name in filter(is_private, wanted):
                raw, plain = await self._read(partial(self._ledger.scan, name, name + "\0"))
                if (plain[name].revision if plain else 0) != wanted[name]:
                    return None
                revisions[name] = raw[name].revision if raw else 0
        return None

    async def delete(self, start: str, stop: str) -> None:
        await self._ledger.delete(start, stop)

    async def members(self) -> dict[str, bool]:
        return await self._ledger.members()

    async def close(self) -> None:
        await self._ledger.close()

    async def drop_history(self) -> None:
        """Moves every present value to the next generation. Each node then destroys the earlier ones."""
        await self._keys.refresh()
        await self._keys.for_writing()
        new = await self._keys.change(lambda old: replace(old, generation=old.generation + 1, covers_all=True))
        for start, stop in private_ranges():
            await self._encrypt_again(start, stop)
        await self._keys.change(lambda old: replace(old, oldest=max(old.oldest, new.generation), lost=()))
        if await self._ledger.get(PLAIN_HISTORY):
            await self._ledger.drop_history()
            await self._ledger.delete(PLAIN_HISTORY, PLAIN_HISTORY + "\0")

    async def _encrypt_again(self, start: str, stop: str) -> None:
        """Whatever has been written since the generation changed is of the new one already."""
        await self._keys.refresh()
        cipher, revision = await self._keys.for_writing()
        raw, plain = await self._read(partial(self._ledger.scan, start, stop))
        assert self._keys.in_use
        due = (key for key in plain if self._keys.in_use.covers(key) and raw[key].revision < revision)
        for batch in batches_of((key, plain[key].value) for key in due):
            stored = {key: cipher.encrypt(*plain[key]) for key in batch}
            given, first = {key: raw[key].revision for key in batch} | {KEY_IN_USE: revision}, min(batch)
            if not await self._ledger.swap(first, given[first], stored[first], stored, given):
                await self._encrypt_again(first, max(batch) + "\0")

    async def _read(self, read: Callable[[], Awaitable[dict[str, Entry]]]) -> tuple[dict[str, Entry], dict[str, Entry]]:
        """The entries as they are stored, and as they were given. The second may lack some whose key is lost."""
        for turn in itertools.count():
            raw = await read()
            if not (size := sum(len(each.value) for key, each in raw.items() if is_encrypted(key, each.value))):
                break
            plain = await in_thread_if_large(size, partial(_decrypted, raw, self._keys.usable()))
            if len(plain) == len(raw):
                return raw, plain
            before = self._keys.revision, self._keys.usable()
            await self._keys.refresh()
            if turn and before == (self._keys.revision, self._keys.usable()):
                unread = {key_id_of(each.value) for key, each in raw.items() if key not in plain}
                assert self._keys.in_use and self._keys.in_use.id not in unread
                if lost_among({key: each for key, each in raw.items() if key not in plain}, self._keys.in_use.lost):
                    raise KeyLacked("the key to the verdicts, rules and allowlist is lost; see `shoal status`")
                return raw, plain
        return raw, raw


def lost_among(raw: Mapping[str, Entry], lost: Container[bytes]) -> list[str]:
    """The irreplaceable entries that need one of these keys."""
    private = (key for key, each in raw.items() if key.startswith(IRREPLACEABLE) and is_encrypted(key, each.value))
    return [key for key in private if key_id_of(raw[key].value) in lost]


def encrypted(values: Mapping[str, bytes], cipher: LedgerKey, in_use: KeyInUse) -> dict[str, bytes]:
    """As they are stored."""
    return {key: cipher.encrypt(value, 0) if in_use.covers(key) else value for key, value in values.items()}


def _decrypted(raw: Mapping[str, Entry], keys: Mapping[bytes, LedgerKey]) -> dict[str, Entry]:
    """A recovered ledger counts revisions afresh, so a value may have a higher one inside it."""
    plain = dict[str, Entry]()
    for key, each in raw.items():
        if not is_encrypted(key, each.value):
            plain[key] = each
        elif (cipher := keys.get(key_id_of(each.value))) and (entry := cipher.decrypt(each.value)):
            plain[key] = Entry(entry.value, min(entry.revision or each.revision, each.revision))
    return plain
