"""Replaced values leave every file of a real etcd, which loses nothing else by it."""

import signal

import pytest

from shoal.ledger.etcd import ledger as etcd_ledger
from shoal.ledger.etcd import wal
from shoal.runtime.errors import LedgerUnavailable
from tests.support.etcd import etcd_cluster, patiently, until
from tests.support.traces import files_with

NAME = "zebulon"


async def test_they_leave_at_once_where_a_member_serves_and_later_where_it_was_paused_or_dead(tmp_path):
    def members_with_name():
        return {number for number in range(3) if files_with(cluster.disk(number), NAME)}

    async def write_and_replace(key):
        revision = await patiently(ledger.swap, key, 0, NAME.encode() * 1000)
        await until(lambda: members_with_name() == {0, 1, 2})
        await ledger.swap(key, revision, b"kept")

    with etcd_cluster(tmp_path) as cluster:
        await cluster.serving(0, 1, 2)
        first, second, away = sorted(range(3), key=(await cluster.leader()).__ne__)
        async with cluster.ledger(first, second, away, first=first) as ledger:
            await write_and_replace("paused")
            cluster.etcd_process(away).send_signal(signal.SIGSTOP)
            await patiently(ledger.drop_history)
            assert members_with_name() == {away}
            cluster.etcd_process(away).send_signal(signal.SIGCONT)
            await until(lambda: "hold nothing" in cluster.log(away))
            assert members_with_name() == set()

            await write_and_replace("dead")
            cluster.kill(away)
            await patiently(ledger.drop_history)
            cluster.start(away)
            await until(lambda: "hold nothing" in cluster.log(away))
            assert members_with_name() == set()

            cluster.kill(0, 1, 2)
            assert not any(wal.remove_released(cluster.disk(number)) for number in range(3))
            cluster.start(0, 1, 2)
            assert [(await patiently(ledger.get, key)).value for key in ("paused", "dead")] == [b"kept"] * 2


def test_a_stopped_members_segments_are_all_unlocked_and_none_is_removed(tmp_path):
    for name in ("wal/0-0.wal", "wal/1-10.wal", "snap/2-20.snap"):
        (path := tmp_path / "member" / name).parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    assert not wal.remove_released(tmp_path)
    assert len(list(tmp_path.glob("member/wal/*"))) == 2


async def test_a_member_that_cannot_clear_its_log_is_never_passed_over(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_ledger, "DROP_HISTORY_S", 2)
    with etcd_cluster(tmp_path, size=1) as cluster:
        await cluster.serving(0)
        cluster.supervisors[0].send_signal(signal.SIGSTOP)  # etcd goes on, as under a supervisor of release 0.3.0
        async with cluster.ledger() as ledger:
            with pytest.raises(LedgerUnavailable, match="has not cleared its log"):
                await ledger.drop_history()
