"""Nodes from `shoal init` on loopback addresses, with TLS and a ledger on hosts of its own, and cuts between the nodes.

Run it inside private mount and network namespaces. Each node runs under a group id of its own, by which the firewall
knows its packets. So a cut parts nodes from each other, and leaves them the ledger and their clients.
"""

import contextlib
import json
import ssl
import subprocess
import urllib.request
from dataclasses import dataclass

from tests.promises.machines import SETTINGS, Machine, Site
from tests.promises.readback import SHOAL

FIRST_GROUP = 5000


def address_of(node):
    return _address(2 if node.name.startswith("etcd") else 1, _number(node))


def group_of(node):
    return FIRST_GROUP + _number(node)


def _number(node):
    return int(node.name.removeprefix("etcd").removeprefix("n"))


def _address(network, number):
    return f"127.{network}.{number // 250}.{number % 250 + 1}"


@dataclass
class LoopbackSite(Site):
    zones: int = 0

    def zone(self, number):
        return self.nodes[number :: self.zones]

    def is_ready(self, node):
        """Whether its `/healthz` says so."""
        url = json.loads((self.directory / "cluster.json").read_text())["nodes"][_number(node)]["url"]
        trust = ssl.create_default_context(cafile=self.directory / "ca.pem")
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/healthz", timeout=5, context=trust):
            return True
        return False


@contextlib.contextmanager
def stopped_site(folder, nodes, settings=SETTINGS, zones=0, members=1):
    """Only the ledger's members have been started."""
    directory, logs = folder / "cluster", folder / "cluster" / "logs"
    hosts = [_address(1, number) + (f",z{number % zones}" if zones else "") for number in range(nodes)]
    ledger = [f"--etcd={_address(2, number)}" for number in range(members)]
    subprocess.run([*SHOAL, "init", *hosts, *ledger, "--dir", directory, *settings], check=True, capture_output=True)
    logs.mkdir()
    site = LoopbackSite(directory, [], [], zones)
    for number in range(members):
        home, name = directory / "hosts" / _address(2, number), f"etcd{number}"
        argv = [*SHOAL, "etcd", "--config", home / "etcd.json"]
        site.etcd.append(Machine(name, argv, home / "data", logs / f"{name}.log", supervises=True))
    for number in range(nodes):
        home, name = directory / "hosts" / _address(1, number), f"n{number}"
        in_group = ["setpriv", "--clear-groups", f"--regid={FIRST_GROUP + number}"]
        argv = [*in_group, *SHOAL, "node", "--config", home / "node.json"]
        site.nodes.append(Machine(name, argv, home / "data" / name, logs / f"{name}.log"))
    try:
        for member in site.etcd:
            member.start()
        yield site
    finally:
        for machine in site.nodes + site.etcd:
            machine.kill()


@contextlib.contextmanager
def loopback_site(folder, etcd, nodes, settings=SETTINGS, zones=0, members=1, small_disks=None):
    """`small_disks` has the megabytes of a file system of its own, for each node number that gets one."""
    assert etcd, "hosts share no SQLite file"
    with contextlib.ExitStack() as mounts, stopped_site(folder, nodes, settings, zones, members) as site:
        for number, megabytes in (small_disks or {}).items():
            site.nodes[number].disk.mkdir(parents=True)
            mount = ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", site.nodes[number].disk]
            subprocess.run(mount, check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", site.nodes[number].disk], check=True)
        for node in site.nodes:
            node.start()
        yield site


def firewall(table, rules, sets=""):
    chain = f"chain out {{ type filter hook output priority 0; {'; '.join(rules)}; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip {table} {{ {sets}\n{chain}\n}}\n", text=True, check=True)


@contextlib.contextmanager
def cut(*pairs):
    """Silently drops the calls from the first nodes of each pair to the second. Calls the other way are answered."""

    def rule(callers, targets):
        groups, addresses = ", ".join(str(group_of(node)) for node in callers), ", ".join(map(address_of, targets))
        return f"meta skgid {{ {groups} }} ip daddr {{ {addresses} }} drop"

    firewall("cut", [rule(*pair) for pair in pairs])
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
