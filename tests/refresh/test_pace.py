"""Telling a node that stalls from one that is busy, and from a cluster that is starved all over."""

import asyncio
import time

import pytest

from shoal.records.question import Question
from shoal.refresh.lead import pace
from shoal.refresh.work.plan import Job, Plan
from shoal.runtime.network import Unavailable

HOSTS = ["lead", "a", "b", "c", "d"]
PLAN = Plan("attempt", Job(Question(0, 900), 900), HOSTS, lanes=list(range(5)), root=0)


class Mates:
    """Gives each round's shares in turn. A host with None does not answer."""

    def __init__(self, rounds):
        self.left, self.shares = list(rounds), {}

    async def own_share(self):
        self.shares = self.left.pop(0)
        return self.shares.get("lead", 0.0)

    async def call(self, host, _):
        if (share := self.shares.get(host, 0.0)) is None:
            raise Unavailable(f"{host} is silent")
        return [(host, share)]


@pytest.mark.parametrize(
    "no_reason",
    [{}, {"a": 0.3}, {"a": None}, {"lead": 0.8}, dict.fromkeys(HOSTS, 0.6) | {"a": 0.9}],
    ids=["all run", "a short stall", "a silent host", "the lead itself", "all starved"],
)
async def test_only_a_host_that_stands_out_is_named(monkeypatch, no_reason):
    mates = Mates([*[no_reason] * 3, {"b": 0.9}, {"b": 0.9}, {}, {"b": 0.9}, *[{"c": 0.8}] * 3])
    monkeypatch.setattr(pace, "CHECK_EVERY_S", 0)
    monkeypatch.setattr(pace, "_stalled_share", mates.own_share)
    assert await pace.Pace(mates).straggler(PLAN) == "c"
    assert not mates.left


@pytest.mark.parametrize("had_the_core", [False, True])
async def test_lost_time_is_a_stall_unless_the_process_was_working(monkeypatch, had_the_core):
    monkeypatch.setattr(time, "process_time", time.monotonic if had_the_core else lambda: 0.0)
    asyncio.get_running_loop().call_soon(time.sleep, pace.SAMPLE_S)
    assert (await pace._stalled_share() > pace.SLOW_SHARE) != had_the_core
