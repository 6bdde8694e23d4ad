import asyncio
import contextlib

from shoal.collectives.star import Star
from shoal.records.question import Question
from shoal.refresh.work import precedence
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.precedence import MOST_QUERIES, Precedence


def plan(kind, attempt="a"):
    return Plan(attempt, Job(Question(0, 900), 900, kind), ["n0"], [0], 0, Star.of(1))


async def test_a_query_stands_still_until_the_last_seat_of_a_refresh_leaves():
    refreshing, held = [], []
    order = Precedence(refreshing.append)
    query = asyncio.create_task(order.give_way(held.append))

    async def state():
        await asyncio.sleep(0.01)
        return held[-1], refreshing[-1]

    with order.seated(plan("query")), order.seated(plan("reissue")):
        assert await state() == (False, False)
        with order.seated(plan("refresh")):
            with order.seated(plan("refresh")):
                assert await state() == (True, True)
            assert await state() == (True, True)
        assert await state() == (False, False)
    query.cancel()


async def test_a_query_goes_on_beside_a_refresh_that_never_ends(monkeypatch):
    monkeypatch.setattr(precedence, "LONGEST_WAIT_S", 0.05)
    order, held = Precedence(lambda _: None), []
    with order.seated(plan("refresh")):
        await order.give_way(held.append)
    assert (held[0], held[-1]) == (True, False)


async def test_a_reissue_waits_for_only_part_of_a_short_period(monkeypatch):
    monkeypatch.setattr(precedence, "LONGEST_WAIT_S", 3600)
    order, held = Precedence(lambda _: None), []
    with order.seated(plan("refresh")):
        await order.give_way(held.append, period_s=1)
    assert (held[0], held[-1]) == (True, False)


async def test_a_query_waits_only_for_older_ones_so_that_no_two_nodes_wait_for_each_other():
    order, names = Precedence(lambda _: None), "bcdefghij"[:MOST_QUERIES]
    with contextlib.ExitStack() as seats:
        for name in names[1:]:
            seats.enter_context(order.seated(plan("query", name)))
        with order.seated(plan("query", names[0])):
            for name in "a", names[-1]:
                await order.until_its_turn(plan("query", name))
            newest = asyncio.create_task(order.until_its_turn(plan("query", "z")))
            await asyncio.sleep(0)
            assert not newest.done()
        await newest
