"""Several machines fail together, so windows may be missing until they are back."""

import asyncio

from benchmarks.regions import ZONES, zone_of
from tests.promises import network
from tests.promises.history import missing_windows, now


async def everything_killed(stage):
    await stage.mid_window()
    await _all_restart(stage, stage.nodes + stage.etcd)


async def _all_restart(stage, machines, meanwhile=lambda machine: None):
    for machine in machines:
        machine.pause()
    for machine in machines:
        machine.kill()
    stage.note(f"killed {[machine.name for machine in machines]} at once")
    await asyncio.sleep(stage.random.uniform(0, stage.every_s))
    for machine in machines:
        meanwhile(machine)
        machine.start()
    stage.note("started them")


async def every_disk_full(stage):
    """Then every node is killed, so whatever was acknowledged without reaching a disk is gone."""
    for node in stage.nodes:
        node.fill_disk()
    stage.note("filled every disk")
    await asyncio.sleep(1.5 * stage.every_s)
    await _all_restart(stage, stage.nodes, meanwhile=lambda node: node.free_disk())


async def one_link_cut(stage):
    """Two hosts lose each other, and both reach the rest."""
    one, other = stage.random.sample(stage.nodes, 2)
    await stage.mid_window()
    network.cut([one], [other])
    network.cut([other], [one])
    stage.note(f"cut {one.name} from {other.name}")
    await stage.carries_on()
    await stage.carries_on()
    network.heal(stage.nodes)
    stage.note("healed")


async def region_lost(stage):
    """The next lead's region falls silent in the grace. Each crew has only one node there, so no window is missing."""
    calm = await stage.result()
    end = await stage.at(stage.every_s, stage.grace_s / 2)
    zone = (zone_of(calm["cost"]["lead"]) + int(end - calm["to"]) // stage.every_s) % ZONES
    region = [*stage.etcd[zone : zone + 1], *(node for node in stage.nodes if zone_of(node.name) == zone)]
    for machine in region:
        machine.pause()
    stage.note(f"paused {[machine.name for machine in region]}")
    await stage.carries_on()
    for machine in region:
        machine.resume()
    stage.note("resumed them")


async def two_of_a_crew_down(stage):
    pair = _crew_mates(stage, lambda: stage.random.sample(stage.nodes, 2))
    await stage.mid_window()
    for node in pair:
        node.kill()
    stage.note(f"killed {pair[0].name} and {pair[1].name}")
    await _carries_on_with_gaps(stage)
    for node in pair:
        node.start()
    stage.note("started them")


def _crew_mates(stage, draw):
    """Draws until the two are at most two apart in the ring, as any two of five are."""
    while True:
        one, other = map(stage.nodes.index, pair := draw())
        if min((one - other) % len(stage.nodes), (other - one) % len(stage.nodes)) <= 2:
            return pair


async def _carries_on_with_gaps(stage, fault_at=None):
    fault_at = fault_at or now()
    await stage.carries_on()
    result = await stage.result_that_holds(fault_at)
    assert missing_windows(result), f"version {result['version']} sealed a window that too few could vouch for"


async def only_copy_away(stage):
    """One of a crew misses some records, one loses them, and the third is down. The first two must not seal without."""
    first = stage.random.randrange(len(stage.nodes))
    missed, lost, away = stage.random.sample((stage.nodes * 2)[first : first + 3], 3)
    lost.back_up()
    await stage.at(stage.window_s, stage.grace_s)
    missed.kill()
    await asyncio.sleep(stage.window_s / 2)
    lost.kill()
    away.kill()
    killed_at = now()
    stage.random.choice([lost.wipe, lost.restore])()
    missed.start()
    lost.start()
    stage.note(f"{missed.name} missed records, {lost.name} lost them, and {away.name} is down")
    await _carries_on_with_gaps(stage, killed_at)
    away.start()
    stage.note(f"started {away.name}")


async def netsplit(stage):
    """Two hosts of a crew are cut off, one with an etcd member."""
    few = _crew_mates(stage, lambda: [stage.random.choice(stage.nodes[:3]), stage.random.choice(stage.nodes[3:])])
    await stage.mid_window()
    network.cut(few, stage.others(*few))
    network.cut(stage.others(*few), few)
    stage.note(f"cut off {few[0].name} and {few[1].name}")
    await _carries_on_with_gaps(stage)
    await stage.carries_on()
    network.heal(stage.nodes)
    stage.note("healed")


async def at_random(stage):
    """Any machines are killed or paused together. One disk at most is lost between two healthy moments."""
    for _ in range(6):
        victims = stage.random.sample(stage.nodes + stage.etcd, stage.random.randint(2, 4))
        loses_disk = victims[0] in stage.nodes
        await asyncio.gather(*(_outage(stage, victim, loses_disk and victim is victims[0]) for victim in victims))
        await stage.healthy()


async def _outage(stage, machine, loses_disk):
    await asyncio.sleep(stage.random.uniform(0, stage.every_s))
    pauses = not loses_disk and stage.random.random() < 0.5
    (machine.pause if pauses else machine.kill)()
    if loses_disk:
        machine.wipe()
    stage.note(f"{'paused' if pauses else 'killed and wiped' if loses_disk else 'killed'} {machine.name}")
    await asyncio.sleep(stage.random.expovariate(1 / stage.every_s))
    (machine.resume if pauses else machine.start)()
    stage.note(f"brought back {machine.name}")
