"""A restored cluster has the old one's authority and addresses, but shuts the old hosts out."""

import contextlib
import shutil

import aiohttp
import pytest
from yarl import URL

from shoal.access.table import first_secrets
from shoal.deploy.certificates import FILES, Authority, located
from shoal.deploy.deployment import bar_from_members, editing
from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.etcd_peers import Peers
from shoal.deploy.founding import write_cluster
from shoal.deploy.hosts import parse_host
from shoal.node.tls import client_context, cluster_of, serial_of
from shoal.windows.settings import Settings
from tests.support import site as sites


def write(folder, hosts, authority, revoked=()):
    folder.mkdir()
    write_cluster(folder, hosts, hosts[:1], "data", Settings(lanes=1), first_secrets(), authority.for_new_cluster())
    bar_from_members(folder, revoked)
    return [folder / "hosts" / host.folder for host in hosts]


def test_each_cluster_has_its_own_identity_which_later_hosts_get_too(tmp_path):
    hosts, authority = [parse_host(name) for name in "abc"], Authority.create()
    old, new = (write(tmp_path / name, hosts, authority) for name in ("old", "new"))
    with editing(tmp_path / "new") as (deployment, issuer):
        deployment.write_node(tmp_path / "new", "n3", parse_host("d"), issuer)
    (identity,) = {cluster_of(path) for path in tmp_path.glob("new/hosts/*/*cert.pem")}
    assert identity == cluster_of(new[0] / FILES.cert) != cluster_of(old[0] / FILES.cert)


async def test_old_hosts_are_refused_while_the_ledger_is_blank_and_afterwards(tmp_path):
    """The old cluster's third certificate was on no record, and one from an earlier release has no identity."""
    with sites.Site.at(tmp_path) as site:
        hosts, authority = [parse_host(site.address(number)) for number in (1, 2, 3)], Authority.create()
        old = write(tmp_path / "old", hosts, authority)
        new = write(site.operator, hosts, authority, [serial_of(old[1] / FILES.cert)])
        authority.issue(tmp_path, hosts[2].address)
        site.children.start([*sites.SHOAL, "etcd", "--config", str(new[0] / "etcd.json")], tmp_path / "etcd.log")
        config = read_etcd_config(new[0] / "etcd.json")
        async with Peers(config) as peers:
            await sites.eventually(lambda: peers.has_quorum(config.me), True)

        def holder_of(folder):
            """It checks nothing but the authority, as an earlier release does."""
            shutil.copytree(folder, tmp_path / "machine9", dirs_exist_ok=True)
            return sites.Folder(site, 9)

        assert await holder_of(new[1]).members() == {1}
        assert await holder_of(old[1]).members() == set()
        for folder in old[2], tmp_path:
            async with aiohttp.ClientSession() as session:
                with pytest.raises(aiohttp.ClientSSLError, match="another cluster"):
                    await session.get(URL(config.me.client_url) / "version", ssl=client_context(located(FILES, folder)))

        async def links_of_the_new():
            with contextlib.suppress(aiohttp.ClientConnectionError):  # until it listens
                return await holder_of(new[2]).links("n2", {"n1": 2})

        site.start(2)
        await sites.eventually(links_of_the_new, {"n1"})
        assert await holder_of(old[2]).links("n2", {"n1": 2}) == set()
