"""A restored node's first start."""

import shutil
from types import SimpleNamespace

import msgspec
import pytest

from shoal.erasure.keyring import Keyring
from shoal.ledger.calls import MOST_BYTES
from shoal.ledger.encrypted import KEY_IN_USE, EncryptedLedger
from shoal.ledger.key_file import KeyFile
from shoal.ledger.mark import MarkedLedger
from shoal.ledger.opening import open_ledger
from shoal.node import seed
from shoal.runtime.errors import CommandError
from shoal.windows.calendar.stored import KEY, StoredPage
from shoal.windows.restores import RESTORES, Restore


@pytest.fixture
async def ledger(tmp_path):
    yield (opened := open_ledger(str(tmp_path / "ledger.db"), None, tmp_path / "ledger-revision"))
    await opened.close()


@pytest.mark.parametrize(("verdicts", "has_key"), [(125, True), (126, True), (252, True), (125, False)])
async def test_every_entry_is_planted_whatever_the_ledger_has_already(tmp_path, ledger, monkeypatch, verdicts, has_key):
    """A seed that an earlier release wrote has no key."""
    monkeypatch.setattr(StoredPage, "read", lambda _: SimpleNamespace(is_upgrading=False))
    entries = {f"verdict/{number}": b"ruled" for number in range(verdicts)}
    entries |= {"wrote/n0": b"", "access/table": b"tokens", "allowlist": b"names", KEY: b"{}"}
    (folder := tmp_path / "seed").mkdir()
    seed.write_ledger([folder], entries)
    if not has_key:
        KeyFile(folder).path.unlink()
    await seed.plant(folder, MarkedLedger(ledger, "n0", tmp_path), None, KeyFile(tmp_path))
    (keyring := Keyring(ledger, KeyFile(tmp_path))).join("n0", None, None)
    await keyring.file.load()
    planted = await EncryptedLedger(ledger, keyring).scan("", "~")
    assert {key: each.value for key, each in planted.items() if key != KEY_IN_USE} == entries
    assert not list(folder.iterdir())


async def test_another_node_reads_the_restored_ledger_although_the_first_has_lost_its_disk(
    tmp_path, ledger, monkeypatch
):
    monkeypatch.setattr(StoredPage, "read", lambda _: SimpleNamespace(is_upgrading=False))
    for folder in (folders := [tmp_path / name for name in ("seed0", "seed1", "n0", "n1")]):
        folder.mkdir()
    seed.write_ledger(folders[:2], {"erasure-key/1": b"opens the erasures", KEY: b"{}"})
    await seed.plant(folders[0], ledger, None, KeyFile(folders[2]))
    shutil.rmtree(folders[2])
    await seed.plant(folders[1], ledger, None, KeyFile(folders[3]))
    (keyring := Keyring(ledger, KeyFile(folders[3]))).join("n1", None, None)
    assert (await ledger.get("erasure-key/1")).value != b"opens the erasures"
    assert (await EncryptedLedger(ledger, keyring).get("erasure-key/1")).value == b"opens the erasures"


def test_no_seed_is_written_that_no_ledger_would_take(tmp_path):
    with pytest.raises(CommandError, match="verdict/large"):
        seed.write_ledger([tmp_path], {"verdict/large": bytes(MOST_BYTES), KEY: b"{}"})


@pytest.mark.parametrize("number", [0, 1], ids=["the first node", "another"])
@pytest.mark.parametrize("restores", [[], [Restore(5.0, 1.0)]], ids=["founded", "restored before"])
async def test_a_seed_is_kept_and_refused_if_the_ledger_holds_another_cluster(tmp_path, ledger, restores, number):
    await ledger.swap(KEY, 0, b"{}", {RESTORES: msgspec.json.encode(restores)})
    for folder in (folders := [tmp_path / "seed0", tmp_path / "seed1"]):
        folder.mkdir()
    seed.write_ledger(folders, {KEY: b"{}", RESTORES: msgspec.json.encode([*restores, Restore(9.5, 8.0)])})
    before = sorted(tmp_path.glob("seed*/*"))
    with pytest.raises(CommandError, match="another cluster"):
        await seed.plant(folders[number], ledger, None, KeyFile(tmp_path))
    assert sorted(tmp_path.glob("seed*/*")) == before


async def test_no_flipped_bit_in_a_nodes_mark_passes_for_an_old_ledger(tmp_path, ledger):
    await MarkedLedger(ledger, "n0", tmp_path)._renew()
    sound = int.from_bytes(content := (path := tmp_path / "ledger-mark").read_bytes())
    for bit in range(8 * len(content)):
        path.write_bytes((sound ^ 1 << bit).to_bytes(len(content)))
        assert await MarkedLedger(ledger, "n0", tmp_path).check()
