"""When a member starts again to drop the connections of a revoked certificate."""

from types import SimpleNamespace

from shoal.deploy import etcd_revocations
from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.etcd_revocations import EtcdRevocations
from shoal.deploy.local.etcd import local_members


async def test_a_member_that_stays_down_puts_the_restart_off_only_once(tmp_path, monkeypatch):
    async def has_quorum(member):
        return member.name != "etcd2"

    local_members(tmp_path, range(6))
    (tmp_path / "etcd0").mkdir(exist_ok=True)
    monkeypatch.setattr(etcd_revocations, "TURN_S", 0)
    peers = SimpleNamespace(barred=set(), has_quorum=has_quorum)
    revocations = EtcdRevocations(read_etcd_config(tmp_path / "etcd0.json"), peers)
    revocations._restart_at = 0
    assert [await revocations.needs_restart() for _ in range(2)] == [False, True]
    revocations.starting()
    assert not await revocations.needs_restart()
