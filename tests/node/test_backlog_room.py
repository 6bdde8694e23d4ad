import asyncio
import contextlib

import pytest

from shoal.node.http.backlog_room import BacklogRoom
from shoal.runtime.network import RetryLater


async def test_small_bodies_pass_a_large_one_that_waits_but_leave_room_for_it():
    room, begun = BacklogRoom(40, "full"), []

    async def begin(name, claim):
        with room.share(claim, patience_s=600) as take:
            await take(claim)
            begun.append(name)
            await asyncio.Future()

    async def settle():
        for _ in range(20):
            await asyncio.sleep(0)

    with contextlib.ExitStack() as slow:
        await slow.enter_context(room.share(15, 600))(15)
        bodies = [asyncio.create_task(begin(*each)) for each in [("large", 30), ("a", 5), ("b", 5), ("c", 5)]]
        await settle()
        assert begun == ["a", "b"]
    await settle()
    assert begun == ["a", "b", "large"]
    bodies[0].cancel()
    await settle()
    assert begun == ["a", "b", "large", "c"]
    for body in bodies:
        body.cancel()


async def test_a_body_past_its_claim_gets_what_is_free_and_does_not_wait_for_more():
    with BacklogRoom(40, "full").share(1, patience_s=600) as take:
        await take(40)
        with pytest.raises(RetryLater, match="full"):
            await asyncio.wait_for(take(1), 60)
