"""Nodes are killed and wiped just as seals are folded into manifests, beside erasure, backup, restore and expiry."""

import itertools

from tests.promises import upkeep
from tests.promises.readback import verify
from tests.support.traces import files_with


def _files(node, kind):
    return {path.name for path in node.disk.glob(f"objects/{kind}-*")}


async def _next_to_write(stage, kind):
    """The first node to have a new manifest, which is then seldom listed yet, or a new pack."""
    before, found = {node.name: _files(node, kind) for node in stage.nodes}, []

    def look():
        found.extend(node for node in stage.nodes if _files(node, kind) - before[node.name])
        return found

    await stage.until(look, f"a new {kind}")
    return stage.random.choice(found)


async def _strike(stage, kind, wipes):
    (victim := await _next_to_write(stage, kind)).kill()
    if wipes:
        victim.wipe()
    stage.note(f"{'wiped' if wipes else 'killed'} {victim.name}, which had just written a {kind}")
    await stage.carries_on()
    victim.start()
    await stage.healthy()


def _is_packed(stage):
    return any("pack-" in path for node in stage.nodes for path in files_with(node.disk / "objects", upkeep.THEIR_WORD))


async def beside_erasure_and_backup(stage):
    await upkeep.speak(stage)
    await _strike(stage, "manifest", wipes=True)
    while not _is_packed(stage):
        await _next_to_write(stage, "pack")
    await upkeep.erasure(stage)
    await upkeep.backup(stage)


async def beside_expiry(stage):
    await _strike(stage, "pack", wipes=False)
    packs = {path: max(_size(path), 0) for node in stage.nodes for path in node.disk.glob("objects/pack-*")}
    await verify(stage.client, (await stage.result())["version"])  # by the read-back, all but the last have expired
    await stage.until(lambda: all(_size(path) < size for path, size in packs.items()), "the first packs to shrink")


async def at_every_step(stage):
    for kind, wipes in itertools.product(("manifest", "pack"), (False, True)):
        await _strike(stage, kind, wipes)


def _size(path):
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return -1
