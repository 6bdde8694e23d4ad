"""A verdict whose case could not be stored at first, and which is then withdrawn."""

import asyncio

import pytest

from shoal.casework.case_store import CaseStore
from shoal.casework.keeping import LOOK_EVERY_S
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Settings
from tests.simulation.whole.scenario import EVERY_S, FIRST_WHOLE_SEED
from tests.simulation.whole.users import Relay
from tests.simulation.whole.world import World


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_it_gets_its_case_all_the_same_unless_that_is_forgotten(monkeypatch, is_forgotten):
    async def refuse(*_):
        raise RetryLater("no two nodes could store it")

    async def script(world):
        async def call(*arguments):
            answer = await world.insist(*arguments)
            assert answer.status == 200, answer
            return answer.json()

        await asyncio.sleep(EVERY_S - world.wall() % EVERY_S)
        await Relay(world).chat(1)
        await asyncio.sleep(EVERY_S / 2)
        id = (await call("GET", "results/latest"))["groups"][0]["id"]
        with monkeypatch.context() as patched:
            patched.setattr(CaseStore, "add", refuse)
            await call("PUT", f"verdicts/{id}", {"verdict": "coordinated", "reason": "one text"})
            await call("DELETE", f"verdicts/{id}")
            assert await call("GET", "cases") == []
            if is_forgotten:
                await call("DELETE", f"cases/{id}")
        await asyncio.sleep(2 * LOOK_EVERY_S)
        assert [(each["group"], each["messages"] > 0) for each in await call("GET", "cases")] == [(id, True)] * (
            not is_forgotten
        )

    shape = Settings(lanes=3, window_s=10, every_s=EVERY_S, horizon_s=EVERY_S, long_every_s=0)
    World(FIRST_WHOLE_SEED, shape, nodes=3, reducers=3).run(script)
