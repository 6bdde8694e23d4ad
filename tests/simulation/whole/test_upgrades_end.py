"""The end of an upgrade reaches each node at another moment, which may be as a job's seats begin."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from shoal.windows.calendar import Calendar
from shoal.windows.settings import Settings
from tests.simulation.whole.scenario import EVERY_S, FIRST_WHOLE_SEED
from tests.simulation.whole.world import World

USERS, SLOW_S = 60, 3


def message(number, ts):
    text = " ".join(f"word{number * each % 97}" for each in range(1, 9))
    return {"id": f"m{number}", "ts": ts, "relay": "r0", "room": "#a", "user": f"user{number % USERS}", "text": text}


async def send(world, records):
    answer = await world.insist("POST", "records", b"\n".join(map(msgspec.json.encode, records)))
    assert answer.status == 200, answer


async def newest(world, end):
    answer = await world.insist("GET", "results/latest")
    versions = range(answer.json()["version"], 0, -1) if answer.status == 200 else ()
    for version in versions:
        if (result := (await world.insist("GET", f"results/{version}")).json()).get("to") == end:
            return result
    return None


@pytest.mark.parametrize("first_to_hear", [[0], [3, 4], [0, 1, 2]])
def test_a_range_is_reissued_while_only_some_nodes_know_that_it_is_finished(monkeypatch, first_to_hear):
    shape = Settings(lanes=5, window_s=10, every_s=EVERY_S, horizon_s=EVERY_S, long_every_s=0)
    world, has_heard = World(FIRST_WHOLE_SEED, shape, nodes=5, reducers=5), set()

    def settings(calendar):
        return calendar.page.settings if calendar in has_heard else replace(calendar.page.settings, is_upgrading=True)

    monkeypatch.setattr(Calendar, "settings", property(settings))
    monkeypatch.setattr(world.promises, "check_result", lambda *_: set())  # its central run knows no wrong clocks

    async def script(world):
        end = (int(world.wall()) // EVERY_S + 2) * EVERY_S
        await asyncio.sleep(end - 1 - world.wall())
        said = [message(number, end - 30 + number / 20) for number in range(400)]
        copies = [each | {"relay": relay} for each in said for relay in ("r1", "r2")]
        await send(world, [*said, *copies, *(each | {"relay": "slow", "ts": each["ts"] - SLOW_S} for each in said)])
        await asyncio.sleep(2 * EVERY_S)
        first = await newest(world, end)
        assert first["messages"] == len(said) and list(first["coverage"]["wrong_clocks"]) == ["slow"]

        has_heard.update(world.ready()[each].calendar for each in first_to_hear)
        await send(world, [message(len(said), end - 5)])
        await asyncio.sleep(2 * EVERY_S)
        assert (await newest(world, end))["messages"] == len(said) + 1

    world.run(script)
