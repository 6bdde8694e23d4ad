"""What a host's folder opens, while the host serves and after it has left."""

import asyncio
import shutil

import pytest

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
    assert "shoal nodes renew" in (await site.nodes("add", site.address(5), "--replace", "n2"))[1]
    await eventually(node.members, set())
    assert (await node.links("n2", nodes), await member.links("n2", nodes)) == (set(), set())
    assert await member.members() == {1, 2}

    assert (await site.nodes("renew", site.address(3)))[0] == 0
    await eventually(member.members, set())
    shutil.rmtree(site.root / "machine3")
    site.start(3)
    await eventually(Folder(site, 3, "etcd-").members, {1, 2, 3})
    assert await member.members() == set()
