"""Each node decides on its own early passes."""

import asyncio
from types import SimpleNamespace

import pytest

from shoal.refresh.archive.entries import Head
from shoal.refresh.work.early import EarlyPasses
from tests.refresh.test_region import keeper_of, planner_of


@pytest.mark.parametrize("is_shedding", [False, True])
async def test_a_node_passes_over_its_own_lane_unless_it_sheds_work(is_shedding):
    async def run_alone(plan, is_spare):
        passes.append((plan.job.kind, plan.hosts, plan.lanes_of(0), is_spare))

    keeper, passes = keeper_of("n1", zones=1, nodes=12), []
    keeper.calendar.urls = {member.name: member.url for member in keeper.calendar.roster.members}
    keeper.calendar.until, keeper.liveness.now = lambda _: asyncio.Future(), lambda: 899.0
    worker = SimpleNamespace(run_alone=run_alone, mail=SimpleNamespace(sound=lambda *_: None))
    given = keeper.calendar, keeper.liveness, SimpleNamespace(head=Head()), planner_of(keeper), worker
    duty = asyncio.create_task(EarlyPasses("n1", *given, lambda: is_shedding).run())
    for _ in range(20):  # nothing on the way to a pass waits for time
        await asyncio.sleep(0)
    assert not duty.done()
    duty.cancel()
    assert passes == ([] if is_shedding else [("early", ["n1"], [1], False)])
