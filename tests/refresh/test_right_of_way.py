from shoal.records.question import Question
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.right_of_way import MOST_QUERIES, RightOfWay


def plan(attempt, **job):
    return Plan(attempt, Job(Question(0, 900), 900, **job), ["n0"], [0], 0)


def test_a_query_stands_still_until_the_last_seat_of_a_refresh_leaves():
    way = RightOfWay()
    may_run = way.enter(plan("query", is_query=True))
    way.enter(plan("reissue", unless="signature"))
    assert may_run.is_set()
    assert [way.enter(plan("refresh")), way.enter(plan("refresh"))] == [None, None]
    way.leave(plan("refresh"))
    assert not may_run.is_set()
    way.leave(plan("refresh"))
    assert may_run.is_set()


def test_a_full_node_still_takes_a_second_seat_of_a_running_query():
    way = RightOfWay()
    for number in range(MOST_QUERIES):
        way.enter(plan(str(number), is_query=True))
    assert way.has_room_for(plan("0", is_query=True))
    assert not way.has_room_for(plan("another", is_query=True))
