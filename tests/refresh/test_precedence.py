import asyncio
import contextlib

from shoal.records.question import Question
from shoal.refresh.work import precedence
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.precedence import MOST_QUERIES, Precedence


def plan(kind, attempt="a"):
    return Plan(attempt, Job(Question(0, 900), 900, kind), ["n0"], [0], 0)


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


def test_a_full_node_still_takes_a_second_seat_of_a_running_query():
    order = Precedence(lambda _: None)
    with contextlib.ExitStack() as seats:
        for number in range(MOST_QUERIES):
            seats.enter_context(order.seated(plan("query", str(number))))
        assert order.has_room_for(plan("query", "0"))
        assert not order.has_room_for(plan("query", "another"))


def test_a_reissue_stands_still_for_a_refresh_only_on_a_node_that_sheds_work():
    precedence, kinds = Precedence(lambda _: None), ("refresh", "reissue", "query")
    assert list(filter(precedence.must_give_way, kinds)) == ["query"]
    precedence.is_shedding = True
    assert list(filter(precedence.must_give_way, kinds)) == ["reissue", "query"]


def test_a_node_that_sheds_work_does_not_end_the_others_early_pass():
    precedence = Precedence(lambda _: None)
    precedence.is_shedding = True
    assert precedence.has_room_for(plan("early"))
