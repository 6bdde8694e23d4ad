"""Which hosts' folders the `nodes` commands touch, and what a stopped one leaves. The cluster is a stand-in."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest

from shoal.access.calls import Revocation
from shoal.access.table import AccessTable, BadChange
from shoal.client.cluster import Cluster
from shoal.deploy import membership, revoking
from shoal.deploy.deployment import Deployment
from shoal.deploy.hosts import parse_host
from shoal.node.tls import serial_of
from shoal.runtime.errors import CommandError
from shoal.windows.settings import Member
from tests.support.cluster import shoal


class StandIn:
    """`stop_at` counts the revocations after which the command is stopped."""

    def __init__(self, directory):
        deployment = Deployment.read(directory)
        self.nodes, self.members = deployment.nodes, {member.client_url: True for member in deployment.etcd}
        self.revoked, self.stop_at = set(), None

    async def get(self, path, kind):
        answers = {
            "/v1/status": {"nodes": self.nodes, "ledger_members": self.members},
            "/v1/revocations": Revocation(sorted(self.revoked)),
            "/v1/tokens": [],
        }
        return msgspec.json.decode(msgspec.json.encode(answers[path]), type=kind)

    async def request(self, method, path, json=None):
        if method == "DELETE":
            self.nodes = [node for node in self.nodes if node.name != path.rpartition("/")[2]]
            return
        self.revoked.update(json.serials)
        if self.stop_at is not None:
            self.stop_at -= 1
            if self.stop_at == 0:
                raise InterruptedError


@pytest.fixture
def found(tmp_path, monkeypatch):
    async def nobody_answers(*_, **__):
        raise ConnectionRefusedError

    def found(*arguments):
        shoal("init", *arguments, "--dir", tmp_path / "D")
        cluster = StandIn(tmp_path / "D")
        monkeypatch.setattr(Cluster, "open", lambda _: contextlib.nullcontext(cluster))
        return tmp_path / "D", cluster

    monkeypatch.setattr(asyncio, "open_connection", nobody_answers)
    monkeypatch.setattr(revoking, "SURVEY_LASTS_S", 0, raising=False)
    return found


def serials(folder):
    return {serial_of(path) for path in folder.glob("*cert.pem")}


@pytest.mark.parametrize("host", ["r{}.example:443", "xn--bcher-kva.r{}.example", "[fd00::{}]:443", "r{}.example"])
async def test_adding_and_draining_revoke_only_the_host_that_leaves(found, host):
    hosts = [host.format(number) for number in range(1, 6)]
    directory, cluster = found(*hosts[:4])
    folders = [directory / "hosts" / parse_host(each).folder for each in hosts]
    copy = shutil.copytree(folders[1], directory / "hosts" / "relay.bak")
    await membership.add(directory, [parse_host(hosts[4])], None, False, False)
    assert not cluster.revoked

    leaving = serials(folders[3])
    await membership.drain(directory, ["n3"], True, False)
    assert cluster.revoked == leaving
    assert [(each / "node.json").exists() for each in (*folders, copy)] == [True, True, True, False, True, True]


@pytest.mark.parametrize("stop_at", [1, 2])
async def test_a_drain_that_is_stopped_can_be_run_again(found, stop_at):
    directory, cluster = found("a", "b", "c", "d")
    old, cluster.stop_at = serials(directory / "hosts" / "a"), stop_at
    with pytest.raises(InterruptedError):
        await membership.drain(directory, ["n0"], True, False)
    for _ in range(2):
        await membership.drain(directory, ["n0"], True, False)
    new = serials(directory / "hosts" / "a")
    assert old <= cluster.revoked and len(new - cluster.revoked) == len(new) == 1
    with pytest.raises(CommandError, match="no node named"):
        await membership.drain(directory, ["n4"], True, False)


async def test_a_renewal_that_is_stopped_leaves_a_folder_that_works(found):
    directory, cluster = found("a", "b", "c", "--etcd", "a")
    old, cluster.stop_at = serials(folder := directory / "hosts" / "a"), 1
    with pytest.raises(InterruptedError):
        await revoking.renew(directory, parse_host("a"))
    assert cluster.revoked == old and len(serials(folder) - old) == 2

    cluster.revoked.clear()  # as if the call had been lost
    await revoking.renew(directory, parse_host("a"))
    assert old <= cluster.revoked and len(serials(folder) - cluster.revoked) == 2


async def test_a_member_that_the_ledger_needs_is_not_renewed(found):
    directory, cluster = found("a", "b", "c")
    cluster.members["https://b:7401"] = False
    with pytest.raises(CommandError, match="would stop without"):
        await revoking.renew(directory, parse_host("a"))
    assert not cluster.revoked
    await revoking.renew(directory, parse_host("b"))


async def test_a_clients_folder_cannot_drain_a_host_with_an_etcd_member(found):
    directory, cluster = found("a", "b", "c", "d")
    with pytest.raises(CommandError, match="also runs an etcd member"):
        await membership.drain(directory / "clients" / "analyst", ["n0"], True, False)
    assert len(cluster.nodes) == 4


def test_the_ledger_itself_refuses_to_revoke_its_quorum():
    table = AccessTable(tokens=(), members={"etcd0": "a", "etcd1": "b", "etcd2": "c"}).barring_everywhere(["a"])
    with pytest.raises(BadChange, match="would stop"):
        table.barring_everywhere(["b"])
    assert table.with_member("etcd0", "d").barring_everywhere(["b"]).retired_members == ("etcd1",)


async def test_a_replacement_that_was_given_up_replaces_nobody_later(found):
    directory, cluster = found("a", "b", "c", "d")
    before = Deployment.read(directory).nodes
    for _ in range(2):
        await membership.add(directory, [parse_host("e")], "n3", False, False)
    await membership.tidy(directory, False)
    assert Deployment.read(directory).nodes == before and not cluster.revoked
    pending = serials(directory / "hosts" / "e")
    await membership.add(directory, [parse_host("e")], None, False, False)
    assert Deployment.read(directory).nodes == [*before, Member("n4", "https://e:7400")]
    assert cluster.revoked == pending
