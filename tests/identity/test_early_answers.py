"""Queries and listings allow for a wrong clock before the lead has measured the records that show it."""

import os

import pytest
from msgspec.structs import replace

from shoal.refresh.archive.entries import Head
from shoal.refresh.queries import lead_measured_to
from shoal.windows.settings import Settings
from tests.identity.test_far_clocks import NOON, newest
from tests.identity.test_people import LONG
from tests.search.test_equals_scan import wait_for_review
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import END, START, sighting


def test_a_wrong_clock_that_only_unreviewed_records_show_is_allowed_for():
    def check(relay, start, end, first_ts, error):
        talk = [sighting(f"{relay}{n}", first_ts + n, f"user{n}", LONG) for n in range(20)]
        wrong = [each | {"relay": relay, "ts": each["ts"] + error, "text": LONG[:19]} for each in talk]
        cluster.save([*(each | {"relay": right} for each in talk for right in "abc"), *wrong])
        if end > END:
            cluster.close_through(end)
        answer = cluster.query(start, end)
        assert (answer["messages"], answer["coverage"]["wrong_clocks"][relay]) == (len(talk), [error])
        assert sorted((m["ts"], m["text"]) for m in cluster.messages(start, end)) == [(m["ts"], LONG) for m in talk]

    with rig(3, clock=float(START)) as cluster:
        cluster.save([sighting("first", START)])
        cluster.close_through(END)
        cluster.latest(lambda result: result["to"] == END)
        check("backlog", START + 1, END, START + 400, -300)
        check("fresh", END, END + 150, END + 60, -40)


@pytest.mark.parametrize(
    ("changes", "measured_to"),
    [
        ({}, 9000),
        ({"has_clocks": False}, 0),
        ({"stale": (3600,)}, 0),
        ({"deferred": (2700,)}, 0),
        ({"overflow": (900, 9000)}, 0),
        ({"stale": (1800, 4500), "overflow": (5400, 9000)}, 9000),
    ],
)
def test_nothing_is_measured_after_an_upgrade_or_while_a_range_in_the_stretch_waits(changes, measured_to):
    head = replace(Head(version=9, done=9000, reviewed=9000, has_clocks=True), **changes)
    assert lead_measured_to(head, 1800, 3600, Settings(lanes=3)) == measured_to


def close_beside_a_slow_clock(cluster, end, relays=("a", "b", "c", "slow")):
    """20 messages are said before the end, and 20 just after it. So are 3 more, which only the slow relay sees.

    Its error varies, so it is not taken off.
    """

    def seen(name, ts, relays):
        talk = [sighting(f"{name}{ts + n}", ts + n, f"user{n}", LONG) for n in range(20)]
        errors = [-56 - n % 9 for n in range(20)]
        return [
            each | {"relay": r, "ts": each["ts"] + error * (r == "slow")}
            for each, error in zip(talk, errors, strict=True)
            for r in relays
        ]

    cluster.save(seen("before", end - 400, relays))
    cluster.save([*seen("after", end + 1, relays), *seen("alone", end + 1, ["slow"])[:3]])
    cluster.close_through(end)


def test_a_long_result_leaves_out_a_slow_clocks_copies_of_later_messages_and_then_takes_in_its_own():
    with rig(1, clock=float(NOON), long_every_s=3600) as cluster:
        close_beside_a_slow_clock(cluster, end := NOON + 3600)
        first = long_result(cluster, lambda result: result["to"] == end)
        assert (first["read_through"], first["messages"]) == (end, 20)
        shoal("verify", "--long", "--cluster", cluster.directory)
        cluster.close_through(end + 900)
        assert long_result(cluster, lambda result: result["read_through"] > end)["messages"] == 23
        shoal("verify", "--long", "--cluster", cluster.directory)


NEXT_FAILS = f"""
import shoal.refresh.lead.ranges as r
async def examine(self, job, usual=r.Ranges._examine):
    if job.question.end == {NOON + 3600}:
        raise r.CannotAnalyse("it crashed")
    return await usual(self, job)
r.Ranges._examine = examine
"""
MEASUREMENT_EXPIRES = f"""
import shoal.refresh.lead.review as r
r.with_room = lambda clocks, done, usual=r.with_room: usual(clocks * (done < {NOON + 2700}), done)
"""


@pytest.mark.parametrize("code", [NEXT_FAILS, MEASUREMENT_EXPIRES], ids=["next fails", "measurement expires"])
def test_a_range_takes_in_what_it_awaited_whatever_comes_between(code, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(NOON)) as cluster:
        close_beside_a_slow_clock(cluster, NOON + 900)
        cluster.close_through(NOON + 1800)
        wait_for_review(cluster, NOON + 1800)
        close_beside_a_slow_clock(cluster, end := NOON + 2700, relays="abc")
        assert cluster.latest(lambda result: result["to"] == end)["messages"] == 20
        wait_for_review(cluster, end)
        cluster.close_through(end + 900)
        wait_for(lambda: newest(cluster)[end - 900]["messages"] == 23, "the slow relay's own messages to count")
