"""`shoal etcd`: members that return with good, old, empty or damaged disks."""

import asyncio
import json
import math
import os
import re
import shutil
import ssl
import subprocess

import aiohttp
import pytest
from msgspec.structs import replace

from shoal.deploy.etcd_config import etcd_program, read_etcd_config
from shoal.deploy.etcd_last_copy import LastCopy
from shoal.deploy.etcd_peers import ANSWER_S, Peers
from shoal.deploy.etcd_supervisor import Supervisor
from shoal.deploy.local.etcd import client_tls, local_members
from shoal.ledger.etcd.restart import Waiting
from shoal.ledger.etcd.wal import last_added, log_position
from shoal.node.tls import client_context
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import PATIENCE_S, etcd_cluster, patiently, until


@pytest.fixture
async def etcd(tmp_path):
    with etcd_cluster(tmp_path / "etcd") as cluster:
        await cluster.serving(0, 1, 2)
        yield cluster


async def put(etcd, key, *through):
    async with etcd.ledger(*through) as ledger:
        await patiently(ledger.swap, key, 0, b"kept")


async def assert_kept(etcd, key, *members):
    for number in members:
        async with etcd.ledger(number) as ledger:
            assert (await patiently(ledger.get, key)).value == b"kept"


def empty(disk, _backup):
    shutil.rmtree(disk)


def old(disk, backup):
    shutil.rmtree(disk)
    backup.rename(disk)


def damaged(disk, _backup):
    for path in disk.glob("member/wal/*.wal"):
        path.write_bytes(b"\xff" * 4096)


def damaged_database(disk, _backup):
    (disk / "member/snap/db").write_bytes(b"\xff" * 65536)


def back_up(disk, backup):
    subprocess.run(["cp", "-R", disk, backup], check=True)


@pytest.mark.parametrize("spoil", [empty, old, damaged_database])
async def test_a_member_that_returns_to_a_quorum_with_a_bad_disk_gets_a_new_identity(etcd, tmp_path, spoil):
    """A follower, since the leader then knows how much its disk should hold."""
    leader = await etcd.leader()
    bad, other = (leader + 1) % 3, (leader + 2) % 3
    identity = await etcd.identity(bad)
    back_up(etcd.disk(bad), tmp_path / "backup")
    await put(etcd, "a")
    await assert_kept(etcd, "a", bad)
    etcd.kill(bad)
    spoil(etcd.disk(bad), tmp_path / "backup")
    etcd.start(bad)
    await etcd.serving(bad)
    assert await etcd.identity(bad) != identity
    etcd.kill(other)
    await assert_kept(etcd, "a", bad)


async def test_a_leader_that_returns_with_an_old_disk_helps_no_lagging_member_erase_a_write(etcd, tmp_path):
    first = await etcd.leader()
    holder, lagging = (first + 1) % 3, (first + 2) % 3
    back_up(etcd.disk(first), tmp_path / "backup")
    (paused := etcd.etcd_process(lagging)).suspend()
    await put(etcd, "a", first, holder)
    etcd.kill(first)
    old(etcd.disk(first), tmp_path / "backup")
    etcd.start(first)
    paused.resume()
    await until(lambda: "starting: " in etcd.log(first))
    (paused := etcd.etcd_process(holder)).suspend()
    await assert_kept(etcd, "a", lagging, first)
    paused.resume()


async def test_a_restart_and_the_loss_of_another_disk_just_then_lose_nothing(etcd):
    await put(etcd, "a")
    await assert_kept(etcd, "a", 0, 1, 2)
    identity = await etcd.identity(0)
    etcd.kill(0)
    lost, log = etcd.etcd_process(1), etcd.disk(0) / "member" / "wal"
    etcd.start(0)
    async with asyncio.timeout(PATIENCE_S):
        while log.exists() and "catches up" not in etcd.log(0):
            await asyncio.sleep(0)
    lost.suspend()
    etcd.kill(1)
    empty(etcd.disk(1), None)
    etcd.start(1)
    await assert_kept(etcd, "a", 0, 1, 2)
    assert await etcd.identity(0) == identity


async def test_a_member_whose_start_hangs_beside_a_quorum_is_started_again(etcd, tmp_path, monkeypatch):
    """Its first etcd stands still, as two do that wait for each other."""
    (program := tmp_path / "bin" / "etcd").parent.mkdir()
    hang_once = f'case "$1" in --name=*) mkdir {tmp_path}/hung 2>/dev/null && exec sleep 600;; esac'
    program.write_text(f'#!/bin/sh\n{hang_once}\nexec {etcd_program()} "$@"\n')
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
    await put(etcd, "a")
    etcd.kill(0)
    empty(etcd.disk(0), None)
    etcd.start(0)
    await assert_kept(etcd, "a", 0)
    assert (tmp_path / "hung").exists()


@pytest.mark.parametrize("spoil", [empty, old, damaged])
async def test_a_bad_disk_does_not_help_a_lagging_member_erase_a_write(etcd, tmp_path, spoil):
    """Only 0 and 1 hold the write. Then 1 forgets it, and with 2 it could elect a leader that lacks it."""
    back_up(etcd.disk(1), tmp_path / "backup")
    etcd.kill(2)
    await put(etcd, "a", 0, 1)
    etcd.kill(0, 1)
    spoil(etcd.disk(1), tmp_path / "backup")
    etcd.start(1, 2)
    await until(lambda: all("only with word from etcd0 is" in etcd.log(number) for number in (1, 2)))
    assert etcd.etcd_process(1) is etcd.etcd_process(2) is None
    etcd.start(0)
    await assert_kept(etcd, "a", 0, 1, 2)


async def test_a_whole_cluster_restarts_after_a_power_cut_even_if_the_longest_log_cannot_start(etcd):
    await put(etcd, "a")
    await assert_kept(etcd, "a", 0, 1, 2)
    etcd.kill(0, 1, 2)
    damaged_database(etcd.disk(max(range(3), key=lambda n: (log_position(etcd.disk(n)), n))), None)
    etcd.start(0, 1, 2)
    await assert_kept(etcd, "a", 0, 1, 2)


async def test_two_members_return_to_one_that_kept_running(etcd):
    await put(etcd, "a")
    etcd.kill(1, 2)
    etcd.start(1, 2)
    await assert_kept(etcd, "a", 0, 1, 2)


async def test_an_operator_can_vouch_for_disks_when_a_host_never_returns(etcd):
    await put(etcd, "a")
    etcd.kill(0, 1, 2)
    etcd.start(0, 1, flags=["--trust-disk"])
    await assert_kept(etcd, "a", 0, 1)


async def test_a_crashed_etcd_is_started_again(etcd):
    await put(etcd, "a")
    etcd.etcd_process(0).kill()
    await until(lambda: etcd.log(0).count("serving at") == 2)
    await assert_kept(etcd, "a", 0)


async def test_a_second_supervisor_leaves_a_running_member_alone(etcd):
    identity = await etcd.identity(0)
    second = subprocess.run(etcd.members[0].argv, capture_output=True, text=True)
    assert second.returncode == 1
    assert "already running" in second.stderr
    assert await etcd.identity(0) == identity


async def test_members_refuse_clients_without_the_clusters_certificate(etcd, tmp_path):
    local_members(tmp_path / "other", range(6))
    stranger = client_context(client_tls(tmp_path / "other"))
    stranger.load_verify_locations(client_tls(etcd.directory).ca)
    anonymous = ssl.create_default_context(cafile=client_tls(etcd.directory).ca)
    member = read_etcd_config(etcd.directory / "etcd0.json").me
    async with aiohttp.ClientSession() as session:
        for url in (member.client_url, member.peer_url):
            assert (await session.get(f"{url}/version", ssl=etcd.ssl_context)).status == 200
            for context in (stranger, anonymous):
                with pytest.raises(aiohttp.ClientError):
                    await session.get(f"{url}/version", ssl=context)


async def test_a_single_member_resumes_and_its_log_is_read_as_etcd_reads_it(tmp_path):
    with etcd_cluster(tmp_path, size=1) as etcd:
        assert log_position(tmp_path / "nowhere") is None
        await put(etcd, "a")
        status = await etcd.status(0)
        etcd.kill(0)
        assert log_position(etcd.disk(0)) == (int(status["raftTerm"]), int(status["raftIndex"]))
        etcd.start(0)
        await assert_kept(etcd, "a", 0)


@pytest.mark.parametrize("stopped", [[0], [0, 1, 2]], ids=["a restart", "a power cut"])
async def test_a_member_whose_database_has_rotted_joins_afresh(etcd, stopped):
    async with etcd.ledger() as ledger:
        await patiently(ledger.swap, "a", 0, b"kept, and sound")
    for number in range(3):
        await until(lambda: b"and sound" in (etcd.disk(number) / "member/snap/db").read_bytes())  # noqa: B023
    async with etcd.ledger(0) as ledger:
        await patiently(ledger.swap, "b", 0, b"later")
    await until(lambda: b"later" in (etcd.disk(0) / "member/snap/db").read_bytes())
    identity, database = await etcd.identity(0), etcd.disk(0) / "member/snap/db"
    etcd.kill(*stopped)
    database.write_bytes(database.read_bytes().replace(b"and sound", b"but wrong"))
    etcd.start(*stopped)
    await until(lambda: "serving at" in etcd.log(0).partition("joins them afresh")[2])
    async with etcd.ledger(0) as ledger:
        assert (await patiently(ledger.get, "a")).value == b"kept, and sound" and await etcd.identity(0) != identity


async def test_a_running_member_serves_no_key_that_has_just_rotted(etcd, caplog):
    database = etcd.disk(0) / "member/snap/db"
    async with etcd.ledger(0) as ledger:
        for key, value in ("a", b"kept, and sound"), ("b", b"later"):
            await patiently(ledger.swap, key, 0, value)
            await until(lambda: value in database.read_bytes())  # noqa: B023
        with database.open("r+b", buffering=0) as file:
            for found in re.finditer(b"and sound", file.read()):
                os.pwrite(file.fileno(), b"but wrong", found.start())
        with pytest.raises(LedgerUnavailable):  # its last try may find the member stopped for that rot
            await ledger.get("a")
        assert f"{etcd.urls[0]} gave a value that fails its checksum" in caplog.text
    async with etcd.ledger() as ledger:
        ledger._gateway.member = etcd.urls[0]
        assert (await patiently(ledger.get, "a")).value == b"kept, and sound"


async def take_out(etcd, number):
    """As a revocation does."""
    identity, others = await etcd.identity(number), [other for other in range(3) if other != number]
    etcd.kill(number)
    await put(etcd, "without it", *others)
    async with aiohttp.ClientSession() as session:
        url = f"{etcd.urls[others[0]]}/v3/cluster/member/remove"
        (await session.post(url, json={"ID": identity}, ssl=etcd.ssl_context)).raise_for_status()


@pytest.mark.parametrize(("spoil", "returning"), [(empty, [0, 2]), (empty, [2]), (damaged, [2])])
async def test_the_ledger_outlasts_a_lost_disk_while_a_revoked_member_is_out(etcd, spoil, returning):
    await take_out(etcd, 0)
    await put(etcd, "a", 1, 2)
    etcd.kill(2)
    spoil(etcd.disk(2), None)
    etcd.start(*returning)
    await assert_kept(etcd, "a", 1, *returning)
    etcd.start(*{0} - {*returning})
    await assert_kept(etcd, "a", 0)
    etcd.kill(1)
    await assert_kept(etcd, "a", 0, 2)


async def test_the_last_copy_keeps_a_write_that_it_never_saw_committed(etcd):
    """etcd notes a commit on its disk only with the next entry, so a power cut leaves the last write unmarked."""
    await take_out(etcd, 0)
    await put(etcd, "a", 2)
    etcd.kill(1, 2)
    empty(etcd.disk(2), None)
    etcd.start(0, 1, 2)
    await assert_kept(etcd, "a", 0, 1, 2)


async def test_the_last_added_member_is_read_from_the_log(etcd):
    etcd.kill(0)
    empty(etcd.disk(0), None)
    etcd.start(0)
    await put(etcd, "a", 0)
    await assert_kept(etcd, "a", 1)
    assert last_added(etcd.disk(1)) == int(await etcd.identity(0))
    await take_out(etcd, 0)
    assert last_added(etcd.disk(1)) is None


async def test_an_old_disk_that_lists_two_members_does_not_go_on_alone_while_a_third_is_silent(etcd, tmp_path):
    """The image is from when 1 was out, and so was retired. By now 2 is out instead, and 1 has every write."""
    await take_out(etcd, 1)
    await put(etcd, "early", 0)
    back_up(etcd.disk(0), tmp_path / "backup")
    (tmp_path / "backup" / "retired-members").write_text("etcd1\n")
    etcd.start(1)
    await etcd.serving(1)
    await take_out(etcd, 2)
    await put(etcd, "a", 0)
    etcd.kill(0, 1)
    old(etcd.disk(0), tmp_path / "backup")
    empty(etcd.disk(2), None)
    etcd.start(0, 2)
    await until(lambda: etcd.etcd_process(0) and "waiting" in etcd.log(2))
    peers = Peers(config := read_etcd_config(etcd.directory / "etcd0.json"))
    async with peers.session, asyncio.timeout(PATIENCE_S):
        while await peers.report(config.me) != "running" or len(await peers.voters(config.me)) != 2:
            await asyncio.sleep(0.05)
        assert await LastCopy(config, peers).position(-math.inf, has_served=False) is None
    assert "alone" not in etcd.log(0)
    etcd.start(1)
    await assert_kept(etcd, "a", 0, 1, 2)


async def test_an_old_machine_leaves_the_running_member_of_its_name_alone(etcd, tmp_path):
    """Its etcd has failed, since the cluster has removed it."""
    identity, config = await etcd.identity(0), read_etcd_config(etcd.directory / "etcd0.json")
    (folder := tmp_path / "old machine").mkdir()
    peers = Peers(config := replace(config, dir=str(folder)))
    async with peers.session:
        booted = Supervisor(config, peers, None, trust_disk=False)
        booted._state = Waiting(log_position(etcd.disk(0)), failures=1)
        waits = 0
        for _ in range(30):
            assert await booted._join(config.others[0]) is None
            if (waits := waits + ("have not called" in booted._said)) == 5:
                break
            await asyncio.sleep(1)
        assert waits == 5
        assert int(identity) in {voter.id for voter in await peers.voters(config.others[0])}


async def test_a_second_machine_waits_while_the_members_address_leads_to_the_first(etcd, tmp_path):
    """It listens on the same ports of another address."""
    identity, file = await etcd.identity(0), etcd.directory / "etcd0.json"
    config = json.loads(file.read_text()) | {"dir": str(tmp_path / "second"), "listen": "127.0.0.9"}
    (moved := file.with_name("second.json")).write_text(json.dumps(config))
    with (log := tmp_path / "log").open("w") as output:
        second = subprocess.Popen([*etcd.members[0].argv[:-1], moved], stdout=output, stderr=output)
    try:
        await until(lambda: "have not called" in log.read_text() or "starting" in log.read_text())
        await asyncio.sleep(3 * ANSWER_S)  # it tries again each time that this has passed
        assert second.poll() is None
        assert "starting" not in log.read_text() and await etcd.identity(0) == identity
    finally:
        second.terminate()
        second.wait()
