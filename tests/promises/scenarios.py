"""The faults. Each starts on a healthy cluster under load, and repairs what it broke."""

import asyncio
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tests.promises import network
from tests.promises.history import missing_windows, now
from tests.promises.machines import local_site, small_disks

LONG_PAUSE_S = 15


async def _carries_on(stage):
    """With the fault still in place, records are acknowledged and the period's result is published."""
    result = await stage.result()
    await stage.acknowledgements()
    return result


async def _stays_down(stage, node, when):
    node.kill()
    stage.note(f"killed {node.name} {when}")
    result = await _carries_on(stage)
    node.start()
    stage.note(f"started {node.name}")
    return result


async def _comes_back(stage, node, change, how):
    """At once, while the window that it acknowledged is still open or being sealed."""
    await stage.mid_window()
    node.kill()
    change()
    node.start()
    stage.note(f"killed {node.name}, and started it {how}")


async def owner_killed_mid_window(stage):
    await stage.mid_window()
    await _stays_down(stage, stage.any_node(), "mid-window")


async def owner_killed_during_a_seal(stage):
    node = stage.any_node()
    await stage.at(stage.window_s, stage.grace_s - 0.1)
    before = set(node.files())
    while before.issuperset(node.files()):
        await asyncio.sleep(0.001)
    await _stays_down(stage, node, "as its first sealed file appeared")


async def owner_killed_at_the_periods_end(stage):
    await stage.at(stage.every_s, -0.02)
    node = stage.any_node()
    await _stays_down(stage, node, "at the period's end")


async def lead_killed(stage, third):
    """Aims at a third of the phases, by when they came in the last refresh. The lead rotates through the nodes."""
    names = [node.name for node in stage.nodes]
    for turn in itertools.count(third, 3):
        last = await stage.result()
        spent = last["cost"]["seconds"]
        ends = list(itertools.accumulate(spent.values()))
        middles = [(phase, end - spent[phase] / 2) for phase, end in zip(spent, ends, strict=True)]
        moments = [("the claim", 0), *middles, ("publishing", ends[-1])]
        if turn >= len(moments):
            return
        phase, offset_s = moments[turn]
        end = await stage.at(stage.every_s, stage.grace_s + offset_s)
        lead = stage.nodes[(names.index(last["cost"]["lead"]) + int(end - last["to"]) // stage.every_s) % len(names)]
        lead.kill()
        stage.note(f"killed the lead {lead.name}, aiming at {phase}")
        cost = (await stage.result(covering=end - 1))["cost"]
        stage.note(f"{cost['lead']} published, in attempt {cost['attempts']}")
        lead.start()
        await stage.healthy()


async def long_pause(stage):
    await stage.mid_window()
    await _paused(stage, stage.any_node(), LONG_PAUSE_S)


async def lead_paused(stage):
    """The old lead wakes after another has published."""
    last = await stage.result()
    await stage.at(stage.every_s, stage.grace_s + sum(last["cost"]["seconds"].values()) / 2)
    names = [node.name for node in stage.nodes]
    turns = int(now() - last["to"]) // stage.every_s
    await _paused(stage, stage.nodes[(names.index(last["cost"]["lead"]) + turns) % len(names)], 0)


async def _paused(stage, machine, at_least_s):
    machine.pause()
    stage.note(f"paused {machine.name}")
    await asyncio.gather(_carries_on(stage), asyncio.sleep(at_least_s))
    machine.resume()
    stage.note(f"resumed {machine.name}")


async def empty_disk(stage, node=None):
    node = node or stage.any_node()
    await _comes_back(stage, node, node.wipe, "on an empty disk")


async def old_disk(stage, node=None):
    node = node or stage.any_node()
    await stage.mid_window()
    node.back_up()
    await asyncio.sleep(stage.random.choice([0, 1, 3]) * stage.window_s)
    await _comes_back(stage, node, node.restore, "on an old disk")


async def corrupt_files(stage):
    first, second = stage.random.sample(stage.nodes, 2)
    await _comes_back(stage, first, partial(first.corrupt, stage.random), "with every file corrupt")
    await stage.healthy()
    await stage.mid_window()
    second.corrupt(stage.random)
    stage.note(f"corrupted every file of {second.name} while it runs")
    await _carries_on(stage)


async def one_after_another(stage):
    """A whole crew loses its disks in turn, so data survives only if each is repaired before the cluster is healthy."""
    first = stage.random.randrange(len(stage.nodes))
    for step, fault in enumerate([empty_disk, old_disk, empty_disk, empty_disk]):
        await fault(stage, stage.nodes[(first + step) % len(stage.nodes)])
        await stage.healthy()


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


async def full_disk(stage):
    node = stage.any_node()
    node.fill_disk()
    stage.note(f"filled the disk of {node.name}")
    await _carries_on(stage)
    await _carries_on(stage)
    node.free_disk()
    stage.note("freed it")


async def every_disk_full(stage):
    """Then every node is killed, so whatever was acknowledged without reaching a disk is gone."""
    for node in stage.nodes:
        node.fill_disk()
    stage.note("filled every disk")
    await asyncio.sleep(1.5 * stage.every_s)
    await _all_restart(stage, stage.nodes, meanwhile=lambda node: node.free_disk())


async def etcd_member_wiped(stage):
    """Then another is killed, so the wiped one must have caught up to make a quorum."""
    wiped, killed = stage.random.sample(stage.etcd, 2)
    await _comes_back(stage, wiped, wiped.wipe, "on an empty disk")
    await _carries_on(stage)
    await stage.healthy()
    await _stays_down(stage, killed, "after the wiped member's return")


async def two_of_a_crew_down(stage):
    pair = stage.random.sample(stage.nodes, 2)  # of five nodes in a ring, any two share a crew
    await stage.mid_window()
    for node in pair:
        node.kill()
    stage.note(f"killed {pair[0].name} and {pair[1].name}")
    await _carries_on_with_gaps(stage)
    for node in pair:
        node.start()
    stage.note("started them")


async def _carries_on_with_gaps(stage):
    result = await _carries_on(stage)
    assert missing_windows(result), f"version {result['version']} sealed a window with one of its crew"


async def netsplit(stage):
    """Two hosts of five are cut off, one with an etcd member."""
    few = [stage.random.choice(stage.nodes[:3]), stage.random.choice(stage.nodes[3:])]
    await stage.mid_window()
    network.cut(few, stage.others(*few))
    network.cut(stage.others(*few), few)
    stage.note(f"cut off {few[0].name} and {few[1].name}")
    await _carries_on_with_gaps(stage)
    await _carries_on(stage)
    network.heal()
    stage.note("healed")


async def one_way_cuts(stage):
    for mute in (True, False):
        host = stage.any_node()
        await stage.mid_window()
        network.cut(*([host], stage.others(host))[:: 1 if mute else -1])
        stage.note(f"dropped what {host.name} {'sends to' if mute else 'gets from'} the others")
        await _carries_on(stage)
        network.heal()
        stage.note("healed")
        await stage.healthy()


async def random_single_faults(stage):
    faults = [owner_killed_mid_window, owner_killed_during_a_seal, owner_killed_at_the_periods_end]
    for fault in stage.random.choices([*faults, lead_paused, empty_disk, old_disk], k=8):
        await fault(stage)
        await stage.healthy()


async def random_overlapping_faults(stage):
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


@dataclass(frozen=True)
class Scenario:
    play: Callable
    single_faults: bool = True  # one node fails at a time, so no window may be missing
    site: Callable = local_site
    ledgers: tuple = ("sqlite", "etcd")
    soak_only: bool = False

    @property
    def needs_root(self):
        return self.site is not local_site


SCENARIOS = {
    "random-single-faults": Scenario(random_single_faults, soak_only=True),
    "random-overlapping-faults": Scenario(random_overlapping_faults, single_faults=False, soak_only=True),
    "lead-killed-1": Scenario(partial(lead_killed, third=0)),
    "lead-killed-2": Scenario(partial(lead_killed, third=1)),
    "lead-killed-3": Scenario(partial(lead_killed, third=2)),
    "netsplit": Scenario(netsplit, single_faults=False, site=network.networked_site, ledgers=("etcd",)),
    "one-way-cuts": Scenario(one_way_cuts, site=network.networked_site, ledgers=("etcd",)),
    "two-of-a-crew-down": Scenario(two_of_a_crew_down, single_faults=False),
    "one-after-another": Scenario(one_after_another),
    "owner-killed-mid-window": Scenario(owner_killed_mid_window),
    "owner-killed-during-a-seal": Scenario(owner_killed_during_a_seal),
    "owner-killed-at-the-periods-end": Scenario(owner_killed_at_the_periods_end),
    "long-pause": Scenario(long_pause),
    "lead-paused": Scenario(lead_paused),
    "empty-disk": Scenario(empty_disk),
    "old-disk": Scenario(old_disk),
    "corrupt-files": Scenario(corrupt_files),
    "everything-killed": Scenario(everything_killed, single_faults=False),
    "full-disk": Scenario(full_disk, site=small_disks),
    "every-disk-full": Scenario(every_disk_full, single_faults=False, site=small_disks),
    "etcd-member-wiped": Scenario(etcd_member_wiped, ledgers=("etcd",)),
}
