"""A large cluster's backlog stands still around a period's end, so that the slowest machines can make its result."""

import asyncio

import msgspec
import pytest

from shoal.records.receipt import BACKLOG_HEADER
from shoal.runtime import grid
from shoal.windows.save import backlog
from shoal.windows.settings import Settings
from tests.simulation.whole.checker import label
from tests.simulation.whole.node import SECRET
from tests.simulation.whole.world import World

SETTINGS = Settings(lanes=4, window_s=30, every_s=30, horizon_s=60, grace_s=1)


async def answered_at(world, age_s=200, may_collect=True):
    """How long after the nearest end of a period a line of this age is acknowledged."""
    id, ts = label("msg", len(world.promises.sent)), round(world.wall()) - age_s
    said = world.promises.sent[id] = {"id": id, "ts": ts, "relay": "r0", "room": "zoo", "user": "ann", "text": "hi"}
    head = f"POST /v1/records HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {SECRET}\r\nConnection: close\r\n"
    head += f"{BACKLOG_HEADER}: {may_collect:d}\r\nContent-Length: {len(body := msgspec.json.encode(said))}\r\n\r\n"
    node = world.ready()[0]
    assert (await world.ask(node, lambda: node.serve(head.encode() + body)))[0] == 200
    return (world.wall() + 15) % 30 - 15


def perform(script, monkeypatch, has_rows=True, least_bytes=1):
    """The script begins a second before a period's end, on a node that has just taken an old line."""

    async def play(world):
        await asyncio.sleep(240 + 20 - world.wall() % 30)
        assert await answered_at(world) < -9
        await asyncio.sleep(29 - world.wall() % 30)
        await script(world)

    monkeypatch.setattr(grid, "DIRECT_UP_TO", 2 if has_rows else 4)
    monkeypatch.setattr(backlog, "LEAST_COLLECTED_BYTES", least_bytes)
    World(0, SETTINGS, 4, reducers=4).run(play)


@pytest.mark.parametrize("is_result_stuck", [False, True])
def test_it_waits_for_the_result_but_only_for_a_third_of_the_period(is_result_stuck, monkeypatch):
    async def script(world):
        end = SETTINGS.end_after(world.wall())
        for machine in world.machines.values():
            machine.frozen_children = int(is_result_stuck)
        old = asyncio.create_task(answered_at(world))
        assert await answered_at(world, age_s=0, may_collect=False) < 0
        assert await answered_at(world, may_collect=False) < 0
        assert 8 <= await old < 9 if is_result_stuck else await old < 8
        assert (world.promises.history.head.done >= end) != is_result_stuck

    perform(script, monkeypatch)


@pytest.mark.parametrize("cluster", [{"has_rows": False}, {"least_bytes": 1 << 20}])
def test_a_small_cluster_or_a_small_backlog_does_not_wait(cluster, monkeypatch):
    async def script(world):
        assert await answered_at(world) < 0

    perform(script, monkeypatch, **cluster)
