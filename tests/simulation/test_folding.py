"""Seals are folded into manifests while sealers are late, folders die and disks are lost."""

import asyncio
from collections import Counter

import pytest

from shoal.windows.seal.seals import SEALS
from shoal.windows.settings import Window
from tests.simulation.disk import Disk
from tests.simulation.ledger import LedgerLink
from tests.simulation.stage import WINDOW, WINDOW_S, perform
from tests.simulation.variants import VARIANTS
from tests.simulation.world import EPOCH


async def talk(stage, slots, through=None):
    """A message and an alias in each of these slots, counted from the first, which are then closed."""
    for slot in slots:
        now = EPOCH + slot * WINDOW_S + 1.0
        lines = [stage.clients.line(now), stage.clients.line(now, True)]
        assert await stage.clients.send((through or stage.a).node, lines)
        await stage.close(slot + 1, through)
        await asyncio.sleep(3)
    await asyncio.sleep(15)


async def a_sealer_sleeps_until_its_window_has_been_folded(stage):
    """The crew has dropped its batches by then, so the seal that it proposes is empty."""
    assert await stage.save(stage.record())
    sleeper, wakes = stage.outsider.node.keeper, asyncio.Event()

    async def call(name, request, call=sleeper.network.call):
        if type(request).__name__ == "Fence":
            await wakes.wait()
        return await call(name, request)

    sleeper.network.call = call
    with stage.delayed(None, "Fence", 1):
        await stage.close()
        late = stage.outsider.node.start(sleeper.sealer._seal(WINDOW))
        await asyncio.sleep(0.8)
    await talk(stage, range(1, 6))
    assert stage.history.manifest_of(WINDOW) and not late.done()
    wakes.set()
    await asyncio.sleep(3)
    assert stage.history.void_seals == 1
    assert late.result().records == 1
    for machine in (stage.a, stage.outsider):
        assert (await stage.on(machine, lambda node: node.keeper.seals.get(WINDOW))).records == 1
        first, *_ = await stage.on(machine, lambda node: node.keeper.seals.scan(0, range(WINDOW.slot + 9)))
        assert first.records == 1
    assert await stage.clients.query(stage.outsider.node, EPOCH, EPOCH + WINDOW_S, allow_missing=False)


def test_a_second_seal_of_a_folded_window_is_void():
    perform(a_sealer_sleeps_until_its_window_has_been_folded)
    with VARIANTS["trust-a-free-key"](), pytest.raises(AssertionError, match="assert 0 == 1"):
        perform(a_sealer_sleeps_until_its_window_has_been_folded)


def test_the_windows_of_a_manifest_that_cannot_be_read_are_missing_until_it_can():
    async def script(stage):
        await talk(stage, range(5))
        crew, manifest = (stage.a, stage.b, stage.c), stage.history.manifest_of(WINDOW)
        hidden = [machine.platter.objects.pop(manifest.digest) for machine in crew]
        await asyncio.gather(*map(stage.restart, (*crew, stage.outsider)))
        stage.blame(*crew, spoiled=True)
        await asyncio.sleep(40)
        result = await stage.clients.query(stage.a.node, EPOCH, EPOCH + WINDOW_S, allow_missing=True)
        assert {each.state for each in result.coverage.windows if each.start // WINDOW_S in manifest.slots} == {
            "missing"
        }
        assert (await stage.on(stage.b, lambda node: node.keeper.lack())).copies
        assert not stage.history.void_seals
        stage.c.platter.objects[manifest.digest] = hidden[0]
        await stage.restart(stage.c)

    perform(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the manifest said which objects a window has")
def test_the_windows_of_a_manifest_that_is_lost_everywhere_are_read_from_their_objects():
    async def script(stage):
        await talk(stage, range(5))
        crew, manifest = (stage.a, stage.b, stage.c), stage.history.manifest_of(WINDOW)
        for machine in crew:
            del machine.platter.objects[manifest.digest]
        await asyncio.gather(*map(stage.restart, (*crew, stage.outsider)))
        stage.blame(*crew, spoiled=True)
        await asyncio.sleep(40)
        result = await stage.clients.query(stage.a.node, EPOCH, EPOCH + WINDOW_S, allow_missing=True)
        assert result.messages == 1

    perform(script)


def test_a_manifest_whose_folder_died_before_listing_it_is_dropped_though_nothing_else_is_folded(monkeypatch):
    async def script(stage):
        async def swap(self, key, *rest, swap=LedgerLink.swap, **more):
            if key.startswith("manifests/"):
                await asyncio.Event().wait()
            return await swap(self, key, *rest, **more)

        with monkeypatch.context() as stuck:
            stuck.setattr(LedgerLink, "swap", swap)
            await talk(stage, range(4))
            assert not stage.history.lists and "manifest" in {copy.kind for copy in stage.b.platter.held()}
            await stage.close(100)
            await asyncio.sleep(5)
        await stage.restart(stage.a)
        assert stage.history.page.alias_floor > WINDOW.slot + 4

    perform(script, retain_s=60)


def test_each_packed_object_leaves_a_full_disk_at_its_own_time():
    async def script(stage):
        await talk(stage, range(14))
        stage.blame(stage.c)
        stage.c.full, packed = (
            1,
            {copy for copy in stage.c.platter.held() if copy.digest not in stage.c.platter.objects},
        )
        assert Counter(copy.kind for copy in packed) == {"messages": 12, "aliases": 12}
        counts = set()
        for slot in range(15, 44):
            await stage.close(slot)
            await asyncio.sleep(15)
            left = packed.intersection(stage.c.platter.held())
            assert left == set(filter(stage.history.is_retained, packed))
            counts.add(len(left))
        assert len(counts) > 20
        stage.c.full = 0

    perform(script, retain_s=130)


def test_a_node_neither_remembers_nor_rereads_what_has_been_folded(monkeypatch):
    async def script(stage):
        await talk(stage, range(40))
        await asyncio.sleep(60)
        assert len(stage.history.seals) == 40 and len(stage.world.book.scan(SEALS, SEALS + "~")) <= 3
        assert all(len(node.keeper.seals.known) <= 3 for node in stage.world.ready())
        assert sum(copy.kind in ("messages", "aliases", "pack") for copy, _ in stage.a.platter.objects.values()) <= 14
        with monkeypatch.context() as idle:
            idle.setattr(Disk, "members", None)
            idle.setattr(stage.a.node.keeper.seals, "unfold", None)
            await asyncio.sleep(200)
            assert (await stage.on(stage.a, lambda node: node.keeper.lack())) == (0, None)

    perform(script)


def test_an_unsealed_window_holds_up_only_its_own_run():
    async def script(stage):
        assert await stage.save(stage.record())
        stage.blame(stage.a, stage.b, stage.c)
        for node in stage.world.ready():

            async def seal(window, seal=node.keeper.sealer._seal):
                return await seal(window._replace(slot=0) if window == WINDOW else window)  # which is refused

            node.keeper.sealer._seal = seal
        await talk(stage, range(1, 15))
        folded = [slot for slot in range(12) if stage.history.manifest_of(Window(0, WINDOW.slot + slot))]
        assert folded == list(range(2, 12))
        for node in stage.world.ready():
            del node.keeper.sealer._seal
        await talk(stage, range(15, 17))
        assert len(stage.history.manifest_of(WINDOW).slots) == 6

    perform(script)
