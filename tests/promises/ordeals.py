"""Faults that leave the ledger and most of the nodes working. The trials and `benchmarks/faults.py` both use them.

Each lasts for a `with` block on a site from `hosts.py`, and yields the nodes that must go on. The victims are
neighbours in the ring, and so whole crews.
"""

import contextlib
import itertools
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tests.promises.hosts import cut
from tests.promises.machines import Machine, wait_for

FIRST_VICTIM = 1


def victims(nodes):
    """The numbers of a third of so many nodes, rounded up."""
    return range(FIRST_VICTIM, FIRST_VICTIM - (-nodes // 3))


def _sides(site):
    few = [site.nodes[number] for number in victims(len(site.nodes))]
    return few, [node for node in site.nodes if node not in few]


@contextlib.contextmanager
def split(site):
    few, most = _sides(site)
    with cut((few, most), (most, few)):
        yield most


@contextlib.contextmanager
def split_between_zones(site):
    few, most = site.zone(1), [node for node in site.nodes if node not in site.zone(1)]
    with cut((few, most), (most, few)):
        yield most


@contextlib.contextmanager
def few_cannot_call(site):
    few, most = _sides(site)
    with cut((few, most)):
        yield most


@contextlib.contextmanager
def few_cannot_be_called(site):
    few, most = _sides(site)
    with cut((most, few)):
        yield most


@contextlib.contextmanager
def split_with_a_bridge(site):
    """One node reaches both sides."""
    few, (bridge, *most) = _sides(site)
    assert len(most) > len(few), "either side may go on"
    with cut((few, most), (most, few)):
        yield [bridge, *most]


@contextlib.contextmanager
def third_killed(site):
    with third_silent(site) as most:
        for node in _sides(site)[0]:
            node.kill()
        yield most


@contextlib.contextmanager
def third_silent(site):
    """As when a rack loses its power: nothing answers, not even with a refusal."""
    few, most = _sides(site)
    for node in few:
        node.pause()
    yield most
    for node in few:
        node.kill()
        node.start()


@contextlib.contextmanager
def one_frozen(site):
    (frozen := site.nodes[FIRST_VICTIM]).pause()
    yield [node for node in site.nodes if node is not frozen]
    frozen.resume()


@contextlib.contextmanager
def power_cut(site):
    """Every node and every member of the ledger stops at once, and all start again together."""
    for step in (Machine.pause, Machine.kill, Machine.start):
        for machine in site.etcd + site.nodes:
            step(machine)
    yield site.nodes


@contextlib.contextmanager
def full_disks(site):
    """The site must have given the victims small disks."""
    few, most = _sides(site)
    for node in few:
        node.fill_disk()
    yield most
    for node in few:
        node.free_disk()


@contextlib.contextmanager
def mates_lose_the_ledger(site):
    mates = _sides(site)[0][:2]
    with cut((mates, site.etcd)):
        yield [node for node in site.nodes if node not in mates]


def kills(site):
    return restarts(site, signal.SIGKILL)


def kills_in_any_order(site):
    return restarts(site, signal.SIGKILL, random.Random(0).choices(site.nodes, k=100))


@contextlib.contextmanager
def restarts(site, stop=signal.SIGTERM, order=None):
    """Each node in turn is told to stop as soon as the last is ready again."""
    is_over = Event()

    def roll():
        for node in itertools.takewhile(lambda _: not is_over.is_set(), itertools.cycle(order or site.nodes)):
            node.process.send_signal(stop)
            wait_for(node.has_exited, f"{node.name} to stop")
            node.start()
            wait_for(lambda: is_over.wait(0.1) or site.is_ready(node), f"{node.name} to be ready")  # noqa: B023

    with ThreadPoolExecutor(1) as thread:
        rolling = thread.submit(roll)
        try:
            yield site.nodes
        finally:
            is_over.set()
            rolling.result()
