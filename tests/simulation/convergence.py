"""What a healed cluster must come to, with no operator."""

import asyncio
import math
from collections import Counter

from shoal.windows.placement import Placement
from shoal.windows.settings import Window
from shoal.windows.store.packs import PACKED_KINDS
from tests.simulation.history import counted_in
from tests.simulation.promises import UNCOUNTED

PATIENCE_S, LATELY_S = 150, 15
STUCK = "the healed cluster did not converge"


async def converge(world):
    """While objects expire in every period, the disks may never all be tidy at once.

    So each leftover is followed by name. If the patience runs out, all those of `LATELY_S` before must have gone, and
    all else must be well both then and now. One that comes back is as old as when it was first seen.
    """
    since, well_at, last_chance_at = {}, [], world.loop.now + PATIENCE_S

    def complaints(world):
        yield from _complaints(world)
        history, now = world.promises.history, world.loop.now
        wanted = {copy.digest for item in history.entries for copy in filter(history.is_retained, item.copies)}
        left = {each: since.setdefault(each, now) for it in world.listed() for each in _leftovers(it, history, wanted)}
        well_at.append(now)
        then = min(at for at in well_at if at >= now - LATELY_S)
        yield from (each for each, seen_at in left.items() if now <= last_chance_at or seen_at <= then)

    await _until_whole(world, complaints, 1.0)


async def recover(world):
    """Only as far as a next fault needs, while traffic goes on."""
    await _until_whole(world, _weaknesses, 0.25)


async def _until_whole(world, complaints, pause_s):
    """Stopped nodes are started, as a supervisor would, unless the cluster should manage without them."""
    give_up_at = world.loop.now + PATIENCE_S
    while True:
        for machine in world.listed():
            draining = machine.name in world.promises.history.roster.draining
            if not (draining and machine in world.abandoned and world.promises.faulty == {machine.name}):
                world.start(machine)
        await asyncio.sleep(pause_s)
        if (complaint := next(complaints(world), None)) is None:
            break
        if world.loop.now > give_up_at:
            world.fail(STUCK, complaint)
    world.promises.faulty.clear()
    world.promises.spoiled.clear()
    world.promises.unlinked.clear()


def _weaknesses(world):
    history = world.promises.history
    for machine in world.listed():
        if machine.node not in world.ready() or not machine.node.keeper.caught_up.is_set():
            yield f"{machine} has not caught up"
        if machine.node.calendar.roster != history.roster or not machine.node.keeper.tenure.is_listed:
            yield f"{machine} is about to stop, since its name has been elsewhere"
        if down := [name for name in machine.node.calendar.urls if machine.node.keeper.network.is_down(name)]:
            yield f"{machine} has no link to {down}"
    yield from _unsealed(history, history.page.closed + 1)
    for item in history.entries:
        if any(len(world.promises.keepers(copy.digest)) < 3 for copy in filter(history.is_retained, item.copies)):
            yield f"{item} is short of copies"


def _unsealed(history, stop):
    for window in history.page.settings.windows_in(history.page.opened_in(history.page.alias_floor, stop)):
        if window not in history.seals:
            yield f"{window} is not sealed"


def _complaints(world):
    history = world.promises.history
    if history.page.away or history.roster.draining:
        yield f"away: {history.page.away}; draining: {history.roster.draining}"
    if strays := [node.machine for node in world.ready() if node.machine not in world.listed()]:
        yield f"{strays} still run"
    yield from _weaknesses(world)
    yield from _unsealed(history, max(history.opened, default=0) + 1)
    yield from _about_results(history, world.settings)
    yield from _about_disks(world, history)


def _about_results(history, settings):
    for slot in sorted(history.opened):
        start = slot * settings.window_s
        if history.head.done <= start:
            yield f"no refresh has passed slot {slot}"
        terms = history.timetable.at(start + 1)
        if terms.horizon_s >= terms.every_s and not any(r.start <= start < r.end for r in history.newest.values()):
            yield f"no result covers slot {slot}"
    if history.group_files and (unfiled := history.group_files.filed.lacking(history.head)):
        yield f"versions {unfiled} are not in the group records"
    if history.head.failed:
        yield f"{history.head.failed} have not been made again"
    if uncounted := history.uncounted(math.inf):
        yield f"{UNCOUNTED}: {uncounted}"
    saved = set().union(*history.acknowledged.values())
    tiles = [result for result in history.newest.values() if not result.interim]
    for start in (slot * settings.window_s for slot in sorted(history.opened)):
        terms = history.timetable.at(start + 1)
        is_due = terms.every_s <= terms.horizon_s <= history.head.done - start
        if is_due and not any(each.start <= start < each.end for each in tiles):
            yield f"only interim versions cover {start}"
    for result in tiles:
        if not all(map(history.is_kept, settings.slots(2 * result.start - result.end, 2 * result.end - result.start))):
            continue
        if result.coverage.alias_gaps or any(window.state == "missing" for window in result.coverage.windows):
            yield f"version {result.version} has missing windows, and is the newest of its range"
        if left_out := history.countable(saved, result.start, result.end) - counted_in(result):
            yield f"version {result.version} lacks {sorted(left_out)}, and is the newest of its range"


def _about_disks(world, history):
    crews = Placement(history.roster, ()).crews
    for item in history.entries:
        for copy in filter(history.is_retained, item.copies):
            keepers = world.promises.keepers(copy.digest)
            if not keepers == set(item.holders) == set(crews[item.lane]):
                yield f"{item} is on {sorted(keepers)}, and its crew is {crews[item.lane]}"
    for key in world.book.scan("seal/", "seal0"):
        if int(key.rpartition("/")[2]) < history.page.alias_floor:
            yield f"the ledger still has {key}"


def _leftovers(machine, history, wanted):
    yield from (f"{machine} still has the appends of {window}" for window in machine.platter.batches)
    yield from (f"{machine} still has {copy}" for copy in machine.platter.held() if copy.digest not in wanted)
    yield from (f"{machine} has {copy} twice" for copy, times in Counter(machine.platter.held()).items() if times > 1)
    for copy, _ in machine.platter.objects.values():
        if copy.kind in PACKED_KINDS and history.manifest_of(Window(copy.lane, copy.serial)):
            yield f"{machine} has not packed {copy}"
