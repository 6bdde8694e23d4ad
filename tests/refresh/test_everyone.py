"""Passing a question along a grid of several rows, some of whose nodes give no answer."""

import asyncio

import pytest

from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.work.releases import WhichRelease
from shoal.runtime.network import RetryLater

NAMES = [f"n{seat}" for seat in range(100)]


class Nodes:
    """Those that are `down` refuse, and those that are `away` hang."""

    def __init__(self, down, away):
        self.down, self.away = down, away

    async def call(self, name, call):
        if name in self.down:
            raise RetryLater(f"{name} is down")
        if name in self.away:
            await asyncio.Future()
        return [name, *await ask_the_rest(self, call.route, WhichRelease, self.away)]


@pytest.mark.parametrize(
    ("down", "away"), [([], []), (NAMES[1:25], []), ([], NAMES[1:25]), (NAMES[1::3], NAMES[2::3]), (NAMES[1:], [])]
)
async def test_every_node_that_can_answer_does_so_once(down, away):
    answers = await Nodes(down, away).call("n0", WhichRelease(Route.from_root(NAMES, 0)))
    assert sorted(answers) == sorted(set(NAMES) - {*down, *away})
