"""`shoal etcd`: a start that fails for the machine's sake costs the member neither its disk nor its rank."""

import os
import shutil
import socket

import pytest
from yarl import URL

from shoal.deploy.etcd_config import etcd_program, may_run_beside, read_etcd_config
from shoal.deploy.etcd_peers import Peers
from shoal.deploy.etcd_revocations import EtcdRevocations
from shoal.deploy.local.etcd import local_members
from tests.ledger.test_members import assert_kept, back_up, damaged_database, old, put
from tests.support.etcd import etcd_cluster, require_etcd, until

STAND_IN = """#!/bin/sh
case "$1" in
--name=etcd0) [ -e {folder}/broken ] && echo 'too many open files' && exit 1
  case "$*" in *--initial-cluster-state=existing*)
    while [ -e {folder}/held -a ! -e {folder}/etcd/etcd0/member ]; do sleep 0.1; done;;
  esac;;
--version) [ -e {folder}/newer ] && echo 'etcd Version: 3.99.0' && exit;;
esac
exec {etcd} "$@"
"""


@pytest.fixture
async def etcd(tmp_path, monkeypatch):
    """Files in `tmp_path` change the first member's etcd. `broken` makes it fail, and `held` delays a blank start."""
    require_etcd()
    (program := tmp_path / "bin" / "etcd").parent.mkdir()
    program.write_text(STAND_IN.format(folder=tmp_path, etcd=etcd_program()))
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
    with etcd_cluster(tmp_path / "etcd") as cluster:
        await cluster.serving(0, 1, 2)
        yield cluster


async def leave_the_only_copy_with_the_first(etcd, tmp_path):
    """All are stopped afterwards. The third was down for the writes, and the second has forgotten them."""
    await put(etcd, "early")
    etcd.kill(2)
    await put(etcd, "without the third", 0, 1)
    await assert_kept(etcd, "without the third", 1)
    (paused := etcd.etcd_process(1)).suspend()
    back_up(etcd.disk(1), tmp_path / "backup")
    paused.resume()
    for number in range(50):
        await put(etcd, f"key {number}", 0)
    etcd.kill(0, 1)
    old(etcd.disk(1), tmp_path / "backup")


async def test_the_others_wait_for_the_newest_disk_while_etcd_cannot_run_there(etcd, tmp_path):
    await leave_the_only_copy_with_the_first(etcd, tmp_path)
    (tmp_path / "broken").touch()
    etcd.start(0, 1, 2)
    await until(lambda: "too many open files" in etcd.log(1) + etcd.log(2) or "afresh" in etcd.log(0))
    assert "serving" not in etcd.log(1) + etcd.log(2)
    (tmp_path / "broken").unlink()
    await assert_kept(etcd, "key 49", 0, 1, 2)


async def test_a_log_that_is_ahead_of_the_quorums_is_kept(etcd, tmp_path):
    await leave_the_only_copy_with_the_first(etcd, tmp_path)
    etcd.start(1, 2, flags=["--trust-disk"])
    await etcd.serving(1, 2)
    logs = {path: path.read_bytes() for path in etcd.disk(0).glob("member/wal/*.wal")}
    etcd.start(0)
    await until(lambda: "the others have lost" in etcd.log(0) or "starting" in etcd.log(0))
    assert "starting" not in etcd.log(0) and all(path.read_bytes() == log for path, log in logs.items())


async def test_a_member_keeps_its_disk_while_its_port_is_taken_or_its_etcd_does_not_fit(etcd, tmp_path):
    await put(etcd, "a", 0)
    identity = await etcd.identity(0)
    etcd.kill(0)
    (tmp_path / "newer").touch()
    with socket.create_server(("127.0.0.1", URL(etcd.urls[0]).port)):
        etcd.start(0)
        await until(lambda: "cannot run beside" in etcd.log(0) or "starting" in etcd.log(0))
        assert "starting" not in etcd.log(0)
        (tmp_path / "newer").unlink()
        await until(lambda: etcd.log(0).count("cannot be used") > 1 or "afresh" in etcd.log(0))
    await assert_kept(etcd, "a", 0)
    assert await etcd.identity(0) == identity


async def test_a_bad_disk_is_set_aside_until_the_member_has_caught_up(etcd, tmp_path):
    await put(etcd, "a", 0)
    etcd.kill(0)
    damaged_database(etcd.disk(0), None)
    (tmp_path / "held").touch()
    etcd.start(0)
    await until(lambda: not (etcd.disk(0) / "member").exists())
    assert list(etcd.disk(0).glob("given-up/wal/*.wal"))
    (tmp_path / "held").unlink()
    await etcd.serving(0)
    assert not (etcd.disk(0) / "given-up").exists()


async def test_no_new_ledger_is_made_while_the_last_one_is_set_aside(etcd):
    await put(etcd, "a", 0)
    etcd.kill(0, 1, 2)
    (etcd.disk(0) / "member").rename(etcd.disk(0) / "given-up")
    for number in 1, 2:
        shutil.rmtree(etcd.disk(number))
    etcd.start(0, 1, 2)
    await until(lambda: "is set aside" in etcd.log(0) or "starting" in etcd.log(0))
    assert "starting" not in etcd.log(0)


async def test_a_supervisor_starts_on_a_disk_that_takes_no_writes(tmp_path):
    require_etcd()
    local_members(tmp_path, range(1, 7))
    config = read_etcd_config(tmp_path / "etcd0.json")
    (draft := config.revocation_list.with_suffix(".draft")).parent.mkdir()
    async with Peers(config) as peers:
        EtcdRevocations(config, peers).write_list()
        draft.mkdir()
        EtcdRevocations(config, peers).write_list()
    assert config.revocation_list.exists()


@pytest.mark.parametrize(
    ("own", "cluster", "other", "fits"),
    [(4, 4, 4, True), (5, 4, 4, True), (4, 4, 5, True), (4, 0, 4, True), (6, 4, 4, False), (4, 5, 5, False)],
)
def test_minor_versions_of_etcd_are_neither_skipped_nor_gone_back_on(own, cluster, other, fits):
    assert may_run_beside((3, own, 23), (3, cluster, 0), (3, other, 30)) == fits
