"""What a healed cluster must come to, with no operator."""

import asyncio

from shoal.windows.layout import Layout
from shoal.windows.settings import Window
from tests.simulation.history import counted_in

PATIENCE_S = 150
STUCK = "the healed cluster did not converge"


async def converge(world):
    """Nodes that are listed but stopped are started, as a supervisor would; nothing else is done for them."""
    for _ in range(PATIENCE_S):
        for machine in world.listed():
            world.start(machine)
        await asyncio.sleep(1)
        if (complaint := next(_complaints(world), None)) is None:
            return
    world.fail(STUCK, complaint)


def _complaints(world):
    history = world.promises.history
    if history.page.away or history.roster.draining:
        yield f"away: {history.page.away}; draining: {history.roster.draining}"
    if strays := [node.machine for node in world.ready() if node.machine not in world.listed()]:
        yield f"{strays} still run"
    for slot in sorted(history.opened):
        for window in (Window(lane, slot) for lane in range(world.settings.lanes)):
            if slot >= history.page.alias_floor and window not in history.seals:
                yield f"{window} is not sealed"
    yield from _about_results(history, world.settings)
    yield from _about_disks(world, history)


def _about_results(history, settings):
    for slot in sorted(history.opened):
        start = slot * settings.window_s
        if history.head.done <= start:
            yield f"no refresh has passed slot {slot}"
        if settings.horizon_s >= settings.every_s and not any(
            0 < end - start <= settings.horizon_s for end in history.newest
        ):
            yield f"no result covers slot {slot}"
    saved = set().union(*history.acknowledged.values())
    for result in history.newest.values():
        if settings.slot(result.start) < history.page.floor:
            continue
        if result.coverage.alias_gaps or any(window.state == "missing" for window in result.coverage.windows):
            yield f"version {result.version} has missing windows, and is the newest of its range"
        if left_out := history.countable(saved, result.start, result.end) - counted_in(result):
            yield f"version {result.version} lacks {sorted(left_out)}, and is the newest of its range"


def _about_disks(world, history):
    crews, wanted = Layout(history.roster, ()).crews, set()
    for item in (*history.seals.values(), *history.pointers.values()):
        for copy in filter(history.is_retained, item.copies):
            wanted.add(copy.digest)
            keepers = world.promises.keepers(copy.digest)
            if not keepers == set(item.holders) == set(crews[item.lane]):
                yield f"{item} is on {sorted(keepers)}, and its crew is {crews[item.lane]}"
    for machine in world.listed():
        if machine.platter.batches:
            yield f"{machine} still has the appends of {list(machine.platter.batches)}"
        if rivals := [copy for digest, (copy, _) in machine.platter.objects.items() if digest not in wanted]:
            yield f"{machine} still has {rivals}"
    for key in world.book.scan("seal/", "seal0"):
        if int(key.rpartition("/")[2]) < history.page.alias_floor:
            yield f"the ledger still has {key}"
