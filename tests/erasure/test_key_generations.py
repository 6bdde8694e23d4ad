"""Encrypted ledgers of several nodes, writing while the key moves on."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from shoal.erasure.keyring import Keyring
from shoal.ledger.encrypted import EncryptedLedger
from shoal.ledger.key_file import KeyFile
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.ledger.sqlite.ledger import SqliteLedger
from tests.support.etcd import closing


@pytest.fixture
async def nodes(tmp_path):
    """Each has the key from the first one's file, so they need no network."""
    calendar, made = SimpleNamespace(urls=["only"], page=SimpleNamespace(is_upgrading=False)), []
    async with contextlib.AsyncExitStack() as stack:
        for number in range(3):
            (folder := tmp_path / str(number)).mkdir()
            plain = await stack.enter_async_context(closing(SqliteLedger(tmp_path / "ledger.db")))
            keyring = Keyring(plain, KeyFile(folder))
            keyring.join("only", calendar, None)
            for key in made[0].keyring.file.keys.values() if made else ():
                await keyring.file.add(key)
            await keyring.for_writing()
            made.append(SimpleNamespace(keyring=keyring, plain=plain, ledger=EncryptedLedger(plain, keyring)))
        yield made


async def test_a_node_that_has_slept_through_an_erasure_writes_what_the_others_can_read(nodes):
    await nodes[0].ledger.drop_history()
    await nodes[0].keyring.destroy_obsolete()
    revision = await nodes[1].ledger.swap("verdict/new", 0, b"{}", {"basis/new": b"[]"})
    assert await nodes[0].ledger.get("verdict/new") == (b"{}", revision)
    assert await nodes[0].ledger.get("basis/new") == (b"[]", revision)


async def test_encrypting_again_undoes_no_write_and_fails_no_swap(nodes):
    async def count(ledger, key):
        """No other client writes this key, so every swap must succeed."""
        number = revision = 0
        while not erasing.done():
            revision = await ledger.swap(key, revision, b"%d" % (number := number + 1))
            assert await ledger.get(key) == (b"%d" % number, revision)
            if not number % 3:
                await ledger.delete(key, key + "\0")
                revision = 0
        return number

    async def erase():
        for _ in range(10):
            await nodes[0].ledger.drop_history()
            await nodes[0].keyring.destroy_obsolete()
            await nodes[1].keyring.destroy_obsolete()

    quiet = {f"verdict/{number}": b"%d" % number for number in range(300)}
    revisions = {key: await nodes[2].ledger.swap(key, 0, value) for key, value in quiet.items()}
    erasing = asyncio.create_task(erase())
    counts = await asyncio.gather(*(count(nodes[each % 3].ledger, f"verdict/{each}x") for each in range(6)))
    await erasing
    assert min(counts) > 0
    now = await nodes[1].ledger.scan("verdict/", "verdict0")
    assert {key: now[key] for key in quiet} == {key: (value, revisions[key]) for key, value in quiet.items()}


async def test_a_value_that_an_earlier_release_left_plain_is_encrypted_with_the_next_generation(nodes, tmp_path):
    def at_rest():
        return b"".join(entries_at_rest(tmp_path / "ledger.db", ["novel/"]).values())

    revision = await nodes[1].plain.swap("novel/early", 0, b"zqvictim")
    assert b"zqvictim" in at_rest()
    await nodes[0].ledger.drop_history()
    assert await nodes[1].ledger.swap("novel/late", 0, b"zqvictim")
    assert b"zqvictim" not in at_rest()
    assert await nodes[2].ledger.get("novel/early") == (b"zqvictim", revision)
