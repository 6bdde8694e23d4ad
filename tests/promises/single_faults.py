"""One machine fails at a time. Each fault starts on a healthy cluster under load, and repairs what it broke."""

import asyncio
import itertools
from functools import partial

from tests.promises import network
from tests.promises.machines import PATIENCE_S
from tests.promises.readback import SHOAL

LONG_PAUSE_S = 15


async def _stays_down(stage, node, when):
    node.kill()
    stage.note(f"killed {node.name} {when}")
    result = await stage.carries_on()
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
    """Aims at a third of the phases, by when they came in the last refresh."""
    calm = last = await stage.result()
    for turn in itertools.count(third, 3):
        spent = last["cost"]["seconds"]
        ends = list(itertools.accumulate(spent.values()))
        middles = [(phase, end - spent[phase] / 2) for phase, end in zip(spent, ends, strict=True)]
        moments = [("the claim", 0), *middles, ("publishing", ends[-1])]
        if turn >= len(moments):
            return
        phase, offset_s = moments[turn]
        end = await stage.at(stage.every_s, stage.grace_s + offset_s)
        lead = lead_of(stage, calm, end)
        lead.kill()
        stage.note(f"killed the lead {lead.name}, aiming at {phase}")
        last = await stage.result(covering=end - 1)
        stage.note(f"{last['cost']['lead']} published, in attempt {last['cost']['attempts']}")
        lead.start()
        await stage.healthy()


def lead_of(stage, calm, end):
    """The lead rotates through the nodes, so one result made without faults tells who leads every other."""
    first = [node.name for node in stage.nodes].index(calm["cost"]["lead"])
    return stage.nodes[(first + int(end - calm["to"]) // stage.every_s) % len(stage.nodes)]


async def long_pause(stage):
    await stage.mid_window()
    await _paused(stage, stage.any_node(), LONG_PAUSE_S)


async def lead_paused(stage):
    """The old lead wakes after another has published."""
    calm = await stage.result()
    end = await stage.at(stage.every_s, stage.grace_s + sum(calm["cost"]["seconds"].values()) / 2)
    await _paused(stage, lead_of(stage, calm, end), 0)


async def _paused(stage, machine, at_least_s):
    machine.pause()
    stage.note(f"paused {machine.name}")
    await asyncio.gather(stage.carries_on(), asyncio.sleep(at_least_s))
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


async def disk_lost_then_owner_killed(stage):
    await empty_disk(stage)
    await stage.healthy()
    await owner_killed_at_the_periods_end(stage)


async def around_a_tile(stage):
    """With quick results, a disk is lost, a node dies as a tile ends, and another is paused."""
    await empty_disk(stage)
    await stage.healthy()
    await stage.at(stage.recorder.settings["horizon_s"], stage.grace_s)
    await _stays_down(stage, stage.any_node(), "at a tile's close")
    await stage.healthy()
    await _paused(stage, stage.any_node(), 0)
    assert any(result.get("interim") for result in stage.recorder.results)


async def corrupt_files(stage):
    first, second = stage.random.sample(stage.nodes, 2)
    await _comes_back(stage, first, partial(first.corrupt, stage.random), "with every file corrupt")
    await stage.healthy()
    await stage.mid_window()
    second.corrupt(stage.random)
    stage.note(f"corrupted every file of {second.name} while it runs")
    await stage.carries_on()


async def one_after_another(stage):
    """A whole crew loses its disks in turn, so data survives only if each is repaired before the cluster is healthy."""
    first = stage.random.randrange(len(stage.nodes))
    for step, fault in enumerate([old_disk, empty_disk, empty_disk, empty_disk]):
        await fault(stage, stage.nodes[(first + step) % len(stage.nodes)])
        await stage.healthy()


async def full_disk(stage):
    node = stage.any_node()
    node.fill_disk()
    stage.note(f"filled the disk of {node.name}")
    await stage.carries_on()
    await stage.carries_on()
    await stage.unhealthy(f"{node.name} is out of disk space")
    node.free_disk()
    stage.note("freed it")


async def etcd_member_wiped(stage):
    """Then another is killed, so the wiped one must have caught up to make a quorum."""
    wiped, killed = stage.random.sample(stage.etcd, 2)
    await _comes_back(stage, wiped, wiped.wipe, "on an empty disk")
    await stage.carries_on()
    await stage.healthy()
    await _stays_down(stage, killed, "after the wiped member's return")


async def etcd_members_paused(stage):
    """Each in turn, so the leader is among them."""
    for member in stage.etcd:
        await _paused(stage, member, 0)
        await stage.healthy()


async def stutter(stage):
    """Pauses of about the time that a take-over needs, so that old and new owners overlap."""
    node = stage.any_node()
    for _ in range(6):
        node.pause()
        stage.note(f"paused {node.name}")
        await asyncio.sleep(stage.random.uniform(0.3, 3))
        node.resume()
        await asyncio.sleep(stage.random.uniform(0, 1))


async def crash_loop(stage):
    """One node dies again while it starts or catches up, on whatever disk."""
    node = stage.any_node()
    node.back_up()
    for _ in range(6):
        node.kill()
        stage.random.choice([node.wipe, node.restore, node.back_up])()
        node.start()
        stage.note(f"killed and started {node.name}")
        await asyncio.sleep(stage.random.uniform(0.5, 3))


async def drain(stage):
    """Another node loses its disk meanwhile. The drained node's disk is thrown away."""
    leaving, other = stage.random.sample(stage.nodes, 2)
    argv = [*SHOAL, "nodes", "drain", leaving.name, "--cluster", str(stage.client.directory)]
    draining = await asyncio.create_subprocess_exec(*argv)
    stage.note(f"draining {leaving.name}")
    await empty_disk(stage, other)
    assert await asyncio.wait_for(draining.wait(), PATIENCE_S) == 0
    leaving.kill()
    leaving.wipe()
    stage.nodes.remove(leaving)
    stage.note(f"drained {leaving.name}")


async def one_way_cuts(stage):
    for mute in (True, False):
        host = stage.any_node()
        await stage.mid_window()
        network.cut(*([host], stage.others(host))[:: 1 if mute else -1])
        stage.note(f"dropped what {host.name} {'sends to' if mute else 'gets from'} the others")
        await stage.carries_on()
        network.heal(stage.nodes)
        stage.note("healed")
        await stage.healthy()


async def slow_lossy_link(stage):
    host = stage.any_node()
    with network.bad_link(host, delay_s=0.2, loss=0.02):
        stage.note(f"delayed what {host.name} sends by 200 ms, and dropped 2% of it")
        await stage.set_aside(host)
        for _ in range(2):
            result = await stage.carries_on()
        assert result["cost"]["lead"] != host.name, "a slow node led a refresh"
    stage.note("healed")


async def at_random(stage):
    faults = [owner_killed_mid_window, owner_killed_during_a_seal, owner_killed_at_the_periods_end]
    for fault in stage.random.choices([*faults, lead_paused, empty_disk, old_disk, stutter, crash_loop], k=8):
        await fault(stage)
        await stage.healthy()
