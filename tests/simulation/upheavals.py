"""Faults that strike many nodes at once, and yet leave the ledger and most nodes able to go on.

Each is a context in which it lasts. It gives the machines that must go on: all of them, or any one of several sets.
"""

import asyncio
import contextlib
from itertools import product

from tests.simulation.weather import Storm, in_force


def _some(world, count):
    """Neighbours in the ring, a zone, or any."""
    random, machines = world.random, world.listed()
    first = random.randrange(len(machines))
    ring = machines[first:] + machines[:first]
    zone_first = sorted(ring, key=lambda each: each.member.zone != ring[0].member.zone)
    return random.choice([ring, zone_first, random.sample(ring, len(ring))])[:count]


def _third(world):
    return max(len(world.listed()) // 3, 1)


def _rest(world, *struck):
    world.tell(f"    it strikes {' and '.join(map(str, struck))}")
    world.promises.faulty.update(machine.name for some in struck for machine in some)
    return [machine for machine in world.listed() if not any(machine in some for some in struck)]


@contextlib.contextmanager
def _parted(world, one, other, how=None):
    """Packets may be dropped both ways or one way, or a firewall may stop only the calls that one side begins."""
    world.promises.unlinked.update(machine.name for machine in (*one, *other))
    there, back = set(product(one, other)), set(product(other, one))
    how = how or world.random.choice(["both ways", "both ways", "one way", "firewall"])
    pairs = there | back if how == "both ways" else world.random.choice([there, back])
    with in_force(world.weather.firewalls if how == "firewall" else world.weather.cuts, pairs):
        yield


@contextlib.contextmanager
def split(world):
    few = _some(world, world.random.choice([_third(world), max((len(world.listed()) - 1) // 2, 1)]))
    with _parted(world, few, rest := _rest(world, few)):
        yield [rest]


@contextlib.contextmanager
def even_split(world):
    half = _some(world, len(world.listed()) // 2)
    with _parted(world, half, rest := _rest(world, half)):
        yield [rest, half] if len(rest) == len(half) else [rest]


@contextlib.contextmanager
def bridged_split(world):
    """One node, or a whole third, still reaches both sides. A node that has no peer across may stay or not."""
    struck = _some(world, _third(world) + world.random.choice([1, _third(world)]))
    few, bridges = struck[: _third(world)], struck[_third(world) :]
    many = [machine for machine in _rest(world, few) if machine not in bridges]
    with _parted(world, few, many):
        yield [many + bridges] if len(many) > 1.5 * len(few) else [many + bridges, few + bridges]


@contextlib.contextmanager
def lost_rack(world):
    """Their connections are refused, or else they fall silent."""
    lost, is_silent = _some(world, _third(world)), world.random.random() < 0.5
    rest = _rest(world, lost)
    with contextlib.ExitStack() as stack:
        for machine in lost:
            if is_silent:
                stack.enter_context(in_force(world.weather.ledger, Storm(machine, loss=1.0)))
            else:
                world.stop(machine)
                stack.callback(world.start, machine)
        if is_silent:
            stack.enter_context(_parted(world, lost, world.listed(), "both ways"))
        yield [rest]


@contextlib.contextmanager
def bad_disks(world):
    """Each is full or hung."""
    troubles = {machine: world.random.choice(["full", "full", "hung"]) for machine in _some(world, _third(world))}
    for machine, trouble in troubles.items():
        setattr(machine, trouble, getattr(machine, trouble) + 1)
    try:
        yield [_rest(world, list(troubles))]
    finally:
        for machine, trouble in troubles.items():
            setattr(machine, trouble, getattr(machine, trouble) - 1)


@contextlib.contextmanager
def restarts(world):
    """Round the ring, each as soon as the last is up, and so before it has caught up."""
    machines, down_s = world.listed(), world.random.choice([0.5, 2, 7])
    _rest(world, machines)

    async def go_round():
        for machine in machines * 100:
            world.stop(machine)
            try:
                await asyncio.sleep(down_s)
            finally:
                world.start(machine)
            await asyncio.sleep(0.2)

    task = asyncio.create_task(go_round())
    try:
        yield [[]]
    finally:
        task.cancel()


UPHEAVALS = [split, even_split, bridged_split, lost_rack, bad_disks, restarts]
