import asyncio
from collections import Counter

from shoal.node.turns import BYTES_A_TURN, Turns


async def taken_in_each_turn(sizes):
    turns, taken, number = Turns(), Counter(), 0

    async def take(size):
        await turns.take(size)
        taken[number] += size

    takes = asyncio.gather(*map(take, sizes))
    while not takes.done():
        number += 1
        await asyncio.sleep(0)
    return list(taken.values())


async def test_small_bodies_that_arrive_together_are_parsed_in_one_turn():
    assert await taken_in_each_turn([2000] * 100) == [200_000]


async def test_large_bodies_take_turns():
    assert await taken_in_each_turn([BYTES_A_TURN] * 8) == [BYTES_A_TURN] * 8
