"""A recovered ledger beside the one that it replaced, with real members and no nodes."""

import asyncio
import shutil
from pathlib import Path

import pytest

from shoal.deploy import etcd_recovery
from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.etcd_recovery import finish_replacing, read_ledger, replace_ledger
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.guard import Guard
from shoal.ledger.recovery import LedgerRecovered, Recovery
from shoal.node.rejoining import set_aside_in
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import closing, etcd_cluster, patiently, until


@pytest.fixture
def etcd(tmp_path):
    with etcd_cluster(tmp_path) as cluster:
        yield cluster


async def put(ledger, key):
    await patiently(ledger.swap, key, 0, b"1")


async def test_the_old_members_set_their_ledger_aside_and_no_write_crosses_between_the_two(etcd):
    await etcd.serving(0, 1, 2)
    async with etcd.ledger(0) as ledger:
        await put(ledger, "kept")
    etcd.kill(0)
    async with etcd.ledger(1, 2) as ledger:
        await put(ledger, "lost")
    config = read_etcd_config(etcd.directory / "etcd0.json")
    entries, cluster_id = await read_ledger(config, etcd.disk(0))
    assert "kept" in entries and "lost" not in entries
    await replace_ledger(config, entries, Recovery(number=7, replaces=(cluster_id,)))

    async with (
        closing(EtcdLedger(etcd.urls[1:], etcd.ssl_context, Guard(recovery=7))) as of_new,
        closing(EtcdLedger(etcd.urls[1:2], etcd.ssl_context, Guard(recovery=0))) as of_old,
    ):
        with pytest.raises(LedgerUnavailable):
            await of_new.swap("strayed", 0, b"1")
        await patiently(of_old.get, "lost")
        etcd.start(0)
        await until(lambda: all("serving at" in etcd.log(number).partition("set aside")[2] for number in (1, 2)))

        of_old._gateway.confirm = lambda _: asyncio.sleep(0)  # as if it had been paused just before it sent the write
        with pytest.raises(LedgerRecovered):
            await patiently(of_old.swap, "held up", 0, b"1")
        assert {"kept", "lost", "strayed", "held up"} & (await patiently(of_new.scan, "", "~")).keys() == {"kept"}

    [aside] = set_aside_in(etcd.disk(1))
    old = (await read_ledger(read_etcd_config(etcd.directory / "etcd1.json"), aside)).entries
    assert "lost" in old and "strayed" not in old


@pytest.mark.parametrize("steps", range(6))
def test_an_exchange_of_ledgers_that_is_cut_short_at_any_step_is_finished_by_the_next_start(
    tmp_path, monkeypatch, steps
):
    def cut_short(step):
        def counted(*arguments):
            if len(taken) == steps:
                raise KeyboardInterrupt
            taken.append(step)
            return step(*arguments)

        return counted

    for folder, text in (tmp_path, "old"), (tmp_path / etcd_recovery.RECOVERED, "new"):
        (folder / "member").mkdir(parents=True)
        (folder / "member" / "log").write_text(text)
    Recovery(number=7).keep_in(tmp_path / etcd_recovery.RECOVERED)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        taken = []
        for owner, name in (Path, "rename"), (Path, "replace"), (Path, "touch"):
            patch.setattr(owner, name, cut_short(getattr(owner, name)))
        patch.setattr(shutil, "rmtree", lambda *_, **__: cut_short(lambda: None)())
        finish_replacing(tmp_path)

    finish_replacing(tmp_path)
    assert (tmp_path / "member" / "log").read_text() == "new" and Recovery.kept_in(tmp_path).number == 7
    assert [(each / "member" / "log").read_text() for each in set_aside_in(tmp_path)] == ["old"]
    assert (tmp_path / etcd_recovery.ALONE_FILE).exists() and not (tmp_path / etcd_recovery.RECOVERED).exists()
