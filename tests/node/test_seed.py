"""A restored node's first start."""

import pytest

from shoal.ledger.key_file import KeyFile
from shoal.ledger.mark import MarkedLedger
from shoal.ledger.opening import open_ledger
from shoal.node import seed
from shoal.windows.calendar.stored import KEY, StoredPage


@pytest.fixture
async def ledger(tmp_path):
    yield (opened := open_ledger(str(tmp_path / "ledger.db"), None, tmp_path / "ledger-revision"))
    await opened.close()


@pytest.mark.parametrize("verdicts", [125, 126, 252])
async def test_every_entry_is_planted_whatever_the_ledger_has_already(tmp_path, ledger, monkeypatch, verdicts):
    monkeypatch.setattr(StoredPage, "read", lambda _: type("Page", (), {"level": 4}))
    entries = {f"verdict/{number}": b"ruled" for number in range(verdicts)}
    entries |= {"wrote/n0": b"", "access/table": b"tokens", "allowlist": b"names", KEY: b"{}"}
    seed.write_entries(tmp_path, entries)
    await seed.plant(tmp_path, MarkedLedger(ledger, "n0", tmp_path), None, KeyFile(tmp_path))
    assert {key: each.value for key, each in (await ledger.scan("", "~")).items()} == entries


async def test_no_flipped_bit_in_a_nodes_mark_passes_for_an_old_ledger(tmp_path, ledger):
    await MarkedLedger(ledger, "n0", tmp_path)._renew()
    sound = int.from_bytes(content := (path := tmp_path / "ledger-mark").read_bytes())
    for bit in range(8 * len(content)):
        path.write_bytes((sound ^ 1 << bit).to_bytes(len(content)))
        assert await MarkedLedger(ledger, "n0", tmp_path).check()
