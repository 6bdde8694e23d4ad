"""A question for many lanes goes along the grid, so that no node calls many others, and no node sets its pace."""

import asyncio
from collections import Counter, defaultdict
from types import SimpleNamespace

import msgspec
import pytest

from shoal.casework.excerpts import Excerpt, Excerpts, ReadNames
from shoal.reading.lanes import LEAST_WAIT_S, RELAYS_WAIT, Lanes
from shoal.refresh.work.scope import Scope
from shoal.runtime.network import RetryLater
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings
from tests.simulation.loop import VirtualLoop

WORK_S = 0.05
COVERAGE = SimpleNamespace(copies_elsewhere=(), open_windows=[], unread_windows=lambda _: [])
RESULT = SimpleNamespace(start=900, end=1800, read_through=1800, since=0, coverage=COVERAGE)


def ask(size, call, names, dead=(), frozen=(), work_s=WORK_S, is_evidence=False):
    """The seats that each seat called, the grid, the seconds that it took, and how often each lane was read."""
    layout = Placement(Roster.founded([Member(f"n{n}", f"http://n{n}") for n in range(size)], size), ())
    page = SimpleNamespace(away=(), avoided=frozenset(), best_first=list, is_upgrading=False, roster=0, epoch=0)
    called, read = defaultdict(set), Counter()

    class Echoing(Excerpts):
        """A node whose answer for a lane is what it was asked."""

        async def _read_names(self, call):
            read[call.lane] += 1
            await asyncio.sleep(work_s)
            return Excerpt([msgspec.json.encode([call.lane, call.names])], [])

    def handlers_of(name):
        async def send(other, request):
            if other != name:
                called[layout.seats[name]].add(layout.seats[other])
            if layout.seats[other] in dead:
                raise RetryLater("it is dead")
            await asyncio.sleep(3600 * (layout.seats[other] in frozen))
            received = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request))
            return await handlers[other][type(request)](received)

        calendar = SimpleNamespace(page=page, placement=lambda: layout, settings=Settings(lanes=size))
        calendar.require = lambda *_: asyncio.sleep(0)
        lanes = Lanes(name, calendar, network := SimpleNamespace(call=send, is_down=lambda _: False))
        nodes[name] = Echoing(name, calendar, network, *[None] * 6, lanes)
        return nodes[name].handlers | lanes.handlers

    async def timed():
        began = asyncio.get_running_loop().time()
        node, everyone = nodes[layout.names[-1]], [name for some in names.values() for name in some]
        asked = (
            node._ask(everyone, RESULT, None, with_messages=True) if is_evidence else node.ask_crews(call, names, 60)
        )
        return await asked, asyncio.get_running_loop().time() - began

    nodes, errors = {}, []
    handlers = {name: handlers_of(name) for name in layout.names}
    loop = VirtualLoop(errors.append)
    asking = loop.create_task(timed(), context=loop.outside.context)
    loop.run(asking.done)
    answers, seconds = asking.result()
    assert not errors
    assert sorted(msgspec.json.decode(each.messages[0]) for each in answers) == list(map(list, names.items()))
    return SimpleNamespace(called=called, grid=layout.grid, seconds=seconds, read=read)


def question(*names):
    return ReadNames(0, Scope(0, 0, 0, 0), [], list(names), False)


EVERY_LANE = {lane: [f"u{lane}"] for lane in range(400)}


@pytest.mark.parametrize("size", [400, 1000])
def test_every_lane_or_only_some_are_reached_over_the_grids_own_links(size):
    everywhere = question("ann"), {lane: ["ann"] for lane in range(size)}
    for call, names in everywhere, (question(), {lane: [f"u{lane}"] for lane in range(0, size, 7)}):
        found = ask(size, call, names)
        assert all(others <= set(found.grid.peers(seat)) for seat, others in found.called.items())


def test_mates_answer_for_dead_nodes_and_a_dead_corner_costs_one_column():
    found = ask(400, question(), EVERY_LANE, dead={5, 6, 390})
    assert all(len(others) <= 2 * len(found.grid.peers(seat)) for seat, others in found.called.items())
    assert found.seconds == pytest.approx(WORK_S, abs=0.01)


@pytest.mark.parametrize(("frozen", "waits"), [({5, 126, 247}, 1), ({390}, RELAYS_WAIT)])
def test_a_frozen_node_costs_only_a_short_wait(frozen, waits):
    """The second is one that should pass the question on."""
    assert ask(400, question(), EVERY_LANE, frozen=frozen).seconds == pytest.approx(
        2 * WORK_S + waits * LEAST_WAIT_S, abs=0.01
    )


def test_work_that_is_long_everywhere_is_done_once():
    assert set(ask(400, question(), EVERY_LANE, work_s=30).read.values()) == {1}


def test_so_is_a_groups_evidence():
    names = dict(sorted(Settings(lanes=400).names_by_lane([f"u{n}" for n in range(12)], 0).items()))
    assert ask(400, None, names, work_s=2, is_evidence=True).read == dict.fromkeys(names, 1)
