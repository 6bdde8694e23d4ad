"""How many nodes must answer before a client sends its token."""

import json
import shutil

import pytest

from shoal.client import revocations
from shoal.client.cluster import Cluster
from shoal.client.revocations import HostsList, Revocations
from shoal.client.roster import KnownNodes
from tests.support.site import shoal


async def may_send(monkeypatch, listed, answers, tries=1):
    async def ask(_session, url):
        return HostsList(url, answers[url]) if url in answers else None

    monkeypatch.setattr(revocations, "_ask", ask)
    known = Revocations([f"n{number}" for number in range(listed)], [])
    return any([await known.keep_fresh() for _ in range(tries)]), known


@pytest.mark.parametrize(
    ("listed", "up", "is_sent"), [(1, 1, True), (2, 1, True), (3, 0, False), (3, 1, False), (3, 2, True)]
)
async def test_it_takes_two_answers_of_three_nodes_or_more(monkeypatch, listed, up, is_sent):
    answers = {f"n{number}": set() for number in range(up)}
    assert (await may_send(monkeypatch, listed, answers))[0] == is_sent


@pytest.fixture
async def operator(tmp_path, monkeypatch):
    """The folder of three hosts, of which only the first answers. No call is really made."""

    async def ask(_session, url):
        return HostsList(url, set()) if "127.0.0.1" in url else None

    async def follow(*_):
        pass

    monkeypatch.setattr(revocations, "_ask", ask)
    monkeypatch.setattr(KnownNodes, "follow", follow)
    assert (await shoal("init", "127.0.0.1", "127.0.0.2", "127.0.0.3", "--dir", tmp_path / "site"))[0] == 0
    return tmp_path / "site"


async def sends_its_token(folder):
    async with Cluster.open(folder) as cluster:
        return await cluster._revocations.keep_fresh()


async def test_the_operators_folder_needs_no_second_node(operator):
    assert await sends_its_token(operator)


@pytest.mark.parametrize("listed", [1, 2, 3])
async def test_nodes_that_a_client_has_only_learnt_of_need_not_answer(operator, tmp_path, listed):
    manifest, folder = json.loads((operator / "cluster.json").read_text()), tmp_path / "client"
    nodes = [(node["name"], node["url"]) for node in manifest["nodes"]]
    folder.mkdir()
    shutil.copy(operator / "ca.pem", folder)
    (folder / "cluster.json").write_text(json.dumps(manifest | {"nodes": manifest["nodes"][:listed]}))
    (folder / "roster.json").write_text(json.dumps({"listed": dict(nodes[:listed]), "nodes": dict(nodes)}))
    assert await sends_its_token(folder) == (listed < 3)


async def test_two_nodes_are_found_among_many_that_are_down(monkeypatch):
    assert (await may_send(monkeypatch, 20, {"n3": set(), "n11": set()}, tries=200))[0]


async def test_a_lone_host_cannot_bar_the_others(monkeypatch):
    assert "sound" not in (await may_send(monkeypatch, 3, {"n0": {"sound"}}))[1]


@pytest.mark.parametrize(
    ("gone", "sound", "lies"),
    [(2, 1, False), *((*hosts, lies) for hosts in [(1, 2), (2, 3), (3, 2), (13, 3)] for lies in (False, True))],
)
async def test_revoked_hosts_never_outvote_one_that_lists_them(monkeypatch, gone, sound, lies):
    """Two liars beside one sound host give the very answers of one liar beside two sound hosts."""
    names = [f"n{number}" for number in range(gone + sound)]
    old, real = set(names[:gone]), set(names[gone:])
    answers = dict.fromkeys(old, real if lies else set()) | dict.fromkeys(real, old)
    _, known = await may_send(monkeypatch, len(names), answers)
    assert {name for name in names if name in known} == (old | real if lies and gone > 1 else old)

    for name in real:
        del answers[name]
    monkeypatch.setattr(revocations, "ASK_EVERY_S", 0)
    await known.keep_fresh()
    assert all(name in known for name in old)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revoked host that answers alone looks the same")
async def test_a_client_whose_other_nodes_have_been_drained_uses_the_last(monkeypatch):
    assert (await may_send(monkeypatch, 3, {"n0": {"n1's serial", "n2's serial"}}))[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they answer as they did before they were revoked")
async def test_two_revoked_hosts_that_are_all_that_a_client_reaches_get_no_token(monkeypatch):
    assert not (await may_send(monkeypatch, 5, {"n0": set(), "n1": set()}))[0]
