"""A refresh does not wait for the owner of its last window, and a mate voids no draft that may be in use."""

import asyncio
from unittest.mock import patch

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.seal.sealer import LATE_BY_S
from tests.simulation.node import Node
from tests.simulation.stage import WINDOW, perform


async def never(*_):
    await asyncio.sleep(20)
    raise RetryLater("no refresh reads the window meanwhile")


@pytest.mark.parametrize(("is_first", "is_silent"), [(True, False), (False, False), (False, True)])
def test_a_late_owner_is_sealed_around_by_the_lanes_first_node_and_a_silent_one_by_any(is_first, is_silent):
    async def script(stage):
        crew, now = (stage.a, stage.b, stage.c), asyncio.get_running_loop().time
        await stage.close(through=stage.outsider)
        window = WINDOW._replace(
            slot=next(WINDOW.slot + ahead for ahead in (1, 2, 3) if (WINDOW.slot + ahead) % 3 == 2)
        )
        assert await stage.clients.send(stage.a.node, [stage.clients.line(window.slot * 10 + 1.0)])
        owner, reader = crew[2], crew[0 if is_first else 1]
        make = owner.node.keeper.sealer._make_seal

        async def slowly(window):
            await asyncio.sleep(5)
            return await make(window)

        with patch.object(owner.node.keeper.sealer, "_make_seal", slowly), patch.object(Node, "_count", never):
            await stage.close(window.slot - WINDOW.slot + 1, through=reader)
            with stage.delayed(owner, "Probe", 1.5 * is_silent):
                began = now()
                drafted = await stage.on(reader, lambda node: node.keeper.sealer.drafted(window))
        is_around = is_first or is_silent
        assert (now() - began < 2, drafted.seal.owner != owner.name, drafted.seal.records) == (is_around, is_around, 1)

    perform(script)


def test_a_mate_that_is_called_in_late_waits_only_for_the_silence():
    async def script(stage):
        now, owner, mate = asyncio.get_running_loop().time, stage.c, stage.b
        await stage.close(through=stage.outsider)
        window = WINDOW._replace(slot=next(slot for slot in range(WINDOW.slot + 1, WINDOW.slot + 4) if slot % 3 == 2))
        assert await stage.clients.send(stage.a.node, [stage.clients.line(window.slot * 10 + 1.0)])
        sealer, asked = mate.node.keeper.sealer, []
        ask = sealer._ask_owners

        def noted(call, first=0):
            asked.extend([now()] * first)
            return ask(call, first)

        with patch.object(owner.node.keeper.sealer, "_make_seal", never), patch.object(Node, "_count", never):
            await stage.close(window.slot - WINDOW.slot + 1, through=mate)
            await asyncio.sleep(1.5)
            with stage.delayed(owner, "Probe", 1.5), patch.object(sealer, "_ask_owners", noted):
                began, (own_s, _) = now(), sealer._last_made
                drafted = await stage.on(mate, lambda _: sealer.drafted(window))
        assert drafted.seal.owner != owner.name
        assert 1 < (asked[0] - began - own_s) / LATE_BY_S < 1.5

    perform(script, lanes=4)
