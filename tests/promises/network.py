"""Hosts in network namespaces, set up with `shoal init` and `shoal host`, and cuts between them.

Run it inside private mount and network namespaces: nothing then touches the machine's own network, or outlives the run.
Clients sit on the bridge, and reach every host whatever is cut.
"""

import contextlib
import subprocess
import sys

from tests.promises.machines import SETTINGS, Machine, Site
from tests.promises.readback import SHOAL


def _address(name):
    return f"192.168.77.{int(name[1:]) + 1}"


def _run(command, **options):
    subprocess.run(command.split(), check=True, text=True, **options)


@contextlib.contextmanager
def networked_site(folder, etcd, nodes, settings=SETTINGS):
    """The first three hosts also run the etcd members."""
    assert etcd, "hosts share no SQLite file"
    names = [f"n{number}" for number in range(nodes)]
    _wire(names)
    directory = folder / "cluster"
    init = [*SHOAL, "init", *map(_address, names), "--dir", str(directory), *settings]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    (directory / "logs").mkdir()
    hosts = []
    try:
        for name in names:
            home = directory / "hosts" / _address(name)
            argv = ["ip", "netns", "exec", name, *SHOAL, "host", str(home)]
            hosts.append(Machine(name, argv, home / "data", directory / "logs" / f"{name}.log", supervises=True))
            hosts[-1].start()
        yield Site(directory, hosts)
    finally:
        for host in hosts:
            host.kill()


def _wire(names):
    _run("mount --mkdir -t tmpfs tmpfs /run/netns")
    _run("ip link add name hub type bridge")
    _run("ip address add 192.168.77.254/24 dev hub")
    _run("ip link set dev hub up")
    for name in names:
        _run(f"ip netns add {name}")
        _run(f"ip link add name to-{name} type veth peer name eth0 netns {name}")
        _run(f"ip link set dev to-{name} master hub up")
        _run(f"ip -n {name} address add {_address(name)}/24 dev eth0")
        _run(f"ip -n {name} link set dev eth0 up")
        _run(f"ip -n {name} link set dev lo up")


def cut(senders, receivers):
    """Silently drops every packet in this one direction."""
    sources = ", ".join(_address(host.name) for host in senders)
    rules = f"table ip cut {{ chain input {{ type filter hook input priority 0; ip saddr {{ {sources} }} drop; }}; }}\n"
    for host in receivers:
        _run(f"ip netns exec {host.name} nft -f -", input=rules)


def isolate(host, others):
    """Both ways in one step, where `cut` takes one for each receiver."""
    peers = ", ".join(_address(other.name) for other in others)
    chains = (
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {{ {peers} }} drop; }};"
        for hook, end in (("input", "saddr"), ("output", "daddr"))
    )
    _run(f"ip netns exec {host.name} nft -f -", input=f"table ip cut {{ {' '.join(chains)} }}\n")


@contextlib.contextmanager
def bad_link(host, delay_s, loss):
    """Delays every packet that the host sends, to clients too, and drops a share of them."""
    near, far, bridge = (f"{part}-{host.name}" for part in ("near", "far", "via"))
    argv = [sys.executable, "-m", "tests.promises.bad_link", near, far, str(delay_s), str(loss)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as carrier:
        try:
            assert carrier.stdout.readline(), "the taps could not be made"
            _run(f"ip link add name {bridge} up type bridge")
            for device, master in ((near, bridge), (far, "hub"), (f"to-{host.name}", bridge)):
                _run(f"ip link set dev {device} master {master} up")
            yield
            _run(f"ip link set dev to-{host.name} master hub up")
            _run(f"ip link delete dev {bridge}")
        finally:
            carrier.kill()


def heal(hosts):
    for host in hosts:
        _run(f"ip netns exec {host.name} nft flush ruleset")
