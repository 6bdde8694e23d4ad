"""A question for many lanes goes along the grid, so that no node calls many others."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

import msgspec
import pytest

from shoal.casework.excerpts import Excerpt, Excerpts, ReadEveryAlias, ReadNames
from shoal.refresh.work.scope import Scope
from shoal.runtime.network import RetryLater
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member


class Echoing(Excerpts):
    """A node whose answer for a lane is what it was asked."""

    async def _read_names(self, call):
        return Excerpt([msgspec.json.encode([call.lane, call.names, type(call).__name__])], [])


def ask(size, call, names, level=5, dead=()):
    """What each lane was asked, the seats that each seat called, and the grid."""
    layout = Placement(Roster.founded([Member(f"n{n}", f"http://n{n}") for n in range(size)], size), ())
    page, called = SimpleNamespace(level=level, away=(), best_first=list), defaultdict(set)

    def node(name):
        async def send(other, request):
            if other != name:
                called[layout.seats[name]].add(layout.seats[other])
            if layout.seats[other] in dead:
                raise RetryLater("it is dead")
            received = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request))
            return await nodes[other].handlers[type(request)](received)

        calendar = SimpleNamespace(page=page, placement=lambda: layout)
        return Echoing(name, calendar, SimpleNamespace(call=send, is_down=lambda _: False), *[None] * 6)

    nodes = {name: node(name) for name in layout.names}
    answers = asyncio.run(nodes[layout.names[-1]].ask_crews(call, names, 60))
    return sorted(msgspec.json.decode(each.messages[0]) for each in answers), called, layout.grid


def question(kind, *names):
    return kind(0, Scope(0, 0, 0, 0), [], list(names), False)


@pytest.mark.parametrize("size", [400, 1000])
def test_every_lane_or_only_some_are_reached_over_the_grids_own_links(size):
    everywhere = question(ReadEveryAlias, "ann"), {lane: ["ann"] for lane in range(size)}
    for call, names in everywhere, (question(ReadNames), {lane: [f"u{lane}"] for lane in range(0, size, 7)}):
        asked, called, grid = ask(size, call, names)
        assert asked == [[*each, type(call).__name__] for each in names.items()]
        assert all(others <= set(grid.peers(seat)) for seat, others in called.items())


def test_mates_answer_for_dead_nodes_and_a_dead_corner_costs_one_column():
    names = {lane: [f"u{lane}"] for lane in range(400)}
    asked, called, grid = ask(400, question(ReadNames), names, dead={5, 6, 390})
    assert asked == [[*each, "ReadNames"] for each in names.items()]
    assert all(len(others) <= 2 * len(grid.peers(seat)) for seat, others in called.items())


def test_nothing_is_passed_on_before_the_upgrade_has_finished():
    asked, called, _ = ask(25, question(ReadNames), {lane: ["ann"] for lane in range(25)}, level=4)
    assert (len(asked), list(called)) == (25, [24])
