"""An etcd that runs out of room."""

import json
import os
import signal
import urllib.request

import pytest

from shoal.deploy.etcd_config import etcd_program
from shoal.deploy.local.etcd import client_tls
from shoal.node.tls import client_context
from shoal.runtime.errors import CommandError, LedgerFull, LedgerUnavailable
from tests.support.cluster import rig, shoal, wait_for
from tests.support.etcd import etcd_cluster, patiently, require_etcd
from tests.support.scripted import END, START, sighting

QUOTA = 4 << 20


def raise_alarm(url, context, member_id):
    alarm = json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member_id}).encode()
    urllib.request.urlopen(f"{url}/v3/maintenance/alarm", alarm, context=context).close()


@pytest.mark.parametrize(
    ("keys", "down"), [(1, []), (1000, []), (1000, [2])], ids=["history", "live data", "live data, and a member down"]
)
async def test_a_full_etcd_takes_writes_again_and_loses_nothing(tmp_path, keys, down):
    with etcd_cluster(tmp_path) as etcd:
        await etcd.serving(0, 1, 2)
        etcd.kill(0, 1, 2)
        for path in tmp_path.glob("etcd?.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"quota_bytes": QUOTA}))
        etcd.start(0, 1, 2)
        await etcd.serving(0, 1, 2)
        etcd.kill(*down)
        written, was_full = {}, False

        async def write(key, value):
            nonlocal was_full
            while not (entry := await ledger.get(key)) or entry.value != value:
                try:
                    await ledger.swap(key, entry.revision if entry else 0, value)
                except LedgerUnavailable as error:
                    was_full |= isinstance(error, LedgerFull)
                    raise
            written[key] = value

        async with etcd.ledger() as ledger:
            for number in range(30):
                await patiently(write, f"key/{number % keys}", os.urandom(QUOTA // 20))
            assert was_full
            assert {key: (await patiently(ledger.get, key)).value for key in written} == written


async def test_the_alarm_of_a_member_that_is_down_is_cleared(tmp_path):
    with etcd_cluster(tmp_path) as etcd:
        await etcd.serving(0, 1, 2)
        lost = await etcd.identity(2)
        etcd.kill(2)
        async with etcd.ledger(0, 1) as ledger:
            await patiently(ledger.swap, "before", 0, b"")  # the two then have a leader
            raise_alarm(etcd.urls[0], etcd.ssl_context, lost)
            await patiently(ledger.swap, "after", 0, b"saved")
        etcd.start(2)
        await etcd.serving(2)
        async with etcd.ledger(2) as ledger:
            assert (await patiently(ledger.get, "after")).value == b"saved"


def test_status_names_a_full_ledger_until_it_has_room(tmp_path):
    require_etcd()
    with rig(3, etcd=True, clock=float(START)) as cluster:
        member = next(iter(cluster.local.etcd.values()))
        context = client_context(client_tls(cluster.directory / "etcd"))
        supervisors = [cluster.local.processes[name] for name in cluster.local.etcd]
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
        raise_alarm(member.url, context, "7")
        status = wait_for(lambda: (status := cluster.status())["troubles"] and status, "a trouble")
        assert (status["healthy"], status["summary"]) == (False, "The ledger is full and refuses writes.")
        assert cluster.call("GET", "/v1/backup").status == 503  # the first has a key to write
        refused = cluster.call("GET", "/v1/backup?only=withdrawals")
        assert (refused.status, b"audit log" in refused.body) == (503, True)

        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGCONT)
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        cluster.save([sighting("a", START + 1)])
        cluster.close_through(END)
        assert cluster.latest()["messages"] == 1
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")


def test_an_old_etcd_is_refused(tmp_path, monkeypatch):
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.4.22\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(CommandError, match=r"etcd 3\.4\.22.*install etcd 3\.4\.23 or later"):
        etcd_program()
