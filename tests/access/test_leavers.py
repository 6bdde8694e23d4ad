"""What a host's folder opens, while the host serves and after it has left."""

import asyncio
import json
import shutil
import ssl

import pytest
from aiohttp import web

from shoal.access.gate import CONFIRM_EVERY_S
from shoal.client.cluster import Cluster, Unavailable
from tests.support.scripted import sighting
from tests.support.site import PATIENCE_S, START, Folder, Site, all_up, eventually, shoal


@pytest.fixture
async def site(tmp_path):
    with Site.at(tmp_path) as site:
        settings = ["--clock", START, "--window", 10, "--every", 600]
        assert (await shoal("init", *map(site.address, (1, 2, 3, 4)), "--dir", site.operator, *settings))[0] == 0
        for number in (1, 2, 3, 4):
            site.start(number)
        await all_up(site)
        ticking = asyncio.create_task(site.tick())
        yield site
        ticking.cancel()


async def test_a_drained_hosts_folder_opens_nothing_even_when_its_address_returns(site):
    old, nodes = Folder(site, 4), {"n0": 1, "n1": 2, "n2": 3}
    assert (await old.links("n3", nodes), await old.members()) == (set(nodes), {1, 2, 3})
    assert await old.links("n0", nodes) == set()

    async with old.session() as session, old.link(session, "n3", "n0", 1) as link:
        watch = await session.post(old.etcd(1, "v3/watch"), json={"create_request": {"key": "eA=="}})
        await site.request("admin", "DELETE", "/v1/nodes/n3")  # so the operator's folder plays no part
        async with asyncio.timeout(PATIENCE_S):
            assert await link.receive() is None
            await asyncio.gather(watch.read(), return_exceptions=True)
    await eventually(old.members, set())
    assert await old.links("n3", nodes) == set()

    await site.stop(4)
    shutil.rmtree(site.root / "machine4")
    assert (await site.nodes("add", site.address(4), site.address(5), "--no-wait"))[0] == 0
    site.start(4)
    site.start(5)
    said = (await site.nodes("add", site.address(4), site.address(5)))[1]
    assert "n3 is in the cluster" in said and "n4 is in the cluster" in said

    await asyncio.gather(*map(site.stop, (1, 2, 3, 4, 5)))
    shutil.rmtree(site.root / "machine2" / "data")
    for number in (1, 2, 3, 4, 5):
        site.start(number)
    nodes |= {"n3": 4, "n4": 5}
    await all_up(site)
    await eventually(Folder(site, 4).members, {1, 2, 3})
    assert await Folder(site, 4).links("n3", nodes) == set(nodes)
    assert await old.links("n3", nodes) == set()
    await eventually(old.members, set())


async def test_replacing_a_node_and_renewing_a_member_revoke_the_old_certificates(site):
    node, member, nodes = Folder(site, 3), Folder(site, 3, "etcd-"), {"n0": 1, "n1": 2, "n3": 4}
    await site.stop(3)
    await site.nodes("add", site.address(5), "--replace", "n2", "--no-wait")
    site.start(5)
    assert "shoal nodes renew" in (await site.nodes("add", site.address(5), "--replace", "n2", "--keep-etcd"))[1]
    await eventually(node.members, set())
    assert (await node.links("n2", nodes), await member.links("n2", nodes)) == (set(), set())
    assert await member.members() == {1, 2}

    assert (await site.nodes("renew", site.address(3)))[0] == 0
    await eventually(member.members, set())
    shutil.rmtree(site.root / "machine3")
    site.start(3)
    await eventually(Folder(site, 3, "etcd-").members, {1, 2, 3})
    assert await member.members() == set()


async def test_a_drained_host_loses_its_etcd_member_and_the_ledger_goes_on(site):
    async def members_up():
        return list(json.loads(await site.request("admin", "GET", "/v1/status"))["ledger_members"].values())

    async def listed():
        stays = Folder(site, 4)
        async with stays.session() as session, session.post(stays.etcd(2, "v3/cluster/member/list"), json={}) as answer:
            return sorted(member["name"] for member in (await answer.json())["members"])

    node, member = Folder(site, 1), Folder(site, 1, "etcd-")
    await eventually(members_up, [True, True, True])
    assert "would stop without" in (await site.nodes("drain", "n0", "n1"))[1]
    assert "a member short" in (await site.nodes("drain", "n0"))[1]
    await eventually(listed, ["etcd1", "etcd2"])
    await eventually(member.members, set())
    assert await node.members() == set()

    await asyncio.gather(*map(site.stop, (2, 3)))
    for number in (2, 3):
        site.start(number)
    await eventually(members_up, [False, True, True])
    site.hosts[1].terminate()
    site.hosts[1].wait()
    shutil.rmtree(site.root / "machine1")
    site.start(1)
    await eventually(members_up, [True, True, True])
    assert await member.members() == set()


async def test_clients_send_nothing_to_a_host_whose_certificate_is_revoked(site):
    async def old_host(request):
        tokens.append(request.headers.get("Authorization"))
        return web.json_response({"serials": []})

    tokens, stale = [], shutil.copytree(site.operator / "clients" / "analyst", site.root / "stale")
    await site.stop(4)
    assert (await site.nodes("renew", site.address(4)))[0] == 0
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(site.root / "machine4" / "cert.pem", site.root / "machine4" / "key.pem")
    await (runner := web.ServerRunner(web.Server(old_host))).setup()
    await web.TCPSite(runner, "127.0.0.4", site.port, ssl_context=context).start()
    await asyncio.sleep(2 * CONFIRM_EVERY_S)
    try:
        async with Cluster.open(stale) as cluster:
            assert b"serials" not in await cluster.request("GET", "/v1/allowlist", prefer=3)

        updated = json.loads((site.operator / "clients" / "analyst" / "cluster.json").read_text())
        (stale / "cluster.json").write_text(json.dumps(updated | {"nodes": updated["nodes"][3:]}))
        async with Cluster.open(stale) as cluster:
            with pytest.raises(Unavailable, match="certificate has been revoked"):
                await cluster.request("GET", "/v1/allowlist", patience_s=0)
    finally:
        await runner.cleanup()
    assert not any(tokens)


async def test_two_drains_never_take_the_ledgers_quorum(site):
    async def members_up():
        return sum(json.loads(await site.request("admin", "GET", "/v1/status"))["ledger_members"].values())

    await site.nodes("add", site.address(5), "--no-wait")
    site.start(5)
    assert (await site.nodes("add", site.address(5)))[0] == 0
    for name in ("n0", "n1"):
        await site.request("admin", "DELETE", f"/v1/nodes/{name}?keep_etcd=true")
    await eventually(members_up, 3)
    ends = await asyncio.gather(*(site.nodes("drain", name) for name in ("n0", "n1")))
    assert sorted(status for status, _ in ends) == [0, 1], ends
    assert "would stop without" in max(ends)[1]
    await eventually(members_up, 2)
    assert (await site.nodes("renew", site.address(3)))[0] == 1


async def test_a_drain_counts_the_member_of_a_host_that_is_draining_already(tmp_path):
    with Site.at(tmp_path) as site:
        settings = ["--clock", START, "--window", 10, "--every", 600]  # the clock stands, so windows stay open
        assert (await shoal("init", *map(site.address, range(1, 6)), "--dir", site.operator, *settings))[0] == 0
        for number in range(1, 6):
            site.start(number)
        await all_up(site)
        for user in range(40):
            await site.request("admin", "POST", "/v1/records", json=sighting(str(user), START, f"user{user}"))
        assert (await site.nodes("drain", "n0", "--no-wait"))[0] == 0

        async def states():
            status = json.loads(await site.request("admin", "GET", "/v1/status"))
            return [node["state"] for node in status["nodes"]]

        await eventually(states, ["draining", *["up"] * 4])
        status, said = await site.nodes("drain", "n1", "--no-wait")
        assert status == 1 and "would stop without" in said
        assert (await site.nodes("drain", "n4", "--no-wait"))[0] == 0


async def test_a_client_with_an_old_file_sends_no_token_to_a_revoked_host_that_is_all_it_can_reach(site):
    async def old_host(request):
        tokens.append(request.headers.get("Authorization"))
        return web.json_response({"serials": []}, status=status)

    tokens, stale = [], shutil.copytree(site.operator / "clients" / "analyst", site.root / "stale")
    await site.stop(4)
    await site.nodes("renew", site.address(4))
    await asyncio.gather(*map(site.stop, (1, 2, 3)))
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(site.root / "machine4" / "cert.pem", site.root / "machine4" / "key.pem")
    await (runner := web.ServerRunner(web.Server(old_host))).setup()
    await web.TCPSite(runner, "127.0.0.4", site.port, ssl_context=context).start()
    try:
        async with Cluster.open(stale) as cluster:
            for status in (200, 404, 503):  # it may also pose as an old release, or give no list
                with pytest.raises(Unavailable, match="no second node" if status < 500 else "Unavailable"):
                    await cluster.request("GET", "/v1/allowlist", prefer=3, patience_s=0)
    finally:
        await runner.cleanup()
    assert not any(tokens)
